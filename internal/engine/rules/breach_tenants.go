package rules

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// An alert of several breaches lists the tenants of each in its evidence. An alert of one breach lists them once, in
// Alert.Tenants. So does every alert from before feature.BreachTenants, for which the functions below are an estimate.

// IsOneBreach reports whether evidence is not empty and belongs to one incident, as the counters of a node do.
func IsOneBreach(evidence []api.Evidence) bool {
	if len(evidence) <= 1 {
		return len(evidence) == 1
	}
	rule := Find(evidence[0].Rule)
	getScope := func(subject api.Subject) api.Subject {
		if rule == nil {
			return subject
		}
		return rule.GetIncidentSubject(subject)
	}
	firstScope := getScope(evidence[0].Subject)
	for index := 1; index < len(evidence); index++ {
		if other := &evidence[index]; other.Rule != evidence[0].Rule || getScope(other.Subject) != firstScope {
			return false
		}
	}
	return true
}

// ListUnattributedTenants returns the tenants of alert that no item of its evidence or omitted evidence lists.
func ListUnattributedTenants(alert *api.Alert) []string {
	isListed := func(tenant string) bool {
		for index := range alert.Evidence {
			if evidence := &alert.Evidence[index]; evidence.Subject.Tenant == tenant || containsSorted(evidence.Tenants, tenant) {
				return true
			}
		}
		return slices.ContainsFunc(alert.OmittedEvidence, func(omitted api.OmittedEvidence) bool { return containsSorted(omitted.Tenants, tenant) })
	}
	return slices.DeleteFunc(slices.Clone(alert.Tenants), isListed)
}

func containsSorted(names []string, name string) bool {
	_, found := slices.BinarySearch(names, name)
	return found
}

// SelectIncompleteEvidence returns the items of alert that its unattributed tenants can belong to.
func SelectIncompleteEvidence(alert *api.Alert) (evidence []api.Evidence, omitted []api.OmittedEvidence) {
	omitted = slices.DeleteFunc(slices.Clone(alert.OmittedEvidence), func(item api.OmittedEvidence) bool { return item.StatesTenants() })
	// The subject of a quota or an own rule affects one tenant.
	shared := slices.DeleteFunc(slices.Clone(alert.Evidence), func(item api.Evidence) bool {
		return item.Subject.Tenant != "" && item.Counter != nil || IsOwn(item.Rule)
	})
	evidence = slices.DeleteFunc(slices.Clone(shared), func(item api.Evidence) bool { return item.HolderCount <= len(item.Holders) })
	if len(evidence)+len(omitted) == 0 {
		evidence = shared
	}
	return evidence, omitted
}

// ListRuleTenants returns the tenants that the subjects of one rule of alert affect, sorted.
func ListRuleTenants(alert *api.Alert, rule api.Rule) (tenants []string) {
	hasRule := func(evidence api.Evidence) bool { return evidence.Rule == rule }
	for _, evidence := range alert.Evidence {
		if hasRule(evidence) {
			tenants = append(tenants, evidence.Tenants...)
		}
	}
	for _, omitted := range alert.OmittedEvidence {
		if omitted.Rule == rule {
			tenants = append(tenants, alert.ListOmittedTenants(&omitted)...)
		}
	}
	if len(alert.Rules) == 1 {
		tenants = append(tenants, alert.Tenants...)
	} else if incomplete, _ := SelectIncompleteEvidence(alert); slices.ContainsFunc(incomplete, hasRule) {
		tenants = append(tenants, ListUnattributedTenants(alert)...)
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}
