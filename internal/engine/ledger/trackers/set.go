// Package trackers holds the parts of a ledger whose subjects belong to no single node, pool or tenant: named counters,
// device UUIDs, role bindings, host access, and the limits that outlast their publication.
//
// A Set sees every body before the ledger routes it, in version order and in one goroutine. It reads nothing of the
// ledger but what Host offers. Each tracker is one file.
package trackers

import (
	"fmt"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/namedcounter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Host is the ledger that a Set is part of.
type Host interface {
	// GetOwner returns the tenant that owns a namespace now.
	GetOwner(namespace string) string
	// FindPod returns the namespace and display name that a live pod was first recorded with.
	FindPod(id string) (namespace, name string, found bool)
	// IsPodOnNode reports whether a pod is live and bound to node.
	IsPodOnNode(id, node string) bool
	// ListClaims returns the live claims that have an entry in a pool. Their order, and that of their entries, depends only on the state.
	ListClaims(pool string) []*action.Allocate
	// FlushShards applies the changes that have been routed so far. It must be called during an action.
	FlushShards()
	// ListPodNamespaces returns the namespace of each pod on a node. It must be called during an action.
	ListPodNamespaces(node string) []string
	// FindPoolNode returns the node of a pool, or "". During an action it must follow FlushShards.
	FindPoolNode(pool string) string
	// Route applies a body as part of the current action, without passing it to Set.Apply. It is the deletion of a
	// retained pool, or a put_node whose retained limits a snapshot has revealed.
	Route(body action.Body)
}

type handle = records.Handle

// context is what every tracker knows of the ledger and of the current action.
type context struct {
	*batch.Context
	host Host
	// stamp is the current action.
	stamp batch.Stamp
	// adoptions has the namespaces that the current action has adopted.
	adoptions records.Changes[string, struct{}]
	// key and value are buffers.
	key, value records.Writer
}

// tracker is what a Set does to each of its trackers.
type tracker interface {
	// ListTables returns the stored tables in the order in which they are restored.
	ListTables() []records.StoredTable
	ListContainers() []records.Container
	// FinishAction evaluates the rules on what the current action touched.
	FinishAction(reporter *report.Reporter)
	// TouchAll makes the next FinishAction evaluate every subject.
	TouchAll()
}

// Set is the trackers of one cluster.
type Set struct {
	context
	counters     *namedcounter.Set
	inventory    inventoryTracker
	uuids        uuidTracker
	roleBindings roleBindingTracker
	hostAccess   hostAccessTracker
	// unchargedRequests has the live pods with Bind.UnchargedRequests.
	unchargedRequests records.Table

	// trackers lists the above. The indexes of their tables are stored, so a new one goes at the end.
	trackers   []tracker
	tables     []records.StoredTable
	containers []records.Container
	// isTouched reports that a body of the current action concerned a tracker.
	isTouched bool
	// hasGarbage reports that a container may have something to reclaim.
	hasGarbage bool
	// byteCount is the size as of the last Reclaim.
	byteCount int64
}

// ListHolders returns the identifiers of the holders of named counters.
func (s *Set) ListHolders() []string { return s.counters.ListHolders() }

// New returns an empty set.
func New(shared *batch.Context, host Host) *Set {
	s := &Set{context: context{Context: shared, host: host}}
	s.counters = namedcounter.New(shared, host.GetOwner, s.inventory.findNodeUID, &s.inventory)
	s.uuids = uuidTracker{context: &s.context}
	s.inventory = inventoryTracker{context: &s.context, counters: s.counters, uuids: &s.uuids}
	s.roleBindings = roleBindingTracker{context: &s.context}
	s.hostAccess = hostAccessTracker{context: &s.context, inventory: &s.inventory}
	s.trackers = []tracker{s.counters, &s.inventory, &s.uuids, &s.roleBindings, &s.hostAccess}
	for _, each := range s.trackers {
		s.tables = append(s.tables, each.ListTables()...)
		s.containers = append(s.containers, each.ListContainers()...)
	}
	s.tables = append(s.tables, s.counters.ListResourceTables()...)
	s.tables = append(s.tables, records.StoredTable{Table: &s.inventory.poolDedications, Restore: func(key, value string) error {
		s.inventory.poolDedications.Add(key, value)
		return nil
	}})
	s.tables = append(s.tables, records.StoredTable{Table: &s.unchargedRequests, Restore: s.restoreUnchargedRequests})
	s.containers = append(s.containers, &s.unchargedRequests)
	for _, container := range s.containers {
		container.SetHeap(shared.Heap)
	}
	return s
}

// BeginSnapshot must precede the bodies of a snapshot. omittedSources has its Snapshot.OmittedSources.
func (s *Set) BeginSnapshot(omittedSources map[string]bool) {
	s.counters.BeginSnapshot(omittedSources)
	for _, table := range s.tables {
		table.BeginSweep()
	}
}

// Apply applies one body of the current action. It returns the body that the ledger has to route: usually the same,
// but nil if the trackers have consumed it, and for a put_node one that has the retained limits.
func (s *Set) Apply(body action.Body, stamp batch.Stamp) action.Body {
	if s.isIgnored(body) {
		return body
	}
	s.isTouched = true
	if s.Purpose == batch.Restore {
		s.inventory.restoreNode(body)
		return body
	}
	s.stamp = stamp
	switch body := body.(type) {
	case *action.Bind:
		if body.Tentative {
			for _, table := range []*records.Table{&s.hostAccess.pods, &s.unchargedRequests} {
				if record := table.Find(body.Pod); record != 0 {
					table.Mark(record)
				}
			}
			return nil
		}
		s.inventory.observePod(body)
		s.hostAccess.recordPlacement(body)
		s.hostAccess.putPod(body)
		s.putUnchargedRequests(body)
	case *action.Unbind:
		s.hostAccess.removePod(body.Pod)
		s.unchargedRequests.RemoveKey(body.Pod)
		s.counters.DeletePodHolders(body.Pod)
	case *action.Allocate:
		s.uuids.putClaim(body)
	case *action.Release:
		s.uuids.removeClaim(body.Claim)
	case *action.PutNode:
		s.hostAccess.dedicateNode(body.Name, body.Tenant)
		return s.inventory.putNode(body)
	case *action.DeleteNode:
		s.inventory.deleteNode(body.Name)
	case *action.PutPool:
		completed := s.inventory.completePool(body)
		s.inventory.putPool(completed)
		return completed
	case *action.DeletePool:
		if !s.inventory.deletePool(body.Name) {
			return nil
		}
	case *action.PutCounter:
		s.counters.MarkListed(body.Family)
		s.inventory.putCounter(body, stamp)
		return nil
	case *action.DeleteCounter:
		s.inventory.deleteCounter(body)
		return nil
	case *action.PutCharges:
		s.counters.PutCharges(body, stamp)
		return nil
	case *action.DeleteCharges:
		s.counters.DeleteCharges(body.Holder)
		return nil
	case *action.PutRoleBinding:
		s.roleBindings.putBinding(body)
		return nil
	case *action.DeleteRoleBinding:
		s.roleBindings.removeBinding(records.JoinKey(body.Namespace, body.Name))
		return nil
	}
	return body
}

// isIgnored is a fast test for the frequent bodies that concern no tracker.
func (s *Set) isIgnored(body action.Body) bool {
	switch body := body.(type) {
	case *action.Bind:
		return !body.Tentative && len(body.HostAccess) == 0 && s.hostAccess.pods.Len() == 0 && len(s.inventory.unknownLimits) == 0 &&
			len(body.UnchargedRequests) == 0 && s.unchargedRequests.Len() == 0
	case *action.Unbind:
		return s.hostAccess.pods.Len() == 0 && !s.counters.HasPodHolders() && s.unchargedRequests.Len() == 0
	case *action.Allocate:
		return s.uuids.isIgnored(body)
	case *action.Release:
		return s.uuids.claims.Len() == 0
	default:
		return false
	}
}

// PinUUIDs makes the new entries of a claim take the UUIDs that it has now for their devices. Until unpin, only bodies of
// that claim may be applied.
func (s *Set) PinUUIDs(claim string) (unpin func()) {
	if record := s.uuids.claims.Find(claim); record != 0 {
		s.uuids.pinnedHolds = s.uuids.getClaim(record).holds
	}
	return func() { s.uuids.pinnedHolds = nil }
}

// ChangeOwner must be called after the owner of a namespace has changed.
func (s *Set) ChangeOwner(namespace string, isAdoption bool) {
	if s.Purpose == batch.Restore {
		return
	}
	s.isTouched = true
	if isAdoption {
		s.adoptions.Touch(namespace, struct{}{})
		s.counters.AdoptHolders(namespace)
	}
	s.roleBindings.touchNamespace(namespace)
	s.hostAccess.changeOwner(namespace)
}

// RemoveUnlisted must be called after the last object of a snapshot. The ledger itself passes the deletions of the
// unlisted nodes and pools to Apply.
// If keepsClaims is set, it removes no claim. Nor does it remove a claim or a role binding for which isOmitted holds.
func (s *Set) RemoveUnlisted(keepsClaims bool, isOmitted func(action.Key) bool) {
	s.isTouched = true
	s.counters.RemoveUnlistedHolders(func(pod string) bool {
		_, _, isLive := s.host.FindPod(pod)
		return isLive
	})
	for _, deletion := range s.counters.ListUnlistedCounters() {
		s.inventory.deleteCounter(&deletion)
	}
	if !keepsClaims {
		for _, claim := range s.uuids.claims.ListUnmarked() {
			if !isOmitted(action.Key{Kind: action.KindAllocate, Name: claim}) {
				s.uuids.removeClaim(claim)
			}
		}
	}
	for _, key := range s.roleBindings.bindings.ListUnmarked() {
		rule, reader := api.RuleForeignRoleBinding, records.NewReader(key)
		binding := action.Key{Kind: action.KindPutRoleBinding, Scope: reader.ReadString(), Name: reader.ReadString()}
		if binding.Scope == "" {
			rule = api.RuleClusterRoleBinding
		}
		if !s.Settings.IsUncovered(rules.Find(rule)) && !isOmitted(binding) {
			s.roleBindings.removeBinding(key)
		}
	}
	for _, pod := range s.hostAccess.pods.ListUnmarked() {
		s.hostAccess.removePod(pod)
	}
	for _, pod := range s.unchargedRequests.ListUnmarked() {
		s.unchargedRequests.RemoveKey(pod)
	}
	s.inventory.routeUnknownLimits()
}

// FinishAction evaluates the rules on what the current action touched.
func (s *Set) FinishAction(reporter *report.Reporter) {
	if !s.isTouched {
		return
	}
	for _, each := range s.trackers {
		each.FinishAction(reporter)
	}
	s.adoptions.Reset()
	s.inventory.replacedNodes = nil
	s.isTouched = false
	s.hasGarbage = true
}

// EvaluateAll evaluates every subject, in a batch.Rebuild.
func (s *Set) EvaluateAll(reporter *report.Reporter) {
	s.Reclaim()
	for _, each := range s.trackers {
		each.TouchAll()
	}
	s.isTouched = true
	s.FinishAction(reporter)
}

// HasExpiredTimers reports whether the clock has reached a time at which ExpireTimers can change a condition.
func (s *Set) HasExpiredTimers() bool { return s.inventory.hasDueWithdrawals() }

// ExpireTimers updates the conditions that depend on the clock, in a batch.Rescan.
func (s *Set) ExpireTimers(reporter *report.Reporter) {
	s.inventory.activateWithdrawals()
	s.isTouched = true
	s.FinishAction(reporter)
}

// Answer answers a query if its condition is one that the trackers keep.
func (s *Set) Answer(query *report.Query) bool {
	switch subject := &query.Subject; {
	case subject.Family == uuidFamily:
		return s.uuids.answer(query)
	case subject.Family != "":
		return s.counters.Answer(query)
	case subject.RoleBinding != "":
		return s.roleBindings.answer(query)
	default:
		return s.inventory.answer(query) || s.hostAccess.answer(query)
	}
}

// VisitCounters is namedcounter.Set.VisitAccounts, between actions.
func (s *Set) VisitCounters(node, tenant string, visit func(rules.CounterView) bool) {
	s.Reclaim()
	s.counters.VisitAccounts(node, tenant, visit)
}

// conditionMasks has the conditions of the subjects of one tracker that are in any.
type conditionMasks struct{ records.Map[rules.Mask] }

// evaluateSubject is report.Evaluate for the subject whose mask is under key.
func evaluateSubject[V rules.View](reporter *report.Reporter, checks rules.Checks[V], view V, masks *conditionMasks, key string) {
	var mask rules.Mask
	record := masks.Find(key)
	if record != 0 {
		mask = *masks.Get(record)
	}
	report.Evaluate(reporter, checks, view, &mask)
	if mask != 0 {
		*masks.Get(masks.Ensure(key, 0)) = mask
	} else if record != 0 {
		masks.Remove(record)
	}
}

// ListGaps returns what the trackers cannot check.
func (s *Set) ListGaps() (gaps []action.CoverageGap) {
	if s.counters.HasDetachedCounters() {
		gaps = append(gaps, action.CoverageGap{Reason: fmt.Sprintf("the parents of some named counters form a cycle or more than %d levels, so those counters have no limit", namedcounter.MaxDepth)})
	}
	if s.counters.HasOverflowedHolders() {
		gaps = append(gaps, action.CoverageGap{Reason: "the edits of some holders have stated more charges than a holder keeps, so the charges of their intermediate edits are dropped"})
	}
	return gaps
}

// Reclaim frees what earlier actions removed. It must not be called during an action.
func (s *Set) Reclaim() {
	if !s.hasGarbage {
		return
	}
	for _, container := range s.containers {
		container.Reclaim(s.HasViews)
	}
	s.hasGarbage = s.HasViews
	s.byteCount = s.measureContainers()
}

// CountBytes returns about the memory in use. It follows Reclaim, and depends only on the state.
func (s *Set) CountBytes() int64 {
	invariants.Assert(!invariants.Enabled || s.byteCount == s.measureContainers(), "the size of the trackers is stale")
	return s.byteCount
}

func (s *Set) measureContainers() (byteCount int64) {
	for _, container := range s.containers {
		byteCount += container.CountBytes()
	}
	return byteCount
}

// cloneSubject returns a subject that shares no memory with the records.
func cloneSubject(subject api.Subject) api.Subject {
	for _, field := range []*string{
		&subject.Node, &subject.Pool, &subject.Counter, &subject.Tenant, &subject.Namespace, &subject.Pod,
		&subject.Resource, &subject.Workload, &subject.RoleBinding,
	} {
		*field = strings.Clone(*field)
	}
	return subject
}

// requireDecoded returns a record that this process has encoded, or has checked while restoring it.
func requireDecoded[T any](record T, err error) T {
	if err != nil {
		panic(err)
	}
	return record
}
