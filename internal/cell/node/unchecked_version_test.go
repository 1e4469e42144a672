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
