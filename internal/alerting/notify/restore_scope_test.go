package notify

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// Propose implements incident.Proposer.
func (f *fixture) Propose(_ context.Context, _ string, payload []byte) error {
	for _, node := range f.nodes {
		require.NoError(f.t, node.tracker.ApplyCommand(payload, f.GetCellTime()))
	}
	return nil
}

func (f *fixture) applyLifecycle(kind cluster.LifecycleKind) {
	outcome := cluster.Outcome{Lifecycle: &cluster.Lifecycle{Kind: kind, Name: "eu.1", Generation: 1}}
	outcome.State.Ownership = cluster.Ownership{Generation: 1, IsFenced: kind != cluster.Unfence && kind != cluster.Delete, IsDropped: kind == cluster.Drop}
	for _, node := range f.nodes {
		node.tracker.ApplyResult(&cluster.Result{Name: "eu.1", Outcome: outcome}, f.GetCellTime())
		require.NoError(f.t, node.tracker.Restore(node.tracker.Freeze()()))
	}
}

func (f *fixture) prepareMove(target *fixture) {
	f.applyLifecycle(cluster.Fence)
	target.applyLifecycle(cluster.Adopt)
	handover, err := f.nodes[0].tracker.HandOver(f.t.Context(), f, target.nodes[0].tracker.NewHandoverRequest("eu.1", 1))
	require.NoError(f.t, err)
	require.NoError(f.t, incident.Adopt(f.t.Context(), target, handover))
}

func (f *fixture) moveCluster(target *fixture) {
	f.prepareMove(target)
	target.applyLifecycle(cluster.Unfence)
	f.applyLifecycle(cluster.Drop)
}

// newOrphanFixture returns a cell without clusters, whose Alertmanager lists alerts that the cell does not know.
func newOrphanFixture(t *testing.T, isRestored bool) *fixture {
	f := newFixture(t, newAlertmanagerReceiver("http://am"), newWebhookReceiver("pager", ""))
	f.status = &api.Status{Cell: "europe", Ready: true}
	start := f.GetCellTime()
	buildAlert := func(id, name, cell string, updatedAt time.Time) map[string]any {
		return map[string]any{
			"labels":      map[string]string{"alertname": id, "incident": id, "cluster": name},
			"annotations": map[string]string{cellLabel: cell}, "startsAt": start, "updatedAt": updatedAt,
		}
	}
	f.answer = func(Request) *Reply {
		return &Reply{StatusCode: http.StatusOK, Body: encodeJSON([]any{
			buildAlert("eu.1", "eu.1", "", start), buildAlert("cell:europe", "", "europe", start),
			buildAlert("foreign", "us.1", "", start), buildAlert("foreign", "", "america", start), buildAlert("foreign", "", "europe", f.GetCellTime()),
		})}
	}
	if isRestored {
		f.recordDataLoss()
	}
	f.world.RunFor(time.Second)
	return f
}

// requireReconciled checks whether both receivers are told within 5 minutes to end the lost incident of key.
func (f *fixture) requireReconciled(key string, expected bool) {
	f.t.Helper()
	listed := map[string][]string{}
	for _, request := range f.takeRequests("pager", 5*time.Minute) {
		var received api.Notification
		require.NoError(f.t, json.Unmarshal(request.Body, &received))
		maps.Copy(listed, received.Data.OpenIncidents)
	}
	ended := f.takeAlerts("am", 0)
	require.Equal(f.t, expected, listed[key] != nil, "webhook")
	require.Equal(f.t, expected, ended[key].Labels != nil, "Alertmanager")
	require.NotContains(f.t, ended, "foreign")
}

func TestTargetOfAMoveEndsTheIncidentsThatItsSourceLost(t *testing.T) {
	source, target := newOrphanFixture(t, true), newOrphanFixture(t, false)
	source.moveCluster(target)
	source.requireReconciled("eu.1", false)
	target.status.Clusters = []api.ClusterStatus{{Cluster: "eu.1", State: api.StateUnchecked}}
	target.requireReconciled("eu.1", false)
	target.status.Clusters[0].State = api.StateCurrent
	target.requireReconciled("eu.1", true)
}

func TestSourceOfAMoveEndsLostIncidentsAtItsOwnReceivers(t *testing.T) {
	source := newOrphanFixture(t, true)
	source.moveCluster(newFixture(t))
	source.requireReconciled("eu.1", true)
}

func TestLostIncidentOfADeletedClusterEnds(t *testing.T) {
	f := newOrphanFixture(t, true)
	f.requireReconciled("eu.1", false)
	f.applyLifecycle(cluster.Delete)
	f.requireReconciled("eu.1", true)
}

func TestLostIncidentOfARetiredClusterEnds(t *testing.T) {
	f := newOrphanFixture(t, true)
	f.status.Clusters = []api.ClusterStatus{{Cluster: "eu.1", State: api.StateUnchecked, Retired: true}, {Cluster: "eu.2", State: api.StateUnchecked}}
	f.requireReconciled("eu.1", false)
	f.status.Clusters[1].State = api.StateCurrent
	f.requireReconciled("eu.1", true)
}

func TestLostIncidentWithoutAClusterEndsOnceLimitsAreDecided(t *testing.T) {
	f := newOrphanFixture(t, true)
	f.nodes[0].tracker.SetLimitsUndecided(true)
	f.requireReconciled("cell:europe", false)
	f.nodes[0].tracker.SetLimitsUndecided(false)
	f.requireReconciled("cell:europe", true)
}

func TestIncidentWithoutAClusterNamesItsCell(t *testing.T) {
	f := newOrphanFixture(t, false)
	require.NoError(t, f.Propose(t.Context(), "", f.nodes[0].tracker.NewDataLossCommand(incident.DataLoss{ID: 1, IsRecovery: true})))
	require.Equal(t, "europe", f.takeAlerts("am", time.Second)[incidentAlertName].Annotations[cellLabel])
	require.Contains(t, string(f.takeRequests("pager", 0)[0].Body), `"cell":"europe"`)
}

func TestRestoreOutsideAFleetEndsNoLiveIncidentOfARetiredOrDeletedCluster(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		f := newOrphanFixture(t, true)
		f.status.Cell = ""
		if isDeleted {
			f.applyLifecycle(cluster.Delete)
		} else {
			f.status.Clusters = []api.ClusterStatus{{Cluster: "eu.1", State: api.StateUnchecked, Retired: true}}
		}
		live := postableAlert{Labels: map[string]string{"alertname": "eu.1", "incident": "eu.1", "cluster": "eu.1"}}
		f.answer = func(Request) *Reply {
			live.UpdatedAt = f.GetCellTime()
			return &Reply{StatusCode: http.StatusOK, Body: encodeJSON([]postableAlert{live})}
		}
		f.requireReconciled("eu.1", false)
	}
}

// The target may have paged for the cluster before the lost cell had it, by a clock that is ahead of the restored cell's.
func TestListOfAnArrivedClusterCoversTheEarlierPagesOfItsTarget(t *testing.T) {
	source, target := newOrphanFixture(t, true), newOrphanFixture(t, false)
	target.world.RunFor(10 * time.Minute)
	arrivalTime := target.GetCellTime()
	source.moveCluster(target)
	target.status.Clusters = []api.ClusterStatus{{Cluster: "eu.1", State: api.StateCurrent}}
	requests := target.takeRequests("pager", 5*time.Minute)
	require.Len(t, requests, 1)
	var received api.Notification
	require.NoError(t, json.Unmarshal(requests[0].Body, &received))
	require.WithinRange(t, received.Data.OpenedBefore, arrivalTime, received.Timestamp.Add(-reconciliationDelay))
}

func TestOwnerEndsOnlyTheLostPagesOnceAnotherCellHasStarted(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		c := newPagedCell(t)
		if isRestored {
			c.restoreBackup(c.takeBackup())
		}
		c.breachPod(1, "a")
		c.runReviews(5 * time.Minute)
		lost := api.Incident{ID: "lost", Cluster: "eu.1", OpenedAt: c.GetCellTime()}
		c.webhookPages[lost.ID] = lost
		labels := map[string]string{"alertname": incidentAlertName, "cluster": lost.Cluster, "incident": lost.ID}
		c.firingAlerts[fmt.Sprint(labels)] = postableAlert{Labels: labels, StartsAt: lost.OpenedAt, UpdatedAt: lost.OpenedAt}
		c.runReviews(5 * time.Minute)
		require.Contains(t, c.webhookPages, lost.ID)

		startTime := c.GetCellTime()
		for _, node := range c.nodes {
			node.tracker.SetPeerStartLookup(func(_ string, limit time.Time) time.Time {
				if startTime.Before(limit) {
					return startTime
				}
				return time.Time{}
			})
		}
		c.runReviews(4 * time.Minute)
		require.Equal(t, 1, c.requirePagesMatch(), "isRestored %t", isRestored)
	}
}
