package pipeline

import "slices"

const (
	// minHeavyBytes is the weight of unevaluated input, about 900 actions, from which a task takes milliseconds.
	minHeavyBytes = 256 << 10
	// A pipelined task keeps about pipelinedCoreCount cores busy.
	pipelinedCoreCount = 3
)

// taskScheduler leaves cores to the pipelined tasks. Go has no priorities, so on a saturated node the largest cluster
// would get no more CPU time than any other, and would end a backlog alone (journal/backlog-speed.md).
//
// Invariant: waiting is empty unless a task is running that heavyCount or pipelinedCount includes.
type taskScheduler struct {
	heavyCount, pipelinedCount int
	// waiting has the runners whose heavy task may not start yet, in the order of their turns.
	waiting []*runner
}

func (s *taskScheduler) hasCapacity(coreCount int) bool {
	return s.pipelinedCount == 0 || s.heavyCount < max(coreCount-pipelinedCoreCount*s.pipelinedCount, coreCount/2, 1)
}

// admitTask reports whether task may start, and then releaseTask must follow. Otherwise r is scheduled again later.
func (s *taskScheduler) admitTask(r *runner, task *stepTask) bool {
	switch {
	case task.isPipelined:
		s.pipelinedCount++
	case !task.isHeavy:
	case s.hasCapacity(r.pipeline.options.Workers.CoreCount):
		s.heavyCount++
	default:
		if !slices.Contains(s.waiting, r) {
			s.waiting = append(s.waiting, r)
		}
		return false
	}
	return true
}

// releaseTask passes the cores of task to the waiting runners, before its own runner can take them again.
func (s *taskScheduler) releaseTask(task *stepTask, coreCount int) {
	if task.isPipelined {
		s.pipelinedCount--
	} else if task.isHeavy {
		s.heavyCount--
	}
	for len(s.waiting) > 0 && s.hasCapacity(coreCount) {
		next := s.waiting[0]
		s.waiting = s.waiting[1:]
		next.schedule()
	}
}
