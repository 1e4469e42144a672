package kv

import (
	"bytes"
	"errors"
	"slices"
	"sync"
)

// ErrNotFetched reports a read of sealed entries that the store has yet to get from a peer.
var ErrNotFetched = errors.New("this node is still fetching that history from its peers")

// AllKeys is the span of every key.
var AllKeys = Span{Start: Key{0}, End: Key{0xff}}

// NotFetchedError is the ErrNotFetched of one read.
type NotFetchedError struct {
	// Span is missing, and starts at the first key that the read needs.
	Span Span
	// IsLost says that every peer lacks that key too.
	IsLost bool
}

func (e *NotFetchedError) Error() string {
	if e.IsLost {
		return "no node of the cell has that history, because every disk that had it was replaced"
	}
	return ErrNotFetched.Error()
}

// IsLost reports whether err is a NotFetchedError whose entries no peer can deliver.
func IsLost(err error) bool {
	if err == nil {
		return false
	}
	notFetched, isNotFetched := errors.AsType[*NotFetchedError](err)
	return isNotFetched && notFetched.IsLost
}

// Unwrap returns ErrNotFetched.
func (e *NotFetchedError) Unwrap() error { return ErrNotFetched }

// sealedSpans says which entries of a store are sealed, and which of those it lacks.
//
// Invariants: missing is a part of sealed, and never grows once the store is open. Each key that is sealed and not
// missing has the value, or the lack of one, that it had when it was sealed.
type sealedSpans struct {
	// changeMutex is held for writing while entries are unsealed or filled in, and for reading while they are
	// copied. It is held during disk I/O.
	changeMutex sync.RWMutex
	// mutex guards the following fields. It is never held during disk I/O.
	mutex           sync.Mutex
	sealed, missing spanSet
	// lost has the spans of MarkLost. It is not stored, and only its missing keys count.
	lost spanSet
}

func (s *sealedSpans) remove(span Span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sealed.remove(span)
	s.missing.remove(span)
}

// Seal declares that the entries in span, which are all written, change no more until they are deleted, and that any
// node that seals one of its keys with the same Tag has the same entry there. An excerpt leaves them out.
func (s *Store) Seal(span SealedSpan) {
	s.spans.mutex.Lock()
	defer s.spans.mutex.Unlock()
	s.spans.sealed.add(span)
}

// Unseal must precede a change to the entries in span. Those that are missing count as deleted.
func (s *Store) Unseal(span Span) {
	s.spans.changeMutex.Lock()
	defer s.spans.changeMutex.Unlock()
	s.spans.remove(span)
}

// ListMissing returns the parts of span that the store lacks, in key order. It does no I/O.
func (s *Store) ListMissing(span Span) []SealedSpan {
	s.spans.mutex.Lock()
	defer s.spans.mutex.Unlock()
	return s.spans.missing.intersect(span)
}

// CheckFetched returns a NotFetchedError if the store lacks a part of span. It does no I/O.
func (s *Store) CheckFetched(span Span) error {
	if missing, found := s.findMissing(span); found {
		return s.newNotFetchedError(missing)
	}
	return nil
}

// MarkLost records that every peer lacks span too. Its entries stay missing, and Fill still takes them.
func (s *Store) MarkLost(span Span) {
	s.spans.mutex.Lock()
	defer s.spans.mutex.Unlock()
	s.spans.lost.add(SealedSpan{Span: span})
}

// HasFetchableSpans reports whether the store lacks entries that are not marked as lost. It does no I/O.
func (s *Store) HasFetchableSpans() bool {
	s.spans.mutex.Lock()
	defer s.spans.mutex.Unlock()
	return len(s.spans.missing.subtract(s.spans.lost)) > 0
}

func (s *Store) newNotFetchedError(missing Span) *NotFetchedError {
	s.spans.mutex.Lock()
	defer s.spans.mutex.Unlock()
	first, end := s.spans.lost.findOverlap(Span{Start: missing.Start, End: missing.Start.successor()})
	return &NotFetchedError{Span: missing, IsLost: first < end}
}

// findMissing returns the first missing span that overlaps span, from span.Start on.
func (s *Store) findMissing(span Span) (Span, bool) {
	s.spans.mutex.Lock()
	defer s.spans.mutex.Unlock()
	first, end := s.spans.missing.findOverlap(span)
	if first == end {
		return Span{}, false
	}
	return s.spans.missing[first].Intersect(Span{Start: span.Start, End: AllKeys.End})
}

// ReadSealed passes visit the entries of the first part of requested that the store has, and returns that part. It
// ends the part once the entries exceed maxBytes. If the store has no part, found is false.
func (s *Store) ReadSealed(requested SealedSpan, maxBytes int, visit func(Entry)) (part Span, found bool, err error) {
	// A read blocks writers while a checkpoint is being written, so its pages are short.
	const sealedPageEntryCount = 64
	s.spans.changeMutex.RLock()
	defer s.spans.changeMutex.RUnlock()
	s.spans.mutex.Lock()
	available := s.spans.sealed.selectEqual(requested).subtract(s.spans.missing.intersect(requested.Span))
	s.spans.mutex.Unlock()
	if len(available) == 0 {
		return Span{}, false, nil
	}
	part = available[0].Span
	for start, size := part.Start, 0; ; {
		page, err := s.read(start, part.End, sealedPageEntryCount)
		if err != nil || len(page) == 0 {
			return part, err == nil, err
		}
		for _, entry := range page {
			visit(entry)
			start = entry.Key.successor()
			if size += len(entry.Key) + len(entry.Value); size >= maxBytes {
				return Span{Start: part.Start, End: start}, true, nil
			}
		}
	}
}

// Fill takes what ReadSealed of another store has returned for a span of ListMissing. It ignores the keys that have
// been deleted or filled in since.
func (s *Store) Fill(part Span, entries []Entry) error {
	s.spans.changeMutex.Lock()
	defer s.spans.changeMutex.Unlock()
	missing := s.ListMissing(part)
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool {
		return !slices.ContainsFunc(missing, func(span SealedSpan) bool {
			return bytes.Compare(span.Start, entry.Key) <= 0 && bytes.Compare(entry.Key, span.End) < 0
		})
	})
	if err := s.Write(entries...); err != nil {
		return err
	}
	s.spans.mutex.Lock()
	defer s.spans.mutex.Unlock()
	s.spans.missing.remove(part)
	return nil
}
