package ledger

import (
	"iter"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// This file holds dedicated-resource. An occupant is a pod on a node or a non-admin entry in a pool. It is located by
// the counterScope of that node or pool and by its index in node.pods or pool.entries.

func (s *state) getDedicatedTenant(scope counterScope) string {
	if scope.kind == nodeCounter {
		return s.nodes.Get(scope.target).tenant
	}
	return s.pools.Get(scope.target).tenant
}

// getOccupant returns an occupant, and its tenant if that is another than the one that scope is dedicated to.
func (s *state) getOccupant(scope counterScope, slot uint32) (occupant holder, otherTenant string) {
	var identity *object
	if scope.kind == nodeCounter {
		ref := *s.nodes.Get(scope.target).pods.Get(slot)
		occupant, _ = s.getPodHolder(ref, slot)
		identity = s.getObject(podKind, s.getPod(ref).Header.pod)
	} else {
		ref := s.pools.Get(scope.target).entries.Get(slot).record
		occupant, _ = s.getEntryHolder(ref, slot)
		identity = s.getObject(claimKind, s.getEntry(ref).Header.claim)
	}
	if name := s.tenants.Name(identity.tenant); isOtherTenant(name, s.getDedicatedTenant(scope)) {
		return occupant, name
	}
	return occupant, ""
}

func (s *state) iterateOccupants(scope counterScope) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if scope.kind == nodeCounter {
			for slot := range s.nodes.Get(scope.target).pods.All() {
				if !yield(slot) {
					return
				}
			}
			return
		}
		for slot, entry := range s.pools.Get(scope.target).entries.All() {
			if entry.state != entryAdmin && !yield(slot) {
				return
			}
		}
	}
}

func (s *state) describeOccupant(scope counterScope, slot uint32) api.Holder {
	if scope.kind == nodeCounter {
		return s.describePod(*s.nodes.Get(scope.target).pods.Get(slot))
	}
	return s.describeEntry(scope.target, slot)
}

// findDedicationConditions returns one condition for each other tenant that occupies a dedicated node or pool.
func (s *state) findDedicationConditions(scope counterScope) []condition {
	if s.getDedicatedTenant(scope) == "" {
		return nil
	}
	occupantsByTenant := map[string][]holder{}
	for slot := range s.iterateOccupants(scope) {
		if occupant, otherTenant := s.getOccupant(scope, slot); otherTenant != "" {
			occupantsByTenant[otherTenant] = append(occupantsByTenant[otherTenant], occupant)
		}
	}
	var conditions []condition
	for otherTenant, occupants := range occupantsByTenant {
		conditions = append(conditions, s.newDedicationCondition(scope, otherTenant, occupants))
	}
	return conditions
}

func (s *state) newDedicationCondition(scope counterScope, otherTenant string, occupants []holder) condition {
	subject := s.getScopeSubject(scope)
	subject.Tenant = otherTenant
	return condition{api.RuleDedicatedResource, subject, func(evidence *api.Evidence) {
		dedicatedTenant := s.getDedicatedTenant(scope)
		evidence.Summary = s.formatScope(scope) + ", dedicated to tenant " + dedicatedTenant + ", is used by tenant " + otherTenant
		evidence.Node, evidence.Tenants, evidence.HolderCount = s.getScopeNode(scope), []string{dedicatedTenant}, len(occupants)
		slices.SortFunc(occupants, compareHolders)
		for _, occupant := range occupants[:min(len(occupants), maxHolders)] {
			evidence.Holders = append(evidence.Holders, s.describeOccupant(scope, occupant.slot))
		}
	}}
}

// judgeNewOccupant judges an occupant that the current action added to a dedicated node or pool.
func (o *owner) judgeNewOccupant(scope counterScope, slot uint32) {
	if occupant, otherTenant := o.getOccupant(scope, slot); otherTenant != "" {
		origin := o.describePlacement(o.describeOccupant(scope, slot), "")
		o.report(o.newDedicationCondition(scope, otherTenant, []holder{occupant}), origin)
	}
}

// judgeNewDedication judges a node or pool whose tenant the current action changed.
func (o *owner) judgeNewDedication(scope counterScope) {
	for _, broken := range o.findDedicationConditions(scope) {
		o.report(broken, cause{change: "dedicated " + o.formatScope(scope) + " to tenant " + o.getDedicatedTenant(scope)})
	}
}
