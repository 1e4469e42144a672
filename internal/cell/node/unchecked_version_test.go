package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

func TestFollowerReportsWhatItAcknowledgedWithoutHavingTheEntry(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	_, followers := c.findRoles()
	c.Network.IsDropped = func(_, to string, lane platform.Lane, _ int) bool {
		return to == followers[0] && lane == platform.LaneEntries
	}
	require.NoError(t, c.submitActions(followers[0], buildActions(c.lastVersion+1, c.lastVersion+50)...))
	c.Block(c.names, c.names)
	c.RunFor(2 * time.Second)
	require.Equal(t, c.lastVersion+50, *c.getClusterStatus(followers[0], testCluster).UncheckedUpToVersion)
}

func TestNodeThatLoadsItsCheckpointReportsTheLaterEntries(t *testing.T) {
	c := startCell(t, 3, func(options *Options) { options.CheckpointInterval = time.Second })
	c.appendActions("n1", 3*time.Second)
	c.RunFor(2 * time.Second)
	c.nodes["n1"].options.CheckpointInterval = time.Hour
	c.RunFor(2 * time.Second)
	c.appendActions("n1", time.Second)
	c.appendToNeighbor(0, time.Second) // Its entries store the commit index.
	for _, name := range c.names {
		c.killNode(name)
	}
	c.startNodes("n1")
	c.nodes["n1"].loader.lastFailure, c.nodes["n1"].loader.retryAt = errors.New("the load takes a minute"), c.nodes["n1"].Clock.Elapsed()+time.Minute
	c.RunFor(time.Second)
	require.Nil(t, c.nodes["n1"].pipeline)
	require.Equal(t, c.lastVersion, *c.getClusterStatus("n1", testCluster).UncheckedUpToVersion)
}

func TestStatusThatOmitsANewClusterSaysSo(t *testing.T) {
	for name, receiver := range map[string]string{"acknowledged by a peer": "n1", "acknowledged by the node": "n3"} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, useDefaults)
			shard := testRouting.SelectShard(testCluster)
			unaffected := findName("cluster-", func(name string) bool { return testRouting.SelectShard(name) != shard })
			c.sendHeartbeats(0, unaffected)
			require.Empty(t, c.nodes["n3"].Status().BehindShards)
			c.pauseCluster(testCluster, c.names...)
			c.dropActionLogEntries("n3")
			require.NoError(t, c.submitActions(receiver, buildActions(1, 10)...))
			c.RunFor(1010 * time.Millisecond)

			c.requireReason("", unaffected, "n3")
			require.Equal(t, receiver == "n3", c.getClusterStatus("n3", testCluster).HasReported())
			status := c.nodes["n3"].Status()
			require.True(t, status.Ready)
			require.Equal(t, []int{shard}, status.BehindShards)
			require.False(t, status.HasAllClusters())
			require.Empty(t, c.nodes["n3"].GetClusterStatus(unaffected).BehindShards)
		})
	}
}
