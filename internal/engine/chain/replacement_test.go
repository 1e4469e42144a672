package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryAfterReplacementIsNoFault(t *testing.T) {
	for name, isSnapshotApplied := range map[string]bool{"snapshot replaces the action": true, "action arrives before the last part": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestChain(t)
			c.runSteps(newAction(0, 1), newAction(4, 5))
			c.declareLost(1)
			c.runSteps()
			c.runSteps(newPart(1, 5, 0, 2))
			if isSnapshotApplied {
				c.runSteps(newPart(1, 5, 1, 2))
			} else {
				c.runSteps(newAction(1, 4))
			}
			require.Equal(t, int64(5), c.End())
			c.restoreFromJSON()
			output := c.runSteps(newAction(4, 5), newPart(1, 5, 0, 2))
			require.Empty(t, output.Faults)
			require.Empty(t, output.Unchecked)
			require.False(t, c.NeedsSnapshot())
			require.Len(t, c.runSteps(newOtherAction(4, 5)).Faults, 1)
		})
	}
}
