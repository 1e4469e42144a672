package adapters

import (
	"path"
	"slices"

	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// sliceRecord is the part of a ResourceSlice that affects its pool.
type sliceRecord struct {
	name       string
	driver     string
	node       string
	tenant     string
	generation int64
	sliceCount int64
	// counterSets holds the limits of the sets that the slice defines.
	counterSets []setAmounts
	// devices is sorted by name.
	devices []deviceRecord
	// setNames is sorted, and lists the sets that the slice defines or consumes from.
	setNames []string
	// binaryNames has the base names of the counters and capacities that the driver writes as in 80Gi.
	binaryNames sets.Set[string]
	units       deviceUnits
	// statesParents reports that feature.PartitionParents is active.
	statesParents bool
}

type deviceRecord struct {
	// device has the Consumes that apply if no counter set name is reused.
	device      action.Device
	consumption []setAmounts
}

// setAmounts is the limits of one counter set, or what a device takes from it.
type setAmounts struct {
	setName string
	amounts action.Amounts
}

func (d *deviceRecord) listCosts(slice *sliceRecord, resolveSet setResolver) action.Amounts {
	costs := map[string]int64{}
	for _, consumed := range d.consumption {
		prefix, _ := resolveSet(slice, consumed.setName)
		addPrefixedAmounts(costs, prefix, consumed.amounts)
	}
	return action.NewAmounts(costs)
}

func newSliceRecord(slice *resourcev1.ResourceSlice, options *Options, units deviceUnits) *sliceRecord {
	record := &sliceRecord{
		name:          slice.Name,
		driver:        slice.Spec.Driver,
		node:          ptr.Deref(slice.Spec.NodeName, ""),
		tenant:        slice.Labels[options.DedicatedLabel],
		generation:    slice.Spec.Pool.Generation,
		sliceCount:    slice.Spec.Pool.ResourceSliceCount,
		binaryNames:   sets.New[string](),
		units:         units,
		statesParents: options.FeatureVersion.Has(feature.PartitionParents),
	}
	for _, set := range slice.Spec.SharedCounters {
		record.counterSets = append(record.counterSets, setAmounts{set.Name, record.convertLimits(getCounterValues(set.Counters))})
	}
	for index := range slice.Spec.Devices {
		record.devices = append(record.devices, newDeviceRecord(record, &slice.Spec.Devices[index]))
	}
	slices.SortFunc(record.devices, compareDeviceRecords)
	record.setNames = record.listSetNames()
	return record
}

// convertLimits rounds up, and adds to s.binaryNames.
func (s *sliceRecord) convertLimits(limits map[string]resource.Quantity) action.Amounts {
	for name, limit := range limits {
		if limit.Format == resource.BinarySI {
			s.binaryNames.Insert(path.Base(name))
		}
	}
	return s.units.convertLimits(limits)
}

// getStringAttribute returns an attribute in the driver's own domain, which its name may state or omit.
func getStringAttribute(driver string, device *resourcev1.Device, name string) string {
	attribute, found := device.Attributes[resourcev1.QualifiedName(name)]
	if !found {
		attribute = device.Attributes[resourcev1.QualifiedName(driver+"/"+name)]
	}
	return ptr.Deref(attribute.StringValue, "")
}

func (s *sliceRecord) definesSet(setName string) bool {
	return slices.ContainsFunc(s.counterSets, func(set setAmounts) bool { return set.setName == setName })
}

func (s *sliceRecord) listSetNames() []string {
	names := sets.New[string]()
	for _, set := range s.counterSets {
		names.Insert(set.setName)
	}
	for _, record := range s.devices {
		for _, consumed := range record.consumption {
			names.Insert(consumed.setName)
		}
	}
	return sets.List(names)
}

func compareDeviceRecords(a, b deviceRecord) int { return compareDeviceNames(a.device, b.device) }

func newDeviceRecord(slice *sliceRecord, device *resourcev1.Device) deviceRecord {
	capacity := normalizeCapacities(slice.driver, device.Capacity, func(capacity resourcev1.DeviceCapacity) resource.Quantity { return capacity.Value })
	record := deviceRecord{device: action.Device{
		Name:      device.Name,
		UUID:      getStringAttribute(slice.driver, device, "uuid"),
		Capacity:  slice.convertLimits(capacity),
		Shareable: ptr.Deref(device.AllowMultipleAllocations, false),
	}}
	if slice.statesParents {
		record.device.ParentUUID = getStringAttribute(slice.driver, device, "parentUUID")
	}
	for _, consumption := range device.ConsumesCounters {
		record.consumption = append(record.consumption, setAmounts{consumption.CounterSet, slice.units.convertCharges(getCounterValues(consumption.Counters))})
	}
	record.device.Consumes = record.listCosts(slice, Filter(0).resolveSet)
	return record
}

func getCounterValues(counters map[string]resourcev1.Counter) map[string]resource.Quantity {
	quantities := make(map[string]resource.Quantity, len(counters))
	for name, counter := range counters {
		quantities[name] = counter.Value
	}
	return quantities
}
