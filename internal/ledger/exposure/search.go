package exposure

import "slices"

// tenantSearch is one call of FindNewTenants. Each source of candidates contributes at least its first limit
// results in tenant order, so the first limit of their union do not depend on which sources were chosen.
type tenantSearch struct {
	*Index
	policy *Policy
	// previous and wasAdmitted each rule out tenants, unless they are nil.
	previous    *Policy
	wasAdmitted func(name string) bool
	limit       int
	results     []*tenant
}

func (s *tenantSearch) run() []string {
	if s.previous != nil && s.previous.tenant != s.policy.tenant {
		// The former owner is the only tenant that previous can match without admitting it.
		if formerOwner := s.tenants[s.previous.tenant]; s.isAdmitted(s.policy, formerOwner) {
			s.addIfNew(formerOwner)
		}
	}
	for _, shared := range s.policy.selectors {
		switch {
		case s.previous != nil && slices.Contains(s.previous.selectors, shared):
		case shared.hasTenantCache:
			s.searchCache(shared)
		case s.previous != nil && s.searchExcluded(shared):
		default:
			s.searchAll(shared)
		}
	}
	slices.SortFunc(s.results, compareTenants)
	var names []string
	for _, result := range slices.Compact(s.results) {
		names = append(names, result.name)
	}
	return names[:min(len(names), s.limit)]
}

// addIfNew records a tenant that the policy matches, if the policy newly admits it.
func (s *tenantSearch) addIfNew(candidate *tenant) bool {
	isNew := candidate.name != s.policy.tenant &&
		(s.previous == nil || !s.isAdmitted(s.previous, candidate)) && (s.wasAdmitted == nil || !s.wasAdmitted(candidate.name))
	if isNew {
		s.results = append(s.results, candidate)
	}
	return isNew
}

func (s *tenantSearch) searchCache(shared *selector) {
	for _, name := range shared.tenantCache {
		if name == s.policy.tenant {
			continue
		}
		if candidate := s.tenants[name]; candidate != nil && s.matchesTenant(shared, candidate) {
			s.addIfNew(candidate)
		}
	}
}

// searchExcluded searches only the namespaces that a previous selector without positive terms excluded, since it
// matched all others. It reports false if there is no such selector, or if searchAll has fewer candidates.
func (s *tenantSearch) searchExcluded(shared *selector) bool {
	index := slices.IndexFunc(s.previous.selectors, func(previous *selector) bool { return len(previous.required) == 0 })
	if index < 0 {
		return false
	}
	excluded := slices.Concat(s.previous.selectors[index].excluded...)
	if s.features.countMembers(excluded) > s.features.countMembers(s.selectTerm(shared)) {
		return false
	}
	s.searchTerm(shared, excluded)
	return true
}

// searchAll searches all matches of a selector, and caches their tenants if it has seen all and they are few.
func (s *tenantSearch) searchAll(shared *selector) {
	shared.hasTenantCache = true
	if isComplete := s.searchTerm(shared, s.selectTerm(shared)); !isComplete {
		shared.dropTenantCache()
	}
}

func (s *tenantSearch) searchTerm(shared *selector, candidates term) (isComplete bool) {
	isComplete = true
	for _, candidate := range candidates {
		resultCount := 0
		for match := range s.iterateTenants(candidate, shared) {
			shared.cacheTenant(match.name)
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
