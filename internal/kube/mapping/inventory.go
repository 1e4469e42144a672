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
}

// buildInventory returns the newest generation of a pool if it is whole. Otherwise it takes each device and counter
// set from the newest slice that defines it, because Kubernetes 1.34 allocates from an incomplete pool.
func (m *Mapper) buildInventory(poolName string) inventory {
	records := slices.SortedFunc(maps.Values(m.poolSlices[poolName]), func(a, b *sliceRecord) int {
		return cmp.Or(cmp.Compare(b.generation, a.generation), cmp.Compare(a.name, b.name))
	})
	if generation := selectWholeGeneration(records); len(generation) > 0 {
		return inventory{body: mergeSlices(poolName, generation, indexCounterSets(generation).resolveSet), isWhole: true}
	}
	if !slices.ContainsFunc(records, func(record *sliceRecord) bool { return len(record.devices) > 0 }) {
		return inventory{}
	}
	return inventory{body: mergeSlices(poolName, records, m.ReusedSetNames.resolveSet)}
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

// mergeSlices combines records, which are sorted from the newest generation to the oldest. It returns nil if one
// generation lists a device twice, or if resolveSet does not know a counter set that a device consumes from.
func mergeSlices(poolName string, records []*sliceRecord, resolveSet setResolver) *action.PutPool {
	merged := sliceMerger{
		resolveSet: resolveSet, counters: map[string]int64{}, setOwners: map[string]*sliceRecord{}, deviceGenerations: map[string]int64{},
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
		limits = append(limits, device.Capacity)
	}
	return listUnits(getCounterUnit, limits...)
}

// sliceMerger keeps the first definition of each counter set and device.
type sliceMerger struct {
	resolveSet setResolver
	counters   map[string]int64
	// setOwners maps the prefix of a counter set to the slice that defines it.
	setOwners         map[string]*sliceRecord
	devices           []action.Device
	deviceGenerations map[string]int64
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
	if generation, isListed := s.deviceGenerations[record.device.Name]; isListed {
		return generation != slice.generation
	}
	s.deviceGenerations[record.device.Name] = slice.generation
	consumes, isSuperseded := map[string]int64{}, false
	for setName, amounts := range record.consumption {
		prefix, isDefined := s.resolveSet(slice, setName)
		if !isDefined {
			return false
		}
		isSuperseded = isSuperseded || s.setOwners[prefix].generation != slice.generation
		addPrefixedAmounts(consumes, prefix, amounts)
	}
	if !isSuperseded {
		record.device.Consumes = action.NewAmounts(consumes)
		s.devices = append(s.devices, record.device)
	}
	return true
}

func addPrefixedAmounts(values map[string]int64, prefix string, amounts action.Amounts) {
	for _, amount := range amounts {
		values[prefix+amount.Name] = amount.Value
	}
}
