package exposure

import (
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// witnessStride is 2^64 divided by the golden ratio. Its multiples spread evenly over the tenants' hashes.
const witnessStride = 0x9e3779b97f4a7c15

func (x *Index) setWitness(p *Policy, witness *tenant) {
	if p.witness != nil {
		p.witness.witnessOf.remove(x.heap, p)
		for _, shared := range p.selectors.Elements() {
			shared.exposedCount--
		}
	}
	p.witness = witness
	if witness != nil {
		witness.witnessOf.add(x.heap, p)
		for _, shared := range p.selectors.Elements() {
			shared.exposedCount++
		}
	}
}

// replaceWitness finds a new witness for each policy of a tenant that has lost a namespace or a label, and visits
// those that have none.
func (x *Index) replaceWitness(loser *tenant, visit Visitor) {
	for _, policy := range slices.Clone(loser.witnessOf.getElements()) {
		x.setWitness(policy, x.findWitness(policy))
		if policy.witness == nil {
			policy.examinedIn = x.round
			policy.isCounted = false
			visit(policy, nil)
		}
	}
}

// findWitness returns a tenant that a policy admits, or nil. Each search starts elsewhere, so that no tenant stays the
// witness of many policies.
func (x *Index) findWitness(policy *Policy) *tenant {
	x.witnessCount++
	starts := [...]*posting{{tenantHash: x.witnessCount * witnessStride}, nil}
	for _, shared := range policy.selectors.Elements() {
		if shared.hasTenantCache {
			for _, name := range shared.tenantCache.Elements() {
				if candidate := x.findTenant(name); name != policy.tenant && candidate != nil && x.matchesTenant(shared, candidate) {
					return candidate
				}
			}
			continue
		}
		candidates := x.selectTerm(shared)
		for _, start := range starts {
			for _, id := range candidates {
				if match := x.findOtherMatch(id, shared, start, policy.tenant); match != nil {
					return match
				}
			}
		}
		shared.hasTenantCache = true
		shared.cacheTenant(x.heap, policy.tenant)
	}
	return nil
}

// findOtherMatch is findMatch without the tenant called excluded.
func (x *Index) findOtherMatch(id featureID, shared *selector, start *posting, excluded offheap.Text) *tenant {
	match := x.findMatch(id, shared, start)
	if match != nil && match.name == excluded {
		return x.findMatch(id, shared, &posting{match.hash, match.id, math.MaxUint32})
	}
	return match
}
