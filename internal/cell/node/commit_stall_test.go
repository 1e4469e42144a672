package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCellWhoseDisksHangHasNoQuorum(t *testing.T) {
	for name, size := range map[string]int{"one node": 1, "three nodes": 3} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, size, useDefaults)
			c.appendActions("n1", time.Second)
			c.RunFor(2 * commitStallTimeout)
			require.True(t, c.nodes["n1"].Ready(), "an idle log is not stalled")
			for _, machine := range c.machines {
				machine.HangDisk(4 * commitStallTimeout)
			}
			require.Error(t, c.submitActions("n1", buildActions(c.lastVersion+1, c.lastVersion+1)...))
			c.RunFor(2 * commitStallTimeout)
			for _, node := range c.nodes {
				require.False(t, node.Ready())
				require.False(t, node.Status().Quorum)
			}
			c.waitUntilReady(c.names...)
		})
	}
}
