package ownrules

import (
	"cmp"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// readObject reads an object into read, which must be empty, and reports whether it is live or known.
//
// An action flushes if it changes what a rule reads of a node or pool through a reference. So the shards always have the
// newest of those fields, and lag only in forgetting a deleted object.
func (s *Set) readObject(kind rules.ObjectKind, key string, read *rules.Object) bool {
	switch kind {
	case rules.PodObject, rules.ClaimObject:
		s.flush()
	case rules.NodeObject, rules.PoolObject:
		s.contents.Wait()
	}
	found := s.contents.Read(kind, key, read)
	sortLists(read)
	return found
}

// sortLists gives the lists of an object an order that does not depend on the actions that led to it.
func sortLists(object *rules.Object) {
	if len(object.Names) < 2 && len(object.Entries) < 2 {
		return
	}
	slices.Sort(object.Names)
	object.Names = slices.Compact(object.Names)
	slices.SortFunc(object.Entries, compareEntries)
}

func compareEntries(a, b action.Entry) int {
	if a.Admin != b.Admin {
		if a.Admin {
			return 1
		}
		return -1
	}
	return cmp.Or(strings.Compare(a.Pool, b.Pool), strings.Compare(a.Device, b.Device), slices.CompareFunc(a.Amounts, b.Amounts, compareAmounts))
}

func compareAmounts(a, b action.Amount) int {
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Value, b.Value))
}

// resetSubject returns the buffer for the subject that is evaluated next.
func (s *Set) resetSubject() *rules.Object {
	s.subject = rules.Object{Names: s.subject.Names[:0], Entries: s.subject.Entries[:0]}
	return &s.subject
}

// readSubject returns nil for an object that is absent or deleted.
func (s *Set) readSubject(kind rules.ObjectKind, key string) *rules.Object {
	if subject := s.resetSubject(); s.readObject(kind, key, subject) && !subject.IsDeleted {
		return subject
	}
	return nil
}

// readBind returns the pod that the ledger will have once the shards have applied body, without its identity.
func (s *Set) readBind(body *action.Bind) *rules.Object {
	pod := s.resetSubject()
	pod.Node = body.Node
	pod.Amounts = MergeRequests(body.Requests, body.UnchargedRequests)
	pod.Names = append(pod.Names, body.Claims...)
	sortLists(pod)
	return pod
}

// MergeRequests returns the requests that rules read of a pod. It modifies neither argument.
func MergeRequests(requests, uncharged action.Amounts) action.Amounts {
	if len(uncharged) == 0 {
		return requests
	}
	merged := slices.Concat(requests, uncharged)
	slices.SortStableFunc(merged, func(a, b action.Amount) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(merged, func(a, b action.Amount) bool { return a.Name == b.Name })
}

// readAllocate is readBind for a claim.
func (s *Set) readAllocate(body *action.Allocate) *rules.Object {
	claim := s.resetSubject()
	claim.Entries = append(claim.Entries, body.Devices...)
	sortLists(claim)
	return claim
}

// readPutNode is readBind for a node.
func (s *Set) readPutNode(body *action.PutNode) *rules.Object {
	node := s.resetSubject()
	node.Name = body.Name
	node.Tenant = body.Tenant
	node.Labels = body.Labels
	node.Amounts = body.Capacity
	return node
}

// readPutPool is readBind for a complete pool.
func (s *Set) readPutPool(body *action.PutPool) *rules.Object {
	pool := s.resetSubject()
	pool.Name = body.Name
	pool.Tenant = body.Tenant
	pool.Node = body.Node
	for index := range body.Devices {
		pool.Names = append(pool.Names, body.Devices[index].Name)
	}
	sortLists(pool)
	return pool
}

// resolve is the expression.Resolver.
func (s *Set) resolve(reference expression.Reference) *rules.Object {
	object := s.findObject(reference)
	if object == nil || !object.IsDeleted {
		return object
	}
	if !reference.IsRetaining {
		return nil
	}
	// The shards may be about to forget it.
	s.flush()
	object = s.findObject(reference)
	if object != nil && reference.Kind == rules.PoolObject && s.kinds[rules.NodeObject].isReadBy[rules.PoolObject] {
		s.poolsByNode.ensure(reference.Key, object.Node)
	}
	return object
}

// findObject remembers the last object of each kind until the next flush, since the rules of one subject mostly read the same.
func (s *Set) findObject(reference expression.Reference) *rules.Object {
	last := &s.lastResolved[reference.Kind]
	if last.key != reference.Key || reference.Key == "" {
		object := new(rules.Object)
		// The router alone knows that a claim is not live.
		if reference.Kind == rules.ClaimObject && !s.contents.ReadIdentity(reference.Kind, reference.Key, object) || !s.readObject(reference.Kind, reference.Key, object) {
			object = nil
		}
		*last = resolvedObject{reference.Key, object}
	}
	return last.object
}

// forgetObjects drops what aliases the action or the ledger.
func (s *Set) forgetObjects() {
	s.lastResolved = [rules.ObjectKindCount]resolvedObject{}
	s.lastFingerprints = [rules.ObjectKindCount]cachedFingerprints{}
	clear(s.subject.Names)
	clear(s.subject.Entries)
	s.resetSubject()
}
