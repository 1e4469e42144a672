package incidents_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/migrate/incidents"
)

var now = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// The scheduler "a" over-commits node1 and node2, and "b" node3. Only node2 stays over-committed.
const history = `
{"cluster":"eu-1","version":1,"put_node":{"name":"node1"}}
{"cluster":"eu-1","version":2,"put_node":{"name":"node2"}}
{"cluster":"eu-1","version":3,"put_node":{"name":"node3"}}
{"cluster":"eu-1","version":4,"actor":"a","bind":{"pod":"p1","namespace":"n","node":"node1","requests":{"cpu":1}}}
{"cluster":"eu-1","version":5,"actor":"a","bind":{"pod":"p2","namespace":"n","node":"node2","requests":{"cpu":1}}}
{"cluster":"eu-1","version":6,"actor":"b","bind":{"pod":"p3","namespace":"n","node":"node3","requests":{"cpu":1}}}
{"cluster":"eu-1","version":7,"unbind":{"pod":"p1"}}
{"cluster":"eu-1","version":8,"unbind":{"pod":"p3"}}`

func applyLines(t *testing.T, current *ledger.Ledger, lines string) ledger.Output {
	parsed, err := action.ParseJSONLines([]byte(lines))
	require.NoError(t, err)
	var actions []*action.Action
	for index := range parsed {
		actions = append(actions, &parsed[index])
	}
	output := current.Apply(actions, now)
	for index := range output.Alerts {
		output.Alerts[index].Seq, output.Alerts[index].RaisedAt = uint64(index+1), now
	}
	return output
}

// convertHistory returns the converted tracker of a cell whose webhook has accepted the first opening.
func convertHistory(t *testing.T, describe func(*incidents.Cluster)) (*incident.Tracker, *ledger.Ledger, *config.Endpoint) {
	settings := &config.Config{Receivers: []config.Receiver{{Name: "pager", Webhook: &config.Webhook{URL: "http://pager"}}}}
	current := ledger.New("eu-1", ledger.Options{})
	old := incidents.NewTracker()
	old.ApplyConfig(settings)
	old.ApplyAlerts(applyLines(t, current, history).Alerts, settings)
	old.ApplyCommand([]byte(`{"accepted":{"pager/incidents":[1]}}`), now)
	described := incidents.Cluster{Epoch: "eu-1", Ledger: current}
	describe(&described)
	snapshot, err := old.Convert(incidents.Cell{Time: now, Settings: settings, Clusters: map[string]incidents.Cluster{"eu-1": described}})
	require.NoError(t, err)
	tracker := incident.NewTracker()
	require.NoError(t, tracker.Restore(snapshot))
	return tracker, current, &settings.ListEndpoints()[0]
}

// deliver reviews the cluster an hour later, and returns the events that the endpoint then accepts.
func deliver(t *testing.T, tracker *incident.Tracker, endpoint *config.Endpoint) (delivered []string) {
	if review := tracker.NewReviewCommand(incident.Review{CheckedAt: now.Add(time.Hour), Current: []string{"eu-1"}}); review != nil {
		require.NoError(t, tracker.ApplyCommand(review, now))
	}
	for progress := tracker.GetProgress(endpoint); progress.PendingCount > 0; progress = tracker.GetProgress(endpoint) {
		positions := tracker.ListSendable(endpoint, incident.Span{Last: progress.LastDeliverable}, math.MaxInt, func(uint64) bool { return false })
		require.NotEmpty(t, positions)
		for _, event := range tracker.ListEvents(endpoint, positions) {
			require.Empty(t, event.TenantLabel)
			delivered = append(delivered, fmt.Sprint(event.Key, " ", event.Incident.Resolution))
		}
		report := incident.ProgressReport{EndpointKey: endpoint.Key, CursorID: progress.CursorID, Accepted: positions}
		require.NoError(t, tracker.ApplyCommand(report.NewCommand(), now))
	}
	return delivered
}

func TestConvertedIncidentsContinueWithoutARepeatedPage(t *testing.T) {
	tracker, current, endpoint := convertHistory(t, func(*incidents.Cluster) {})
	require.Equal(t, []string{"eu-1:6:node-overcommit ", "eu-1:6:node-overcommit cleared"}, deliver(t, tracker, endpoint))
	open := tracker.List(api.IncidentFilter{}, false)
	require.Len(t, open, 1)
	require.Contains(t, open[0].Summary, "node2")

	output := applyLines(t, current, `
{"cluster":"eu-1","version":9,"actor":"a","bind":{"pod":"p4","namespace":"n","node":"node2","requests":{"cpu":1}}}
{"cluster":"eu-1","version":10,"unbind":{"pod":"p2"}}
{"cluster":"eu-1","version":11,"unbind":{"pod":"p4"}}`)
	epoch := cluster.EpochOutcome{Cluster: "eu-1", Documents: cluster.Documents{Alerts: output.Alerts, Cleared: output.Cleared}}
	tracker.ApplyResult(&cluster.Result{Name: "eu-1", Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{epoch}}}, now)
	require.Equal(t, []string{"eu-1:4:node-overcommit cleared"}, deliver(t, tracker, endpoint))
}

func TestIncidentsOfAClusterWithoutLedgerStayOpenUnlessItHasLeft(t *testing.T) {
	tracker, _, endpoint := convertHistory(t, func(described *incidents.Cluster) { described.Ledger = nil })
	require.Equal(t, []string{"eu-1:6:node-overcommit "}, deliver(t, tracker, endpoint))

	tracker, _, endpoint = convertHistory(t, func(described *incidents.Cluster) {
		*described = incidents.Cluster{Ownership: cluster.Ownership{Generation: 1, IsFenced: true, IsDropped: true}}
	})
	require.ElementsMatch(t, []string{"eu-1:6:node-overcommit ", "eu-1:4:node-overcommit moved", "eu-1:6:node-overcommit moved"}, deliver(t, tracker, endpoint))
}

// node1 and node2 are over-committed in the first snapshot. node3 has an incident, and node4 one that is a warning.
const firstSnapshotHistory = `
{"cluster":"eu-1","version":1,"snapshot":{"parts":1,"objects":[{"put_node":{"name":"node1"}},{"put_node":{"name":"node2"}},{"put_node":{"name":"node3"}},` +
	`{"put_node":{"name":"node4","capacity":{"cpu":1}}},{"bind":{"pod":"p4","namespace":"n","node":"node4","requests":{"cpu":1}}},` +
	`{"bind":{"pod":"p1","namespace":"n","node":"node1","requests":{"cpu":1}}},{"bind":{"pod":"p2","namespace":"n","node":"node2","requests":{"cpu":1}}}]}}
{"cluster":"eu-1","version":2,"actor":"a","bind":{"pod":"p3","namespace":"n","node":"node3","requests":{"cpu":1}}}
{"cluster":"eu-1","version":3,"put_node":{"name":"node4","capacity":{"cpu":0}}}`

func applyOutput(tracker *incident.Tracker, output ledger.Output) {
	documents := cluster.Documents{Alerts: output.Alerts, Activations: output.Activations, Cleared: output.Cleared}
	tracker.ApplyResult(&cluster.Result{Name: "eu-1", Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{{Cluster: "eu-1", Documents: documents}}}}, now)
}

func convertFirstSnapshot(t *testing.T, evaluation config.Evaluation) (*incident.Tracker, *ledger.Ledger, *config.Endpoint) {
	return convertLines(t, evaluation, firstSnapshotHistory)
}

func convertLines(t *testing.T, evaluation config.Evaluation, history string) (*incident.Tracker, *ledger.Ledger, *config.Endpoint) {
	settings := &config.Config{Evaluation: evaluation, Receivers: []config.Receiver{{Name: "pager", Webhook: &config.Webhook{URL: "http://pager"}}}}
	current := ledger.New("eu-1", ledger.Options{})
	(&cluster.Configure{FeatureVersion: 1, Evaluation: &settings.Evaluation}).ApplyTo(current)
	old := incidents.NewTracker()
	old.ApplyConfig(settings)
	old.ApplyAlerts(applyLines(t, current, history).Alerts, settings)
	old.ApplyCommand([]byte(`{"accepted":{"pager/incidents":[1,2]}}`), now)
	current.ResetConditions(now)
	snapshot, err := old.Convert(incidents.Cell{Time: now, Settings: settings, Clusters: map[string]incidents.Cluster{"eu-1": {Epoch: "eu-1", Ledger: current}}})
	require.NoError(t, err)
	tracker := incident.NewTracker()
	require.NoError(t, tracker.Restore(snapshot))
	return tracker, current, &settings.ListEndpoints()[0]
}

func listSummaryNodes(tracker *incident.Tracker) (nodes []string) {
	for _, open := range tracker.List(api.IncidentFilter{Rule: api.IncidentExistingConditions}, false) {
		for _, subject := range open.Subjects {
			nodes = append(nodes, subject.Subject.Node)
		}
	}
	return nodes
}

func TestCriticalFindingsWithoutAnIncidentPageAtTheUpgrade(t *testing.T) {
	tracker, current, endpoint := convertFirstSnapshot(t, config.Evaluation{})
	require.Equal(t, []string{"eu-1:3:existing-conditions "}, deliver(t, tracker, endpoint))
	require.Equal(t, []string{"node1", "node2"}, listSummaryNodes(tracker))

	applyOutput(tracker, applyLines(t, current, `{"cluster":"eu-1","version":4,"unbind":{"pod":"p1"}}`))
	require.Empty(t, deliver(t, tracker, endpoint))
	applyOutput(tracker, applyLines(t, current, `{"cluster":"eu-1","version":5,"unbind":{"pod":"p2"}}`))
	require.Equal(t, []string{"eu-1:3:existing-conditions cleared"}, deliver(t, tracker, endpoint))
}

func TestUpgradePagesForNoRecordedRuleOrRetiredCluster(t *testing.T) {
	for _, evaluation := range []config.Evaluation{
		{Rules: map[api.Rule]config.RuleSetting{api.RuleNodeOvercommit: {Mode: config.ModeRecord}}},
		{RetiredClusters: []string{"eu-1"}},
	} {
		tracker, _, _ := convertFirstSnapshot(t, evaluation)
		require.Empty(t, listSummaryNodes(tracker))
	}
}

func TestExceptionOfAnotherActorOrRuleHidesNoFindingAtTheUpgrade(t *testing.T) {
	subject, expires := api.Subject{Node: "node1"}, now.Add(time.Hour)
	tracker, _, _ := convertFirstSnapshot(t, config.Evaluation{Exceptions: []config.Exception{
		{Rule: api.RuleNodeOvercommit, Actor: "other", Subject: subject, Expires: expires},
		{Rule: api.RuleCapacityShrunk, Subject: subject, Expires: expires},
	}})
	require.Equal(t, []string{"node1", "node2"}, listSummaryNodes(tracker))
}

func TestFindingThatIsExceptedAtTheUpgradePagesAtTheExpiry(t *testing.T) {
	exception := config.Exception{Rule: api.RuleNodeOvercommit, Subject: api.Subject{Node: "node3"}, Expires: now.Add(time.Hour)}
	tracker, current, _ := convertFirstSnapshot(t, config.Evaluation{Exceptions: []config.Exception{exception}})
	require.Equal(t, []string{"node1", "node2"}, listSummaryNodes(tracker))
	applyOutput(tracker, current.Apply(nil, exception.Expires))
	require.ElementsMatch(t, []string{"node1", "node2", "node3"}, listSummaryNodes(tracker))
}

func TestIncidentOfAReleaseHidesNoFindingOfAnotherClaim(t *testing.T) {
	tracker, _, _ := convertLines(t, config.Evaluation{}, `
{"cluster":"eu-1","version":1,"snapshot":{"parts":1,"objects":[{"put_pool":{"name":"gpu","devices":[{"name":"d"}]}},`+
		`{"allocate":{"claim":"released","namespace":"n","devices":[{"pool":"gpu","device":"d"}]}},`+
		`{"bind":{"pod":"p1","namespace":"n","node":"k","claims":["released"]}},{"bind":{"pod":"p2","namespace":"n","node":"k","claims":["missing"]}}]}}
{"cluster":"eu-1","version":2,"release":{"claim":"released"}}`)
	summaries := tracker.List(api.IncidentFilter{Rule: api.IncidentExistingConditions}, false)
	require.Len(t, summaries, 1)
	require.Len(t, summaries[0].Subjects, 1)
	require.Equal(t, "missing", summaries[0].Subjects[0].Subject.Claim)
}

func TestReplayKeepsTheDescriptionOfTheOldRelease(t *testing.T) {
	holders := []api.Holder{{Claim: "old", Device: "d0", Version: 1}, {Claim: "old", Device: "d1", Version: 1}, {Claim: "new", Version: 2}, {Claim: "new", Version: 2}}
	evidence := api.Evidence{Rule: api.RuleCounterOvercommit, Counter: &api.CounterUsage{}, Holders: holders}
	old := incidents.NewTracker()
	old.ApplyAlerts([]api.Alert{{Cluster: "eu-1", Version: 2, Rules: []api.Rule{evidence.Rule}, Evidence: []api.Evidence{evidence}}}, &config.Config{})
	require.Equal(t, "At risk: /old, 0 since eu-1:1.", old.Open["eu-1 counter-overcommit "].Description)
	require.Equal(t, "d0", holders[0].Device, "the alert is modified")
}
