// Package wal stores the logs of several Raft groups in one sequence of checksummed segment files, so that one
// fdatasync commits the writes of all groups. docs/internals/formats/log.md describes the bytes.
//
// A Log belongs to the platform.Loop. A change is visible to readers at once, and durable when a later Sync calls
// back. Changes become durable in order, and those made in one loop callback between two calls of Sync do so
// atomically. So after a crash Open returns a state that the Log once had. Damaged files can cost synced changes,
// but never yield wrong data. A failed write is retried until it succeeds.
package wal

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// ErrCompacted reports a read at or below a group's base.
var ErrCompacted = errors.New("the entries are no longer in this node's log")

// Entry is one entry of a group's log.
type Entry struct {
	Index, Term uint64
	// IsMembership marks a membership change. Its data always stays in memory.
	IsMembership bool
	// Data must not be modified.
	Data []byte
}

// HardState is the Raft state of a group.
type HardState struct {
	Term, Vote, Commit uint64
}

// Base describes the entry before a group's first.
type Base struct {
	Index, Term uint64
	// Membership is the group's encoded membership as of Index.
	Membership []byte
}

// Options configures a Log. Every field is required.
type Options struct {
	Directory  string
	GroupCount int
	// SegmentBytes is the size after which a new segment starts.
	SegmentBytes int64
	// CacheBytes limits the data of committed, synced entries in memory. All other entries are always in memory.
	CacheBytes int64
	// AfterSync runs on the writing worker, after recordCount records are durable and before Sync calls back.
	AfterSync func(recordCount uint64) error
}

// Log is the logs of all groups.
type Log struct {
	options Options
	disk    vfs.FS
	clock   platform.Clock
	loop    platform.Loop

	groups   []groupLog
	metadata []byte
	segments []segment
	cache    cache
	damage   error

	writer                                  *segmentWriter
	writeWorker, readWorker, deletionWorker platform.Worker
	mark                                    *syncMark
	isOnlyCopy                              bool
	isDeleting                              bool
	// recordCount is the number of records ever synced, which is also the next record's number.
	recordCount  uint64
	writtenBytes int64
	// next collects changes while current, if not nil, is being written.
	next, current  *batch
	writeStartedAt time.Duration
	writeError     error
	needsSegment   bool
}

// segment is a file, named after the number of its first record.
type segment struct {
	number uint64
	size   int64
}

// Close closes the open segment without syncing. The loop's workers must have stopped.
func (l *Log) Close() error { return errors.Join(l.writer.closeFile(), l.mark.closeFile()) }

// GetDamage describes the damage, other than a torn tail, at which Open stopped reading, or returns nil. The first
// Sync deletes the segments after it.
func (l *Log) GetDamage() error { return l.damage }

// GetRecordCount returns the number of records ever synced.
func (l *Log) GetRecordCount() uint64 { return l.recordCount }

// GetMetadata returns the value of the last SetMetadata, or nil.
func (l *Log) GetMetadata() []byte { return l.metadata }

// SetMetadata replaces the caller's state that belongs to no group.
func (l *Log) SetMetadata(metadata []byte) { l.addRecord(record{kind: kindMetadata, data: metadata}) }

// GetHardState returns the Raft state of group.
func (l *Log) GetHardState(group int) HardState { return l.groups[group].hardState }

// SetHardState replaces the Raft state of group. A change of Commit alone causes no write and goes with the next.
func (l *Log) SetHardState(group int, state HardState) {
	g := &l.groups[group]
	if state.Term != g.hardState.Term || state.Vote != g.hardState.Vote {
		l.addRecord(record{kind: kindHardState, group: group, hardState: state})
	} else if state != g.hardState {
		g.hardState, g.isCommitUnwritten = state, true
	}
}

// Append adds entry to group, after removing the entries from entry.Index on.
func (l *Log) Append(group int, entry Entry) {
	kind := kindEntry
	if entry.IsMembership {
		kind = kindMembershipEntry
	}
	l.addRecord(record{kind: kind, group: group, index: entry.Index, term: entry.Term, data: entry.Data})
}

// Compact removes the entries of group through base.Index. Segments without entries are then deleted, oldest first.
func (l *Log) Compact(group int, base Base) { l.addRecord(newBaseRecord(kindCompact, group, base)) }

// Reset removes all entries of group, which continues after base.
func (l *Log) Reset(group int, base Base) { l.addRecord(newBaseRecord(kindReset, group, base)) }

// GetBase returns the base of group.
func (l *Log) GetBase(group int) Base { return l.groups[group].base }

// GetLastIndex returns the index of the last entry of group, or that of its base.
func (l *Log) GetLastIndex(group int) uint64 { return l.groups[group].getLastIndex() }

// GetTerm returns the term at index, and false unless index is that of an entry or of the base.
func (l *Log) GetTerm(group int, index uint64) (uint64, bool) {
	g := &l.groups[group]
	if slot := g.getSlot(index); slot != nil {
		return slot.term, true
	}
	return g.base.Term, index == g.base.Index
}

// Peek returns an existing entry and the size of its data without reading the disk. Data is nil unless it is cached.
func (l *Log) Peek(group int, index uint64) (Entry, int) {
	slot := l.groups[group].getSlot(index)
	return Entry{Index: index, Term: slot.term, IsMembership: slot.isMembership, Data: l.groups[group].data[index]}, int(slot.size)
}

// GetSize returns the bytes in all segments.
func (l *Log) GetSize() int64 {
	var size int64
	for _, segment := range l.segments {
		size += segment.size
	}
	return size
}

// GetCompactionIndexes returns how far to compact each group in order to delete the segments whose entries are all at
// or below coveredIndexes, except for the newest retainedBytes of those segments.
func (l *Log) GetCompactionIndexes(coveredIndexes []uint64, retainedBytes int64) []uint64 {
	count := l.countCoveredSegments(func(group int) uint64 { return coveredIndexes[group] })
	for count > 0 && retainedBytes >= l.segments[count-1].size {
		count--
		retainedBytes -= l.segments[count].size
	}
	indexes := make([]uint64, len(l.groups))
	for group := range l.groups {
		indexes[group] = l.groups[group].base.Index
		if count > 0 {
			indexes[group] += l.groups[group].countEntriesBefore(l.segments[count].number)
		}
	}
	return indexes
}

// countCoveredSegments counts the oldest segments that hold no entry above getCoveredIndex, never the last segment.
func (l *Log) countCoveredSegments(getCoveredIndex func(group int) uint64) int {
	count := max(len(l.segments)-1, 0)
	for group := range l.groups {
		g := &l.groups[group]
		slot := g.getSlot(max(getCoveredIndex(group), g.base.Index) + 1)
		for slot != nil && slot.isWritten && count > 0 && l.segments[count].number > uint64(slot.segment) {
			count--
		}
	}
	return count
}

func (l *Log) addRecord(r record) {
	l.applyRecord(r)
	l.next.records = append(l.next.records, r)
	l.next.size += int64(len(r.data)) + overheadBytes
}

func (l *Log) applyRecord(r record) {
	if r.kind == kindMetadata {
		l.metadata = r.data
		return
	}
	l.groups[r.group].applyRecord(r)
}
