package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

func TestPlanFollowsPinsThenDrainsThenLoad(t *testing.T) {
	const size, limit = 99 << 20, 1000 << 20
	index := cellmap.NewIndex(api.CellMap{
		Cells: []api.Cell{{Name: "full", Default: true}, {Name: "new", Shared: true}, {Name: "old", Default: true, State: api.CellDraining}, {Name: "europe"}},
		Pins:  map[string]string{"eu-*": "europe", "eu-home": "full"},
	})
	plan := NewBalancer(index, map[string]Load{
		"full":   {LimitBytes: limit, LedgerBytes: map[string]int64{"eu-1": size, "eu-home": size, "us-1": size, "us-2": size}},
		"new":    {LimitBytes: limit},
		"old":    {LimitBytes: limit, LedgerBytes: map[string]int64{"us-3": size}},
		"europe": {LimitBytes: limit},
	}, true).BuildPlan()
	require.Equal(t, []api.PlannedMove{
		{Cluster: "eu-1", From: "full", To: "europe", Reason: "pin", MemoryBytes: 100 << 20},
		{Cluster: "us-3", From: "old", To: "new", Reason: "drain", MemoryBytes: 100 << 20},
		{Cluster: "us-1", From: "full", To: "new", Reason: "load", MemoryBytes: 100 << 20},
	}, plan.Moves)
	require.Equal(t, api.CellLoad{Cell: "full", ClusterCount: 4, Load: 0.4, PlannedLoad: 0.2}, plan.Cells[0])
}

func TestPlanNeverRaisesTheHighestLoad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var cellMap api.CellMap
		loads := map[string]Load{}
		for cellIndex := range rapid.IntRange(1, 6).Draw(t, "cellCount") {
			name := fmt.Sprint("c", cellIndex)
			cellMap.Cells = append(cellMap.Cells, api.Cell{Name: name, Shared: true})
			loads[name] = Load{LimitBytes: rapid.Int64Range(1<<30, 8<<30).Draw(t, "limit"), LedgerBytes: map[string]int64{}}
			for index, size := range rapid.SliceOfN(rapid.Int64Range(0, 200<<20), 0, 30).Draw(t, "sizes") {
				loads[name].LedgerBytes[fmt.Sprint(name, "-", index)] = size
			}
		}
		plan := NewBalancer(cellmap.NewIndex(cellMap), loads, true).BuildPlan()
		var before, after float64
		for _, cell := range plan.Cells {
			before, after = max(before, cell.Load), max(after, cell.PlannedLoad)
		}
		require.LessOrEqual(t, after, before)
		isMoved := map[string]bool{}
		for _, move := range plan.Moves {
			require.Contains(t, loads[move.From].LedgerBytes, move.Cluster)
			require.False(t, isMoved[move.Cluster] || move.From == move.To, move)
			isMoved[move.Cluster] = true
		}
	})
}

func TestPlanFollowsTheScarcerResource(t *testing.T) {
	const size, limit, rate = 9 << 20, 1000 << 20, inputRatePerCore / 8
	index := cellmap.NewIndex(api.CellMap{Cells: []api.Cell{{Name: "busy", Shared: true}, {Name: "idle", Shared: true}}})
	loads := map[string]Load{
		"busy": {
			LimitBytes: limit, CoreCount: 1,
			LedgerBytes: map[string]int64{"a-quiet": size, "b-hot": size, "c-hot": size}, InputRates: map[string]int64{"a-quiet": 0, "b-hot": rate, "c-hot": rate},
		},
		"idle": {LimitBytes: limit, CoreCount: 1, LedgerBytes: map[string]int64{"large": 5 * size}, InputRates: map[string]int64{"large": 0}},
	}
	require.Equal(t, "idle", NewBalancer(index, loads, true).SelectOwner("new", "busy"))
	require.Equal(t, []api.PlannedMove{{Cluster: "b-hot", From: "busy", To: "idle", Reason: "load", MemoryBytes: 10 << 20}}, NewBalancer(index, loads, true).BuildPlan().Moves)
}

func TestPlanPrefersShortPauses(t *testing.T) {
	const limit = 1000 << 20
	index := cellmap.NewIndex(api.CellMap{Cells: []api.Cell{{Name: "full", Shared: true}, {Name: "new", Shared: true}}})
	plan := NewBalancer(index, map[string]Load{
		"full": {LimitBytes: limit, LedgerBytes: map[string]int64{"large": 59 << 20, "small-1": 29 << 20, "small-2": 29 << 20}},
		"new":  {LimitBytes: limit},
	}, true).BuildPlan()
	require.Equal(t, []api.PlannedMove{
		{Cluster: "small-1", From: "full", To: "new", Reason: "load", MemoryBytes: 30 << 20},
		{Cluster: "small-2", From: "full", To: "new", Reason: "load", MemoryBytes: 30 << 20},
	}, plan.Moves)
}
