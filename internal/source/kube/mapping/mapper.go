// Package mapping runs the adapters on a cluster's objects, and turns each commit into the difference that it makes to
// their output. It has no I/O and no clock.
//
// The action of a commit depends only on the commit, on the objects that were in the store just before it, and on the
// stream.History. A Mapper that was given that History and loaded from a list at some revision therefore produces the same
// actions and snapshots as one that followed every commit up to that revision. Every change here must keep that property.
package mapping

import (
	"cmp"
	"iter"
	"reflect"
	"slices"

	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// Version identifies the mapping rules. Increment it when the same objects give different actions, so that an
// upgraded agent sends a snapshot instead of continuing the chain of its predecessor.
const Version = 16

// The Version of earlier releases.
const (
	release020Version = 14
	release030Version = 15
)

// GetVersion returns the version of the rules that apply at featureVersion.
func GetVersion(featureVersion feature.Version) int {
	switch {
	case featureVersion.Has(feature.ObjectLimits):
		return Version
	case featureVersion.Has(feature.KeptCharges):
		return release030Version
	default:
		return release020Version
	}
}

// Mapper holds the mapped state of one cluster. The bodies that it returns are immutable.
type Mapper struct {
	graph
	identity string
}

// New returns a Mapper with no objects.
func New(options adapters.Options, scope commit.Scope, history stream.History) *Mapper {
	options.ServerMinorVersion = scope.ServerMinorVersion
	history.ReadKinds |= uint64(options.ListReadableKinds(scope))
	m := &Mapper{identity: scope.Identity, graph: graph{
		options: &options, unreadable: scope.Unreadable, history: history, retention: decodeRetentionTable(history.Retained),
		kindGroups: map[string]*subjectGroup{}, indexGroups: map[*adapters.IndexID]*subjectGroup{},
		bodies: newBodyTable(), gaps: gapTable{reasons: map[string]*gapRecord{}},
	}}
	m.bodies.transfersHolders = options.FeatureVersion.Has(feature.SharedClaimQueues)
	for _, adapter := range options.ListAdapters() {
		for _, handler := range adapter.Handlers {
			group := m.loadGroup(handler)
			group.handlers = append(group.handlers, handler)
		}
	}
	for _, kind := range adapters.ListKinds() {
		// The adapter of the definitions states the gap of a custom kind, if the cluster has that kind.
		if cause := scope.Unreadable[kind.String()]; cause != "" && !kind.IsCustom {
			m.gaps.replaceGaps(nil, []adapters.Gap{options.NewUnreadableKindGap(kind, cause, adapters.KindSet(history.ReadKinds))})
		}
	}
	m.enqueueSubject(m.loadSubject(m.indexGroups[nil], ""))
	return m
}

func (m *Mapper) loadGroup(handler adapters.Handler) *subjectGroup {
	group := &subjectGroup{kind: handler.Kind}
	if handler.Kind != nil {
		group.name = handler.Kind.String()
		m.kindGroups[group.name] = cmp.Or(m.kindGroups[group.name], group)
		return m.kindGroups[group.name]
	}
	if handler.Index != nil {
		group.name = handler.Index.Name
	}
	m.indexGroups[handler.Index] = cmp.Or(m.indexGroups[handler.Index], group)
	return m.indexGroups[handler.Index]
}

// LoadObject adds an object of the initial state, in any order. After the first MapEvent, it adds an object that the next
// event makes visible.
func (m *Mapper) LoadObject(kind *commit.Kind, object commit.Object) {
	if kind == commit.Pods {
		m.advanceClock(object.GetCreationTimestamp().Unix())
	}
	m.evaluateSubject(m.loadSubject(m.kindGroups[kind.String()], formatSubject(object)), adapters.TrimObject(object), nil, adapters.CallHandlers)
}

// AreEquivalent reports whether the adapters give equal outputs for two objects of kind. It does not change the state.
func (m *Mapper) AreEquivalent(kind *commit.Kind, first, second commit.Object) bool {
	temporary := &subject{group: m.kindGroups[kind.String()], name: formatSubject(first)}
	temporary.id = m.subjects.addValue(0, temporary)
	defer m.subjects.removeValue(0, temporary.id)
	firstCall, secondCall := m.newContext(temporary), m.newContext(temporary)
	adapters.CallHandlers(firstCall, temporary.group.handlers, first)
	adapters.CallHandlers(secondCall, temporary.group.handlers, second)
	for _, c := range m.detachReads(temporary) {
		m.deleteUnusedCell(c)
	}
	// Outputs with a Contribution.Restate are never deeply equal.
	return reflect.DeepEqual(first, second) || reflect.DeepEqual(firstCall.Output, secondCall.Output)
}

// RemoveKind removes every object of kind, as part of the next event.
func (m *Mapper) RemoveKind(kind *commit.Kind) {
	group := m.kindGroups[kind.String()]
	for _, s := range m.subjects.values {
		if s != nil && s.group == group {
			m.removeSubject(s)
		}
	}
}

// RestateDependents makes the next event send the bodies that depended on the objects of RemoveKind, even if they are unchanged.
func (m *Mapper) RestateDependents() {
	m.evaluateQueue()
	m.bodies.isRestating = true
}

// FinishLoading ends the initial state. Call it once, before any other method but LoadObject.
func (m *Mapper) FinishLoading() {
	m.evaluateQueue()
	m.updateRetention()
	m.gaps.updateCoverage()
	m.bodies.startRecording()
}

// MapEvent applies event and returns the parts of its action, or none if the mapped state did not change. The caller sets
// Cluster and PrevVersion.
func (m *Mapper) MapEvent(event commit.Event) []action.Action {
	group, name := m.kindGroups[event.Kind.String()], formatSubject(event.Object)
	wasUnowned := event.Kind == commit.Namespaces && adapters.GetOwner(m.peekValues, name) == ""
	if event.Object.GetNamespace() == "" {
		m.dropTransientValues()
	}
	if event.Type != watch.Deleted {
		if m.findSubject(group, name) == nil {
			m.retention.addValues(adapters.ListCreationValues(event.Object))
		}
		m.LoadObject(event.Kind, event.Object)
	}
	committed := m.findSubject(group, name)
	if event.Type == watch.Deleted && committed != nil {
		m.removeSubject(committed)
	}
	m.evaluateQueue()
	m.updateRetention()
	m.bodies.isAdopting = wasUnowned && adapters.GetOwner(m.peekValues, name) != ""
	changes, principal := m.bodies.collectChanges(committed, m.definesSubject)
	// The coverage is what makes the commit of an unevaluated object read unchecked, so it is sent even if it is unchanged.
	if m.gaps.updateCoverage() || event.Type != watch.Deleted && committed.isUnevaluated() {
		changes = slices.Insert(changes, 0, action.Body(&action.PutCoverage{Gaps: m.gaps.coverage}))
	}
	if len(changes) == 0 {
		return nil
	}
	header := action.Action{Version: event.Revision, Tenant: adapters.GetOwner(m.peekValues, event.Object.GetNamespace())}
	if !event.ReceivedAt.IsZero() {
		header.Time = event.ReceivedAt.UnixNano()
	}
	if event.Type != watch.Deleted && principal != nil {
		header.Actor = adapters.ShortenName(inferActor(event.Object, principal))
		header.ActorInferred = header.Actor != ""
	}
	var parts []action.Action
	for _, body := range buildTransaction(changes, m.options.FeatureVersion) {
		header.Body = body
		parts = append(parts, header)
	}
	return parts
}

func (g *graph) peekValues(index *adapters.IndexID, key string) []any {
	return g.findCell(cellKey{index, key}).listValues()
}

// GetHistory returns what a Mapper that continues the work of m must start with.
func (m *Mapper) GetHistory() stream.History { return m.history }

// ListCoverageGaps returns what is not checked, sorted by reason. The caller must not modify the result.
func (m *Mapper) ListCoverageGaps() []action.CoverageGap { return m.gaps.coverage }

// ListOmittedSources returns the Snapshot.OmittedSources of the current state.
func (m *Mapper) ListOmittedSources() []string {
	return listDistinct(m.gaps.omittedKinds, len(m.gaps.omittedKinds))
}

// ListObjects returns the objects of a snapshot of the current state, in a stable order.
func (m *Mapper) ListObjects() []action.Body { return slices.Collect(m.iterateObjects()) }

func (m *Mapper) iterateObjects() iter.Seq[action.Body] {
	subjects := slices.DeleteFunc(slices.Clone(m.subjects.values), func(s *subject) bool { return s == nil })
	slices.SortFunc(subjects, compareSubjects)
	return m.bodies.iterateBodies(subjects)
}

// BuildSnapshot yields the parts of a snapshot of the current state, which must not change meanwhile. It holds one part at a time.
func (m *Mapper) BuildSnapshot() iter.Seq[action.Body] {
	return func(yield func(action.Body) bool) {
		omittedGroups := slices.Collect(slices.Chunk(m.ListOmittedSources(), maxOmittedSourcesPerPart))
		groups := appendEmptyGroups(splitBodies(m.iterateObjects()), len(omittedGroups))
		var upload uploadDigest
		for objects := range groups {
			upload.addPart(objects)
		}
		var index int
		for objects := range groups {
			part := &action.Snapshot{Part: index, Parts: upload.partCount, Objects: objects, Identity: m.identity}
			part.Upload = upload.formatUpload(m.options.FeatureVersion)
			if index == 0 {
				part.Coverage = m.gaps.coverage
			}
			if index < len(omittedGroups) {
				part.OmittedSources = omittedGroups[index]
			}
			if !yield(part) {
				return
			}
			index++
		}
	}
}

func formatSubject(object commit.Object) string {
	if object.GetNamespace() == "" {
		return object.GetName()
	}
	return adapters.FormatKey(object.GetNamespace(), object.GetName())
}
