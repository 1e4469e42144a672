// Package ownrules evaluates the rules that a configuration defines, in the router's goroutine at the end of each action.
//
// It also sums what the fleet limits count (usage.go).
//
// It keeps no copy of a pod or claim. A plain bind, allocate or put is evaluated from its body. For anything else it has
// the shards apply their queued messages, and reads the ledger. So only the subjects that are in a condition or
// in a sum take memory, and nothing here is stored: a batch.Rebuild derives it all.
//
// Most rules on a pod or claim are decided by its namespace, its node or its content alone (exemptions.go). The others
// are evaluated in groups that read the same fields, whose results are memoized by the fingerprint of those fields'
// values (evaluate.go). So CEL seldom runs. No result depends on a cache.
package ownrules

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Contents is the ledger that a Set is part of. The key of a pod or claim is its identifier, and otherwise its name.
type Contents interface {
	// Wait returns when no shard runs. Flush also has them apply every queued message.
	Wait()
	Flush(openAction uint32)
	// Read reports whether an object is live or known, and sets or appends to its fields if so. No shard may run, and a
	// pod or claim needs a Flush.
	Read(kind rules.ObjectKind, key string, read *rules.Object) bool
	// ReadIdentity is Read for the name, namespace and tenant of a pod or claim. It may run beside the shards.
	ReadIdentity(kind rules.ObjectKind, id string, read *rules.Object) bool
	// VisitAll passes visit at least every object of kind that Read finds.
	VisitAll(kind rules.ObjectKind, visit func(key, namespace string))
	// VisitReferrers passes visit the pods on a node or the claims in a pool, after a Flush, or the pods that list a claim.
	VisitReferrers(kind rules.ObjectKind, key string, visit func(id string))
	// FindObject returns the record of a live pod or claim, which is valid until the end of the action, or the zero Handle.
	FindObject(kind rules.ObjectKind, id string) store.Handle
	GetID(kind rules.ObjectKind, handle store.Handle) string
	// SortObjects sorts handles by their identifiers, and returns them without repeats.
	SortObjects(kind rules.ObjectKind, handles []store.Handle) []store.Handle
	// VisitByHash passes visit each live pod or claim whose identifier has the router.HashID hash.
	VisitByHash(kind rules.ObjectKind, hash store.Hash, visit func(id, namespace string))
	// FindIndex returns the router's index of a namespace or node.
	FindIndex(kind rules.ObjectKind, name string) (uint32, bool)
	GetNamespaceName(index uint32) string
	// GetPlacement returns the indexes of a live pod on node, or of a live claim.
	GetPlacement(kind rules.ObjectKind, id, node string) router.Placement
	// HasObjects reports whether a namespace has a live pod or claim.
	HasObjects(namespace uint32) bool
}

// placedKinds lists the kinds that have a router.Placement and exemptions.
var placedKinds = [...]rules.ObjectKind{rules.ClaimObject, rules.PodObject}

// kindState is what a Set keeps for one kind of object.
type kindState struct {
	// rules has those whose subjects are of the kind. The index of one is its bit in a result.
	rules      []*ownRule
	groups     []*group
	exemptions exemptions
	// readers has the groups that reach the kind through a reference, and isReadBy the kinds that they come from.
	readers  []*group
	isReadBy [rules.ObjectKindCount]bool
	// conditions has the subjects that break or fail a rule.
	conditions resultTable
	// measureBits has the rules that stand for a measure. usages has the subjects that count for one: the tenant, and
	// then the index of each such measure with the amount.
	measureBits uint64
	usages      records.Table
	// fingerprints caches, for an object that is known and not deleted, the fingerprint for each of readers.
	fingerprints store.Dictionary[struct{}]
	// touched has the objects that the current action may have changed. The value is set if it stated one.
	touched map[string]bool
	// dependents has further touched pods or claims, with repeats. One change can touch all of them, so they take 4 bytes each.
	dependents []store.Handle
}

func (k *kindState) isUsed() bool { return len(k.rules)+len(k.readers) > 0 }

// Set is the own rules of one cluster. HasDefinitions, Free, CountBytes, ListGaps and ListUsage accept nil, the set without rules.
type Set struct {
	context     *batch.Context
	contents    Contents
	cluster     string
	definitions []config.OwnRule
	measures    []*measure
	usageWriter records.Writer
	kinds       [rules.ObjectKindCount]kindState
	evaluator
	listing
	poolsByNode      poolIndex
	namespaceMembers namespaceIndex

	// wholeChange is the body of the current action if that is one from which its subject can be read.
	wholeChange action.Body
	placement   router.Placement
	hasTouched  bool
	// hasGarbage reports that a container has removed records.
	hasGarbage bool
	// reporter is nil between actions, and isFlushed is set while the shards have applied every message.
	reporter  *report.Reporter
	isFlushed bool
}

// New returns the rules of definitions, which context.Rules must have. EvaluateAll must precede the first action.
func New(context *batch.Context, tracker *report.Tracker, cluster string, definitions []config.OwnRule, measures []config.FleetMeasure, contents Contents) *Set {
	s := &Set{context: context, contents: contents, definitions: definitions, isFlushed: true}
	s.cluster, _ = action.SplitEpoch(cluster)
	s.resolver = s.resolve
	s.listing = listing{tracker: tracker, budgetBytes: NoListingBudget}
	for kind := range s.kinds {
		s.kinds[kind].conditions.setHeap(context.Heap)
		s.kinds[kind].usages.SetHeap(context.Heap)
		s.kinds[kind].fingerprints.Heap = context.Heap
	}
	s.poolsByNode.nodes.SetHeap(context.Heap)
	s.poolsByNode.pools.SetHeap(context.Heap)
	for _, definition := range definitions {
		s.addRule(newOwnRule(context.Rules.Find(definition.Name), definition))
	}
	for _, definition := range measures {
		s.addMeasure(definition)
	}
	for _, kind := range placedKinds {
		s.prepareExemptions(kind)
	}
	return s
}

func (s *Set) addRule(added *ownRule) {
	subjects := &s.kinds[added.kind]
	added.bit = 1 << len(subjects.rules)
	subjects.rules = append(subjects.rules, added)
	index := slices.IndexFunc(subjects.groups, func(other *group) bool {
		return other.isMeasure == (added.measure != nil) && reflect.DeepEqual(other.reads, added.reads)
	})
	if index < 0 {
		index = len(subjects.groups)
		subjects.groups = append(subjects.groups, s.newGroup(added.kind, added.reads))
		subjects.groups[index].isMeasure = added.measure != nil
	}
	subjects.groups[index].rules = append(subjects.groups[index].rules, added)
	subjects.groups[index].ruleBits |= added.bit
}

// HasDefinitions reports whether the set has exactly these rules and measures.
func (s *Set) HasDefinitions(definitions []config.OwnRule, measures []config.FleetMeasure) bool {
	if s == nil {
		return len(definitions)+len(measures) == 0
	}
	return slices.Equal(s.definitions, definitions) && s.hasMeasures(measures)
}

// ObserveChange implements router.Observer.
func (s *Set) ObserveChange(change action.Body, isCompound bool) {
	if s.context.Purpose != batch.Actions {
		return
	}
	switch body := change.(type) {
	case *action.Bind:
		s.namespaceMembers.addPending(rules.PodObject, body.Pod)
		// The requests of an ungranted bind depend on those that the pod had.
		if isCompound || body.Ungranted || body.Unreported {
			s.touchStated(rules.PodObject, body.Pod)
		} else {
			s.wholeChange = body
		}
	case *action.Allocate:
		s.namespaceMembers.addPending(rules.ClaimObject, body.Claim)
		if isCompound {
			s.touchStated(rules.ClaimObject, body.Claim)
		} else {
			s.wholeChange = body
		}
	case *action.Unbind:
		s.touchRemoved(rules.PodObject, body.Pod)
	case *action.Release:
		s.touchRemoved(rules.ClaimObject, body.Claim)
	case *action.PutNamespace:
		s.touchStated(rules.NamespaceObject, body.Name)
	case *action.DeleteNamespace:
		s.touchStated(rules.NamespaceObject, body.Name)
	case *action.PutNode:
		s.observeDefinition(rules.NodeObject, body.Name, body, isCompound)
	case *action.DeleteNode:
		s.touchStated(rules.NodeObject, body.Name)
	case *action.PutPool:
		s.observeDefinition(rules.PoolObject, body.Name, body, isCompound || body.Incomplete || body.Partial || body.Provisional)
	case *action.DeletePool:
		s.touchStated(rules.PoolObject, body.Name)
	}
}

func (s *Set) observeDefinition(kind rules.ObjectKind, name string, body action.Body, needsLedger bool) {
	if needsLedger {
		s.touchStated(kind, name)
	} else if s.kinds[kind].isUsed() {
		s.wholeChange = body
	}
}

// ObservePlacement implements router.Observer.
func (s *Set) ObservePlacement(placement router.Placement) { s.placement = placement }

// touchStated copies key, because the part of a transaction that has it may be gone at the end of the action.
func (s *Set) touchStated(kind rules.ObjectKind, key string) {
	// A namespace can give pods and claims their tenant.
	if s.kinds[kind].isUsed() || kind == rules.NamespaceObject {
		store.Put(&s.kinds[kind].touched, strings.Clone(key), true)
		s.hasTouched = true
	}
}

func (s *Set) touchRemoved(kind rules.ObjectKind, id string) {
	// A later change of a transaction that states the object again touches it.
	if s.kinds[kind].measureBits != 0 {
		s.updateUsage(kind, id, nil, 0)
	}
	if s.kinds[kind].conditions.has(id) {
		s.touchStated(kind, id)
	} else if kind == rules.ClaimObject {
		s.forgetFingerprints(kind, id)
		s.touchListingPods(id)
	}
}

func (s *Set) touchDependent(kind rules.ObjectKind, key string) {
	target := &s.kinds[kind]
	if !target.isUsed() || target.touched[key] {
		return
	}
	s.hasTouched = true
	// Before the end of an action, a later change can replace the record.
	if s.reporter != nil && slices.Contains(placedKinds[:], kind) {
		if handle := s.contents.FindObject(kind, key); handle != 0 {
			target.dependents = append(target.dependents, handle)
			return
		}
	}
	store.Put(&target.touched, strings.Clone(key), false)
}

// visitTouched passes visit each touched object of kind once, in the order of the keys, and forgets them.
func (s *Set) visitTouched(kind rules.ObjectKind, visit func(key string, isStated bool)) {
	current := &s.kinds[kind]
	keys := slices.Sorted(maps.Keys(current.touched))
	for _, handle := range s.contents.SortObjects(kind, current.dependents) {
		id := s.contents.GetID(kind, handle)
		for ; len(keys) > 0 && keys[0] < id; keys = keys[1:] {
			visit(keys[0], current.touched[keys[0]])
		}
		if len(keys) == 0 || keys[0] != id {
			visit(id, false)
		}
	}
	for _, key := range keys {
		visit(key, current.touched[key])
	}
	store.Empty(&current.touched)
	store.Truncate(&current.dependents)
}

// FinishAction implements router.Observer.
func (s *Set) FinishAction(reporter *report.Reporter) {
	if s.wholeChange == nil && !s.hasTouched && !s.hasGarbage && s.context.Purpose != batch.Snapshot {
		return
	}
	s.reporter = reporter
	s.isFlushed = false
	if len(s.namespaceMembers.pending) > 0 {
		s.namespaceMembers.indexPending(s.contents)
	}
	if s.context.Purpose == batch.Snapshot {
		s.flush()
		s.evaluateEverySubject(nil)
	}
	if s.wholeChange != nil {
		s.evaluateWholeChange()
	}
	if s.hasTouched {
		s.evaluateTouched()
	}
	s.finishEvaluation()
}

// EvaluateAll evaluates every subject, in a batch.Rebuild. It calls mergeEvents whenever reporter is full.
func (s *Set) EvaluateAll(reporter *report.Reporter, mergeEvents func()) {
	s.reporter = reporter
	s.forgetConditions()
	s.evaluateEverySubject(mergeEvents)
	s.finishEvaluation()
}

func (s *Set) finishEvaluation() {
	if s.hasNewCounts {
		s.updateUnlistedConditions()
	}
	if s.hasGarbage {
		s.reclaim()
	}
	s.forgetObjects()
	s.reporter = nil
	s.isFlushed = true
}

func (s *Set) flush() {
	if !s.isFlushed {
		s.contents.Flush(s.reporter.ActionIndex)
		s.isFlushed = true
		s.lastResolved = [rules.ObjectKindCount]resolvedObject{}
	}
}

// evaluateWholeChange reads the subject from the action's body, so that the shards need not catch up.
func (s *Set) evaluateWholeChange() {
	switch body := s.wholeChange.(type) {
	case *action.Bind:
		if len(s.kinds[rules.PodObject].rules) > 0 {
			s.evaluateBody(rules.PodObject, body.Pod, s.readBind(body))
		}
	case *action.Allocate:
		if s.kinds[rules.ClaimObject].isUsed() {
			s.evaluateAllocate(body)
		}
	case *action.PutNode:
		s.evaluateDefinition(rules.NodeObject, s.readPutNode(body))
	case *action.PutPool:
		s.evaluateDefinition(rules.PoolObject, s.readPutPool(body))
	}
	s.wholeChange = nil
}

func (s *Set) evaluateAllocate(body *action.Allocate) {
	claim := s.readAllocate(body)
	s.evaluateBody(rules.ClaimObject, body.Claim, claim)
	if len(s.kinds[rules.ClaimObject].readers) > 0 {
		// The bind that lists the claim usually comes before the shards have it.
		s.contents.ReadIdentity(rules.ClaimObject, body.Claim, claim)
		s.forgetFingerprints(rules.ClaimObject, body.Claim)
		s.cacheFingerprints(rules.ClaimObject, body.Claim, claim)
		s.touchListingPods(body.Claim)
	}
}

// evaluateDefinition evaluates a node or pool from its body, unless other subjects can see the change.
func (s *Set) evaluateDefinition(kind rules.ObjectKind, subject *rules.Object) {
	if !s.isUnchangedForReaders(kind, subject) {
		s.touchStated(kind, subject.Name)
	} else if len(s.kinds[kind].rules) > 0 {
		s.evaluateSubject(kind, subject.Name, subject, true)
	}
}

// evaluateBody reads the identity of subject only if a rule can need it.
func (s *Set) evaluateBody(kind rules.ObjectKind, id string, subject *rules.Object) {
	candidates := s.listCandidates(kind, subject, s.placement)
	if current := &s.kinds[kind]; candidates != 0 || current.conditions.has(id) || current.usages.Find(id) != 0 {
		s.contents.ReadIdentity(kind, id, subject)
		s.evaluateCandidates(kind, id, subject, candidates, true)
	}
}

// evaluateSubject evaluates an object with all its fields, or nil for one that is gone. isStated reports that the action
// names it.
func (s *Set) evaluateSubject(kind rules.ObjectKind, key string, subject *rules.Object, isStated bool) {
	s.evaluateCandidates(kind, key, subject, s.findCandidates(kind, key, subject), isStated)
}

// findCandidates is listCandidates for an object of any kind, or nil.
func (s *Set) findCandidates(kind rules.ObjectKind, key string, subject *rules.Object) uint64 {
	switch {
	case subject == nil:
		return 0
	case slices.Contains(placedKinds[:], kind):
		return s.listCandidates(kind, subject, s.contents.GetPlacement(kind, key, subject.Node))
	default:
		return math.MaxUint64
	}
}

func (s *Set) evaluateCandidates(kind rules.ObjectKind, key string, subject *rules.Object, candidates uint64, isStated bool) {
	if s.kinds[kind].measureBits != 0 {
		s.updateUsage(kind, key, subject, candidates)
	}
	s.updateConditions(kind, key, subject, s.computeResult(kind, subject, candidates&^s.kinds[kind].measureBits), isStated)
}

// evaluateTouched takes the kinds in an order in which an object is up to date before any that refers to it.
func (s *Set) evaluateTouched() {
	for _, kind := range expression.SubjectKinds {
		current := &s.kinds[kind]
		if len(current.touched)+len(current.dependents) == 0 {
			continue
		}
		if kind != rules.NamespaceObject {
			s.flush()
		}
		s.visitTouched(kind, func(key string, isStated bool) {
			s.touchDependents(kind, key)
			if len(current.rules) > 0 {
				s.evaluateSubject(kind, key, s.readSubject(kind, key), isStated)
			}
		})
	}
	s.hasTouched = false
	s.hasGarbage = true
}

// evaluateEverySubject treats each as stated by the current action. mergeEvents may be nil.
func (s *Set) evaluateEverySubject(mergeEvents func()) {
	s.poolsByNode.free()
	s.namespaceMembers = namespaceIndex{}
	s.forgetUsage()
	for _, kind := range expression.SubjectKinds {
		current := &s.kinds[kind]
		current.fingerprints.Free()
		current.exemptions.namespaces = nil
		current.exemptions.nodes = nil
		if kind == rules.PoolObject && s.kinds[rules.NodeObject].isReadBy[kind] {
			s.contents.VisitAll(kind, func(name, _ string) { s.indexPool(name) })
		}
		if len(current.rules) == 0 {
			continue
		}
		s.removeVanishedSubjects(kind)
		current.conditions.beginSweep()
		s.visitInListingOrder(kind, func(key string) {
			if subject := s.readSubject(kind, key); subject != nil {
				s.evaluateSubject(kind, key, subject, true)
			}
			if mergeEvents != nil && s.reporter.IsFull() {
				mergeEvents()
			}
		})
		current.conditions.finishSweep(func(removed result) { s.forgetUnlisted(kind, removed) })
	}
	s.hasGarbage = true
}

func (s *Set) reclaim() {
	for kind := range s.kinds {
		s.kinds[kind].conditions.listed.Reclaim(false)
		s.kinds[kind].usages.Reclaim(false)
		s.kinds[kind].fingerprints.Reclaim(false)
	}
	for _, current := range s.measures {
		current.totals.Reclaim(false)
	}
	s.hasGarbage = false
	s.poolsByNode.reclaim()
}

// Free frees the state. The set must not be used afterwards.
func (s *Set) Free() {
	if s == nil {
		return
	}
	for kind := range s.kinds {
		s.kinds[kind].conditions.free()
		s.kinds[kind].fingerprints.Free()
	}
	s.forgetUsage()
	s.poolsByNode.free()
}

// CountBytes returns the size of the state, without the caches.
func (s *Set) CountBytes() (count int64) {
	if s == nil {
		return 0
	}
	for kind := range s.kinds {
		current := &s.kinds[kind]
		count += current.conditions.countBytes() + current.usages.CountBytes()
	}
	for _, current := range s.measures {
		count += current.totals.CountBytes()
	}
	return count
}
