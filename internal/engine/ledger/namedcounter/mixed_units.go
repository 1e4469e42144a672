package namedcounter

import (
	"cmp"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// sumByUnit adds the use of an account to sums. The charges of a counter that states no unit are in that of its parent.
// For a cohort it adds the use and the loans that each child passes on, which only shows their units.
func (s *Set) sumByUnit(sums *amount.UnitSums, target handle, resource, unit string) {
	summed := s.accounts.Get(target)
	owner, directUse := s.counters.Get(summed.counter), summed.used
	for child := range s.childLinks.All(owner.children) {
		childAccount := s.accounts.Find(s.encodeAccountKey(child, resource))
		if childAccount == 0 || s.counters.Get(child).isDetached {
			continue
		}
		stated, _ := s.getDefinition(child).Units.Get(resource)
		passed := s.accounts.Get(childAccount)
		directUse = directUse.Subtract(passed.passedUse)
		if owner.getFamily() == action.FamilyCohort {
			sums.Add(passed.passedLoan, cmp.Or(stated, unit))
		}
		s.sumByUnit(sums, childAccount, resource, cmp.Or(stated, unit))
	}
	sums.Add(directUse, unit)
}

func (s *Set) observeUnits(body *action.PutCounter) {
	if s.unitDetectors[body.Family] == nil {
		store.Put(&s.unitDetectors, action.Family(strings.Clone(string(body.Family))), new(amount.MixDetector))
	}
	s.unitDetectors[body.Family].Observe(body.Units)
}

// mayMixUnits is a fast test that precedes IsUnitAmbiguous.
func (s *Set) mayMixUnits(target handle) bool {
	owner := s.counters.Get(target)
	return owner.children.Len() > 0 && s.unitDetectors[owner.getFamily()] != nil && s.unitDetectors[owner.getFamily()].IsMixed() &&
		s.context.Settings.Has(feature.MixedUnits)
}

func (v *accountView) IsUnitAmbiguous() bool {
	if v.limit == uint128.Max || !v.set.mayMixUnits(v.target) {
		return false
	}
	var sums amount.UnitSums
	unit, _ := v.set.getDefinition(v.target).Units.Get(v.resource)
	v.set.sumByUnit(&sums, v.account, v.resource, unit)
	// The limit of a cohort is a sum too, and its use is not linear in the charges.
	if v.GetFamily() == action.FamilyCohort {
		return sums.IsMixed(unit)
	}
	return sums.IsAmbiguous(v.used, v.limit, unit)
}
