// Package cluster is the deterministic state machine of one cluster: the chains of its epochs, and its ledger.
//
// Its input is the entries of one action log that concern the cluster. Each starts a step, and further steps follow
// until its work is done. A step is bounded in actions and bytes, and yields one Result. The results depend only on the
// input and on the step limits of Options: never on a clock, the core count, how calls divide the steps, or where the
// cluster was frozen and loaded. So nodes need no coordination to agree on them.
package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const (
	// MaxFeatureVersion is the highest Configure.FeatureVersion that this release can evaluate.
	MaxFeatureVersion = feature.Release031

	defaultStepActionCount = 16384
	defaultStepBytes       = 1 << 20
	defaultMinDigestCount  = 1 << 20

	// DefaultSpillBytes is the default of Options.SpillBytes.
	DefaultSpillBytes = 4 << 20
)

// ErrNoLedger reports a cluster that has evaluated nothing yet, or whose ledger was discarded after a panic.
var ErrNoLedger = errors.New("no ledger")

// ErrDropped is the ErrNoLedger of a cluster whose state a Drop has freed.
var ErrDropped = fmt.Errorf("%w, because it belongs to another cell", ErrNoLedger)

// Options configures a Cluster. Only Blocks is required.
type Options struct {
	Blocks *BlockStore
	Ledger ledger.Options
	// Logger receives the stack of a panic. nil selects slog.Default.
	Logger *slog.Logger

	// StepActionCount and StepBytes bound a step. They must be equal on all nodes of a cell. 0 selects the default.
	StepActionCount, StepBytes int
	// SpillBytes is the decoded input that waiting actions may keep allocated. 0 selects the default.
	SpillBytes int
	// Panics must outlast a reload of the cluster. If it is nil, all actions after a panic in an existing ledger are unchecked.
	Panics *PanicSet
	// MinDigestCount is the number of an epoch's newest digests that do not expire. It must be equal on all nodes of a
	// cell. 0 selects the default, and a negative value none.
	MinDigestCount int
	// ApplyWork, unless it is nil, is called instead of work.ApplyTo. The cluster takes over the lists of its output.
	ApplyWork func(work *Work, target *ledger.Ledger) (ledger.Output, error)
}

func (o Options) withDefaults() Options {
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.StepActionCount = cmp.Or(o.StepActionCount, defaultStepActionCount)
	o.StepBytes = cmp.Or(o.StepBytes, defaultStepBytes)
	o.SpillBytes = cmp.Or(o.SpillBytes, DefaultSpillBytes)
	o.MinDigestCount = cmp.Or(o.MinDigestCount, defaultMinDigestCount)
	if o.ApplyWork == nil {
		o.ApplyWork = (*Work).ApplyTo
	}
	return o
}

// Cluster is the state machine of a name with all its epochs. Its methods must not be called concurrently.
//
// Invariants between steps:
//   - Position.Index <= StartedIndex <= AddedIndex, and the first two differ exactly while an epoch has work left.
//   - No input starts while an epoch has work left.
//   - ledger is nil unless LedgerEpoch names an element of epochs.
type Cluster struct {
	name    string
	options Options
	state   logState
	contents

	// queue has the inputs that are added but not started.
	queue          []indexedInput
	garbage        *garbageList
	digestInput    digestInput
	hasLateArrival bool
	resources      Resources
	compacted      ledgerSize
	measured       measuredSnapshot
	isInputEnded   bool
	// isLoaded says that the cluster comes from a file or a transfer, so this node may have a durable file of it.
	isLoaded bool
}

// logState is the state that belongs to this cell's log, and thus stays when the contents are replaced.
type logState struct {
	Position     Position  `json:"position"`
	StartedIndex uint64    `json:"started_index"`
	AddedIndex   uint64    `json:"added_index"`
	Ownership    Ownership `json:"ownership"`
	// DeletionGeneration is that of the last Delete that took effect, or 0.
	DeletionGeneration uint64 `json:"deletion_generation,omitempty"`
	// Configure is never nil.
	Configure *Configure `json:"configure"`
	// Clock is the highest Input.Time since Configure. So a clock that steps back revives no exception, and applying
	// the configuration again repairs one that jumped ahead.
	Clock time.Time `json:"clock"`
	// KeySpace is the number of the keySpace of the blocks. It can differ between nodes.
	KeySpace uint64 `json:"key_space,omitempty"`
	// InputWaitingBytes is State.WaitingBytes after the last step of the started input, or 0 before its first.
	InputWaitingBytes int64 `json:"input_waiting_bytes,omitempty"`
	// Staged has only generations above that of Ownership.
	Staged stagingArea `json:"staged,omitempty"`
}

// contents is the state that moves between cells.
type contents struct {
	// epochs is sorted by compareEpochs.
	epochs []*epoch
	// ledger is nil before the first evaluated action, after a panic in its first step, and if IsLedgerLost is set.
	ledger *ledger.Ledger
	// IsLedgerStale says that ledger is as it was before a step that panicked. It waits for a snapshot.
	IsLedgerStale bool `json:"is_ledger_stale,omitempty"`
	// IsLedgerLost says that a panic has discarded frozen charges. An empty ledger could call an over-commit safe.
	IsLedgerLost bool `json:"is_ledger_lost,omitempty"`
	// LedgerEpoch is the newest epoch that has reached the ledger. Earlier epochs can evaluate nothing any more.
	LedgerEpoch string `json:"ledger_epoch,omitempty"`
	// LedgerConfigure is what the ledger was last given. It differs from logState.Configure only while fenced.
	LedgerConfigure *Configure   `json:"ledger_configure,omitempty"`
	LedgerReport    ledgerReport `json:"ledger_report"`
	// LedgerBudget is that of the last batch.
	LedgerBudget int64 `json:"ledger_budget,omitempty"`
	// HistoryClock ages the digests of the chains.
	HistoryClock AgeClock `json:"history_clock"`
	// DeletedEpoch is below every element of epochs. The alerts of a deleted epoch stay in the feed, so its action IDs must not be reused.
	DeletedEpoch int `json:"deleted_epoch,omitempty"`
	// Identity is the first that a snapshot or a heartbeat has stated.
	Identity string `json:"identity,omitempty"`
}

type indexedInput struct {
	index uint64
	*DecodedInput
	// growthBytes is what the input's configuration adds to the ledger, once isMeasured is set.
	growthBytes int64
	isMeasured  bool
}

// New returns the empty cluster name, which has no epoch suffix. configure is that of its log, and may be nil.
func New(name string, configure *Configure, options Options) *Cluster {
	return &Cluster{
		name: name, options: options.withDefaults(), garbage: new(garbageList),
		state: logState{Configure: cmp.Or(configure, &Configure{})},
	}
}

// Name returns the name without an epoch suffix.
func (c *Cluster) Name() string { return c.name }

// Position returns the position after the last step.
func (c *Cluster) Position() Position { return c.state.Position }

// AddedIndex returns the log index of the last added input.
func (c *Cluster) AddedIndex() uint64 { return c.state.AddedIndex }

// Ownership returns the ownership after the last step.
func (c *Cluster) Ownership() Ownership { return c.state.Ownership }

// GetConfigure returns the configuration after the last step.
func (c *Cluster) GetConfigure() *Configure { return c.state.Configure }

// IsLive reports whether this cell has input of the cluster and evaluates it.
func (c *Cluster) IsLive() bool { return len(c.epochs) > 0 && !c.state.Ownership.IsFenced }

// AddInput queues the log entry index, unless it is at or below AddedIndex. Each input yields at least one step, so
// all nodes must add the same ones: those for which Input.Select returns a share.
func (c *Cluster) AddInput(index uint64, input *DecodedInput) {
	if index > c.state.AddedIndex {
		c.state.AddedIndex = index
		c.queue = append(c.queue, indexedInput{index: index, DecodedInput: input})
	}
}

// Resources is what the next steps may use. It changes no result.
type Resources struct {
	// IsParallel lets the ledger's shards run in parallel in smaller steps.
	IsParallel bool
	// SpillBytes, unless it is 0, replaces Options.SpillBytes.
	SpillBytes int
	// If IsGrowthLimited is set, no step starts whose own rules add more than GrowthBytes to the ledger.
	IsGrowthLimited bool
	GrowthBytes     int64
}

// SetResources applies until the next call.
func (c *Cluster) SetResources(resources Resources) { c.resources = resources }

// MeasurePinnedBytes returns the decoded input that waiting actions keep allocated.
func (c *Cluster) MeasurePinnedBytes() (byteCount int) {
	for _, e := range c.epochs {
		byteCount += e.pinned.byteCount
		if e.chain != nil {
			byteCount += e.chain.MeasureLoadedBytes()
		}
	}
	return byteCount
}

// HasWork reports whether RunSteps would run a step.
func (c *Cluster) HasWork() bool { return c.state.Position.Index < c.state.AddedIndex }

func (c *Cluster) isDraining() bool { return c.state.Position.Index < c.state.StartedIndex }

// IsNextStepLarge reports a step that may take long: a snapshot, an adoption, or the draining of spilled actions.
func (c *Cluster) IsNextStepLarge() bool {
	if c.isDraining() {
		return c.findDrainingEpoch().chain.HasStoredWork()
	}
	return len(c.queue) > 0 && c.queue[0].Lifecycle != nil && c.queue[0].Lifecycle.Kind == Adopt
}

// RunSteps returns one Result for each step that it runs. It runs at least one if there is work that Resources allows, and stops once their
// input and output reach maxBytes, or before a large step if the first was not large. The results are valid even with
// an error. After an error the cluster must be loaded again.
func (c *Cluster) RunSteps(maxBytes int) ([]Result, error) { return c.AppendSteps(nil, maxBytes) }

// AppendSteps is RunSteps, but appends to results.
func (c *Cluster) AppendSteps(results []Result, maxBytes int) (_ []Result, err error) {
	allowsLargeSteps, initialCount := c.IsNextStepLarge(), len(results)
	for c.HasWork() && (len(results) == initialCount || maxBytes > 0 && (allowsLargeSteps || !c.IsNextStepLarge())) {
		if c.exceedsGrowthLimit() {
			break
		}
		if c.isDraining() {
			maxBytes -= c.options.StepActionCount * decodedActionBytes
		} else {
			maxBytes -= c.queue[0].Bytes
		}
		earlierCount := len(results)
		if results, err = c.runStep(results); err != nil {
			return results, fmt.Errorf("step %d of cluster %s: %w", c.state.Position.Step+1, c.name, err)
		}
		for index := earlierCount; index < len(results); index++ {
			maxBytes -= results[index].MeasureBytes()
		}
	}
	return results, nil
}

// HasLateArrival reports that, since New, the order of the input has mattered: an action has arrived after its chain
// had passed its version, or after a later epoch had taken the ledger.
func (c *Cluster) HasLateArrival() bool { return c.hasLateArrival }

// ReadLedger passes read the ledger, which it must not modify or keep, and the epoch whose state that is.
func (c *Cluster) ReadLedger(read func(epoch string, current *ledger.Ledger)) error {
	if c.state.Ownership.IsDropped {
		return fmt.Errorf("cluster %q has %w", c.name, ErrDropped)
	}
	if !c.hasCurrentLedger() {
		return fmt.Errorf("cluster %q has %w", c.name, ErrNoLedger)
	}
	return c.recoverPanic(c.LedgerEpoch, func() { read(c.LedgerEpoch, c.ledger) })
}

// LedgerState is a view of a cluster's ledger, with what else decides its findings.
type LedgerState struct {
	// Ledger must be written, which releases it.
	Ledger    *ledger.Frozen
	Epoch     string
	Version   int64
	Configure *Configure
	Now       time.Time
}

// FreezeLedger fails as ReadLedger does.
func (c *Cluster) FreezeLedger() (state LedgerState, err error) {
	err = c.ReadLedger(func(epoch string, current *ledger.Ledger) {
		state = LedgerState{Ledger: current.Freeze(), Epoch: epoch, Version: current.Version(), Configure: c.LedgerConfigure, Now: c.state.Clock}
	})
	return state, err
}

// recoverPanic runs operation, and logs and returns its panic as an error. Every node evaluates the same input, so
// an unrecovered panic would stop the whole cell.
func (c *Cluster) recoverPanic(epochName string, operation func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("evaluation of cluster %s panicked: %v", epochName, cause)
			c.options.Logger.Error("evaluation panicked", "cluster", epochName, "step", c.state.Position.Step+1, "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	operation()
	return nil
}

// compareEpochs orders the epochs of one name. "eu-1" and "eu-1@1" have the same number, but separate chains.
func compareEpochs(a, b string) int {
	_, aNumber := action.SplitEpoch(a)
	_, bNumber := action.SplitEpoch(b)
	return cmp.Or(cmp.Compare(aNumber, bNumber), cmp.Compare(a, b))
}

// CompareEpochs orders two epochs of one name, oldest first.
func CompareEpochs(a, b string) int { return compareEpochs(a, b) }
