package router

import (
	"iter"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var (
	listingChecks       = rules.SelectChecks[rules.ListingView]()
	releasedClaimChecks = rules.SelectChecks[rules.ReleasedClaimView]()
)

// listing says that a pod lists a claim. It is an element of the pod's list and of the claim's.
// A claim that is not live has a record exactly as long as it has a listing.
type listing struct {
	// These never change.
	pod, claim                                             store.Handle
	previousOfPod, nextOfPod, previousOfClaim, nextOfClaim store.Handle
	mask                                                   rules.Mask
	// isNew is set until the end of the action that made the pod list the claim.
	isNew, isRemoved bool
	// isGranted is set until the end of the action that made the claim live, or added it to Router.adminClaims.
	isGranted bool
}

func (r *Router) getListing(handle store.Handle) *listing { return &r.listings.Get(handle).Header }

// iterateListings iterates over the listings of a pod or claim. The loop body may remove the current one.
func (r *Router) iterateListings(kind ObjectKind, owner store.Handle) iter.Seq2[store.Handle, *listing] {
	return func(yield func(store.Handle, *listing) bool) {
		for next := r.getObject(kind, owner).firstListing; next != 0; {
			handle, current := next, r.getListing(next)
			next = current.nextOfPod
			if kind == Claim {
				next = current.nextOfClaim
			}
			if !yield(handle, current) {
				return
			}
		}
	}
}

func sortDistinct(handles []store.Handle) []store.Handle {
	slices.Sort(handles)
	return slices.Compact(handles)
}

// setListings replaces the claims that a pod lists.
func (r *Router) setListings(pod store.Handle, claimIDs []string, hints *lookup) {
	if len(claimIDs) == 0 {
		r.removeListings(pod)
		return
	}
	claims := r.work.listedClaims[:0]
	for index, id := range claimIDs {
		key := hints.getObjectKey(Claim)
		if index > 0 {
			key = r.work.textBuffer.uid.newObjectKey(Claim, id)
		}
		claims = append(claims, r.ensureClaim(key))
	}
	claims = sortDistinct(claims)
	// The claims that the pod lists already are appended to the same buffer.
	statedCount := len(claims)
	for handle, current := range r.iterateListings(Pod, pod) {
		if _, isStated := slices.BinarySearch(claims[:statedCount], current.claim); isStated {
			claims = append(claims, current.claim)
		} else {
			r.removeListing(handle)
		}
	}
	slices.Sort(claims[statedCount:])
	for _, claim := range claims[:statedCount] {
		if _, isKept := slices.BinarySearch(claims[statedCount:], claim); !isKept {
			r.touchListing(r.linkListing(listing{pod: pod, claim: claim, isNew: true}))
		}
	}
	r.work.listedClaims = claims
}

// ensureClaim returns the record of a claim. If there is none, it adds one that is not live, to hold listings.
func (r *Router) ensureClaim(key objectKey) store.Handle {
	if claim := r.directory.findObject(key); claim != 0 {
		return claim
	}
	return r.directory.objects[Claim].Insert(key.hash, object{namespace: noNamespace}, key.encoded, "")
}

func (r *Router) touchListing(handle store.Handle) {
	r.work.touchedListings = append(r.work.touchedListings, handle)
}

// linkListing adds a listing without links at the start of the pod's list and of the claim's.
func (r *Router) linkListing(added listing) store.Handle {
	pod, claim := r.getObject(Pod, added.pod), r.getObject(Claim, added.claim)
	added.nextOfPod = pod.firstListing
	added.nextOfClaim = claim.firstListing
	handle := r.listings.Add(added, "", "")
	if added.nextOfPod != 0 {
		r.getListing(added.nextOfPod).previousOfPod = handle
	}
	if added.nextOfClaim != 0 {
		r.getListing(added.nextOfClaim).previousOfClaim = handle
	}
	pod.firstListing = handle
	claim.firstListing = handle
	return handle
}

func (r *Router) removeListings(pod store.Handle) {
	for r.getObject(Pod, pod).firstListing != 0 {
		r.removeListing(r.getObject(Pod, pod).firstListing)
	}
}

func (r *Router) removeListing(handle store.Handle) {
	if removed := r.getListing(handle); removed.mask != 0 {
		view := &r.work.views.listing
		*view = listingView{r, removed}
		report.Remove[rules.ListingView](&r.work.Reporter, listingChecks, view, removed.mask)
	}
	r.unlinkListing(handle)
}

// unlinkListing also removes the record of a claim that only this listing kept.
func (r *Router) unlinkListing(handle store.Handle) {
	removed := r.getListing(handle)
	removed.isRemoved = true
	r.listings.Delete(handle)
	if removed.nextOfPod != 0 {
		r.getListing(removed.nextOfPod).previousOfPod = removed.previousOfPod
	}
	if removed.previousOfPod != 0 {
		r.getListing(removed.previousOfPod).nextOfPod = removed.nextOfPod
	} else {
		r.getObject(Pod, removed.pod).firstListing = removed.nextOfPod
	}
	if removed.nextOfClaim != 0 {
		r.getListing(removed.nextOfClaim).previousOfClaim = removed.previousOfClaim
	}
	if removed.previousOfClaim != 0 {
		r.getListing(removed.previousOfClaim).nextOfClaim = removed.nextOfClaim
		return
	}
	claim := r.getObject(Claim, removed.claim)
	claim.firstListing = removed.nextOfClaim
	if claim.firstListing != 0 {
		return
	}
	r.endRelease(removed.claim)
	if !claim.isLive() {
		r.directory.objects[Claim].Remove(r.directory.getStoredKey(Claim, removed.claim).hash, removed.claim)
	}
}

// moveListings moves a claim's listings to its new record.
func (r *Router) moveListings(source, destination store.Handle) {
	moveKey(r.releasedClaims, source, destination)
	for handle, moved := range r.iterateListings(Claim, source) {
		r.replaceListing(handle, moved.pod, destination)
	}
}

// replaceListing replaces a listing by one that is in the same conditions, after its pod or claim got a new record.
func (r *Router) replaceListing(handle, pod, claim store.Handle) {
	replaced := r.getListing(handle)
	r.touchListing(r.linkListing(listing{pod: pod, claim: claim, mask: replaced.mask, isNew: replaced.isNew, isGranted: replaced.isGranted}))
	r.unlinkListing(handle)
}

// touchGrantedListings follows an allocate of claim with entries. It touches the listings whose rules that can affect.
func (r *Router) touchGrantedListings(claim store.Handle, entries []action.Entry, wasLive bool) {
	_, wasAdmin := r.adminClaims[claim]
	isAdmin := r.getObject(Claim, claim).tenant == NoTenant && slices.ContainsFunc(entries, func(entry action.Entry) bool { return entry.Admin })
	if isAdmin {
		store.Put(&r.adminClaims, claim, struct{}{})
	} else if wasAdmin {
		delete(r.adminClaims, claim)
	}
	if wasLive && isAdmin == wasAdmin {
		return
	}
	for handle, granted := range r.iterateListings(Claim, claim) {
		granted.isGranted = true
		r.touchListing(handle)
	}
}

// hasOlderListing reports whether a pod has listed a claim since before the current action.
func (r *Router) hasOlderListing(claim store.Handle) bool {
	for _, current := range r.iterateListings(Claim, claim) {
		if !current.isNew {
			return true
		}
	}
	return false
}

func (r *Router) evaluateListings() {
	for _, handle := range r.work.touchedListings {
		if touched := r.getListing(handle); !touched.isRemoved {
			r.evaluateListing(touched)
			touched.isNew, touched.isGranted = false, false
		}
	}
	store.Truncate(&r.work.touchedListings)
}

func (r *Router) evaluateListing(evaluated *listing) {
	view := &r.work.views.listing
	*view = listingView{r, evaluated}
	report.Evaluate[rules.ListingView](&r.work.Reporter, listingChecks, view, &evaluated.mask)
}

// listingView implements rules.ListingView.
type listingView struct {
	router  *Router
	listing *listing
}

func (v *listingView) GetSubject() api.Subject {
	subject := rules.GetObjectSubject(v.GetPod())
	subject.Claim = v.router.directory.GetID(Claim, v.listing.claim)
	return subject
}

func (v *listingView) AppendTenants(tenants []string) []string {
	return append(tenants, v.router.directory.GetTenantName(v.router.getObject(Claim, v.listing.claim).tenant))
}

func (v *listingView) GetPod() api.Holder {
	return v.router.directory.DescribeObject(Pod, v.listing.pod)
}

func (v *listingView) GetClaim() api.Holder {
	return v.router.directory.DescribeObject(Claim, v.listing.claim)
}

func (v *listingView) IsNew() bool { return v.listing.isNew }

func (v *listingView) IsClaimGranted() bool {
	return v.listing.isGranted && v.router.context.Settings.Has(feature.ListedClaimGrants)
}

func (v *listingView) HasPlatformAdminAccess() bool {
	_, isAdmin := v.router.adminClaims[v.listing.claim]
	return isAdmin && v.router.getObject(Pod, v.listing.pod).tenant != NoTenant && v.router.context.Settings.Has(feature.ListedClaimGrants)
}

func (v *listingView) IsClaimLive() bool { return v.router.getObject(Claim, v.listing.claim).isLive() }

func (v *listingView) IsClaimReleased() bool {
	_, isReleased := v.router.releasedClaims[v.listing.claim]
	return isReleased
}

func (v *listingView) IsClaimOfOtherTenant() bool {
	return IsOtherTenant(v.router.getObject(Claim, v.listing.claim).tenant, v.router.getObject(Pod, v.listing.pod).tenant)
}
