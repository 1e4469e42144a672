package chain

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// IsHighestRetracted reports whether a heartbeat has named a lower version after Highest became known. If that outlasts
// the gap timeouts, the versions above the heartbeat are not the source's, as those of a misaddressed request.
func (c *Chain) IsHighestRetracted() bool {
	state := &c.state
	return state.LastHeartbeat < c.Highest() && (state.IsHeartbeatNewer || state.HighestHeartbeat > state.HighestAction)
}

// retractHeartbeat forgets a version that only an earlier heartbeat has named.
func (c *Chain) retractHeartbeat() {
	state := &c.state
	announced := state.HighestHeartbeat
	state.HighestHeartbeat = state.LastHeartbeat
	state.Announced = slices.DeleteFunc(state.Announced, func(version int64) bool { return version > c.Highest() })
	if announced > c.Highest() {
		c.addFault(announced, api.FaultRetractedVersion)
	}
}

// retractNext gives the lowest waiting action the verdict unchecked, or ends the retraction if that is above
// State.RetractUpTo. The chain can still evaluate the versions below it.
func (c *Chain) retractNext(step *Step) (err error) {
	state, version := &c.state, c.findLowestWaiting()
	if !c.HasWaitingActions() || version > state.RetractUpTo || len(state.LateDigests) >= maxRetractedDigestCount {
		c.endRetraction()
		return nil
	}
	var retracted entry
	if state.Waiting.peekVersion() == version {
		if retracted, err = c.popAction(step); err != nil {
			return err
		}
	}
	if c.hasAssemblyUpTo(version) {
		if retracted.version == version {
			c.recordReplaced(retracted)
		}
		retracted = c.popAssembly()
		step.MaxActionCount--
	}
	state.HighestRetracted, state.HasRetraction = max(state.HighestRetracted, version), true
	c.setLateDigest(version, retracted.digest)
	c.output.Unchecked = append(c.output.Unchecked, version)
	c.addFault(version, api.FaultRetractedVersion)
	return nil
}

func (c *Chain) endRetraction() {
	state := &c.state
	switch {
	case !c.HasWaitingActions():
		state.HighestAction = state.Passed
		state.LastTimeout = timeoutRecord{}
		state.GapLostUpTo = min(state.GapLostUpTo, c.Highest())
		state.HighestFault = c.limitFaultVersion(state.HighestFault)
	case c.findLowestWaiting() <= state.RetractUpTo:
		c.loseWindowUpTo(state.RetractUpTo) // Without a digest, only Passed keeps a duplicate from a second verdict.
	}
	state.RetractUpTo = 0
}

// limitFaultVersion keeps a fault at a retracted version from outlasting the source's next snapshot.
func (c *Chain) limitFaultVersion(version int64) int64 {
	return min(version, max(c.state.HighestAction, 1))
}

func (c *Chain) isRetracted(version int64) bool {
	if version > c.state.HighestRetracted {
		return false
	}
	_, hasDigest := c.state.LateDigests[version]
	return hasDigest
}

// matchRetracted checks the duplicates of retracted actions among arrivals, and returns the others.
func (c *Chain) matchRetracted(arrivals []entry) ([]entry, error) {
	others := arrivals[:0]
	for _, arrival := range arrivals {
		if !c.isRetracted(arrival.version) {
			others = append(others, arrival)
		} else if err := c.matchArrival(arrival); err != nil {
			return nil, err
		}
	}
	return others, nil
}
