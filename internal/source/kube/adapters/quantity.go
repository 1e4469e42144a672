package adapters

import (
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
)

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

// getThousandthsUnit returns the display unit of an amount in thousandths. Quotas and DRA add exact quantities, so all
// their amounts are in thousandths, whatever they measure. isBinary reports that the limit is written as in 80Gi.
func getThousandthsUnit(isBinary bool) string {
	if isBinary {
		return action.UnitMilliBytes
	}
	return action.UnitMilli
}

// convertResources converts node resources and pod requests, rounding up as kube-scheduler does.
func convertResources(resources corev1.ResourceList) action.Amounts {
	return convertQuantities(resources, getResourceUnit, quantity.ConvertToUnit)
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
