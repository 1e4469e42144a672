package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/incident"
)

const localKey = "local/incidents"

// newNamedCell returns a cell that shares the webhook endpointKey and an Alertmanager with the others, but not localKey.
func newNamedCell(t *testing.T, name string) *fakeCell {
	c := newFakeCell(t)
	c.settings.Receivers = append(c.settings.Receivers,
		config.Receiver{Name: "local", Webhook: &config.Webhook{URL: "http://" + name}},
		config.Receiver{Name: "am", Alertmanager: &config.Alertmanager{URLs: []string{"http://am"}, Labels: map[string]string{"cell": name}}})
	c.tracker.ApplyConfig(&c.settings)
	return c
}

func moveCluster(t *testing.T, source, target *fakeCell, generation uint64) incident.Handover {
	handover, err := source.tracker.HandOver(t.Context(), source, target.tracker.NewHandoverRequest("eu-1", generation))
	require.NoError(t, err)
	require.NoError(t, incident.Adopt(t.Context(), target, handover))
	target.standing, source.departureGeneration = source.standing, generation
	require.Empty(t, source.reviewLater())
	return handover
}

func TestMoveSendsEachDestinationOneOpeningAndOneResolution(t *testing.T) {
	source, target := newNamedCell(t, "source"), newNamedCell(t, "target")
	source.raiseAlert(api.Alert{Actor: "delivered"})
	source.raiseAlert(api.Alert{Actor: "pending"})
	source.acceptPositions(endpointKey, 1)
	source.acceptPositions(localKey, 1, 2)
	expected := source.tracker.List("", false)
	handover := moveCluster(t, source, target, 1)
	require.Equal(t, expected, target.reviewLater())
	require.Empty(t, source.listPendingEvents(endpointKey))
	require.ElementsMatch(t, []string{"eu-1:1 moved", "eu-1:2 moved"}, source.listPendingEvents(localKey))
	require.ElementsMatch(t, []string{"eu-1:1 ", "eu-1:2 "}, target.listPendingEvents(localKey))

	target.standing = []api.Subject{{Node: "unrelated"}}
	require.Empty(t, target.reviewLater())
	require.NoError(t, incident.Adopt(t.Context(), target, handover))
	require.ElementsMatch(t, []string{"eu-1:2 ", "eu-1:1 cleared", "eu-1:2 cleared"}, target.listPendingEvents(endpointKey))
}

func TestMovedIncidentKeepsItsAlertmanagerLabels(t *testing.T) {
	first, second, third := newNamedCell(t, "first"), newNamedCell(t, "second"), newNamedCell(t, "third")
	first.raiseAlert(api.Alert{})
	key := first.settings.ListEndpoints()[2].Key
	expected := first.tracker.ListNewestEvents(key, time.Time{})
	require.Equal(t, map[string]string{"cell": "first"}, expected[0].Labels)
	moveCluster(t, first, second, 1)
	moveCluster(t, second, third, 2)
	require.Empty(t, first.tracker.ListNewestEvents(key, time.Time{}))
	require.Empty(t, second.tracker.ListNewestEvents(key, time.Time{}))
	require.Equal(t, expected, third.tracker.ListNewestEvents(key, time.Time{}))
}

func TestIncidentStaysOpenWhileItsClusterMovesBack(t *testing.T) {
	first, second := newNamedCell(t, "first"), newNamedCell(t, "second")
	first.raiseAlert(api.Alert{})
	first.acceptPositions(endpointKey, 1)
	moveCluster(t, first, second, 1)
	moveCluster(t, second, first, 2)
	require.Len(t, first.reviewLater(), 1)
	first.departureGeneration, first.status.Clusters[0].Retired = 0, true
	require.Len(t, first.reviewLater(), 1)
	require.Len(t, first.tracker.List("", true), 1)
	require.Empty(t, first.listPendingEvents(endpointKey))
}

func TestRepeatedHandoverKeepsAPendingOpening(t *testing.T) {
	source, target := newNamedCell(t, "source"), newNamedCell(t, "target")
	source.raiseAlert(api.Alert{})
	_, err := source.tracker.HandOver(t.Context(), source, target.tracker.NewHandoverRequest("eu-1", 1))
	require.NoError(t, err)
	// The notifier commits a position without an event as accepted.
	require.Empty(t, source.listPendingEvents(endpointKey))
	source.acceptPositions(endpointKey, 1)
	require.NoError(t, source.tracker.Restore(source.tracker.Freeze()()))
	moveCluster(t, source, target, 1)
	require.Equal(t, []string{"eu-1:1 "}, target.listPendingEvents(endpointKey))
}
