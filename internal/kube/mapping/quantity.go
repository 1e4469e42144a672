package mapping

import (
	"path"
	"regexp"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/quantity"
)

// The unit of an amount depends on its name alone. A limit and its charges come from different objects at
// different revisions, so a unit that depended on a value could differ between them.

var byteCounterPattern = regexp.MustCompile(`(?i:mem|(\b|_|[dsv])ram|hbm|cache|storage|disk|hugepages|buffer|bytes|size)|Ram|RAM`)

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

func convertResources(resources corev1.ResourceList) action.Amounts {
	return convertQuantities(resources, getResourceUnit, quantity.ConvertToUnit)
}

func convertDeviceLimits[Name ~string](limits map[Name]resource.Quantity) action.Amounts {
	return convertQuantities(limits, getCounterUnit, quantity.ConvertToUnit)
}

// convertDeviceCharges rounds down. The allocator adds exact quantities, so rounding up could exceed a limit that they fit.
func convertDeviceCharges[Name ~string](charges map[Name]resource.Quantity) action.Amounts {
	return convertQuantities(charges, getCounterUnit, quantity.TruncateToUnit)
}

func convertQuantities[Name ~string](quantities map[Name]resource.Quantity, getUnit func(string) string, convert func(resource.Quantity, string) int64) action.Amounts {
	values := make(map[string]int64, len(quantities))
	for name, value := range quantities {
		values[string(name)] = convert(value, getUnit(string(name)))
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
