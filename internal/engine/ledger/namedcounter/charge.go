package namedcounter

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// addCharges applies the charges of a holder that is stored in record. It must not be decoded in s.related.
func (s *Set) addCharges(record handle, added *holder) {
	if added.tenant == "" && added.namespace != "" {
		s.unownedHolders.Add(added.namespace, record)
	}
	if added.pod != "" {
		s.podHolders.Add(added.pod, record)
		s.podHolderCount++
	}
	if added.isUnconfirmed {
		s.unconfirmedCount++
	}
	if added.replaceableBitmap != "" {
		s.overflowedCount++
	}
	source := s.readSource(added)
	for index := range added.charges {
		charge := &added.charges[index]
		target := s.ensureCounter(charge.Family, charge.Counter)
		s.holderLinks.Add(&s.counters.Get(target).holders, target, record)
		s.countTenant(target, added.tenant, charge, 1)
		if charge.Family.HasHolds() {
			s.addHold(target, added.tenant, charge)
		}
		for _, amount := range charge.Amounts {
			charged := s.ensureAccount(target, amount.Name)
			s.accounts.Get(charged).holderCount++
			difference := s.getUndrawnAmount(added.id, charge, amount)
			if added.drawsFrom != "" {
				difference = difference.Subtract(s.draw(added.drawsFrom, source, charge, amount.Name, uint128.New(amount.Value)))
				difference = difference.Add(s.findCycleAmount(added, charge, amount))
			}
			s.addUse(charged, difference)
		}
	}
}

// removeCharges reverses addCharges.
func (s *Set) removeCharges(record handle, removed *holder) {
	if removed.tenant == "" && removed.namespace != "" {
		s.unownedHolders.Remove(removed.namespace, record)
	}
	if removed.pod != "" {
		s.podHolders.Remove(removed.pod, record)
		s.podHolderCount--
	}
	if removed.isUnconfirmed {
		s.unconfirmedCount--
	}
	if removed.replaceableBitmap != "" {
		s.overflowedCount--
	}
	source := s.readSource(removed)
	for index := range removed.charges {
		charge := &removed.charges[index]
		target := s.ensureCounter(charge.Family, charge.Counter)
		s.holderLinks.Remove(&s.counters.Get(target).holders, target, record)
		s.countTenant(target, removed.tenant, charge, -1)
		if charge.Family.HasHolds() {
			s.removeHold(target, removed.tenant, charge)
		}
		for _, amount := range charge.Amounts {
			charged := s.ensureAccount(target, amount.Name)
			s.accounts.Get(charged).holderCount--
			difference := negate(s.getUndrawnAmount(removed.id, charge, amount))
			if removed.drawsFrom != "" {
				difference = difference.Subtract(s.findCycleAmount(removed, charge, amount))
				difference = difference.Subtract(s.draw(removed.drawsFrom, source, charge, amount.Name, negate(uint128.New(amount.Value))))
			}
			s.addUse(charged, difference)
		}
	}
}

func negate(value uint128.Value) uint128.Value { return uint128.Value{}.Subtract(value) }

// readSource returns the holder that drawer draws from, which has no charges if it is not live.
func (s *Set) readSource(drawer *holder) *holder {
	if drawer.drawsFrom == "" {
		return nil
	}
	return s.readHolder(s.holders.Find(drawer.drawsFrom), &s.related)
}

// encodeDrawnKey returns a key that is valid until the next use of s.key.
func (s *Set) encodeDrawnKey(sourceID string, charge *action.Charge, resource string) string {
	return s.key.Reset().WriteStrings(sourceID, string(charge.Family), charge.Counter, resource).String()
}

// getUndrawnAmount returns what remains of a holder's amount after its drawers have taken theirs.
func (s *Set) getUndrawnAmount(id string, charge *action.Charge, amount action.Amount) uint128.Value {
	remaining := uint128.New(amount.Value)
	if s.drawn.Len() == 0 {
		return remaining
	}
	if record := s.drawn.Find(s.encodeDrawnKey(id, charge, amount.Name)); record != 0 {
		return remaining.Subtract(uint128.Min(remaining, *s.drawn.Get(record)))
	}
	return remaining
}

// draw adds difference to what is drawn from source, and returns by how much the undrawn amount of source falls.
// Either may stand for a negative number.
func (s *Set) draw(sourceID string, source *holder, charge *action.Charge, resource string, difference uint128.Value) uint128.Value {
	record := s.drawn.Ensure(s.encodeDrawnKey(sourceID, charge, resource), uint128.Value{})
	before := *s.drawn.Get(record)
	after := before.Add(difference)
	*s.drawn.Get(record) = after
	if after.IsZero() {
		s.drawn.Remove(record)
	}
	available := uint128.New(source.getAmount(charge, resource))
	return uint128.Min(available, after).Subtract(uint128.Min(available, before))
}

// findCycleAmount returns the smallest amount of the holders that draw from each other in a cycle with drawer, or 0 if there
// is no such cycle. Each of them would take that amount out of the next, so that none is charged for it.
func (s *Set) findCycleAmount(drawer *holder, charge *action.Charge, amount action.Amount) uint128.Value {
	if s.drawn.Find(s.encodeDrawnKey(drawer.id, charge, amount.Name)) == 0 {
		return uint128.Value{}
	}
	var buffer holderBuffer
	smallest, isVisited := amount.Value, map[handle]bool{}
	for id := drawer.drawsFrom; id != drawer.id && smallest > 0; id = buffer.drawsFrom {
		record := s.holders.Find(id)
		if record == 0 || isVisited[record] {
			return uint128.Value{}
		}
		isVisited[record] = true
		smallest = min(smallest, s.readHolder(record, &buffer).getAmount(charge, amount.Name))
	}
	return uint128.New(smallest)
}

func (s *Set) addHold(target handle, tenant string, hold *action.Charge) {
	held := s.counters.Get(target)
	switch {
	case hold.Family == action.FamilyVolume && tenant != "":
		held.ownedCount++
		if first := s.addVolumeUser(target, tenant, hold); first != 0 {
			key := records.JoinKey(hold.Counter, tenant)
			store.Put(&s.addedVolumeUsers, key, s.addedVolumeUsers[key]|first)
		}
	case hold.Family != action.FamilyVolume && !hold.Shared:
		held.exclusiveCount++
	}
}

func (s *Set) removeHold(target handle, tenant string, hold *action.Charge) {
	held := s.counters.Get(target)
	switch {
	case hold.Family == action.FamilyVolume && tenant != "":
		held.ownedCount--
	case hold.Family != action.FamilyVolume && !hold.Shared:
		held.exclusiveCount--
	}
}
