package ledger

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// IsStanding reports whether subject, taken from an alert's evidence, is still in the condition of rule.
// docs/rules.md says when each rule's condition has cleared. Nothing stands under a rule that is configured off.
func (l *Ledger) IsStanding(rule api.Rule, subject api.Subject) bool {
	if l.settings.disabledRules.has(rule) {
		return false
	}
	switch rule {
	case api.RuleCounterOvercommit, api.RuleNodeOvercommit, api.RuleAdmissionOvercommit, api.RuleQuotaExceeded, api.RuleCapacityShrunk:
		ref, found := l.findCounter(subject)
		return found && l.isOverLimit(ref)
	case api.RuleCapacityInflated:
		ref, found := l.findCounter(subject)
		return found && l.isInflated(ref)
	case api.RuleDeviceConflict:
		scope, found := l.findScope(subject)
		return found && scope.kind == deviceCounter && l.pools.Get(scope.target).devices.Get(scope.device).hasConflict()
	case api.RuleDedicatedResource:
		return l.isOccupiedByOtherTenant(subject)
	case api.RuleUnknownDevice:
		return l.hasEntry(subject, entryPending)
	case api.RuleTenantAdminAccess:
		return l.hasEntry(subject, entryAdmin) && l.getObject(claimKind, l.findClaim(subject)).tenant != noTenant
	case api.RuleReleaseInUse:
		claim := l.findClaim(subject)
		return claim != 0 && !l.isLiveClaim(claim)
	case api.RuleUnallocatedClaim, api.RuleForeignClaim:
		return l.hasListing(rule, subject)
	case api.RuleCrossTenantWrite:
		_, isForeignWrite := l.router.foreignWrites[subject]
		return isForeignWrite || l.findPod(subject) != 0 || l.isLiveClaim(l.findClaim(subject))
	case api.RuleNamespaceTakeover:
		index, found := l.namespaces.Find(subject.Namespace)
		return found && len(l.namespaces.Get(index).formerOwners) > 0
	case api.RuleNetworkUnprotected:
		index, found := l.namespaces.Find(subject.Namespace)
		return found && l.namespaces.Get(index).isUnprotected()
	case api.RuleNetworkExposed:
		parent, row, found := l.findPolicy(subject.Namespace, subject.Policy)
		return found && len(l.router.findAdmittedTenants(*parent.policies.Get(row))) > 0
	default:
		return false
	}
}

func (s *state) findPod(subject api.Subject) store.Handle {
	return s.findObject(newObjectKey(podKind, subject.Pod))
}

func (s *state) findClaim(subject api.Subject) store.Handle {
	return s.findObject(newObjectKey(claimKind, subject.Claim))
}

func (s *state) findScope(subject api.Subject) (scope counterScope, found bool) {
	switch {
	case subject.Node != "":
		scope.kind = nodeCounter
		scope.target, found = s.nodes.Find(subject.Node)
	case subject.Pool != "":
		scope.kind = poolCounter
		if scope.target, found = s.pools.Find(subject.Pool); found && subject.Device != "" {
			scope.kind = deviceCounter
			scope.device, found = s.pools.Get(scope.target).devices.Find(subject.Device)
		}
	default:
		scope.target, found = s.tenants.Find(subject.Tenant)
	}
	return scope, found
}

func (s *state) findCounter(subject api.Subject) (ref counterRef, found bool) {
	if ref.counterScope, found = s.findScope(subject); found {
		ref.index, found = s.getCounters(ref.counterScope).Find(subject.Counter)
	}
	return ref, found
}

func (s *state) isOccupiedByOtherTenant(subject api.Subject) bool {
	if scope, found := s.findScope(subject); found && scope.kind != quotaCounter {
		for slot := range s.iterateOccupants(scope) {
			if _, otherTenant := s.getOccupant(scope, slot); otherTenant != "" && matchesField(subject.Tenant, otherTenant) {
				return true
			}
		}
	}
	return false
}

// hasEntry reports whether the subject's claim has an entry in the expected state, on the subject's device if it has one.
func (s *state) hasEntry(subject api.Subject, expected entryState) bool {
	handle := s.findClaim(subject)
	if !s.isLiveClaim(handle) {
		return false
	}
	claim := s.getObject(claimKind, handle)
	ref := recordRef{getShard(claim.tenant, len(s.records)), claim.record}
	for ; ref.handle != 0; ref.handle = s.getEntry(ref).Header.next {
		record := s.getEntry(ref)
		if s.pools.Get(record.Header.pool).entries.Get(record.Header.ownerSlot).state == expected &&
			matchesField(subject.Pool, s.pools.Name(record.Header.pool)) && matchesField(subject.Device, record.Key()) {
			return true
		}
	}
	return false
}

// hasListing reports whether the subject's pod is in the condition of rule, by the subject's claim if it has one.
func (s *state) hasListing(rule api.Rule, subject api.Subject) bool {
	if pod := s.findPod(subject); pod != 0 {
		for claim := range s.iterateListedClaims(pod) {
			if s.getListingRule(pod, claim) == rule && matchesField(subject.Claim, s.objects[claimKind].Get(claim).Key()) {
				return true
			}
		}
	}
	return false
}
