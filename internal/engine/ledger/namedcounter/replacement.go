package namedcounter

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// updateReplacements maintains Set.replacements for the counters that the action has touched.
func (s *Set) updateReplacements(reporter *report.Reporter) {
	if !s.context.Settings.Has(feature.UncertainVerdicts) {
		return
	}
	for _, change := range s.accountChanges {
		target := s.accounts.Get(change.account).counter
		owner := s.counters.Get(target)
		// A device that was idle has no stale holder.
		if owner.changeIndex != 0 && s.counterChanges[owner.changeIndex-1].isReplaced && !change.usedBefore.IsZero() && owner.getFamily() == action.FamilyDevice {
			s.replacements.Put(s.counters.GetKey(target), s.value.Reset().WriteInteger(reporter.GetCurrentStamp()).String())
		}
	}
	for _, change := range s.counterChanges {
		if s.replacements.Len() > 0 && s.counters.Get(change.counter).holders.Len() == 0 {
			s.replacements.RemoveKey(s.counters.GetKey(change.counter))
		}
	}
}

func (s *Set) restoreReplacement(key, value string) error {
	s.replacements.Add(key, value)
	reader := records.NewReader(value)
	reader.ReadStamp()
	return reader.Finish()
}

// findLastStaleStamp returns the stamp up to which the holders of a device can be those of its predecessor, or 0.
func (s *Set) findLastStaleStamp(target handle) batch.Stamp {
	if s.replacements.Len() == 0 {
		return 0
	}
	record := s.replacements.Find(s.counters.GetKey(target))
	if record == 0 {
		return 0
	}
	reader := records.NewReader(s.replacements.GetValue(record))
	return reader.ReadStamp()
}

// getStaleAmount returns what the holder in record charges to the account if it is no newer than lastStaleStamp, and otherwise 0.
func (v *accountView) getStaleAmount(record handle, lastStaleStamp batch.Stamp) uint128.Value {
	examined, key := v.set.readHolderOf(v.target, record, &v.set.related), action.Charge{Family: v.GetFamily(), Counter: v.set.getName(v.target)}
	if record == 0 || v.set.context.CompareStamps(examined.stamp, lastStaleStamp) > 0 {
		return uint128.Value{}
	}
	return uint128.New(examined.getAmount(&key, v.resource))
}

// sumSuccessorUse returns a lower bound of the use without that of the stale holders.
func (v *accountView) sumSuccessorUse(lastStaleStamp batch.Stamp) uint128.Value {
	var staleUse uint128.Value
	for record := range v.set.holderLinks.All(v.getCounter().holders) {
		staleUse = staleUse.Add(v.getStaleAmount(record, lastStaleStamp))
	}
	return v.used.Subtract(uint128.Min(v.used, staleUse))
}

// raisesSuccessorUse reports whether the action has raised the use of a replaced device, apart from that of its stale holders,
// above its limit. The whole use can have fallen, because the same action can remove stale holders.
func (v *accountView) raisesSuccessorUse() bool {
	lastStaleStamp := v.set.findLastStaleStamp(v.target)
	if lastStaleStamp == 0 || v.IsReplaced() || !v.sumSuccessorUse(lastStaleStamp).Exceeds(v.limit) {
		return false
	}
	use, useBefore := v.used, v.usedBefore
	for id, change := range v.set.holderChanges.All() {
		use = use.Add(v.getStaleAmount(change.before, lastStaleStamp))
		useBefore = useBefore.Add(v.getStaleAmount(v.set.holders.Find(id), lastStaleStamp))
	}
	return use.Exceeds(useBefore)
}

func (v *accountView) IsExcessStale() bool {
	lastStaleStamp := v.set.findLastStaleStamp(v.target)
	return lastStaleStamp != 0 && !v.sumSuccessorUse(lastStaleStamp).Exceeds(v.limit)
}

func (v *accountView) HasZeroLimit() bool { return v.limit.IsZero() }

func (v *accountView) IsSuccessorOverInSnapshot() bool {
	return v.set.context.Purpose == batch.Snapshot && v.raisedBy != 0 && v.raisesSuccessorUse()
}

func (v *accountView) IsFirstLimit() bool { return v.limitBefore == uint128.Max }
