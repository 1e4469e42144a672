package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

func TestRemovedInstanceGetsTheResolutionFromTheNewCellOfACluster(t *testing.T) {
	cells := []*cell{newCell(t), newCell(t), newCell(t)}
	for _, c := range cells {
		c.tracker.ApplyFeatureVersion(feature.Release031, c.now)
		c.setReceivers(newAlertmanager("am", "former", "http://kept", "http://removed"))
	}
	cells[0].breach("node")
	for _, c := range cells {
		c.setReceivers(newAlertmanager("am", "present", "http://kept"))
	}
	require.NoError(t, cells[1].Propose(t.Context(), "", cells[1].tracker.ListRemovals()[0].NewFinishCommand()))
	staleFinish := cells[2].tracker.ListRemovals()[0].NewFinishCommand()
	moveCluster(t, cells[0], cells[1], 1)
	moveCluster(t, cells[1], cells[2], 2)
	owner := cells[2]
	require.NoError(t, owner.Propose(t.Context(), "", staleFinish))

	removals := owner.tracker.ListRemovals()
	require.Len(t, removals, 1)
	require.Equal(t, "http://removed", removals[0].Endpoint.URL)
	events, isComplete := owner.tracker.ListRemovalEvents(&removals[0])
	require.Empty(t, events)
	require.False(t, isComplete)

	owner.clear(criticalRule, "node")
	owner.reviewAfter(time.Hour)
	events, isComplete = owner.tracker.ListRemovalEvents(&removals[0])
	require.True(t, isComplete)
	require.Len(t, events, 1)
	require.Equal(t, api.ResolutionCleared, events[0].Incident.Resolution)
	require.Equal(t, map[string]string{"cell": "former"}, events[0].Labels)
}
