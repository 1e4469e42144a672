package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestEmptyPartsDoNotUseUpTheMemoryOfOtherClusters(t *testing.T) {
	for _, part := range []action.Body{&action.Snapshot{Parts: 65536}, &action.Transaction{Parts: 65536}} {
		f := newFixture(t)
		checkParts := func(count int) error { return f.ingester.checkRequest(NewRequest(buildActions("eu-1", count, part))) }
		require.NoError(t, checkParts(1))
		require.ErrorIs(t, checkParts(2000), ErrOverloaded)

		f.clusterLoad.BacklogActions = 2000
		require.ErrorIs(t, checkParts(1), ErrOverloaded)
		f.clusterLoad = ClusterLoad{Waiting: cluster.Waiting{OverheadBytes: maxSmallGrowthBytes}}
		require.ErrorIs(t, checkParts(1), ErrOverloaded)
		require.NoError(t, f.ingester.checkRequest(NewRequest(buildActions("eu-1", 1, &action.Snapshot{Parts: 100}))), "an ordinary snapshot")

		f.clusterLoad.Waiting.SnapshotBytes = map[cluster.SnapshotID]int64{{Cluster: "eu-1", Version: 1}: 0}
		require.NoError(t, checkParts(1), "a further part of a waiting action")
	}
}
