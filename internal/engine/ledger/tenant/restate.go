package tenant

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// entryDiff holds the buffers of dropUnlistedEntries.
type entryDiff struct {
	before []comparedEntry
	isKept []bool
}

// comparedEntry is a stored entry in a comparison with the restated ones.
type comparedEntry struct {
	entryContent
	handle store.Handle
	age    counter.Holder
	// keptCount is, in the first of a run of equal entries, the number of them that are restated.
	keptCount int
	isKept    bool
}

// entryContent is what makes two entries equal.
type entryContent struct {
	device  string
	amounts amount.Packed
	pool    uint32
	isAdmin bool
}

func getContent(record *store.Record[entryRecord]) entryContent {
	return entryContent{record.Key(), amount.Packed(record.Value()), record.Header.pool, Entry{record}.IsAdmin()}
}

func compareEntryContent(a comparedEntry, b entryContent) int {
	if order := cmp.Or(cmp.Compare(a.device, b.device), cmp.Compare(a.pool, b.pool), cmp.Compare(a.amounts, b.amounts)); order != 0 || a.isAdmin == b.isAdmin {
		return order
	}
	if a.isAdmin {
		return 1
	}
	return -1
}

// dropUnlistedEntries compares a claim's entries with the restated ones as multisets, and removes those that are not
// restated. It returns, for each restated entry, whether the claim has it already.
func (w *Worker) dropUnlistedEntries(source *batch.Operation, entries []action.Entry, pools []uint32) []bool {
	first := w.directory.GetFirstEntry(source.Object)
	before := w.sortEntries(*first)
	w.diff.isKept = w.diff.isKept[:0]
	for index, entry := range entries {
		content := entryContent{entry.Device, w.packer.Pack(entry.Amounts), pools[index], entry.Admin}
		w.diff.isKept = append(w.diff.isKept, keepOldestEqual(before, content))
	}
	*first = 0
	for _, stored := range before {
		if stored.isKept {
			w.shard.entries.Get(stored.handle).Header.next = *first
			*first = stored.handle
		} else {
			w.removeEntry(source, stored.handle)
		}
	}
	clear(before)
	return w.diff.isKept
}

// sortEntries returns the entries of a claim sorted by content, and equal ones from the oldest to the newest.
func (w *Worker) sortEntries(first store.Handle) []comparedEntry {
	sorted := w.diff.before[:0]
	for handle := first; handle != 0; handle = w.shard.entries.Get(handle).Header.next {
		record := w.shard.entries.Get(handle)
		age, _ := Entry{record}.GetHolder(0)
		sorted = append(sorted, comparedEntry{entryContent: getContent(record), handle: handle, age: age})
	}
	slices.SortFunc(sorted, func(a, b comparedEntry) int {
		return cmp.Or(compareEntryContent(a, b.entryContent), counter.CompareHolders(b.age, a.age))
	})
	w.diff.before = sorted
	return sorted
}

// keepOldestEqual marks the oldest entry that equals content and is not kept yet, and reports whether there is one.
func keepOldestEqual(sorted []comparedEntry, content entryContent) bool {
	start, found := slices.BinarySearchFunc(sorted, content, compareEntryContent)
	if !found {
		return false
	}
	index := start + sorted[start].keptCount
	if index == len(sorted) || sorted[index].entryContent != content {
		return false
	}
	sorted[start].keptCount++
	sorted[index].isKept = true
	return true
}
