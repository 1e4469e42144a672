package incident_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// newNamedCell returns a cell that shares the receivers "pager" and "am" with the others, but not "local".
func newNamedCell(t *testing.T, name string) *cell {
	c := newCell(t)
	c.setReceivers(newWebhook("pager"), config.Receiver{Name: "local", Webhook: &config.Webhook{URL: "http://" + name}}, newAlertmanager("am", name, "http://am"))
	return c
}

// prepareMove does every step before the decision, twice where it can be repeated.
func prepareMove(t *testing.T, source, target *cell, generation uint64) (handover incident.Handover) {
	source.applyLifecycle(cluster.Fence, generation)
	target.now, target.version = source.now, source.version
	target.applyLifecycle(cluster.Adopt, generation)
	for range 2 {
		var err error
		handover, err = source.tracker.HandOver(t.Context(), source, target.tracker.NewHandoverRequest("eu-1", generation))
		require.NoError(t, err)
		require.NoError(t, incident.Adopt(t.Context(), target, handover))
		source.reviewAfter(0)
		target.reviewAfter(0)
	}
	return handover
}

func moveCluster(t *testing.T, source, target *cell, generation uint64) incident.Handover {
	handover := prepareMove(t, source, target, generation)
	target.finishMove(source, generation)
	require.Empty(t, source.listOpen())
	return handover
}

func (c *cell) finishMove(source *cell, generation uint64) {
	c.applyLifecycle(cluster.Unfence, generation)
	source.applyLifecycle(cluster.Drop, generation)
}

func TestMoveSendsEachDestinationOneOpeningAndOneResolution(t *testing.T) {
	source, target := newNamedCell(t, "source"), newNamedCell(t, "target")
	source.breach("delivered")
	source.requirePages("1")
	source.breach("pending")
	source.deliver("local")
	expected := source.listOpen()
	handover := moveCluster(t, source, target, 1)
	require.Equal(t, expected, target.reviewAfter(time.Hour))
	source.requirePages()
	require.Equal(t, []string{"1 moved", "2 moved"}, source.deliver("local"))
	require.Equal(t, []string{"1:1", "2:1"}, target.deliver("local"))

	target.breach("delivered")
	target.clear(criticalRule, "delivered", "pending")
	require.Empty(t, target.reviewAfter(time.Hour))
	require.NoError(t, incident.Adopt(t.Context(), target, handover))
	target.requirePages("2", "1 cleared", "2 cleared")
}

func TestTimerMovesWithItsCluster(t *testing.T) {
	source, target := newNamedCell(t, "source"), newNamedCell(t, "target")
	source.raise(newAlert("", newEvidence(warningRule, "acme")))
	source.reviewAfter(40 * time.Second)
	moveCluster(t, source, target, 1)
	target.reviewAfter(20 * time.Second)
	source.reviewAfter(20 * time.Second)
	target.requirePages("1:quota-exceeded")
	source.requirePages()
}

func TestCancelledMoveLeavesIncidentsInTheSource(t *testing.T) {
	source, target := newNamedCell(t, "source"), newNamedCell(t, "target")
	source.breach("node1")
	prepareMove(t, source, target, 1)
	require.Empty(t, source.deliver("pager"))
	source.applyLifecycle(cluster.Unfence, 1)
	target.applyLifecycle(cluster.Drop, 1)
	source.requirePages("1")
	require.Empty(t, target.tracker.List(api.IncidentFilter{}, true))
}

func TestMovedIncidentKeepsItsAlertmanagerLabels(t *testing.T) {
	first, second, third := newNamedCell(t, "first"), newNamedCell(t, "second"), newNamedCell(t, "third")
	listPosted := func(c *cell) []incident.Event { return c.tracker.ListNewestEvents(c.findEndpoint("am"), time.Time{}) }
	first.breach("node1", "acme")
	first.deliver("am")
	expected := listPosted(first)
	require.Equal(t, map[string]string{"cell": "first"}, expected[0].Labels)
	moveCluster(t, first, second, 1)
	moveCluster(t, second, third, 2)
	require.Empty(t, listPosted(first))
	require.Empty(t, listPosted(second))
	require.Equal(t, expected, listPosted(third))
}

func TestIncidentThatMovesBackReopensOnlyWhereItWasResolved(t *testing.T) {
	first, second := newNamedCell(t, "first"), newNamedCell(t, "second")
	first.breach("node1")
	first.requirePages("1")
	moveCluster(t, first, second, 1)
	require.Equal(t, []string{"1", "1 moved"}, first.deliver("local"))
	moveCluster(t, second, first, 2)
	require.Len(t, first.reviewAfter(time.Hour), 1)
	require.Len(t, first.tracker.List(api.IncidentFilter{}, true), 1)
	first.requirePages()
	require.Equal(t, []string{"1:2"}, first.deliver("local"))
}

func TestHandoverLargerThanOneCommandArrivesWhole(t *testing.T) {
	source, target := newNamedCell(t, "source"), newNamedCell(t, "target")
	for index := range 1000 {
		source.raise(newAlert(strconv.Itoa(index), newEvidence(criticalRule, strconv.Itoa(index))))
	}
	require.Greater(t, len(moveCluster(t, source, target, 1).State), 512<<10)
	require.Len(t, target.deliver("pager"), 1000)
}

func TestSilencesMoveWithTheirCluster(t *testing.T) {
	source, target := newNamedCell(t, "source"), newNamedCell(t, "target")
	for id, filter := range map[string]api.IncidentFilter{"own": {Cluster: "eu-1", Node: "node1"}, "all": {Node: "node2"}, "other": {Cluster: "us-1"}} {
		silence := api.Silence{ID: id, IncidentFilter: filter, End: source.now.Add(time.Hour), Created: api.OperatorNote{At: source.now}}
		require.NoError(t, source.tracker.AddSilence(t.Context(), source, silence, source.getRevision()))
	}
	source.breach("node1")
	moveCluster(t, source, target, 1)
	target.breach("node2")
	target.reviewAfter(time.Minute)
	target.requirePages()
	require.Len(t, source.tracker.ListSilences(), 2)
	require.Len(t, target.tracker.ListSilences(), 2)
	for _, silence := range target.tracker.ListSilences() {
		require.Equal(t, "eu-1", silence.Cluster+strings.Join(silence.Clusters, ","))
	}

	require.NoError(t, target.tracker.ExpireSilence(t.Context(), target, "own", target.buildWrite(api.OperatorNote{At: target.now})))
	moveCluster(t, target, source, 2)
	source.reviewAfter(time.Minute)
	require.Equal(t, []string{"1"}, source.deliver("pager"))
}
