package mapping

import (
	"cmp"
	"maps"
	"slices"

	resourcev1 "k8s.io/api/resource/v1"

	"github.com/to-harbor/plimsoll/action"
)

func formatPoolName(driver, pool string) string { return driver + "/" + pool }

// applySlice gives a put_pool only when the slices of the pool form one whole inventory. In between, the checker
// keeps the last whole inventory, so a republish that takes several commits drops nothing.
func (m *Mapper) applySlice(slice *resourcev1.ResourceSlice, isDeleted bool) action.Body {
	if !isDeleted {
		// The API server keeps the driver and the pool name of a slice immutable.
		m.slicePools[slice.Name] = formatPoolName(slice.Spec.Driver, slice.Spec.Pool.Name)
	}
	poolName := m.slicePools[slice.Name]
	previous := m.buildPool(poolName)
	if isDeleted {
		delete(m.slicePools, slice.Name)
		m.poolSlices.deleteValue(poolName, slice.Name)
	} else {
		m.poolSlices.setValue(poolName, slice.Name, m.newSliceRecord(slice))
	}
	if len(m.poolSlices[poolName]) == 0 {
		return &action.DeletePool{Name: poolName}
	}
	if current := m.buildPool(poolName); current != nil {
		return omitUnchanged(previous, current)
	}
	return nil
}

// buildPool returns the inventory of a pool, or nil if its newest generation lacks a slice, lists a device twice
// or consumes from a counter set that it does not define.
func (m *Mapper) buildPool(name string) *action.PutPool {
	generation := selectCompleteGeneration(m.poolSlices[name])
	if generation == nil {
		return nil
	}
	sets := indexCounterSets(generation)
	pool := &action.PutPool{Name: name, Node: generation[0].node}
	counters := map[string]int64{}
	devices := map[string]action.Device{}
	for _, slice := range generation {
		pool.Tenant = cmp.Or(pool.Tenant, slice.tenant)
		if slice.node != pool.Node {
			pool.Node = ""
		}
		sets.addQualifiedAmounts(counters, slice, slice.counterSets)
		for _, record := range slice.devices {
			consumes := map[string]int64{}
			_, isDuplicate := devices[record.device.Name]
			if isDuplicate || !sets.addQualifiedAmounts(consumes, slice, record.consumption) {
				return nil
			}
			record.device.Consumes = action.NewAmounts(consumes)
			devices[record.device.Name] = record.device
		}
	}
	pool.Counters = action.NewAmounts(counters)
	limits := []action.Amounts{pool.Counters}
	for _, deviceName := range slices.Sorted(maps.Keys(devices)) {
		pool.Devices = append(pool.Devices, devices[deviceName])
		limits = append(limits, devices[deviceName].Capacity)
	}
	pool.Units = listUnits(getCounterUnit, limits...)
	return pool
}

// selectCompleteGeneration returns the slices of the highest generation sorted by name, or nil if their number is
// not the resourceSliceCount that each of them states.
func selectCompleteGeneration(records map[string]*sliceRecord) []*sliceRecord {
	var selected []*sliceRecord
	for _, name := range slices.Sorted(maps.Keys(records)) {
		switch record := records[name]; {
		case selected == nil || record.generation > selected[0].generation:
			selected = []*sliceRecord{record}
		case record.generation == selected[0].generation:
			selected = append(selected, record)
		}
	}
	for _, record := range selected {
		if record.sliceCount != int64(len(selected)) {
			return nil
		}
	}
	return selected
}

// counterSetIndex maps the name of a counter set to the number of slices that define it.
type counterSetIndex map[string]int

func indexCounterSets(generation []*sliceRecord) counterSetIndex {
	index := counterSetIndex{}
	for _, slice := range generation {
		for setName := range slice.counterSets {
			index[setName]++
		}
	}
	return index
}

// addQualifiedAmounts adds amountsBySet to values under the names "set/counter", and reports whether every set is
// defined. In Kubernetes 1.34 a set is local to its slice, so a set name that several slices define becomes
// "slice/set". From 1.35 a set is in a slice of its own and its name is unique in the pool.
func (index counterSetIndex) addQualifiedAmounts(values map[string]int64, slice *sliceRecord, amountsBySet map[string]action.Amounts) bool {
	for setName, amounts := range amountsBySet {
		prefix := setName + "/"
		if index[setName] != 1 {
			if _, isLocal := slice.counterSets[setName]; !isLocal {
				return false
			}
			prefix = slice.name + "/" + prefix
		}
		for _, amount := range amounts {
			values[prefix+amount.Name] = amount.Value
		}
	}
	return true
}
