package adapters

import (
	"maps"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
)

// minCoarseLimit is the lowest limit for which whole units are as exact as a device's charges need.
const minCoarseLimit = 1 << 20

var (
	// oversizedLimits maps a pool to the base names of each slice's limits whose thousandths exceed 2^63-1.
	oversizedLimits = NewIndex[string]("oversized limits")
	// poolUnits has their union, which changes less often.
	poolUnits = NewIndex[deviceUnits]("pool units")
	// generationLimits is oversizedLimits for the key "pool/generation" of several slices. generationUnits has their union, one on
	// each line, which it keeps while the last slice with such a limit is missing.
	generationLimits = NewIndex[string]("oversized limits of a generation")
	generationUnits  = newRetainedTextIndex("generation units")
	// shareableDevices has "pool/device" of each listed device that allows shares, and the pool of each slice.
	shareableDevices = NewIndex[struct{}]("shareable devices")
	// smallCapacities has "pool/name" for the base name of each listed limit below minCoarseLimit.
	smallCapacities = NewIndex[struct{}]("small capacities")
)

// deviceUnits lists the base names of the counters and capacities that one pool states in whole units, and not in thousandths.
type deviceUnits []string

func publishOversizedLimits(c *Context, poolName string, slice *resourcev1.ResourceSlice) {
	names, smallNames := sets.New[string](), sets.New[string]()
	addLimit := func(name string, limit resource.Quantity) {
		if thousandths := quantity.ConvertToUnit(limit, action.UnitMilli); thousandths == math.MaxInt64 {
			names.Insert(path.Base(name))
		} else if thousandths < 1000*minCoarseLimit {
			smallNames.Insert(path.Base(name))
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
	publishShareEvidence(c, poolName, slice, smallNames)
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

// publishShareEvidence publishes what publishOversizedShare reads.
func publishShareEvidence(c *Context, poolName string, slice *resourcev1.ResourceSlice, smallNames sets.Set[string]) {
	if !c.Options.FeatureVersion.Has(feature.UnlistedShareUnits) {
		return
	}
	shareableDevices.Publish(c, poolName, struct{}{})
	for _, name := range sets.List(smallNames) {
		smallCapacities.Publish(c, FormatKey(poolName, name), struct{}{})
	}
	for index := range slice.Spec.Devices {
		if device := &slice.Spec.Devices[index]; ptr.Deref(device.AllowMultipleAllocations, false) {
			shareableDevices.Publish(c, FormatKey(poolName, device.Name), struct{}{})
		}
	}
}

// publishOversizedShare lets a share that thousandths cannot hold stand for the limit of its device, whose slice is missing. It does
// not do so if whole units would round away the charges of another device, or if no slice can show that.
func publishOversizedShare(c *Context, result *resourcev1.DeviceRequestAllocationResult) {
	if len(result.ConsumedCapacity) == 0 || !c.Options.FeatureVersion.Has(feature.UnlistedShareUnits) {
		return
	}
	poolName := formatPoolName(result.Driver, result.Pool)
	for _, name := range slices.Sorted(maps.Keys(result.ConsumedCapacity)) {
		if base := path.Base(string(name)); quantity.TruncateToUnit(result.ConsumedCapacity[name], action.UnitMilli) == math.MaxInt64 && shareableDevices.Has(c, poolName) &&
			!shareableDevices.Has(c, FormatKey(poolName, result.Device)) && !smallCapacities.Has(c, FormatKey(poolName, base)) {
			oversizedLimits.Publish(c, poolName, base)
		}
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
