package router

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Rebuild evaluates every subject of the stage, for a batch.Rebuild.
func (r *Router) Rebuild() {
	for claim := range r.releasedClaims {
		r.evaluateRelease(r.newReleasedClaimView(claim))
	}
	for _, record := range r.listings.All() {
		r.evaluateListing(&record.Header)
	}
	for ref := range r.foreignObjects {
		r.evaluateForeignObject(ref)
	}
	for index, current := range r.directory.namespaces.All() {
		r.evaluateNamespace(r.newIdleChange(index))
		r.rebuildWrite(&current.write, api.Subject{Namespace: r.directory.GetNamespaceName(index)})
	}
	for _, current := range r.policies.All() {
		r.evaluatePolicy(current, nil)
		r.rebuildWrite(&current.write, current.getWriteSubject(&r.directory.namespaces))
	}
	for index, current := range r.directory.tenants.All() {
		r.rebuildWrite(&current.quotaWrite, r.getQuotaSubject(index))
	}
}

func (r *Router) rebuildWrite(mark *writeMark, subject api.Subject) {
	if mark.isForeign {
		report.Evaluate(&r.work.Reporter, writeChecks, r.newDefinitionWriteView(subject, NoTenant), &mark.mask)
	}
}

// MarkListedClaimsReleased treats every claim that a pod lists and that is not live as released in use, and no other.
// A batch.Rebuild must follow.
func (r *Router) MarkListedClaimsReleased() {
	// A legacy snapshot keeps the mark of a claim that it makes live.
	for _, state := range r.releasedClaims {
		r.byteCount -= state.required.countBytes()
	}
	clear(r.releasedClaims)
	for handle, record := range r.directory.objects[Claim].All() {
		if !record.Header.isLive() {
			store.Put(&r.releasedClaims, handle, release{})
		}
	}
}

// AnswerQuery is the stage's report.Finder.
func (r *Router) AnswerQuery(query *report.Query) bool {
	subject := query.Subject
	switch {
	case listingChecks.FindCondition(query.Rule) != nil:
		return r.answerListingQuery(query)
	case releasedClaimChecks.FindCondition(query.Rule) != nil:
		claim := r.directory.findObject(newObjectKey(Claim, subject.Claim))
		if claim != 0 && query.VisitListing != nil {
			for _, listed := range r.iterateListings(Claim, claim) {
				query.VisitListing((&listingView{r, listed}).GetSubject())
			}
		}
		return query.VisitListing != nil || claim != 0 && report.Answer[rules.ReleasedClaimView](query, releasedClaimChecks, r.newReleasedClaimView(claim))
	case namespaceChecks.FindCondition(query.Rule) != nil:
		index, found := r.directory.namespaces.Find(subject.Namespace)
		return found && report.Answer[rules.NamespaceView](query, namespaceChecks, &namespaceView{r, r.directory.namespaces.Get(index), r.newIdleChange(index)})
	case policyChecks.FindCondition(query.Rule) != nil:
		index, found := r.findPolicy(subject.Namespace, subject.Policy)
		return found && report.Answer[rules.PolicyView](query, policyChecks, &policyView{router: r, policy: r.policies.Get(index)})
	case writeChecks.FindCondition(query.Rule) != nil:
		return subject.Node == "" && subject.Pool == "" && r.answerWriteQuery(query)
	default:
		return false
	}
}

// answerListingQuery walks the pod's list and the claim's together, so it costs as much as the shorter one.
func (r *Router) answerListingQuery(query *report.Query) bool {
	pod, claim := r.directory.FindLiveObject(Pod, query.Subject.Pod), r.directory.findObject(newObjectKey(Claim, query.Subject.Claim))
	if pod == 0 || claim == 0 {
		return false
	}
	ofPod, ofClaim := r.getObject(Pod, pod).firstListing, r.getObject(Claim, claim).firstListing
	for ofPod != 0 && ofClaim != 0 {
		for _, candidate := range [...]*listing{r.getListing(ofPod), r.getListing(ofClaim)} {
			if candidate.pod == pod && candidate.claim == claim {
				return report.Answer[rules.ListingView](query, listingChecks, &listingView{r, candidate})
			}
		}
		ofPod = r.getListing(ofPod).nextOfPod
		ofClaim = r.getListing(ofClaim).nextOfClaim
	}
	return false
}

func (r *Router) answerWriteQuery(query *report.Query) bool {
	var ref objectRef
	switch subject := query.Subject; {
	case subject.Pod != "":
		ref = objectRef{Pod, r.directory.FindLiveObject(Pod, subject.Pod)}
	case subject.Claim != "":
		ref = objectRef{Claim, r.directory.FindLiveObject(Claim, subject.Claim)}
	default:
		owner := uint32(NoTenant) // The subject of a quota has its owner.
		if index, found := r.directory.namespaces.Find(subject.Namespace); found && subject.Namespace != "" && r.context.Settings.Has(feature.BreachTenants) {
			owner = r.directory.namespaces.Get(index).tenant
		}
		return report.Answer(query, writeChecks, r.newDefinitionWriteView(subject, owner))
	}
	return ref.handle != 0 && report.Answer(query, writeChecks, r.newObjectWriteView(ref))
}
