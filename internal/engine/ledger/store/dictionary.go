package store

import (
	"iter"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// Hash is the non-zero hash of a key.
type Hash = offheap.Hash

// HashKey returns the hash of key.
func HashKey(key string) Hash { return offheap.HashKey(key) }

// Dictionary is an Arena whose records can be found by key. Each method takes the HashKey of the key.
type Dictionary[H any] struct {
	Arena[H]
	index offheap.Index[uint32]
}

// Find returns the record with key, or the zero Handle.
func (d *Dictionary[H]) Find(hash Hash, key string) Handle {
	for value := range d.index.Lookup(hash) {
		if d.Get(Handle(value)).Key() == key {
			return Handle(value)
		}
	}
	return 0
}

// Lookup iterates over the records whose key has hash.
func (d *Dictionary[H]) Lookup(hash Hash) iter.Seq[Handle] {
	return func(yield func(Handle) bool) {
		for value := range d.index.Lookup(hash) {
			if !yield(Handle(value)) {
				return
			}
		}
	}
}

// Insert adds a record whose key is not in the dictionary.
func (d *Dictionary[H]) Insert(hash Hash, header H, key, value string) Handle {
	handle := d.Add(header, key, value)
	d.index.Insert(d.Heap, hash, uint32(handle))
	return handle
}

// Remove removes a record's key at once. The record stays readable until Reclaim.
func (d *Dictionary[H]) Remove(hash Hash, handle Handle) {
	d.index.Remove(hash, uint32(handle))
	d.Delete(handle)
}

// indexBytesPerKey is the mean share of one key in an offheap.Index.
const indexBytesPerKey = 12

// Len returns the number of keys.
func (d *Dictionary[H]) Len() int { return d.index.Len() }

// CountBytes returns the size of the records and, as a function of their number, that of the index.
func (d *Dictionary[H]) CountBytes() int64 {
	return d.Arena.CountBytes() + int64(d.Len())*indexBytesPerKey
}

// Free is Arena.Free with the index.
func (d *Dictionary[H]) Free() {
	d.Arena.Free()
	d.index.Free(d.Heap)
}

// Reserve makes space in the index for count keys in all.
func (d *Dictionary[H]) Reserve(count int) { d.index.Reserve(d.Heap, count) }
