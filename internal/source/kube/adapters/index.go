package adapters

// IndexID identifies an Index. IndexIDs compare by pointer.
type IndexID struct{ Name string }

// Index passes values from the function of one object to those of others, such as a PodGroup's queue to its pods.
// A function that read a key runs again, within the same commit, when the values of that key change by
// reflect.DeepEqual. So publish only the fields that readers need, and never modify a published value.
//
// What a function publishes must not depend, directly or through other indexes, on that same value.
type Index[Value any] struct{ id *IndexID }

// NewIndex returns an index for a package variable. name must be unique.
func NewIndex[Value any](name string) Index[Value] { return Index[Value]{&IndexID{Name: name}} }

// Publish adds value to key, for as long as the calls for this object do so.
func (i Index[Value]) Publish(c *Context, key string, value Value) {
	c.Output.Publications = append(c.Output.Publications, Publication{Index: i.id, Key: key, Value: value})
}

// Get returns the first value of key.
func (i Index[Value]) Get(c *Context, key string) (value Value, found bool) {
	value, found = c.State.GetFirstValue(i.id, key).(Value)
	return value, found
}

// List returns the values of key, in the order of their publishers' kinds and names.
func (i Index[Value]) List(c *Context, key string) []Value {
	stored := c.State.ListValues(i.id, key)
	values := make([]Value, len(stored))
	for position, value := range stored {
		values[position] = value.(Value)
	}
	return values
}

// Has reports whether key has a value. Unlike a caller of Get or List, its caller runs again only if that changes.
func (i Index[Value]) Has(c *Context, key string) bool { return c.State.HasValue(i.id, key) }

// FormatKey returns the index key of a namespaced object.
func FormatKey(namespace, name string) string { return namespace + "/" + name }
