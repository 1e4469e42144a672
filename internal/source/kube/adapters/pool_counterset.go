package adapters

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// setResolver returns the prefix of the counters of the set that slice calls setName. It is "set", or "slice/set"
// if several slices each define a set of that name, as Kubernetes 1.34 permits. The shorter form is preferred,
// because a restarted driver generates new slice names.
type setResolver func(slice *sliceRecord, setName string) (prefix string, isDefined bool)

func resolveLocalSet(slice *sliceRecord, setName string, isReused bool) (prefix string, isDefined bool) {
	isDefined = slice.definesSet(setName)
	if isReused {
		return slice.name + "/" + setName, isDefined
	}
	return setName, isDefined
}

// counterSetIndex maps the name of a counter set to the number of slices of a whole pool that define it.
type counterSetIndex map[string]int

func indexCounterSets(generation []*sliceRecord) counterSetIndex {
	index := counterSetIndex{}
	for _, slice := range generation {
		for _, set := range slice.counterSets {
			index[set.setName]++
		}
	}
	return index
}

// resolveSet is the setResolver of a whole pool.
func (index counterSetIndex) resolveSet(slice *sliceRecord, setName string) (prefix string, isDefined bool) {
	prefix, isDefined = resolveLocalSet(slice, setName, index[setName] > 1)
	return prefix, isDefined || index[setName] == 1
}

// Filter is a Bloom filter of the counter set names that a driver has ever defined in two slices of one pool, which
// the slices of an incomplete pool need not show. It has a fixed size so that it
// fits in the agent's cursor. A false positive gives a set both prefixes, each with the same limits.
type Filter uint64

func newFilterBits(driver, setName string) Filter {
	hash := xxh3.HashString(driver + "/" + setName)
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f Filter) containsName(driver, setName string) bool {
	return newFilterBits(driver, setName)&^f == 0
}

// resolveSet is the setResolver of an incomplete pool. It knows no set of another slice: that is the layout of
// Kubernetes 1.35, which does not allocate from an incomplete pool.
func (f Filter) resolveSet(slice *sliceRecord, setName string) (prefix string, isDefined bool) {
	return resolveLocalSet(slice, setName, f.containsName(slice.driver, setName))
}

// findReusedSetNames returns the set names that two slices of one generation both define, for different devices.
func findReusedSetNames(records []*sliceRecord) (reused Filter) {
	type definition struct {
		setName    string
		generation int64
	}
	firstSlices := map[definition]*sliceRecord{}
	for _, slice := range records {
		for _, set := range slice.counterSets {
			key := definition{set.setName, slice.generation}
			switch first := firstSlices[key]; {
			case first == nil:
				firstSlices[key] = slice
			// A driver with a stale cache can create one slice twice.
			case !slices.EqualFunc(first.devices, slice.devices, func(a, b deviceRecord) bool { return a.device.Name == b.device.Name }):
				reused |= newFilterBits(slice.driver, set.setName)
			}
		}
	}
	return reused
}
