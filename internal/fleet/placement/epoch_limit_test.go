package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

func TestDrainLeavesItsTargetRoomForNewEpochs(t *testing.T) {
	index := cellmap.NewIndex(api.CellMap{Cells: []api.Cell{{Name: "a", Default: true}, {Name: "b", State: api.CellDraining}}})
	plan := NewBalancer(index, map[string]Load{
		"a": {LedgerBytes: map[string]int64{"own": 1}, EarlierEpochCounts: map[string]int{"own": 1}, MaxEpochCount: 10},
		"b": {LedgerBytes: map[string]int64{"x": 1, "y": 1, "z": 1}, EarlierEpochCounts: map[string]int{"x": 3, "y": 2}},
	}, true).BuildPlan()
	require.Len(t, plan.Moves, 3)
	require.Equal(t, []string{"a", "a", ""}, []string{plan.Moves[0].To, plan.Moves[1].To, plan.Moves[2].To})
	require.Contains(t, plan.Moves[2].Refusal, "would have 10 clusters and epochs")
}
