package mapping

import (
	"math"
	"path"
	"regexp"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
)

// The unit of an amount depends on its name alone. A limit and its charges come from different objects at
// different revisions, so a unit that depended on a value could differ between them.

var byteCounterPattern = regexp.MustCompile(`(?i)mem|ram|hbm|cache|storage|disk|hugepages|bytes|size`)

// getResourceUnit returns the unit of a node resource, with the precision that kube-scheduler uses.
func getResourceUnit(name string) string {
	switch resourceName := corev1.ResourceName(name); {
	case resourceName == corev1.ResourceCPU:
		return action.UnitMilli
	case resourceName == corev1.ResourceMemory, resourceName == corev1.ResourceEphemeralStorage,
		strings.HasPrefix(name, corev1.ResourceHugePagesPrefix):
		return action.UnitBytes
	default:
		return action.UnitCount
	}
}

// getCounterUnit returns the unit of a pool counter or device capacity. Any of them may be fractional, so all but
// sizes in bytes are counted in thousandths.
func getCounterUnit(name string) string {
	if byteCounterPattern.MatchString(path.Base(name)) {
		return action.UnitBytes
	}
	return action.UnitMilli
}

// convertQuantity returns quantity in unit, rounded up and clamped to the range of an amount.
func convertQuantity(quantity resource.Quantity, unit string) int64 {
	var scale resource.Scale
	if unit == action.UnitMilli {
		scale = resource.Milli
	}
	switch {
	case quantity.Sign() <= 0:
		return 0
	// Quantity.Cmp would compute every digit of a value such as 1e1000000000.
	case quantity.AsApproximateFloat64() >= math.MaxInt64*math.Pow10(int(scale)):
		return math.MaxInt64
	default:
		return quantity.ScaledValue(scale)
	}
}

func convertResources(resources corev1.ResourceList) action.Amounts {
	return convertQuantities(resources, getResourceUnit)
}

func convertQuantities[Name ~string](quantities map[Name]resource.Quantity, getUnit func(string) string) action.Amounts {
	values := make(map[string]int64, len(quantities))
	for name, quantity := range quantities {
		values[string(name)] = convertQuantity(quantity, getUnit(string(name)))
	}
	return action.NewAmounts(values)
}

func listUnits(getUnit func(string) string, amountLists ...action.Amounts) action.Units {
	units := map[string]string{}
	for _, amounts := range amountLists {
		for _, amount := range amounts {
			if unit := getUnit(amount.Name); unit != action.UnitCount {
				units[amount.Name] = unit
			}
		}
	}
	return action.NewLabels(units)
}
