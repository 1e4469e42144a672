package chain

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/versionmap"
)

// Step says what one call of Advance may do.
type Step struct {
	// Budget is the number of waiting actions and snapshot objects after which Advance stops.
	Budget int
	// Cut is the number of the cut.
	Cut uint64
	// SnapshotBarrier lets the snapshots that were complete at a cut number <= SnapshotBarrier skip versions.
	SnapshotBarrier uint64
	// TimedOut lists the timer periods that have ended. Those that are not the chain's current one have no effect.
	TimedOut []GapPeriod
	// IsSourceGone says that no snapshot will follow a lost gap, so the actions behind one are unchecked at once.
	IsSourceGone bool
	// Ledger gets the actions to evaluate.
	Ledger Ledger
}

// Ledger evaluates what the chain passes, in version order.
type Ledger interface {
	ApplyActions(actions []*action.Action)
	// ApplySnapshot returns only an error of readPart.
	ApplySnapshot(version int64, partCount int, readPart func(index int) (*action.Action, error)) error
}

// maxReadyCount bounds the decoded actions that a long drain holds in memory.
const maxReadyCount = 64

// GapPeriod identifies one run of the gap timer, so that a late or repeated timeout has no effect.
type GapPeriod struct {
	ChainEnd int64
	// TimeoutCount is the number of earlier timeouts of the chain.
	TimeoutCount int64
}

// Output is what one call of Advance decided. Every list is sorted by version.
type Output struct {
	// Unchecked has the version of each action that gets the verdict unchecked.
	Unchecked []int64
	// Unmatched has the version of each arrival that is too old for the history to say whether it has a verdict.
	Unmatched   []int64
	LostWindows []api.VersionRange
	Faults      []api.SourceFault
	Stop        Stop
	// NeedsBarrier is the Step.SnapshotBarrier that releases every complete snapshot, or 0 if none waits for one.
	NeedsBarrier uint64
}

// Stop is the reason for which Advance returned.
type Stop uint8

// The reasons.
const (
	StopDrained Stop = iota // the chain has passed every known version
	StopGap                 // the source has to send more
	StopBarrier             // the next action is a snapshot that waits for a barrier
	StopBudget              // the next call continues
)

// Advance admits the added actions and extends the chain as far as step allows.
func (c *Chain) Advance(step Step) (Output, error) {
	if err := c.admitArrivals(); err != nil {
		return Output{}, err
	}
	c.markCompleteSnapshots(step.Cut)
	stop, err := c.extend(step)
	if err != nil {
		return Output{}, err
	}
	c.flushReady(step.Ledger)
	if err := cmp.Or(c.state.Waiting.Release(), c.state.History.Insert(c.passed)); err != nil {
		return Output{}, err
	}
	c.passed = versionmap.Block{}
	output := c.output
	c.output = Output{}
	output.Stop, output.NeedsBarrier = stop, c.getNeededBarrier(step.SnapshotBarrier)
	slices.SortFunc(output.Faults, func(a, b api.SourceFault) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Kind, b.Kind))
	})
	output.Faults = slices.Compact(output.Faults)
	return output, nil
}

func (c *Chain) extend(step Step) (Stop, error) {
	for step.Budget > 0 {
		if c.state.SkipTo > c.state.Passed {
			if err := c.skipNext(&step); err != nil {
				return 0, err
			}
			continue
		}
		if err := c.takeLinkedActions(&step); err != nil || step.Budget == 0 {
			return StopBudget, err
		}
		if stop, isStopped, err := c.crossGap(&step); err != nil || isStopped {
			return stop, err
		}
	}
	return StopBudget, nil
}

// takeLinkedActions takes waiting actions for as long as the lowest one follows the end of the chain.
func (c *Chain) takeLinkedActions(step *Step) error {
	state := &c.state
	for ; step.Budget > 0 && state.Waiting.PeekVersion() != 0; step.Budget-- {
		head, err := state.Waiting.Peek()
		if err != nil || head.PrevVersion > state.End || c.hasSnapshotUpTo(head.Version) {
			return err
		}
		if err := c.passAction(); err != nil {
			return err
		}
		c.ready = append(c.ready, head)
		state.End = head.Version
		if len(c.ready) == maxReadyCount {
			c.flushReady(step.Ledger)
		}
	}
	return nil
}

// passAction moves the lowest waiting action to the history, and checks its duplicates.
func (c *Chain) passAction() error {
	first, err := c.state.Waiting.Pop()
	if err != nil {
		return err
	}
	c.recordPassed(first.Version, first)
	for c.state.Waiting.PeekVersion() == first.Version {
		duplicate, err := c.state.Waiting.Pop()
		if err != nil {
			return err
		}
		if computeDigest(duplicate) != computeDigest(first) {
			c.addFault(first.Version, api.FaultConflictingDuplicate)
		}
	}
	return nil
}

func (c *Chain) recordPassed(version int64, passed *action.Action) {
	c.state.Passed = version
	c.passed.Versions = append(c.passed.Versions, version)
	c.passed.Values = append(c.passed.Values, computeDigest(passed))
}

func (c *Chain) flushReady(target Ledger) {
	if len(c.ready) > 0 {
		target.ApplyActions(c.ready)
	}
	c.ready = nil
}

// crossGap decides how the chain goes on when the lowest waiting action does not simply follow its end.
func (c *Chain) crossGap(step *Step) (stop Stop, isStopped bool, err error) {
	state := &c.state
	linked, err := state.Waiting.FindLinked(state.End)
	if err != nil {
		return 0, true, err
	}
	snapshot := c.findApplicableSnapshot()
	isSnapshotNext := snapshot != nil && (linked == 0 || snapshot.Version < linked)
	switch {
	case isSnapshotNext && snapshot.Version == state.Passed+1:
		err = c.takeSnapshot(step)
	case isSnapshotNext && snapshot.CompletedCut > step.SnapshotBarrier:
		return StopBarrier, true, nil
	case isSnapshotNext:
		c.loseWindowUpTo(snapshot.Version - 1)
	case linked != 0:
		state.SkipTo = linked - 1
	case c.Highest() <= state.Passed:
		return StopDrained, true, nil
	case slices.Contains(step.TimedOut, GapPeriod{state.End, state.TimeoutCount}):
		c.declareGapLost()
	case c.IsGapLost() && step.IsSourceGone && state.HighestAction > state.Passed:
		c.loseWindowUpTo(state.HighestAction)
	default:
		return StopGap, true, nil
	}
	return 0, false, err
}

// declareGapLost handles a timeout. The first asks for a snapshot. If none comes, each later one gives up the actions
// that waited at the preceding one, so that every action gets a verdict and the spilled ones stay bounded.
func (c *Chain) declareGapLost() {
	if overdue := min(c.state.GapLostUpTo, c.state.HighestAction); overdue > c.state.Passed {
		c.loseWindowUpTo(overdue)
	}
	c.state.GapLostUpTo = c.Highest()
	c.state.TimeoutCount++
}

func (c *Chain) loseWindowUpTo(version int64) {
	window := api.VersionRange{From: c.state.Passed + 1, To: version}
	c.state.SkipTo = version
	c.state.LostWindows = append(c.state.LostWindows, window)
	c.output.LostWindows = append(c.output.LostWindows, window)
}

// skipNext gives the lowest waiting action the verdict unchecked, or ends the skip if it is above State.SkipTo.
func (c *Chain) skipNext(step *Step) (err error) {
	state := &c.state
	limit, head := state.SkipTo, state.Waiting.PeekVersion()
	if head != 0 {
		limit = min(limit, head)
	}
	switch {
	case c.hasSnapshotUpTo(limit):
		err = c.passSnapshot()
	case head == limit:
		err = c.passAction()
	default:
		state.Passed = state.SkipTo
		return nil
	}
	c.markUnchecked(state.Passed)
	step.Budget--
	return err
}
