package rules

// RenameInference is how the frozen charge of a device that is no longer listed came to a pool counter. A higher value
// has weaker evidence. The values are stored.
type RenameInference uint8

// The inferences.
const (
	NoRename       RenameInference = iota // the device was charged under this name
	DirectRename                          // all listed devices changed to this counter in one republish
	StepwiseRename                        // they changed in several, while both counters were listed
)

const (
	ifCardIsReplaced = "another card has reused the names of the devices, and the charge of the dropped device belongs to the former card"
	ifCardIsRenamed  = "the counter was renamed, and the dropped device still takes its part of it"
)

var (
	// This is how capacity is resurrected, so it alerts at once.
	inferredRename = registerUncertainty("inferred-rename", MarkOnly, ifCardIsReplaced, ifCardIsRenamed)
	stepwiseRename = registerUncertainty("stepwise-rename", LeaveUnchecked, ifCardIsReplaced, ifCardIsRenamed)

	unlistedCapacity = registerUncertainty("unlisted-capacity", MarkOnly,
		"the share states a former name of a capacity that the device lists, and fits that one", "it takes a capacity that the device does not have")
)

// findPoolUncertainty is the FindUncertainty of a pool or device counter that is over its limit.
func findPoolUncertainty(c CounterView) Uncertainty {
	switch inference := c.FindRequiredInference(); {
	case inference == DirectRename:
		return inferredRename
	case inference == StepwiseRename:
		return stepwiseRename
	case c.IsUnlistedCapacity():
		return unlistedCapacity
	default:
		return findOvercommitUncertainty(c)
	}
}
