package model

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

var overLimitRules = map[counterKind]api.Rule{
	poolCounter:   api.RuleCounterOvercommit,
	deviceCounter: api.RuleCounterOvercommit,
	nodeCounter:   api.RuleNodeOvercommit,
	quotaCounter:  api.RuleQuotaExceeded,
}

// findWrittenOwner returns the owner of what body writes. isOwned is false if cross-tenant-write does not apply.
func (l *Ledger) findWrittenOwner(body action.Body) (owner string, isOwned bool) {
	switch body := body.(type) {
	case *action.Allocate:
		if live := l.claims[body.Claim]; live != nil {
			return l.getNamespaceOwner(live.namespace), true
		}
		return l.getNamespaceOwner(body.Namespace), true
	case *action.Release:
		if live := l.claims[body.Claim]; live != nil {
			return l.getNamespaceOwner(live.namespace), true
		}
	case *action.Bind:
		if live := l.pods[body.Pod]; live != nil {
			return l.getNamespaceOwner(live.namespace), true
		}
		return l.getNamespaceOwner(body.Namespace), true
	case *action.Unbind:
		if live := l.pods[body.Pod]; live != nil {
			return l.getNamespaceOwner(live.namespace), true
		}
	case *action.PutPolicy:
		return l.getNamespaceOwner(body.Namespace), true
	case *action.DeletePolicy:
		return l.getNamespaceOwner(body.Namespace), l.policies[policyKey{body.Namespace, body.Name}] != nil
	case *action.PutNamespace:
		return l.getNamespaceOwner(body.Name), l.namespaces[body.Name] != nil
	case *action.DeleteNamespace:
		return l.getNamespaceOwner(body.Name), l.namespaces[body.Name] != nil
	case *action.PutQuota:
		return body.Tenant, true
	}
	return "", false
}

// judgeBody adds the rules that follow from body and the state before it.
func (l *Ledger) judgeBody(body action.Body, before *measurement, broken set[api.Rule]) {
	switch body := body.(type) {
	case *action.PutNamespace:
		isInUse := before.isNamed[objectKey{kind: action.KindPutNamespace, name: body.Name}]
		broken.addIf(isInUse && body.Tenant != l.getNamespaceOwner(body.Name), api.RuleNamespaceTakeover)
	case *action.PutNode:
		for _, pod := range l.pods {
			isForeign := pod.node == body.Name && isAnotherTenant(pod.tenant, body.Tenant)
			broken.addIf(isForeign && body.Tenant != l.getNodeTenant(body.Name), api.RuleDedicatedResource)
		}
	case *action.PutPool:
		for _, claim := range l.claims {
			for _, entry := range claim.entries {
				isForeign := entry.Pool == body.Name && !entry.Admin && isAnotherTenant(claim.tenant, body.Tenant)
				broken.addIf(isForeign && body.Tenant != l.getPoolTenant(body.Name), api.RuleDedicatedResource)
			}
		}
	case *action.Release:
		broken.addIf(l.claims[body.Claim] != nil && l.isClaimListed(body.Claim), api.RuleReleaseInUse)
	case *action.Bind:
		l.judgeBind(body, broken)
	}
}

func (l *Ledger) isClaimListed(claimID string) bool {
	for _, pod := range l.pods {
		if slices.Contains(pod.claims, claimID) {
			return true
		}
	}
	return false
}

func (l *Ledger) judgeBind(body *action.Bind, broken set[api.Rule]) {
	previous := l.pods[body.Pod]
	if previous == nil {
		previous = &pod{tenant: l.getNamespaceOwner(body.Namespace)}
	}
	broken.addIf(body.Node != previous.node && isAnotherTenant(previous.tenant, l.getNodeTenant(body.Node)), api.RuleDedicatedResource)
	for _, claimID := range body.Claims {
		if !slices.Contains(previous.claims, claimID) {
			listed := l.claims[claimID]
			broken.addIf(listed == nil, api.RuleUnallocatedClaim)
			broken.addIf(listed != nil && isAnotherTenant(previous.tenant, listed.tenant), api.RuleForeignClaim)
		}
	}
}

// judgeAllocation judges an applied allocate, which added the last addedCount entries of its claim.
func (l *Ledger) judgeAllocation(claimID string, addedCount, droppedCount int, broken set[api.Rule]) {
	claim := l.claims[claimID]
	broken.addIf(droppedCount > 0 && l.isClaimListed(claimID), api.RuleReleaseInUse)
	for _, added := range claim.entries[len(claim.entries)-addedCount:] {
		broken.addIf(added.Admin && claim.tenant != "", api.RuleTenantAdminAccess)
		broken.addIf(!added.Admin && isAnotherTenant(claim.tenant, l.getPoolTenant(added.Pool)), api.RuleDedicatedResource)
		broken.addIf(added.state == entryPending, api.RuleUnknownDevice)
	}
}

// judgeCounters adds the rules on limits. It runs before the baselines are updated.
func (l *Ledger) judgeCounters(kind action.Kind, admittingNodes set[string], before, after *measurement, broken set[api.Rule]) {
	for key, limit := range after.limits {
		isRaised := after.getUsed(key).Cmp(before.getUsed(key)) > 0
		isOverLimit := after.isUsedAbove(key, limit)
		broken.addIf(isRaised && isOverLimit, selectRule(overLimitRules[key.kind], admittingNodes[key.owner]))

		if baseline, hasBaseline := l.baselines[key]; hasBaseline && kind != action.KindSnapshot {
			broken.addIf(isRaised && !isOverLimit && after.isUsedAbove(key, baseline), api.RuleCapacityInflated)
		}
		if kind == action.KindPutPool || kind == action.KindPutNode {
			previousLimit, hadLimit := before.limits[key]
			broken.addIf(!isRaised && isOverLimit && (!hadLimit || limit < previousLimit), api.RuleCapacityShrunk)
		}
	}
}

// findAdmittingNodes returns the nodes on which body adds an admitted bind or changes its requests.
// It runs before body is applied.
func (l *Ledger) findAdmittingNodes(body action.Body) set[string] {
	bodies := []action.Body{body}
	if snapshot, isSnapshot := body.(*action.Snapshot); isSnapshot {
		bodies = snapshot.Objects
	}
	nodes := set[string]{}
	for _, object := range indexObjects(bodies) {
		if bind, isBind := object.(*action.Bind); isBind && bind.Admitted {
			live := l.pods[bind.Pod]
			nodes.addIf(live == nil || live.node != bind.Node || !slices.Equal(live.requests, bind.Requests), bind.Node)
		}
	}
	return nodes
}

// selectRule replaces node-overcommit by admission-overcommit if isAdmitted is set.
func selectRule(rule api.Rule, isAdmitted bool) api.Rule {
	if rule == api.RuleNodeOvercommit && isAdmitted {
		return api.RuleAdmissionOvercommit
	}
	return rule
}

// judgeHolds adds device-conflict for an action other than a snapshot.
func judgeHolds(before, after *measurement, broken set[api.Rule]) {
	for hold := range after.holds {
		conflict := condition{rule: api.RuleDeviceConflict, object: objectKey{scope: hold.Pool, name: hold.Device}}
		broken.addIf(!before.holds[hold] && after.conditions[conflict], api.RuleDeviceConflict)
	}
}

func (l *Ledger) judgeNetwork(before, after *measurement, broken set[api.Rule]) {
	for admitted := range after.admissions {
		broken.addIf(!before.admissions[admitted], api.RuleNetworkExposed)
	}
	isProtected := set[string]{}
	for key, policy := range l.policies {
		if policy.AllPods {
			isProtected[key.namespace] = true
			delete(l.reportedUnprotected, key.namespace)
		}
	}
	for _, pod := range l.pods {
		if after.owners[pod.namespace] != "" && !isProtected[pod.namespace] && !l.reportedUnprotected[pod.namespace] {
			l.reportedUnprotected[pod.namespace] = true
			broken[api.RuleNetworkUnprotected] = true
		}
	}
}

// judgeSnapshot adds the rules by which only a snapshot is judged.
func judgeSnapshot(admittingNodes set[string], before, after *measurement, broken set[api.Rule]) {
	for current := range after.conditions {
		broken.addIf(!before.conditions[current], selectRule(current.rule, admittingNodes[current.counter.owner]))
	}
	for member, namespace := range after.namespaceOf {
		_, wasLive := before.namespaceOf[member]
		broken.addIf(wasLive && before.owners[namespace] != after.owners[namespace], api.RuleNamespaceTakeover)
	}
}
