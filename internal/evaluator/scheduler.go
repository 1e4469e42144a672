package evaluator

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/action"
)

// actionsPerGoroutine is the amount of work that amortizes the cost of waking another core.
const actionsPerGoroutine = 128

// startedCut is a cut whose result has not been collected. done is closed when its last task has ended.
type startedCut struct {
	Cut
	imports    []Command
	spillsAged bool
	// tasks is sorted by cluster name.
	tasks          []task
	remainingCount int
	done           chan struct{}
}

// task evaluates one cut in one cluster.
type task struct {
	cut          *startedCut
	cluster      *cluster
	arrivals     [][]action.Action
	arrivalCount int
	// estimatedWork is about the number of actions that the task evaluates.
	estimatedWork int
	outcome
}

// scheduler runs the tasks of each cluster in order, and those of different clusters in parallel. Its goroutines end
// when no task is ready.
type scheduler struct {
	runTask func(*task) error

	mutex sync.Mutex
	// queues has the unfinished tasks of each cluster that has any. The first is running or ready.
	queues map[*cluster][]*task
	// ready is sorted by comparePriorities.
	ready                          []*task
	unfinishedWork, goroutineCount int
	// err is the first error of a task. Later tasks are skipped.
	err error
}

// comparePriorities ranks the oldest cut highest, and within it the largest task, which determines when it ends.
func comparePriorities(a, b *task) int {
	return cmp.Or(cmp.Compare(b.cut.Number, a.cut.Number), cmp.Compare(a.estimatedWork, b.estimatedWork))
}

func (s *scheduler) submit(cut *startedCut) {
	if cut.remainingCount = len(cut.tasks); cut.remainingCount == 0 {
		close(cut.done)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range cut.tasks {
		added := &cut.tasks[index]
		s.unfinishedWork += added.estimatedWork
		if s.queues[added.cluster] = append(s.queues[added.cluster], added); len(s.queues[added.cluster]) == 1 {
			s.ready = append(s.ready, added)
		}
	}
	slices.SortFunc(s.ready, comparePriorities)
	usefulCount := min(max(1, s.unfinishedWork/actionsPerGoroutine), len(s.queues), runtime.GOMAXPROCS(0))
	for ; s.goroutineCount < usefulCount; s.goroutineCount++ {
		go s.runTasks()
	}
}

func (s *scheduler) runTasks() {
	s.mutex.Lock()
	for len(s.ready) > 0 {
		running := s.ready[len(s.ready)-1]
		s.ready = slices.Delete(s.ready, len(s.ready)-1, len(s.ready))
		if s.err == nil {
			s.mutex.Unlock()
			err := s.runTask(running)
			s.mutex.Lock()
			s.err = cmp.Or(s.err, err)
		}
		s.finishTask(running)
	}
	s.goroutineCount--
	s.mutex.Unlock()
}

func (s *scheduler) finishTask(finished *task) {
	s.unfinishedWork -= finished.estimatedWork
	finished.arrivals = nil
	if queue := slices.Delete(s.queues[finished.cluster], 0, 1); len(queue) > 0 {
		index, _ := slices.BinarySearchFunc(s.ready, queue[0], comparePriorities)
		s.queues[finished.cluster], s.ready = queue, slices.Insert(s.ready, index, queue[0])
	} else {
		delete(s.queues, finished.cluster)
	}
	if finished.cut.remainingCount--; finished.cut.remainingCount == 0 {
		close(finished.cut.done)
	}
}

func (s *scheduler) getError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}
