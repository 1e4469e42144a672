package offheap

import "unsafe"

// Pinned is a pointer from a Heap to an object in the Go heap, which the Heap keeps alive. It suits what few rows have. The
// object must not refer to the Heap's owner, which could then never be garbage collected. The zero value is nil.
type Pinned[T any] struct{ object *T }

// Get returns the object, or nil.
func (p *Pinned[T]) Get() *T { return p.object }

// Set replaces the object, which may be nil. The previous one stays alive until Heap.Reclaim.
func (p *Pinned[T]) Set(heap *Heap, object *T) {
	if object != p.object {
		heap.replacePin(unsafe.Pointer(p.object), unsafe.Pointer(object))
		p.object = object
	}
}

func (h *Heap) replacePin(previous, object unsafe.Pointer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous != nil {
		h.unpinned = append(h.unpinned, previous)
	}
	if object != nil {
		h.pins[object]++
	}
}

// PinnedMap is a Go map that is pinned while it has a key. The zero value is empty.
type PinnedMap[K comparable, V any] struct{ Pinned[map[K]V] }

// GetMap returns the map, which may be nil. Only Put and Delete may add or remove a key.
func (m *PinnedMap[K, V]) GetMap() map[K]V {
	if m.object == nil {
		return nil
	}
	return *m.object
}

// Put sets a key.
func (m *PinnedMap[K, V]) Put(heap *Heap, key K, value V) {
	if m.object == nil {
		m.Set(heap, &map[K]V{})
	}
	(*m.object)[key] = value
}

// Delete removes a key, if the map has it.
func (m *PinnedMap[K, V]) Delete(heap *Heap, key K) {
	delete(m.GetMap(), key)
	if len(m.GetMap()) == 0 {
		m.Set(heap, nil)
	}
}
