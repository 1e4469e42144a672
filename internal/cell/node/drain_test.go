package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

func TestDrainHandsOverToPeersThatHaveJustRestarted(t *testing.T) {
	c := startCell(t, 3, func(options *Options) { options.Replica.ElectionTimeout = 3 * time.Second })
	c.RunFor(time.Minute)
	leader, followers := c.findRoles()
	for _, name := range followers {
		c.killNode(name)
		c.startNodes(name)
		c.waitUntilReady(name)
		c.RunFor(2 * time.Second)
	}
	require.True(t, c.nodes[leader].IsControlLeader())
	isDrained := false
	c.nodes[leader].startOperation(c.nodes[leader].drain, func(err error) { isDrained = err == nil })
	c.RunFor(400 * time.Millisecond)
	require.True(t, isDrained)
	require.Contains(t, followers, c.nodes[leader].log.GetLeadership(replica.ControlGroup).Leader)
}
