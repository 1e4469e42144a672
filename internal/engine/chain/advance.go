package chain

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
)

// Step says what one call of Advance may do.
type Step struct {
	// MaxActionCount and MaxBytes, both positive, bound the waiting actions that Advance passes. The last one may
	// exceed MaxBytes.
	MaxActionCount, MaxBytes int
	// Guard, unless it is nil, holds back the actions that do not fit in the ledger.
	Guard Guard
	// TimedOut, unless it is nil, is a timer period that has ended. It has no effect unless it is the current one.
	TimedOut *GapPeriod
	// IsPaused makes every action but a snapshot wait, as if behind a lost gap.
	IsPaused bool
	// IsInputEnded declares every gap lost.
	IsInputEnded bool
	// IsSourceGone says that no snapshot will follow a lost gap, so the actions behind one are unchecked at once.
	IsSourceGone bool
	// RetractsLoneAction is feature.LoneStrays.
	RetractsLoneAction bool
}

// IsGuarded reports whether an action of kind can add more to a ledger than its own size implies.
func IsGuarded(kind action.Kind) bool {
	return kind == action.KindPutCounter || kind == action.KindDeleteCounter || kind == action.KindTransaction
}

// Guard decides whether the ledger has room for an action.
type Guard interface {
	// AdmitAction is called once for each action of Output.Ready whose kind IsGuarded. An action that it refuses ends the step, and pauses
	// the chain if it is the step's first.
	AdmitAction(next *action.Action) bool
	// AdmitAssembly returns false for an action in parts that must wait as if it were incomplete.
	AdmitAssembly(next *Assembly) bool
}

func (s *Step) hasBudget() bool { return s.MaxActionCount > 0 && s.MaxBytes > 0 }

func (s *Step) chargeAction(passed entry) {
	s.MaxActionCount--
	s.MaxBytes -= int(passed.sizeBytes)
}

// GapPeriod identifies one run of the gap timer, so that a late or repeated timeout has no effect.
type GapPeriod struct {
	ChainEnd int64
	// TimeoutCount is the number of earlier timeouts of the chain.
	TimeoutCount int64
}

// Output is what one call of Advance decided. Every list is sorted by version.
type Output struct {
	// Ready has the actions to evaluate. It is empty if Assembled is set. It is valid until Chain.ReleaseOutput.
	Ready []*action.Action
	// Assembled is a snapshot, or a transaction of several parts, to evaluate. It can take long, so a call that admits
	// arrivals leaves it to the next one.
	Assembled *Assembled
	// Unchecked has the version of each action that gets the verdict unchecked.
	Unchecked []int64
	// Unmatched has the version of each arrival of which the history cannot say whether it has a verdict.
	Unmatched   []int64
	LostWindows []api.VersionRange
	Faults      []api.SourceFault
	// HasLateArrival reports a new action or part whose version the chain had passed or was skipping, and
	// any other decision that depended on the arrival order.
	// If no call reports one, the verdicts are those of a single call with all arrivals.
	HasLateArrival bool
	// HasOversizedAssembly reports an action that only Step.Guard holds back.
	HasOversizedAssembly bool
	Stop                 Stop
}

// Stop is the reason for which Advance returned.
type Stop uint8

// The reasons.
const (
	StopDrained Stop = iota // the chain has passed every known version
	StopGap                 // the source has to send more
	StopBudget              // the next call continues
)

// Admit only admits the added actions: they all wait. RecordHistory need not follow.
func (c *Chain) Admit() (Output, error) {
	err := c.admitArrivals()
	return c.takeOutput(StopGap), err
}

// Advance admits the added actions and extends the chain as far as step allows. RecordHistory must be the next call.
func (c *Chain) Advance(step Step) (Output, error) {
	hasArrivals := len(c.arrivals) > 0
	c.ReleaseOutput()
	if expectedCount := min(len(c.arrivals), step.MaxActionCount); hasArrivals {
		c.ready = readyBuffers.grow(c.ready, expectedCount)
		c.passed.Versions = versionBuffers.grow(c.passed.Versions, expectedCount)
		c.passed.Values = digestBuffers.grow(c.passed.Values, expectedCount)
	}
	if err := c.admitArrivals(); err != nil {
		return Output{}, err
	}
	previousEnd := c.state.End
	stop, err := c.extend(&step, !hasArrivals && step.TimedOut == nil)
	if err != nil {
		return Output{}, err
	}
	c.checkAnnouncements()
	invariants.Assert(previousEnd <= c.state.End && c.state.End <= c.state.Passed, "the end of a chain moved back, or beyond its passed versions")
	c.state.Waiting.dropPopped()
	if len(c.ready) > 0 {
		c.output.Ready = c.ready
	}
	return c.takeOutput(stop), nil
}

// ListReadyVersions returns the versions of the last Output.Ready. It must precede RecordHistory.
func (c *Chain) ListReadyVersions() []int64 {
	if len(c.passed.Versions) == len(c.ready) {
		return slices.Clone(c.passed.Versions)
	}
	versions := make([]int64, len(c.ready))
	for index, ready := range c.ready {
		versions[index] = ready.Version
	}
	return versions
}

// ReleaseOutput ends the life of the last Output.Ready. The next call of Advance does that too.
func (c *Chain) ReleaseOutput() { c.ready = readyBuffers.reset(c.ready) }

func (c *Chain) takeOutput(stop Stop) Output {
	output := c.output
	c.output = Output{}
	output.Stop = stop
	slices.Sort(output.Unchecked)
	slices.SortFunc(output.Faults, CompareFaults)
	output.Faults = slices.Compact(output.Faults)
	return output
}

// CompareFaults is the order of Output.Faults.
func CompareFaults(a, b api.SourceFault) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Kind, b.Kind))
}

func (c *Chain) extend(step *Step, mayAssemble bool) (Stop, error) {
	for step.hasBudget() {
		if c.state.SkipTo > c.state.Passed {
			if err := c.skipNext(step); err != nil {
				return 0, err
			}
			continue
		}
		if c.state.RetractUpTo > 0 {
			if err := c.retractNext(step); err != nil {
				return 0, err
			}
			continue
		}
		if err := c.takeLinkedActions(step); err != nil || !step.hasBudget() {
			return StopBudget, err
		}
		if stop, isStopped, err := c.crossGap(step, mayAssemble && len(c.ready) == 0); err != nil || isStopped {
			return stop, err
		}
	}
	return StopBudget, nil
}

// isLinked reports whether an action other than a snapshot follows end. A prevVersion below end does not vouch for the
// versions between end and the action.
func isLinked(prevVersion, version, end int64) bool { return prevVersion == end || version-1 == end }

// setEnd extends the chain. If arrivals have done that, a further gap is a new one, with timeouts of its own.
func (c *Chain) setEnd(version int64) {
	c.state.End = version
	if c.state.HasNewArrivals {
		c.state.GapLostUpTo = 0
	}
}

// takeLinkedActions takes waiting actions for as long as the lowest one follows the end of the chain.
func (c *Chain) takeLinkedActions(step *Step) error {
	state := &c.state
	if !step.IsPaused && len(state.Assemblies) == 0 {
		c.takePlainActions(step)
	}
	for !step.IsPaused && step.hasBudget() && state.Waiting.mayBeLinked(state.End) {
		head, err := state.Waiting.peek()
		if err != nil || !isLinked(head.prevVersion, head.version, state.End) || c.hasAssemblyUpTo(head.version-1) {
			return err
		}
		if step.Guard != nil && IsGuarded(head.kind) && !step.Guard.AdmitAction(head.action) {
			c.holdAction(step)
			return nil
		}
		if err := c.passAction(step); err != nil {
			return err
		}
		invariants.Assert(head.version > state.End, "a chain released an action out of version order")
		c.ready = readyBuffers.push(c.ready, head.action)
		c.setEnd(head.version)
	}
	return nil
}

// takePlainActions is the usual start of takeLinkedActions, in a fraction of the time: actions in memory, without
// duplicates, of the kinds that no Guard refuses.
func (c *Chain) takePlainActions(step *Step) {
	taken := c.state.Waiting.popLinked(c.state.End, func(next *entry) bool {
		if !step.hasBudget() || step.Guard != nil && IsGuarded(next.kind) {
			return false
		}
		step.chargeAction(*next)
		return true
	})
	if len(taken) == 0 {
		return
	}
	invariants.Assert(taken[0].version > c.state.End, "a chain released an action out of version order")
	c.ready = readyBuffers.grow(c.ready, len(taken))
	versions, digests := versionBuffers.grow(c.passed.Versions, len(taken)), digestBuffers.grow(c.passed.Values, len(taken))
	for index := range taken {
		c.ready = append(c.ready, taken[index].action)
		versions = append(versions, taken[index].version)
		digests = append(digests, uint64(taken[index].digest))
	}
	c.passed.Versions, c.passed.Values = versions, digests
	c.setEnd(taken[len(taken)-1].version)
	c.state.Passed = c.state.End
}

// holdAction ends step at an action that its Guard has refused.
func (c *Chain) holdAction(step *Step) {
	if len(c.ready) > 0 {
		step.MaxActionCount = 0 // The next step knows what the earlier actions have really added.
		return
	}
	step.IsPaused = true
	c.output.HasOversizedAssembly = true
}

// passAction moves the lowest waiting action to the history. It drops a snapshot that was to replace the action.
func (c *Chain) passAction(step *Step) error {
	first, err := c.popAction(step)
	if err != nil {
		return err
	}
	c.passEntry(first)
	if c.hasAssemblyUpTo(first.version) {
		c.recordReplaced(c.popAssembly())
	}
	return nil
}

// popAction removes the lowest waiting action, and checks its duplicates.
func (c *Chain) popAction(step *Step) (entry, error) {
	first, err := c.state.Waiting.pop()
	if err != nil {
		return entry{}, err
	}
	step.chargeAction(first)
	for c.state.Waiting.peekVersion() == first.version {
		duplicate, err := c.state.Waiting.pop()
		if err != nil {
			return entry{}, err
		}
		if duplicate.digest != first.digest {
			c.addFault(first.version, api.FaultConflictingDuplicate)
		}
	}
	return first, nil
}

func (c *Chain) passEntry(passed entry) {
	c.state.Passed = passed.version
	c.passed.Versions = versionBuffers.push(c.passed.Versions, passed.version)
	c.passed.Values = digestBuffers.push(c.passed.Values, uint64(passed.digest))
}

// crossGap decides how the chain goes on when the lowest waiting action does not simply follow its end.
func (c *Chain) crossGap(step *Step, mayAssemble bool) (stop Stop, isStopped bool, err error) {
	state := &c.state
	var linked int64
	if !step.IsPaused {
		if linked, err = state.Waiting.findLinked(state.End, state.End); err != nil {
			return 0, true, err
		}
	}
	assembly := c.findApplicableAssembly(step)
	isAssemblyNext := assembly != nil && (linked == 0 || assembly.Version < linked)
	switch {
	case isAssemblyNext && assembly.IsMixed:
		c.loseWindowUpTo(assembly.Version)
		c.requestSnapshot(assembly.Version)
		c.output.HasLateArrival = true
	case isAssemblyNext && assembly.Version == state.Passed+1:
		if mayAssemble {
			err = c.takeAssembly(step)
		}
		return StopBudget, true, err
	case isAssemblyNext && assembly.IsTransaction:
		state.SkipTo = assembly.Version - 1
	case isAssemblyNext:
		c.loseWindowUpTo(assembly.Version - 1)
	case linked != 0:
		state.SkipTo = linked - 1
	case c.Highest() <= state.Passed:
		return StopDrained, true, nil
	default:
		if isChanged, err := c.handleOpenGap(step); err != nil || !isChanged {
			return StopGap, true, err
		}
	}
	return 0, false, nil
}

func (c *Chain) loseWindowUpTo(version int64) {
	window := api.VersionRange{From: c.state.Passed + 1, To: version}
	c.state.SkipTo = version
	c.state.LostWindows = append(c.state.LostWindows, window)
	c.output.LostWindows = append(c.output.LostWindows, window)
}

// skipNext gives the lowest waiting action the verdict unchecked, or ends the skip if it is above State.SkipTo.
func (c *Chain) skipNext(step *Step) error {
	state := &c.state
	limit, head := state.SkipTo, state.Waiting.peekVersion()
	if head != 0 {
		limit = min(limit, head)
	}
	switch {
	case c.hasAssemblyUpTo(limit):
		if err := c.passAssembly(step); err != nil {
			return err
		}
	case head == limit:
		if err := c.passAction(step); err != nil {
			return err
		}
	default:
		state.Passed = state.SkipTo
		return nil
	}
	c.markUnchecked(state.Passed)
	return nil
}
