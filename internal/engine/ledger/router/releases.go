package router

import (
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// release is the state of a claim that was released or reduced while a pod listed it.
type release struct {
	mask rules.Mask
	// required is the most that the claim had before each such change. It is immutable once an action has set it.
	required grants
}

// claimChange is what the current action has done to a claim that a pod lists.
type claimChange struct {
	// These describe the claim before the action, and are zero if it was not live. charged is stated in the present
	// names and units of its devices' counters, and is nil if the action only releases the claim.
	identity        api.Holder
	stated, charged grants
	// after is what the last allocate gave it.
	after grants
}

// noteClaimChange must precede an allocate of a claim that a pod lists, or its release, for which body is nil.
func (r *Router) noteClaimChange(claim store.Handle, body *action.Allocate) {
	if r.context.Purpose == batch.Snapshot && !r.context.Settings.Has(feature.SnapshotReleases) {
		return
	}
	change := r.work.claimChanges[r.directory.GetKey(Claim, claim)]
	if change == nil {
		if body != nil && r.isRestated(claim, body) {
			return
		}
		change = new(claimChange)
		store.Put(&r.work.claimChanges, strings.Clone(r.directory.GetKey(Claim, claim)), change)
		if r.isLiveClaim(claim) {
			r.shards.Flush(r.work.Reporter.ActionIndex)
			change.identity = r.directory.DescribeObject(Claim, claim)
			change.stated = r.sumGrants(r.shards.ListEntries(claim))
			if body != nil || r.flags.Has(batch.Compound) {
				change.charged = r.sumGrants(r.shards.ListChargedEntries(claim))
			}
		}
	}
	if body != nil {
		change.after = r.sumGrants(body.Devices)
	}
}

// isRestated reports whether body leaves the grants of claim as they are.
func (r *Router) isRestated(claim store.Handle, body *action.Allocate) bool {
	if !r.isLiveClaim(claim) {
		return false
	}
	if r.context.Purpose == batch.Snapshot {
		r.shards.Wait() // a snapshot states a claim once, so no queued message concerns it
	} else {
		r.shards.Flush(r.work.Reporter.ActionIndex)
	}
	return r.shards.MatchEntries(claim, body.Devices, &r.work.packer) || slices.Equal(r.sumGrants(r.shards.ListEntries(claim)), r.sumGrants(body.Devices))
}

// evaluateReleases must precede evaluateListings, which resets listing.isNew.
func (r *Router) evaluateReleases() {
	keys := slices.AppendSeq(make([]string, 0, len(r.work.claimChanges)), maps.Keys(r.work.claimChanges))
	slices.Sort(keys)
	for _, key := range keys {
		if claim := r.directory.findObject(objectKey{key, store.HashKey(key), Claim}); claim != 0 {
			r.evaluateClaimChange(claim, r.work.claimChanges[key])
		}
	}
	store.Empty(&r.work.claimChanges)
}

func (r *Router) evaluateClaimChange(claim store.Handle, change *claimChange) {
	view, isLive := &r.work.views.releasedClaim, r.isLiveClaim(claim)
	*view = releasedClaimView{router: r, listed: claim}
	// Without feature.ResizedShares the key of a grant is all its amounts, so that charged has other keys than after.
	if isLive && (!r.context.Settings.Has(feature.ResizedShares) || change.after.findLostDevice(change.charged) != "") {
		view.lostDevice = change.after.findLostDevice(change.stated)
	}
	view.isReleasedInUse = change.stated != nil && (!isLive || view.lostDevice != "") && r.hasOlderListing(claim)
	state, isReleased := r.releasedClaims[claim]
	if view.isReleasedInUse {
		view.identity = change.identity
		if r.context.Settings.Has(feature.PersistentReleases) {
			change.stated = change.stated.raiseTo(state.required)
			r.byteCount += change.stated.countBytes() - state.required.countBytes()
			state.required = change.stated
		}
		store.Put(&r.releasedClaims, claim, state)
	}
	if isReleased && !view.isReleasedInUse {
		view.identity = r.directory.DescribeObject(Claim, claim)
	}
	if isReleased || view.isReleasedInUse {
		r.evaluateRelease(view)
		if isLive {
			for handle := range r.iterateListings(Claim, claim) {
				r.touchListing(handle)
			}
		}
	}
	if isLive && change.after.findLostDevice(state.required) == "" {
		r.endRelease(claim)
	}
}

func (r *Router) evaluateRelease(view *releasedClaimView) {
	state := r.releasedClaims[view.listed]
	report.Evaluate[rules.ReleasedClaimView](&r.work.Reporter, releasedClaimChecks, view, &state.mask)
	r.releasedClaims[view.listed] = state
}

// endRelease removes claim from Router.releasedClaims, if it is there.
func (r *Router) endRelease(claim store.Handle) {
	if state, isReleased := r.releasedClaims[claim]; isReleased {
		view := &r.work.views.releasedClaim
		*view = *r.newReleasedClaimView(claim)
		report.Remove[rules.ReleasedClaimView](&r.work.Reporter, releasedClaimChecks, view, state.mask)
		r.byteCount -= state.required.countBytes()
		delete(r.releasedClaims, claim)
	}
}

func (r *Router) newReleasedClaimView(claim store.Handle) *releasedClaimView {
	return &releasedClaimView{router: r, listed: claim, identity: r.directory.DescribeObject(Claim, claim)}
}

// releasedClaimView implements rules.ReleasedClaimView.
type releasedClaimView struct {
	router *Router
	listed store.Handle
	// identity has the names of a released claim only during the action that released it.
	identity api.Holder
	// isReleasedInUse and lostDevice describe the current action.
	isReleasedInUse bool
	lostDevice      string
}

func (v *releasedClaimView) GetSubject() api.Subject { return rules.GetObjectSubject(v.GetClaim()) }

func (v *releasedClaimView) AppendTenants(tenants []string) []string {
	for _, current := range v.router.iterateListings(Claim, v.listed) {
		tenants = append(tenants, v.router.directory.GetTenantName(v.router.getObject(Pod, current.pod).tenant))
	}
	return tenants
}

func (v *releasedClaimView) GetClaim() api.Holder { return v.identity }

func (v *releasedClaimView) IsReleasedInUse() bool {
	return v.isReleasedInUse
}

func (v *releasedClaimView) ListPods() (first []api.Holder, count int) {
	directory := &v.router.directory
	var pods []store.Handle
	for _, current := range v.router.iterateListings(Claim, v.listed) {
		count++
		pods = store.InsertBounded(pods, current.pod, rules.MaxHolders, func(a, b store.Handle) int {
			return compareIDs(directory.GetKey(Pod, a), directory.GetKey(Pod, b))
		})
	}
	for _, pod := range pods {
		first = append(first, directory.DescribePod(pod, v.router.context))
	}
	return first, count
}

func (v *releasedClaimView) IsClaimLive() bool { return v.router.isLiveClaim(v.listed) }

func (v *releasedClaimView) GetLostDevice() string { return v.lostDevice }
