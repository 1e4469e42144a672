package store

// KeyBatch collects keys that are about to be looked up. A lookup is a chain of dependent cache misses. PrefetchKeys
// takes each step of the chain for all keys before the next step, so that their misses overlap.
type KeyBatch struct {
	keys   []string
	hashes []Hash
	found  []uint32
}

// Add adds a key and queues its bytes.
func (b *KeyBatch) Add(p *Prefetcher, key string) {
	PrefetchString(p, key)
	b.keys = append(b.keys, key)
}

// findValues empties the batch, and returns the first value that index has for the hash of each key.
func (b *KeyBatch) findValues(p *Prefetcher, index *Index) []uint32 {
	b.hashes, b.found = b.hashes[:0], b.found[:0]
	for position := 0; index != nil && position < len(b.keys); position++ {
		b.hashes = append(b.hashes, HashKey(b.keys[position]))
		index.prefetch(p, b.hashes[position])
	}
	p.Flush()
	clear(b.keys)
	b.keys = b.keys[:0]
	for _, hash := range b.hashes {
		for value := range index.Lookup(hash) {
			b.found = append(b.found, value)
			break
		}
	}
	return b.found
}

// PrefetchKeys empties batch, queues the rows that its keys probably have, and returns their indexes.
// The result is valid until the batch is used again.
func (t *Table[T]) PrefetchKeys(p *Prefetcher, batch *KeyBatch) []uint32 {
	indexes := batch.findValues(p, t.index)
	for _, index := range indexes {
		t.Prefetch(p, index)
	}
	return indexes
}

// PrefetchNames queues the names of rows that have been prefetched.
func (t *Table[T]) PrefetchNames(p *Prefetcher, indexes []uint32) {
	for _, index := range indexes {
		PrefetchString(p, t.Name(index))
	}
}

// PrefetchKeys is Table.PrefetchKeys for a Dictionary. It returns handles.
func (d *Dictionary[H]) PrefetchKeys(p *Prefetcher, batch *KeyBatch) []uint32 {
	handles := batch.findValues(p, &d.index)
	for _, handle := range handles {
		d.Prefetch(p, Handle(handle))
	}
	return handles
}
