package adapters

import (
	"path"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// mergeSlices returns a body with the tenant and node of the pool, and the counters, devices and units of records, which have
// the order of i.records. It returns nil if the newest generation lists a device twice, or if a device consumes from an
// unknown counter set.
func (i *inventory) mergeSlices(records []*sliceRecord) *action.PutPool {
	merged := sliceMerger{
		resolveSet: i.resolveSet, newestGeneration: i.records[0].generation,
		sets: map[string]setDefinition{}, deviceGenerations: map[string]int64{},
	}
	for _, slice := range records {
		merged.addCounterSets(slice)
	}
	for _, slice := range records {
		merged.dropReplacedSets(slice)
		merged.devices = slices.Grow(merged.devices, len(slice.devices))
		for _, record := range slice.devices {
			if !merged.addDevice(slice, record) {
				return nil
			}
		}
	}
	slices.SortFunc(merged.devices, compareDeviceNames)
	clearPartitionUUIDs(merged.devices, i.records[0].statesParents)
	pool := i.buildHeader()
	pool.Counters, pool.Devices = merged.listCounters(), merged.devices
	pool.Units = i.listUnits(pool)
	return pool
}

// buildHeader returns a body without counters and devices.
func (i *inventory) buildHeader() *action.PutPool {
	pool := &action.PutPool{Name: i.poolName, Node: i.records[0].node, Tenant: i.findTenant(), Provisional: !i.isWhole}
	for _, slice := range i.records {
		if slice.node != pool.Node {
			pool.Node = ""
		}
	}
	// A restarting kubelet deletes the slices of its node.
	pool.Retain = pool.Node != ""
	return pool
}

// findTenant returns the dedicated label of the newest slice that has one. An older generation counts only while the
// newer ones together have fewer slices than the pool, so the label of an obsolete slice does not apply again.
func (i *inventory) findTenant() string {
	for index, slice := range i.records {
		if index > 0 && slice.generation != i.records[index-1].generation && int64(index) >= i.records[0].sliceCount {
			break
		}
		if slice.tenant != "" {
			return slice.tenant
		}
	}
	return ""
}

// listUnits returns the unit of each counter and capacity of pool.
func (i *inventory) listUnits(pool *action.PutPool) action.Units {
	limits := []action.Amounts{pool.Counters}
	for _, device := range pool.Devices {
		if !slices.Equal(device.Capacity, limits[len(limits)-1]) {
			limits = append(limits, device.Capacity)
		}
	}
	return listUnits(func(name string) string { return i.records[0].units.getUnit(name, i.binaryNames.Has(path.Base(name))) }, limits...)
}

// sliceMerger keeps the first definition of each counter set and device.
type sliceMerger struct {
	resolveSet       setResolver
	newestGeneration int64
	// sets is indexed by prefix.
	sets    map[string]setDefinition
	devices []action.Device
	// deviceGenerations maps the name of a device to the newest generation that lists it.
	deviceGenerations map[string]int64
}

type setDefinition struct {
	generation int64
	limits     action.Amounts
}

func (s *sliceMerger) addCounterSets(slice *sliceRecord) {
	for _, set := range slice.counterSets {
		prefix, _ := s.resolveSet(slice, set.setName)
		if _, isDefined := s.sets[prefix]; !isDefined {
			s.sets[prefix] = setDefinition{slice.generation, set.amounts}
		}
	}
}

// dropReplacedSets drops each set of slice that no newer generation defines, if one lists a device of that set. The ledger
// then sees that the counters were renamed, and moves their frozen charges.
func (s *sliceMerger) dropReplacedSets(slice *sliceRecord) {
	if slice.generation == s.newestGeneration {
		return
	}
	for index := range slice.devices {
		record := &slice.devices[index]
		if generation, isListed := s.deviceGenerations[record.device.Name]; !isListed || generation == slice.generation {
			continue
		}
		for _, consumed := range record.consumption {
			if prefix, _ := s.resolveSet(slice, consumed.setName); s.sets[prefix].generation == slice.generation {
				delete(s.sets, prefix)
			}
		}
	}
}

func (s *sliceMerger) listCounters() action.Amounts {
	counters := map[string]int64{}
	for prefix, set := range s.sets {
		addPrefixedAmounts(counters, prefix, set.limits)
	}
	return action.NewAmounts(counters)
}

// addDevice skips a device if a newer generation redefines it or one of its counter sets: a cost is comparable only
// with a limit of its own generation.
func (s *sliceMerger) addDevice(slice *sliceRecord, record deviceRecord) (isValid bool) {
	if _, isListed := s.deviceGenerations[record.device.Name]; isListed {
		return slice.generation != s.newestGeneration
	}
	s.deviceGenerations[record.device.Name] = slice.generation
	var isSuperseded, hasSlicePrefix bool
	for _, consumed := range record.consumption {
		prefix, isDefined := s.resolveSet(slice, consumed.setName)
		if !isDefined {
			return false
		}
		set, isCurrent := s.sets[prefix]
		isSuperseded = isSuperseded || !isCurrent || set.generation != slice.generation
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
