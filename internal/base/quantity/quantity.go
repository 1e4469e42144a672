// Package quantity converts Kubernetes quantities, such as 80Gi or 500m, to the integer amounts of actions.
package quantity

import (
	"math"

	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
)

// ConvertToUnit returns value in unit, rounded up and clamped to the range of an amount.
func ConvertToUnit(value resource.Quantity, unit string) int64 {
	switch scale := getScale(unit); {
	case value.Sign() <= 0:
		return 0
	// Quantity.Cmp would compute every digit of a value such as 1e1000000000.
	case value.AsApproximateFloat64() >= math.MaxInt64*math.Pow10(int(scale)):
		return math.MaxInt64
	default:
		return value.ScaledValue(scale)
	}
}

// TruncateToUnit is ConvertToUnit, but rounds down.
func TruncateToUnit(value resource.Quantity, unit string) int64 {
	amount := ConvertToUnit(value, unit)
	if 0 < amount && amount < math.MaxInt64 && resource.NewScaledQuantity(amount, getScale(unit)).Cmp(value) > 0 {
		amount--
	}
	return amount
}

func getScale(unit string) resource.Scale {
	switch unit {
	case action.UnitMilli, action.UnitMilliBytes:
		return resource.Milli
	case action.UnitMicro:
		return resource.Micro
	default:
		return 0
	}
}
