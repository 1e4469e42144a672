package adapters

import (
	"fmt"
	"slices"
	"strings"

	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// poolSlices maps the name of a pool to its slices.
var poolSlices = NewIndex[*sliceRecord]("pool slices")

// deviceRules are the rules that compare claims with pools.
var deviceRules = []api.Rule{
	api.RuleCapacityInflated, api.RuleDeviceConflict, api.RuleForeignClaim, api.RuleReleaseInUse, api.RuleTenantAdminAccess,
	api.RuleUnallocatedClaim, api.RuleUnknownDevice,
}

func init() {
	register(Adapter{Name: "device pools", Rules: deviceRules, Handlers: []Handler{
		OnObject(commit.ResourceSlices, adaptSlice), OnIndexKey(oversizedLimits, publishPoolUnits), OnIndexKey(poolSlices, adaptPool),
		OnIndexKey(generationLimits, publishGenerationUnits),
	}})
}

func formatPoolName(driver, pool string) string { return driver + "/" + pool }

func adaptSlice(c *Context, slice *resourcev1.ResourceSlice) {
	poolName := formatPoolName(slice.Spec.Driver, slice.Spec.Pool.Name)
	publishOversizedLimits(c, poolName, slice)
	units, _ := poolUnits.Get(c, poolName)
	poolSlices.Publish(c, poolName, newSliceRecord(slice, c.Options, units))
	for _, field := range listUnreadFields(slice) {
		c.AddExampleGap(fmt.Sprintf("the ResourceSlice field %s is not checked; drivers that set it", field), slice.Spec.Driver)
	}
}

// listUnreadFields returns the fields of slice that constrain allocations in a way that no rule checks.
func listUnreadFields(slice *resourcev1.ResourceSlice) []string {
	fields := sets.New[string]()
	for _, device := range slice.Spec.Devices {
		if len(device.NodeAllocatableResources) > 0 {
			fields.Insert("nodeAllocatableResources")
		}
		for _, consumption := range device.ConsumesCounters {
			if len(consumption.CompatibilityGroups) > 0 {
				fields.Insert("compatibilityGroups")
			}
			for _, counter := range consumption.Counters {
				// The Go type lacks the field. It is the only way in which a cost can have no value.
				if counter.Value.Format == "" {
					fields.Insert("valueFrom")
				}
			}
		}
	}
	return sets.List(fields)
}

func adaptPool(c *Context, name string, records []*sliceRecord) {
	c.Output.FilterBits |= findReusedSetNames(records)
	current := selectInventory(name, records, c.State.GetFilter()|c.Output.FilterBits)
	previous, _ := c.Memo.(*inventory)
	current.continueFrom(previous)
	c.Memo = current
	header := current.buildHeader()
	if current.reusesSetName() {
		c.AddExampleGap("where slices reuse a counter set name, a replaced set keeps the charges of dropped devices only if it keeps some device name; drivers", records[0].driver)
	}
	if current.isUsable {
		c.Contribute(Contribution{Body: header, Source: current, Restate: current.restatePool})
		return
	}
	c.Emit(&action.PutPool{Name: name, Node: header.Node, Retain: header.Retain, Incomplete: true})
	if current.isWhole {
		c.AddObjectGap("a pool that lists a device twice or uses an undefined counter set is checked against its last valid inventory")
	}
}

// clearPartitionUUIDs clears a UUID that several devices with shared counters have. It is that of the hardware which they
// divide, and the counters say which of them can be used together. If statesParents is set, it becomes their parent.
func clearPartitionUUIDs(devices []action.Device, statesParents bool) {
	partitionCounts := map[string]int{}
	for index := range devices {
		if device := &devices[index]; device.UUID != "" && len(device.Consumes) > 0 {
			partitionCounts[device.UUID]++
		}
	}
	for index := range devices {
		device := &devices[index]
		if partitionCounts[device.UUID] > 1 {
			if statesParents {
				device.ParentUUID = device.UUID
			}
			device.UUID = ""
		}
		// A partition that is created on demand has no UUID, and the ledger tracks only devices with one.
		if device.UUID == "" && device.ParentUUID != "" {
			device.UUID = ShortenName(FormatKey(device.ParentUUID, device.Name))
		}
	}
}

// containsInventory reports whether outer has every counter and device of inner, with equal values.
func containsInventory(outer, inner *action.PutPool) bool {
	return containsSorted(outer.Counters, inner.Counters, func(a, b action.Amount) bool { return a == b }) &&
		containsSorted(outer.Devices, inner.Devices, isSameDevice)
}

// containsSorted reports whether inner is a subsequence of outer. Both are sorted by a name that isEqual compares.
func containsSorted[Value any](outer, inner []Value, isEqual func(a, b Value) bool) bool {
	for index := 0; index < len(outer) && len(inner) > 0; index++ {
		if isEqual(outer[index], inner[0]) {
			inner = inner[1:]
		}
	}
	return len(inner) == 0
}

func compareDeviceNames(a, b action.Device) int { return strings.Compare(a.Name, b.Name) }

func isSameDevice(a, b action.Device) bool {
	return a.Name == b.Name && a.UUID == b.UUID && a.ParentUUID == b.ParentUUID && a.Shareable == b.Shareable && slices.Equal(a.Consumes, b.Consumes) && slices.Equal(a.Capacity, b.Capacity)
}
