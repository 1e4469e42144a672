package versionmap

// Cursor iterates over a Map in version order. A read error ends the iteration, and Err returns it.
type Cursor struct {
	source    *Map
	remaining Block
	index     int
	err       error
}

// SeekAfter returns a cursor at the first entry above version.
func (m *Map) SeekAfter(version int64) *Cursor {
	cursor := &Cursor{source: m}
	cursor.remaining, cursor.err = m.ReadAfter(version)
	return cursor
}

// Version returns the version of the current entry, or 0 at the end.
func (c *Cursor) Version() int64 {
	if c.index == len(c.remaining.Versions) {
		return 0
	}
	return c.remaining.Versions[c.index]
}

// Value returns the value of the current entry, in a map with values.
func (c *Cursor) Value() uint64 { return c.remaining.Values[c.index] }

// Advance moves past the current entry.
func (c *Cursor) Advance() {
	c.index++
	if c.index == len(c.remaining.Versions) {
		*c = *c.source.SeekAfter(c.remaining.getLastVersion())
	}
}

// Err returns the error that ended the iteration, if any.
func (c *Cursor) Err() error { return c.err }
