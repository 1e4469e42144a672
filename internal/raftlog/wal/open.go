package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	segmentSuffix     = ".wal"
	parallelReadCount = 4
)

// GroupCountError reports a log that was written with another Options.GroupCount.
type GroupCountError struct{ Stored, Configured int }

func (e *GroupCountError) Error() string {
	return fmt.Sprintf("it has %d action logs, but %d are configured", e.Stored-1, e.Configured-1)
}

func getSegmentPath(disk vfs.FS, directory string, number uint64) string {
	return disk.PathJoin(directory, fmt.Sprintf("%016x%s", number, segmentSuffix))
}

// Open reads and verifies the segments up to the first invalid frame. It blocks, and changes no file.
// A committed entry with corrupt data stays in the log, and fails each Read.
func Open(environment platform.Platform, options Options) (*Log, error) {
	l := &Log{
		options: options, disk: environment.Disk, clock: environment.Clock, loop: environment.Loop,
		groups:         make([]groupLog, options.GroupCount),
		writer:         &segmentWriter{disk: environment.Disk, directory: options.Directory, paddingBytes: computePaddingBytes(options.SegmentBytes)},
		writeWorker:    environment.Loop.NewWorker("log-write", 1),
		readWorker:     environment.Loop.NewWorker("log-read", 4),
		deletionWorker: environment.Loop.NewWorker("log-delete", 1),
		mark:           &syncMark{disk: environment.Disk, directory: options.Directory},
		next:           &batch{},
		needsSegment:   true,
	}
	numbers, err := l.listSegments()
	if err == nil {
		err = l.replaySegments(numbers)
	}
	if err == nil {
		err = l.checkSyncMark()
	}
	if err != nil {
		return nil, fmt.Errorf("read the log in %s: %w", options.Directory, err)
	}
	l.dropIncompleteGroups()
	// What was read may still be in the page cache only. With this record, the first Sync makes it durable.
	l.SetMetadata(l.metadata)
	return l, nil
}

func (l *Log) listSegments() ([]uint64, error) {
	if err := l.disk.MkdirAll(l.options.Directory, 0o700); err != nil {
		return nil, err
	}
	names, err := l.disk.List(l.options.Directory)
	var numbers []uint64
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, segmentSuffix)
		if number, err := strconv.ParseUint(digits, 16, 64); hasSuffix && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// replaySegments reads and verifies several segments at a time in parallel, and applies them in order.
func (l *Log) replaySegments(numbers []uint64) error {
	var readers [parallelReadCount]segmentReader
	for i, number := range numbers {
		if i%len(readers) == 0 {
			var group sync.WaitGroup
			for j := range min(len(readers), len(numbers)-i) {
				group.Go(func() { readers[j].readSegment(l.disk, l.options.Directory, numbers[i+j]) })
			}
			group.Wait()
		}
		l.recordCount = number
		if err := l.replaySegment(&readers[i%len(readers)], numbers[i+1:]); err != nil {
			return err
		}
		if l.damage != nil {
			l.writer.discardedSegments = numbers[i+1:]
			break
		}
	}
	return nil
}

// replaySegment applies the frames of a segment that precede the first of laterNumbers.
func (l *Log) replaySegment(reader *segmentReader, laterNumbers []uint64) error {
	if reader.err != nil {
		// The error may be transient, so it must not count as damage, after which the segments are deleted.
		return reader.err
	}
	number, isLast := l.recordCount, len(laterNumbers) == 0
	var end int64
	for _, f := range reader.frames {
		// Corrupt entry data in a frame that was synced costs only that entry. In the last frame it is a torn write.
		isTorn := slices.ContainsFunc(f.records, func(r record) bool { return r.isCorrupt }) && !hasHeaderAt(reader.content, f.end)
		if (isLast && isTorn) || (!isLast && l.recordCount == laterNumbers[0]) {
			break
		}
		if f.groupCount != len(l.groups) {
			return &GroupCountError{Stored: f.groupCount, Configured: len(l.groups)}
		}
		for _, r := range f.records {
			l.applyRecord(r)
			l.groups[r.group].setLocation(r)
		}
		l.recordCount, end = l.recordCount+uint64(len(f.records)), f.end
	}
	hasLostState := end == 0 && number > 0 && len(l.segments) == 0
	if hasLostState || (isLast && hasHeaderAfter(reader.content, end)) || (!isLast && l.recordCount != laterNumbers[0]) {
		l.damage = fmt.Errorf("%s has no valid frame at offset %d", reader.path, end)
	}
	if end > 0 {
		l.segments = append(l.segments, segment{number: number, size: int64(len(reader.content))})
		l.writer.unsyncedPath = reader.path
	}
	l.releaseReadBuffer()
	return nil
}

// IsUnreadable reports whether err comes from a bad sector, or from a failed checksum of the file system.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// releaseReadBuffer evicts the committed entries and copies the others, because the reader reuses its buffer.
func (l *Log) releaseReadBuffer() {
	l.evictEntries(0)
	for group := range l.groups {
		g := &l.groups[group]
		for index := max(g.hardState.Commit+1, g.firstIndex); g.getSlot(index) != nil; index++ {
			g.data[index] = bytes.Clone(g.data[index])
		}
	}
}

// dropIncompleteGroups empties each group whose entries Raft cannot use, which counts as damage.
func (l *Log) dropIncompleteGroups() {
	for group := range l.groups {
		if g := &l.groups[group]; !g.isComplete() {
			if l.damage == nil {
				l.damage = fmt.Errorf("%s lacks entries of group %d after index %d", l.options.Directory, group, g.base.Index)
			}
			l.Reset(group, g.base)
			g.hardState.Commit = g.base.Index
		}
	}
}

// isComplete reports whether the entries reach from the base to the commit index, and all later ones have their data.
func (g *groupLog) isComplete() bool {
	if (g.slots.count > 0 && g.firstIndex != g.base.Index+1) || g.hardState.Commit > g.getLastIndex() {
		return false
	}
	for index := max(g.hardState.Commit, g.base.Index) + 1; index <= g.getLastIndex(); index++ {
		if len(g.data[index]) < int(g.getSlot(index).size) {
			return false
		}
	}
	return true
}
