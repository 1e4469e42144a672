package adapters

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
)

// inventory is what the stored slices of one pool define: their newest generation if it is whole. Otherwise each device
// and counter set is that of the newest slice that defines it, because Kubernetes 1.34 allocates from an incomplete pool.
type inventory struct {
	poolName string
	// records is sorted from the newest generation to the oldest.
	records []*sliceRecord
	// isWhole reports that the newest generation has all its slices.
	isWhole        bool
	reusedSetNames Filter
	// setIndex is nil unless isWhole is set.
	setIndex counterSetIndex
	// deviceCount and binaryNames are the sum and the union over records.
	deviceCount int
	binaryNames sets.Set[string]
	// isUsable reports that the pool is not empty, and that getBody does not return nil.
	isUsable bool
	// body and index are caches.
	body  *action.PutPool
	index *sliceIndex
}

// getBody returns the merge of all slices.
func (i *inventory) getBody() *action.PutPool {
	if i.body == nil {
		i.body = i.mergeSlices(i.records)
	}
	return i.body
}

// BuildBody implements BodySource.
func (i *inventory) BuildBody() action.Body { return i.getBody() }

func compareSlices(a, b *sliceRecord) int {
	if a.generation != b.generation {
		return cmp.Compare(b.generation, a.generation)
	}
	return strings.Compare(a.name, b.name)
}

// selectInventory returns the inventory of a pool before continueFrom.
func selectInventory(poolName string, records []*sliceRecord, reusedSetNames Filter) *inventory {
	selected := &inventory{poolName: poolName, reusedSetNames: reusedSetNames, binaryNames: sets.New[string]()}
	selected.records = slices.SortedFunc(slices.Values(records), compareSlices)
	if generation := selectWholeGeneration(selected.records); len(generation) > 0 {
		selected.records, selected.isWhole, selected.setIndex = generation, true, indexCounterSets(generation)
	}
	for _, slice := range selected.records {
		selected.deviceCount += len(slice.devices)
		maps.Copy(selected.binaryNames, slice.binaryNames)
	}
	return selected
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

// isEmpty reports whether the pool is incomplete and has no device.
func (i *inventory) isEmpty() bool {
	return !i.isWhole && i.deviceCount == 0
}

// resolveSet is the setResolver of the pool.
func (i *inventory) resolveSet(slice *sliceRecord, setName string) (prefix string, isDefined bool) {
	if i.isWhole {
		return i.setIndex.resolveSet(slice, setName)
	}
	return i.reusedSetNames.resolveSet(slice, setName)
}

// reusesSetName reports whether the name of some counter contains that of its slice.
func (i *inventory) reusesSetName() bool {
	for _, slice := range i.records {
		for _, set := range slice.counterSets {
			if prefix, _ := i.resolveSet(slice, set.setName); prefix != set.setName {
				return true
			}
		}
	}
	return false
}
