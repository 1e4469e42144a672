package rules

import (
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// Uncertainty is a reason for which the input of a check fits two histories, of which only one breaks the rule.
// The zero value means that the result is certain. The values differ between releases, so only a reason may be stored.
type Uncertainty uint8

// Handling says what an Uncertainty does to the verdict.
type Handling uint8

// The handlings.
const (
	// MarkOnly changes no verdict and no page. It only adds both explanations to the evidence.
	MarkOnly Handling = iota
	// ActivateOnly is MarkOnly, but activates a condition that begins without a violation even if it IsExpected.
	ActivateOnly
	// LeaveUnchecked gives the action the verdict unchecked instead of a violation or safe, and activates the condition.
	LeaveUnchecked
)

type uncertaintyDefinition struct {
	api.Uncertainty
	handling Handling
}

// uncertainties is indexed by Uncertainty. It does not change once the package is initialized.
var uncertainties = []uncertaintyDefinition{{}}

// registerUncertainty defines an Uncertainty. reason is stored in checkpoints. Each explanation is a clause without a final period.
func registerUncertainty(reason string, handling Handling, ifSafe, ifViolated string) Uncertainty {
	if FindUncertainty(reason) != 0 || len(uncertainties) > math.MaxUint8 {
		panic("uncertainty " + reason + " is registered twice, or exceeds the range of its type")
	}
	uncertainties = append(uncertainties, uncertaintyDefinition{api.Uncertainty{Reason: reason, IfSafe: ifSafe, IfViolated: ifViolated}, handling})
	return Uncertainty(len(uncertainties) - 1)
}

// FindUncertainty returns the Uncertainty with reason, or 0.
func FindUncertainty(reason string) Uncertainty {
	return Uncertainty(max(0, slices.IndexFunc(uncertainties, func(defined uncertaintyDefinition) bool { return defined.Reason == reason })))
}

// GetHandling returns MarkOnly for the zero value.
func (u Uncertainty) GetHandling() Handling { return uncertainties[u].handling }

// Describe returns the value of api.Evidence.Uncertainty, which is nil for the zero value.
func (u Uncertainty) Describe() *api.Uncertainty {
	if u == 0 {
		return nil
	}
	return new(uncertainties[u].Uncertainty)
}
