package mapping

import (
	"hash/maphash"
	"reflect"
	"slices"
	"sort"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
)

// A pod reads and publishes in about ten cells. Those edges are 32-bit IDs, which are half the size of pointers, and which the
// garbage collector does not follow.

// keySeed is random, because tenants choose names.
var keySeed = maphash.MakeSeed()

type cellKey struct {
	index *adapters.IndexID
	key   string
}

func (k cellKey) computeHash() uint32 { return uint32(maphash.Comparable(keySeed, k)) }

// cell is one key of one index. It exists while it has a publisher or a reader.
type cell struct {
	cellKey
	// publications is sorted by compareSubjects.
	publications []publication
	readers      []readerEntry
	id           uint32
	// valueReaderCount is the number of readers with readsValues.
	valueReaderCount uint32
}

type publication struct {
	subjectID uint32
	value     any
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

// hasValue and listValues accept a nil c.
func (c *cell) hasValue() bool { return c != nil && len(c.publications) > 0 }

func (c *cell) listValues() []any {
	if c == nil {
		return nil
	}
	values := make([]any, len(c.publications))
	for index := range values {
		values[index] = c.publications[index].value
	}
	return values
}

// findCell returns nil if key has no cell.
func (g *graph) findCell(key cellKey) *cell {
	return g.cells.findValue(key.computeHash(), func(c *cell) bool { return c.cellKey == key })
}

func (g *graph) loadCell(key cellKey) *cell {
	c := g.findCell(key)
	if c == nil {
		c = &cell{cellKey: key}
		c.id = g.cells.addValue(key.computeHash(), c)
	}
	return c
}

// deleteUnusedCell accepts a cell that is already deleted.
func (g *graph) deleteUnusedCell(c *cell) {
	if !c.hasValue() && len(c.readers) == 0 && g.cells.values[c.id] == c {
		g.cells.removeValue(c.computeHash(), c.id)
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
		c := g.cells.values[read.cellID]
		if c.readers[read.readerIndex].readsValues() {
			c.valueReaderCount--
		}
		moved := c.readers[len(c.readers)-1]
		g.subjects.values[moved.subjectID].reads[moved.taggedIndex&^valueReadFlag].readerIndex = read.readerIndex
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
			g.enqueueSubject(g.subjects.values[entry.subjectID])
		}
	}
}

// setValues replaces what s publishes in c, and queues the subjects that this affects.
func (g *graph) setValues(c *cell, s *subject, values []any) {
	start := sort.Search(len(c.publications), func(index int) bool {
		return compareSubjects(g.subjects.values[c.publications[index].subjectID], s) >= 0
	})
	end := start
	for end < len(c.publications) && c.publications[end].subjectID == s.id {
		end++
	}
	hadValue := c.hasValue()
	g.retention.recordWrite(c)
	if slices.EqualFunc(c.publications[start:end], values, func(previous publication, value any) bool { return reflect.DeepEqual(previous.value, value) }) {
		return
	}
	added := make([]publication, len(values))
	for index, value := range values {
		added[index] = publication{s.id, value}
	}
	c.publications = slices.Replace(c.publications, start, end, added...)
	g.enqueueReaders(c, hadValue != c.hasValue())
	if group := g.indexGroups[c.index]; group != nil {
		g.enqueueSubject(g.loadSubject(group, c.key))
	}
}
