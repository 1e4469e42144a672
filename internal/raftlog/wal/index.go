package wal

import (
	"maps"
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

// slot is the in-memory index item of one entry. A log retains millions, so it takes 32 bytes and has no pointer.
type slot struct {
	term   uint64
	offset int64
	// segment, offset and checksum are a location. 2^32 segments would be over 100 PiB of writes.
	segment, checksum, size uint32
	isMembership, isWritten bool
}

func (s *slot) getLocation() location {
	return location{segment: uint64(s.segment), offset: s.offset, checksum: s.checksum}
}

// groupLog is the state of one group.
type groupLog struct {
	base              Base
	hardState         HardState
	isCommitUnwritten bool
	// firstIndex is the index of the first slot. It differs from base.Index+1 only while Open replays segments whose
	// predecessors were deleted.
	firstIndex uint64
	slots      slotList
	// data has, by index, the data of those slots that is not evicted.
	data map[uint64][]byte
	// evictableIndex is the last entry that was handed to the cache.
	evictableIndex uint64
}

func (g *groupLog) getLastIndex() uint64 { return g.base.Index + g.slots.count }

func (g *groupLog) getSlot(index uint64) *slot {
	if index < g.firstIndex || index-g.firstIndex >= g.slots.count {
		return nil
	}
	return g.slots.get(index - g.firstIndex)
}

func (g *groupLog) applyRecord(r record) {
	switch r.kind {
	case kindEntry, kindMembershipEntry:
		g.addEntry(r)
	case kindHardState:
		g.hardState = r.hardState
	case kindCompact, kindReset:
		g.base = Base{Index: r.index, Term: r.term, Membership: r.data}
		if r.kind == kindReset {
			g.slots, g.firstIndex, g.evictableIndex = slotList{}, r.index+1, r.index
			g.data = nil
		} else if r.index >= g.firstIndex {
			g.slots.removeFirst(min(r.index+1-g.firstIndex, g.slots.count))
			g.firstIndex = r.index + 1
			maps.DeleteFunc(g.data, func(index uint64, _ []byte) bool { return index <= r.index })
		}
	}
}

// addEntry replaces the entries from r.index on. An entry that does not adjoin the others replaces them all.
func (g *groupLog) addEntry(r record) {
	if r.index < g.firstIndex || r.index > g.firstIndex+g.slots.count {
		g.firstIndex = r.index
		g.slots = slotList{}
		g.data = nil
	}
	for index := r.index; index < g.firstIndex+g.slots.count; index++ {
		delete(g.data, index)
	}
	g.slots.replaceFrom(r.index-g.firstIndex, slot{term: r.term, size: uint32(len(r.data)), isMembership: r.kind == kindMembershipEntry})
	if g.data == nil {
		g.data = map[uint64][]byte{}
	}
	if !r.isCorrupt {
		g.data[r.index] = r.data
	}
}

// setLocation records where r was written, unless r is no entry or its entry has been replaced since.
func (g *groupLog) setLocation(r record) {
	if slot := g.getSlot(r.index); r.isEntry() && slot != nil && slot.term == r.term {
		slot.segment, slot.offset, slot.checksum = uint32(r.location.segment), r.location.offset, r.location.checksum
		slot.isWritten = true
	}
}

func (g *groupLog) countEntriesBefore(segment uint64) uint64 {
	return uint64(sort.Search(int(g.slots.count), func(position int) bool {
		found := g.slots.get(uint64(position))
		return !found.isWritten || uint64(found.segment) >= segment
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
			delete(l.groups[item.group].data, item.index)
		}
	}
}
