package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A cell's load is a share of this limit, and a node is ready up to one tick before its health has one.
func TestStatusHasTheMemoryLimitBeforeTheFirstTick(t *testing.T) {
	c := startSmallCell(t, FeatureVersion)
	c.killNode("n1")
	c.startNodes("n1")
	c.waitUntil("n1 is ready", func() bool {
		require.EqualValues(t, smallMemoryLimitBytes/2, c.nodes["n1"].Status().Memory.LimitBytes)
		return c.nodes["n1"].Ready()
	})
}
