package chain

import (
	"math"

	"github.com/to-harbor/plimsoll/api"
)

// minStrayDistance is how far above the chain and every heartbeat the waiting actions must be to count as retracted
// without a later heartbeat. They get the same verdict either way.
const minStrayDistance = 1 << 20

// timeoutRecord is the chain at a gap timeout.
type timeoutRecord struct {
	End           int64 `json:"end"`
	LowestWaiting int64 `json:"lowest_waiting"`
	HighestAction int64 `json:"highest_action"`
}

// handleOpenGap reports whether it has changed the state, after which the chain may be able to cross the gap.
func (c *Chain) handleOpenGap(step *Step) (isChanged bool, err error) {
	if isChanged, err = c.reportStaleAction(); err != nil || isChanged {
		return isChanged, err
	}
	state := &c.state
	isTimedOut := step.TimedOut != nil && *step.TimedOut == GapPeriod{state.End, state.TimeoutCount}
	switch {
	case isTimedOut, step.IsInputEnded && !c.IsGapLost():
		c.declareGapLost(step)
	case c.isSnapshotOverdue(step) && state.HighestAction > state.Passed:
		c.loseWindowUpTo(state.HighestAction)
	default:
		return false, nil
	}
	return true, nil
}

// declareGapLost handles a timeout. The first asks for a snapshot. Each later one gives up the actions that waited at
// the preceding one, so that every action gets a verdict and the spilled ones stay bounded. A waiting snapshot below
// GapLostUpTo does not end the loss: otherwise each further gap would keep the actions behind it for two more timeouts.
//
// A lost window never includes versions that a later heartbeat has retracted, because the source has yet to use them.
func (c *Chain) declareGapLost(step *Step) {
	state := &c.state
	previous, current := state.LastTimeout, timeoutRecord{state.End, c.findLowestWaiting(), state.HighestAction}
	overdue := min(previous.HighestAction, state.HighestAction)
	if !step.IsSourceGone && c.IsHighestRetracted() {
		isUnreachable := previous.LowestWaiting == current.LowestWaiting && previous.End <= state.LastHeartbeat && state.LastHeartbeat < current.LowestWaiting
		if overdue > max(state.LastHeartbeat, state.Passed) && (c.IsGapLost() || isUnreachable) {
			state.RetractUpTo = overdue
		}
		overdue = min(overdue, state.LastHeartbeat)
		c.retractHeartbeat()
	} else if !step.IsSourceGone && c.IsGapLost() && current.LowestWaiting <= overdue &&
		(current.LowestWaiting-max(state.Passed, state.HighestHeartbeat) > minStrayDistance || c.isLoneStray(step, current)) {
		state.RetractUpTo, overdue = overdue, 0
	}
	if c.IsGapLost() && overdue > state.Passed {
		c.loseWindowUpTo(overdue)
	}
	state.GapLostUpTo = c.Highest()
	state.HasNewArrivals = false
	state.LastTimeout = current
	state.TimeoutCount++
}

// isLoneStray reports whether actions that none has followed for a whole timeout are all that says that the source has passed the end
// of the chain. If the source has, its next action or snapshot reveals the lost window. If it has not, its next action is evaluated.
func (c *Chain) isLoneStray(step *Step, current timeoutRecord) bool {
	state := &c.state
	isIntact := state.End > 0 && state.Passed == state.End && !state.HasRetraction && !step.IsPaused && len(state.Assemblies) == 0
	return step.RetractsLoneAction && isIntact && state.HighestHeartbeat == 0 &&
		state.LastTimeout.HighestAction >= current.HighestAction && current.LowestWaiting != state.StaleVersion
}

// isSnapshotOverdue reports whether the waiting actions need no further timeout, because no snapshot will come. If only
// a heartbeat had opened the gap that timed out, the actions that it has announced may just be reordered.
func (c *Chain) isSnapshotOverdue(step *Step) bool {
	return step.IsSourceGone && c.IsGapLost() && (step.IsInputEnded || c.state.LastTimeout.HighestAction > c.state.End)
}

// requestSnapshot declares the gap up to version lost without a timeout. The waiting actions keep their two timeouts.
func (c *Chain) requestSnapshot(version int64) {
	if !c.IsGapLost() {
		c.state.LastTimeout = timeoutRecord{}
	}
	c.state.GapLostUpTo = max(c.state.GapLostUpTo, version)
}

// reportStaleAction reports a fault, once, if the PrevVersion of the lowest waiting action is below the end of the chain.
func (c *Chain) reportStaleAction() (isReported bool, err error) {
	state, version := &c.state, c.findLowestWaiting()
	var lowest entry
	switch {
	case !c.HasWaitingActions() || version == state.StaleVersion:
		return false, nil
	case state.Waiting.peekVersion() == version:
		lowest, err = state.Waiting.peek()
	case state.Assemblies[0].IsTransaction:
		lowest.prevVersion = state.Assemblies[0].PrevVersion
	default:
		return false, nil
	}
	if err != nil || lowest.prevVersion > state.End || isLinked(lowest.prevVersion, version, state.End) {
		return false, err
	}
	state.StaleVersion = version
	c.output.Faults = append(c.output.Faults, api.SourceFault{Version: version, Kind: api.FaultStalePrevVersion})
	c.output.HasLateArrival = true
	c.requestSnapshot(version)
	return true, nil
}

// findLowestWaiting returns the version of the lowest action or Assembly that waits, or math.MaxInt64.
func (c *Chain) findLowestWaiting() int64 {
	lowest := int64(math.MaxInt64)
	if !c.state.Waiting.isEmpty() {
		lowest = c.state.Waiting.peekVersion()
	}
	if c.hasAssemblyUpTo(lowest) {
		return c.state.Assemblies[0].Version
	}
	return lowest
}
