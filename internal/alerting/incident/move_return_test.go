package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestIncidentThatMovesBackAtOnceResolvesItsFirstKey(t *testing.T) {
	first, second := newNamedCell(t, "first"), newCell(t)
	first.breach("node1")
	require.Equal(t, []string{"1"}, first.deliver("local"))
	first.deliver("am")
	first.setReceivers(first.settings.Receivers[1], newAlertmanager("am", "changed", "http://am"))
	moveCluster(t, first, second, 1)
	moveCluster(t, second, first, 2)
	require.Len(t, first.reviewAfter(time.Minute), 1)
	require.Len(t, first.listSendable("local"), 1, "the reopening waits for the resolution")
	require.Equal(t, []string{"1 moved", "1:2"}, first.deliver("local"))

	require.Equal(t, []string{"1"}, first.deliver("am"), "the alert goes on firing")
	posted := first.tracker.ListNewestEvents(first.findEndpoint("am"), time.Time{})
	require.Len(t, posted, 1)
	require.Equal(t, map[string]string{"cell": "first"}, posted[0].Labels)

	first.clear(criticalRule, "node1")
	require.Empty(t, first.reviewAfter(time.Hour))
	require.Equal(t, []string{"1:2 cleared"}, first.deliver("local"))
	require.Len(t, first.tracker.List(api.IncidentFilter{}, true), 1)
}

func TestRestoredSourceDoesNotResolveMovedIncident(t *testing.T) {
	restored := newCell(t)
	restored.breach("node1")
	restored.requirePages("1")
	restored.applyReview(incident.Review{Unchecked: []incident.UncheckedCluster{{Cluster: "eu-1", Reason: api.ReasonAwaitingDirectory}}})
	unchecked := restored.deliver("pager")[0]
	restored.applyLifecycle(cluster.Fence, 1)
	restored.applyLifecycle(cluster.Drop, 1)
	require.Empty(t, restored.listOpen())
	restored.requirePages(unchecked + " moved")
}

func TestUncheckedIncidentMovesWithItsCluster(t *testing.T) {
	source, target := newCell(t), newCell(t)
	review := incident.Review{Unchecked: []incident.UncheckedCluster{{Cluster: "eu-1", Reason: api.ReasonGap}}}
	source.applyReview(review)
	unchecked := source.deliver("pager")[0]
	moveCluster(t, source, target, 1)
	target.applyReview(review)
	source.requirePages()
	target.requirePages()
	target.reviewAfter(time.Hour)
	target.requirePages(unchecked + " cleared")
}
