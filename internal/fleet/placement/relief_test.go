package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

func acceptAll(string) bool { return true }

// buildLoad returns that of a cell with ten equal clusters, whose names are prefix and a digit.
func buildLoad(prefix string, utilization float64) Load {
	load := Load{CoreCount: 8, Utilization: utilization, LedgerBytes: map[string]int64{}, InputRates: map[string]int64{}}
	for index := range 10 {
		load.LedgerBytes[fmt.Sprint(prefix, index)], load.InputRates[fmt.Sprint(prefix, index)] = 1<<20, 1<<20
	}
	return load
}

func TestReliefSelectsClustersAndTargets(t *testing.T) {
	for name, testCase := range map[string]struct {
		edit     func(cellMap *api.CellMap, source, target *Load)
		expected []string
	}{
		"no obstacle":             {func(*api.CellMap, *Load, *Load) {}, []string{"a1", "a2", "a3", "a4"}},
		"a busier cluster":        {func(_ *api.CellMap, source, _ *Load) { source.InputRates["a9"] *= 6 }, []string{"a9"}},
		"a pin":                   {func(cellMap *api.CellMap, _, _ *Load) { cellMap.Pins["a1"] = "source" }, []string{"a2", "a3", "a4", "a5"}},
		"a large ledger":          {func(_ *api.CellMap, source, _ *Load) { source.LedgerBytes["a1"] = quickMoveBytes }, []string{"a2", "a3", "a4", "a5"}},
		"an unmeasured cluster":   {func(_ *api.CellMap, source, _ *Load) { delete(source.InputRates, "a1") }, []string{"a2", "a3", "a4", "a5"}},
		"a target that fills":     {func(_ *api.CellMap, _, target *Load) { target.Utilization = 0.48 }, []string{"a1", "a2"}},
		"a lagging target":        {func(_ *api.CellMap, _, target *Load) { target.LaggingCount = 1 }, nil},
		"a busy target":           {func(_ *api.CellMap, _, target *Load) { target.Utilization = 0.65 }, []string{"a1"}},
		"a nearly equal target":   {func(_ *api.CellMap, _, target *Load) { target.Utilization = 0.72 }, nil},
		"a target with a failure": {func(_ *api.CellMap, _, target *Load) { target.UnreadyNodeCount = 1 }, nil},
		"a dedicated target":      {func(cellMap *api.CellMap, _, _ *Load) { cellMap.Cells[1].Shared = false }, nil},
		"an ineligible target":    {func(_ *api.CellMap, _, target *Load) { target.MissingSecret = "a secret is missing" }, nil},
		"a small target at rest":  {func(_ *api.CellMap, _, target *Load) { target.Utilization, target.CoreCount = 0.1, 2 }, []string{"a1"}},
	} {
		t.Run(name, func(t *testing.T) {
			cellMap := api.CellMap{Cells: []api.Cell{{Name: "source", Shared: true}, {Name: "target", Shared: true}}, Pins: map[string]string{}}
			source, target := buildLoad("a", 0.95), buildLoad("b", 0.3)
			testCase.edit(&cellMap, &source, &target)
			balancer := NewBalancer(cellmap.NewIndex(cellMap), map[string]Load{"source": source, "target": target}, true)
			var actual []string
			moves, obstacles := balancer.PlanRelief([]string{"source"}, func(name string) bool { return name != "a0" })
			require.Equal(t, len(moves) == 0, obstacles["source"] != "")
			for _, move := range moves {
				actual = append(actual, move.Cluster)
			}
			require.Equal(t, testCase.expected, actual)
		})
	}
}

func TestSlowCellOfABusyFleetIsRelieved(t *testing.T) {
	planRelief := func(slowUtilization float64) ([]api.PlannedMove, map[string]string) {
		var cellMap api.CellMap
		loads := map[string]Load{}
		for cellIndex := range 10 {
			cell := fmt.Sprint("c", cellIndex)
			cellMap.Cells = append(cellMap.Cells, api.Cell{Name: cell, Shared: true})
			load := Load{CoreCount: 8, Utilization: 0.7, LaggingCount: 2, LedgerBytes: map[string]int64{}, InputRates: map[string]int64{}}
			if cellIndex == 0 {
				load.Utilization = slowUtilization
			}
			for index := range 600 {
				load.LedgerBytes[fmt.Sprint(cell, "-", index)], load.InputRates[fmt.Sprint(cell, "-", index)] = 1<<20, 1<<20
			}
			loads[cell] = load
		}
		return NewBalancer(cellmap.NewIndex(cellMap), loads, true).PlanRelief([]string{"c0"}, acceptAll)
	}
	moves, obstacles := planRelief(1)
	require.InDelta(t, 110, len(moves), 2, "the slow cell ends at 82%, and the others at 71%")
	require.Empty(t, obstacles)

	moves, obstacles = planRelief(0.78)
	require.Empty(t, moves)
	require.Contains(t, obstacles["c0"], "cell c1 would have a utilization of 70%, expected under 68%")
}

func TestPlannedMoveLosesItsPurpose(t *testing.T) {
	require.True(t, buildLoad("a", 0.9).IsRelievedBy(buildLoad("b", 0.7)))
	require.True(t, buildLoad("a", 0.62).IsRelievedBy(buildLoad("b", 0.58)))
	require.False(t, buildLoad("a", 0.55).IsRelievedBy(buildLoad("b", 0.1)), "the overload has ended")
	require.False(t, buildLoad("a", 0.75).IsRelievedBy(buildLoad("b", 0.7)), "the target has become as busy")
}

func TestLagIsAnOverloadOnlyInManyClustersOfABusyCell(t *testing.T) {
	isOverloaded := func(utilization float64, laggingCount int) bool {
		load := buildLoad("a", utilization)
		load.LaggingCount = laggingCount
		return load.IsOverloaded()
	}
	require.True(t, isOverloaded(0.5, 2))
	require.False(t, isOverloaded(0.5, 1))
	require.False(t, isOverloaded(0.2, 10))
	require.True(t, isOverloaded(0.8, 0))
}

// The model's cells differ in speed, and have an idle cost and a noise that the balancer does not know of.
func TestRepeatedReliefEndsAndLeavesEachTargetBelowItsSource(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var cellMap api.CellMap
		rates, costs := map[string]map[string]int64{}, map[string]float64{}
		for cellIndex := range rapid.IntRange(2, 6).Draw(t, "cellCount") {
			cell := fmt.Sprint("c", cellIndex)
			cellMap.Cells = append(cellMap.Cells, api.Cell{Name: cell, Shared: true})
			rates[cell], costs[cell] = map[string]int64{}, rapid.Float64Range(1, 1.2).Draw(t, "slowness")/(150<<20)
			for index, rate := range rapid.SliceOfN(rapid.Int64Range(1<<20, 12<<20), 1, 25).Draw(t, "rates") {
				rates[cell][fmt.Sprint(cell, "-", index)] = rate
			}
		}
		var moves []api.PlannedMove
		formerCells := map[string][]string{}
		for round := 0; ; round++ {
			require.Less(t, round, 20, "the moves do not end")
			loads, overloaded := map[string]Load{}, []string{}
			for _, cell := range slices.Sorted(maps.Keys(rates)) {
				load := Load{CoreCount: 8, Utilization: rapid.Float64Range(0.03, 0.06).Draw(t, "idle"), InputRates: rates[cell], LedgerBytes: map[string]int64{}}
				for name, rate := range rates[cell] {
					load.LedgerBytes[name], load.Utilization = 1<<20, min(1, load.Utilization+costs[cell]*float64(rate))
				}
				if loads[cell] = load; load.IsOverloaded() {
					overloaded = append(overloaded, cell)
				}
			}
			for _, move := range moves {
				if target := loads[move.To]; target.IsOverloaded() {
					require.Less(t, target.Utilization, loads[move.From].Utilization, "after the move of %s to %s", move.Cluster, move.To)
				}
			}
			moves, _ = NewBalancer(cellmap.NewIndex(cellMap), loads, true).PlanRelief(overloaded, acceptAll)
			if len(moves) == 0 {
				return
			}
			for _, move := range moves {
				require.NotContains(t, formerCells[move.Cluster], move.To, "cluster %s returns to a cell that it has left", move.Cluster)
				formerCells[move.Cluster] = append(formerCells[move.Cluster], move.From)
				rates[move.To][move.Cluster] = rates[move.From][move.Cluster]
				delete(rates[move.From], move.Cluster)
			}
		}
	})
}
