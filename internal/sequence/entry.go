package sequence

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

const (
	// minRadixSortLength is the length from which a radix sort beats a comparison sort.
	minRadixSortLength = 24
	// maxReusedEntryCount is the largest capacity that an empty buffer keeps.
	maxReusedEntryCount = 1 << 17
)

// entry repeats the version of an action, so that sorting and merging do not read the action's memory.
type entry struct {
	version int64
	action  *action.Action
}

func newEntries(actions []action.Action) []entry {
	entries := make([]entry, len(actions))
	for index := range actions {
		entries[index] = entry{actions[index].Version, &actions[index]}
	}
	return entries
}

func compareEntries(a, b entry) int { return cmp.Compare(a.version, b.version) }

// seekEntries returns the sorted entries from the first one at or above version.
func seekEntries(entries []entry, version int64) []entry {
	index, _ := slices.BinarySearchFunc(entries, entry{version: version}, compareEntries)
	return entries[index:]
}

// resetEntries empties a buffer for reuse. Clearing it lets the garbage collector free the actions.
func resetEntries(entries []entry) []entry {
	if cap(entries) > maxReusedEntryCount {
		return nil
	}
	clear(entries)
	return entries[:0]
}

// sortEntries sorts stably by version. It returns the sorted entries and an empty buffer, in either's memory.
// The versions of one cut span a narrow range, so the radix sort usually takes two passes.
func sortEntries(entries, buffer []entry) (sorted, emptyBuffer []entry) {
	if len(entries) < minRadixSortLength {
		slices.SortStableFunc(entries, compareEntries)
		return entries, buffer
	}
	lowest, highest, isSorted := entries[0].version, entries[0].version, true
	for _, e := range entries {
		isSorted = isSorted && e.version >= highest
		lowest, highest = min(lowest, e.version), max(highest, e.version)
	}
	if isSorted {
		return entries, buffer
	}
	buffer = slices.Grow(buffer, len(entries))[:len(entries)]
	for shift := 0; shift < bits.Len64(uint64(highest-lowest)); shift += 8 {
		var offsets [256]int
		for _, e := range entries {
			offsets[byte((e.version-lowest)>>shift)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, e := range entries {
			offset := &offsets[byte((e.version-lowest)>>shift)]
			buffer[*offset] = e
			*offset++
		}
		entries, buffer = buffer, entries
	}
	return entries, resetEntries(buffer)
}

// mergeEntries merges sorted newer into sorted older. Among equal versions, those of older come first.
func mergeEntries(older, newer []entry) []entry {
	olderCount := len(older)
	merged := slices.Grow(older, len(newer))[:olderCount+len(newer)]
	for olderCount > 0 && len(newer) > 0 {
		target := &merged[olderCount+len(newer)-1]
		if last := newer[len(newer)-1]; last.version >= merged[olderCount-1].version {
			*target, newer = last, newer[:len(newer)-1]
		} else {
			olderCount--
			*target = merged[olderCount]
		}
	}
	copy(merged, newer)
	return merged
}
