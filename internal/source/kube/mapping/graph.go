package mapping

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strconv"

	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// maxEvaluationsPerSubject bounds how often one commit evaluates one subject. Only a cycle of indexes reaches it.
const maxEvaluationsPerSubject = 1000

// subjectGroup is the subjects of one kind or of one index, with the functions that evaluate each of them.
type subjectGroup struct {
	name string
	// kind is nil for an index, and for the group whose only subject is the cluster.
	kind     *commit.Kind
	handlers []adapters.Handler
	subjects map[string]*subject
}

// subject is one object or one index key, with the last output of its functions.
//
// Unless isQueued is set, that output equals what the functions would return now, and the subject is a reader of
// exactly the cells in reads.
type subject struct {
	group *subjectGroup
	name  string
	// encoded is the object. It is nil if the functions read nothing else, so that they never run on it again.
	encoded []byte
	bodies  storedBodies
	reads   []*cell
	// extras is nil if it would be empty, as for most pods.
	extras   *subjectExtras
	isQueued bool
}

type subjectExtras struct {
	publications []*cell
	gaps         []adapters.Gap
	memo         any
}

func (s *subject) getExtras() subjectExtras { return ptr.Deref(s.extras, subjectExtras{}) }

func compareSubjects(a, b *subject) int {
	return cmp.Or(cmp.Compare(a.group.name, b.group.name), cmp.Compare(a.name, b.name))
}

// definesSubject reports whether other, which may be nil, is s or an index key to which s publishes.
func (s *subject) definesSubject(other *subject) bool {
	return other == s || other != nil && other.group.kind == nil &&
		slices.ContainsFunc(s.getExtras().publications, func(c *cell) bool { return c.cellKey == cellKey{other.group.handlers[0].Index, other.name} })
}

type cellKey struct {
	index *adapters.IndexID
	key   string
}

// cell is one key of one index. It exists while it has a publisher or a reader.
type cell struct {
	cellKey
	// publishers is sorted by compareSubjects.
	publishers []publisher
	// values caches the concatenated values of publishers, or is nil.
	values []any
	// readers maps each reader to whether it read the values, and not only their presence.
	readers map[*subject]bool
	// valueReaderCount is the number of true values in readers.
	valueReaderCount int
}

type publisher struct {
	subject *subject
	values  []any
}

func (c *cell) listValues() []any {
	if len(c.publishers) == 1 {
		return c.publishers[0].values
	}
	if c.values == nil {
		for _, entry := range c.publishers {
			c.values = append(c.values, entry.values...)
		}
	}
	return c.values
}

// graph evaluates subjects, and evaluates them again when what they read has changed.
type graph struct {
	options     *adapters.Options
	unreadable  map[string]string
	kindGroups  map[string]*subjectGroup
	indexGroups map[*adapters.IndexID]*subjectGroup
	cells       map[cellKey]*cell
	queue       []*subject
	bodies      bodyTable
	gaps        gapTable
	history     stream.History
	retention   retentionTable
	// deadlines holds each time that a reader of the clock has waited for. It is sorted, and after history.Clock.
	deadlines []int64
}

// The readers of graph.history are those of these cells, which never have a value.
var (
	filterKey  = cellKey{index: &adapters.IndexID{Name: "filter"}}
	clockIndex = &adapters.IndexID{Name: "clock"}
)

func newDeadlineKey(unixSeconds int64) cellKey {
	return cellKey{clockIndex, strconv.FormatInt(unixSeconds, 10)}
}

func (g *graph) loadSubject(group *subjectGroup, name string) *subject {
	if group.subjects[name] == nil {
		group.subjects[name] = &subject{group: group, name: name}
	}
	return group.subjects[name]
}

func (g *graph) loadCell(key cellKey) *cell {
	if g.cells[key] == nil {
		g.cells[key] = &cell{cellKey: key}
	}
	return g.cells[key]
}

func (g *graph) deleteUnusedCell(c *cell) {
	if len(c.publishers) == 0 && len(c.readers) == 0 {
		delete(g.cells, c.cellKey)
	}
}

func (g *graph) enqueueSubject(s *subject) {
	if !s.isQueued {
		s.isQueued = true
		g.queue = append(g.queue, s)
	}
}

func (g *graph) enqueueReaders(c *cell, isPresenceChanged bool) {
	if c == nil || !isPresenceChanged && c.valueReaderCount == 0 {
		return
	}
	for reader, readsValues := range c.readers {
		if readsValues || isPresenceChanged {
			g.enqueueSubject(reader)
		}
	}
}

// evaluateQueue evaluates subjects until every output is current. The result does not depend on their order.
func (g *graph) evaluateQueue() {
	evaluationCounts := map[*subject]int{}
	for len(g.queue) > 0 {
		s := g.queue[0]
		g.queue = g.queue[1:]
		if !s.isQueued {
			continue
		}
		evaluationCounts[s]++
		if evaluationCounts[s] > maxEvaluationsPerSubject {
			panic(fmt.Sprintf("mapping: the output of %s %q depends on itself", s.group.name, s.name))
		}
		switch {
		case s.group.kind != nil:
			g.evaluateSubject(s, commit.DecodeObject(s.group.kind, s.encoded))
		case s.group.handlers[0].Index == nil, len(g.cells[cellKey{s.group.handlers[0].Index, s.name}].getPublishers()) > 0:
			g.evaluateSubject(s, nil)
		default:
			g.removeSubject(s)
		}
	}
	g.queue = nil
}

func (c *cell) getPublishers() []publisher {
	if c == nil {
		return nil
	}
	return c.publishers
}

// evaluateSubject runs the functions of s. object is nil for an index key.
func (g *graph) evaluateSubject(s *subject, object commit.Object) {
	previousReads := g.detachReads(s)
	output, memo := g.callHandlers(s, object)
	g.replaceOutput(s, output, memo)
	for _, c := range previousReads {
		g.deleteUnusedCell(c)
	}
}

// callHandlers returns the output of the functions of s, and makes s a reader of what they read.
func (g *graph) callHandlers(s *subject, object commit.Object) (output adapters.Output, memo any) {
	call := adapters.Context{Options: g.options, State: reader{g, s}, Subject: s.name, Kind: s.group.kind, Memo: s.getExtras().memo}
	object = adapters.RestoreObject(&call, object)
	for _, handler := range s.group.handlers {
		if object != nil {
			handler.HandleObject(&call, object)
		} else {
			handler.HandleKey(&call, s.name)
		}
	}
	return call.Output, call.Memo
}

func (g *graph) removeSubject(s *subject) {
	for _, c := range g.detachReads(s) {
		g.deleteUnusedCell(c)
	}
	g.replaceOutput(s, adapters.Output{}, nil)
	delete(s.group.subjects, s.name)
}

// detachReads removes s from the queue and from the readers of each cell, and returns those cells.
func (g *graph) detachReads(s *subject) []*cell {
	reads := s.reads
	s.reads, s.isQueued = nil, false
	for _, c := range reads {
		if c.readers[s] {
			c.valueReaderCount--
		}
		delete(c.readers, s)
	}
	return reads
}

func (g *graph) replaceOutput(s *subject, output adapters.Output, memo any) {
	gaps := slices.Concat(output.Gaps, g.bodies.replaceContributions(s, output))
	g.gaps.replaceGaps(s.getExtras().gaps, gaps)

	var published []*cell
	values := map[*cell][]any{}
	for _, publication := range output.Publications {
		c := g.loadCell(cellKey{publication.Index, publication.Key})
		if values[c] == nil {
			published = append(published, c)
		}
		values[c] = append(values[c], publication.Value)
	}
	for _, c := range s.getExtras().publications {
		if values[c] == nil {
			g.setValues(c, s, nil)
			g.deleteUnusedCell(c)
		}
	}
	for _, c := range published {
		g.setValues(c, s, values[c])
	}
	s.extras = nil
	if len(published)+len(gaps) > 0 || memo != nil {
		s.extras = &subjectExtras{published, gaps, memo}
	}
	g.addFilterBits(output.FilterBits)
}

// setValues replaces what s publishes in c, and queues the subjects that this affects.
func (g *graph) setValues(c *cell, s *subject, values []any) {
	position, found := slices.BinarySearchFunc(c.publishers, s, func(entry publisher, s *subject) int { return compareSubjects(entry.subject, s) })
	wasEmpty := len(c.publishers) == 0
	g.retention.recordWrite(c)
	switch {
	case values == nil:
		c.publishers = slices.Delete(c.publishers, position, position+1)
	case !found:
		c.publishers = slices.Insert(c.publishers, position, publisher{s, values})
	case reflect.DeepEqual(c.publishers[position].values, values):
		return
	default:
		c.publishers[position].values = values
	}
	c.values = nil
	g.enqueueReaders(c, wasEmpty || len(c.publishers) == 0)
	if group := g.indexGroups[c.index]; group != nil {
		g.enqueueSubject(g.loadSubject(group, c.key))
	}
}

func (g *graph) addFilterBits(bits adapters.Filter) {
	if uint64(bits)&^g.history.Filter != 0 {
		g.history.Filter |= uint64(bits)
		g.enqueueReaders(g.cells[filterKey], true)
	}
}

// advanceClock raises the clock to unixSeconds, and queues the subjects whose deadline has passed.
func (g *graph) advanceClock(unixSeconds int64) {
	g.history.Clock = max(g.history.Clock, unixSeconds)
	for len(g.deadlines) > 0 && g.deadlines[0] <= g.history.Clock {
		g.enqueueReaders(g.cells[newDeadlineKey(g.deadlines[0])], true)
		g.deadlines = g.deadlines[1:]
	}
}

// reader implements adapters.State for the functions of one subject.
type reader struct {
	graph   *graph
	subject *subject
}

func (r reader) readCell(key cellKey, readsValues bool) *cell {
	c := r.graph.loadCell(key)
	hasReadValues, isReader := c.readers[r.subject]
	if !isReader {
		r.subject.reads = append(r.subject.reads, c)
	}
	if c.readers == nil {
		c.readers = map[*subject]bool{}
	}
	if readsValues && !hasReadValues {
		c.valueReaderCount++
	}
	c.readers[r.subject] = readsValues || hasReadValues
	return c
}

func (r reader) ListValues(index *adapters.IndexID, key string) []any {
	return r.readCell(cellKey{index, key}, true).listValues()
}

func (r reader) GetFirstValue(index *adapters.IndexID, key string) any {
	if c := r.readCell(cellKey{index, key}, true); len(c.publishers) > 0 {
		return c.publishers[0].values[0]
	}
	return nil
}

func (r reader) HasValue(index *adapters.IndexID, key string) bool {
	return len(r.readCell(cellKey{index, key}, false).publishers) > 0
}

func (r reader) HasClockReached(unixSeconds int64) bool {
	if unixSeconds <= r.graph.history.Clock {
		return true
	}
	r.readCell(newDeadlineKey(unixSeconds), false)
	if position, found := slices.BinarySearch(r.graph.deadlines, unixSeconds); !found {
		r.graph.deadlines = slices.Insert(r.graph.deadlines, position, unixSeconds)
	}
	return false
}

func (r reader) GetFilter() adapters.Filter {
	r.readCell(filterKey, false)
	return adapters.Filter(r.graph.history.Filter)
}

func (r reader) IsReadable(kind *commit.Kind) bool { return r.GetUnreadableCause(kind) == "" }

func (r reader) GetUnreadableCause(kind *commit.Kind) string {
	return r.graph.unreadable[kind.String()]
}

func (r reader) GetReadKinds() adapters.KindSet { return adapters.KindSet(r.graph.history.ReadKinds) }
