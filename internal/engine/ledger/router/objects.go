package router

import (
	"math"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// noNamespace is the namespace of a claim that pods list but that is not live.
const noNamespace = math.MaxUint32

// object is the header of a pod or claim, whose key is the encoded identifier. The value of a claim is its encoded display
// name. pod_record.go describes that of a pod.
type object struct {
	// These never change. An adoption replaces the record.
	namespace, tenant uint32
	// link is the node of a pod, which never changes, or the first entry of a claim, which belongs to the tenant ledger.
	link uint32
	// firstListing belongs to the router, and no frozen view reads it.
	firstListing store.Handle
}

func (o *object) isLive() bool { return o.namespace != noNamespace }

// objectRef locates an object.
type objectRef struct {
	kind   ObjectKind
	handle store.Handle
}

// objectKey is the encoded identifier of a pod or claim, with its hash.
type objectKey struct {
	encoded string
	hash    store.Hash
	kind    ObjectKind
}

func newObjectKey(kind ObjectKind, id string) objectKey { return new(uidBuffer).newObjectKey(kind, id) }

// newObjectKey returns a key that is valid until the next call.
func (b *uidBuffer) newObjectKey(kind ObjectKind, id string) objectKey {
	encoded := b.encodeID(id)
	return objectKey{encoded, store.HashKey(encoded), kind}
}

// getStoredKey returns a key that is valid until the object is reclaimed.
func (d *Directory) getStoredKey(kind ObjectKind, handle store.Handle) objectKey {
	encoded := d.GetKey(kind, handle)
	return objectKey{encoded, store.HashKey(encoded), kind}
}

// isIndexed reports whether a record has not been removed.
func (d *Directory) isIndexed(kind ObjectKind, handle store.Handle) bool {
	return d.findObject(d.getStoredKey(kind, handle)) == handle
}

func (d *Directory) getObject(kind ObjectKind, handle store.Handle) *object {
	return &d.objects[kind].Get(handle).Header
}

// findObject returns the record of a live object or a listed claim, or the zero handle.
func (d *Directory) findObject(key objectKey) store.Handle {
	return d.objects[key.kind].Find(key.hash, key.encoded)
}

func (r *Router) getObject(kind ObjectKind, handle store.Handle) *object {
	return r.directory.getObject(kind, handle)
}

func (r *Router) isLiveClaim(claim store.Handle) bool {
	return claim != 0 && r.getObject(Claim, claim).isLive()
}

func (r *Router) ensureHintedNamespace(hints *lookup, name string) uint32 {
	if index, found := hints.namespace.GetRow(); found {
		return index
	}
	return r.ensureNamespace(name)
}

func (r *Router) allocateClaim(body *action.Allocate, hints *lookup) {
	key := hints.getObjectKey(Claim)
	claim := r.directory.findObject(key)
	if claim != 0 && r.getObject(Claim, claim).firstListing != 0 {
		r.noteClaimChange(claim, body)
	}
	wasLive := r.isLiveClaim(claim)
	if !wasLive {
		listedClaim := claim
		added := r.newObject(r.ensureHintedNamespace(hints, body.Namespace))
		claim = r.insertObject(key, r.work.textBuffer.encodeName(body.Name), added, 0)
		r.noteAddition(objectRef{Claim, claim}, added.namespace)
		if listedClaim != 0 {
			r.moveListings(listedClaim, claim)
		}
	}
	r.touchGrantedListings(claim, body.Devices, wasLive)
	r.evaluateObjectWrite(Claim, claim)
	segment := &r.work.Segment
	r.sendClaimOperation(batch.Operation{Kind: batch.Allocate, Object: claim, Target: uint32(len(segment.EntryPools)), Body: body})
	for index := range body.Devices {
		pool, found := hints.target.GetRow()
		if !found || index > 0 {
			pool = r.ensurePool(body.Devices[index].Pool)
		}
		segment.EntryPools = append(segment.EntryPools, pool)
	}
	r.nextOrdinal += uint32(len(body.Devices))
	if r.observer != nil {
		r.observer.ObservePlacement(r.directory.GetPlacement(Claim, claim, 0))
	}
	if r.isTransaction() {
		r.work.allocatedClaims = append(r.work.allocatedClaims, claim)
	}
}

func (r *Router) sendClaimOperation(message batch.Operation) {
	message.Tenant = r.getObject(Claim, message.Object).tenant
	r.sendOperation(message)
}

func (r *Router) releaseClaim(key objectKey) {
	claim := r.directory.findObject(key)
	if !r.isLiveClaim(claim) {
		return
	}
	if r.getObject(Claim, claim).firstListing != 0 {
		r.noteClaimChange(claim, nil)
	}
	if !r.flags.Has(batch.Deferred) { // postponeRemovals has evaluated a deferred one
		r.evaluateObjectWrite(Claim, claim)
	}
	r.sendClaimOperation(batch.Operation{Kind: batch.Release, Object: claim})
	r.removeObject(key, claim)
	if r.getObject(Claim, claim).firstListing == 0 {
		return
	}
	listedClaim := r.ensureClaim(key)
	r.moveListings(claim, listedClaim)
	if r.context.Purpose == batch.Actions || r.context.Settings.Has(feature.SnapshotReleases) {
		store.Put(&r.releasedClaims, listedClaim, r.releasedClaims[listedClaim])
	}
}

// finishClaims has the tenant ledgers evaluate the claims that a transaction allocated, or that it or a snapshot adopted, and left live.
func (r *Router) finishClaims() {
	for _, claim := range sortDistinct(r.work.allocatedClaims) {
		if !r.directory.isIndexed(Claim, claim) {
			continue
		}
		r.sendClaimOperation(batch.Operation{Kind: batch.FinishClaim, Object: claim})
	}
	store.Truncate(&r.work.allocatedClaims)
}

// newObject returns the header of a new object, whose tenant is the owner of its namespace.
func (r *Router) newObject(namespaceIndex uint32) object {
	return object{namespace: namespaceIndex, tenant: r.directory.namespaces.Get(namespaceIndex).tenant}
}

// noteAddition follows the insertion of a new object.
func (r *Router) noteAddition(ref objectRef, namespaceIndex uint32) {
	if r.isTransaction() {
		store.Put(&r.work.addedObjects, ref, struct{}{})
		r.touchNamespace(namespaceIndex).addedCount++
	}
}

func (r *Router) insertObject(key objectKey, value string, added object, traits batch.PodTraits) store.Handle {
	r.countObject(key.kind, &added, traits, 1)
	return r.insertRecord(key, value, added, traits)
}

func (r *Router) insertRecord(key objectKey, value string, added object, traits batch.PodTraits) store.Handle {
	records := &r.directory.objects[key.kind]
	handle := records.Insert(key.hash, added, key.encoded, value)
	records.Get(handle).Flags = uint8(traits)
	if added.tenant == NoTenant {
		r.orphans.add(added.namespace, objectRef{key.kind, handle})
	}
	return handle
}

func (r *Router) removeRecord(key objectKey, handle store.Handle) {
	if removed := r.getObject(key.kind, handle); removed.tenant == NoTenant {
		r.orphans.remove(removed.namespace, objectRef{key.kind, handle})
		if key.kind == Claim {
			delete(r.adminClaims, handle)
		}
	}
	r.directory.objects[key.kind].Remove(key.hash, handle)
}

// replaceRecord gives a live object a new record, with all that refers to it in this stage. It changes no count.
func (r *Router) replaceRecord(key objectKey, handle store.Handle, value string, replacement object, traits batch.PodTraits) store.Handle {
	r.removeRecord(key, handle)
	previous, added := objectRef{key.kind, handle}, objectRef{key.kind, r.insertRecord(key, value, replacement, traits)}
	moveKey(r.foreignObjects, previous, added)
	moveKey(r.work.addedObjects, previous, added)
	if key.kind == Claim {
		r.moveListings(handle, added.handle)
		return added.handle
	}
	moveKey(r.work.movedPods, handle, added.handle)
	for listingHandle, moved := range r.iterateListings(Pod, handle) {
		r.replaceListing(listingHandle, added.handle, moved.claim)
	}
	return added.handle
}

func moveKey[K comparable, V any](values map[K]V, source, destination K) {
	if value, found := values[source]; found {
		delete(values, source)
		values[destination] = value
	}
}

// removeObject requires that the listings of a pod have been removed.
func (r *Router) removeObject(key objectKey, handle store.Handle) {
	ref, record := objectRef{key.kind, handle}, r.directory.objects[key.kind].Get(handle)
	removed := &record.Header
	r.countObject(key.kind, removed, batch.PodTraits(record.Flags), -1)
	if len(r.foreignObjects) > 0 {
		r.removeObjectWrite(ref)
	}
	if len(r.work.addedObjects) > 0 {
		if _, isAdded := r.work.addedObjects[ref]; isAdded {
			r.touchNamespace(removed.namespace).addedCount--
		}
	}
	r.removeRecord(key, handle)
}
