// Package legacy holds the state machines of release 0.1.0, as far as the replay of its logs needs them: the control
// log, and the evaluation of cuts. They run on today's ledger. docs/internals/formats/release-0.1.0.md describes the formats.
package legacy

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/migrate/legacy/chain"
)

// FeatureVersion selects the rules of release 0.1.0.
const FeatureVersion = 1

// The values of release 0.1.0. The results of its cuts depend on them.
const (
	// cutBudget is the number of actions that one cut takes from a chain, beyond the number that it adds.
	cutBudget              = 1 << 13
	historyGenerationCount = 15
	historyGeneration      = 5 * time.Minute
	maxHistoryClockStep    = 10 * time.Second
)

// spillIntervalBytes is the size of the blocks between two searches for waiting actions to spill. No result depends on it.
const spillIntervalBytes = 16 << 20

// AgeClock measures elapsed time from committed wall times.
type AgeClock struct {
	Age        time.Duration `json:"age"`
	LastMicros int64         `json:"last_micros"`
}

// SharedState is the state that belongs to no cluster.
type SharedState struct {
	Cut             uint64             `json:"cut"`
	SnapshotBarrier uint64             `json:"snapshot_barrier"`
	Clock           AgeClock           `json:"clock"`
	Config          *config.Evaluation `json:"config"`
	// Moves has the clusters that have moved, by name without an epoch.
	Moves map[string]MoveState `json:"moves"`
}

// Evaluator is the state of all clusters. Its methods must not be called concurrently.
type Evaluator struct {
	SharedState
	// Epochs has the epochs of each cluster, by its name without an epoch.
	Epochs map[string][]*Epoch
	Store  *kv.Store

	ledgerOptions ledger.Options
	logger        *slog.Logger
	byName        map[string]*Epoch
	// scheduled has the epochs that the next cut evaluates.
	scheduled       map[string]*Epoch
	imports         []MoveCommand
	bytesSinceSpill int
}

// HasWork reports whether a cut without input may decide anything.
func (e *Evaluator) HasWork() bool { return len(e.scheduled) > 0 }

// Apply evaluates cut, whose entries of the action logs are blocks. After an error the evaluator is unusable.
func (e *Evaluator) Apply(cut *AcceptedCut, blocks [][]byte) (*Result, error) {
	if err := e.applySharedEffects(cut); err != nil {
		return nil, err
	}
	for _, block := range blocks {
		actions, err := action.DecodeBlock(block)
		if err != nil {
			return nil, err
		}
		for index := range actions {
			e.addArrival(&actions[index])
		}
		_, size := action.MeasureBlock(block)
		e.bytesSinceSpill += size
	}
	for _, gap := range cut.LostGaps {
		if epoch := e.byName[gap.Cluster]; epoch != nil {
			epoch.timedOut = append(epoch.timedOut, gap.GapPeriod)
			e.scheduled[epoch.Name] = epoch
		}
	}
	result := &Result{Cut: cut.Number, Imports: e.imports}
	e.imports = nil
	for _, name := range slices.Sorted(maps.Keys(e.scheduled)) {
		if err := e.evaluateEpoch(e.scheduled[name], cut.Time, result); err != nil {
			return nil, fmt.Errorf("cluster %s: %w", name, err)
		}
	}
	return result, e.spillIfDue()
}

func (e *Evaluator) applySharedEffects(cut *AcceptedCut) error {
	e.Cut = cut.Number
	e.SnapshotBarrier = max(e.SnapshotBarrier, cut.SnapshotBarrier)
	generation := e.Clock.Age / historyGeneration
	elapsedMicros := min(max(cut.Time.UnixMicro()-e.Clock.LastMicros, 0), maxHistoryClockStep.Microseconds())
	e.Clock = AgeClock{Age: e.Clock.Age + time.Duration(elapsedMicros)*time.Microsecond, LastMicros: cut.Time.UnixMicro()}
	if e.Clock.Age/historyGeneration != generation {
		if err := e.visitOpenChains(func(c *chain.Chain) error { return c.RotateHistory(historyGenerationCount) }); err != nil {
			return err
		}
	}
	if cut.Config != nil {
		e.Config = &cut.Config.Evaluation
		for name := range e.Epochs {
			e.scheduleEpochs(name)
		}
		for _, epoch := range e.byName {
			epoch.isConfigured = false
		}
	}
	for _, command := range cut.MoveCommands {
		if err := e.applyMoveCommand(command); err != nil {
			return err
		}
	}
	return nil
}

func (e *Evaluator) visitOpenChains(visit func(*chain.Chain) error) error {
	for _, epoch := range e.byName {
		if epoch.Chain == nil || epoch.isSealed {
			continue
		}
		if err := visit(epoch.Chain); err != nil {
			return err
		}
	}
	return nil
}

func (e *Evaluator) spillIfDue() error {
	if e.bytesSinceSpill < spillIntervalBytes {
		return nil
	}
	e.bytesSinceSpill = 0
	return e.visitOpenChains((*chain.Chain).SpillAged)
}

// addArrival drops the actions of a sealed cluster.
func (e *Evaluator) addArrival(arrival *action.Action) {
	epoch := e.byName[arrival.Cluster]
	if epoch == nil {
		if name, _ := action.SplitEpoch(arrival.Cluster); e.Moves[name].Sealed {
			return
		}
		name := strings.Clone(arrival.Cluster)
		epoch = &Epoch{Name: name, Chain: chain.New(name, e.Store, chain.State{}), Ledger: ledger.New(name, e.ledgerOptions)}
		e.addEpoch(epoch)
	}
	if epoch.isSealed {
		return
	}
	if epoch.arrivalCount == 0 {
		e.scheduled[epoch.Name] = epoch
	}
	epoch.addArrival(arrival)
}

func (e *Evaluator) addEpoch(epoch *Epoch) {
	name, _ := action.SplitEpoch(epoch.Name)
	e.byName[epoch.Name] = epoch
	e.Epochs[name] = append(e.Epochs[name], epoch)
	e.scheduleEpochs(name)
}

// scheduleEpochs schedules every epoch of the cluster name, and decides which are retired or sealed.
func (e *Evaluator) scheduleEpochs(name string) {
	newestNumber := 0
	for _, epoch := range e.Epochs[name] {
		_, number := action.SplitEpoch(epoch.Name)
		newestNumber = max(newestNumber, number)
	}
	isConfiguredRetired := e.Config != nil && slices.Contains(e.Config.RetiredClusters, name)
	for _, epoch := range e.Epochs[name] {
		_, number := action.SplitEpoch(epoch.Name)
		epoch.isSealed = e.Moves[name].Sealed
		epoch.isRetired = epoch.isSealed || isConfiguredRetired || number < newestNumber
		e.scheduled[epoch.Name] = epoch
	}
}

// evaluateEpoch adds the epoch's share to result, and leaves it scheduled if work remains.
func (e *Evaluator) evaluateEpoch(epoch *Epoch, now time.Time, result *Result) error {
	output, err := epoch.advance(e, now)
	if err != nil {
		return err
	}
	if epoch.result.hasEvents() || epoch.result.State != epoch.Reported {
		result.Clusters = append(result.Clusters, epoch.result)
	}
	epoch.Reported = epoch.result.State
	epoch.cutInput = cutInput{}
	result.NeedsCut = result.NeedsCut || output.Stop == chain.StopBudget
	result.NeedsBarrier = max(result.NeedsBarrier, output.NeedsBarrier)
	if output.Stop != chain.StopBudget && output.NeedsBarrier == 0 {
		delete(e.scheduled, epoch.Name)
	}
	return nil
}
