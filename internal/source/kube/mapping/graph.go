package mapping

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strconv"

	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// maxEvaluationsPerSubject bounds how often one commit evaluates one subject. Only a cycle of indexes reaches it.
const maxEvaluationsPerSubject = 100

// subjectGroup is the subjects of one kind or of one index, with the functions that evaluate each of them.
type subjectGroup struct {
	name string
	// kind is nil for an index, and for the group whose only subject is the cluster.
	kind     *commit.Kind
	handlers []adapters.Handler
	// fallback is the template of subjects that have no similar ones.
	fallback templateEntry
}

// subject is one object or one index key, with the last output of its functions.
//
// Unless isQueued is set, that output equals what the functions would return now, and the subject is a reader of
// exactly the cells in reads.
type subject struct {
	group   *subjectGroup
	name    string
	content content
	reads   []readEntry
	// publications has the ID of each cell in which the subject publishes.
	publications []uint32
	// extras is nil if it would be empty, as for most pods.
	extras *subjectExtras
	id     uint32
	// bodyKinds has the getKindBit of each body.
	bodyKinds uint16
	isQueued  bool
}

type subjectExtras struct {
	gaps []adapters.Gap
	memo any
}

func (s *subject) getExtras() subjectExtras { return ptr.Deref(s.extras, subjectExtras{}) }

func (s *subject) isUnevaluated() bool {
	return slices.ContainsFunc(s.getExtras().gaps, func(gap adapters.Gap) bool { return gap.IsUnevaluated })
}

func compareSubjects(a, b *subject) int {
	return cmp.Or(cmp.Compare(a.group.name, b.group.name), cmp.Compare(a.name, b.name))
}

// definesSubject reports whether other, which may be nil, is s or an index key to which s publishes.
func (g *graph) definesSubject(s, other *subject) bool {
	return other == s || other != nil && other.group.kind == nil &&
		slices.ContainsFunc(s.publications, func(id uint32) bool {
			return g.cells.values[id].cellKey == cellKey{other.group.handlers[0].Index, other.name}
		})
}

// graph evaluates subjects, and evaluates them again when what they read has changed.
type graph struct {
	options     *adapters.Options
	unreadable  map[string]string
	kindGroups  map[string]*subjectGroup
	indexGroups map[*adapters.IndexID]*subjectGroup
	subjects    idTable[subject]
	cells       idTable[cell]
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

func hashSubjectKey(group *subjectGroup, name string) uint32 {
	return uint32(maphash.Comparable(keySeed, group) ^ maphash.String(keySeed, name))
}

// findSubject returns nil if there is none.
func (g *graph) findSubject(group *subjectGroup, name string) *subject {
	return g.subjects.findValue(hashSubjectKey(group, name), func(s *subject) bool { return s.group == group && s.name == name })
}

func (g *graph) loadSubject(group *subjectGroup, name string) *subject {
	s := g.findSubject(group, name)
	if s == nil {
		s = &subject{group: group, name: name}
		s.id = g.subjects.addValue(hashSubjectKey(group, name), s)
	}
	return s
}

func (g *graph) enqueueSubject(s *subject) {
	if !s.isQueued {
		s.isQueued = true
		g.queue = append(g.queue, s)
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
		var object commit.Object
		var encoded []byte
		switch {
		case s.group.kind != nil:
			_, encoded = s.content.unpack(true)
			object = commit.DecodeObject(s.group.kind, encoded)
		case s.group.handlers[0].Index != nil && !g.findCell(cellKey{s.group.handlers[0].Index, s.name}).hasValue():
			g.removeSubject(s)
			continue
		}
		if evaluationCounts[s] > maxEvaluationsPerSubject {
			g.evaluateSubject(s, object, encoded, skipCycle)
		} else {
			g.evaluateSubject(s, object, encoded, adapters.CallHandlers)
		}
	}
	g.queue = nil
}

// handlerCaller is adapters.CallHandlers or skipCycle.
type handlerCaller func(*adapters.Context, []adapters.Handler, commit.Object)

func skipCycle(call *adapters.Context, handlers []adapters.Handler, object commit.Object) {
	adapters.SkipHandlers(call, handlers, object, adapters.ErrCycle)
}

// evaluateSubject runs the functions of s. object is nil for an index key. encoded is nil, or the encoding of object.
func (g *graph) evaluateSubject(s *subject, object commit.Object, encoded []byte, callHandlers handlerCaller) {
	previousReads := g.detachReads(s)
	call := g.newContext(s)
	callHandlers(call, s.group.handlers, object)
	g.replaceOutput(s, call, func() []byte {
		if object != nil && encoded == nil && len(s.reads) > 0 {
			return encodeObject(object)
		}
		return encoded
	})
	s.reads = slices.Clone(s.reads) // The clone has no spare capacity.
	for _, c := range previousReads {
		g.deleteUnusedCell(c)
	}
}

// newContext returns a context that makes s a reader of what its functions read.
func (g *graph) newContext(s *subject) *adapters.Context {
	return &adapters.Context{Options: g.options, State: reader{g, s}, Group: s.group.name, Subject: s.name, Kind: s.group.kind, Memo: s.getExtras().memo}
}

func (g *graph) removeSubject(s *subject) {
	for _, c := range g.detachReads(s) {
		g.deleteUnusedCell(c)
	}
	g.replaceOutput(s, &adapters.Context{Options: g.options}, func() []byte { return nil })
	g.subjects.removeValue(hashSubjectKey(s.group, s.name), s.id)
}

// replaceOutput takes the result of call. It calls encode, which returns the object to store, after the last read of s.
func (g *graph) replaceOutput(s *subject, call *adapters.Context, encode func() []byte) {
	output, memo := &call.Output, call.Memo
	gaps := slices.Concat(output.Gaps, g.bodies.replaceContributions(s, call, encode))
	g.gaps.replaceGaps(s.getExtras().gaps, gaps)

	var published []uint32
	values := map[*cell][]any{}
	for _, publication := range output.Publications {
		c := g.loadCell(cellKey{publication.Index, publication.Key})
		if values[c] == nil {
			published = append(published, c.id)
		}
		values[c] = append(values[c], publication.Value)
	}
	for _, id := range s.publications {
		if c := g.cells.values[id]; values[c] == nil {
			g.setValues(c, s, nil)
			g.deleteUnusedCell(c)
		}
	}
	for _, id := range published {
		c := g.cells.values[id]
		g.setValues(c, s, values[c])
	}
	s.publications, s.extras = published, nil
	if len(gaps) > 0 || memo != nil {
		s.extras = &subjectExtras{gaps, memo}
	}
	g.addFilterBits(output.FilterBits)
}

func (g *graph) addFilterBits(bits adapters.Filter) {
	if uint64(bits)&^g.history.Filter != 0 {
		g.history.Filter |= uint64(bits)
		g.enqueueReaders(g.findCell(filterKey), true)
	}
}

// advanceClock raises the clock to unixSeconds, and queues the subjects whose deadline has passed.
func (g *graph) advanceClock(unixSeconds int64) {
	g.history.Clock = max(g.history.Clock, unixSeconds)
	for len(g.deadlines) > 0 && g.deadlines[0] <= g.history.Clock {
		g.enqueueReaders(g.findCell(newDeadlineKey(g.deadlines[0])), true)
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
	c.addReader(r.subject, readsValues)
	return c
}

func (r reader) ListValues(index *adapters.IndexID, key string) []any {
	return r.readCell(cellKey{index, key}, true).listValues()
}

func (r reader) GetFirstValue(index *adapters.IndexID, key string) any {
	if c := r.readCell(cellKey{index, key}, true); c.hasValue() {
		return c.publications[0].value
	}
	return nil
}

func (r reader) HasValue(index *adapters.IndexID, key string) bool {
	return r.readCell(cellKey{index, key}, false).hasValue()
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
