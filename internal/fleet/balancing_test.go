package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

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
