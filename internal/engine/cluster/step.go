package cluster

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
)

// A digest is kept for 14 to 15 generations: 70 to 75 minutes. The 10 minutes above the promised hour absorb clock
// jumps, each of which ages the history by at most maxHistoryClockStep.
const (
	historyGenerationCount = 15
	historyGeneration      = 5 * time.Minute
	maxHistoryClockStep    = 10 * time.Second
)

// runStep starts the next input, or continues the work of the last one, and appends the result to results. An outcome
// with too many alerts for one result counts as several steps.
func (c *Cluster) runStep(results []Result) ([]Result, error) {
	outcome := &Outcome{}
	var err error
	if c.isDraining() {
		err = c.advanceEpoch(c.findDrainingEpoch(), outcome, false)
	} else {
		err = c.startInput(outcome)
	}
	if err != nil {
		return results, err
	}
	if !c.state.Ownership.IsFenced {
		c.scheduleLimitedEpochs()
	}
	c.reportChanges(outcome)
	index := c.state.Position.Index
	hasBreachTenants := c.hasFeature(feature.BreachTenants)
	for head, isSplit := outcome.splitHead(hasBreachTenants); isSplit; head, isSplit = outcome.splitHead(hasBreachTenants) {
		results = append(results, c.finishStep(&head, index))
	}
	if c.findDrainingEpoch() == nil {
		index = c.state.StartedIndex
	}
	return append(results, c.finishStep(outcome, index)), nil
}

// finishStep advances the position by one step, after which the work up to the log entry index is done.
func (c *Cluster) finishStep(outcome *Outcome, index uint64) Result {
	result := Result{Name: c.name, From: c.state.Position, To: Position{Step: c.state.Position.Step + 1, Index: index}, Outcome: *outcome}
	result.To.Digest = c.digestInput.computeDigest(&result)
	c.state.Position = result.To
	return result
}

// findDrainingEpoch returns the oldest epoch that has work left, or nil. The oldest comes first because a later one
// takes the ledger from it.
func (c *Cluster) findDrainingEpoch() *epoch {
	for _, e := range c.epochs {
		if e.IsDraining {
			return e
		}
	}
	return nil
}

func (c *Cluster) startInput(outcome *Outcome) error {
	input := c.queue[0]
	if c.state.Position.Step == 0 && c.epochs == nil && !c.isLoaded {
		// An abandoned run of the cluster, of which no file became durable, may have left blocks.
		if err := c.options.Blocks.deleteSpans(c.name, c.getKeySpace().listSpansExcept(nil, nil)); err != nil {
			return err
		}
	}
	previousConfigure := c.state.Configure
	if err := c.applyCommands(input.DecodedInput, input.index, outcome); err != nil {
		return err
	}
	c.queue[0] = indexedInput{}
	c.queue = c.queue[1:]
	c.state.StartedIndex, c.state.InputWaitingBytes = input.index, 0
	if c.epochs == nil {
		// The clocks start with the first action, so a replay may create the cluster at any earlier entry.
		c.state.Clock = time.Time{}
		c.HistoryClock = AgeClock{}
	}
	if input.Time.After(c.state.Clock) {
		c.state.Clock = input.Time
	}
	if c.state.Ownership.IsFenced {
		return nil
	}
	if len(input.Batches) > 0 {
		c.LedgerBudget = input.Batches[len(input.Batches)-1].LedgerBudget
	}
	c.ageHistories(input.Time)
	c.startDisabledRuleHistories(previousConfigure, outcome)
	if err := c.updateLedger(outcome); err != nil {
		return err
	}
	c.isInputEnded = input.IsLast
	for _, e := range c.epochs {
		e.IsNamed = false
	}
	if c.addArrivals(input.DecodedInput, outcome) || input.Configure != nil || outcome.Lifecycle != nil || input.IsLast {
		c.scheduleEpochs()
	}
	if timeout := input.GapTimeout; timeout != nil {
		if e := c.findEpoch(timeout.Cluster); e != nil && e.chain != nil {
			e.addTimeout(timeout)
		}
	}
	isDeferred := input.IsDeferred
	for _, e := range c.epochs {
		if !e.IsDraining {
			continue
		}
		if err := c.advanceEpoch(e, outcome, isDeferred); err != nil {
			return err
		}
		e.IsDraining = e.IsDraining && !input.IsDeferred
		isDeferred = isDeferred || e.IsDraining
	}
	return nil
}

// applyCommands applies the Configure, Lifecycle or TransferPart of input. After an error the state is unchanged.
func (c *Cluster) applyCommands(input *DecodedInput, logIndex uint64, outcome *Outcome) error {
	configure := c.state.Configure
	if input.Configure != nil && input.Configure.Supersedes(configure) {
		configure = input.Configure
	}
	if configure.FeatureVersion > MaxFeatureVersion {
		return fmt.Errorf("%w: feature version %d, expected at most %d", codec.ErrUnsupportedFormat, configure.FeatureVersion, MaxFeatureVersion)
	}
	if input.Lifecycle != nil {
		hasEffect, err := c.applyLifecycle(*input.Lifecycle)
		if err != nil {
			return err
		}
		if hasEffect {
			outcome.Lifecycle = input.Lifecycle
		}
	}
	if part := input.TransferPart; part != nil && part.Generation > c.state.Ownership.Generation {
		if err := c.stagePart(part, logIndex); err != nil {
			return err
		}
	}
	if configure != c.state.Configure {
		c.state.Configure = configure
		c.state.Clock = input.Time
	}
	return nil
}

func (c *Cluster) ageHistories(now time.Time) {
	if c.HistoryClock.IsReordered(now) {
		return
	}
	generation := c.HistoryClock.Age / historyGeneration
	c.HistoryClock.Advance(now, maxHistoryClockStep)
	if c.HistoryClock.Age/historyGeneration == generation {
		return
	}
	for _, e := range c.epochs {
		if e.chain != nil {
			e.chain.RotateHistory(historyGenerationCount, c.options.MinDigestCount)
			c.garbage.add(e.chain.TakeGarbage()...)
		}
	}
}

// addArrivals passes the actions of input to their epochs, and reports whether it has added an epoch.
func (c *Cluster) addArrivals(input *DecodedInput, outcome *Outcome) (hasNewEpoch bool) {
	epochCount := len(c.epochs)
	for index, batch := range input.decoded {
		c.addGroup(&batch.Group, input.Batches[index].HeartbeatTime, outcome)
	}
	for index := range input.Groups {
		c.addGroup(&input.Groups[index], 0, outcome)
	}
	return len(c.epochs) > epochCount
}

func (c *Cluster) searchEpochs(name string) (index int, found bool) {
	return slices.BinarySearchFunc(c.epochs, name, func(e *epoch, name string) int { return compareEpochs(e.Name, name) })
}

func (c *Cluster) findEpoch(name string) *epoch {
	if index, found := c.searchEpochs(name); found {
		return c.epochs[index]
	}
	return nil
}

func (c *Cluster) ensureEpoch(name string) *epoch {
	index, found := c.searchEpochs(name)
	if !found {
		invariants.Assert(isEpochOf(c.name, name), "the input has only actions of the cluster")
		added := &epoch{Name: strings.Clone(name)}
		added.chain = chain.New(c.getKeySpace().getOwner(added), c.options.Blocks.store, chain.State{})
		c.epochs = slices.Insert(c.epochs, index, added)
	}
	return c.epochs[index]
}

// scheduleEpochs advances every chain after an event that can release the actions that wait in it.
func (c *Cluster) scheduleEpochs() {
	for _, e := range c.epochs {
		e.IsDraining = e.chain != nil
	}
}

// getNewestEpochNumber returns 0 if the cluster has no epoch.
func (c *Cluster) getNewestEpochNumber() int {
	if len(c.epochs) == 0 {
		return 0
	}
	_, number := action.SplitEpoch(c.epochs[len(c.epochs)-1].Name)
	return number
}

func (c *Cluster) isRetired(e *epoch) bool {
	evaluation := c.state.Configure.Evaluation
	return e != c.epochs[len(c.epochs)-1] || evaluation != nil && slices.Contains(evaluation.RetiredClusters, c.name)
}

// reportChanges completes outcome with the states after the step.
func (c *Cluster) reportChanges(outcome *Outcome) {
	outcome.State = c.State()
	c.state.InputWaitingBytes = outcome.State.WaitingBytes
	for _, e := range c.epochs {
		state := c.getChainState(e, outcome)
		isReported := slices.ContainsFunc(outcome.Epochs, func(epoch EpochOutcome) bool { return epoch.Cluster == e.Name })
		if isReported || state != e.Reported || outcome.Lifecycle != nil {
			outcome.ensureEpoch(e.Name).State = state
			e.Reported = state
		}
	}
}

// State returns the state after the last step.
func (c *Cluster) State() State {
	return State{
		Ownership: c.state.Ownership, ConfigRevision: c.state.Configure.Revision, DeletedEpoch: c.DeletedEpoch, Identity: c.Identity,
		LedgerBytes: c.countLedgerBytes(), WaitingBytes: c.estimateWaitingBytes(),
	}
}
