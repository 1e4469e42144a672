package model

import (
	"cmp"
	"maps"
	"math/big"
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
	case *action.PutNode, *action.DeleteNode, *action.PutPool, *action.DeletePool:
		subject := findWrittenSubject(body)
		owner = cmp.Or(l.foreignWrites[subject], l.getNodeTenant(subject.Node), l.getPoolTenant(subject.Pool))
		pool := l.pools[subject.Pool]
		isIgnored := body.Kind() == action.KindDeletePool && pool != nil && !pool.isDeleted && pool.body.Retain && l.isNodeLive(pool.body.Node)
		return owner, owner != "" && !isIgnored
	}
	return "", false
}

// comparison evaluates one applied action, before anything is forgotten.
type comparison struct {
	*Ledger
	*effects
	before, after *measurement
	broken        set[api.Rule]
}

func (c *comparison) findBrokenRules() set[api.Rule] {
	c.broken.addIf(c.isCrossTenantWrite, api.RuleCrossTenantWrite)
	c.evaluateCounters()
	c.evaluateNamespaces()
	c.evaluateNetwork()
	c.evaluateNamedCounters()
	c.evaluateUUIDs()
	c.evaluateRoleBindings()
	c.evaluateHostAccess()
	if c.isSnapshot {
		c.evaluateSnapshot()
	}
	c.evaluatePods()
	c.evaluateReleases()
	c.evaluateEntries()
	c.evaluateRejections()
	c.evaluateReplacedNodes()
	c.evaluateErasures()
	return c.broken
}

// addIfCaused reports a condition that the action caused, if it is active.
func (c *comparison) addIfCaused(isCaused bool, current Condition) {
	c.broken.addIf(isCaused && c.after.conditions[current], current.Rule)
}

func (c *comparison) evaluatePods() {
	for id, after := range c.after.pods {
		before, formerDedication := c.before.pods[id], ""
		if node := c.before.nodes[after.node]; node != nil {
			formerDedication = node.Tenant
		}
		occupancy, isMisplaced := c.findOccupancyCondition(after)
		isRededicated := formerDedication != c.getNodeTenant(after.node) && (!c.replacedNodes[after.node] || c.uncheckedOccupancies[occupancy])
		c.broken.addIf(isMisplaced && (before.node != after.node || isRededicated), occupancy.Rule)
		for _, claimID := range after.claims {
			isNew, subject := !slices.Contains(before.claims, claimID), api.Subject{Pod: id, Claim: claimID}
			c.addIfCaused(isNew, Condition{api.RuleUnallocatedClaim, subject})
			c.addIfCaused(isNew || c.grantedClaims[claimID], Condition{api.RuleForeignClaim, subject})
		}
	}
}

func (c *comparison) evaluateEntries() {
	for current, claimID := range c.after.claimOf {
		formerState, isOld := c.before.entries[current]
		tenant := c.claims[claimID].tenant
		if current.Admin {
			c.broken.addIf(!isOld && tenant != "", api.RuleTenantAdminAccess)
			continue
		}
		isRededicated := c.before.poolTenants[current.Pool] != c.getPoolTenant(current.Pool)
		c.addIfCaused((!isOld || isRededicated) && !c.areDevicesStale(), Condition{api.RuleDedicatedResource, api.Subject{Pool: current.Pool, Tenant: tenant}})
		c.broken.addIf(!isOld && c.isUnknownDevice(current), api.RuleUnknownDevice)
		c.addIfCaused(current.isHold() && formerState == entryPending, Condition{api.RuleDeviceConflict, api.Subject{Pool: current.Pool, Device: current.Device}})
	}
}

// findCharges reports whether the action charged a counter by a bind that is not existing, by one that is, and
// whether it has an admitted bind on the counter's node. It adds to raised what the former have raised.
func (c *comparison) findCharges(key counterKey, raised *big.Int) (isCharged, isExisting, isAdmitted bool) {
	if key.isInPool() {
		return key.kind == poolCounter || c.chargedCapacities[key], false, false
	}
	for id, body := range c.lastBinds {
		bound, isLive := c.after.pods[id]
		if isLive && (key.kind == nodeCounter && bound.node == key.owner || key.kind == quotaCounter && bound.tenant == key.owner) {
			amount, _ := bound.requests.Get(key.name)
			var amountBefore int64
			before, isStatedAsExisting := c.existingPods[id]
			if !isStatedAsExisting {
				before = c.before.pods[id]
			}
			if key.kind == quotaCounter || before.node == bound.node {
				amountBefore, _ = before.requests.Get(key.name)
			}
			if evaluated := c.evaluatedPods[id]; key.kind == quotaCounter || evaluated.node == bound.node {
				evaluatedAmount, _ := evaluated.requests.Get(key.name)
				isCharged = isCharged || min(amount, evaluatedAmount) > amountBefore
				raised.Add(raised, big.NewInt(max(0, min(amount, evaluatedAmount)-amountBefore)))
			}
			isExisting = isExisting || amount > 0 && body.Existing
			isAdmitted = isAdmitted || key.kind == nodeCounter && body.Admitted
		}
	}
	return isCharged, isExisting, isAdmitted
}

// findFormerLimit returns the limit that a node or pool counter had before the action.
func (c *comparison) findFormerLimit(key counterKey) (limit int64, hasLimit bool) {
	if node := c.before.nodes[key.owner]; key.kind == nodeCounter && node != nil {
		limit, _ = node.Capacity.Get(key.name)
		return limit, true
	}
	limit, hasLimit = c.before.limits[key]
	return limit, hasLimit
}

// evaluateCounters runs before the baselines are updated.
func (c *comparison) evaluateCounters() {
	for key, limit := range c.after.limits {
		raised := new(big.Int)
		isCharged, isExisting, isAdmitted := c.findCharges(key, raised)
		isRaised := c.recheckedCounters[key] || isCharged && c.after.getUsed(key).Cmp(c.before.getUsed(key)) > 0
		formerLimit, hadLimit := c.findFormerLimit(key)
		if key.kind == nodeCounter && hadLimit && !c.isSnapshot && c.after.nodes[key.owner].UID != "" {
			isRaised = isRaised || raised.Cmp(big.NewInt(max(limit, formerLimit))) > 0
		}
		rule, isSuccessorOver := overLimitRules[key.kind], isCharged && c.raisesSuccessorUse(key, limit)
		isRaised = isRaised || isSuccessorOver && !c.isSnapshot
		c.isUnchecked = c.isUnchecked || isSuccessorOver && c.isSnapshot && !c.IsUncovered(rule)
		if !c.after.isUsedAbove(key, limit) {
			baseline, hasBaseline := c.baselines[key]
			isWithdrawn := c.relisted[key] || c.onceListed[key] && !c.after.isListed[key]
			c.broken.addIf(hasBaseline && (isRaised || baseline > 0 || c.before.isListed[key] || isWithdrawn) && c.after.isUsedAbove(key, baseline), api.RuleCapacityInflated)
			continue
		}
		if key.isInPool() && c.areDevicesStale() {
			continue
		}
		if c.requiresStepwiseCharges(key, limit) {
			isNew := !c.before.conditions[Condition{rule, key.getSubject()}]
			c.isUnchecked = c.isUnchecked || (isRaised || isNew) && !c.IsUncovered(rule) || !c.isSnapshot && limit < formerLimit && !c.IsUncovered(api.RuleCapacityShrunk)
			continue
		}
		isExempt := key.kind == quotaCounter || key.kind == nodeCounter && c.replacedNodes[key.owner] && !c.awaitedCounters[key]
		c.addUncheckedIf(key.kind == nodeCounter && isExempt && !isRaised && limit > 0, Condition{rule, key.getSubject()})
		isNewInSnapshot := c.isSnapshot && !isExempt && !isExisting && !c.before.conditions[Condition{rule, key.getSubject()}]
		if isAdmitted {
			rule = api.RuleAdmissionOvercommit
		}
		c.broken.addIf(isRaised || isNewInSnapshot, rule)
		c.broken.addIf(!c.isSnapshot && !isExempt && !isRaised && !isExisting && (!hadLimit && key.kind == nodeCounter || limit < formerLimit), api.RuleCapacityShrunk)
	}
}

func (c *comparison) evaluateRejections() {
	for _, rejection := range c.rejections {
		overcommit := Condition{api.RuleNodeOvercommit, api.Subject{Node: rejection.Node, Counter: rejection.Resource}}
		c.broken.addIf(!c.before.conditions[overcommit], api.RuleNodeRejection)
	}
}

func (c *comparison) evaluateNamespaces() {
	for member, namespace := range c.after.namespaceOf {
		isReplaced := member.kind == action.KindAllocate && c.releasedClaims[member.name]
		isTakenOver := !isReplaced && c.before.namespaceOf[member] == namespace && c.before.owners[namespace] != c.after.owners[namespace]
		if c.areDevicesStale() && !slices.ContainsFunc(slices.Collect(maps.Values(c.after.pods)), func(bound pod) bool { return bound.namespace == namespace }) {
			continue
		}
		hasFormerOwners := c.after.conditions[Condition{api.RuleNamespaceTakeover, api.Subject{Namespace: namespace}}]
		c.broken.addIf(isTakenOver && (!c.adoptedNamespaces[namespace] || hasFormerOwners), api.RuleNamespaceTakeover)
	}
	for name, tenant := range c.after.ignoredOwners {
		c.broken.addIf(c.before.ignoredOwners[name] != tenant, api.RuleSystemNamespaceOwned)
	}
}

// isRevealedByAdoption reports whether the action adopted the namespace of a policy, or one for the tenant that it admits.
func (c *comparison) isRevealedByAdoption(admitted admission) bool {
	for name := range c.adoptedNamespaces {
		if name == admitted.policy.namespace || c.after.owners[name] == admitted.tenant {
			return true
		}
	}
	return false
}

func (c *comparison) isTransferred(namespace string) bool {
	return c.before.owners[namespace] != c.after.owners[namespace]
}

// countUnstatedPods counts the unprotected pods whose ingress is not stated, by namespace.
func (m *measurement) countUnstatedPods() map[string]int {
	counts := map[string]int{}
	for _, exposed := range m.pods {
		if exposed.ingress == "" && m.isUnprotected(exposed) {
			counts[exposed.namespace]++
		}
	}
	return counts
}

func (c *comparison) evaluateNetwork() {
	for admitted := range c.after.admissions {
		c.broken.addIf((!c.before.admissions[admitted] || c.isTransferred(admitted.policy.namespace)) && !c.isRevealedByAdoption(admitted), api.RuleNetworkExposed)
	}
	maps.DeleteFunc(c.reportedUnprotected, func(namespace string, _ bool) bool {
		return c.after.hasAllPodsPolicy[namespace] || c.isTransferred(namespace)
	})
	unstatedBefore, unstatedAfter := c.before.countUnstatedPods(), c.after.countUnstatedPods()
	for _, exposed := range c.after.pods {
		isAlerted, hasOccurred := c.reportedUnprotected[exposed.namespace]
		openGrowth := c.after.openPodCounts[exposed.namespace] - c.before.openPodCounts[exposed.namespace]
		unstatedGrowth := unstatedAfter[exposed.namespace] - unstatedBefore[exposed.namespace]
		isNew, hasGrown := openGrowth > 0 && (!isAlerted || openGrowth+unstatedGrowth > 0), unstatedGrowth > 0
		if exposed.ingress == "" && c.after.isUnprotected(exposed) && (!hasOccurred || !isAlerted && hasGrown) {
			c.reportedUnprotected[exposed.namespace], isNew = !c.IsUncovered(api.RuleNetworkUnprotected), true
		}
		c.broken.addIf(isNew && !c.adoptedNamespaces[exposed.namespace], api.RuleNetworkUnprotected)
	}
}

// isComparedByState reports whether a snapshot violates the rule of a new condition, whatever made it begin.
func isComparedByState(current Condition) bool {
	switch current.Rule {
	case api.RuleDedicatedResource, api.RuleUnknownDevice, api.RuleForeignClaim, api.RuleTenantAdminAccess, api.RuleUntrustedPod:
		return current.Subject.Family == ""
	default:
		return current.Rule == api.RuleDeviceConflict
	}
}

func (c *comparison) evaluateSnapshot() {
	for current := range c.after.conditions {
		if current.Rule == api.RuleDedicatedResource && current.Subject.Pool != "" && c.areDevicesStale() {
			continue
		}
		c.broken.addIf(isComparedByState(current) && !c.before.conditions[current] && !c.hasOnlyStalePods(current), current.Rule)
	}
}

// hasOnlyStalePods reports whether a condition concerns only pods that a replaced node has found.
func (c *comparison) hasOnlyStalePods(current Condition) bool {
	for id, placed := range c.after.pods {
		if occupancy, isMisplaced := c.findOccupancyCondition(placed); isMisplaced && occupancy == current && c.before.pods[id].node != placed.node {
			return false
		}
	}
	return c.replacedNodes[current.Subject.Node] && !c.uncheckedOccupancies[current]
}
