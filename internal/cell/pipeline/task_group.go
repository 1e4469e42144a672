package pipeline

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// The clusters of a group wait for each other. These limits keep that wait near a quarter of a millisecond.
const (
	maxGroupedTasks       = 16
	maxGroupedWeight      = 16 << 10
	maxGroupedLedgerBytes = 4 << 20
)

// taskGrouper runs the short tasks of several small clusters as one, since passing a task to a worker and back costs the
// loop more than the rest of an input does (journal/many-clusters.md).
//
// Invariant: tasks is empty outside groupTasks.
type taskGrouper struct {
	pipeline *Pipeline
	isOpen   bool
	tasks    []*stepTask
}

// groupTasks groups the tasks that startTasks starts.
func (g *taskGrouper) groupTasks(startTasks func()) {
	g.isOpen = g.pipeline.HasManyClusters()
	startTasks()
	g.isOpen = false
	g.submitGroup()
}

// addTask reports whether task has joined a group. Only a few actions that wait for nothing are sure to take little time.
func (g *taskGrouper) addTask(task *stepTask) bool {
	r := task.runner
	if !g.isOpen || r.isDense() || r.summary.hasWork || r.summary.waiting.HasActions || r.unevaluated.weight > maxGroupedWeight ||
		r.summary.state.LedgerBytes > maxGroupedLedgerBytes || slices.ContainsFunc(task.inputs, func(taken clusterInput) bool { return taken.batchCount == 0 }) {
		return false
	}
	if g.tasks == nil {
		g.tasks = make([]*stepTask, 0, maxGroupedTasks)
	}
	if g.tasks = append(g.tasks, task); len(g.tasks) == maxGroupedTasks {
		g.submitGroup()
	}
	return true
}

func (g *taskGrouper) submitGroup() {
	p, tasks := g.pipeline, g.tasks
	if len(tasks) == 0 {
		return
	}
	g.tasks = nil
	var errs [maxGroupedTasks]error
	p.submit(p.options.Workers.Step, func() error {
		for index, task := range tasks {
			errs[index] = task.run()
		}
		return nil
	}, func(err error) {
		for _, task := range tasks {
			store.Prefetch(&p.prefetcher, task)
		}
		p.prefetcher.Flush()
		for _, task := range tasks {
			store.PrefetchSlice(&p.prefetcher, task.steps)
			store.PrefetchSlice(&p.prefetcher, task.inputs)
		}
		g.groupTasks(func() {
			for index := range p.prefetchRunners(len(tasks), func(index int) *runner { return tasks[index].runner }) {
				tasks[index].complete(cmp.Or(err, errs[index]))
			}
		})
	})
}
