package rules

var mixedUnits = registerUncertainty("mixed-units", LeaveUnchecked,
	"the amounts are in the different units that their definitions state", "they are all in one unit, which some definitions misstate")

// MayExceedInOtherUnit reports the opposite of mixedUnits: the action raises a use that is within its limit only if the units are ignored.
func MayExceedInOtherUnit(c CounterView) bool {
	return c.IsRaised() && !c.IsOverLimit() && c.IsUnitAmbiguous()
}
