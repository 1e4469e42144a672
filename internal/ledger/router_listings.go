package ledger

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// setListings replaces the claims that a pod lists, and judges those that it newly lists.
func (r *router) setListings(pod store.Handle, claimIDs []string) {
	replaced := r.getObject(podKind, pod).firstListing
	if replaced == 0 && len(claimIDs) == 0 {
		return
	}
	r.claimsBefore, r.claimsAfter = r.claimsBefore[:0], r.claimsAfter[:0]
	for claim := range r.iterateListedClaims(pod) {
		r.claimsBefore = append(r.claimsBefore, claim)
	}
	for _, id := range claimIDs {
		r.claimsAfter = append(r.claimsAfter, r.ensureClaim(newObjectKey(claimKind, id)))
	}
	slices.Sort(r.claimsBefore)
	slices.Sort(r.claimsAfter)
	var first store.Handle
	for _, claim := range slices.Compact(r.claimsAfter) {
		first = r.addListing(pod, claim, first)
		if _, wasListed := slices.BinarySearch(r.claimsBefore, claim); !wasListed {
			if rule := r.getListingRule(pod, claim); rule != "" {
				r.report(r.newListingCondition(rule, pod, claim), cause{})
			}
		}
	}
	r.objects[podKind].Edit(pod).Header.firstListing = first
	r.removeListings(replaced)
}

// getListingRule returns the rule whose condition a pod is in by listing a claim, or "".
func (s *state) getListingRule(pod, claim store.Handle) api.Rule {
	switch listed := s.getObject(claimKind, claim); {
	case !listed.isLive():
		return api.RuleUnallocatedClaim
	case isOtherTenant(listed.tenant, s.getObject(podKind, pod).tenant):
		return api.RuleForeignClaim
	default:
		return ""
	}
}

// ensureClaim returns the record of a claim. If there is none, it adds one that is not live, to hold listings.
func (r *router) ensureClaim(key objectKey) store.Handle {
	if claim := r.findObject(key); claim != 0 {
		return claim
	}
	return r.objects[claimKind].Insert(key.hash, object{slot: noSlot}, key.id, "")
}

func (r *router) addListing(pod, claim, nextOfPod store.Handle) store.Handle {
	listed := &r.objects[claimKind].Edit(claim).Header
	added := r.listings.Add(listing{pod: pod, claim: claim, nextOfPod: nextOfPod, nextOfClaim: listed.firstListing}, "", "")
	if listed.firstListing != 0 {
		r.listings.Edit(listed.firstListing).Header.previousOfClaim = added
	}
	listed.firstListing = added
	return added
}

// removeListings removes the listings of a pod, given the first, and the records of claims that only they kept.
func (r *router) removeListings(first store.Handle) {
	claims := &r.objects[claimKind]
	for handle := first; handle != 0; {
		removed := r.listings.Get(handle).Header
		r.listings.Delete(handle)
		handle = removed.nextOfPod
		if removed.nextOfClaim != 0 {
			r.listings.Edit(removed.nextOfClaim).Header.previousOfClaim = removed.previousOfClaim
		}
		if removed.previousOfClaim != 0 {
			r.listings.Edit(removed.previousOfClaim).Header.nextOfClaim = removed.nextOfClaim
			continue
		}
		claim := claims.Edit(removed.claim)
		if claim.Header.firstListing = removed.nextOfClaim; removed.nextOfClaim == 0 && !claim.Header.isLive() {
			claims.Remove(store.HashKey(claim.Key()), removed.claim)
		}
	}
}

// moveListings moves a claim's listings to its new record, when the claim becomes or stops being live.
func (r *router) moveListings(source, destination store.Handle) {
	first := r.getObject(claimKind, source).firstListing
	r.objects[claimKind].Edit(destination).Header.firstListing = first
	for handle := first; handle != 0; {
		moved := &r.listings.Edit(handle).Header
		moved.claim, handle = destination, moved.nextOfClaim
	}
}
