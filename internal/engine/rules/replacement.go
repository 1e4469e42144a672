package rules

// This file holds what the rules share about a node or device with a new UID. The holders that it finds are stale if the
// machine was replaced, and still running if only its object was created again.

const (
	ifHoldersAreStale = "the hardware was replaced, and the holders from before that have ended and are about to be deleted"
	ifHoldersAreLive  = "the holders from before the node or device got its new UID still use it"
)

var (
	replacedHardware = registerUncertainty("replaced-hardware", LeaveUnchecked, ifHoldersAreStale, ifHoldersAreLive)
	// A successor registers before it publishes a resource, so a limit of 0 states nothing that an action could have broken.
	awaitedLimit    = registerUncertainty("awaited-limit", ActivateOnly, ifHoldersAreStale+", or the resource is about to be published", ifHoldersAreLive)
	staleHolders    = registerUncertainty("stale-holders", MarkOnly, ifHoldersAreStale, ifHoldersAreLive)
	unobservedLimit = registerUncertainty("unobserved-limit", LeaveUnchecked,
		"the limit was higher when the snapshot's new holders were placed", "they were placed over the limit")
	firstLimit = registerUncertainty("first-limit", MarkOnly,
		"the holders belong to earlier hardware and have ended, or the resource is about to be published", "live holders take more than the hardware has")
)

// findOvercommitUncertainty is the FindUncertainty of a counter that is over its limit.
func findOvercommitUncertainty(c CounterView) Uncertainty {
	switch isFound := c.IsReplaced() && !c.IsRaised(); {
	case findHolderUncertainty(c) != 0:
		return findHolderUncertainty(c)
	case isFound && c.HasZeroLimit():
		return awaitedLimit
	case isFound:
		return replacedHardware
	case c.IsSuccessorOverInSnapshot() && !c.IsRaised() && !c.IsNewlyOverInSnapshot():
		return unobservedLimit
	case c.IsExcessStale():
		return staleHolders
	default:
		return 0
	}
}

// findShrinkUncertainty is the FindUncertainty of a limit that the action has put below its use.
func findShrinkUncertainty(c CounterView) Uncertainty {
	if c.IsFirstLimit() {
		return firstLimit
	}
	return findPoolUncertainty(c)
}

// findOccupancyUncertainty is the FindUncertainty of the pods that do not belong on a dedicated node.
func findOccupancyUncertainty(o OccupancyView) Uncertainty {
	switch {
	case isOccupancyStale(o):
		return replacedHardware
	case o.AreMembersStale():
		return staleHolders
	default:
		return 0
	}
}
