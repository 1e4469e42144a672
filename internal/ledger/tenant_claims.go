package ledger

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// allocateClaim makes entries, whose pools have the indexes pools, the entries of a claim.
func (t *tenantLedger) allocateClaim(source *operation, entries []action.Entry, pools []uint32) {
	var isKept []bool
	if *t.getRecordHandle(claimKind, source) != 0 {
		isKept = t.dropUnlistedEntries(source, entries, pools)
	}
	var newAdminEntry *action.Entry
	for index := range entries {
		if isKept != nil && isKept[index] {
			continue
		}
		entry := &entries[index]
		header := entryRecord{version: t.getAction().Version, ordinal: source.ordinal + uint32(index), pool: pools[index], isAdmin: entry.Admin}
		ref := t.addEntry(source, header, entry.Device, t.packer.pack(entry.Amounts))
		t.sendCharge(source, charge{kind: action.KindAllocate, target: header.pool, record: ref})
		if entry.Admin {
			newAdminEntry = entry
		}
	}
	if newAdminEntry != nil && source.tenant != noTenant {
		t.report(t.newAdminCondition(source.object), cause{change: "granted admin access to " + newAdminEntry.Pool + " " + newAdminEntry.Device})
	}
}

// addEntry stores an entry at the start of its claim's list.
func (t *tenantLedger) addEntry(source *operation, header entryRecord, deviceName string, amounts packedAmounts) recordRef {
	first := t.getRecordHandle(claimKind, source)
	header.claim, header.next = source.object, *first
	*first = t.entries.Add(header, deviceName, string(amounts))
	return recordRef{t.shard, *first}
}

func (t *tenantLedger) releaseClaim(source *operation) {
	first := t.getRecordHandle(claimKind, source)
	for handle := *first; handle != 0; handle = t.entries.Get(handle).Header.next {
		t.removeEntry(source, handle)
	}
	*first = 0
}

func (t *tenantLedger) removeEntry(source *operation, handle store.Handle) {
	poolIndex := t.entries.Get(handle).Header.pool
	t.sendCharge(source, charge{kind: action.KindRelease, target: poolIndex, record: recordRef{t.shard, handle}})
	t.entries.Delete(handle)
}

// entryDiff holds the buffers of dropUnlistedEntries.
type entryDiff struct {
	before []comparedEntry
	isKept []bool
}

// comparedEntry is a stored entry in a comparison with the restated ones.
type comparedEntry struct {
	entryContent
	handle store.Handle
	age    holder
	// keptCount is, in the first of a run of equal entries, the number of them that are restated.
	keptCount int
	isKept    bool
}

// entryContent is what makes two entries equal.
type entryContent struct {
	pool    uint32
	state   entryState
	device  string
	amounts packedAmounts
}

func newEntryContent(poolIndex uint32, isAdmin bool, deviceName string, amounts packedAmounts) entryContent {
	content := entryContent{pool: poolIndex, device: deviceName, amounts: amounts}
	if isAdmin {
		content.state = entryAdmin
	}
	return content
}

func compareEntryContent(a comparedEntry, b entryContent) int {
	return cmp.Or(cmp.Compare(a.device, b.device), cmp.Compare(a.pool, b.pool), cmp.Compare(a.state, b.state), cmp.Compare(a.amounts, b.amounts))
}

// dropUnlistedEntries compares a claim's entries with the restated ones as multisets, and removes those that are not
// restated. It returns, for each restated entry, whether the claim has it already.
func (t *tenantLedger) dropUnlistedEntries(source *operation, entries []action.Entry, pools []uint32) []bool {
	first := t.getRecordHandle(claimKind, source)
	before := t.sortEntries(*first)
	t.diff.isKept = t.diff.isKept[:0]
	for index, entry := range entries {
		content := newEntryContent(pools[index], entry.Admin, entry.Device, t.packer.pack(entry.Amounts))
		t.diff.isKept = append(t.diff.isKept, keepOldestEqual(before, content))
	}
	*first = 0
	isReported := false
	for _, stored := range before {
		if stored.isKept {
			t.entries.Get(stored.handle).Header.next = *first
			*first = stored.handle
			continue
		}
		if t.removeEntry(source, stored.handle); source.isListed && !isReported {
			t.reportDroppedEntry(source.object, stored.device)
			isReported = true
		}
	}
	clear(before)
	return t.diff.isKept
}

// sortEntries returns the entries of a claim sorted by content, and equal ones from the oldest to the newest.
func (t *tenantLedger) sortEntries(first store.Handle) []comparedEntry {
	sorted := t.diff.before[:0]
	for handle := first; handle != 0; {
		record := t.entries.Get(handle)
		age, amounts := t.getEntryHolder(recordRef{t.shard, handle}, 0)
		content := newEntryContent(record.Header.pool, record.Header.isAdmin, record.Key(), amounts)
		sorted, handle = append(sorted, comparedEntry{entryContent: content, handle: handle, age: age}), record.Header.next
	}
	slices.SortFunc(sorted, func(a, b comparedEntry) int {
		return cmp.Or(compareEntryContent(a, b.entryContent), compareHolders(b.age, a.age))
	})
	t.diff.before = sorted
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
