package evaluator

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/sequence"
)

// actionsPerGoroutine is the amount of work that repays waking another core.
const actionsPerGoroutine = 128

// groupedCut is a cut with its actions grouped by cluster.
type groupedCut struct {
	*Cut
	arrivals    map[string][]*action.Action
	actionCount int
	// barrier is the highest SnapshotBarrier up to this cut.
	barrier uint64
}

// outcome is what one cut of a run decided in one cluster.
type outcome struct {
	cutIndex      int
	result        ClusterResult
	isChanged     bool
	needsCut      bool
	neededBarrier uint64
}

// Apply evaluates cut. After an error the evaluator must be closed.
func (e *Evaluator) Apply(cut Cut) (*Result, error) {
	results, err := e.ApplyAll([]Cut{cut})
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// ApplyAll returns the results of calling Apply on each cut. It is faster for small cuts, because clusters do not
// wait for each other within a run: a cut, and the following ones that change nothing that clusters share.
func (e *Evaluator) ApplyAll(cuts []Cut) (results []*Result, err error) {
	grouped := make([]*groupedCut, len(cuts))
	for index := range cuts {
		grouped[index] = &groupedCut{Cut: &cuts[index]}
	}
	if err := visitInParallel(grouped, len(grouped), (*groupedCut).groupArrivals); err != nil {
		return nil, err
	}
	for len(grouped) > 0 {
		length, err := e.startRun(grouped)
		if err == nil {
			results, err = e.evaluateRun(results, grouped[:length])
		}
		if err != nil {
			return nil, err
		}
		grouped = grouped[length:]
	}
	return results, nil
}

func (g *groupedCut) groupArrivals() error {
	g.arrivals = map[string][]*action.Action{}
	for _, batch := range g.Batches {
		for index := 0; index < len(batch); {
			name := batch[index].Cluster
			arrivals := g.arrivals[name]
			for ; index < len(batch) && batch[index].Cluster == name; index++ {
				arrivals = append(arrivals, &batch[index])
			}
			g.arrivals[name] = arrivals
		}
		g.actionCount += len(batch)
	}
	return nil
}

// startRun applies the shared effects of the first run of cuts, schedules its clusters, and returns its length.
func (e *Evaluator) startRun(cuts []*groupedCut) (int, error) {
	for index, cut := range cuts {
		if cut.Number <= e.position.Cut {
			return 0, fmt.Errorf("cut number %d does not exceed that of the preceding cut, %d", cut.Number, e.position.Cut)
		}
		clock := e.position.Clock
		clock.Advance(cut.Time, maxHistoryClockStep)
		startsGeneration := clock.Age/historyGeneration != e.position.Clock.Age/historyGeneration
		if index > 0 && (startsGeneration || cut.Config != nil || len(cut.Commands) > 0 || e.hasNewCluster(cut)) {
			return index, nil
		}
		cut.barrier = max(e.position.SnapshotBarrier, cut.SnapshotBarrier)
		e.position.Cut, e.position.SnapshotBarrier, e.position.Clock = cut.Number, cut.barrier, clock
		if err := e.applySharedEffects(cut, startsGeneration); err != nil {
			return 0, err
		}
	}
	return len(cuts), nil
}

func (e *Evaluator) hasNewCluster(cut *groupedCut) bool {
	for name := range cut.arrivals {
		if e.clusters[name] == nil {
			return true
		}
	}
	return false
}

func (e *Evaluator) applySharedEffects(cut *groupedCut, startsGeneration bool) error {
	if startsGeneration {
		if err := e.visitChains(func(c *cluster) error { return c.chain.RotateHistory(historyGenerationCount) }); err != nil {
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
	for name, arrivals := range cut.arrivals {
		if c := e.scheduleByName(name); c != nil {
			c.estimatedWork += len(arrivals)
		}
	}
	for _, gap := range cut.DeclareLost {
		if c := e.clusters[gap.Cluster]; c != nil {
			e.schedule(c)
		}
	}
	return nil
}

// evaluateRun appends the result of each cut of a started run.
func (e *Evaluator) evaluateRun(results []*Result, cuts []*groupedCut) ([]*Result, error) {
	// The largest cluster starts first, because it determines when the run ends.
	slices.SortFunc(e.scheduled, func(a, b *cluster) int { return cmp.Compare(b.estimatedWork, a.estimatedWork) })
	err := visitInParallel(e.scheduled, countUsefulGoroutines(e.scheduled), func(c *cluster) error { return e.evaluateCuts(c, cuts) })
	if err != nil {
		return nil, err
	}
	for _, cut := range cuts {
		results = append(results, &Result{Cut: cut.Number, Imports: e.imports, Clusters: slices.Grow([]ClusterResult(nil), len(cut.arrivals))})
		e.imports, e.actionsSinceSpill, e.cutsSinceSpill = nil, e.actionsSinceSpill+cut.actionCount, e.cutsSinceSpill+1
	}
	e.collectOutcomes(results[len(results)-len(cuts):])
	return results, e.spillAged()
}

// countUsefulGoroutines returns enough goroutines to finish the other clusters before the largest. More would only
// compete with the largest for a core.
func countUsefulGoroutines(clusters []*cluster) int {
	totalWork, largestWork := 0, 1
	for _, c := range clusters {
		totalWork, largestWork = totalWork+c.estimatedWork, max(largestWork, c.estimatedWork)
	}
	return min(totalWork/actionsPerGoroutine, totalWork/largestWork+1)
}

// evaluateCuts skips the cuts that have nothing for c, since they would not change it.
func (e *Evaluator) evaluateCuts(c *cluster, cuts []*groupedCut) error {
	for index, cut := range cuts {
		arrivals := cut.arrivals[c.name]
		if index > 0 && len(arrivals) == 0 && len(cut.DeclareLost) == 0 && !c.hasUnfinishedWork() {
			continue
		}
		if err := e.evaluateCluster(c, arrivals, e.newStep(c, cut, len(arrivals)), cut.Time); err != nil {
			return err
		}
		c.outcomes = append(c.outcomes, outcome{
			cutIndex: index, result: c.result, isChanged: c.result.hasEvents() || c.result.State != c.reported,
			needsCut: c.stop == sequence.StopBudget, neededBarrier: c.neededBarrier,
		})
		c.reported, c.result = c.result.State, ClusterResult{}
	}
	return nil
}

// collectOutcomes fills results from the scheduled clusters, and keeps scheduled those with unfinished work.
func (e *Evaluator) collectOutcomes(results []*Result) {
	slices.SortFunc(e.scheduled, compareClusterNames)
	for _, c := range e.scheduled {
		for index := range c.outcomes {
			decided := &c.outcomes[index]
			result := results[decided.cutIndex]
			if decided.isChanged {
				result.Clusters = append(result.Clusters, decided.result)
			}
			result.NeedsCut, result.NeedsBarrier = result.NeedsCut || decided.needsCut, max(result.NeedsBarrier, decided.neededBarrier)
		}
		e.hasLateArrival = e.hasLateArrival || c.hasLateArrival
		c.outcomes, c.isScheduled, c.estimatedWork = slices.Delete(c.outcomes, 0, len(c.outcomes)), c.hasUnfinishedWork(), 0
		if c.isScheduled {
			c.estimatedWork = e.options.Budget
		}
	}
	e.scheduled = slices.DeleteFunc(e.scheduled, func(c *cluster) bool { return !c.isScheduled })
}

// visitInParallel starts the visits in order, on the caller's goroutine and up to goroutineCount-1 others.
func visitInParallel[T any](items []T, goroutineCount int, visit func(T) error) error {
	var takenCount atomic.Int64
	visitRemaining := func() error {
		for index := takenCount.Add(1) - 1; index < int64(len(items)); index = takenCount.Add(1) - 1 {
			if err := visit(items[index]); err != nil {
				return err
			}
		}
		return nil
	}
	var group errgroup.Group
	for range min(goroutineCount, len(items), runtime.GOMAXPROCS(0)) - 1 {
		group.Go(visitRemaining)
	}
	return cmp.Or(visitRemaining(), group.Wait())
}
