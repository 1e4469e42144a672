package router

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// flushInterval is the number of removals of a snapshot whose messages are queued together.
const flushInterval = 4096

// SnapshotKeys says what a snapshot lists. It looks up several keys together, so that their cache misses overlap.
type SnapshotKeys interface {
	// QueueKey keeps no reference to key.
	QueueKey(key action.Key)
	// LookUpQueued returns one element for each queued key. They are valid until the next call.
	LookUpQueued() (isListed []bool)
}

// listUnlistedObjects returns the live pods or claims that a snapshot does not list.
func (r *Router) listUnlistedObjects(kind ObjectKind, listed SnapshotKeys) (unlisted []store.Handle) {
	putKind := [...]action.Kind{Pod: action.KindBind, Claim: action.KindAllocate}[kind]
	var window []store.Handle
	lookUpWindow := func() {
		for index, isListed := range listed.LookUpQueued() {
			if !isListed {
				unlisted = append(unlisted, window[index])
			}
		}
		window = window[:0]
	}
	for handle, record := range r.directory.objects[kind].All() {
		if record.Header.isLive() {
			listed.QueueKey(action.Key{Kind: putKind, Name: r.work.textBuffer.decodeID(record.Key())})
			window = append(window, handle)
		}
		if len(window) == batch.WindowSize {
			lookUpWindow()
		}
	}
	lookUpWindow()
	return unlisted
}

// removeObjects unbinds pods or releases claims, at most batch.WindowSize.
func (r *Router) removeObjects(kind ObjectKind, handles []store.Handle) {
	p, keys := &r.work.resolver.prefetcher, make([]objectKey, 0, batch.WindowSize)
	for _, handle := range handles {
		key := r.directory.getStoredKey(kind, handle)
		r.directory.objects[kind].PrefetchIndex(p, store.Hint{Hash: key.hash})
		keys = append(keys, key)
	}
	p.Flush()
	for _, key := range keys {
		if kind == Pod {
			r.unbindPod(key)
		} else {
			r.releaseClaim(key)
		}
	}
}

// RemoveUnlisted removes or deletes everything that the current snapshot does not list. It precedes the snapshot's puts.
// If keepsClaims is set, it releases no claim.
func (r *Router) RemoveUnlisted(listed SnapshotKeys, keepsClaims bool) {
	for kind := range objectKindCount {
		if kind == Claim && keepsClaims {
			continue
		}
		// Releasing a claim that a pod lists adds a record, so the arena is scanned first.
		for segment := range slices.Chunk(r.listUnlistedObjects(kind, listed), flushInterval) {
			for window := range slices.Chunk(segment, batch.WindowSize) {
				r.removeObjects(kind, window)
			}
			r.shards.StartFlush(0)
		}
	}
	for _, key := range r.listUnlistedDefinitions(listed) {
		r.QueueChange(key.NewRemoval())
	}
	r.RouteQueued()
}

func (r *Router) listUnlistedDefinitions(listed SnapshotKeys) (unlisted []action.Key) {
	addIfUnlisted := func(kind action.Kind, scope, name string) {
		key := action.Key{Kind: kind, Scope: scope, Name: name}
		listed.QueueKey(key)
		if !listed.LookUpQueued()[0] {
			unlisted = append(unlisted, key)
		}
	}
	if !r.context.Settings.ArePoliciesStale() {
		for _, current := range r.policies.All() {
			addIfUnlisted(action.KindPutPolicy, r.directory.GetNamespaceName(current.namespace), current.name.String())
		}
	}
	for index, current := range r.directory.tenants.All() {
		if current.hasQuota || current.quotaWrite.isForeign {
			addIfUnlisted(action.KindPutQuota, "", r.directory.GetTenantName(index))
		}
	}
	for index := range r.directory.namespaces.All() {
		addIfUnlisted(action.KindPutNamespace, "", r.directory.GetNamespaceName(index))
	}
	for index := range r.directory.nodes.All() {
		addIfUnlisted(action.KindPutNode, "", r.directory.GetNodeName(index))
	}
	for index := range r.directory.pools.All() {
		addIfUnlisted(action.KindPutPool, "", r.directory.GetPoolName(index))
	}
	return unlisted
}

// ReservePods spares the index of pods from growing repeatedly while a snapshot with podCount of them is applied.
func (r *Router) ReservePods(podCount int) { r.directory.objects[Pod].Reserve(podCount) }
