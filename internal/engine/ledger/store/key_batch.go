package store

// Hint is what a KeyBatch has found out about a key.
type Hint struct {
	Hash Hash
	// value is the row or the handle of the key plus 1, or 0 if none was found.
	value uint32
}

// GetHandle returns the record that a key of a Dictionary probably had, or the zero Handle.
func (h Hint) GetHandle() Handle { return Handle(max(h.value, 1) - 1) }

type hintedKey struct {
	key  string
	hint *Hint
}

// KeyBatch looks up many keys of one Table. A lookup is a chain of dependent cache misses. The batch
// takes each step of the chain for all keys before the next step, so that their misses overlap. The caller flushes
// the Prefetcher between the steps.
type KeyBatch struct{ keys []hintedKey }

// Add adds a key whose result goes to hint, which must be zero, and queues its bytes.
func (b *KeyBatch) Add(p *Prefetcher, key string, hint *Hint) {
	PrefetchName(p, key)
	b.keys = append(b.keys, hintedKey{key, hint})
}

// Reset empties the batch.
func (b *KeyBatch) Reset() {
	clear(b.keys)
	b.keys = b.keys[:0]
}

// HashKeys is the first step for the keys of a table.
func (t *Table[T]) HashKeys(p *Prefetcher, batch *KeyBatch) {
	if t.index == nil {
		batch.Reset()
	}
	for _, current := range batch.keys {
		current.hint.Hash = HashKey(current.key)
		prefetchProbe(p, t.index, current.hint.Hash)
	}
}

// ProbeKeys is the second step. It queues the name and the first valueBytes of the row that each key probably has.
func (t *Table[T]) ProbeKeys(p *Prefetcher, batch *KeyBatch, valueBytes uintptr) {
	for _, current := range batch.keys {
		if index, found := t.index.FindFirst(current.hint.Hash); found {
			current.hint.value = index + 1
			t.PrefetchPrefix(p, index, valueBytes)
		}
	}
}

// PrefetchNames is the third step.
func (t *Table[T]) PrefetchNames(p *Prefetcher, batch *KeyBatch) {
	for _, current := range batch.keys {
		if current.hint.value != 0 {
			PrefetchText(p, t.GetText(current.hint.value-1))
		}
	}
}

// CompareKeys is the last step, and empties the batch. After it, each hint is valid until a row is removed.
func (t *Table[T]) CompareKeys(batch *KeyBatch) {
	for _, current := range batch.keys {
		if current.hint.value != 0 && t.Name(current.hint.value-1) != current.key {
			current.hint.value = 0
		}
	}
	batch.Reset()
}

// GetRow returns the row of a key of a Table, if the batch found it.
func (h Hint) GetRow() (index uint32, found bool) { return h.value - 1, h.value != 0 }

// PrefetchIndex is the first step for a key of a dictionary, whose hash is in hint.
func (d *Dictionary[H]) PrefetchIndex(p *Prefetcher, hint Hint) {
	prefetchProbe(p, &d.index, hint.Hash)
}

// ProbeKey is the last step. It queues the record that the key probably has.
func (d *Dictionary[H]) ProbeKey(p *Prefetcher, hint *Hint) {
	if handle, found := d.index.FindFirst(hint.Hash); found {
		hint.value = handle + 1
		d.Prefetch(p, Handle(handle))
	}
}
