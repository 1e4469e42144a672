// Package evaluator runs the version chain and the ledger of every cluster over a sequence of cuts.
//
// The results depend only on the cuts and on Options.Budget. They are byte-identical on every node, whatever its
// core count, its other options and the points at which it was frozen and restored.
package evaluator

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/ledger"
)

const (
	// defaultBudget is about 20 ms of work. Every other cluster waits for that in each cut while a long gap drains.
	defaultBudget         = 1 << 13
	defaultSpillThreshold = 1 << 18
	// spillIntervalCuts bounds the number of cuts between two searches for actions to spill.
	spillIntervalCuts = 64
	// maxSpillDeferral multiplies Options.SpillThreshold while less than twice as many actions wait in memory. At top
	// load, concurrent requests overtake each other by more than the threshold (journal/throughput.md).
	maxSpillDeferral = 4
	// minParallelDigestCount is the number of digests that amortizes the cost of a goroutine of their own.
	minParallelDigestCount = 1024

	// A digest is kept for 14 to 15 generations: 70 to 75 minutes. The 10 minutes above the promised hour
	// absorb clock jumps, each of which ages the history by at most maxHistoryClockStep.
	historyGenerationCount = 15
	historyGeneration      = 5 * time.Minute
	maxHistoryClockStep    = 10 * time.Second
)

// ErrNoLedger reports a cluster that is unknown, or whose ledger was discarded after a panic.
var ErrNoLedger = errors.New("no ledger")

// Options configures an Evaluator. The zero value keeps everything in memory.
type Options struct {
	Storage kv.Options
	Ledger  ledger.Options
	// Logger receives the stack of a panic. nil selects slog.Default.
	Logger *slog.Logger
	// SpillThreshold is the number of input actions between two searches for waiting actions to spill. An action is
	// spilled by the second search that finds it waiting. 0 selects the default.
	SpillThreshold int
	// Budget is the number of actions that one cut takes from the chain of a cluster, beyond the number that it
	// adds. 0 selects the default. It must be equal on all nodes of a cell.
	Budget int

	// OnlyName, unless it is "", makes the evaluator ignore all clusters but the epochs of that name.
	OnlyName string
	// ApplyActions, unless it is nil, is called instead of target.Apply. Only the first action can be a snapshot.
	ApplyActions func(target *ledger.Ledger, actions []*action.Action, now time.Time) []api.Alert
}

// position is the state that belongs to no cluster.
type position struct {
	Cut             uint64             `json:"cut"`
	SnapshotBarrier uint64             `json:"snapshot_barrier"`
	Clock           AgeClock           `json:"clock"`
	Config          *config.Evaluation `json:"config"`
	// Moves has the clusters that have moved, by name without an epoch suffix.
	Moves map[string]MoveState `json:"moves"`
}

// Evaluator is the state of all clusters. Its methods must not be called concurrently.
type Evaluator struct {
	options  Options
	store    *kv.Store
	position position
	clusters map[string]*cluster
	// epochs has the clusters of each name without an epoch suffix.
	epochs map[string][]*cluster
	// scheduled has the clusters that the next cut evaluates.
	scheduled []*cluster
	imports   []Command

	scheduler scheduler
	// started has the cuts between startCut and finishCut, oldest first.
	started          []*startedCut
	finishedCutCount int

	actionsSinceSpill, cutsSinceSpill int
	// isDeferred makes all actions wait.
	isDeferred bool
	// isInputEnded declares every gap lost.
	isInputEnded   bool
	hasLateArrival bool
}

// CutNumber returns the number of the last applied cut.
func (e *Evaluator) CutNumber() uint64 { return e.position.Cut }

// Config returns the current configuration, which is nil until a cut has set one.
func (e *Evaluator) Config() *config.Evaluation { return e.position.Config }

// Close releases the storage.
func (e *Evaluator) Close() error {
	_ = e.waitForStartedCuts() // The caller has abandoned their results.
	return e.store.Close()
}

// schedule makes the next cut that starts evaluate c.
func (e *Evaluator) schedule(c *cluster) {
	if c.scheduledThrough <= e.finishedCutCount {
		e.scheduled = append(e.scheduled, c)
	}
	c.scheduledThrough = e.finishedCutCount + len(e.started) + 1
}

func (e *Evaluator) scheduleAll() {
	for baseName := range e.epochs {
		e.scheduleEpochs(baseName)
	}
}

// advanceSpillInterval counts a cut of actionCount actions, and reports whether it ends with a search for actions to
// spill. It then schedules the clusters that may have some.
func (e *Evaluator) advanceSpillInterval(actionCount int) bool {
	if e.actionsSinceSpill, e.cutsSinceSpill = e.actionsSinceSpill+actionCount, e.cutsSinceSpill+1; !e.isSpillDue() {
		return false
	}
	e.actionsSinceSpill, e.cutsSinceSpill = 0, 0
	for _, c := range e.clusters {
		if c.lastRemainder.unspilledCount > 0 {
			e.schedule(c)
		}
	}
	return true
}

func (e *Evaluator) isSpillDue() bool {
	threshold := e.options.SpillThreshold
	if e.cutsSinceSpill >= spillIntervalCuts || e.actionsSinceSpill/maxSpillDeferral >= threshold {
		return true
	}
	if e.actionsSinceSpill < threshold {
		return false
	}
	waitingCount := 0
	for _, c := range e.clusters {
		waitingCount += c.lastRemainder.unspilledCount
	}
	return waitingCount/2 >= threshold
}

func (e *Evaluator) rotateHistories() error {
	return visitInParallel(e.listClusters(), func(_ int, c *cluster) error {
		if c.chain == nil || c.isSealed {
			return nil
		}
		return c.chain.RotateHistory(historyGenerationCount)
	})
}

func visitInParallel(clusters []*cluster, visit func(index int, c *cluster) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, c := range clusters {
		group.Go(func() error { return visit(index, c) })
	}
	return group.Wait()
}

func (e *Evaluator) listClusters() []*cluster {
	return slices.SortedFunc(maps.Values(e.clusters), compareClusterNames)
}

// Findings returns the findings of the cluster name, or of all clusters that are not retired if name is "".
func (e *Evaluator) Findings(name string) (findings []api.Finding, err error) {
	selected := []*cluster{e.clusters[name]}
	if name == "" {
		selected = slices.DeleteFunc(e.listClusters(), func(c *cluster) bool { return c.isRetired || c.ledger == nil })
	} else if selected[0] == nil || selected[0].ledger == nil {
		return nil, fmt.Errorf("cluster %q has %w", name, ErrNoLedger)
	}
	for _, c := range selected {
		err = errors.Join(err, e.recoverPanic(c, func() { findings = append(findings, c.ledger.Findings()...) }))
	}
	return findings, err
}

// IsStanding reports whether subject is still in the condition of rule. Without a ledger nothing shows that the
// condition has cleared, so it reports true.
func (e *Evaluator) IsStanding(name string, rule api.Rule, subject api.Subject) (bool, error) {
	c, isStanding := e.clusters[name], true
	if c == nil || c.ledger == nil {
		return true, nil
	}
	err := e.recoverPanic(c, func() { isStanding = c.ledger.IsStanding(rule, subject) })
	return isStanding, err
}
