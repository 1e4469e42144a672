package exposure

import "slices"

// tenantSearch is one call of findNewTenants. Each source of candidates contributes at least its first Index.limit
// results in tenant order, so the first of their union do not depend on which sources were chosen.
type tenantSearch struct {
	*Index
	policy *Policy
	// previous rules out the tenants that it admitted before the round, unless it is nil.
	previous *Policy
	results  []*tenant
}

// findNewTenants returns the first tenants that policy admits and previous did not admit before the round. previous is
// nil, the policy itself, or one that is still in the index.
//
// Such a tenant is one that previous does not match now, or its owner, or a gain of one of its selectors.
func (x *Index) findNewTenants(policy, previous *Policy) []*tenant {
	s := tenantSearch{Index: x, policy: policy, previous: previous}
	hasAllGains := previous != nil && s.searchGains()
	for _, shared := range policy.selectors.Elements() {
		switch {
		case hasAllGains && (policy == previous || shared.policies.find(previous) >= 0):
		case shared.hasTenantCache:
			s.searchCache(shared)
		case hasAllGains && s.searchDifference(shared):
		default:
			s.searchAll(shared)
		}
	}
	slices.SortFunc(s.results, compareTenants)
	results := slices.Compact(s.results)
	return results[:min(len(results), x.limit)]
}

// searchGains searches the tenants that previous matches now, and reports whether its selectors list all their gains.
func (s *tenantSearch) searchGains() (isComplete bool) {
	if s.previous.tenant != s.policy.tenant {
		if formerOwner := s.findTenant(s.previous.tenant); s.isAdmitted(s.policy, formerOwner) {
			s.addIfNew(formerOwner)
		}
	}
	for _, shared := range s.previous.selectors.Elements() {
		if shared.gains.Len() > maxGains {
			return false
		}
		for _, gain := range shared.gains.Elements() {
			if s.policy == s.previous || s.isAdmitted(s.policy, gain) {
				s.addIfNew(gain)
			}
		}
	}
	return true
}

// addIfNew records a tenant that the policy matches, if the policy newly admits it.
func (s *tenantSearch) addIfNew(candidate *tenant) bool {
	isNew := candidate.name != s.policy.tenant && (s.previous == nil || !s.wasAdmitted(s.previous, candidate))
	if isNew {
		s.results = append(s.results, candidate)
	}
	return isNew
}

func (s *tenantSearch) searchCache(shared *selector) {
	for _, name := range shared.tenantCache.Elements() {
		if name == s.policy.tenant {
			continue
		}
		if candidate := s.findTenant(name); candidate != nil && s.matchesTenant(shared, candidate) {
			s.addIfNew(candidate)
		}
	}
}

// searchDifference searches the namespaces that match a selector and fail one of the previous policy, if they are on
// shorter lists than searchAll reads. It reports whether they are.
func (s *tenantSearch) searchDifference(shared *selector) bool {
	for _, previous := range s.previous.selectors.Elements() {
		candidates, isBounded := s.findDifference(shared, previous)
		if isBounded && (len(candidates) == 0 || s.features.countMembers(candidates) <= s.features.countMembers(s.selectTerm(shared))) {
			s.searchTerm(shared, candidates)
			return true
		}
	}
	return slices.ContainsFunc(s.previous.selectors.Elements(), func(previous *selector) bool { return s.isSubset(shared, previous) })
}

// findDifference returns features of which a namespace has one if it matches shared and not other.
func (x *Index) findDifference(shared, other *selector) (candidates []featureID, isBounded bool) {
	for _, required := range other.getRequired() {
		isImplied := slices.ContainsFunc(shared.getRequired(), func(narrower term) bool { return required.includes(narrower) })
		if !isImplied && x.features.countMembers(required) < x.membersByID.Len() {
			return nil, false
		}
	}
	for _, excluded := range other.getExcluded() {
		if !slices.ContainsFunc(shared.getExcluded(), func(wider term) bool { return wider.includes(excluded) }) {
			candidates = append(candidates, excluded...)
		}
	}
	return candidates, true
}

// isSubset reports whether other matches every namespace that shared matches. The answer is kept until a namespace
// changes, so that many policies can be narrowed in the same way for the cost of one.
func (x *Index) isSubset(shared, other *selector) bool {
	if shared.supersetNumber == other.number && shared.supersetAt == x.changeCount+1 {
		return true
	}
	for _, id := range x.selectTerm(shared) {
		for next := range x.iterateMembers(id, nil) {
			if shared.matches(next.features.Elements()) && !other.matches(next.features.Elements()) {
				return false
			}
		}
	}
	shared.supersetNumber = other.number
	shared.supersetAt = x.changeCount + 1
	return true
}

// searchAll searches all matches of a selector, and caches their tenants if it has seen all and they are few.
func (s *tenantSearch) searchAll(shared *selector) {
	shared.hasTenantCache = true
	if isComplete := s.searchTerm(shared, s.selectTerm(shared)); !isComplete {
		shared.dropTenantCache(s.heap)
	}
}

func (s *tenantSearch) searchTerm(shared *selector, candidates []featureID) (isComplete bool) {
	isComplete = true
	for _, candidate := range candidates {
		resultCount := 0
		for match := range s.iterateTenants(candidate, shared) {
			shared.cacheTenant(s.heap, match.name)
			if s.addIfNew(match) {
				resultCount++
			}
			if resultCount == s.limit {
				isComplete = false
				break
			}
		}
	}
	return isComplete
}
