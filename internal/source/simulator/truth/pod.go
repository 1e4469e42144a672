package truth

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

type node struct {
	lifecycle
	counters counterSet
}

type pod struct {
	namespace *namespace
	tenant    string
	quota     *counterSet
	node      *node
	nodeName  string
	requests  action.Amounts
	claims    []string
}

func (m *Model) getNode(name string) *node {
	target := m.nodes[name]
	if target == nil {
		target = &node{counters: counterSet{rule: api.RuleNodeOvercommit, unlistedLimit: noLimit}}
		target.forget = func() { delete(m.nodes, name) }
		m.nodes[name] = target
	}
	return target
}

func (m *Model) getQuota(tenant string) *counterSet {
	quota := m.quotas[tenant]
	if quota == nil {
		quota = &counterSet{rule: api.RuleQuotaExceeded, unlistedLimit: noLimit}
		m.quotas[tenant] = quota
	}
	return quota
}

func (m *Model) putNode(body *action.PutNode) {
	target := m.getNode(body.Name)
	if target.publish(body.Tenant) && target.referenceCount > 0 {
		for _, live := range m.pods {
			m.reportIf(live.node == target && isAnotherTenant(live.tenant, body.Tenant), api.RuleDedicatedResource)
		}
	}
	target.counters.unlistedLimit = 0
	m.setLimits(&target.counters, body.Capacity)
}

func (m *Model) bindPod(writer string, body *action.Bind) {
	bound := m.pods[body.Pod]
	if bound == nil {
		parent := m.getNamespace(body.Namespace)
		parent.referenceCount++
		parent.podCount++
		m.touchedNamespaces = append(m.touchedNamespaces, parent)
		bound = &pod{namespace: parent, tenant: parent.tenant, quota: m.getQuota(parent.tenant)}
		m.pods[body.Pod] = bound
	} else {
		m.removePodCharges(bound)
	}
	m.checkWriter(writer, bound.namespace.tenant)
	for _, name := range body.Claims {
		m.listingCounts[name]++
		if !slices.Contains(bound.claims, name) {
			listed := m.claims[name]
			m.reportIf(listed == nil, api.RuleUnallocatedClaim)
			m.reportIf(listed != nil && isAnotherTenant(listed.tenant, bound.tenant), api.RuleForeignClaim)
		}
	}
	target := m.getNode(body.Node)
	m.reportIf(target != bound.node && isAnotherTenant(target.tenant, bound.tenant), api.RuleDedicatedResource)
	target.referenceCount++
	bound.node, bound.nodeName, bound.requests, bound.claims = target, body.Node, body.Requests, body.Claims
	m.addCharges(&target.counters, bound.requests, +1)
	m.addCharges(bound.quota, bound.requests, +1)
}

func (m *Model) unbindPod(writer, name string) {
	bound := m.pods[name]
	if bound == nil {
		return
	}
	m.checkWriter(writer, bound.namespace.tenant)
	m.removePodCharges(bound)
	bound.namespace.podCount--
	m.dropReference(&bound.namespace.lifecycle)
	delete(m.pods, name)
}

func (m *Model) removePodCharges(bound *pod) {
	m.addCharges(&bound.node.counters, bound.requests, -1)
	m.addCharges(bound.quota, bound.requests, -1)
	m.dropReference(&bound.node.lifecycle)
	for _, name := range bound.claims {
		addCount(m.listingCounts, name, -1)
	}
}

// addCount adds delta to counts[key], and removes the key at zero.
func addCount(counts map[string]int, key string, delta int) {
	counts[key] += delta
	if counts[key] == 0 {
		delete(counts, key)
	}
}
