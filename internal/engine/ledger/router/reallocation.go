package router

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// Allocations tells which releases and allocates of a transaction precede another allocate of the same claim.
// Every change is passed to AddChange before the first is routed.
type Allocations struct {
	// lastByClaim has the ordinal of each claim's last allocate. It omits one that no release or allocate precedes, so the
	// usual transaction needs no map.
	lastByClaim map[string]int
	// addedCount and takenCount count the releases and allocates.
	addedCount, takenCount int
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
		store.Put(&a.lastByClaim, strings.Clone(body.Claim), a.addedCount)
	}
	if _, found := findChangedClaim(change); found {
		a.addedCount++
	}
}

// takeChange reports whether a later change allocates the claim of the next one.
func (a *Allocations) takeChange(change action.Body) (isAllocatedLater bool) {
	id, found := findChangedClaim(change)
	if !found {
		return false
	}
	a.takenCount++
	return a.lastByClaim[id] >= a.takenCount
}

// postponeRemovals returns the body to apply for a change of a transaction, or nil. A claim in use loses no device before
// its last allocate: its pods never stopped, so a new hold would freeze a cost and a UUID that they do not have.
func (r *Router) postponeRemovals(change *lookup) action.Body {
	id, found := findChangedClaim(change.body)
	if !found || !r.context.Settings.Has(feature.PostponedRemovals) {
		return change.body
	}
	claim := r.directory.findObject(change.getObjectKey(Claim))
	isInUse := r.isLiveClaim(claim) && r.hasOlderListing(claim)
	postponed := r.work.postponedChanges[id]
	delete(r.work.postponedChanges, id)
	if postponed != nil && !isInUse {
		// The pods have ended since, so the removal takes effect.
		r.applyRemoval(postponed, change)
	}
	if !isInUse {
		return change.body
	}
	if change.isAllocatedLater {
		store.Put(&r.work.postponedChanges, strings.Clone(id), action.CloneBody(change.body))
	}
	body, isAllocate := change.body.(*action.Allocate)
	switch {
	case isAllocate && change.isAllocatedLater:
		change.body = r.addOmittedEntries(claim, body)
	case change.isAllocatedLater:
		r.current = change.body
		r.evaluateObjectWrite(Claim, claim)
		return nil
	}
	if isAllocate && postponed != nil {
		if removal := r.findRequiredRemoval(claim, body, postponed); removal != nil {
			r.replaceHolds(claim, removal, change)
			return nil
		}
	}
	return change.body
}

// applyRemoval applies a postponed removal from the claim of change.
func (r *Router) applyRemoval(removal action.Body, change *lookup) {
	r.flags |= batch.Deferred
	r.applyChange(&lookup{body: removal, objects: change.objects, keys: change.keys})
	r.flags &^= batch.Deferred
}

// replaceHolds applies removal and then change, an allocate. The devices that the claim has both before and after stay
// held in between, so they keep their frozen charges and UUIDs.
func (r *Router) replaceHolds(claim store.Handle, removal action.Body, change *lookup) {
	body := change.body.(*action.Allocate)
	r.shards.Flush(r.work.Reporter.ActionIndex)
	unpinDevices, unpinUUIDs := r.shards.PinDevices(claim, body.Devices), r.trackers.PinUUIDs(body.Claim)
	r.applyRemoval(removal, change)
	r.applyChange(change)
	r.shards.Flush(r.work.Reporter.ActionIndex)
	unpinDevices()
	unpinUUIDs()
}

// addOmittedEntries returns body with the entries that claim has on the other devices that it had before the action.
func (r *Router) addOmittedEntries(claim store.Handle, body *action.Allocate) *action.Allocate {
	isListed := map[grantKey]bool{}
	for _, entry := range body.Devices {
		isListed[grantKey{pool: entry.Pool, device: entry.Device, isAdmin: entry.Admin}] = true
	}
	r.shards.Flush(r.work.Reporter.ActionIndex)
	change := r.work.claimChanges[r.directory.GetKey(Claim, claim)]
	omitted := slices.DeleteFunc(r.shards.ListEntries(claim), func(entry action.Entry) bool {
		key := grantKey{pool: entry.Pool, device: entry.Device, isAdmin: entry.Admin}
		return isListed[key] || change != nil && change.stated.getTotal(key).IsZero()
	})
	extended := *body
	extended.Devices = slices.Concat(body.Devices, omitted)
	return &extended
}

// findRequiredRemoval returns the part of a postponed removal that must precede body, or nil. Restating keeps the namespace
// of a claim, and the kind of hold and converted amounts of an entry, so it cannot stand for a change of those.
func (r *Router) findRequiredRemoval(claim store.Handle, body *action.Allocate, postponed action.Body) action.Body {
	if postponed.Kind() == action.KindRelease && body.Namespace != r.directory.GetNamespaceName(r.getObject(Claim, claim).namespace) {
		return postponed
	}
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
		return nil
	}
	reduced := *body
	reduced.Devices = slices.DeleteFunc(entries, func(entry action.Entry) bool {
		return isChanged[grantKey{pool: entry.Pool, device: entry.Device, isAdmin: entry.Admin}]
	})
	return &reduced
}
