//go:build alertmanager

package delivery_test

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// The storm: a faulty scheduler binds pods to nodes without capacity. Its name and the node change every
// violationsPerIncident pods, so incidents open at an even rate throughout.
const (
	stormDuration         = time.Minute
	violationCount        = 5000
	violationsPerIncident = 10
	incidentCount         = violationCount / violationsPerIncident
	clusterCount          = 10
)

const configTemplate = `
incidents: {resolve_after: 1s, unchecked_after: 10m}
receivers:
  - {name: alertmanager, alertmanager: {urls: ['%[1]s', '%[2]s']}}
  - {name: dead, webhook: {url: '%[1]s', signing_secret: key}}
  - {name: hung, webhook: {url: '%[3]s', signing_secret: key, mode: alerts}}
  - {name: incidents, webhook: {url: '%[4]s', signing_secret: key}}
  - {name: alerts, webhook: {url: '%[5]s', signing_secret: key, mode: alerts}}
`

// source sends the actions of the storm's clusters.
type source struct {
	t        *testing.T
	sender   *client.Sender
	versions [clusterCount]int64
}

func formatCluster(index int) string { return "c" + strconv.Itoa(index) }

func formatNode(podIndex int) string { return "node" + strconv.Itoa(podIndex/violationsPerIncident) }

func getClusterIndex(podIndex int) int { return podIndex / violationsPerIncident % clusterCount }

func (s *source) sendAction(clusterIndex int, sent action.Action) error {
	s.versions[clusterIndex]++
	sent.Cluster, sent.Version, sent.PrevVersion = formatCluster(clusterIndex), s.versions[clusterIndex], s.versions[clusterIndex]-1
	return s.sender.Add(s.t.Context(), sent)
}

func (s *source) sendHeartbeats() {
	for index, version := range s.versions {
		s.sender.Heartbeat(formatCluster(index), version)
	}
}

// sendStorm is open-loop: each action's time is when it was due.
func (s *source) sendStorm(start time.Time) error {
	for index := range violationCount {
		due := start.Add(stormDuration * time.Duration(index) / violationCount)
		time.Sleep(time.Until(due))
		bind := &action.Bind{Pod: strconv.Itoa(index), Namespace: "system", Node: formatNode(index), Requests: action.Amounts{{Name: "cpu", Value: 1}}}
		actor := "scheduler-" + strconv.Itoa(index/violationsPerIncident)
		if err := s.sendAction(getClusterIndex(index), action.Action{Time: due.UnixNano(), Actor: actor, Body: bind}); err != nil {
			return err
		}
		if index%50 == 0 {
			s.sendHeartbeats()
		}
	}
	return nil
}

func killControlLeader(t *testing.T, cell *localcell.Cell, cellClient *client.Client) {
	var leaderIndex int
	require.Eventually(t, func() bool {
		status, err := cellClient.Status(t.Context())
		leaderIndex = slices.IndexFunc(cell.Nodes, func(node *localcell.Node) bool { return node.Name == status.ControlLeader && node.IsRunning() })
		return err == nil && leaderIndex >= 0
	}, harness.WaitTimeout, harness.PollInterval)
	cell.Nodes[leaderIndex].Kill()
}

func TestStormThroughLeaderKillAndQuorumLoss(t *testing.T) {
	alertmanagerURL, pager := startAlertmanager(t)
	incidentReceiver, alertReceiver := startReceiver(t, handleWebhook), startReceiver(t, handleWebhook)
	hungReceiver := startReceiver(t, func(*receiver, http.Header, []byte) error {
		<-t.Context().Done()
		return nil
	})
	cell, cellClient := harness.StartCell(t, localcell.Options{Arguments: []string{"--secrets-dir", filepath.Dir(harness.WriteFile(t, "key", signingKey))}})
	settings := fmt.Sprintf(configTemplate, "http://"+reserveAddress(t), alertmanagerURL, hungReceiver.url, incidentReceiver.url, alertReceiver.url)
	harness.RunCommand(t, 0, "config", "apply", "--server", cell.Nodes[0].URL, harness.WriteFile(t, "config.yaml", settings))
	clusters := &source{t: t, sender: cellClient.NewSender(client.SenderOptions{})}
	for index := 0; index < violationCount; index += violationsPerIncident {
		require.NoError(t, clusters.sendAction(getClusterIndex(index), action.Action{Body: &action.PutNode{Name: formatNode(index)}}))
	}

	var storm errgroup.Group
	storm.Go(func() error { return clusters.sendStorm(time.Now()) })
	time.Sleep(stormDuration / 4)
	killControlLeader(t, cell, cellClient)
	time.Sleep(stormDuration / 4)
	outageStart := time.Now()
	killControlLeader(t, cell, cellClient)
	time.Sleep(stormDuration / 4)
	require.NoError(t, cell.Start(t.Context()))
	outageEnd := time.Now()
	require.NoError(t, storm.Wait())

	requireQueriedMetrics(t, cell)

	// Until the pods are unbound, every resolution is false.
	clearedAt := time.Now()
	for index := range violationCount {
		require.NoError(t, clusters.sendAction(getClusterIndex(index), action.Action{Body: &action.Unbind{Pod: strconv.Itoa(index)}}))
	}
	incidentReceivers := map[string]*receiver{"Alertmanager": pager, "webhook": incidentReceiver}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		clusters.sendHeartbeats()
		require.Equal(t, violationCount, len(alertReceiver.copyHistories()))
		for name, r := range incidentReceivers {
			resolved := r.copyHistories()
			maps.DeleteFunc(resolved, func(_ string, recorded history) bool { return recorded.resolvedAt.IsZero() })
			require.Equal(t, incidentCount, len(resolved), name)
		}
	}, harness.WaitTimeout, 10*harness.PollInterval)

	incidents, err := cellClient.Incidents(t.Context(), "", true)
	require.NoError(t, err)
	require.Len(t, incidents, incidentCount)
	alerts, err := cellClient.Alerts(t.Context(), api.AlertQuery{})
	require.NoError(t, err)
	require.Len(t, alerts, violationCount)
	// An action that was in flight when quorum was lost waits for its return, like those that follow.
	commitTimes, raiseLatencies, alertHistories := map[string]time.Time{}, []time.Duration{}, alertReceiver.copyHistories()
	for _, alert := range alerts {
		require.Len(t, slices.Compact(alertHistories[alert.ID].openingKeys), 1, alert.ID)
		if alert.Time.Before(outageStart.Add(-100*time.Millisecond)) || alert.Time.After(outageEnd) {
			commitTimes[alert.ID], raiseLatencies = alert.Time, append(raiseLatencies, alert.RaisedAt.Sub(alert.Time))
		}
	}
	logLatencies(t, "commit to alert", raiseLatencies)
	for name, r := range incidentReceivers {
		histories, repeatCount := r.copyHistories(), 0
		var latencies []time.Duration
		for _, expected := range incidents {
			recorded := histories[expected.ID]
			repeatCount += len(recorded.openingKeys) - 1
			require.Equal(t, violationsPerIncident, expected.AlertCount, expected.ID)
			require.Len(t, slices.Compact(recorded.openingKeys), 1, "%s keys of %s", name, expected.ID)
			require.True(t, recorded.resolvedAt.After(clearedAt), "%s resolved %s falsely", name, expected.ID)
			if commitTime, hadQuorum := commitTimes[expected.FirstAlertID]; hadQuorum {
				latencies = append(latencies, recorded.openedAt.Sub(commitTime))
			}
		}
		logLatencies(t, fmt.Sprintf("commit to first page through %s (%d repeated pushes)", name, repeatCount), latencies)
	}
	require.Contains(t, fetchText(t, alertmanagerURL+"/api/v2/alerts"), "PlimsollWatchdog")
}

func logLatencies(t *testing.T, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	count := len(latencies)
	t.Logf("%s, with quorum: %d samples, p50 %v, p99 %v, maximum %v", name, count, latencies[count/2], latencies[count*99/100], latencies[count-1])
}

// requireQueriedMetrics checks that the cell exports every metric that the shipped rules and dashboard query.
func requireQueriedMetrics(t *testing.T, cell *localcell.Cell) {
	// This cell awaits no node, has no certificate and covers every rule.
	exported := "plimsoll_awaited_peer 0\nplimsoll_certificate_expiry_timestamp_seconds 0\nplimsoll_cluster_uncovered_rule 0\n"
	for _, node := range cell.Nodes {
		exported += fetchText(t, node.URL+"/metrics")
	}
	for _, path := range []string{"../../deploy/prometheus/rules.yaml", "../../deploy/grafana/plimsoll.json"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`plimsoll_\w+`).FindAllString(string(content), -1) {
			assert.True(t, regexp.MustCompile(`(?m)^`+name+`[ {]`).MatchString(exported), "%s queries %s, which no node exports", path, name)
		}
	}
}

func TestPrometheusRules(t *testing.T) {
	output, err := exec.Command("promtool", "test", "rules", "testdata/rules_test.yaml").CombinedOutput()
	require.NoError(t, err, string(output))
}
