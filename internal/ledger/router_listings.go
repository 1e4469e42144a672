package ledger

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// setListings replaces the claims that a pod lists, and judges those that it newly lists.
func (r *router) setListings(pod store.Handle, claimIDs []string, hints *lookup) {
	replaced := r.getObject(podKind, pod).firstListing
	if replaced == 0 && len(claimIDs) == 0 {
		return
	}
	r.claimsBefore, r.claimsAfter = r.claimsBefore[:0], r.claimsAfter[:0]
	for claim := range r.iterateListedClaims(pod) {
		r.claimsBefore = append(r.claimsBefore, claim)
	}
	for index, id := range claimIDs {
		key := hints.getObjectKey(claimKind, id)
		if index > 0 {
			key = newObjectKey(claimKind, id)
		}
		r.claimsAfter = append(r.claimsAfter, r.ensureClaim(key))
	}
	slices.Sort(r.claimsBefore)
	slices.Sort(r.claimsAfter)
	for _, claim := range slices.Compact(r.claimsAfter) {
		r.addListing(pod, claim)
		if _, wasListed := slices.BinarySearch(r.claimsBefore, claim); !wasListed {
			if rule := r.getListingRule(pod, claim); rule != "" {
				r.report(r.newListingCondition(rule, pod, claim), cause{})
			}
		}
	}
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
	return r.objects[claimKind].Insert(key.hash, object{namespace: noSlot}, key.id, "")
}

// addListing adds a listing at the start of the pod's list and of the claim's.
func (r *router) addListing(pod, claim store.Handle) {
	firstOfPod, firstOfClaim := &r.getObject(podKind, pod).firstListing, &r.getObject(claimKind, claim).firstListing
	added := r.listings.Add(listing{pod: pod, claim: claim, nextOfPod: *firstOfPod, nextOfClaim: *firstOfClaim}, "", "")
	if *firstOfPod != 0 {
		r.getListing(*firstOfPod).previousOfPod = added
	}
	if *firstOfClaim != 0 {
		r.getListing(*firstOfClaim).previousOfClaim = added
	}
	*firstOfPod, *firstOfClaim = added, added
}

func (s *state) getListing(handle store.Handle) *listing { return &s.listings.Get(handle).Header }

// removeListings removes the listings of a pod from first on.
func (r *router) removeListings(first store.Handle) {
	for handle := first; handle != 0; handle = r.getListing(handle).nextOfPod {
		r.removeListing(handle)
	}
}

// removeListing also removes the record of a claim that only this listing kept.
func (r *router) removeListing(handle store.Handle) {
	removed := r.getListing(handle)
	r.listings.Delete(handle)
	if removed.nextOfPod != 0 {
		r.getListing(removed.nextOfPod).previousOfPod = removed.previousOfPod
	}
	if removed.previousOfPod != 0 {
		r.getListing(removed.previousOfPod).nextOfPod = removed.nextOfPod
	} else {
		r.getObject(podKind, removed.pod).firstListing = removed.nextOfPod
	}
	if removed.nextOfClaim != 0 {
		r.getListing(removed.nextOfClaim).previousOfClaim = removed.previousOfClaim
	}
	if removed.previousOfClaim != 0 {
		r.getListing(removed.previousOfClaim).nextOfClaim = removed.nextOfClaim
		return
	}
	claim := r.objects[claimKind].Get(removed.claim)
	if claim.Header.firstListing = removed.nextOfClaim; removed.nextOfClaim == 0 && !claim.Header.isLive() {
		r.objects[claimKind].Remove(store.HashKey(claim.Key()), removed.claim)
	}
}

// moveListings moves a claim's listings to its new record, when the claim becomes or stops being live.
func (r *router) moveListings(source, destination store.Handle) {
	for first := &r.getObject(claimKind, source).firstListing; *first != 0; r.removeListing(*first) {
		r.addListing(r.getListing(*first).pod, destination)
	}
}
