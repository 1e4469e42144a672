package rules

var unconfirmedHolders = registerUncertainty("unconfirmed-holders", LeaveUnchecked,
	"some holders of a kind that the source cannot read have ended",
	"those holders still have their charges")

// findHolderUncertainty is the FindUncertainty of a charge that exceeds a limit only beside holders whose end cannot be observed,
// or only if their units are ignored.
func findHolderUncertainty(c CounterView) Uncertainty {
	if c.IsRaised() && c.IsExcessUnconfirmed() {
		return unconfirmedHolders
	}
	if c.IsRaised() && c.IsUnitAmbiguous() {
		return mixedUnits
	}
	return 0
}
