package wal

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DamageError reports a committed entry that is corrupt or unreadable on disk.
type DamageError struct {
	Index uint64
	Path  string
	Cause error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("entry %d in %s is damaged: %v", e.Index, e.Path, e.Cause)
}

// cacheMiss is an entry whose data has to be read from disk.
type cacheMiss struct {
	location
	resultIndex int
	size        int
}

// Read passes done the entries of group from first to last inclusive, which must not exceed the last index: at least
// one, and more up to maxBytes. The error can be ErrCompacted or a *DamageError. done runs later, on the loop.
func (l *Log) Read(group int, first, last uint64, maxBytes int64, done func([]Entry, error)) {
	g := &l.groups[group]
	if first <= g.base.Index {
		l.loop.Post(func() { done(nil, ErrCompacted) })
		return
	}
	var entries []Entry
	var misses []cacheMiss
	for index := first; index <= last; index++ {
		entry, size := l.Peek(group, index)
		maxBytes -= int64(size)
		if maxBytes < 0 && index > first {
			break
		}
		if len(entry.Data) < size {
			misses = append(misses, cacheMiss{location: g.getSlot(index).getLocation(), resultIndex: len(entries), size: size})
		}
		entries = append(entries, entry)
	}
	if len(misses) == 0 {
		l.loop.Post(func() { done(entries, nil) })
		return
	}
	var err error
	l.readWorker.Submit(func() { err = l.readMisses(misses, entries) }, func() {
		switch {
		case err == nil:
			done(entries, nil)
		case first <= g.base.Index: // The segment may have been deleted during the read.
			done(nil, ErrCompacted)
		default:
			done(nil, err)
		}
	})
}

func (l *Log) readMisses(misses []cacheMiss, entries []Entry) error {
	for len(misses) > 0 {
		count := 1
		for count < len(misses) && misses[count].segment == misses[0].segment {
			count++
		}
		path := getSegmentPath(l.disk, l.options.Directory, misses[0].segment)
		if err := readSegmentEntries(l.disk, path, misses[:count], entries); err != nil {
			return err
		}
		misses = misses[count:]
	}
	return nil
}

func readSegmentEntries(disk vfs.FS, path string, misses []cacheMiss, entries []Entry) error {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &DamageError{Index: entries[misses[len(misses)-1].resultIndex].Index, Path: path, Cause: err}
	}
	if err != nil {
		return err
	}
	defer file.Close()
	for _, miss := range misses {
		entry := &entries[miss.resultIndex]
		entry.Data = make([]byte, miss.size)
		if count, err := file.ReadAt(entry.Data, miss.offset); count < miss.size {
			return &DamageError{Index: entry.Index, Path: path, Cause: err}
		}
		if computeChecksum(entry.Data) != miss.checksum {
			return &DamageError{Index: entry.Index, Path: path, Cause: errors.New("checksum mismatch")}
		}
	}
	return nil
}
