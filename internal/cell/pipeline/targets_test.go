package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestTargetsAreBoundedAndEvenlySpaced(t *testing.T) {
	const lastStep = 100_000
	var queue targetQueue
	for step := uint64(1); step <= lastStep; step++ {
		queue.push(cluster.Position{Step: step})
		require.LessOrEqual(t, len(queue.positions), maxTargetCount)
	}
	previousStep := uint64(0)
	for step := uint64(1); step <= lastStep; step++ {
		if position, found := queue.popThrough(step); found {
			require.Equal(t, step, position.Step)
			previousStep = step
		}
		require.Less(t, step-previousStep, uint64(lastStep*4/maxTargetCount))
	}
	require.Empty(t, queue.positions)
}
