package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestOpenBugs has the expected failures of the chain. Each case reports whether the cluster behaved correctly.
func TestOpenBugs(t *testing.T) {
	for name, isCorrect := range map[string]func(*testing.T) bool{
		"a near stray version without heartbeats loses no later action": isChainContinuedAfterStrayVersion,
	} {
		t.Run(name, func(t *testing.T) {
			require.False(t, isCorrect(t), "the bug is fixed: make this case a regular test")
			t.Skip("expected failure")
		})
	}
}

func isChainContinuedAfterStrayVersion(t *testing.T) bool {
	c := newPublishedCluster(t)
	c.sendActions(newSafeAction("a", 999, 1000))
	c.timeOutGap(c.getState())
	c.timeOutGap(c.getState())
	c.sendActions(newSafeAction("a", 2, 3))
	return c.getState().End == 3
}
