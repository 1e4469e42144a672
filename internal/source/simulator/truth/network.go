package truth

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

type tenantSet = map[string]bool

type namespace struct {
	lifecycle
	labels                action.Labels
	policies              map[string]*policy
	podCount              int
	allPodsPolicyCount    int
	isReportedUnprotected bool
}

type policy struct {
	namespace *namespace
	allPods   bool
	// selections is empty for a public policy.
	selections []*selection
}

func (m *Model) getNamespace(name string) *namespace {
	if existing := m.namespaces[name]; existing != nil {
		return existing
	}
	created := &namespace{policies: map[string]*policy{}}
	created.forget = func() {
		for _, removed := range created.policies {
			m.clearPolicy(removed)
		}
		m.selectors.removeNamespace(created)
		delete(m.namespaces, name)
	}
	m.namespaces[name] = created
	return created
}

func (m *Model) putNamespace(writer string, body *action.PutNamespace) {
	target := m.getNamespace(body.Name)
	if target.isKnown {
		m.checkWriter(writer, target.tenant)
	}
	for _, own := range target.policies {
		m.touchPolicy(own)
		if target.tenant != body.Tenant {
			m.admittedBefore[own] = nil
		}
	}
	target.isReportedUnprotected = target.isReportedUnprotected && target.tenant == body.Tenant
	for matching := range m.selectors.findMatches(body.Labels) {
		if body.Tenant != "" && matching.namespaceCounts[body.Tenant] == 0 {
			for affected := range matching.policies {
				m.touchPolicy(affected)
			}
		}
	}
	m.selectors.removeNamespace(target)
	m.reportIf(target.publish(body.Tenant) && target.referenceCount > 0, api.RuleNamespaceTakeover)
	target.labels = body.Labels
	m.selectors.addNamespace(target)
	m.touchedNamespaces = append(m.touchedNamespaces, target)
}

func (m *Model) putPolicy(writer string, body *action.PutPolicy) {
	parent := m.getNamespace(body.Namespace)
	m.checkWriter(writer, parent.tenant)
	target := parent.policies[body.Name]
	if target == nil {
		target = &policy{namespace: parent}
		parent.policies[body.Name] = target
	}
	m.touchPolicy(target)
	m.clearPolicy(target)
	target.allPods = body.AllPods
	if target.allPods {
		parent.allPodsPolicyCount++
	}
	if !body.Public {
		for index := range body.FromNamespaces {
			target.selections = append(target.selections, m.selectors.subscribe(target, &body.FromNamespaces[index]))
		}
	}
	m.touchedNamespaces = append(m.touchedNamespaces, parent)
}

func (m *Model) deletePolicy(writer, namespaceName, name string) {
	parent := m.namespaces[namespaceName]
	if parent == nil || parent.policies[name] == nil {
		return
	}
	m.checkWriter(writer, parent.tenant)
	m.clearPolicy(parent.policies[name])
	delete(parent.policies, name)
	m.touchedNamespaces = append(m.touchedNamespaces, parent)
}

func (m *Model) clearPolicy(target *policy) {
	if target.allPods {
		target.namespace.allPodsPolicyCount--
	}
	for _, subscribed := range target.selections {
		m.selectors.unsubscribe(target, subscribed)
	}
	target.allPods, target.selections = false, nil
}

func (p *policy) listAdmittedTenants() tenantSet {
	var admitted tenantSet
	for _, subscribed := range p.selections {
		for tenant := range subscribed.namespaceCounts {
			if isAnotherTenant(tenant, p.namespace.tenant) {
				if admitted == nil {
					admitted = tenantSet{}
				}
				admitted[tenant] = true
			}
		}
	}
	return admitted
}

// touchPolicy records whom target admits. It must precede every change that can make it admit a further tenant.
func (m *Model) touchPolicy(target *policy) {
	if m.admittedBefore == nil {
		m.admittedBefore = map[*policy]tenantSet{}
	}
	if _, isTouched := m.admittedBefore[target]; !isTouched {
		m.admittedBefore[target] = target.listAdmittedTenants()
	}
}

func (m *Model) evaluateExposure() {
	for touched, before := range m.admittedBefore {
		for tenant := range touched.listAdmittedTenants() {
			m.reportIf(!before[tenant], api.RuleNetworkExposed)
		}
	}
	m.admittedBefore = nil
}

func (m *Model) evaluateProtection(target *namespace) {
	if target.allPodsPolicyCount > 0 {
		target.isReportedUnprotected = false
	} else if target.tenant != "" && target.podCount > 0 {
		m.reportIf(!target.isReportedUnprotected, api.RuleNetworkUnprotected)
		target.isReportedUnprotected = true
	}
}
