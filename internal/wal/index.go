package wal

import (
	"slices"
	"sort"
)

// overheadBytes is charged for each record or callback, so that byte limits also bound their number.
const overheadBytes = 128

// location says where a record's data is on disk.
type location struct {
	segment  uint64
	offset   int64
	checksum uint32
}

// slot is the in-memory index item of one entry.
type slot struct {
	location
	term                    uint64
	size                    uint32
	isMembership, isWritten bool
	// data is nil once it has been evicted.
	data []byte
}

// groupLog is the state of one group.
type groupLog struct {
	base              Base
	hardState         HardState
	isCommitUnwritten bool
	// firstIndex is the index of slots[0]. It differs from base.Index+1 only while Open replays segments whose
	// predecessors were deleted.
	firstIndex uint64
	slots      []slot
	// evictableIndex is the last entry that was handed to the cache.
	evictableIndex uint64
}

func (g *groupLog) getLastIndex() uint64 { return g.base.Index + uint64(len(g.slots)) }

func (g *groupLog) getSlot(index uint64) *slot {
	if index < g.firstIndex || index-g.firstIndex >= uint64(len(g.slots)) {
		return nil
	}
	return &g.slots[index-g.firstIndex]
}

func (g *groupLog) applyRecord(r record) {
	switch r.kind {
	case kindEntry, kindMembershipEntry:
		if r.index < g.firstIndex || r.index > g.firstIndex+uint64(len(g.slots)) {
			g.firstIndex = r.index
		}
		added := slot{term: r.term, size: uint32(len(r.data)), isMembership: r.kind == kindMembershipEntry, data: r.data}
		if r.isCorrupt {
			added.data = nil
		}
		g.slots = append(g.slots[:r.index-g.firstIndex], added)
	case kindHardState:
		g.hardState = r.hardState
	case kindCompact, kindReset:
		g.base = Base{Index: r.index, Term: r.term, Membership: r.data}
		if r.kind == kindReset {
			g.slots, g.firstIndex, g.evictableIndex = nil, r.index+1, r.index
		} else if r.index >= g.firstIndex {
			removedCount := min(r.index+1-g.firstIndex, uint64(len(g.slots)))
			g.slots, g.firstIndex = slices.Clone(g.slots[removedCount:]), r.index+1
		}
	}
}

// setLocation records where r was written, unless r is no entry or its entry has been replaced since.
func (g *groupLog) setLocation(r record) {
	if slot := g.getSlot(r.index); r.isEntry() && slot != nil && slot.term == r.term {
		slot.location, slot.isWritten = r.location, true
	}
}

func (g *groupLog) countEntriesBefore(segment uint64) uint64 {
	return uint64(sort.Search(len(g.slots), func(i int) bool {
		return !g.slots[i].isWritten || g.slots[i].segment >= segment
	}))
}

// cache is the FIFO of the entries whose data is in memory but may be evicted.
type cache struct {
	items []cacheItem
	size  int64
}

type cacheItem struct {
	group int
	index uint64
	size  int64
}

// evictEntries hands the newly committed and synced entries to the cache, and shrinks that to maxBytes.
// Uncommitted entries stay in memory, so a failed read only ever concerns an entry that a majority has.
func (l *Log) evictEntries(maxBytes int64) {
	for group := range l.groups {
		g := &l.groups[group]
		for index := max(g.evictableIndex+1, g.firstIndex); index <= g.hardState.Commit; index++ {
			slot := g.getSlot(index)
			if slot == nil || !slot.isWritten {
				break
			}
			item := cacheItem{group: group, index: index, size: int64(slot.size) + overheadBytes}
			l.cache.items = append(l.cache.items, item)
			l.cache.size += item.size
			g.evictableIndex = index
		}
	}
	for l.cache.size > maxBytes {
		item := l.cache.items[0]
		l.cache.items = l.cache.items[1:]
		l.cache.size -= item.size
		if slot := l.groups[item.group].getSlot(item.index); slot != nil && slot.isWritten && !slot.isMembership {
			slot.data = nil
		}
	}
}
