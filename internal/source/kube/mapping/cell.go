package mapping

import (
	"reflect"
	"slices"
	"sort"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
)

// A pod reads and publishes in about ten cells. Those edges are 32-bit IDs, which are half the size of pointers, and which the
// garbage collector does not follow.

// idTable gives each of its values an ID, and reuses those of removed values.
type idTable[Value any] struct {
	values  []*Value
	freeIDs []uint32
}

func (t *idTable[Value]) addValue(value *Value) (id uint32) {
	if len(t.freeIDs) == 0 {
		t.values = append(t.values, value)
		return uint32(len(t.values) - 1)
	}
	id, t.freeIDs = t.freeIDs[len(t.freeIDs)-1], t.freeIDs[:len(t.freeIDs)-1]
	t.values[id] = value
	return id
}

func (t *idTable[Value]) removeValue(id uint32) {
	t.values[id], t.freeIDs = nil, append(t.freeIDs, id)
}

type cellKey struct {
	index *adapters.IndexID
	key   string
}

// cell is one key of one index. It exists while it has a publisher or a reader.
type cell struct {
	cellKey
	// publisherIDs has the subject of each of values. Both are sorted by compareSubjects.
	publisherIDs []uint32
	values       []any
	readers      []readerEntry
	id           uint32
	// valueReaderCount is the number of readers with readsValues.
	valueReaderCount uint32
}

// readerEntry and readEntry are the two ends of one edge. Each has the index of the other.
type readerEntry struct {
	subjectID uint32
	// taggedIndex is the index in subject.reads, plus valueReadFlag if the subject read the values, and not only their presence.
	taggedIndex uint32
}

type readEntry struct{ cellID, readerIndex uint32 }

const valueReadFlag = 1 << 31

func (e readerEntry) readsValues() bool { return e.taggedIndex&valueReadFlag != 0 }

// getValues accepts a nil c. The result is valid until the next publication.
func (c *cell) getValues() []any {
	if c == nil {
		return nil
	}
	return c.values
}

func (g *graph) loadCell(key cellKey) *cell {
	c := g.cells[key]
	if c == nil {
		c = &cell{cellKey: key}
		c.id, g.cells[key] = g.cellIDs.addValue(c), c
	}
	return c
}

// deleteUnusedCell accepts a cell that is already deleted.
func (g *graph) deleteUnusedCell(c *cell) {
	if len(c.values) == 0 && len(c.readers) == 0 && g.cellIDs.values[c.id] == c {
		delete(g.cells, c.cellKey)
		g.cellIDs.removeValue(c.id)
	}
}

// addReader may be called only while the functions of s run. No other subject reads meanwhile, so s is the last reader if it is one.
func (c *cell) addReader(s *subject, readsValues bool) {
	if len(c.readers) == 0 || c.readers[len(c.readers)-1].subjectID != s.id {
		c.readers = append(c.readers, readerEntry{s.id, uint32(len(s.reads))})
		s.reads = append(s.reads, readEntry{c.id, uint32(len(c.readers) - 1)})
	}
	if entry := &c.readers[len(c.readers)-1]; readsValues && !entry.readsValues() {
		entry.taggedIndex |= valueReadFlag
		c.valueReaderCount++
	}
}

// detachReads removes s from the queue and from the readers of each cell, and returns those cells.
func (g *graph) detachReads(s *subject) []*cell {
	cells := make([]*cell, len(s.reads))
	for index, read := range s.reads {
		c := g.cellIDs.values[read.cellID]
		if c.readers[read.readerIndex].readsValues() {
			c.valueReaderCount--
		}
		moved := c.readers[len(c.readers)-1]
		g.subjectIDs.values[moved.subjectID].reads[moved.taggedIndex&^valueReadFlag].readerIndex = read.readerIndex
		c.readers[read.readerIndex] = moved
		cells[index], c.readers = c, c.readers[:len(c.readers)-1]
	}
	s.reads, s.isQueued = nil, false
	return cells
}

func (g *graph) enqueueReaders(c *cell, isPresenceChanged bool) {
	if c == nil || !isPresenceChanged && c.valueReaderCount == 0 {
		return
	}
	for _, entry := range c.readers {
		if isPresenceChanged || entry.readsValues() {
			g.enqueueSubject(g.subjectIDs.values[entry.subjectID])
		}
	}
}

// setValues replaces what s publishes in c, and queues the subjects that this affects.
func (g *graph) setValues(c *cell, s *subject, values []any) {
	start := sort.Search(len(c.publisherIDs), func(index int) bool { return compareSubjects(g.subjectIDs.values[c.publisherIDs[index]], s) >= 0 })
	end := start
	for end < len(c.publisherIDs) && c.publisherIDs[end] == s.id {
		end++
	}
	wasEmpty := len(c.values) == 0
	g.retention.recordWrite(c)
	if slices.EqualFunc(c.values[start:end], values, reflect.DeepEqual) {
		return
	}
	c.publisherIDs = slices.Replace(c.publisherIDs, start, end, slices.Repeat([]uint32{s.id}, len(values))...)
	c.values = slices.Replace(c.values, start, end, values...)
	g.enqueueReaders(c, wasEmpty || len(c.values) == 0)
	if group := g.indexGroups[c.index]; group != nil {
		g.enqueueSubject(g.loadSubject(group, c.key))
	}
}
