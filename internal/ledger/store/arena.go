package store

import (
	"iter"
	"math"
	"slices"
	"unsafe"
)

const (
	wordBytes = 8
	pageWords = 1024
	maxPages  = (math.MaxUint32 + 1) / pageWords
)

// Handle is the address of a record in an Arena, in words. The zero Handle refers to no record.
type Handle uint32

// Record is a Header, which must not contain pointers, followed in memory by the bytes of a key and a value.
// It must not be copied.
type Record[H any] struct {
	valueLength uint32
	keyLength   uint16
	isLive      bool
	Header      H
}

// Key returns the key. The string aliases the arena: it is valid until the record is reclaimed.
func (r *Record[H]) Key() string { return r.getText()[:r.keyLength] }

// Value returns the value, which aliases the arena as the key does.
func (r *Record[H]) Value() string { return r.getText()[r.keyLength:] }

func (r *Record[H]) getText() string {
	length := int(unsafe.Sizeof(*r)) + int(r.keyLength) + int(r.valueLength)
	return unsafe.String((*byte)(unsafe.Pointer(r)), length)[unsafe.Sizeof(*r):]
}

func (r *Record[H]) countWords() int {
	return (int(unsafe.Sizeof(*r)) + int(r.keyLength) + int(r.valueLength) + wordBytes - 1) / wordBytes
}

// page holds consecutive records. A record that exceeds pageWords is alone in a longer allocation.
type page = [pageWords]uint64

// Arena stores variable-length records in copy-on-write pages.
type Arena[H any] struct {
	// pages[0] is always nil, which reserves the zero Handle.
	pages []*page
	// isShared marks the pages that a frozen view refers to.
	isShared []bool
	// next is the start of the unused words of the newest page, and remainingWords is their count.
	next           Handle
	remainingWords int
	freeByWords    [][]Handle
	freePages      []Handle
	// deleted lists the records for the next Reclaim, and reclaimed those of the last that are not prefetched yet.
	deleted, reclaimed []Handle
	// recentRecordBytes is the size of the newest record. It estimates that of a record that is not in the cache.
	recentRecordBytes uintptr
}

// Get returns a record for reading. The pointer does not observe later calls of Edit.
func (a *Arena[H]) Get(handle Handle) *Record[H] {
	return (*Record[H])(unsafe.Add(unsafe.Pointer(a.pages[handle/pageWords]), handle%pageWords*wordBytes))
}

// Edit returns a record whose Header may be written.
func (a *Arena[H]) Edit(handle Handle) *Record[H] {
	if a.isShared[handle/pageWords] {
		a.copyPage(handle / pageWords)
	}
	return a.Get(handle)
}

func (a *Arena[H]) copyPage(pageIndex Handle) {
	wordCount := max(pageWords, a.Get(pageIndex*pageWords).countWords())
	a.pages[pageIndex] = (*page)(slices.Clone(unsafe.Slice(&a.pages[pageIndex][0], wordCount)))
	a.isShared[pageIndex] = false
}

// Add stores a record with copies of key and value.
func (a *Arena[H]) Add(header H, key, value string) Handle {
	if len(key) > math.MaxUint16 {
		panic("store: key is longer than 65535 bytes")
	}
	prefix := Record[H]{valueLength: uint32(len(value)), keyLength: uint16(len(key)), isLive: true, Header: header}
	wordCount := prefix.countWords()
	a.recentRecordBytes = uintptr(wordCount * wordBytes)
	handle := a.allocate(wordCount)
	record := a.Edit(handle)
	*record = prefix
	text := unsafe.Slice((*byte)(unsafe.Pointer(record)), wordCount*wordBytes)[unsafe.Sizeof(prefix):]
	copy(text[copy(text, key):], value)
	return handle
}

func (a *Arena[H]) allocate(wordCount int) Handle {
	if wordCount < len(a.freeByWords) && len(a.freeByWords[wordCount]) > 0 {
		return Pop(&a.freeByWords[wordCount])
	}
	if wordCount > pageWords {
		return a.addPage(wordCount)
	}
	if wordCount > a.remainingWords {
		a.next, a.remainingWords = a.addPage(pageWords), pageWords
	}
	handle := a.next
	a.next += Handle(wordCount)
	a.remainingWords -= wordCount
	return handle
}

func (a *Arena[H]) addPage(wordCount int) Handle {
	for len(a.freePages) == 0 {
		if len(a.pages) == maxPages {
			panic("store: arena exceeds 32 GiB")
		}
		if len(a.pages) > 0 {
			a.freePages = append(a.freePages, Handle(len(a.pages)))
		}
		a.pages, a.isShared = append(a.pages, nil), append(a.isShared, false)
	}
	pageIndex := Pop(&a.freePages)
	a.pages[pageIndex], a.isShared[pageIndex] = (*page)(make([]uint64, wordCount)), false
	return pageIndex * pageWords
}

// Delete schedules a record for removal. It stays readable until Reclaim.
func (a *Arena[H]) Delete(handle Handle) { a.deleted = append(a.deleted, handle) }

// Reclaim makes the space of the deleted records reusable.
func (a *Arena[H]) Reclaim() {
	for _, handle := range a.deleted {
		wordCount := a.Get(handle).countWords()
		if wordCount > pageWords {
			a.pages[handle/pageWords] = nil
			a.freePages = append(a.freePages, handle/pageWords)
			continue
		}
		a.Edit(handle).isLive = false
		for len(a.freeByWords) <= wordCount {
			a.freeByWords = append(a.freeByWords, nil)
		}
		a.freeByWords[wordCount] = append(a.freeByWords[wordCount], handle)
	}
	a.deleted, a.reclaimed = a.reclaimed[:0], a.deleted
}

// All iterates in address order over the records that have not been reclaimed.
func (a *Arena[H]) All() iter.Seq2[Handle, *Record[H]] {
	return func(yield func(Handle, *Record[H]) bool) {
		lastOffset := pageWords - new(Record[H]).countWords()
		for pageIndex := range a.pages {
			// The unused end of a page is zeroed, so it reads as empty records that are not live.
			for offset := 0; a.pages[pageIndex] != nil && offset <= lastOffset; {
				handle := Handle(pageIndex*pageWords + offset)
				record := a.Get(handle)
				if record.isLive && !yield(handle, record) {
					return
				}
				offset += record.countWords()
			}
		}
	}
}

// Freeze returns a read-only view that shares the arena's pages. The arena copies a page before it next writes it.
func (a *Arena[H]) Freeze() Arena[H] {
	for pageIndex := range a.isShared {
		a.isShared[pageIndex] = true
	}
	return Arena[H]{pages: slices.Clone(a.pages)}
}

// Pop removes and returns the last element of a non-empty stack.
func Pop[T any](stack *[]T) T {
	last := len(*stack) - 1
	element := (*stack)[last]
	*stack = (*stack)[:last]
	return element
}
