//go:build kubernetes

package kubernetes

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
	"github.com/to-harbor/plimsoll/test/kubernetes/workload"
)

var (
	clustersFlag    = flag.String("clusters", "", "comma-separated `names` under which running agents report -kubeconfigs, each GROUP-NUMBER; figures are for each GROUP")
	receiverFlag    = flag.String("receiver", "", "`HOST:PORT` at which the cell reaches this process")
	signingKeyFlag  = flag.String("signing-key-file", "", "`file` with a webhook signing key, which the cell's --secrets-dir has under the same name")
	startAtFlag     = flag.Int64("start-at", 0, "Unix `time` at which the violations begin (default at once)")
	durationFlag    = flag.Duration("duration", 10*time.Minute, "`time` for which violations are injected")
	faultsAfterFlag = flag.Duration("faults-after", 0, "`time` into the run from which you make nodes and agents fail; earlier violations are reported apart")
)

const (
	// violationInterval, violationLifetime and resolveAfter keep the open incidents of a rule and actor below a storm's ten.
	violationInterval = 2 * time.Second
	violationLifetime = time.Second
	resolveAfter      = "5s"
	churnLifetime     = 2 * time.Second
)

var violationName = regexp.MustCompile(`fault-\d{5}`)

// BenchmarkWholePath drives control planes, agents and a cell that already run. It injects violations among routine work, and
// receives the cell's pages. Each violation must open one incident, and nothing else may, unless etcd's history confirms it.
// The caller adds other load, and makes nodes and agents fail.
func BenchmarkWholePath(b *testing.B) {
	if *clustersFlag == "" {
		b.Skip("needs running control planes, agents and a cell: see docs/internals/testing.md")
	}
	environments, clusters := connectRemoteEnvironments(b), strings.Split(*clustersFlag, ",")
	require.Len(b, clusters, len(environments), "-clusters needs one name for each of -kubeconfigs")
	receiver := startPageReceiver(b, environments[0], clusters)
	var runs []*wholePathRun
	for index, e := range environments {
		runs = append(runs, startWholePathRun(e, clusters[index]))
	}
	startTime := time.Unix(max(*startAtFlag, time.Now().Unix()+1), 0)
	var injectors sync.WaitGroup
	for index, run := range runs {
		injectors.Go(func() {
			run.injectViolations(startTime.Add(violationInterval * time.Duration(index) / time.Duration(len(runs))))
		})
	}
	injectors.Wait()

	latencies := map[string][]time.Duration{}
	for _, run := range runs {
		alerts := run.verifyAlerts()
		run.verifyPages(receiver, alerts, func(committedAt, pagedAt time.Time) {
			group, phase := run.cluster[:strings.LastIndex(run.cluster, "-")], "steady"
			if committedAt.Sub(startTime) >= *faultsAfterFlag {
				phase = "faults"
			}
			latencies[group+"-"+phase] = append(latencies[group+"-"+phase], pagedAt.Sub(committedAt))
			latencies["all"] = append(latencies["all"], pagedAt.Sub(committedAt))
			fmt.Printf("page %s %.3f s into the run: %v\n", run.cluster, committedAt.Sub(startTime).Seconds(), pagedAt.Sub(committedAt))
		})
	}
	for name, samples := range latencies {
		b.ReportMetric(float64(len(samples)), name+"-pages")
		reportLatencies(b, name, samples)
	}
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	b.ReportMetric(float64(receiver.repeatCount), "repeated-deliveries")
	b.ReportMetric(float64(receiver.otherCount), "pages-of-other-load")
}

// wholePathRun is the work on one control plane.
type wholePathRun struct {
	*environment
	cluster       string
	firstRevision int64
	pods          *podHistory
	claims        *claimHistory
	commitTimes   *sync.Map
	// injectedRules maps the name of each violation to the rule of its incident.
	injectedRules map[string]api.Rule
}

func startWholePathRun(e *environment, cluster string) *wholePathRun {
	e.kubelets = workload.StartKubelets(e.t, e.Client)
	e.CreateObjects(kubetest.NewDeviceClass())
	r := &wholePathRun{environment: e, cluster: cluster, firstRevision: e.waitUntilCurrent(cluster), injectedRules: map[string]api.Rule{}}
	r.pods, r.claims, r.commitTimes = e.recordPodHistory(), e.recordClaimHistory(), e.recordCommitTimes("/registry/")
	e.startChurn(churnLifetime, 3)
	return r
}

// injectViolations starts each violation when it is due, and returns once all have ended.
func (r *wholePathRun) injectViolations(startTime time.Time) {
	var violations sync.WaitGroup
	defer violations.Wait()
	for index := range int(*durationFlag / violationInterval) {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * violationInterval)))
		name, kind := fmt.Sprintf("fault-%05d", index), violationKinds[index%len(violationKinds)]
		r.injectedRules[name] = kind.rule
		violations.Go(func() {
			objects := kind.inject(r.environment, name)
			time.Sleep(violationLifetime)
			r.DeleteObjects(objects...)
		})
	}
}

// verifyAlerts requires a verdict for every commit, one alert for each injected violation, and that etcd's history confirms
// every other alert. It returns the alerts by ID.
func (r *wholePathRun) verifyAlerts() map[string]api.Alert {
	lastRevision := r.waitUntilCurrent(r.cluster)
	assert.Empty(r.t, r.listLostWindows(r.cluster, r.firstRevision), r.cluster)
	alerts, alertCounts := map[string]api.Alert{}, map[string]int{}
	var expectedOvercommits, actualOvercommits []int64
	for _, alert := range r.listAlerts(r.cluster) {
		if alert.Version > lastRevision {
			continue
		}
		alerts[alert.ID] = alert
		isNodeOvercommit := slices.Contains(alert.Rules, api.RuleNodeOvercommit)
		if isNodeOvercommit {
			actualOvercommits = append(actualOvercommits, alert.Version)
		}
		if name := violationName.FindString(alert.Summary); name != "" {
			alertCounts[name]++
		} else if !isNodeOvercommit {
			r.requireDoubleAllocation(r.claims, alert)
		}
	}
	for name := range r.injectedRules {
		assert.Equal(r.t, 1, alertCounts[name], "alerts of %s in %s", name, r.cluster)
	}
	for _, change := range r.listCPUChanges(r.pods, lastRevision) {
		if change.isOvercommit && change.revision <= lastRevision {
			expectedOvercommits = append(expectedOvercommits, change.revision)
		}
	}
	assert.Equal(r.t, expectedOvercommits, actualOvercommits, "over-commits of CPU in %s", r.cluster)
	fmt.Printf("%s: %d commits, %d injected violations, %d alerts\n", r.cluster, lastRevision-r.firstRevision, len(r.injectedRules), len(alerts))
	return alerts
}

// verifyPages waits until every incident has been resolved at the receiver. It calls visit for each injected violation.
func (r *wholePathRun) verifyPages(receiver *pageReceiver, alerts map[string]api.Alert, visit func(committedAt, pagedAt time.Time)) {
	var pages []page
	controlplane.WaitForSuccess(r.t, func() error {
		pages = receiver.listPages(r.cluster)
		if index := slices.IndexFunc(pages, func(received page) bool { return !received.isResolved }); index >= 0 {
			return fmt.Errorf("the receiver has no resolution of %+v", pages[index].incident)
		}
		return nil
	})
	pageCounts := map[string]int{}
	for _, received := range pages {
		alert, isVerified := alerts[received.incident.FirstAlertID]
		assert.True(r.t, isVerified && !received.incident.Storm, "unexpected page: %+v", received.incident)
		if name := violationName.FindString(alert.Summary); name != "" {
			pageCounts[name]++
			assert.Equal(r.t, r.injectedRules[name], received.incident.Rule, received.incident.ID)
			visit(waitForTime(r.t, r.commitTimes, alert.Version), received.receivedAt)
		}
	}
	for name := range r.injectedRules {
		assert.Equal(r.t, 1, pageCounts[name], "pages of %s in %s", name, r.cluster)
	}
}

// page is the opening of an incident, as a receiver that deduplicates by webhook-id sees it.
type page struct {
	incident   api.Incident
	receivedAt time.Time
	isResolved bool
}

// pageReceiver is a webhook that verifies signatures.
type pageReceiver struct {
	t        testing.TB
	verifier *standardwebhooks.Webhook
	clusters []string

	mutex      sync.Mutex
	messageIDs map[string]bool
	pages      []page
	// repeatCount is the number of openings for clusters whose webhook-id was seen before. otherCount is that for other clusters.
	repeatCount, otherCount int
}

// startPageReceiver makes a new receiver the only one of the cell of e.
func startPageReceiver(t testing.TB, e *environment, clusters []string) *pageReceiver {
	signingKey, err := security.ReadSecretFile(*signingKeyFlag)
	require.NoError(t, err)
	receiver := &pageReceiver{t: t, clusters: clusters, messageIDs: map[string]bool{}}
	receiver.verifier, err = standardwebhooks.NewWebhook(signingKey)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", *receiverFlag)
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: receiver, ReadHeaderTimeout: time.Minute}}
	server.Start()
	t.Cleanup(server.Close)
	settings := fmt.Sprintf("{incidents: {resolve_after: %s}, receivers: [{name: pager, webhook: {url: 'http://%s', signing_secret: %s}}]}",
		resolveAfter, *receiverFlag, filepath.Base(*signingKeyFlag))
	harness.RunCommand(t, 0, append([]string{"config", "apply", harness.WriteFile(t, "config.yaml", settings), "--server=" + e.servers}, e.credentialArguments...)...)
	return receiver
}

func (p *pageReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	receivedAt := time.Now()
	body, err := io.ReadAll(request.Body)
	if err != nil { // The node has failed.
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	var notification api.Notification
	if assert.NoError(p.t, p.verifier.Verify(body, request.Header)) && assert.NoError(p.t, json.Unmarshal(body, &notification)) &&
		assert.NotNil(p.t, notification.Data.Incident, "unexpected notification: %s", body) {
		p.recordNotification(request.Header.Get(standardwebhooks.HeaderWebhookID), &notification, receivedAt)
	}
}

func (p *pageReceiver) recordNotification(messageID string, notification *api.Notification, receivedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	incident, isRepeated := *notification.Data.Incident, p.messageIDs[messageID]
	p.messageIDs[messageID] = true
	cluster, _ := action.SplitEpoch(incident.Cluster)
	assert.NotEmpty(p.t, cluster, "unexpected page about the cell: %+v", incident)
	switch isOpening := notification.Type == api.NotificationIncidentOpened; {
	case !isOpening:
		if index := slices.IndexFunc(p.pages, func(received page) bool { return received.incident.ID == incident.ID }); index >= 0 {
			p.pages[index].isResolved = true
		}
	case !slices.Contains(p.clusters, cluster):
		p.otherCount++
	case isRepeated:
		p.repeatCount++
	default:
		p.pages = append(p.pages, page{incident: incident, receivedAt: receivedAt})
	}
}

func (p *pageReceiver) listPages(cluster string) []page {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(p.pages), func(received page) bool { return !action.SelectsCluster(cluster, received.incident.Cluster) })
}
