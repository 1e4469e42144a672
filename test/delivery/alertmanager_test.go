//go:build alertmanager

package delivery_test

import (
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/notify"
	"github.com/to-harbor/plimsoll/internal/alerting/paging"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/platform/host"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/test/harness"
)

// stubNode is a cell of one node whose clocks and quorum a test sets, and whose cluster eu-1 is always current.
type stubNode struct {
	tracker     *incident.Tracker
	loop        *host.Loop
	startTime   time.Time
	settings    atomic.Pointer[config.Config]
	clockOffset atomic.Int64
	hasNoQuorum atomic.Bool
}

func startStubNode(t *testing.T, dataLossID uint64, snapshot []byte, alertmanagerURL string) *stubNode {
	n := &stubNode{tracker: incident.NewTracker(), loop: host.StartLoop(), startTime: time.Now()}
	t.Cleanup(n.loop.Stop)
	require.NoError(t, n.tracker.Restore(snapshot))
	n.setReceivers(config.Receiver{Name: "on-call", Alertmanager: &config.Alertmanager{URLs: []string{alertmanagerURL}}})
	if dataLossID != 0 {
		require.NoError(t, n.tracker.ApplyCommand(n.tracker.NewDataLossCommand(incident.DataLoss{ID: dataLossID, ResumedAt: n.Now()}), n.Now()))
	}
	paging.Start(paging.Options{NodeName: "n1", Node: n, Tracker: n.tracker, Loop: n.loop, Clock: n, Transport: notify.NewHTTPTransport("")})
	return n
}

func (n *stubNode) setReceivers(receivers ...config.Receiver) {
	delay := config.Duration(100 * time.Millisecond)
	n.settings.Store(&config.Config{Receivers: receivers, Incidents: config.Incidents{UncheckedAfter: delay, ResolveAfter: delay}})
	n.tracker.ApplyConfig(n.Config(), n.Now())
}

func (n *stubNode) Now() time.Time                    { return time.Now().Add(time.Duration(n.clockOffset.Load())) }
func (n *stubNode) Elapsed() time.Duration            { return n.Now().Sub(n.startTime) }
func (n *stubNode) Config() *config.Config            { return n.settings.Load() }
func (n *stubNode) GetCellID() uint64                 { return 1 }
func (n *stubNode) GetCellTime() time.Time            { return n.Now() }
func (n *stubNode) GetHealth() *api.Health            { return &api.Health{} }
func (n *stubNode) IsControlLeader() bool             { return true }
func (n *stubNode) Verdicts() (*verdict.Store, error) { return nil, verdict.ErrClosed }

func (n *stubNode) Status() api.Status {
	return api.Status{Quorum: !n.hasNoQuorum.Load(), Ready: !n.hasNoQuorum.Load(), Clusters: []api.ClusterStatus{{Cluster: "eu-1", State: api.StateCurrent}}}
}

func (n *stubNode) GetPartialStatus([]string) api.Status { return n.Status() }

func (n *stubNode) HasControlQuorum() bool { return n.ControlProofAge() <= time.Second }

func (n *stubNode) ControlProofAge() time.Duration {
	if n.hasNoQuorum.Load() {
		return time.Hour
	}
	return 0
}

func (n *stubNode) ProposeAsync(_ string, payload []byte, done func(error)) {
	done(n.tracker.ApplyCommand(payload, n.Now()))
}

func (n *stubNode) applyDocuments(documents cluster.Documents) {
	outcome := cluster.Outcome{Epochs: []cluster.EpochOutcome{{Cluster: "eu-1", Documents: documents}}}
	n.tracker.ApplyResult(&cluster.Result{Name: "eu-1", Outcome: outcome}, n.Now())
}

// openIncident opens the incident eu-1:VERSION:foreign-claim, whose condition has the key eu-1:VERSION.
func (n *stubNode) openIncident(version int64) {
	id := action.FormatID("eu-1", version)
	evidence := api.Evidence{Rule: api.RuleForeignClaim, Subject: api.Subject{Pod: id}, Condition: api.ConditionKey(id), Tenants: []string{"acme"}}
	n.applyDocuments(cluster.Documents{Alerts: []api.Alert{{ID: id, Cluster: "eu-1", Version: version, Evidence: []api.Evidence{evidence}}}})
}

// waitForFiring waits until the alerts that fire, apart from the watchdog, have the expected names and incident labels.
func waitForFiring(t *testing.T, alertmanagerURL string, expected ...string) {
	t.Helper()
	// The timeout is below the refresh interval, after which a later post could hide an ignored one.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		var alerts []struct{ Labels map[string]string }
		require.NoError(c, json.Unmarshal([]byte(fetchText(t, alertmanagerURL+"/api/v2/alerts")), &alerts))
		var firing []string
		for _, alert := range alerts {
			firing = append(firing, alert.Labels["alertname"]+alert.Labels["incident"])
		}
		require.ElementsMatch(c, expected, slices.DeleteFunc(firing, func(name string) bool { return name == "PlimsollWatchdog" }))
	}, 20*time.Second, harness.PollInterval)
}

const firstAlert, secondAlert = "PlimsollIncident" + "eu-1:1:foreign-claim", "PlimsollIncident" + "eu-1:2:foreign-claim"

func TestAlertsEndAlthoughTheCellsClockIsAhead(t *testing.T) {
	for _, offset := range []time.Duration{20 * time.Millisecond, time.Hour} {
		url, _ := startAlertmanager(t)
		n := startStubNode(t, 0, nil, url)
		n.clockOffset.Store(int64(offset))
		n.openIncident(1)
		waitForFiring(t, url, firstAlert)
		n.hasNoQuorum.Store(true)
		waitForFiring(t, url, firstAlert, "PlimsollNoQuorum")
		n.hasNoQuorum.Store(false)
		n.applyDocuments(cluster.Documents{Cleared: []ledger.Cleared{{Key: "eu-1:1"}}})
		waitForFiring(t, url)
	}
}

func TestAlertsOfRemovedReceiverEnd(t *testing.T) {
	url, _ := startAlertmanager(t)
	n := startStubNode(t, 0, nil, url)
	n.openIncident(1)
	waitForFiring(t, url, firstAlert)
	require.Contains(t, fetchText(t, url+`/api/v2/alerts?filter=tenant=%22acme%22`), "eu-1:1:foreign-claim")
	n.setReceivers()
	waitForFiring(t, url)
}

func TestRestoredCellEndsTheAlertOfAnIncidentThatItLost(t *testing.T) {
	url, _ := startAlertmanager(t)
	lost := startStubNode(t, 0, nil, url)
	lost.openIncident(1)
	waitForFiring(t, url, firstAlert)
	backup := lost.tracker.Freeze()()
	lost.openIncident(2)
	waitForFiring(t, url, firstAlert, secondAlert)
	lost.loop.Stop()

	restored := startStubNode(t, 1, backup, url)
	endpoint := restored.Config().ListEndpoints()[0]
	require.Eventually(t, func() bool { return !restored.tracker.GetProgress(&endpoint).RestoredAt.IsZero() }, harness.WaitTimeout, harness.PollInterval)
	restored.clockOffset.Store(int64(2 * time.Minute))
	waitForFiring(t, url, firstAlert)
}
