package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

func TestAssignmentAndDrainPassOverTheLeastLoadedCellIfItIsNotEligible(t *testing.T) {
	const limit = 1000 << 20
	index := cellmap.NewIndex(api.CellMap{Cells: []api.Cell{{Name: "old", Default: true, State: api.CellDraining}, {Name: "idle", Shared: true}, {Name: "busy", Shared: true}}})
	for refusal, idle := range map[string]Load{
		"node n1 lacks key":     {LimitBytes: limit, ConfigDigest: "same", MissingSecret: "node n1 lacks key"},
		"another configuration": {LimitBytes: limit, ConfigDigest: "other"},
		"release 0.2.0":         {LimitBytes: limit},
		"over 90%":              {LimitBytes: limit, ConfigDigest: "same", InboundBytes: map[string]int64{"arriving": 950 << 20}},
	} {
		loads := map[string]Load{
			"old":  {LimitBytes: limit, ConfigDigest: "same", LedgerBytes: map[string]int64{"eu-1": 1 << 20}},
			"busy": {LimitBytes: limit, ConfigDigest: "same", LedgerBytes: map[string]int64{"us-1": 500 << 20}},
			"idle": idle,
		}
		require.Equal(t, "busy", NewBalancer(index, loads, false).SelectOwner("new", "old"), refusal)
		require.Equal(t, []api.PlannedMove{{Cluster: "eu-1", From: "old", To: "busy", Reason: "drain", MemoryBytes: 2 << 20}}, NewBalancer(index, loads, false).BuildPlan().Moves, refusal)

		delete(loads, "busy")
		refused := NewBalancer(index, loads, false).BuildPlan().Moves[0]
		require.Empty(t, refused.To)
		require.Contains(t, refused.Refusal, refusal)
	}
}

func TestEachPlannedMoveIsEligibleAfterTheEarlierOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var cellMap api.CellMap
		loads := map[string]Load{}
		for cellIndex := range rapid.IntRange(2, 5).Draw(t, "cellCount") {
			name := fmt.Sprint("c", cellIndex)
			state := rapid.SampledFrom([]api.CellState{api.CellActive, api.CellActive, api.CellDraining}).Draw(t, "state")
			cellMap.Cells = append(cellMap.Cells, api.Cell{Name: name, Shared: true, State: state})
			loads[name] = Load{
				LimitBytes: rapid.Int64Range(1<<29, 2<<30).Draw(t, "limit"), LedgerBytes: map[string]int64{},
				ConfigDigest:  rapid.SampledFrom([]string{"a", "b"}).Draw(t, "digest"),
				MissingSecret: rapid.SampledFrom([]string{"", "", "key"}).Draw(t, "secret"),
			}
			for index, size := range rapid.SliceOfN(rapid.Int64Range(0, 300<<20), 0, 8).Draw(t, "sizes") {
				loads[name].LedgerBytes[fmt.Sprint(name, "-", index)] = size
			}
		}
		index := cellmap.NewIndex(cellMap)
		for _, move := range NewBalancer(index, loads, false).BuildPlan().Moves {
			if target, isSelected := index.FindCell(move.To); isSelected {
				cluster := Cluster{Name: move.Cluster, LedgerBytes: loads[move.From].LedgerBytes[move.Cluster], ConfigDigest: loads[move.From].ConfigDigest}
				require.NoError(t, CheckEligibility(cluster, target, loads[move.To]))
				loads[move.To].LedgerBytes[move.Cluster] = cluster.LedgerBytes
				delete(loads[move.From].LedgerBytes, move.Cluster)
			}
		}
	})
}

func TestClusterMovesToNoCellOfALowerFeatureVersion(t *testing.T) {
	index := cellmap.NewIndex(api.CellMap{Cells: []api.Cell{{Name: "upgraded", Shared: true}, {Name: "old", Shared: true}}, Pins: map[string]string{"eu-*": "old"}})
	loads := map[string]Load{"upgraded": {FeatureVersion: feature.Release030, LedgerBytes: map[string]int64{"eu-1": 1}}, "old": {}}
	require.Contains(t, NewBalancer(index, loads, true).BuildPlan().Moves[0].Refusal, "needs feature version 3")
	require.Equal(t, "old", NewBalancer(index, loads, true).SelectOwner("eu-2", "upgraded"))
}
