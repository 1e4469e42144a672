package store

import (
	"hash/maphash"
	"iter"
)

// hashSeed differs between processes, so input cannot be chosen to collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

// Hash is the non-zero hash of a key.
type Hash uint32

// HashKey returns the hash of key.
func HashKey(key string) Hash { return Hash(maphash.String(hashSeed, key)) | 1<<31 }

// Index is a pointer-free multimap from hashes to values, with linear probing. The caller stores and compares
// the keys. Removal shifts later slots back instead of leaving tombstones, so churn never forces a rehash.
type Index struct {
	slots []indexSlot
	count int
}

// indexSlot is empty if its hash is 0.
type indexSlot struct {
	hash  Hash
	value uint32
}

// Lookup iterates over the values that were inserted under hash.
func (x *Index) Lookup(hash Hash) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		mask := len(x.slots) - 1
		for position := int(hash) & mask; mask > 0 && x.slots[position].hash != 0; position = (position + 1) & mask {
			if x.slots[position].hash == hash && !yield(x.slots[position].value) {
				return
			}
		}
	}
}

func (x *Index) findFirst(hash Hash) (value uint32, found bool) {
	for value := range x.Lookup(hash) {
		return value, true
	}
	return 0, false
}

// Insert adds value under hash.
func (x *Index) Insert(hash Hash, value uint32) {
	if x.count++; x.count*8 > len(x.slots)*5 {
		previous := x.slots
		x.slots = make([]indexSlot, max(16, 2*len(previous)))
		for _, slot := range previous {
			if slot.hash != 0 {
				x.insertSlot(slot)
			}
		}
	}
	x.insertSlot(indexSlot{hash, value})
}

func (x *Index) insertSlot(slot indexSlot) {
	mask := len(x.slots) - 1
	position := int(slot.hash) & mask
	for x.slots[position].hash != 0 {
		position = (position + 1) & mask
	}
	x.slots[position] = slot
}

// Remove removes value, which must have been inserted under hash.
func (x *Index) Remove(hash Hash, value uint32) {
	mask := len(x.slots) - 1
	hole := int(hash) & mask
	for x.slots[hole] != (indexSlot{hash, value}) {
		if x.slots[hole].hash == 0 {
			panic("store: removed value is not in the index")
		}
		hole = (hole + 1) & mask
	}
	for position := (hole + 1) & mask; x.slots[position].hash != 0; position = (position + 1) & mask {
		if probeLength := (position - int(x.slots[position].hash)) & mask; probeLength >= (position-hole)&mask {
			x.slots[hole], hole = x.slots[position], position
		}
	}
	x.slots[hole] = indexSlot{}
	x.count--
}
