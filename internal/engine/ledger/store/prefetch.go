package store

import (
	"unsafe"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

const (
	cacheLineBytes = 64
	// maxPrefetchBytes bounds one prefetch. The processor detects longer sequential reads by itself.
	maxPrefetchBytes = 512
	// These sizes spare a prefetch from reading a length.
	typicalTextBytes, typicalProbeBytes = 32, 56
)

// Prefetcher queues memory that is about to be read, and loads it into the CPU cache.
//
// A prefetch instruction that misses the TLB overlaps only with those that closely follow it. So the addresses are
// collected first and issued in one tight loop. journal/ledger-speed.md has the measurements.
type Prefetcher struct {
	count uint
	// addresses is a ring: the oldest are overwritten, which keeps addAddress small enough to be inlined.
	addresses [2048]uintptr
}

// Flush starts to load what is queued, and does not wait for it.
func (p *Prefetcher) Flush() {
	if p.count > 0 {
		prefetchAddresses(&p.addresses[0], min(int(p.count), len(p.addresses)))
		p.count = 0
	}
}

func (p *Prefetcher) addAddress(address uintptr) {
	p.addresses[p.count%uint(len(p.addresses))] = address
	p.count++
}

// AddRange queues length > 0 bytes. The number of addresses depends only on length, which keeps its branches predictable.
func (p *Prefetcher) AddRange(start unsafe.Pointer, length uintptr) {
	for offset := uintptr(0); offset < length+cacheLineBytes-wordBytes; offset += cacheLineBytes {
		p.addAddress(uintptr(start) + min(offset, length-1))
	}
}

// Prefetch queues *value.
func Prefetch[T any](p *Prefetcher, value *T) {
	p.AddRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// PrefetchSlice queues the first elements of a slice.
func PrefetchSlice[T any](p *Prefetcher, values []T) {
	if len(values) > 0 {
		p.AddRange(unsafe.Pointer(&values[0]), min(uintptr(len(values))*unsafe.Sizeof(values[0]), maxPrefetchBytes))
	}
}

// PrefetchName queues the first and the last byte of a string, and so all of a short one.
func PrefetchName(p *Prefetcher, name string) {
	if start := uintptr(unsafe.Pointer(unsafe.StringData(name))); name != "" {
		p.addAddress(start)
		p.addAddress(start + uintptr(len(name)) - 1)
	}
}

// PrefetchText queues all of a short text.
func PrefetchText(p *Prefetcher, text offheap.Text) {
	if !text.IsEmpty() {
		p.addAddress(text.GetAddress())
		p.addAddress(text.GetAddress() + typicalTextBytes - 1)
	}
}

// Prefetch queues a record. handle may be zero.
func (a *Arena[H]) Prefetch(p *Prefetcher, handle Handle) {
	if handle != 0 {
		p.AddRange(unsafe.Pointer(a.Get(handle)), a.recentRecordBytes)
	}
}

// PrefetchEnd queues the last element of a slice, beside which append writes.
func PrefetchEnd[T any](p *Prefetcher, values []T) {
	PrefetchSlice(p, values[max(len(values), 1)-1:])
}

// PrefetchLists queues the lists that Get, Add and Delete read first.
func (a *Arena[H]) PrefetchLists(p *Prefetcher) {
	PrefetchSlice(p, a.pages)
	PrefetchSlice(p, a.freeByWords)
	PrefetchSlice(p, a.deleted[:min(cap(a.deleted), 1)])
}

// Additions counts, by size in words, the records that are about to be added to one Arena.
type Additions [48]uint8

// PrefetchAddition queues the space that Add reuses after earlier for a key and a value of textBytes together.
func (a *Arena[H]) PrefetchAddition(p *Prefetcher, earlier *Additions, textBytes int) {
	wordCount := countRecordWords[H](0, textBytes)
	if wordCount >= min(len(earlier), len(a.freeByWords)) {
		return
	}
	if free := a.freeByWords[wordCount]; int(earlier[wordCount]) < len(free) {
		p.AddRange(unsafe.Pointer(a.Get(free[len(free)-1-int(earlier[wordCount])])), uintptr(wordCount*wordBytes))
		earlier[wordCount]++
	}
}

// PrefetchFree queues the slot that the next Add reuses.
func (s *Slab[T]) PrefetchFree(p *Prefetcher) {
	if s.firstFree != 0 {
		Prefetch(p, &s.slots.Elements()[s.firstFree-1])
	}
}

// Prefetch queues the row at index.
func (t *Table[T]) Prefetch(p *Prefetcher, index uint32) {
	Prefetch(p, &t.rows.slots.Elements()[index])
}

// PrefetchPrefix queues the name of the row at index and the first valueBytes of its value.
func (t *Table[T]) PrefetchPrefix(p *Prefetcher, index uint32, valueBytes uintptr) {
	p.AddRange(unsafe.Pointer(&t.rows.slots.Elements()[index].value), unsafe.Sizeof(offheap.Text{})+valueBytes)
}

// PrefetchRows queues the first rows of a table, which are all rows of a small one.
func (t *Table[T]) PrefetchRows(p *Prefetcher) { PrefetchSlice(p, t.rows.slots.Elements()) }

// PrefetchPair queues the rows at index and after it, as far as they exist.
func (t *Table[T]) PrefetchPair(p *Prefetcher, index uint32) {
	slots := t.rows.slots.Elements()
	PrefetchSlice(p, slots[min(int(index), len(slots)):min(int(index)+2, len(slots))])
}

// PrefetchIndex queues what Find reads first for a name with hash.
func (t *Table[T]) PrefetchIndex(p *Prefetcher, hash Hash) {
	if t.index == nil {
		t.PrefetchRows(p)
	} else {
		prefetchProbe(p, t.index, hash)
	}
}

// PrefetchIndexHeader queues what PrefetchIndex reads.
func (t *Table[T]) PrefetchIndexHeader(p *Prefetcher) {
	if t.index != nil {
		Prefetch(p, t.index)
	}
}

// PrefetchRow queues the row that Find probably returns, and returns its index. It follows PrefetchIndex.
func (t *Table[T]) PrefetchRow(p *Prefetcher, hash Hash, name string) (index uint32, found bool) {
	if t.index == nil {
		return t.Find(name)
	}
	for index := range t.index.Lookup(hash) {
		t.Prefetch(p, index)
		return index, true
	}
	return 0, false
}

// prefetchProbe queues the slots that most probes for hash read.
func prefetchProbe(p *Prefetcher, index *offheap.Index[uint32], hash Hash) {
	start := index.GetProbeStart(hash)
	p.addAddress(start)
	p.addAddress(start + typicalProbeBytes)
}

// Prefetch queues the slot at index, if there is one.
func (s *Slots[T]) Prefetch(p *Prefetcher, index uint32) {
	if int(index) < s.values.Len() {
		p.addAddress(uintptr(unsafe.Pointer(&s.values.Elements()[index])))
	}
}

// PrefetchFreeIndex queues the end of the list of free indexes, which Add and Remove use.
func (s *Slots[T]) PrefetchFreeIndex(p *Prefetcher) {
	if s.free.Len() > 0 {
		p.addAddress(uintptr(unsafe.Pointer(&s.free.Elements()[s.free.Len()-1])))
	}
}

// PrefetchFree queues the slot that the next Add reuses. It follows PrefetchFreeIndex.
func (s *Slots[T]) PrefetchFree(p *Prefetcher) {
	if s.free.Len() > 0 {
		s.Prefetch(p, s.free.Elements()[s.free.Len()-1])
	}
}
