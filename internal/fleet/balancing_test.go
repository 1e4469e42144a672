package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestFleetStatusListsAMovingClusterOnce(t *testing.T) {
	buildEntry := func(cell, name string, reason api.Reason) api.FleetClusterStatus {
		return api.FleetClusterStatus{Cell: cell, ClusterStatus: api.ClusterStatus{Cluster: name, Reason: reason}}
	}
	expected := []api.FleetClusterStatus{
		buildEntry("a", "fenced", api.ReasonMoving), buildEntry("b", "moved", ""), buildEntry("b", "prepared", api.ReasonMoving),
		buildEntry("a", "conflicting", ""), buildEntry("b", "conflicting", ""),
	}
	listed := append([]api.FleetClusterStatus{buildEntry("a", "moved", api.ReasonMoving), buildEntry("a", "prepared", api.ReasonMoving)}, expected...)
	require.Equal(t, expected, removeMovedEntries(listed))
}

func TestOnlyALastingCatchUpIsAnOverload(t *testing.T) {
	var load Load
	measurePressure(&api.Status{Health: api.Health{Members: []api.Member{
		{Phase: api.PhaseServing, Utilization: 0.6}, {Phase: api.PhaseCatchingUp, Utilization: 0.95},
	}}}, &load.Load)
	var state balancingState
	for range catchUpCount {
		require.Empty(t, state.recordLoads(map[string]Load{"a": load}))
	}
	require.Equal(t, []string{"a"}, state.recordLoads(map[string]Load{"a": load}))
}
