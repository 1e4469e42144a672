package mapping

import (
	"cmp"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// inventory is what the stored slices of one pool define.
type inventory struct {
	// body is nil if the slices define no usable inventory.
	body *action.PutPool
	// isWhole reports that the newest generation has all its slices.
	isWhole bool
	// isOversized reports that body is the result of buildReducedPool.
	isOversized bool
}

// buildInventory returns the newest generation of a pool if it is whole. Otherwise it takes each device and counter
// set from the newest slice that defines it, because Kubernetes 1.34 allocates from an incomplete pool.
func (m *Mapper) buildInventory(poolName string) inventory {
	records, isWhole := m.selectSlices(poolName)
	built, resolveSet := inventory{isWhole: isWhole, isOversized: m.isPoolOversized(records)}, m.ReusedSetNames.resolveSet
	if isWhole {
		resolveSet = indexCounterSets(records).resolveSet
	} else if !slices.ContainsFunc(records, func(record *sliceRecord) bool { return len(record.devices) > 0 }) {
		return built
	}
	if built.isOversized {
		built.body = m.buildReducedPool(poolName, records, resolveSet)
	} else {
		built.body = mergeSlices(poolName, records, resolveSet)
	}
	return built
}

// selectSlices returns the newest generation of a pool if it is whole, or else all slices, the newest generation first.
func (m *Mapper) selectSlices(poolName string) (records []*sliceRecord, isWhole bool) {
	records = slices.SortedFunc(maps.Values(m.poolSlices[poolName]), func(a, b *sliceRecord) int {
		return cmp.Or(cmp.Compare(b.generation, a.generation), cmp.Compare(a.name, b.name))
	})
	if generation := selectWholeGeneration(records); len(generation) > 0 {
		return generation, true
	}
	return records, false
}

// selectWholeGeneration returns the first generation of records, or nil if its length is not the resourceSliceCount
// that each of its slices states.
func selectWholeGeneration(records []*sliceRecord) []*sliceRecord {
	if end := slices.IndexFunc(records, func(record *sliceRecord) bool { return record.generation != records[0].generation }); end >= 0 {
		records = records[:end]
	}
	if slices.ContainsFunc(records, func(record *sliceRecord) bool { return record.sliceCount != int64(len(records)) }) {
		return nil
	}
	return records
}

// mergeSlices combines records, which are sorted from the newest generation to the oldest. It returns nil if the newest
// generation lists a device twice, or if resolveSet does not know a counter set that a device consumes from.
func mergeSlices(poolName string, records []*sliceRecord, resolveSet setResolver) *action.PutPool {
	var deviceCount int
	for _, slice := range records {
		deviceCount += len(slice.devices)
	}
	merged := sliceMerger{
		resolveSet: resolveSet, newestGeneration: records[0].generation,
		counters: map[string]int64{}, setOwners: map[string]*sliceRecord{},
		devices: slices.Grow([]action.Device(nil), deviceCount), isDeviceListed: make(map[string]bool, deviceCount),
	}
	pool := &action.PutPool{Name: poolName, Node: records[0].node}
	for _, slice := range records {
		if slice.generation == records[0].generation {
			pool.Tenant = cmp.Or(pool.Tenant, slice.tenant)
		}
		if slice.node != pool.Node {
			pool.Node = ""
		}
		merged.addCounterSets(slice)
	}
	for _, slice := range records {
		for _, record := range slice.devices {
			if !merged.addDevice(slice, record) {
				return nil
			}
		}
	}
	slices.SortFunc(merged.devices, compareDeviceNames)
	pool.Counters, pool.Devices = action.NewAmounts(merged.counters), merged.devices
	pool.Units = listPoolUnits(pool)
	return pool
}

func listPoolUnits(pool *action.PutPool) action.Units {
	limits := []action.Amounts{pool.Counters}
	for _, device := range pool.Devices {
		if !slices.Equal(device.Capacity, limits[len(limits)-1]) {
			limits = append(limits, device.Capacity)
		}
	}
	return listUnits(getCounterUnit, limits...)
}

// sliceMerger keeps the first definition of each counter set and device.
type sliceMerger struct {
	resolveSet       setResolver
	newestGeneration int64
	counters         map[string]int64
	// setOwners maps the prefix of a counter set to the slice that defines it.
	setOwners      map[string]*sliceRecord
	devices        []action.Device
	isDeviceListed map[string]bool
}

func (s *sliceMerger) addCounterSets(slice *sliceRecord) {
	for setName, limits := range slice.counterSets {
		if prefix, _ := s.resolveSet(slice, setName); s.setOwners[prefix] == nil {
			s.setOwners[prefix] = slice
			addPrefixedAmounts(s.counters, prefix, limits)
		}
	}
}

// addDevice skips a device if a newer generation redefines it or one of its counter sets: a cost is comparable only
// with a limit of its own generation.
func (s *sliceMerger) addDevice(slice *sliceRecord, record deviceRecord) (isValid bool) {
	if s.isDeviceListed[record.device.Name] {
		return slice.generation != s.newestGeneration
	}
	s.isDeviceListed[record.device.Name] = true
	var isSuperseded, hasSlicePrefix bool
	for _, consumed := range record.consumption {
		prefix, isDefined := s.resolveSet(slice, consumed.setName)
		if !isDefined {
			return false
		}
		isSuperseded = isSuperseded || s.setOwners[prefix].generation != slice.generation
		hasSlicePrefix = hasSlicePrefix || prefix != consumed.setName
	}
	if hasSlicePrefix {
		record.device.Consumes = record.listCosts(slice, s.resolveSet)
	}
	if !isSuperseded {
		s.devices = append(s.devices, record.device)
	}
	return true
}

func addPrefixedAmounts(values map[string]int64, prefix string, amounts action.Amounts) {
	for _, amount := range amounts {
		values[prefix+"/"+amount.Name] = amount.Value
	}
}
