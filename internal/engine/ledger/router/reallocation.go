package router

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// Allocations tells which releases and allocates of a transaction precede another allocate of the same claim.
// Every change is passed to AddChange before the first is routed.
type Allocations struct {
	// lastByClaim omits an allocate that no release or allocate precedes, so the usual transaction needs no map.
	lastByClaim map[string]allocation
	// addedCount and takenCount count the releases and allocates.
	addedCount, takenCount int
}

type allocation struct {
	ordinal   int
	namespace string
}

func findChangedClaim(change action.Body) (id string, found bool) {
	switch body := change.(type) {
	case *action.Allocate:
		return body.Claim, true
	case *action.Release:
		return body.Claim, true
	default:
		return "", false
	}
}

// AddChange records the next change. It keeps no reference to it.
func (a *Allocations) AddChange(change action.Body) {
	if body, isAllocate := change.(*action.Allocate); isAllocate && a.addedCount > 0 {
		store.Put(&a.lastByClaim, strings.Clone(body.Claim), allocation{a.addedCount, strings.Clone(body.Namespace)})
	}
	if _, found := findChangedClaim(change); found {
		a.addedCount++
	}
}

// takeChange returns the namespace in which the transaction last allocates the claim of the next change, or "" if no
// later change allocates it.
func (a *Allocations) takeChange(change action.Body) (namespace string) {
	id, found := findChangedClaim(change)
	if !found {
		return ""
	}
	a.takenCount++
	if last := a.lastByClaim[id]; last.ordinal >= a.takenCount {
		return last.namespace
	}
	return ""
}

// postponeRemovals returns the body to apply for a change of a transaction, or nil. A claim in use loses no device before
// its last allocate: its pods never stopped, so a new hold would freeze a cost and a UUID that they do not have.
func (r *Router) postponeRemovals(change *lookup) action.Body {
	id, found := findChangedClaim(change.body)
	if !found || r.context.Settings.IsLegacy() {
		return change.body
	}
	claim := r.directory.findObject(change.getObjectKey(Claim))
	isInUse := r.isLiveClaim(claim) && r.hasOlderListing(claim)
	postponed := r.work.postponedChanges[id]
	delete(r.work.postponedChanges, id)
	if postponed != nil && !isInUse {
		// The pods have ended since, so the removal takes effect.
		r.applyChange(&lookup{body: postponed, objects: change.objects, keys: change.keys})
	} else if body, isAllocate := change.body.(*action.Allocate); isAllocate && postponed != nil {
		r.dropChangedHolds(claim, body, postponed, change)
	}
	if !isInUse || change.laterNamespace != r.directory.GetNamespaceName(r.getObject(Claim, claim).namespace) {
		return change.body
	}
	store.Put(&r.work.postponedChanges, strings.Clone(id), action.CloneBody(change.body))
	body, isAllocate := change.body.(*action.Allocate)
	if !isAllocate {
		return nil
	}
	isListed := map[grantKey]bool{}
	for _, entry := range body.Devices {
		isListed[grantKey{pool: entry.Pool, device: entry.Device, isAdmin: entry.Admin}] = true
	}
	r.shards.Flush(r.work.Reporter.ActionIndex)
	omitted := slices.DeleteFunc(r.shards.ListEntries(claim), func(entry action.Entry) bool {
		return isListed[grantKey{pool: entry.Pool, device: entry.Device, isAdmin: entry.Admin}]
	})
	extended := *body
	extended.Devices = slices.Concat(body.Devices, omitted)
	return &extended
}

// dropChangedHolds precedes body. It lets the postponed removal take effect for each device on which body takes another
// kind of hold than the claim has, because restating an entry keeps its kind.
func (r *Router) dropChangedHolds(claim store.Handle, body *action.Allocate, postponed action.Body, change *lookup) {
	stated := map[grantKey][]bool{}
	for _, entry := range body.Devices {
		if key := (grantKey{pool: entry.Pool, device: entry.Device}); !entry.Admin && !slices.Contains(stated[key], entry.Exclusive) {
			stated[key] = append(stated[key], entry.Exclusive)
		}
	}
	if earlier, isAllocate := postponed.(*action.Allocate); isAllocate {
		for _, entry := range earlier.Devices {
			delete(stated, grantKey{pool: entry.Pool, device: entry.Device, isAdmin: entry.Admin})
		}
	}
	r.shards.Flush(r.work.Reporter.ActionIndex)
	entries, isChanged := r.shards.ListEntries(claim), map[grantKey]bool{}
	for index, hasSameKind := range r.shards.ListHoldMatchers(claim) {
		key := grantKey{pool: entries[index].Pool, device: entries[index].Device, isAdmin: entries[index].Admin}
		for _, isExclusive := range stated[key] {
			if !hasSameKind(isExclusive) {
				isChanged[key] = true
			}
		}
	}
	if len(isChanged) == 0 {
		return
	}
	reduced := *body
	reduced.Devices = slices.DeleteFunc(entries, func(entry action.Entry) bool {
		return isChanged[grantKey{pool: entry.Pool, device: entry.Device, isAdmin: entry.Admin}]
	})
	r.applyChange(&lookup{body: &reduced, objects: change.objects, keys: change.keys})
}
