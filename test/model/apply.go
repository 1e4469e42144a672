package model

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// effects is what the rules need to know of an action besides the states before and after it.
type effects struct {
	version            int64
	writer             string
	isSnapshot         bool
	isCrossTenantWrite bool
	omittedSources     []string
	// lastBinds and lastCharges have the last body that changed each pod and holder.
	lastBinds         map[string]*action.Bind
	lastCharges       map[string]*action.PutCharges
	adoptedNamespaces set[string]
	// evaluatedPods has each pod as its last change without Existing left it, and existingPods as the binds before the first did.
	evaluatedPods, existingPods map[string]pod
	// replacedNodes has the nodes that got a new UID while they had pods.
	replacedNodes set[string]
	// uncheckedOccupancies has the conditions of the misplaced pods that a bind has put on a node before its first definition.
	uncheckedOccupancies set[Condition]
	// revealedHostPods has the pods with host access whose node an adoption has shown to be shared.
	revealedHostPods set[string]
	// movedPods has the pods that it put on their node.
	movedPods set[string]
	// placements has the node and the tenant of each pod that it put beside a pod with dedicated host access.
	placements []api.Subject
	// recheckedCounters has the counters whose first limit is below their use, on a node with an unchecked bind.
	recheckedCounters set[counterKey]
	// awaitedCounters has those that stay unchecked, because their node only retains them.
	awaitedCounters set[counterKey]
	// raisedAccounts has the accounts whose use it has raised by a charge without Existing.
	raisedAccounts set[accountKey]
	// replacedCounters has the named counters that got a new UID, and reidentifiedCounters those of them that had one.
	replacedCounters, reidentifiedCounters set[namedKey]
	definedCounters                        set[namedKey]
	// reidentifiedNodes has the live nodes to which a snapshot gives another UID.
	reidentifiedNodes set[string]
	erasedVolumes     []namedKey
	certainErasures   set[namedKey]
	rejections        []*action.Reject
	// formerGrants has what each claim had before the action first changed it, which is zero if it was not live.
	formerGrants map[string]formerGrants
	// grantedClaims has the claims that became live or gained admin access without a tenant.
	grantedClaims set[string]
	// releasedClaims has the claims that it released. One that it then allocates again is a new object.
	releasedClaims set[string]
}

// AdvanceClock sets the time at which later actions are applied.
func (l *Ledger) AdvanceClock(now time.Time) { l.now = now }

// Apply applies the next action of the cluster and returns the rules that it breaks, sorted.
// A snapshot or transaction must hold the bodies of all its parts.
func (l *Ledger) Apply(next *action.Action) []api.Rule {
	done := &effects{
		version: next.Version, writer: next.Tenant, isSnapshot: next.IsSnapshot(), certainErasures: set[namedKey]{},
		lastBinds: map[string]*action.Bind{}, lastCharges: map[string]*action.PutCharges{}, adoptedNamespaces: set[string]{},
		replacedNodes: set[string]{}, replacedCounters: set[namedKey]{}, formerGrants: map[string]formerGrants{}, grantedClaims: set[string]{},
		releasedClaims: set[string]{}, recheckedCounters: set[counterKey]{}, movedPods: set[string]{}, evaluatedPods: map[string]pod{},
		uncheckedOccupancies: set[Condition]{}, raisedAccounts: set[accountKey]{}, existingPods: map[string]pod{},
		awaitedCounters: set[counterKey]{}, reidentifiedCounters: set[namedKey]{}, definedCounters: set[namedKey]{}, reidentifiedNodes: set[string]{},
	}
	l.chargedCapacities, l.isUnchecked = set[counterKey]{}, false
	l.actionCount++
	before := l.measureUnchangedState()
	l.applyBody(next.Body, done)
	l.eraseUnerasedUsers(done)
	l.eraseVolumes(done.erasedVolumes)
	l.forgetUnchargedDefinitions()
	l.updateStrandedCounters()
	if done.isSnapshot {
		l.forgetUnusedNamespaces(l.measureState())
	}
	l.endHostAccessExemptions(done.placements)
	l.endSharedExemptions(before, done)
	after := l.measureState()
	broken := (&comparison{l, done, before, after, set[api.Rule]{}}).findBrokenRules()

	definitionCount := len(l.namespaces) + len(l.nodes) + len(l.pools)
	l.forgetUnusedObjects(after)
	l.updateRememberedConditions()
	l.updateLimitsAndBaselines(after)
	l.lastMeasurement = nil
	if len(l.namespaces)+len(l.nodes)+len(l.pools) == definitionCount {
		l.lastMeasurement = after
	}
	maps.DeleteFunc(broken, func(rule api.Rule, _ bool) bool { return l.IsUncovered(rule) })
	return slices.Sorted(maps.Keys(broken))
}

// measureUnchangedState is measureState between actions.
func (l *Ledger) measureUnchangedState() *measurement {
	if l.lastMeasurement == nil {
		l.lastMeasurement = l.measureState()
	}
	return l.lastMeasurement
}

// parentRules has the rule whose coverage gaps apply to each rule that replaces it.
var parentRules = map[api.Rule]api.Rule{
	api.RuleAdmissionOvercommit:   api.RuleNodeOvercommit,
	api.RuleAdmissionPortConflict: api.RuleHostPortConflict,
	api.RuleDedicatedHostAccess:   api.RuleHostAccess,
}

// IsUncovered reports whether a coverage gap switches a rule off.
func (l *Ledger) IsUncovered(rule api.Rule) bool {
	return slices.ContainsFunc(l.coverage, func(gap action.CoverageGap) bool {
		return slices.Contains(gap.Rules, string(rule)) || slices.Contains(gap.Rules, string(parentRules[rule]))
	})
}

func (l *Ledger) areDevicesStale() bool {
	return l.IsUncovered(api.RuleDeviceConflict) && l.IsUncovered(api.RuleUnknownDevice)
}

func (l *Ledger) arePoliciesStale() bool {
	return l.IsUncovered(api.RuleNetworkExposed) && l.IsUncovered(api.RuleNetworkUnprotected)
}

func (l *Ledger) checkWrite(body action.Body, done *effects) {
	if owner, isOwned := l.findWrittenOwner(body); isOwned {
		isForeign := done.writer != "" && done.writer != owner
		done.isCrossTenantWrite = done.isCrossTenantWrite || isForeign
		l.recordWrite(body, owner, isForeign)
	}
}

func (l *Ledger) applyBody(body action.Body, done *effects) {
	if isTentativeBind(body) {
		return
	}
	l.checkWrite(body, done)
	switch body := body.(type) {
	case *action.Snapshot:
		l.applySnapshot(body, done)
	case *action.Transaction:
		l.applyTransaction(joinPools(body.Changes), done)
	case *action.PutCoverage:
		l.coverage = body.Gaps
	case *action.Reject:
		done.rejections = append(done.rejections, body)
	case *action.DeleteNamespace:
		markDeleted(l.namespaces[body.Name])
	case *action.DeleteNode:
		l.deleteNode(body.Name)
	case *action.DeletePool:
		l.deletePool(body.Name)
	case *action.DeletePolicy:
		delete(l.policies, policyKey{body.Namespace, body.Name})
	case *action.DeleteCounter:
		l.deleteCounter(namedKey{body.Family, body.Name})
	case *action.DeleteCharges:
		l.deleteCharges(body.Holder, done)
	case *action.DeleteRoleBinding:
		delete(l.roleBindings, policyKey{body.Namespace, body.Name})
	case *action.Allocate:
		l.addEntries(body.Claim, l.dropEntries(body, done), done.version)
	case *action.Release:
		l.releaseClaim(body.Claim, done)
		l.releaseUnheldDevices()
	case *action.Bind:
		l.bindPod(body, done)
	case *action.Unbind:
		if l.pods[body.Pod] != nil {
			done.evaluatedPods[body.Pod] = pod{}
		}
		delete(l.pods, body.Pod)
		l.deletePodHolders(body.Pod, done)
		l.updateReleasedClaims()
	case *action.PutCharges:
		l.putCharges(body, done)
	default:
		l.putDefinition(body, done)
		l.resolvePendingEntries()
	}
}

// putDefinition applies a put_* body other than put_charges and put_coverage.
func (l *Ledger) putDefinition(body action.Body, done *effects) {
	switch body := body.(type) {
	case *action.PutNamespace:
		l.putNamespace(body, done)
	case *action.PutNode:
		l.putNode(body, done)
	case *action.PutPool:
		l.putPool(body, done)
	case *action.PutPolicy:
		l.policies[policyKey{body.Namespace, body.Name}] = body
	case *action.PutQuota:
		l.quotas[body.Tenant] = body.Limits
	case *action.PutCounter:
		key := namedKey{body.Family, body.Name}
		body = l.keepLimitsOfUnhealthyDevice(body)
		isUnchecked := false
		for id, charging := range l.holders {
			_, isCharging := charging.isExclusive[key]
			isUnchecked = isUnchecked || isCharging && l.uncheckedDevices[key] > 0 && l.holderVersions[id] >= l.uncheckedDevices[key]
		}
		done.reidentifiedCounters.addIf(body.UID != "" && l.getDefinition(key).UID != "" && body.UID != l.getDefinition(key).UID, key)
		done.replacedCounters.addIf(body.UID != "" && !isUnchecked && body.UID != l.getDefinition(key).UID, key)
		delete(l.uncheckedDevices, key)
		done.definedCounters[key] = true
		l.definitions[key] = &published[action.PutCounter]{body: body}
	case *action.PutRoleBinding:
		l.roleBindings[policyKey{body.Namespace, body.Name}] = body
	default:
		panic("the model does not handle " + body.Kind().String())
	}
}

// joinPools replaces each put_pool and its continuations by one. It does not call action.JoinPool, which is under test.
func joinPools(bodies []action.Body) (joined []action.Body) {
	for _, body := range bodies {
		piece, isPool := body.(*action.PutPool)
		if !isPool || !piece.Continued {
			joined = append(joined, body)
			continue
		}
		pool := addInventory(*joined[len(joined)-1].(*action.PutPool), piece)
		pool.DroppedCounters = slices.Concat(pool.DroppedCounters, piece.DroppedCounters)
		pool.DroppedDevices = slices.Concat(pool.DroppedDevices, piece.DroppedDevices)
		joined[len(joined)-1] = pool
	}
	return joined
}

// mergeLimits returns the union of both, in which later stands.
func mergeLimits(earlier, later action.Amounts) action.Amounts {
	limits := map[string]int64{}
	for _, limit := range slices.Concat(earlier, later) {
		limits[limit.Name] = limit.Value
	}
	return action.NewAmounts(limits)
}

func (l *Ledger) isAdoptable(name string) bool {
	return l.namespaces[name] != nil && l.namespaces[name].body.Adoptable
}

func (l *Ledger) putNamespace(body *action.PutNamespace, done *effects) {
	wasAdoptable := l.isAdoptable(body.Name)
	l.namespaces[body.Name] = &published[action.PutNamespace]{body: body}
	owner := l.getNamespaceOwner(body.Name)
	if !wasAdoptable || owner == "" {
		return
	}
	done.adoptedNamespaces[body.Name] = true
	for _, adopted := range l.pods {
		if adopted.namespace == body.Name {
			adopted.tenant = cmp.Or(adopted.tenant, owner)
		}
	}
	for _, adopted := range l.claims {
		if adopted.namespace == body.Name {
			adopted.tenant = cmp.Or(adopted.tenant, owner)
		}
	}
	for _, adopted := range l.holders {
		if adopted.namespace == body.Name {
			adopted.tenant = cmp.Or(adopted.tenant, owner)
			l.recordVolumeUse(adopted)
		}
	}
}

func (l *Ledger) bindPod(body *action.Bind, done *effects) {
	bound, requests := l.pods[body.Pod], slices.Clone(body.Requests)
	if bound == nil {
		bound = &pod{namespace: body.Namespace, tenant: l.getNamespaceOwner(body.Namespace)}
		l.pods[body.Pod] = bound
	} else if body.Ungranted {
		for index, request := range requests {
			granted, _ := bound.requests.Get(request.Name)
			requests[index].Value = min(request.Value, granted)
		}
		requests = slices.DeleteFunc(requests, func(request action.Amount) bool {
			_, wasListed := bound.requests.Get(request.Name)
			return !wasListed
		})
	}
	if body.Unreported {
		requests = raiseAmounts(requests, bound.requests)
	}
	if bound.node != body.Node || !slices.Equal(bound.requests, requests) {
		done.lastBinds[body.Pod] = body
		if !body.Existing {
			done.evaluatedPods[body.Pod] = pod{node: body.Node, requests: requests}
		} else if _, isEvaluated := done.evaluatedPods[body.Pod]; !isEvaluated {
			done.existingPods[body.Pod] = pod{node: body.Node, requests: requests}
		}
		l.bindCount++
		done.movedPods.addIf(bound.node != body.Node, body.Pod)
		isUnknown, isMoved := l.nodes[body.Node] == nil, done.movedPods[body.Pod]
		if isMoved {
			bound.isPlacementUnchecked = isUnknown && !done.isSnapshot
		}
		isChecked, unchecked := done.isSnapshot || body.Existing || body.Admitted, set[string]{}
		for _, request := range requests {
			former, _ := bound.requests.Get(request.Name)
			isRaised := isUnknown && (isMoved || request.Value > former) || !isMoved && bound.uncheckedResources[request.Name]
			unchecked.addIf((!isChecked || !isMoved && request.Value <= former) && request.Value > 0 && isRaised, request.Name)
		}
		bound.bindOrdinal, bound.changedAt, bound.uncheckedResources = l.bindCount, l.actionCount, unchecked
		bound.isChangedBySnapshot = done.isSnapshot
	}
	l.recordPlacement(bound, body.Node, done)
	if bound.node != body.Node || len(bound.hostAccess) == 0 {
		bound.dedication = ""
		if l.isNodeLive(body.Node) {
			bound.dedication = l.getNodeTenant(body.Node)
		}
	}
	if len(body.Claims) > 0 || !l.areDevicesStale() {
		bound.claims = body.Claims
	}
	if body.Ingress != action.IngressClosed || bound.ingress != action.IngressOpen || !l.arePoliciesStale() {
		bound.ingress = body.Ingress
	}
	bound.unchargedRequests = body.UnchargedRequests
	bound.node, bound.requests, bound.workload, bound.hostAccess = body.Node, requests, body.Workload, body.HostAccess
	bound.isUntrusted = l.isAdoptable(bound.namespace) && !body.Infrastructure
	l.updateReleasedClaims()
}

func markDeleted[Body any](object *published[Body]) {
	if object != nil {
		object.isDeleted = true
	}
}

func (l *Ledger) forgetUnusedNamespaces(after *measurement) {
	for name, namespace := range l.namespaces {
		if namespace.isDeleted && !after.isNamed[objectKey{kind: action.KindPutNamespace, name: name}] {
			delete(l.namespaces, name)
			delete(l.reportedUnprotected, name)
			maps.DeleteFunc(l.policies, func(key policyKey, _ *action.PutPolicy) bool { return key.namespace == name })
		}
	}
}

// forgetUnusedObjects forgets each deleted namespace, node and pool that no live pod or claim names.
func (l *Ledger) forgetUnusedObjects(after *measurement) {
	l.forgetUnusedNamespaces(after)
	maps.DeleteFunc(l.nodes, func(name string, node *published[action.PutNode]) bool {
		return node.isDeleted && !after.isNamed[objectKey{kind: action.KindPutNode, name: name}]
	})
	maps.DeleteFunc(l.pools, func(name string, pool *published[action.PutPool]) bool {
		return pool.isDeleted && !after.isNamed[objectKey{kind: action.KindPutPool, name: name}]
	})
	maps.DeleteFunc(l.lastStaleNodeActions, func(name string, _ int) bool { return l.nodes[name] == nil })
	maps.DeleteFunc(l.pendingRenames, func(key counterKey, _ string) bool { return l.pools[key.owner] == nil })
	maps.DeleteFunc(l.formerCosts, func(key deviceKey, _ action.Amounts) bool { return l.pools[key.pool] == nil })
}

// updateLimitsAndBaselines performs the end-of-action step of every pool and device counter.
func (l *Ledger) updateLimitsAndBaselines(after *measurement) {
	limits := l.collectListedLimits()
	for key := range after.used {
		if key.isInPool() && after.isUsedAbove(key, 0) {
			limits[key] = l.lastLimits[key]
		}
	}
	baselines := map[counterKey]int64{}
	for key, limit := range limits {
		baseline, hasBaseline := l.baselines[key]
		switch earlier, isRaised := l.raisedFrom[key]; {
		case !after.isUsedAbove(key, 0):
			baseline = limit
		case isRaised && limit <= earlier:
			baseline = earlier
		case !hasBaseline || after.isUsedAbove(key, baseline):
			baseline = max(baseline, limit)
		}
		baselines[key] = baseline
	}
	maps.DeleteFunc(l.raisedFrom, func(key counterKey, earlier int64) bool { return !after.isUsedAbove(key, 0) || limits[key] <= earlier })
	maps.DeleteFunc(l.onceListed, func(key counterKey, _ bool) bool {
		_, isKept := limits[key]
		return !isKept
	})
	clear(l.relisted)
	l.lastLimits, l.baselines = limits, baselines
}
