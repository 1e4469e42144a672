package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

// A stalled action log gives no proof, and the node's entries of it are still on their way.
func TestReplacedNodeIsNotServingBelowItsVoteFloor(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	c.Network.EntryQueueDelay = 2 * time.Second
	setStalled := func(isStalled bool) {
		for group := 1; group <= testRouting.ShardCount; group++ {
			c.nodes["n1"].log.SetStalled(group, isStalled)
			c.nodes["n2"].log.SetStalled(group, isStalled)
		}
	}
	setStalled(true)
	c.killNode("n3")
	c.machines["n3"].ReplaceDisk(simulated.DiskImage{})
	c.startNodes("n3")
	c.RunFor(1900 * time.Millisecond)
	require.True(t, c.nodes["n3"].log.GetStatus().HasVoteFloor)
	require.Equal(t, api.PhaseCatchingUp, c.nodes["n3"].Status().Phase)
	require.False(t, c.nodes["n3"].Ready())

	c.Network.EntryQueueDelay = 0
	setStalled(false)
	c.waitUntilServing("n3")
}
