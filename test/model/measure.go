package model

import (
	"maps"
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// measurement is everything that the rules compare before and after an action. No later action changes it.
type measurement struct {
	used map[counterKey]*big.Int
	// limits has the limit of each counter in used, unless that counter has no limit.
	limits map[counterKey]int64
	// isListed has the pool and device counters that are listed.
	isListed set[counterKey]
	// isNamed holds the namespaces, nodes and pools that a live pod or claim names.
	isNamed set[objectKey]
	// namespaceOf maps each live pod and claim to its namespace.
	namespaceOf           map[objectKey]string
	owners, ignoredOwners map[string]string
	nodes                 map[string]*action.PutNode
	poolTenants           map[string]string
	pods                  map[string]pod
	// entries has the state of each entry.
	entries map[*entry]entryState
	// claimOf has the claim of each entry.
	claimOf          map[*entry]string
	identities       set[*identity]
	admissions       set[admission]
	hasAllPodsPolicy set[string]
	// openPodCounts has the number of unprotected pods with an open ingress in each namespace.
	openPodCounts map[string]int
	named         namedMeasurement
	// grantees has the tenants, or everyTenant, that each role binding must not reach and does.
	grantees map[policyKey]set[string]
	// permissions has those of each role binding with a grantee.
	permissions map[policyKey][]string
	// hostConditions has the condition of each pod of a tenant that has host access.
	hostConditions map[string]Condition
	conditions     set[Condition]
}

// objectKey identifies an object by the kind of the body that states it. The scope of a policy is its
// namespace, and the scope of a device its pool.
type objectKey struct {
	kind        action.Kind
	scope, name string
}

// admission says that policy admits tenant.
type admission struct {
	policy policyKey
	tenant string
}

// Condition says that Subject is in the condition of Rule. Subject has only the fields that identify the condition.
type Condition struct {
	Rule    api.Rule
	Subject api.Subject
}

// ListConditions returns the conditions that hold now, other than inventory-drift.
func (l *Ledger) ListConditions() []Condition {
	conditions := maps.Clone(l.measureUnchangedState().conditions)
	for subject, since := range l.withdrawals {
		conditions.addIf(l.now.Sub(since) >= withdrawalDelay, Condition{api.FindingCapacityWithdrawn, subject})
	}
	for key, since := range l.strandedSince {
		conditions.addIf(l.now.Sub(since) >= withdrawalDelay, Condition{api.FindingAllocationStranded, accountKey{key, ""}.getSubject()})
	}
	return slices.AppendSeq(l.listRememberedConditions(l.measureUnchangedState()), maps.Keys(conditions))
}

func (l *Ledger) measureState() *measurement {
	m := &measurement{
		used: map[counterKey]*big.Int{}, limits: map[counterKey]int64{}, isNamed: set[objectKey]{}, namespaceOf: map[objectKey]string{},
		owners: map[string]string{}, ignoredOwners: map[string]string{}, nodes: map[string]*action.PutNode{}, poolTenants: map[string]string{},
		pods: map[string]pod{}, entries: map[*entry]entryState{}, claimOf: map[*entry]string{}, identities: set[*identity]{},
		admissions: set[admission]{}, hasAllPodsPolicy: set[string]{}, openPodCounts: map[string]int{}, grantees: map[policyKey]set[string]{},
		permissions: map[policyKey][]string{}, hostConditions: map[string]Condition{}, conditions: set[Condition]{},
	}
	for name, node := range l.nodes {
		m.nodes[name] = node.body
	}
	for name := range l.pools {
		m.poolTenants[name] = l.getPoolTenant(name)
	}
	m.isListed = set[counterKey]{}
	for key := range l.collectListedLimits() {
		m.isListed[key] = true
	}
	l.measureNamespaces(m)
	l.measurePods(m)
	l.measureClaims(m)
	l.measureHeldDevices(m)
	l.measureLimits(m)
	l.measureNamedCounters(m)
	l.measureUUIDs(m)
	l.measureRoleBindings(m)
	l.measureHostAccess(m)
	return m
}

func (m *measurement) addCondition(holds bool, rule api.Rule, subject api.Subject) {
	m.conditions.addIf(holds, Condition{rule, subject})
}

// findOccupancyCondition returns the condition that a pod is in because of its node's dedication.
func (l *Ledger) findOccupancyCondition(placed pod) (Condition, bool) {
	dedication := l.getNodeTenant(placed.node)
	if placed.tenant == "" {
		return Condition{api.RuleUntrustedPod, api.Subject{Node: placed.node, Namespace: placed.namespace}}, placed.isUntrusted && dedication != ""
	}
	return Condition{api.RuleDedicatedResource, api.Subject{Node: placed.node, Tenant: placed.tenant}}, isAnotherTenant(placed.tenant, dedication)
}

func (m *measurement) isUnprotected(exposed pod) bool {
	return exposed.ingress != action.IngressClosed && m.owners[exposed.namespace] != "" && !m.hasAllPodsPolicy[exposed.namespace]
}

func (l *Ledger) measurePods(m *measurement) {
	for id, pod := range l.pods {
		m.pods[id] = *pod
		m.addMember(objectKey{kind: action.KindBind, name: id}, pod.namespace, pod.tenant)
		m.isNamed[objectKey{kind: action.KindPutNode, name: pod.node}] = true
		m.addCharges(counterKey{kind: nodeCounter, owner: pod.node}, pod.requests)
		m.addCharges(counterKey{kind: quotaCounter, owner: pod.tenant}, pod.requests)
		occupancy, isMisplaced := l.findOccupancyCondition(*pod)
		m.conditions.addIf(isMisplaced, occupancy)
		m.addCondition(m.isUnprotected(*pod), api.RuleNetworkUnprotected, api.Subject{Namespace: pod.namespace})
		if m.isUnprotected(*pod) && pod.ingress == action.IngressOpen {
			m.openPodCounts[pod.namespace]++
		}
		for _, claimID := range pod.claims {
			listed, subject := l.claims[claimID], api.Subject{Pod: id, Claim: claimID}
			m.addCondition(listed == nil, api.RuleUnallocatedClaim, subject)
			m.addCondition(listed != nil && (isAnotherTenant(pod.tenant, listed.tenant) || pod.tenant != "" && listed.isPlatformAdmin()), api.RuleForeignClaim, subject)
		}
	}
}

func (l *Ledger) isUnknownDevice(named *entry) bool {
	return named.state == entryPending && (l.pools[named.Pool] == nil || !l.pools[named.Pool].isAwaited)
}

func (l *Ledger) measureClaims(m *measurement) {
	holds := map[deviceKey][]entryState{}
	for id, claim := range l.claims {
		m.addMember(objectKey{kind: action.KindAllocate, name: id}, claim.namespace, claim.tenant)
		for _, entry := range claim.entries {
			m.entries[entry], m.claimOf[entry] = entry.state, id
			if entry.Admin {
				m.addCondition(claim.tenant != "", api.RuleTenantAdminAccess, api.Subject{Claim: id})
				continue
			}
			m.isNamed[objectKey{kind: action.KindPutPool, name: entry.Pool}] = true
			m.addCondition(isAnotherTenant(claim.tenant, l.getPoolTenant(entry.Pool)), api.RuleDedicatedResource, api.Subject{Pool: entry.Pool, Tenant: claim.tenant})
			m.addCondition(l.isUnknownDevice(entry), api.RuleUnknownDevice, api.Subject{Pool: entry.Pool, Device: entry.Device, Claim: id})
			if entry.isHold() {
				holds[entry.getDeviceKey()] = append(holds[entry.getDeviceKey()], entry.state)
			}
			if entry.state == entryShare {
				m.addCharges(counterKey{kind: deviceCounter, owner: entry.Pool, device: entry.Device}, entry.charged)
			}
		}
	}
	for key, states := range holds {
		m.addCondition(len(states) >= 2 && slices.Contains(states, entryExclusive), api.RuleDeviceConflict, api.Subject{Pool: key.pool, Device: key.device})
	}
}

func (l *Ledger) measureHeldDevices(m *measurement) {
	for key, held := range l.heldDevices {
		charges := action.NewAmounts(held.frozenCharge)
		if l.pricing == PricingCurrentInventory {
			device, _ := l.findPublishedDevice(key)
			charges = device.Consumes
		}
		m.addCharges(counterKey{kind: poolCounter, owner: key.pool}, charges)
	}
}

func (l *Ledger) measureLimits(m *measurement) {
	for key := range m.used {
		if limit, hasLimit := l.findLimit(key); hasLimit {
			m.limits[key] = limit
			m.addCondition(m.isUsedAbove(key, limit), overLimitRules[key.kind], key.getSubject())
		}
	}
}

func (l *Ledger) findLimit(key counterKey) (limit int64, hasLimit bool) {
	switch key.kind {
	case quotaCounter:
		return l.quotas[key.owner].Get(key.name)
	case nodeCounter:
		node := l.nodes[key.owner]
		if node == nil {
			return 0, false
		}
		limit, _ = node.body.Capacity.Get(key.name)
		return limit, true
	default:
		return l.lastLimits[key], true
	}
}

func (l *Ledger) measureNamespaces(m *measurement) {
	for name, namespace := range l.namespaces {
		m.owners[name] = l.getNamespaceOwner(name)
		if namespace.body.System && namespace.body.Tenant != "" {
			m.ignoredOwners[name] = namespace.body.Tenant
			m.addCondition(true, api.RuleSystemNamespaceOwned, api.Subject{Namespace: name})
		}
	}
	for key, policy := range l.policies {
		m.hasAllPodsPolicy.addIf(policy.AllPods, key.namespace)
		for _, selector := range policy.FromNamespaces {
			for peerName, peer := range l.namespaces {
				isAdmitted := !policy.Public && isAnotherTenant(m.owners[key.namespace], m.owners[peerName]) &&
					matchSelector(selector, peer.body.Labels)
				m.admissions.addIf(isAdmitted, admission{key, peer.body.Tenant})
				m.addCondition(isAdmitted, api.RuleNetworkExposed, api.Subject{Namespace: key.namespace, Policy: key.name})
			}
		}
	}
}

// matchSelector does not call action.Selector.Matches, which is under test.
func matchSelector(selector action.Selector, labels action.Labels) bool {
	isMatch := true
	for _, required := range selector.MatchLabels {
		isMatch = isMatch && slices.Contains(labels, required)
	}
	for _, expression := range selector.MatchExpressions {
		value, hasKey := labels.Get(expression.Key)
		switch hasValue := hasKey && slices.Contains(expression.Values, value); expression.Operator {
		case action.OperatorIn:
			isMatch = isMatch && hasValue
		case action.OperatorNotIn:
			isMatch = isMatch && !hasValue
		case action.OperatorExists:
			isMatch = isMatch && hasKey
		case action.OperatorDoesNotExist:
			isMatch = isMatch && !hasKey
		}
	}
	return isMatch
}

func (m *measurement) addMember(key objectKey, namespace, tenant string) {
	m.addCondition(tenant != m.owners[namespace], api.RuleNamespaceTakeover, api.Subject{Namespace: namespace})
	m.namespaceOf[key] = namespace
	m.isNamed[objectKey{kind: action.KindPutNamespace, name: namespace}] = true
}

// addCharges adds each of charges to the counter that key identifies together with the name of the charge.
func (m *measurement) addCharges(key counterKey, charges action.Amounts) {
	for _, charge := range charges {
		key.name = charge.Name
		used := m.getUsed(key)
		m.used[key] = used.Add(used, big.NewInt(charge.Value))
	}
}

func (m *measurement) getUsed(key counterKey) *big.Int {
	if used := m.used[key]; used != nil {
		return used
	}
	return new(big.Int)
}

func (m *measurement) isUsedAbove(key counterKey, amount int64) bool {
	return m.getUsed(key).Cmp(big.NewInt(amount)) > 0
}
