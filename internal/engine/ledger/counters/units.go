package counters

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
)

// conversion is a change of the units of one counter.
type conversion struct {
	// key has only a Family and a Counter.
	key     action.Charge
	changes amount.UnitChanges
}

// convertHolder converts the amounts of a holder in place.
func (c *conversion) convertHolder(converted *holder) {
	if charge := converted.findCharge(&c.key); charge != nil {
		for index, current := range charge.Amounts {
			charge.Amounts[index].Value = c.changes[current.Name].ConvertAmount(current.Value)
		}
	}
}

// convertUnits keeps the meaning of the direct charges of a counter whose units body changes. It precedes the new definition.
// What the action at stamp has stated is in the units that hold after it.
func (s *Set) convertUnits(target handle, body *action.PutCounter, stamp batch.Stamp) {
	former := s.getDefinition(target)
	changes := amount.FindUnitChanges(former.Limits, former.Units, body.Limits, body.Units)
	if len(changes) == 0 {
		return
	}
	s.touchAccounts(target)
	for each := range s.accountLinks.All(s.counters.Get(target).accounts) {
		if unitChange, found := changes[s.getResource(each)]; found {
			s.convertBaseline(each, unitChange)
			change := s.touchAccount(each)
			change.usedBefore, change.limitBefore = unitChange.ConvertTotal(change.usedBefore), unitChange.ConvertTotal(change.limitBefore)
		}
	}
	applied := conversion{action.Charge{Family: s.counters.Get(target).getFamily(), Counter: s.getName(target)}, changes}
	s.conversions = append(s.conversions, applied)
	for _, record := range slices.Backward(slices.Collect(s.holderLinks.All(s.counters.Get(target).holders))) {
		converted := s.readHolder(record, &s.subject)
		if converted.stamp == stamp {
			continue
		}
		s.removeCharges(record, converted)
		applied.convertHolder(converted)
		s.addCharges(s.holders.Rewrite(record, s.encodeHolder(converted)), converted)
	}
}
