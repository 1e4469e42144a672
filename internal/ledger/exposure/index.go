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
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// Policy is an indexed network policy.
type Policy struct {
	// ID is the caller's identifier.
	ID        uint32
	tenant    string
	selectors []*selector
}

// Index holds the namespaces and policies of one cluster.
type Index struct {
	features    featureTable
	members     map[string]*member
	tenants     map[string]*tenant
	selectors   map[string]*selector
	membersByID store.Slab[*member]
	tenantsByID store.Slab[*tenant]
	// putCount is the number of calls of PutNamespace.
	putCount uint64
	// These are buffers.
	selectorKey  []byte
	gained, lost []featureID
}

// NewIndex returns an empty index.
func NewIndex() *Index {
	return &Index{
		features:  newFeatureTable(),
		members:   map[string]*member{},
		tenants:   map[string]*tenant{},
		selectors: map[string]*selector{},
	}
}

// AddPolicy adds a policy whose namespace belongs to tenant.
func (x *Index) AddPolicy(id uint32, tenant string, selectors []action.Selector) *Policy {
	policy := &Policy{ID: id, tenant: tenant}
	for index := range selectors {
		if shared := x.ensureSelector(&selectors[index]); shared.policies.add(policy) {
			policy.selectors = append(policy.selectors, shared)
		}
	}
	return policy
}

// RemovePolicy removes a policy.
func (x *Index) RemovePolicy(policy *Policy) {
	for _, shared := range policy.selectors {
		if shared.policies.remove(policy); len(shared.policies.elements) == 0 {
			x.removeSelector(shared)
		}
	}
}

// PutNamespace adds or replaces a namespace. It calls onExposed once, in no particular order, for each policy that
// admits the namespace's owner only as a result.
func (x *Index) PutNamespace(definition *action.PutNamespace, onExposed func(*Policy)) {
	x.putCount++
	existing, owner := x.members[definition.Name], x.ensureTenant(definition.Tenant)
	if existing != nil && existing.tenant != owner {
		x.RemoveNamespace(definition.Name)
		existing = nil
	}
	// A selector that newly matches the owner does not match reference, so it mentions a feature in which they differ.
	reference := existing
	if reference == nil && len(owner.members.elements) > 0 {
		reference = owner.members.elements[0]
	}
	features := x.deriveFeatures(definition.Labels, reference)
	for _, shared := range x.findNewMatches(features, reference) {
		if x.matchesTenant(shared, owner) {
			continue
		}
		shared.cacheTenant(owner.name)
		for _, policy := range shared.policies.elements {
			if policy.tenant != owner.name && x.isOpenedBy(policy, shared, features, owner) {
				onExposed(policy)
			}
		}
	}
	if existing != nil {
		x.relabelMember(existing, definition.Labels, features)
	} else {
		x.addMember(definition, owner, features)
	}
}

// isOpenedBy reports whether gained is the policy's first selector to match features, and the policy does not
// admit owner yet. gained matches none of the owner's current namespaces.
func (x *Index) isOpenedBy(policy *Policy, gained *selector, features []featureID, owner *tenant) bool {
	if len(policy.selectors) == 1 {
		return true
	}
	first := slices.IndexFunc(policy.selectors, func(s *selector) bool { return s.matches(features) })
	return policy.selectors[first] == gained && !x.isAdmitted(policy, owner)
}

// isAdmitted reports whether policy admits owner, which may be nil.
func (x *Index) isAdmitted(policy *Policy, owner *tenant) bool {
	return owner != nil && owner.name != policy.tenant &&
		slices.ContainsFunc(policy.selectors, func(s *selector) bool { return x.matchesTenant(s, owner) })
}

// FindNewTenants returns up to limit tenants that policy admits and previous does not. previous is nil or in the index.
// The result is the start of a fixed order of all tenant names.
func (x *Index) FindNewTenants(policy, previous *Policy, limit int) []string {
	search := tenantSearch{Index: x, policy: policy, previous: previous, limit: limit}
	return search.run()
}

// FindNewTenantsSince is FindNewTenants against an earlier state, which is given by the labels of each tenant's
// namespaces. previous is the policy in that state, or nil. It may have been removed from the index since.
func (x *Index) FindNewTenantsSince(labelsByTenant map[string][]action.Labels, policy, previous *Policy, limit int) []string {
	search := tenantSearch{Index: x, policy: policy, limit: limit, wasAdmitted: func(name string) bool {
		return previous != nil && name != previous.tenant && slices.ContainsFunc(previous.selectors, func(s *selector) bool {
			return slices.ContainsFunc(labelsByTenant[name], s.definition.Matches)
		})
	}}
	return search.run()
}
