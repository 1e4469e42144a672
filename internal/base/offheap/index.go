package offheap

import (
	"hash/maphash"
	"iter"
	"unsafe"
)

// hashSeed differs between processes, so input cannot be chosen to collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

// Hash is the non-zero hash of a key.
type Hash uint32

// HashKey returns the hash of key.
func HashKey(key string) Hash { return Hash(maphash.String(hashSeed, key)) | 1 }

// HashPointer returns the hash of an address.
func HashPointer[T any](value *T) Hash {
	const goldenRatio = 0x9e3779b97f4a7c15
	mixed := uint64(uintptr(unsafe.Pointer(value))) * goldenRatio
	return Hash((mixed^mixed>>32)*goldenRatio>>32) | 1
}

// Index is a multimap from hashes to values, with linear probing. The caller stores and compares the keys. Removal shifts
// later slots back instead of leaving tombstones, so churn never forces a rehash. The zero value is empty.
//
// Its load is between 60 and 75%. A probe starts at the same fraction of any size, so growing reads and writes in order.
type Index[V comparable] struct {
	slots List[indexSlot[V]]
	count uint32
}

// indexSlot is empty if its hash is 0.
type indexSlot[V comparable] struct {
	hash  Hash
	value V
}

// Len returns the number of values.
func (x *Index[V]) Len() int { return int(x.count) }

func getStart(hash Hash, slotCount int) int { return int(uint64(hash) * uint64(slotCount) >> 32) }

func advance(position, slotCount int) int {
	if position+1 == slotCount {
		return 0
	}
	return position + 1
}

// Lookup iterates over the values that were inserted under hash.
func (x *Index[V]) Lookup(hash Hash) iter.Seq[V] {
	return func(yield func(V) bool) {
		slots := x.slots.Elements()
		for position := getStart(hash, len(slots)); len(slots) > 0 && slots[position].hash != 0; position = advance(position, len(slots)) {
			if slots[position].hash == hash && !yield(slots[position].value) {
				return
			}
		}
	}
}

// FindFirst returns the first value of Lookup.
func (x *Index[V]) FindFirst(hash Hash) (value V, found bool) {
	for value := range x.Lookup(hash) {
		return value, true
	}
	return value, false
}

// ListValues returns all values, in an order that differs between processes.
func (x *Index[V]) ListValues() []V {
	values := make([]V, 0, x.Len())
	for _, slot := range x.slots.Elements() {
		if slot.hash != 0 {
			values = append(values, slot.value)
		}
	}
	return values
}

// GetProbeStart returns the address that Lookup reads first, without reading it.
func (x *Index[V]) GetProbeStart(hash Hash) uintptr {
	return uintptr(unsafe.Pointer(x.slots.first)) + uintptr(getStart(hash, x.slots.Len()))*unsafe.Sizeof(indexSlot[V]{})
}

// Insert adds value under hash.
func (x *Index[V]) Insert(heap *Heap, hash Hash, value V) {
	x.count++
	if x.Len()*4 > x.slots.Len()*3 {
		x.Reserve(heap, x.Len()+x.Len()/4+4)
	}
	x.insertSlot(indexSlot[V]{hash, value})
}

// Reserve makes space for count values in all.
func (x *Index[V]) Reserve(heap *Heap, count int) {
	previous := x.slots
	if count*4 <= previous.Len()*3 {
		return
	}
	x.slots = List[indexSlot[V]]{}
	x.slots.Grow(heap, count*4/3+1)
	for _, slot := range previous.Elements() {
		if slot.hash != 0 {
			x.insertSlot(slot)
		}
	}
	if previous.first != nil {
		FreeNow(heap, previous.first)
	}
}

func (x *Index[V]) insertSlot(slot indexSlot[V]) {
	slots := x.slots.Elements()
	position := getStart(slot.hash, len(slots))
	for slots[position].hash != 0 {
		position = advance(position, len(slots))
	}
	slots[position] = slot
}

// Remove removes value, which must have been inserted under hash.
func (x *Index[V]) Remove(hash Hash, value V) {
	slots := x.slots.Elements()
	hole := getStart(hash, len(slots))
	for slots[hole] != (indexSlot[V]{hash, value}) {
		if slots[hole].hash == 0 {
			panic("offheap: removed value is not in the index")
		}
		hole = advance(hole, len(slots))
	}
	for position := advance(hole, len(slots)); slots[position].hash != 0; position = advance(position, len(slots)) {
		// These differences wrap modulo 2^64, which keeps the order of distances around the table.
		if uint(position-getStart(slots[position].hash, len(slots))) >= uint(position-hole) {
			slots[hole], hole = slots[position], position
		}
	}
	slots[hole] = indexSlot[V]{}
	x.count--
}

// Free empties the index.
func (x *Index[V]) Free(heap *Heap) {
	x.slots.Free(heap)
	x.count = 0
}
