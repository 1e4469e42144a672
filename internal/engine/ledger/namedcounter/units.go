package namedcounter

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// conversion is a change of the units of one counter.
type conversion struct {
	// key has only a Family and a Counter.
	key     action.Charge
	changes amount.UnitChanges
	// lastStamps has formerLimit.lastStamp of each resource that was withdrawn.
	lastStamps map[string]batch.Stamp
}

// convertHolder converts the amounts of a holder in place.
func (c *conversion) convertHolder(converted *holder, context *batch.Context) {
	if charge := converted.findCharge(&c.key); charge != nil {
		for index, current := range charge.Amounts {
			if last, found := c.lastStamps[current.Name]; !found || context.CompareStamps(converted.stamp, last) <= 0 {
				charge.Amounts[index].Value = c.changes[current.Name].ConvertAmount(current.Value)
			}
		}
	}
}

// convertUnits keeps the meaning of the charges of a counter whose units body changes. It precedes the new definition.
// What the action at stamp has stated is in the units that hold after it.
func (s *Set) convertUnits(target handle, body *action.PutCounter, stamp batch.Stamp) {
	former := s.getDefinition(target)
	changes := amount.FindUnitChanges(former.Limits, former.Units, body.Limits, body.Units)
	var lastStamps map[string]batch.Stamp
	for resource, withdrawn := range s.updateFormerLimits(target, &former.PutCounter, body) {
		if change := amount.FindUnitChange(withdrawn.Limit, amount.GetLimit(body.Limits, body.Units, resource)); change.Before != change.After {
			store.Put((*map[string]amount.UnitChange)(&changes), resource, change)
			store.Put(&lastStamps, resource, withdrawn.lastStamp)
		}
	}
	s.convertCharges(target, changes, lastStamps, stamp)
}

// convertCharges converts the direct charges of a counter, and those of the descendants that have no limit or unit of their own.
func (s *Set) convertCharges(target handle, changes amount.UnitChanges, lastStamps map[string]batch.Stamp, stamp batch.Stamp) {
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
	applied := conversion{action.Charge{Family: s.counters.Get(target).getFamily(), Counter: s.getName(target)}, changes, lastStamps}
	s.conversions = append(s.conversions, applied)
	for _, record := range slices.Backward(slices.Collect(s.holderLinks.All(s.counters.Get(target).holders))) {
		converted := s.readHolder(record, &s.subject)
		if converted.stamp == stamp {
			continue
		}
		s.removeCharges(record, converted)
		applied.convertHolder(converted, s.context)
		s.addCharges(s.holders.Rewrite(record, s.encodeHolder(converted)), converted)
	}
	for child := range s.childLinks.All(s.counters.Get(target).children) {
		own, inherited := s.getDefinition(child), maps.Clone(changes)
		maps.DeleteFunc(inherited, func(resource string, _ amount.UnitChange) bool {
			each := s.accounts.Find(s.encodeAccountKey(child, resource))
			return each == 0 || amount.GetLimit(own.Limits, own.Units, resource) != amount.Limit{} || s.formerLimits.Find(s.encodeResourceKey(each)) != 0
		})
		if !s.counters.Get(child).isDetached {
			s.convertCharges(child, inherited, lastStamps, stamp)
		}
	}
}

// formerLimit is a record of Set.formerLimits: what a counter stated of a charged resource that it no longer states.
type formerLimit struct {
	amount.Limit
	// lastStamp is that of the newest holder at that time. A later one is taken to be in the next unit.
	lastStamp batch.Stamp
}

func decodeFormerLimit(value string) (formerLimit, error) {
	reader := records.NewReader(value)
	decoded := formerLimit{amount.Limit{Value: reader.ReadInteger(), Unit: reader.ReadString()}, reader.ReadStamp()}
	return decoded, reader.Finish()
}

func (s *Set) restoreFormerLimit(key, value string) error {
	s.formerLimits.Add(key, value)
	_, err := decodeFormerLimit(value)
	return err
}

// updateFormerLimits records the resources that the definition after withdraws. It removes and returns those that it states again.
func (s *Set) updateFormerLimits(target handle, before, after *action.PutCounter) (restated map[string]formerLimit) {
	var lastStamp batch.Stamp
	for each := range s.accountLinks.All(s.counters.Get(target).accounts) {
		resource := s.getResource(each)
		if amount.GetLimit(after.Limits, after.Units, resource) != (amount.Limit{}) {
			if record := s.formerLimits.Find(s.encodeResourceKey(each)); record != 0 {
				withdrawn, _ := decodeFormerLimit(s.formerLimits.GetValue(record))
				store.Put(&restated, resource, withdrawn)
				s.formerLimits.Remove(record)
			}
		} else if limit := amount.GetLimit(before.Limits, before.Units, resource); limit != (amount.Limit{}) && !s.accounts.Get(each).used.IsZero() {
			if lastStamp == 0 {
				lastStamp = s.findLastStamp(target)
			}
			s.formerLimits.Put(s.encodeResourceKey(each), s.value.Reset().WriteInteger(limit.Value).WriteStrings(limit.Unit).WriteInteger(lastStamp).String())
		}
	}
	return restated
}

func (s *Set) findLastStamp(target handle) (last batch.Stamp) {
	for record := range s.holderLinks.All(s.counters.Get(target).holders) {
		if stamp := s.readHolderOf(target, record, &s.subject).stamp; last == 0 || s.context.CompareStamps(stamp, last) > 0 {
			last = stamp
		}
	}
	for child := range s.childLinks.All(s.counters.Get(target).children) {
		if s.counters.Get(child).isDetached {
			continue
		}
		if stamp := s.findLastStamp(child); stamp != 0 && (last == 0 || s.context.CompareStamps(stamp, last) > 0) {
			last = stamp
		}
	}
	return last
}
