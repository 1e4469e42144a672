package adapters

import (
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
)

var (
	// oversizedLimits maps a pool to the base names of each slice's limits whose thousandths exceed 2^63-1.
	oversizedLimits = NewIndex[string]("oversized limits")
	// poolUnits has their union, which changes less often.
	poolUnits = NewIndex[deviceUnits]("pool units")
	// generationLimits is oversizedLimits for the key "pool/generation" of several slices. generationUnits has their union, one on
	// each line, which it keeps while the last slice with such a limit is missing.
	generationLimits = NewIndex[string]("oversized limits of a generation")
	generationUnits  = newRetainedTextIndex("generation units")
)

// deviceUnits lists the base names of the counters and capacities that one pool states in whole units, and not in thousandths.
type deviceUnits []string

func publishOversizedLimits(c *Context, poolName string, slice *resourcev1.ResourceSlice) {
	names := sets.New[string]()
	addLimit := func(name string, limit resource.Quantity) {
		if quantity.ConvertToUnit(limit, action.UnitMilli) == math.MaxInt64 {
			names.Insert(path.Base(name))
		}
	}
	for _, set := range slice.Spec.SharedCounters {
		for name, counter := range set.Counters {
			addLimit(name, counter.Value)
		}
	}
	for index := range slice.Spec.Devices {
		for name, capacity := range slice.Spec.Devices[index].Capacity {
			addLimit(string(name), capacity.Value)
		}
	}
	if pool := slice.Spec.Pool; pool.ResourceSliceCount > 1 && c.Options.FeatureVersion.Has(feature.ProvisionalPools) {
		key := FormatKey(poolName, strconv.FormatInt(pool.Generation, 10))
		for _, name := range sets.List(names) {
			generationLimits.Publish(c, key, name)
		}
		kept, _ := generationUnits.Get(c, key)
		names.Insert(strings.Fields(kept)...)
	}
	for _, name := range sets.List(names) {
		oversizedLimits.Publish(c, poolName, name)
	}
}

func publishGenerationUnits(c *Context, key string, names []string) {
	replaceValues(c, generationUnits, key, sets.New(names...))
}

func publishPoolUnits(c *Context, poolName string, names []string) {
	poolUnits.Publish(c, poolName, sets.List(sets.New(names...)))
}

// getUnit returns the unit of a counter or capacity. isBinary affects only its display.
func (u deviceUnits) getUnit(name string, isBinary bool) string {
	switch {
	case !slices.Contains(u, path.Base(name)):
		return getThousandthsUnit(isBinary)
	case isBinary:
		return action.UnitBytes
	default:
		return action.UnitCount
	}
}

// convertLimits rounds up.
func (u deviceUnits) convertLimits(limits map[string]resource.Quantity) action.Amounts {
	return convertQuantities(limits, func(name string) string { return u.getUnit(name, false) }, quantity.ConvertToUnit)
}

// convertCharges rounds down. Rounding up could exceed a limit that the exact quantities fit.
func (u deviceUnits) convertCharges(charges map[string]resource.Quantity) action.Amounts {
	return convertQuantities(charges, func(name string) string { return u.getUnit(name, false) }, quantity.TruncateToUnit)
}

// normalizeCapacities removes the domain of driver from each name, because Kubernetes defines "name" and "driver/name" as one
// capacity. If capacities has both, the qualified one applies.
func normalizeCapacities[Value any](driver string, capacities map[resourcev1.QualifiedName]Value, getQuantity func(Value) resource.Quantity) map[string]resource.Quantity {
	normalized := make(map[string]resource.Quantity, len(capacities))
	for qualifiedName, value := range capacities {
		name, isQualified := strings.CutPrefix(string(qualifiedName), driver+"/")
		if _, isListed := normalized[name]; isQualified || !isListed {
			normalized[name] = getQuantity(value)
		}
	}
	return normalized
}
