package router

import (
	"cmp"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// orphanIndex lists the live objects without a tenant by namespace. Most ledgers never adopt one, so the index is built
// for an adoption, and dropped once maintaining it has cost as much as building it. No result depends on it.
type orphanIndex struct {
	// byNamespace is nil while there is no index.
	byNamespace      map[uint32]map[objectRef]struct{}
	remainingUpdates int
}

func (x *orphanIndex) countUpdate() (isKept bool) {
	x.remainingUpdates--
	if x.remainingUpdates < 0 {
		*x = orphanIndex{}
	}
	return x.byNamespace != nil
}

func (x *orphanIndex) add(namespaceIndex uint32, ref objectRef) {
	if x.byNamespace != nil && x.countUpdate() {
		x.insert(namespaceIndex, ref)
	}
}

func (x *orphanIndex) insert(namespaceIndex uint32, ref objectRef) {
	if x.byNamespace[namespaceIndex] == nil {
		x.byNamespace[namespaceIndex] = map[objectRef]struct{}{}
	}
	x.byNamespace[namespaceIndex][ref] = struct{}{}
}

func (x *orphanIndex) remove(namespaceIndex uint32, ref objectRef) {
	if x.byNamespace != nil && x.countUpdate() {
		delete(x.byNamespace[namespaceIndex], ref)
	}
}

// takeOrphans returns the objects of a namespace that have no tenant, sorted by kind and identifier.
func (r *Router) takeOrphans(namespaceIndex uint32) []objectRef {
	objects := &r.directory.objects
	if r.orphans.byNamespace == nil {
		r.orphans.byNamespace = map[uint32]map[objectRef]struct{}{}
		for kind := range objectKindCount {
			// The arena still has the records that the batch removed, but the index does not.
			for handle, record := range objects[kind].All() {
				if record.Header.tenant == NoTenant && r.directory.isIndexed(kind, handle) {
					r.orphans.insert(record.Header.namespace, objectRef{kind, handle})
				}
			}
		}
	}
	orphans := slices.SortedFunc(maps.Keys(r.orphans.byNamespace[namespaceIndex]), func(a, b objectRef) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), compareIDs(r.directory.GetKey(a.kind, a.handle), r.directory.GetKey(b.kind, b.handle)))
	})
	r.orphans.remainingUpdates = r.CountObjects() + len(orphans)
	return orphans
}

// adoptNamespace gives the objects without a tenant to the owner that an adoptable namespace has just got.
//
// They move to another tenant ledger, whose worker takes them out of the records of NoTenant. So their messages are a
// segment by themselves, in which no other worker runs.
func (r *Router) adoptNamespace(index uint32) {
	target := r.directory.namespaces.Get(index)
	r.touchNamespace(index).isAdopted = true
	store.Put(&r.work.adoptingTenants, target.tenantName.String(), struct{}{})
	r.work.Reporter.MarkAdoption()
	if target.formerOwners.GetMap()[NoTenant] == 0 {
		return
	}
	r.shards.Flush(r.work.Reporter.ActionIndex)
	for _, orphan := range r.takeOrphans(index) {
		r.adoptObject(orphan, target.tenant)
	}
	r.shards.Flush(r.work.Reporter.ActionIndex)
}

// adoptObject replaces the record of an object by one with owner as its tenant.
func (r *Router) adoptObject(orphan objectRef, owner uint32) {
	record := r.directory.objects[orphan.kind].Get(orphan.handle)
	traits := batch.PodTraits(record.Flags)
	replacement := object{namespace: record.Header.namespace, tenant: owner}
	message := batch.Operation{Kind: batch.AdoptClaim, Flags: batch.Compound, Tenant: owner, Target: uint32(orphan.handle)}
	if orphan.kind == Pod {
		replacement.link = record.Header.link
		message.Kind = batch.AdoptPod
	}
	r.countObject(orphan.kind, &record.Header, traits, -1)
	r.countObject(orphan.kind, &replacement, traits, 1)
	message.Object = r.replaceRecord(r.directory.getStoredKey(orphan.kind, orphan.handle), orphan.handle, record.Value(), replacement, traits&^batch.Untrusted)
	isInSnapshot := r.context.Purpose == batch.Snapshot && r.context.Settings.Has(feature.AdoptedKeptClaims)
	if orphan.kind == Claim && (r.isTransaction() || isInSnapshot) {
		r.work.allocatedClaims = append(r.work.allocatedClaims, message.Object)
	}
	r.sendOperation(message)
}
