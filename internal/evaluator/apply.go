package evaluator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// Apply evaluates cut. After an error the evaluator must be closed.
func (e *Evaluator) Apply(cut Cut) (*Result, error) {
	if err := e.startCut(cut); err != nil {
		return nil, err
	}
	return e.finishCut()
}

// ApplyQueued passes handle the result of Apply for each cut of queue, in order and on the caller's goroutine. It
// returns once queue is empty and no cut is unfinished. It is faster than Apply, because each cluster goes on to the
// next cut without waiting for the others. The sender bounds the number of cuts that have no result.
func (e *Evaluator) ApplyQueued(queue <-chan Cut, handle func(*Result) error) (err error) {
	for err == nil && len(queue)+len(e.started) > 0 {
		// A queued cut has precedence, so that the steps are deterministic if the queue is filled in advance.
		var oldestDone <-chan struct{}
		if len(queue) == 0 {
			oldestDone = e.started[0].done
		}
		select {
		case cut := <-queue:
			err = e.startCut(cut)
		case <-oldestDone:
			var result *Result
			if result, err = e.finishCut(); err == nil {
				err = handle(result)
			}
		}
	}
	return cmp.Or(err, e.waitForStartedCuts())
}

// startCut begins the evaluation of cut. If cut changes what clusters share, it first waits for the earlier cuts.
func (e *Evaluator) startCut(cut Cut) error {
	if cut.Number <= e.position.Cut {
		return fmt.Errorf("cut number %d does not exceed that of the preceding cut, %d", cut.Number, e.position.Cut)
	}
	arrivals, actionCount := groupArrivals(cut.Batches)
	cut.Batches, cut.SnapshotBarrier = nil, max(e.position.SnapshotBarrier, cut.SnapshotBarrier)
	generation := e.position.Clock.Age / historyGeneration
	e.position.Cut, e.position.SnapshotBarrier = cut.Number, cut.SnapshotBarrier
	e.position.Clock.Advance(cut.Time, maxHistoryClockStep)
	startsGeneration := e.position.Clock.Age/historyGeneration != generation
	if startsGeneration || cut.Config != nil || len(cut.Commands) > 0 || e.hasNewCluster(arrivals) {
		if err := e.waitForStartedCuts(); err != nil {
			return err
		}
		if err := e.applySharedEffects(&cut, startsGeneration); err != nil {
			return err
		}
	}
	for name := range arrivals {
		e.scheduleByName(name)
	}
	for _, gap := range cut.DeclareLost {
		if c := e.clusters[gap.Cluster]; c != nil {
			e.schedule(c)
		}
	}
	e.submitCut(&startedCut{Cut: cut, spillsAged: e.advanceSpillInterval(actionCount), done: make(chan struct{})}, arrivals)
	return nil
}

// groupArrivals splits batches into the runs of each cluster.
func groupArrivals(batches [][]action.Action) (arrivals map[string][][]action.Action, actionCount int) {
	arrivals = map[string][][]action.Action{}
	for _, batch := range batches {
		for actionCount += len(batch); len(batch) > 0; {
			name, length := batch[0].Cluster, 1
			for length < len(batch) && batch[length].Cluster == name {
				length++
			}
			arrivals[name], batch = append(arrivals[name], batch[:length]), batch[length:]
		}
	}
	return arrivals, actionCount
}

func (e *Evaluator) hasNewCluster(arrivals map[string][][]action.Action) bool {
	for name := range arrivals {
		if e.clusters[name] == nil {
			return true
		}
	}
	return false
}

func (e *Evaluator) applySharedEffects(cut *Cut, startsGeneration bool) error {
	if startsGeneration {
		if err := e.rotateHistories(); err != nil {
			return err
		}
	}
	if cut.Config != nil {
		e.position.Config = cut.Config
		e.scheduleAll()
	}
	for _, command := range cut.Commands {
		if err := e.applyCommand(command); err != nil {
			return err
		}
	}
	return nil
}

// submitCut gives each scheduled cluster a task. That includes those with an unfinished earlier cut, which may leave
// work for this one.
func (e *Evaluator) submitCut(cut *startedCut, arrivals map[string][][]action.Action) {
	slices.SortFunc(e.scheduled, compareClusterNames)
	cut.tasks = make([]task, len(e.scheduled))
	for index, c := range e.scheduled {
		added := task{cut: cut, cluster: c, arrivals: arrivals[c.name]}
		for _, run := range added.arrivals {
			added.arrivalCount += len(run)
		}
		if added.estimatedWork = added.arrivalCount; c.lastRemainder.isOverBudget {
			added.estimatedWork += e.options.Budget
		}
		cut.tasks[index] = added
	}
	e.started, cut.imports, e.imports = append(e.started, cut), e.imports, nil
	e.scheduler.submit(cut)
}

// finishCut waits for the oldest started cut, and returns its result.
func (e *Evaluator) finishCut() (*Result, error) {
	cut := e.started[0]
	<-cut.done
	if err := e.scheduler.getError(); err != nil {
		return nil, err
	}
	e.started = slices.Delete(e.started, 0, 1)
	e.finishedCutCount++
	result := &Result{Cut: cut.Number, Imports: cut.imports}
	for index := range cut.tasks {
		finished, c := &cut.tasks[index], cut.tasks[index].cluster
		if finished.isChanged {
			result.Clusters = append(slices.Grow(result.Clusters, len(cut.tasks)-index), finished.result)
		}
		c.lastRemainder, e.hasLateArrival = finished.remainder, e.hasLateArrival || finished.hasLateArrival
		result.NeedsCut, result.NeedsBarrier = result.NeedsCut || c.lastRemainder.isOverBudget, max(result.NeedsBarrier, c.lastRemainder.neededBarrier)
		if c.lastRemainder.isOverBudget || c.lastRemainder.neededBarrier > 0 {
			c.scheduledThrough = max(c.scheduledThrough, e.finishedCutCount+1)
		}
	}
	e.scheduled = slices.DeleteFunc(e.scheduled, func(c *cluster) bool { return c.scheduledThrough <= e.finishedCutCount })
	return result, nil
}

// waitForStartedCuts returns once no task runs, so that the caller may use every cluster.
func (e *Evaluator) waitForStartedCuts() error {
	for _, cut := range e.started {
		<-cut.done
	}
	return e.scheduler.getError()
}
