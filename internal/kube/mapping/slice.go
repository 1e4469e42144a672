package mapping

import (
	"slices"

	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
)

// sliceRecord is the part of a ResourceSlice that affects its pool.
type sliceRecord struct {
	name       string
	driver     string
	node       string
	tenant     string
	generation int64
	sliceCount int64
	// counterSets maps the name of a counter set to its limits.
	counterSets map[string]action.Amounts
	devices     []deviceRecord
	size        sliceSize
}

type deviceRecord struct {
	// device has the Consumes that apply if no counter set name is reused.
	device      action.Device
	consumption []setConsumption
}

// setConsumption is what a device takes from one counter set.
type setConsumption struct {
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

func (m *Mapper) newSliceRecord(slice *resourcev1.ResourceSlice) *sliceRecord {
	record := &sliceRecord{
		name:        slice.Name,
		driver:      slice.Spec.Driver,
		node:        ptr.Deref(slice.Spec.NodeName, ""),
		tenant:      slice.Labels[m.options.DedicatedLabel],
		generation:  slice.Spec.Pool.Generation,
		sliceCount:  slice.Spec.Pool.ResourceSliceCount,
		counterSets: map[string]action.Amounts{},
	}
	for _, set := range slice.Spec.SharedCounters {
		record.counterSets[set.Name] = convertDeviceLimits(getCounterValues(set.Counters))
	}
	for index := range slice.Spec.Devices {
		record.devices = append(record.devices, newDeviceRecord(record, &slice.Spec.Devices[index]))
	}
	slices.SortFunc(record.devices, func(a, b deviceRecord) int { return compareDeviceNames(a.device, b.device) })
	record.size = measureSlice(record)
	return record
}

func newDeviceRecord(slice *sliceRecord, device *resourcev1.Device) deviceRecord {
	capacity := map[resourcev1.QualifiedName]resource.Quantity{}
	for name, value := range device.Capacity {
		capacity[name] = value.Value
	}
	record := deviceRecord{device: action.Device{
		Name:      device.Name,
		Capacity:  convertDeviceLimits(capacity),
		Shareable: ptr.Deref(device.AllowMultipleAllocations, false),
	}}
	for _, consumption := range device.ConsumesCounters {
		record.consumption = append(record.consumption, setConsumption{consumption.CounterSet, convertDeviceCharges(getCounterValues(consumption.Counters))})
	}
	record.device.Consumes = record.listCosts(slice, SetNameFilter(0).resolveSet)
	return record
}

func getCounterValues(counters map[string]resourcev1.Counter) map[string]resource.Quantity {
	quantities := make(map[string]resource.Quantity, len(counters))
	for name, counter := range counters {
		quantities[name] = counter.Value
	}
	return quantities
}
