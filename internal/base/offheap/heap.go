package offheap

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/to-harbor/plimsoll/internal/base/invariants"
)

// A new chunk has an eighth of its heap's size, within these bounds. An allocation of at least the smallest has a chunk
// of its own, which leaves no remainder, and which any heap can reuse.
const (
	minChunkBytes = 2 << 10
	maxChunkBytes = 16 << 10
)

// poison fills freed memory under the build tag invariants. A word of it is no valid address.
const poison = 0xdb

// Heap is the memory of one owner. Allocating, freeing and interning are safe for concurrent use. Its other methods must
// not run beside anything else.
type Heap struct {
	holderCount atomic.Int32

	mutex     sync.Mutex
	allocator allocator
	// chunks holds the blocks of the pool. The payload of each is one span.
	chunks    map[block]struct{}
	byteCount uintptr
	// pins counts, for each object in the Go heap, the Pinned that refer to it.
	pins map[unsafe.Pointer]int
	// freed and unpinned wait for Reclaim.
	freed    []block
	unpinned []unsafe.Pointer
	// allocationCount is the number of allocations so far.
	allocationCount int

	texts textTable
}

// NewHeap returns an empty heap. Call Hold next.
func NewHeap() *Heap { return &Heap{chunks: map[block]struct{}{}, pins: map[unsafe.Pointer]int{}} }

// Hold keeps the heap until release is called, which may happen repeatedly and in any goroutine. The last release frees
// all its memory.
func (h *Heap) Hold() (release func()) {
	h.holderCount.Add(1)
	return sync.OnceFunc(func() {
		if h.holderCount.Add(-1) == 0 {
			h.freeAll()
		}
	})
}

// CountHolders returns the number of calls of Hold that are not released.
func (h *Heap) CountHolders() int { return int(h.holderCount.Load()) }

// CountBytes returns the size of the heap, with its free space.
func (h *Heap) CountBytes() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return int64(h.byteCount)
}

func (h *Heap) freeAll() {
	for chunk := range h.chunks {
		fillWithPoison(chunk)
		pool.freeChunk(chunk)
	}
	h.allocator = allocator{}
	h.chunks = nil
	h.byteCount = 0
	h.pins = nil
}

func fillWithPoison(freed block) {
	if invariants.Enabled {
		payload := freed.getBytes()
		payload[0] = poison
		for filled := 1; filled < len(payload); filled *= 2 {
			copy(payload[filled:], payload[:filled])
		}
	}
}

// allocate returns zeroed memory. It is not inlined, so that no write barrier of the caller reads the earlier contents.
//
//go:noinline
func (h *Heap) allocate(byteCount uintptr) unsafe.Pointer {
	wordCount := countBlockWords(byteCount)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	allocated := h.allocator.allocate(wordCount, h.addChunk)
	h.allocationCount++
	clear(allocated.getBytes())
	return allocated.getPayload()
}

func (h *Heap) addChunk(wordCount uint32) block {
	if h.chunks == nil {
		panic("offheap: the heap has been freed")
	}
	byteCount := uintptr(wordCount)*wordBytes + headerBytes
	if byteCount < minChunkBytes {
		byteCount = max(byteCount, min(max(h.byteCount/8, minChunkBytes), maxChunkBytes))
	}
	chunk := pool.allocateChunk(byteCount)
	h.chunks[chunk] = struct{}{}
	h.byteCount += chunk.countBytes()
	return newSpan(chunk.getPayload(), chunk.countBytes()-headerBytes)
}

// free frees an allocation at the next Reclaim.
func (h *Heap) free(payload unsafe.Pointer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.freed = append(h.freed, getBlock(payload))
}

// freeNow frees an allocation that nothing reads any more.
func (h *Heap) freeNow(payload unsafe.Pointer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.freeBlock(getBlock(payload))
}

func (h *Heap) freeBlock(freed block) {
	invariants.Assert(!freed.isFree(), "a block is freed twice")
	fillWithPoison(freed)
	merged := h.allocator.merge(freed)
	if !merged.isWholeSpan() {
		h.allocator.insert(merged)
		return
	}
	chunk := merged - headerBytes
	delete(h.chunks, chunk)
	h.byteCount -= chunk.countBytes()
	pool.freeChunk(chunk)
}

// maxRetainedFrees bounds the capacity that a list of Reclaim keeps.
const maxRetainedFrees = 256

func truncate[E any](list *[]E) {
	clear(*list)
	*list = (*list)[:0]
	if cap(*list) > maxRetainedFrees {
		*list = nil
	}
}

// Reclaim makes what has been freed, released or unpinned reusable. Nothing may read that any more.
func (h *Heap) Reclaim() {
	if len(h.freed)+len(h.unpinned)+len(h.texts.unused) == 0 {
		return
	}
	h.removeUnusedTexts()
	for _, freed := range h.freed {
		h.freeBlock(freed)
	}
	for _, object := range h.unpinned {
		h.pins[object]--
		if h.pins[object] == 0 {
			delete(h.pins, object)
		}
	}
	truncate(&h.freed)
	truncate(&h.unpinned)
}

// New returns a zero value in heap.
func New[T any](heap *Heap) *T { return NewArray[T](heap, 1) }

// NewArray returns the first of length zero values in heap.
func NewArray[T any](heap *Heap, length int) *T {
	var element T
	return (*T)(heap.allocate(uintptr(length) * unsafe.Sizeof(element)))
}

// Free frees a result of New or NewArray at the next Reclaim. It frees nothing that the value refers to.
func Free[T any](heap *Heap, value *T) { heap.free(unsafe.Pointer(value)) }

// FreeNow is Free for a value that nothing reads any more.
func FreeNow[T any](heap *Heap, value *T) { heap.freeNow(unsafe.Pointer(value)) }
