package records

import "iter"

// maxReusedChanges bounds the map that Changes keeps between actions, because clearing one costs its capacity.
const maxReusedChanges = 64

// Changes remembers a value for each key that the current action touches, in the order of the first touch.
// It keeps the keys themselves, not copies, until Reset.
type Changes[K comparable, V any] struct {
	indexes map[K]int
	keys    []K
	values  []V
}

// Touch returns the value of key, which is initial if this is its first touch. The pointer is valid until the next call.
func (c *Changes[K, V]) Touch(key K, initial V) *V {
	index, found := c.indexes[key]
	if !found {
		if c.indexes == nil {
			c.indexes = map[K]int{}
		}
		index = len(c.keys)
		c.indexes[key] = index
		c.keys = append(c.keys, key)
		c.values = append(c.values, initial)
	}
	return &c.values[index]
}

// Has reports whether key has been touched.
func (c *Changes[K, V]) Has(key K) bool {
	_, found := c.indexes[key]
	return found
}

// All iterates over the keys that were touched before the call.
func (c *Changes[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for index, key := range c.keys {
			if !yield(key, c.values[index]) {
				return
			}
		}
	}
}

// Reset forgets every key.
func (c *Changes[K, V]) Reset() {
	if len(c.keys) > maxReusedChanges {
		*c = Changes[K, V]{}
		return
	}
	clear(c.indexes)
	clear(c.keys)
	clear(c.values)
	c.keys, c.values = c.keys[:0], c.values[:0]
}
