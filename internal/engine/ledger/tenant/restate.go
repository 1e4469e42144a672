package tenant

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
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
	keptCount         int
	isKept, isResized bool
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
	if w.Reporter.Settings.Has(feature.ResizedShares) && slices.Contains(w.diff.isKept, false) {
		w.resizeEntries(source, entries, pools)
	}
	for _, stored := range before {
		if stored.isKept {
			w.shard.entries.Get(stored.handle).Header.next = *first
			*first = stored.handle
		} else if !stored.isResized {
			w.removeEntry(source, stored.handle)
		}
	}
	clear(before)
	return w.diff.isKept
}

// resizeEntries follows the comparison. It pairs each new entry with the oldest dropped one that differs only in its
// amounts, and replaces the record of that one. The entry keeps its origin, so no rule takes it for a new one.
func (w *Worker) resizeEntries(source *batch.Operation, entries []action.Entry, pools []uint32) {
	type holdKey struct {
		pool   uint32
		device string
		flags  uint8
	}
	before, dropped := w.diff.before, map[holdKey][]*comparedEntry{}
	slices.SortFunc(before, func(a, b comparedEntry) int { return counter.CompareHolders(b.age, a.age) })
	for index := range before {
		if stored := &before[index]; !stored.isKept {
			key := holdKey{stored.pool, stored.device, w.shard.entries.Get(stored.handle).Flags}
			dropped[key] = append(dropped[key], stored)
		}
	}
	for index, entry := range entries {
		key := holdKey{pools[index], entry.Device, newEntryFlags(entry.Admin, entry.Exclusive)}
		if w.diff.isKept[index] || len(dropped[key]) == 0 {
			continue
		}
		stored := dropped[key][0]
		dropped[key] = dropped[key][1:]
		stored.isResized, w.diff.isKept[index] = true, true
		ref := w.addEntry(w.shard.entries.Get(stored.handle).Header, key.flags, entry.Device, w.packer.Pack(entry.Amounts))
		w.sendCharge(source, batch.Charge{Kind: batch.StartResize, Target: key.pool, Record: batch.RecordRef{Shard: w.shardIndex, Handle: stored.handle}})
		w.sendCharge(source, batch.Charge{Kind: batch.FinishResize, Target: key.pool, Record: ref})
		w.deleteEntry(stored.handle)
	}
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
