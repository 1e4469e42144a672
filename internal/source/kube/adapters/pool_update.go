package adapters

import (
	"maps"
	"reflect"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// This file makes the cost of a slice's commit that of the slices which it affects, and not that of the pool.
// See journal/kubernetes-republish.md.

// maxUnpatchedDeviceCount is the size up to which each change sends the whole pool. A smaller one is not worth a sliceIndex.
const maxUnpatchedDeviceCount = 256

// continueFrom sets i.isUsable and i.index. previous is nil, or the inventory that the same pool had last.
func (i *inventory) continueFrom(previous *inventory) {
	if previous != nil && i.deviceCount > maxUnpatchedDeviceCount {
		i.index = previous.index
	}
	if i.isEmpty() {
		return
	}
	if isAffected := i.findAffectedSlices(previous); isAffected != nil {
		i.isUsable = i.mergeAffectedSlices(isAffected) != nil
	} else {
		i.isUsable = i.getBody() != nil
	}
}

// restatePool implements Contribution.Restate.
func (i *inventory) restatePool(previous Contribution, _ bool) action.Body {
	former, wasUsable := previous.Source.(*inventory)
	// The ledger recognizes a renamed counter by its devices, so it must keep those of a slice that has not returned yet.
	needsPartial := !i.isWhole && i.reusesSetName()
	if !wasUsable {
		body := *i.getBody()
		body.Partial = needsPartial
		return &body
	}
	var before, after *action.PutPool
	isAffected := i.findAffectedSlices(former)
	if isAffected == nil {
		before, after = former.getBody(), new(*i.getBody())
	} else {
		before, after = former.mergeAffectedSlices(isAffected), i.mergeAffectedSlices(isAffected)
	}
	replaced, updated := findUpdatedSlice(former.records, i.records)
	switch {
	case former.isWhole && i.isWhole && reflect.DeepEqual(before, after):
		return nil
	// Removing the last label ends the dedication, also of a pool that never becomes whole.
	case updated != nil && updated.generation == replaced.generation && replaced.tenant != "" && after.Tenant == "":
		body := *i.getBody()
		body.Provisional = false
		return &body
	// A slice that is merely missing drops no device and no dedication. One that was updated does drop devices.
	case !i.isWhole && containsInventory(before, after) && (after.Tenant == "" || after.Tenant == before.Tenant) &&
		(updated == nil || len(before.Devices) == len(after.Devices)):
		return nil
	// Only a whole put_pool drops a unit. An incomplete pool gets one when it is whole again.
	case isAffected == nil && !needsPartial,
		i.isWhole && len(listDropped(before.Units, after.Units, func(unit action.Label) string { return unit.Key })) > 0:
		return i.getBody()
	}
	after.Partial = true
	after.DroppedCounters = listDropped(before.Counters, after.Counters, func(limit action.Amount) string { return limit.Name })
	after.DroppedDevices = listDropped(before.Devices, after.Devices, func(device action.Device) string { return device.Name })
	return after
}

// findUpdatedSlice returns the two records of a slice that before and after both have with different content, or nil.
func findUpdatedSlice(before, after []*sliceRecord) (replaced, updated *sliceRecord) {
	var added []*sliceRecord
	removed := map[string]*sliceRecord{}
	visitDifference(before, after, func(slice *sliceRecord) { removed[slice.name] = slice }, func(slice *sliceRecord) { added = append(added, slice) })
	for _, slice := range added {
		if removed[slice.name] != nil {
			return removed[slice.name], slice
		}
	}
	return nil, nil
}

// listDropped returns the names in before that after lacks. Both are sorted by name.
func listDropped[Value any](before, after []Value, getName func(Value) string) (names []string) {
	for _, value := range before {
		for len(after) > 0 && getName(after[0]) < getName(value) {
			after = after[1:]
		}
		if len(after) == 0 || getName(after[0]) != getName(value) {
			names = append(names, getName(value))
		}
	}
	return names
}

// isPatchable reports whether an unaffected slice adds the same to the bodies of previous and current.
func isPatchable(previous, current *inventory) bool {
	return previous.isUsable && previous.isWhole == current.isWhole && previous.records[0].generation == current.records[0].generation &&
		previous.reusedSetNames == current.reusedSetNames && maps.Equal(previous.setIndex, current.setIndex) && previous.binaryNames.Equal(current.binaryNames)
}

// findAffectedSlices returns the slices in which i differs from previous, and those that are transitively connected to them by
// a device, a UUID or a counter set. It returns nil if only the whole bodies can be compared, or if that is cheaper.
// The result depends on nothing but the slices of both.
func (i *inventory) findAffectedSlices(previous *inventory) map[*sliceRecord]bool {
	if previous == nil || i.deviceCount <= maxUnpatchedDeviceCount || !isPatchable(previous, i) {
		return nil
	}
	if i.index == nil {
		i.index = &sliceIndex{slicesByName: map[string][]*sliceRecord{}}
	}
	i.index.setRecords(i.records)
	var pending []*sliceRecord
	isAffected := map[*sliceRecord]bool{}
	addSlice := func(slice *sliceRecord) {
		if !isAffected[slice] {
			isAffected[slice], pending = true, append(pending, slice)
		}
	}
	visitDifference(previous.records, i.records, addSlice, addSlice)
	for ; len(pending) > 0; pending = pending[1:] {
		if 2*len(isAffected) > len(i.records) {
			return nil
		}
		for name := range pending[0].iterateDeviceNames {
			for _, other := range i.index.slicesByName[name] {
				addSlice(other)
			}
		}
		for _, other := range i.records {
			if i.shareCounterSet(pending[0], other) {
				addSlice(other)
			}
		}
	}
	return isAffected
}

func (i *inventory) shareCounterSet(first, second *sliceRecord) bool {
	return slices.ContainsFunc(first.setNames, func(setName string) bool {
		if _, found := slices.BinarySearch(second.setNames, setName); !found {
			return false
		}
		firstPrefix, _ := i.resolveSet(first, setName)
		secondPrefix, _ := i.resolveSet(second, setName)
		return firstPrefix == secondPrefix
	})
}

func (i *inventory) mergeAffectedSlices(isAffected map[*sliceRecord]bool) *action.PutPool {
	return i.mergeSlices(slices.DeleteFunc(slices.Clone(i.records), func(slice *sliceRecord) bool { return !isAffected[slice] }))
}

// visitDifference visits the records that are only in before, and those that are only in after. Both are sorted by compareSlices.
func visitDifference(before, after []*sliceRecord, visitRemoved, visitAdded func(*sliceRecord)) {
	for len(before)+len(after) > 0 {
		switch {
		case len(before) > 0 && len(after) > 0 && before[0] == after[0]:
			before, after = before[1:], after[1:]
		case len(after) == 0 || len(before) > 0 && compareSlices(before[0], after[0]) <= 0:
			visitRemoved(before[0])
			before = before[1:]
		default:
			visitAdded(after[0])
			after = after[1:]
		}
	}
}

// sliceIndex finds the slices of one pool that list a device name or UUID. The successive inventories of the pool share it.
type sliceIndex struct {
	records      []*sliceRecord
	slicesByName map[string][]*sliceRecord
}

// setRecords indexes exactly records, at the cost of their difference from the former ones.
func (x *sliceIndex) setRecords(records []*sliceRecord) {
	visitDifference(x.records, records, x.removeSlice, x.addSlice)
	x.records = records
}

func (x *sliceIndex) addSlice(slice *sliceRecord) {
	for name := range slice.iterateDeviceNames {
		if listed := x.slicesByName[name]; len(listed) == 0 || listed[len(listed)-1] != slice {
			x.slicesByName[name] = append(listed, slice)
		}
	}
}

func (x *sliceIndex) removeSlice(slice *sliceRecord) {
	for name := range slice.iterateDeviceNames {
		x.slicesByName[name] = slices.DeleteFunc(x.slicesByName[name], func(other *sliceRecord) bool { return other == slice })
		if len(x.slicesByName[name]) == 0 {
			delete(x.slicesByName, name)
		}
	}
}

// iterateDeviceNames yields the name of each device, and its UUID if it has one.
func (s *sliceRecord) iterateDeviceNames(yield func(string) bool) {
	for index := range s.devices {
		if device := &s.devices[index].device; !yield(device.Name) || device.UUID != "" && !yield(device.UUID) {
			return
		}
	}
}
