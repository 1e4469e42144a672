package store

import (
	"iter"
	"math"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

const (
	wordBytes = 4
	pageWords = 8192
	// The first pages are shorter, so that a small arena stays small. Their length starts at minPageWords, and doubles
	// after every pagesPerDoubling.
	minPageWords     = 128
	pagesPerDoubling = 12
	maxPages         = (math.MaxUint32 + 1) / pageWords
)

// Handle is the address of a record in an Arena, in words. The zero Handle refers to no record.
type Handle uint32

// page is the first word of consecutive records. A record that exceeds pageWords is alone in a longer allocation.
type page = uint32

// extent is the space of one record.
type extent struct {
	handle    Handle
	wordCount uint32
}

type deletion struct {
	extent
	generation uint8
}

// Arena stores variable-length records, which never move.
type Arena[H any] struct {
	// Heap has the pages. It must be set before the first Add.
	Heap *offheap.Heap
	// BeforeGrowth, unless it is nil, is called before Add changes what Get reads for an existing record.
	BeforeGrowth func()
	// The padding keeps pages, which other cores read, out of the cache lines that Add and Delete write.
	_ cpu.CacheLinePad
	// pages[0] is always nil, which reserves the zero Handle.
	pages []*page
	_     cpu.CacheLinePad
	// highestPage is the highest index that a page has had. Later elements of pages are nil.
	highestPage int
	// next is the start of the unused words of the newest page, and remainingWords is their count.
	next           Handle
	remainingWords int
	freeByWords    [][]Handle
	freePages      []Handle
	// unallocated lists the missing ends of the short pages.
	unallocated []extent
	// deleted lists the records for the next Reclaim.
	deleted []deletion
	// generation is the number of calls of Freeze since the generations were last reset.
	generation uint8
	// retained lists the reclaimed records that a View may still read.
	retained []extent
	// recentRecordBytes is the size of the newest record. It estimates that of a record that is not in the cache.
	recentRecordBytes uintptr
	// liveWords is the size of the records that have been added and not deleted.
	liveWords int64
}

// CountBytes returns the size of the records that have been added and not deleted.
func (a *Arena[H]) CountBytes() int64 { return a.liveWords * wordBytes }

// Get returns a record. The caller must not write a field of its Header that the reader of a View reads.
func (a *Arena[H]) Get(handle Handle) *Record[H] {
	return (*Record[H])(unsafe.Add(unsafe.Pointer(a.pages[handle/pageWords]), handle%pageWords*wordBytes))
}

// Add stores a record with copies of key and value.
func (a *Arena[H]) Add(header H, key, value string) Handle {
	if len(key) > math.MaxUint16 {
		panic("store: key is longer than 65535 bytes")
	}
	wordCount := countRecordWords[H](len(key), len(value))
	a.recentRecordBytes = min(uintptr(wordCount*wordBytes), maxPrefetchBytes)
	a.liveWords += int64(wordCount)
	handle := a.allocate(wordCount)
	record := a.Get(handle)
	*record = Record[H]{generation: a.generation, Header: header}
	record.setText(key, value, wordCount)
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
		if a.remainingWords > 0 {
			a.freeExtent(extent{a.next, uint32(a.remainingWords)})
		}
		a.remainingWords = min(max(wordCount, minPageWords<<min(a.highestPage/pagesPerDoubling, bits.Len(pageWords))), pageWords)
		a.next = a.addPage(a.remainingWords)
		if a.remainingWords < pageWords {
			a.unallocated = append(a.unallocated, extent{a.next + Handle(a.remainingWords), uint32(pageWords - a.remainingWords)})
		}
	}
	handle := a.next
	a.next += Handle(wordCount)
	a.remainingWords -= wordCount
	return handle
}

func (a *Arena[H]) addPage(wordCount int) Handle {
	if len(a.freePages) == 0 {
		a.highestPage++
		if a.highestPage == maxPages {
			panic("store: arena exceeds 16 GiB")
		}
		if a.highestPage >= len(a.pages) {
			if a.BeforeGrowth != nil {
				a.BeforeGrowth()
			}
			a.pages = append(a.pages, make([]*page, a.highestPage+1)...)
		}
		a.freePages = append(a.freePages, Handle(a.highestPage))
	}
	pageIndex := Pop(&a.freePages)
	a.pages[pageIndex] = offheap.NewArray[page](a.Heap, wordCount)
	return pageIndex * pageWords
}

// Delete schedules a record for removal. It stays readable until Reclaim.
func (a *Arena[H]) Delete(handle Handle) {
	record := a.Get(handle)
	wordCount := record.countWords()
	a.liveWords -= int64(wordCount)
	a.deleted = append(a.deleted, deletion{extent{handle, uint32(wordCount)}, record.generation})
}

// Reclaim makes the space of the deleted records reusable. If hasViews is set, the records from before the newest
// Freeze keep their space until a call without it.
func (a *Arena[H]) Reclaim(hasViews bool) {
	for _, deleted := range a.deleted {
		if hasViews && deleted.generation != a.generation {
			a.retained = append(a.retained, deleted.extent)
		} else {
			a.freeExtent(deleted.extent)
		}
	}
	Truncate(&a.deleted)
	if !hasViews && a.retained != nil {
		for _, space := range a.retained {
			a.freeExtent(space)
		}
		a.retained = nil
	}
}

func (a *Arena[H]) freeExtent(space extent) {
	if space.wordCount > pageWords {
		offheap.FreeNow(a.Heap, a.pages[space.handle/pageWords])
		a.pages[space.handle/pageWords] = nil
		a.freePages = append(a.freePages, space.handle/pageWords)
		return
	}
	for len(a.freeByWords) <= int(space.wordCount) {
		a.freeByWords = append(a.freeByWords, nil)
	}
	a.freeByWords[space.wordCount] = append(a.freeByWords[space.wordCount], space.handle)
}

// Free empties the arena. Its records stay readable until offheap.Heap.Reclaim.
func (a *Arena[H]) Free() {
	for _, current := range a.pages {
		if current != nil {
			offheap.Free(a.Heap, current)
		}
	}
	*a = Arena[H]{Heap: a.Heap, BeforeGrowth: a.BeforeGrowth}
}

// All iterates in address order over the records that have not been reclaimed when it is called.
func (a *Arena[H]) All() iter.Seq2[Handle, *Record[H]] { return a.newView().All() }

// Pop removes and returns the last element of a non-empty stack.
func Pop[T any](stack *[]T) T {
	last := len(*stack) - 1
	element := (*stack)[last]
	*stack = (*stack)[:last]
	return element
}
