package offheap

import (
	"sync"
	"sync/atomic"
	"unsafe"
)

// Text is a counted reference to an interned string. Two of one Heap are equal if their strings are. The zero value is
// the empty string.
//
// A Text that is stored owns its reference, and changes only through its methods. Any other copy is valid until
// Heap.Reclaim.
type Text struct{ header *textHeader }

// textHeader is followed by the bytes.
type textHeader struct {
	referenceCount atomic.Int32
	length         uint32
}

// textTable has its own mutex, because it allocates.
type textTable struct {
	mutex sync.Mutex
	index Index[Text]
	// unused lists the texts whose count has reached 0 since the last Reclaim. Some may be repeated, or in use again.
	unused []Text
}

// String returns a string that aliases the heap.
func (t Text) String() string {
	if t.header == nil {
		return ""
	}
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(t.header), unsafe.Sizeof(textHeader{}))), t.header.length)
}

// IsEmpty reports whether the string is empty, without reading it.
func (t Text) IsEmpty() bool { return t.header == nil }

// GetAddress returns what String reads first, without reading it.
func (t Text) GetAddress() uintptr { return uintptr(unsafe.Pointer(t.header)) }

// Hash returns a hash of the reference, without reading the string.
func (t Text) Hash() Hash { return HashPointer(t.header) }

// Intern returns a new reference to a copy of value.
func (h *Heap) Intern(value string) Text {
	if value == "" {
		return Text{}
	}
	hash := HashKey(value)
	h.texts.mutex.Lock()
	defer h.texts.mutex.Unlock()
	for existing := range h.texts.index.Lookup(hash) {
		if existing.String() == value {
			return existing.Retain()
		}
	}
	added := Text{(*textHeader)(h.allocate(unsafe.Sizeof(textHeader{}) + uintptr(len(value))))}
	added.header.length = uint32(len(value))
	copy(unsafe.Slice(unsafe.StringData(added.String()), len(value)), value)
	h.texts.index.Insert(h, hash, added)
	return added.Retain()
}

// Retain returns a new reference to the same string.
func (t Text) Retain() Text {
	if t.header != nil {
		t.header.referenceCount.Add(1)
	}
	return t
}

// Release gives up the reference, and leaves t empty.
func (t *Text) Release(heap *Heap) {
	if t.header != nil && t.header.referenceCount.Add(-1) == 0 {
		heap.texts.mutex.Lock()
		heap.texts.unused = append(heap.texts.unused, *t)
		heap.texts.mutex.Unlock()
	}
	t.header = nil
}

// Set makes t refer to value, and reports whether that is a change.
func (t *Text) Set(heap *Heap, value string) (isChanged bool) {
	if t.String() == value {
		return false
	}
	t.Release(heap)
	*t = heap.Intern(value)
	return true
}

// isRemoved is the reference count of a text that is not in the index any more.
const isRemoved = -1

func (h *Heap) removeUnusedTexts() {
	for _, unused := range h.texts.unused {
		if unused.header.referenceCount.CompareAndSwap(0, isRemoved) {
			h.texts.index.Remove(HashKey(unused.String()), unused)
			Free(h, unused.header)
		}
	}
	truncate(&h.texts.unused)
}
