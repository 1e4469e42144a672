package store

// Dictionary is an Arena whose records can be found by key. Each method takes the HashKey of the key.
type Dictionary[H any] struct {
	Arena[H]
	index Index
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

// Insert adds a record whose key is not in the dictionary.
func (d *Dictionary[H]) Insert(hash Hash, header H, key, value string) Handle {
	handle := d.Add(header, key, value)
	d.index.Insert(hash, uint32(handle))
	return handle
}

// Remove removes a record's key at once. The record stays readable until Reclaim.
func (d *Dictionary[H]) Remove(hash Hash, handle Handle) {
	d.index.Remove(hash, uint32(handle))
	d.Delete(handle)
}
