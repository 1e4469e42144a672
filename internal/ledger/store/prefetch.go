package store

import "unsafe"

const (
	cacheLineBytes = 64
	// maxPrefetchBytes bounds one prefetch. The processor detects longer sequential reads by itself.
	maxPrefetchBytes = 512
)

// Prefetcher queues memory that is about to be read, and loads it into the CPU cache.
//
// A prefetch instruction that misses the TLB overlaps only with those that closely follow it. So the addresses are
// collected first and issued in one tight loop. journal/ledger-speed.md has the measurements.
type Prefetcher struct {
	count     uint8
	addresses [256]uintptr
}

// Flush starts to load what is queued, and does not wait for it.
func (p *Prefetcher) Flush() {
	if p.count > 0 {
		prefetchAddresses(&p.addresses[0], int(p.count))
		p.count = 0
	}
}

// addRange queues a number of addresses that depends only on length, which keeps its branches predictable.
func (p *Prefetcher) addRange(start unsafe.Pointer, length uintptr) {
	if length == 0 {
		return
	}
	count, last := p.count, uintptr(start)+min(length, maxPrefetchBytes)-1
	for address := uintptr(start); address+wordBytes <= last; address += cacheLineBytes {
		p.addresses[count] = address
		count++
	}
	p.addresses[count], p.count = last, count+1
	if int(p.count) >= len(p.addresses)-maxPrefetchBytes/cacheLineBytes-1 {
		p.Flush()
	}
}

// Prefetch queues *value.
func Prefetch[T any](p *Prefetcher, value *T) {
	p.addRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// PrefetchSlice queues the first elements of a slice.
func PrefetchSlice[T any](p *Prefetcher, values []T) {
	p.addRange(unsafe.Pointer(unsafe.SliceData(values)), uintptr(len(values))*unsafe.Sizeof(values[0]))
}

// PrefetchString queues the bytes of a string.
func PrefetchString(p *Prefetcher, text string) {
	p.addRange(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
}

// Prefetch queues a record. handle may be zero.
func (a *Arena[H]) Prefetch(p *Prefetcher, handle Handle) {
	if handle != 0 {
		p.addRange(unsafe.Pointer(a.Get(handle)), a.recentRecordBytes)
	}
}

// PrefetchFree queues up to count of the records that the last Reclaim freed, which Add reuses first.
func (a *Arena[H]) PrefetchFree(p *Prefetcher, count int) {
	for range min(count, len(a.reclaimed)) {
		a.Prefetch(p, Pop(&a.reclaimed))
	}
}

// PrefetchFree queues the slot that the next Add reuses.
func (s *Slab[T]) PrefetchFree(p *Prefetcher) {
	if s.firstFree != 0 {
		Prefetch(p, &s.slots[s.firstFree-1])
	}
}

// Prefetch queues the row at index.
func (t *Table[T]) Prefetch(p *Prefetcher, index uint32) { Prefetch(p, &t.rows.slots[index]) }

// PrefetchRows queues the first rows of a table, which are all rows of a small one.
func (t *Table[T]) PrefetchRows(p *Prefetcher) { PrefetchSlice(p, t.rows.slots) }

// PrefetchIndex queues what Find reads first for a name with hash.
func (t *Table[T]) PrefetchIndex(p *Prefetcher, hash Hash) {
	if t.index == nil {
		t.PrefetchRows(p)
	} else {
		t.index.prefetch(p, hash)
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

// prefetch queues the slots that most probes for hash read.
func (x *Index) prefetch(p *Prefetcher, hash Hash) {
	if len(x.slots) > 0 {
		p.addRange(unsafe.Pointer(&x.slots[int(hash)&(len(x.slots)-1)]), 4*unsafe.Sizeof(indexSlot{}))
	}
}
