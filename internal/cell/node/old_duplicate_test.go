package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestWindowWithADuplicateThatCannotBeComparedIsUnchecked(t *testing.T) {
	c := startCell(t, 1, func(options *Options) { options.Cluster.MinDigestCount = -1 })
	require.NoError(t, c.submitActions("n1", buildActions(1, 9)...))
	// Entries with rising times expire the digests without a simulation of that time.
	for index := range 1000 {
		input := cluster.Input{
			Time:    c.nodes["n1"].GetCellTime().Add(time.Duration(index) * 10 * time.Second),
			Batches: []cluster.Batch{cluster.NewBatch(testCluster, []*action.Action{new(buildHeartbeat(testCluster, 9))})},
		}
		require.NoError(t, c.runRequest(func(done func(error)) {
			c.nodes["n1"].log.Propose(testRouting.SelectShard(testCluster), input.Encode(), func(_ uint64, err error) { done(err) })
		}))
	}
	require.NoError(t, c.submitActions("n1", buildAction(testCluster, "conflicting", 5)))
	c.RunFor(time.Second)
	require.Equal(t, api.WindowUnchecked, c.getWindow("n1", 1, 9))
	require.Equal(t, api.WindowClear, c.getWindow("n1", 1, 4))
	require.Equal(t, api.WindowClear, c.getWindow("n1", 6, 9))
	require.Empty(t, c.getClusterStatus("n1", testCluster).SourceFaults)
	require.False(t, c.getClusterStatus("n1", testCluster).NeedsSnapshot)
	c.requireChecked(9)
}
