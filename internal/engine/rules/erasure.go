package rules

// Erasure is what is known of whether a volume was erased after a tenant used it. The values are stored.
type Erasure uint8

// The erasures, from the least to the most likely.
const (
	NotErased Erasure = iota
	PossiblyErased
	ProbablyErased
	Erased
)

const (
	ifVolumeIsErased    = "the volume was erased before the newer tenant got it, which its source could not observe"
	ifVolumeIsNotErased = "it still has the former tenant's data"
)

var (
	possibleErasure = registerUncertainty("possible-erasure", MarkOnly, ifVolumeIsErased, ifVolumeIsNotErased)
	probableErasure = registerUncertainty("probable-erasure", LeaveUnchecked, ifVolumeIsErased, ifVolumeIsNotErased)
)

// addErasureUncertainty returns the check of volumes with its FindUncertainty.
func addErasureUncertainty(check Check[NamedCounterView]) Check[NamedCounterView] {
	check.FindUncertainty = func(c NamedCounterView) Uncertainty {
		switch c.FindLowestErasure() {
		case PossiblyErased:
			return possibleErasure
		case ProbablyErased:
			return probableErasure
		default:
			return 0
		}
	}
	return check
}
