package pipeline

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// maxTargetCount bounds the memory of a targetQueue.
const maxTargetCount = 64

// targetQueue holds an evenly spaced sample of the published positions that a runner has yet to reach. A node that lags
// thus verifies as it advances, which confirms its peers' checkpoints and keeps a disputed window short.
type targetQueue struct {
	// positions is sorted by step.
	positions []cluster.Position
	// stepDistance is the least distance of a further position from the last one.
	stepDistance uint64
}

func (q *targetQueue) push(position cluster.Position) {
	count := len(q.positions)
	if count == 0 {
		q.stepDistance = 0
	} else if position.Step-q.positions[count-1].Step < q.stepDistance {
		return
	}
	if count == maxTargetCount {
		for index := range count / 2 {
			q.positions[index] = q.positions[2*index]
		}
		q.positions = q.positions[:count/2]
		q.stepDistance = 2 * (position.Step - q.positions[0].Step) / maxTargetCount
	}
	q.positions = append(q.positions, position)
}

// popThrough removes the positions up to step, and returns that of step if it was among them.
func (q *targetQueue) popThrough(step uint64) (position cluster.Position, found bool) {
	count := 0
	for ; count < len(q.positions) && q.positions[count].Step <= step; count++ {
		position = q.positions[count]
	}
	q.positions = slices.Delete(q.positions, 0, count)
	return position, count > 0 && position.Step == step
}
