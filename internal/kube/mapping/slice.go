package mapping

import (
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
}

type deviceRecord struct {
	// device has no Consumes, because the name of a counter depends on the other slices of the pool.
	device action.Device
	// consumption maps the name of a counter set to the amounts that the device takes from it.
	consumption map[string]action.Amounts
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
		record.counterSets[set.Name] = convertCounters(set.Counters)
	}
	for index := range slice.Spec.Devices {
		record.devices = append(record.devices, newDeviceRecord(&slice.Spec.Devices[index]))
	}
	return record
}

func newDeviceRecord(device *resourcev1.Device) deviceRecord {
	capacity := map[resourcev1.QualifiedName]resource.Quantity{}
	for name, value := range device.Capacity {
		capacity[name] = value.Value
	}
	record := deviceRecord{consumption: map[string]action.Amounts{}, device: action.Device{
		Name:      device.Name,
		Capacity:  convertQuantities(capacity, getCounterUnit),
		Shareable: ptr.Deref(device.AllowMultipleAllocations, false),
	}}
	for _, consumption := range device.ConsumesCounters {
		record.consumption[consumption.CounterSet] = convertCounters(consumption.Counters)
	}
	return record
}

func convertCounters(counters map[string]resourcev1.Counter) action.Amounts {
	quantities := make(map[string]resource.Quantity, len(counters))
	for name, counter := range counters {
		quantities[name] = counter.Value
	}
	return convertQuantities(quantities, getCounterUnit)
}
