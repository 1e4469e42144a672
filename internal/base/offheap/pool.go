package offheap

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	hugePageBytes = 2 << 20
	// Each region doubles the pool, within these bounds.
	minRegionBytes, maxRegionBytes = 64 << 20, 512 << 20
	// A pool of minPopulatingBytes populates pages before their use, at this distance.
	populatedAheadBytes, minPopulatingBytes = 4 * hugePageBytes, 32 << 20
)

// chunkPool gives chunks to all heaps of the process, so that small ones share huge pages.
type chunkPool struct {
	mutex     sync.Mutex
	allocator allocator
	// regions are never unmapped. The runtime could then put its own heap there, and take a stale pointer for one of its own.
	regions     atomic.Pointer[Regions]
	mappedBytes uintptr
}

var pool chunkPool

// CountResidentBytes returns the memory of all heaps of the process, with the free space between their chunks.
func CountResidentBytes() int64 {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return int64(pool.mappedBytes - pool.allocator.idleBytes)
}

func (p *chunkPool) allocateChunk(byteCount uintptr) block {
	chunk, upcoming := p.takeChunk(countBlockWords(byteCount))
	if upcoming != nil {
		populatePages(upcoming)
	}
	return chunk
}

// takeChunk also returns a huge page that later chunks will soon reach, if this one has reached a new one. Otherwise the
// first write to each, which takes milliseconds in a virtual machine, would be that of a header under the mutex.
func (p *chunkPool) takeChunk(wordCount uint32) (chunk block, upcoming []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	chunk = p.allocator.allocate(wordCount, p.addRegion)
	rest := chunk.getNext()
	if chunk/hugePageBytes == rest/hugePageBytes || !rest.isFree() || p.mappedBytes-p.allocator.idleBytes < minPopulatingBytes {
		return chunk, nil
	}
	if start, end := rest.getIdleRange(); start+populatedAheadBytes < end {
		upcoming = unsafe.Slice((*byte)((start + populatedAheadBytes).getPointer()), hugePageBytes)
	}
	return chunk, upcoming
}

// addRegion leaves out the last huge page but for the span's last header, so that writing the header does not populate it.
func (p *chunkPool) addRegion(wordCount uint32) block {
	byteCount := max((uintptr(wordCount)*wordBytes+hugePageBytes-1)&^(hugePageBytes-1), minRegionBytes, min(p.mappedBytes, maxRegionBytes))
	mapped := mapRegion(byteCount + 2*hugePageBytes)
	region := mapped[-uintptr(unsafe.Pointer(&mapped[0]))%hugePageBytes:][:byteCount+headerBytes]
	adviseHugePages(region[:byteCount])
	p.regions.Store(new(append(slices.Clip(ListRegions()), region)))
	p.mappedBytes += byteCount
	return newSpan(unsafe.Pointer(&region[0]), byteCount+headerBytes)
}

// freeChunk returns to the operating system the huge pages that chunk leaves without a use.
func (p *chunkPool) freeChunk(chunk block) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	first, last := address(chunk)&^(hugePageBytes-1), address(chunk.getNext()+minBlockWords*wordBytes-1)|(hugePageBytes-1)
	merged := p.allocator.merge(chunk)
	p.allocator.insert(merged)
	start, end := merged.getIdleRange()
	if start, end = max(start, first), min(end, last+1); start < end {
		releasePages(unsafe.Slice((*byte)(start.getPointer()), end-start))
	}
}

// Regions is the memory of all heaps of the process. It must not be modified.
type Regions [][]byte

// ListRegions returns the regions so far.
func ListRegions() Regions {
	if regions := pool.regions.Load(); regions != nil {
		return *regions
	}
	return nil
}

// HasString reports whether text is in a region.
func (r Regions) HasString(text string) bool {
	return text != "" && r.has(unsafe.Pointer(unsafe.StringData(text)))
}

func (r Regions) has(pointer unsafe.Pointer) bool {
	for _, region := range r {
		if uintptr(pointer)-uintptr(unsafe.Pointer(unsafe.SliceData(region))) < uintptr(len(region)) {
			return true
		}
	}
	return false
}
