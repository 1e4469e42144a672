// Package kv is an ordered key-value store whose only durable form is a checkpoint.
//
// The live data is scratch: it has no write-ahead log, and Open replaces it with a checkpoint. A Store is safe for
// concurrent use. A disk error, also one of a background task, makes every later call return that error; the
// caller then closes the store and opens it again. Keys are not empty, and do not start with 0xff.
// Keys and values are immutable once passed in or returned.
//
// Most entries of a large store are sealed: they never change, and are equal on all nodes. A node can start from an
// excerpt of a peer's checkpoint, which leaves those out, and fetch them afterwards. Until then a read of them fails
// with ErrNotFetched.
package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrClosed is returned by every call after Close.
var ErrClosed = errors.New("store is closed")

// Scan reads pages of at most this many entries, or slightly more than this many bytes.
const (
	pageEntryCount = 1024
	pageBytes      = 1 << 20
)

// Options says where a Store keeps its data.
type Options struct {
	// FS holds Directory and the checkpoints. It may be nil if neither is used.
	FS vfs.FS
	// Directory is the scratch directory of the Pebble database; Open deletes its contents. If it is "", the data
	// stays in memory, and the store starts no goroutine. A checkpoint opens only in the mode that wrote it.
	Directory string
	// BlockEntryCount is how many items a user of the store packs into one value. 0 leaves that to the user. All nodes of
	// a cell need the same value, since they fetch each other's entries.
	BlockEntryCount int
	// HasCompressedValues says that most of the written bytes are large, compressed values. It affects only speed and space.
	HasCompressedValues bool
}

// Key is a key or a key prefix.
type Key []byte

// NewPrefix returns the prefix of table in the key space owner, whose name must have no zero byte.
func NewPrefix(owner string, table byte) Key { return append(OwnerPrefix(owner), table) }

// OwnerPrefix returns the common prefix of all tables of owner.
func OwnerPrefix(owner string) Key { return append(Key(owner), 0) }

// WithNumber returns a new key that sorts by number among the keys with prefix k.
func (k Key) WithNumber(number uint64) Key {
	return binary.BigEndian.AppendUint64(slices.Clip(k), number)
}

// PrefixEnd returns the lowest key above all keys with prefix k, which must have a byte below 0xff.
func (k Key) PrefixEnd() Key {
	end := slices.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func (k Key) successor() Key { return append(slices.Clip(k), 0) }

// Entry is a key with its value. In a write, a nil Value deletes the key.
type Entry struct {
	Key   Key
	Value []byte
}

func isLess(a, b Entry) bool { return bytes.Compare(a.Key, b.Key) < 0 }

type backend interface {
	write(entries []Entry) error
	deleteRange(start, end Key) error
	// read returns the first entries in [start, end): at most limit, and at least one if there is one.
	read(start, end Key, limit int) ([]Entry, error)
	freeze() (frozenBackend, error)
	getDiskBytes() int64
	close() error
}

type frozenBackend interface {
	read(start, end Key, limit int) ([]Entry, error)
	writeTo(directory string) error
	release() error
}

// Store is an ordered key-value store.
type Store struct {
	fs              vfs.FS
	blockEntryCount int
	// mutex is held for reading during each call, so that Close waits for running calls.
	mutex   sync.RWMutex
	backend backend
	spans   sealedSpans
}

// GetBlockEntryCount returns Options.BlockEntryCount.
func (s *Store) GetBlockEntryCount() int { return s.blockEntryCount }

func (s *Store) useBackend(operation func(backend) error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.backend == nil {
		return ErrClosed
	}
	return operation(s.backend)
}

// Write applies entries atomically.
func (s *Store) Write(entries ...Entry) error {
	return s.useBackend(func(b backend) error { return b.write(entries) })
}

// DeleteRange deletes the keys in [start, end).
func (s *Store) DeleteRange(start, end Key) error { return s.DeleteSpans(Span{Start: start, End: end}) }

// Span is the keys in [Start, End), or only Start if End is nil.
type Span struct {
	Start Key `json:"start"`
	End   Key `json:"end,omitempty"`
}

// NewPrefixSpan returns the keys that have prefix.
func NewPrefixSpan(prefix Key) Span { return Span{Start: prefix, End: prefix.PrefixEnd()} }

// DeleteSpans deletes the keys in spans, missing ones too. A span without an End must not be sealed.
func (s *Store) DeleteSpans(spans ...Span) error {
	var deletions []Entry
	var ranges []Span
	for _, span := range spans {
		if span.End == nil {
			deletions = append(deletions, Entry{Key: span.Start})
			continue
		}
		s.Unseal(span)
		// Pebble sorts all recent range deletions at each read, so an empty range is not worth one.
		first, err := s.GetFirst(span.Start, span.End)
		if err != nil {
			return err
		}
		if first != nil {
			ranges = append(ranges, span)
		}
	}
	for _, span := range ranges {
		if err := s.useBackend(func(b backend) error { return b.deleteRange(span.Start, span.End) }); err != nil {
			return err
		}
	}
	return s.Write(deletions...)
}

// DeletePrefixes deletes the keys that have one of prefixes.
func (s *Store) DeletePrefixes(prefixes ...Key) (err error) {
	for _, prefix := range prefixes {
		err = errors.Join(err, s.DeleteSpans(NewPrefixSpan(prefix)))
	}
	return err
}

// Err returns the disk error that has stopped the store, if any.
func (s *Store) Err() error { return s.Write() }

// read is backend.read, but never passes over a missing span.
func (s *Store) read(start, end Key, limit int) (entries []Entry, err error) {
	missing, isMissing := s.findMissing(Span{Start: start, End: end})
	if isMissing {
		end = missing.Start
	}
	err = s.useBackend(func(b backend) error {
		entries, err = b.read(start, end, limit)
		return err
	})
	if err == nil && isMissing && len(entries) == 0 {
		return nil, s.newNotFetchedError(missing)
	}
	return entries, err
}

// GetFirst returns the value of the lowest key in [start, end), or nil if there is none.
func (s *Store) GetFirst(start, end Key) ([]byte, error) {
	entries, err := s.read(start, end, 1)
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	return entries[0].Value, nil
}

// Get returns the value of key, or nil if there is none.
func (s *Store) Get(key Key) ([]byte, error) { return s.GetFirst(key, key.successor()) }

// Scan passes the entries in [start, end) to visit, in key order. It holds no lock while visit runs, and may or
// may not observe concurrent writes.
func (s *Store) Scan(start, end Key, visit func(Entry) error) error {
	return scanPages(s.read, Span{Start: start, End: end}, visit)
}

func scanPages(read func(start, end Key, limit int) ([]Entry, error), span Span, visit func(Entry) error) error {
	for start := span.Start; ; {
		page, err := read(start, span.End, pageEntryCount)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, entry := range page {
			if err := visit(entry); err != nil {
				return err
			}
		}
		start = page[len(page)-1].Key.successor()
	}
}

// DiskBytes returns the size of the scratch directory, which is 0 in memory and after Close.
func (s *Store) DiskBytes() (size int64) {
	_ = s.useBackend(func(b backend) error {
		size = b.getDiskBytes()
		return nil
	})
	return size
}

// Close waits for running calls and releases the store. A second call does nothing.
func (s *Store) Close() error {
	s.mutex.Lock()
	closed := s.backend
	s.backend = nil
	s.mutex.Unlock()
	if closed == nil {
		return nil
	}
	return closed.close()
}
