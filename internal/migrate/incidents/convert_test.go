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
