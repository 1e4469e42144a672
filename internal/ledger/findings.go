package ledger

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

type conditionKey struct {
	rule    api.Rule
	subject api.Subject
}

type conditionSet map[conditionKey]condition

func (c conditionSet) add(conditions ...condition) {
	for _, added := range conditions {
		c[conditionKey{added.rule, added.subject}] = added
	}
}

// Findings returns the standing conditions and the inventory drift, sorted by rule and subject. It omits the rules
// that are off or not covered, ignores exceptions, and takes time linear in the state.
func (l *Ledger) Findings() []api.Finding {
	conditions := l.findPlacementConditions()
	l.addCounterConditions(conditions)
	l.router.addNamespaceConditions(conditions)
	l.router.addForeignWriteConditions(conditions)
	for index := range l.pools.All() {
		conditions.add(l.findDriftConditions(index)...)
	}
	var findings []api.Finding
	for _, standing := range conditions {
		if l.isJudged(standing.rule) {
			findings = append(findings, api.Finding{
				Cluster: l.cluster, Version: l.version, Severity: l.settings.getSeverity(standing.rule), Evidence: standing.buildEvidence(cause{}),
			})
		}
	}
	slices.SortFunc(findings, func(a, b api.Finding) int { return compareEvidence(&a.Evidence, &b.Evidence) })
	return findings
}

// findPlacementConditions returns the standing conditions of pods, claims and devices.
func (s *state) findPlacementConditions() conditionSet {
	conditions := conditionSet{}
	for _, record := range s.listings.All() {
		if rule := s.getListingRule(record.Header.pod, record.Header.claim); rule != "" {
			conditions.add(s.newListingCondition(rule, record.Header.pod, record.Header.claim))
		}
	}
	for index := range s.nodes.All() {
		conditions.add(s.findDedicationConditions(counterScope{kind: nodeCounter, target: index})...)
	}
	for index := range s.pools.All() {
		s.addPoolConditions(conditions, index)
	}
	return conditions
}

func (s *state) addPoolConditions(conditions conditionSet, index uint32) {
	target := s.pools.Get(index)
	conditions.add(s.findDedicationConditions(counterScope{kind: poolCounter, target: index})...)
	for deviceIndex, current := range target.devices.All() {
		if current.hasConflict() {
			conditions.add(s.newConflictCondition(index, deviceIndex))
		}
	}
	for slot, entry := range target.entries.All() {
		switch entry.state {
		case entryPending:
			conditions.add(s.newPendingCondition(index, slot))
		case entryAdmin:
			if claim := s.getEntry(entry.record).Header.claim; s.getObject(claimKind, claim).tenant != noTenant {
				conditions.add(s.newAdminCondition(claim))
			}
		}
	}
}

func (s *state) addCounterConditions(conditions conditionSet) {
	addScope := func(scope counterScope) {
		for index := range s.getCounters(scope).All() {
			if ref := (counterRef{scope, index}); s.isOverLimit(ref) {
				conditions.add(s.newCounterCondition(scope.kind.getOverLimitRule(), ref))
			} else if s.isInflated(ref) {
				conditions.add(s.newCounterCondition(api.RuleCapacityInflated, ref))
			}
		}
	}
	for index := range s.tenants.All() {
		addScope(counterScope{kind: quotaCounter, target: index})
	}
	for index := range s.nodes.All() {
		addScope(counterScope{kind: nodeCounter, target: index})
	}
	for index, current := range s.pools.All() {
		addScope(counterScope{kind: poolCounter, target: index})
		for deviceIndex := range current.devices.All() {
			addScope(counterScope{deviceCounter, index, deviceIndex})
		}
	}
}

func (r *router) addNamespaceConditions(conditions conditionSet) {
	for index, current := range r.namespaces.All() {
		if current.isUnprotected() {
			conditions.add(r.newUnprotectedCondition(index))
		}
		if len(current.formerOwners) > 0 {
			conditions.add(r.newFormerOwnerCondition(index))
		}
	}
	for index := range r.policies.All() {
		if admitted := r.findAdmittedTenants(index); len(admitted) > 0 {
			conditions.add(r.newExposedCondition(index, admitted))
		}
	}
}

func (r *router) addForeignWriteConditions(conditions conditionSet) {
	for subject := range r.foreignWrites {
		conditions.add(newForeignWriteCondition(subject, formatDefinition(subject)))
	}
	for written := range r.foreignObjects {
		identity := r.describeObject(written.kind, written.handle)
		conditions.add(newForeignWriteCondition(getObjectSubject(identity), formatObject(identity)))
	}
}

// findAdmittedTenants returns the first few tenants that a policy admits.
func (r *router) findAdmittedTenants(index uint32) []string {
	if indexed := r.policies.Get(index).indexed; indexed != nil {
		return r.exposure.FindNewTenants(indexed, nil, maxNamedTenants+1)
	}
	return nil
}
