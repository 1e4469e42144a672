package adapters

import (
	"strings"

	"k8s.io/apimachinery/pkg/util/sets"
)

// IndexID identifies an Index. IndexIDs compare by pointer.
type IndexID struct {
	Name string
	// EncodeValue is nil unless the index is retained.
	EncodeValue func(value any) string
	// IsTransient ends the retention of each value at the next commit of an object without a namespace.
	IsTransient bool
}

// Index passes values from the function of one object to those of others, such as a PodGroup's queue to its pods.
// A function that read a key runs again, within the same commit, when the values of that key change by
// reflect.DeepEqual. So publish only the fields that readers need, and never modify a published value.
//
// What a function publishes must not depend, directly or through other indexes, on that same value.
type Index[Value any] struct {
	id          *IndexID
	decodeValue func(string) Value
}

// NewIndex returns an index for a package variable. name must be unique.
func NewIndex[Value any](name string) Index[Value] { return Index[Value]{id: &IndexID{Name: name}} }

// NewRetainedIndex returns an index whose Get goes on returning a key's last value after its last publisher has left, for as long
// as some function reads that key. Such values are part of stream.History, which holds only a few short ones.
func NewRetainedIndex[Value any](name string, encode func(Value) string, decode func(string) Value) Index[Value] {
	return Index[Value]{&IndexID{Name: name, EncodeValue: func(value any) string { return encode(value.(Value)) }}, decode}
}

// newRetainedTextIndex is NewRetainedIndex for values that need no encoding.
func newRetainedTextIndex(name string) Index[string] {
	return NewRetainedIndex(name, strings.Clone, strings.Clone)
}

// newTransientTextIndex is newRetainedTextIndex with IndexID.IsTransient.
func newTransientTextIndex(name string) Index[string] {
	index := newRetainedTextIndex(name)
	index.id.IsTransient = true
	return index
}

// keepFirstValue returns the first value that the caller has passed for key of a retained index. That value is part of
// stream.History only while it differs from value.
func keepFirstValue(c *Context, index Index[string], key, value string) string {
	if first, found := index.Get(c, key); found && first != value {
		return first
	}
	index.Publish(c, key, value)
	return value
}

// keepValues adds to values each one that the caller has passed earlier for key of a retained index. Those are part of
// stream.History only while values lacks one of them.
func keepValues(c *Context, index Index[string], key string, values sets.Set[string]) sets.Set[string] {
	if encoded, _ := index.Get(c, key); encoded != "" {
		if kept := splitValues(encoded, "\n"); !values.HasAll(kept...) {
			return values.Union(sets.New(kept...))
		}
	}
	if values.Len() > 0 {
		replaceValues(c, index, key, values)
	}
	return values
}

// replaceValues makes keepValues forget what values lacks.
func replaceValues(c *Context, index Index[string], key string, values sets.Set[string]) {
	index.Publish(c, key, joinValues(sets.List(values), "\n"))
}

// escapeByte is in no valid UTF-8, so text without it and without the separator is encoded as it is.
const escapeByte = "\xff"

// joinValues returns a text from which splitValues restores values, whatever bytes they have. separator is a punctuation character.
func joinValues(values []string, separator string) string {
	escaped := make([]string, len(values))
	for index, value := range values {
		escaped[index] = strings.ReplaceAll(strings.ReplaceAll(value, escapeByte, escapeByte+"e"), separator, escapeByte+"s")
	}
	return strings.Join(escaped, separator)
}

func splitValues(text, separator string) []string {
	values := strings.Split(text, separator)
	for index, value := range values {
		values[index] = strings.ReplaceAll(strings.ReplaceAll(value, escapeByte+"s", separator), escapeByte+"e", escapeByte)
	}
	return values
}

// Publish adds value to key, for as long as the calls for this object do so.
func (i Index[Value]) Publish(c *Context, key string, value Value) {
	c.chargeSize(publicationUnits + len(key))
	c.Output.Publications = append(c.Output.Publications, Publication{Index: i.id, Key: key, Value: value})
}

// Get returns the first value of key.
func (i Index[Value]) Get(c *Context, key string) (value Value, found bool) {
	c.chargeSize(readUnits + len(key))
	value, found = c.State.GetFirstValue(i.id, key).(Value)
	if !found && i.decodeValue != nil {
		if encoded, isRetained := c.State.GetRetainedValue(i.id, key); isRetained {
			return i.decodeValue(encoded), true
		}
	}
	return value, found
}

// List returns the values of key, in the order of their publishers' kinds and names.
func (i Index[Value]) List(c *Context, key string) []Value {
	c.chargeSize(readUnits + len(key))
	stored := c.State.ListValues(i.id, key)
	c.ChargeWork(len(stored) * 8)
	values := make([]Value, len(stored))
	for position, value := range stored {
		values[position] = value.(Value)
	}
	return values
}

// Has reports whether key has a value. Unlike a caller of Get or List, its caller runs again only if that changes.
func (i Index[Value]) Has(c *Context, key string) bool {
	c.chargeSize(readUnits + len(key))
	return c.State.HasValue(i.id, key)
}

// FormatKey returns the index key of a namespaced object.
func FormatKey(namespace, name string) string { return namespace + "/" + name }
