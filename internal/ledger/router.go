package ledger

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/exposure"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// router is the first stage. It decides which tenant an object belongs to, so it holds the namespaces, and it
// judges the rules that need only names and owners.
type router struct {
	reporter
	// workspace is nil between calls of Apply.
	*workspace
	// nextOrdinal is the ordinal of the current action's next message.
	nextOrdinal uint32
	exposure    *exposure.Index
	// exposedPolicies collects the policies to judge at the end of a snapshot. It is nil outside of snapshots.
	exposedPolicies map[uint32]struct{}
	// foreignWrites holds the namespaces, policies and quotas whose newest write was a cross-tenant-write.
	foreignWrites map[api.Subject]struct{}
	// foreignObjects holds the live pods and claims that a cross-tenant-write has written.
	foreignObjects map[objectRef]struct{}
	// changedNamespaces lists the namespaces that the current action may have left unprotected or ready to forget.
	changedNamespaces []uint32
	// idleNamespaces and idleTenants list the rows that the batch may have left without a use.
	idleNamespaces, idleTenants []uint32
}

func newRouter(shared *state) router {
	return router{
		reporter:       reporter{state: shared},
		exposure:       exposure.NewIndex(),
		foreignWrites:  map[api.Subject]struct{}{},
		foreignObjects: map[objectRef]struct{}{},
	}
}

// resolveActions resolves the window of the batch that starts at start.
func (r *router) resolveActions(worker *resolver, start int) {
	window := getWindow(r.lookups, start)
	for index, current := range getWindow(r.batch, start) {
		window[index].body = current.Body
		store.PrefetchName(&worker.prefetcher, current.Tenant)
	}
	worker.resolveWindow(window)
}

// routeBatch routes a batch that contains no snapshot. Unless isResolved is set, it resolves each window first.
func (r *router) routeBatch(isResolved bool) {
	worker := r.resolvers[0]
	for start := 0; start < len(r.batch); start += prefetchWindow {
		window := getWindow(r.lookups, start)
		if isResolved {
			r.prefetchResolved(&worker.prefetcher, window, getWindow(r.batch, start))
		} else {
			r.resolveActions(worker, start)
		}
		r.prefetchReferences(&worker.prefetcher, window)
		for index := range window {
			r.actionIndex, r.nextOrdinal = uint32(start+index), 0
			r.routeBody(&window[index])
			r.finishAction()
		}
		clear(window)
	}
}

func (r *router) routeBody(hints *lookup) {
	switch body := hints.body.(type) {
	case *action.Bind:
		r.bindPod(body, hints)
	case *action.Unbind:
		r.unbindPod(hints.getObjectKey(podKind, body.Pod))
	case *action.Allocate:
		r.allocateClaim(body, hints)
	case *action.Release:
		r.releaseClaim(hints.getObjectKey(claimKind, body.Claim))
	case *action.PutNamespace:
		r.putNamespace(body)
	case *action.DeleteNamespace:
		r.deleteNamespace(body.Name)
	case *action.PutPolicy:
		r.putPolicy(body)
	case *action.DeletePolicy:
		r.deletePolicy(body.Namespace, body.Name)
	case *action.PutQuota:
		r.putQuota(body)
	case *action.PutNode:
		r.sendInventory(action.KindPutNode, r.nodes.Ensure(body.Name), body)
	case *action.DeleteNode:
		r.sendInventory(action.KindDeleteNode, r.nodes.Ensure(body.Name), nil)
	case *action.PutPool:
		r.sendInventory(action.KindPutPool, r.pools.Ensure(body.Name), body)
		r.nextOrdinal += uint32(len(body.Devices))
	case *action.DeletePool:
		r.sendInventory(action.KindDeletePool, r.pools.Ensure(body.Name), nil)
	}
}

func (r *router) takePosition() position {
	r.nextOrdinal++
	return position{r.actionIndex, r.nextOrdinal - 1}
}

func (r *router) sendInventory(kind action.Kind, target uint32, body action.Body) {
	r.charges.send(target, charge{position: r.takePosition(), kind: kind, target: target, body: body})
}

func (r *router) putQuota(body *action.PutQuota) {
	index := r.tenants.Ensure(body.Tenant)
	r.judgeDefinitionWrite(api.Subject{Tenant: r.tenants.Name(index)}, index)
	r.operations.send(index, operation{position: r.takePosition(), kind: action.KindPutQuota, tenant: index, body: body})
	r.idleTenants = append(r.idleTenants, index)
}

// isCrossTenantWrite reports whether the current action is made on behalf of a tenant that is not owner.
func (r *router) isCrossTenantWrite(owner string) bool {
	current := r.getAction()
	return current.Tenant != "" && current.Tenant != owner && !r.isSnapshotBatch
}

// judgeDefinitionWrite judges a write of a namespace, policy or quota.
func (r *router) judgeDefinitionWrite(subject api.Subject, owner uint32) {
	if r.isCrossTenantWrite(r.tenants.Name(owner)) {
		r.foreignWrites[subject] = struct{}{}
		r.reportCrossTenantWrite(subject, formatDefinition(subject), owner)
	} else {
		delete(r.foreignWrites, subject)
	}
}

func (r *router) finishAction() {
	for _, index := range r.changedNamespaces {
		r.judgeProtection(index)
	}
	r.buildResults()
	for _, index := range r.changedNamespaces {
		r.settleNamespace(index)
	}
	r.changedNamespaces = r.changedNamespaces[:0]
}

// reclaim frees what the batch removed, once no shard reads it any more.
func (r *router) reclaim() {
	r.objects[podKind].Reclaim(r.hasViews)
	r.objects[claimKind].Reclaim(r.hasViews)
	r.listings.Reclaim(r.hasViews)
	r.operations.reset()
	r.charges.reset()
	truncateQueue(&r.entryPools)
	removeIdleRows(&r.namespaces, &r.idleNamespaces, func(n *namespace) bool {
		return n.definition == nil && n.countObjects() == 0 && n.policies.Len() == 0
	})
	removeIdleRows(&r.tenants, &r.idleTenants, func(t *tenant) bool {
		return t != r.tenants.Get(noTenant) && t.namespaceCount == 0 && t.quota == nil
	})
}

// removeIdleRows removes the candidates that are idle, and empties the list of candidates.
func removeIdleRows[T any](table *store.Table[T], candidates *[]uint32, isIdle func(*T) bool) {
	for _, index := range *candidates {
		if table.Has(index) && isIdle(table.Get(index)) {
			table.Remove(index)
		}
	}
	truncateQueue(candidates)
}
