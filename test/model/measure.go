package model

import (
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// measurement is everything that the rules compare before and after an action.
type measurement struct {
	used map[counterKey]*big.Int
	// limits has the limit of each counter in used, unless that counter has no limit.
	limits map[counterKey]int64
	// isNamed holds the namespaces, nodes and pools that a live pod or claim names.
	isNamed set[objectKey]
	// namespaceOf maps each live pod and claim to its namespace.
	namespaceOf map[objectKey]string
	owners      map[string]string
	holds       set[*entry]
	admissions  set[admission]
	conditions  set[condition]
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

// condition says that a subject, either object or counter, is in the condition of rule.
type condition struct {
	rule    api.Rule
	object  objectKey
	counter counterKey
}

func (l *Ledger) measureState() *measurement {
	m := &measurement{
		used:        map[counterKey]*big.Int{},
		limits:      map[counterKey]int64{},
		isNamed:     set[objectKey]{},
		namespaceOf: map[objectKey]string{},
		owners:      map[string]string{},
		holds:       set[*entry]{},
		admissions:  set[admission]{},
		conditions:  set[condition]{},
	}
	l.measurePods(m)
	l.measureClaims(m)
	l.measureHeldDevices(m)
	l.measureLimits(m)
	l.measureNamespaces(m)
	return m
}

func (l *Ledger) measurePods(m *measurement) {
	for id, pod := range l.pods {
		key := objectKey{kind: action.KindBind, name: id}
		nodeKey := objectKey{kind: action.KindPutNode, name: pod.node}
		m.addMember(key, pod.namespace)
		m.isNamed[nodeKey] = true
		m.addCharges(counterKey{kind: nodeCounter, owner: pod.node}, pod.requests)
		m.addCharges(counterKey{kind: quotaCounter, owner: pod.tenant}, pod.requests)
		m.conditions.addIf(isAnotherTenant(pod.tenant, l.getNodeTenant(pod.node)), condition{rule: api.RuleDedicatedResource, object: nodeKey})
		for _, claimID := range pod.claims {
			listed := l.claims[claimID]
			m.conditions.addIf(listed != nil && isAnotherTenant(pod.tenant, listed.tenant), condition{rule: api.RuleForeignClaim, object: key})
		}
	}
}

func (l *Ledger) measureClaims(m *measurement) {
	holds := map[deviceKey][]entryState{}
	for id, claim := range l.claims {
		key := objectKey{kind: action.KindAllocate, name: id}
		m.addMember(key, claim.namespace)
		for _, entry := range claim.entries {
			if entry.Admin {
				m.conditions.addIf(claim.tenant != "", condition{rule: api.RuleTenantAdminAccess, object: key})
				continue
			}
			poolKey := objectKey{kind: action.KindPutPool, name: entry.Pool}
			m.isNamed[poolKey] = true
			m.conditions.addIf(isAnotherTenant(claim.tenant, l.getPoolTenant(entry.Pool)), condition{rule: api.RuleDedicatedResource, object: poolKey})
			m.conditions.addIf(entry.state == entryPending, condition{rule: api.RuleUnknownDevice, object: key})
			if entry.isHold() {
				m.holds[entry] = true
				holds[entry.getDeviceKey()] = append(holds[entry.getDeviceKey()], entry.state)
			}
			if entry.state == entryShare {
				m.addCharges(counterKey{kind: deviceCounter, owner: entry.Pool, device: entry.Device}, entry.Amounts)
			}
		}
	}
	for key, states := range holds {
		isConflict := len(states) >= 2 && slices.Contains(states, entryExclusive)
		m.conditions.addIf(isConflict, condition{rule: api.RuleDeviceConflict, object: objectKey{scope: key.pool, name: key.device}})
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
			m.conditions.addIf(key.kind != quotaCounter && m.isUsedAbove(key, limit), condition{rule: overLimitRules[key.kind], counter: key})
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
		m.owners[name] = namespace.body.Tenant
	}
	for key, policy := range l.policies {
		for _, selector := range policy.FromNamespaces {
			for _, peer := range l.namespaces {
				isAdmitted := !policy.Public && isAnotherTenant(m.owners[key.namespace], peer.body.Tenant) &&
					matchSelector(selector, peer.body.Labels)
				m.admissions.addIf(isAdmitted, admission{key, peer.body.Tenant})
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

func (m *measurement) addMember(key objectKey, namespace string) {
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
