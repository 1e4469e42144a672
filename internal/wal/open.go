package wal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/platform"
)

const segmentSuffix = ".wal"

func getSegmentPath(disk vfs.FS, directory string, number uint64) string {
	return disk.PathJoin(directory, fmt.Sprintf("%016x%s", number, segmentSuffix))
}

// Open reads and verifies the segments up to the first invalid frame. It blocks, and changes no file.
// A committed entry with corrupt data stays in the log, and fails each Read.
func Open(environment platform.Platform, options Options) (*Log, error) {
	l := &Log{
		options: options, disk: environment.Disk, clock: environment.Clock, loop: environment.Loop,
		groups:         make([]groupLog, options.GroupCount),
		writer:         &segmentWriter{disk: environment.Disk, directory: options.Directory},
		writeWorker:    environment.Loop.NewWorker("log-write", 1),
		readWorker:     environment.Loop.NewWorker("log-read", 4),
		deletionWorker: environment.Loop.NewWorker("log-delete", 1),
		next:           &batch{},
		needsSegment:   true,
	}
	numbers, err := l.listSegments()
	if err == nil {
		err = l.replaySegments(numbers)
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

func (l *Log) replaySegments(numbers []uint64) error {
	for i, number := range numbers {
		l.recordCount = number
		if err := l.replaySegment(number, numbers[i+1:]); err != nil {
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
func (l *Log) replaySegment(number uint64, laterNumbers []uint64) error {
	path := getSegmentPath(l.disk, l.options.Directory, number)
	content, err := platform.ReadFile(l.disk, path)
	if err != nil {
		return err
	}
	isLast := len(laterNumbers) == 0
	var offset int64
	for isLast || l.recordCount != laterNumbers[0] {
		f, end, err := decodeFrame(content, number, offset)
		// Corrupt entry data in a frame that was synced costs only that entry. In the last frame it is a torn write.
		isTorn := isLast && slices.ContainsFunc(f.records, func(r record) bool { return r.isCorrupt }) && !hasHeaderAt(content, end)
		if isTorn || errors.Is(err, errInvalidFrame) || (err == nil && f.firstRecord != l.recordCount) {
			hasLostState := offset == 0 && number > 0 && len(l.segments) == 0
			if !isLast || hasLostState || hasHeaderAfter(content, offset) {
				l.damage = fmt.Errorf("%s has no valid frame at offset %d", path, offset)
			}
			break
		}
		if err != nil {
			return err
		}
		if f.groupCount != len(l.groups) {
			return fmt.Errorf("it has %d tenant logs, but %d are configured", f.groupCount-1, len(l.groups)-1)
		}
		for _, r := range f.records {
			l.applyRecord(r)
			l.groups[r.group].setLocation(r)
		}
		l.recordCount += uint64(len(f.records))
		offset = end
	}
	if offset > 0 {
		l.segments = append(l.segments, segment{number: number, size: int64(len(content))})
		l.writer.unsyncedPath = path
	}
	l.evictEntries()
	return nil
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
	if (len(g.slots) > 0 && g.firstIndex != g.base.Index+1) || g.hardState.Commit > g.getLastIndex() {
		return false
	}
	uncommitted := g.slots[max(g.hardState.Commit, g.base.Index)-g.base.Index:]
	return !slices.ContainsFunc(uncommitted, func(s slot) bool { return len(s.data) < int(s.size) })
}
