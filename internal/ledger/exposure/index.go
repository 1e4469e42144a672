// Package exposure finds the tenants that network policies newly admit.
//
// It stores no policy-by-tenant matrix. It indexes namespaces by label and selectors by term, and answers each
// change from the shortest lists that must contain the answer. Policies with equal selectors share them.
// Results do not depend on the order in which the index was built.
//
// The caller adds only namespaces that have an owner and policies that can admit a tenant, and must not modify
// the labels and selectors that it passes.
package exposure

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// Policy is an indexed network policy. It remains valid as the previous argument of FindNewTenants after its removal.
type Policy struct {
	// ID is the caller's identifier.
	ID        uint32
	tenant    string
	selectors []*selector
}

// Index holds the namespaces and policies of one cluster.
type Index struct {
	namespaces *NamespaceSet
	selectors  *selectorSet
}

// NewIndex returns an empty index.
func NewIndex() *Index { return &Index{NewNamespaceSet(nil), newSelectorSet()} }

// AddPolicy adds a policy whose namespace belongs to tenant.
func (x *Index) AddPolicy(id uint32, tenant string, selectors []action.Selector) *Policy {
	policy := &Policy{ID: id, tenant: tenant}
	for index := range selectors {
		shared := x.selectors.ensure(&selectors[index], x.namespaces)
		if _, isDuplicate := shared.policies[policy]; !isDuplicate {
			shared.policies[policy] = struct{}{}
			policy.selectors = append(policy.selectors, shared)
		}
	}
	return policy
}

// RemovePolicy removes a policy.
func (x *Index) RemovePolicy(policy *Policy) {
	for _, shared := range policy.selectors {
		if delete(shared.policies, policy); len(shared.policies) == 0 {
			x.selectors.remove(shared)
		}
	}
}

// PutNamespace adds or replaces a namespace. It calls onExposed once, in no particular order, for each policy that
// admits the namespace's owner only as a result.
func (x *Index) PutNamespace(definition *action.PutNamespace, onExposed func(*Policy)) {
	owner := x.namespaces.tenants[definition.Tenant]
	gained := x.selectors.findNewMatches(definition.Labels, x.namespaces.findReference(definition))
	gained = slices.DeleteFunc(gained, func(s *selector) bool { return x.namespaces.matchesTenant(s, owner) })
	for _, shared := range gained {
		shared.cacheTenant(definition.Tenant)
		for policy := range shared.policies {
			if policy.tenant != definition.Tenant && x.isOpenedBy(policy, shared, definition) {
				onExposed(policy)
			}
		}
	}
	x.namespaces.put(definition)
}

// isOpenedBy reports whether gained is the policy's first selector to match the namespace, and the policy does not
// admit the owner yet. gained matches none of the owner's current namespaces.
func (x *Index) isOpenedBy(policy *Policy, gained *selector, definition *action.PutNamespace) bool {
	if len(policy.selectors) == 1 {
		return true
	}
	first := slices.IndexFunc(policy.selectors, func(s *selector) bool { return s.Matches(definition.Labels) })
	return policy.selectors[first] == gained && !x.namespaces.isAdmitted(policy, definition.Tenant)
}

// RemoveNamespace removes a namespace if it is indexed.
func (x *Index) RemoveNamespace(name string) { x.namespaces.remove(name) }

// FindNewTenants returns up to limit tenants that policy admits and that previous, which may be nil, did not admit
// among previousNamespaces. A nil previousNamespaces stands for the current namespaces. The result is the start of
// a fixed order of all tenant names.
func (x *Index) FindNewTenants(policy, previous *Policy, previousNamespaces *NamespaceSet, limit int) []string {
	search := tenantSearch{
		namespaces: x.namespaces, previousNamespaces: previousNamespaces, policy: policy, previous: previous, limit: limit,
	}
	if previousNamespaces == nil {
		search.previousNamespaces = x.namespaces
	}
	return search.run()
}
