package namedcounter

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var (
	accountChecks = rules.SelectChecks[rules.CounterView]()
	counterChecks = rules.SelectChecks[rules.NamedCounterView]()
)

// maxReusedChanges bounds the change lists that are kept between actions.
const maxReusedChanges = 1024

// FinishAction evaluates the rules on what the current action touched.
func (s *Set) FinishAction(reporter *report.Reporter) {
	if len(s.counterChanges) == 0 {
		s.holderChanges.Reset()
		return
	}
	s.applyDeferredChanges()
	for id, change := range s.holderChanges.All() {
		after := s.holders.Find(id)
		if after != 0 && change.before != 0 {
			s.markRepricedAccounts(change.before, after)
		}
		if after != 0 && !change.isExisting {
			s.markRaisedCharges(change, after)
		} else if after != 0 && len(s.addedVolumeUsers) > 0 {
			s.markFirstVolumeHolds(change.before, after)
		}
	}
	s.touchOuterVolumes()
	s.conversions, s.addedVolumeUsers = nil, nil
	s.updateReplacements(reporter)
	for _, change := range s.accountChanges {
		change.baselineBefore = s.updateBaseline(change, reporter)
		s.updateUnconfirmedRaise(change)
		touched := s.accounts.Get(change.account)
		if touched.conditions != 0 || s.getUnconfirmedRaise(change.account).Before > 0 || touched.used.Exceeds(s.getLimit(touched)) || s.getBaseline(change.account).value > 0 {
			report.Evaluate(reporter, accountChecks, s.viewAccount(change), &touched.conditions)
		}
		if change.raisedBy != 0 && s.mayMixUnits(touched.counter) && rules.MayExceedInOtherUnit(s.viewAccount(change)) {
			reporter.MarkUnchecked(rules.Find(familyRules[s.counters.Get(touched.counter).getFamily()]), s.viewAccount(change))
		}
	}
	s.holderChanges.Reset()
	for _, change := range s.counterChanges {
		s.updateUncheckedDevice(change, reporter)
		s.updateTimer(change.counter)
		if change.hasDroppedCharge {
			reporter.MarkUnchecked(rules.Find(familyRules[s.counters.Get(change.counter).getFamily()]), s.viewCounter(change))
		}
		report.Evaluate(reporter, counterChecks, s.viewCounter(change), &s.counters.Get(change.counter).conditions)
	}
	s.removeIdleRecords()
}

// applyDeferredChanges erases volumes, and removes the deleted definitions of the devices that are no longer charged.
// Both wait for the end of the action, so that the order of a snapshot's objects does not matter.
func (s *Set) applyDeferredChanges() {
	// Removing a definition can touch its parent, and so extend the list.
	for index := 0; index < len(s.counterChanges); index++ {
		change := s.counterChanges[index]
		if change.erasure != rules.NotErased {
			s.eraseVolume(change.counter, change.erasure)
			s.eraseInnerVolumes(change.counter, change.erasure)
		}
		if touched := s.counters.Get(change.counter); touched.isDeleted && touched.holders.Len() == 0 {
			s.removeDefinition(change.counter)
		}
	}
}

// markRaisedCharges notes, in the changes of counters and accounts, what a holder has now and had not before the action.
func (s *Set) markRaisedCharges(touched holderChange, afterRecord handle) {
	before, after := s.readHolder(touched.before, &s.related), s.readHolder(afterRecord, &s.subject)
	for _, applied := range s.conversions[touched.conversionIndex:] {
		applied.convertHolder(before, s.context)
	}
	for index := range after.charges {
		charge := &after.charges[index]
		target, former := s.findCounter(charge.Family, charge.Counter), before.findCharge(charge)
		isNew := former == nil || former.Shared && !charge.Shared
		if charge.Family == action.FamilyVolume {
			isNew = after.tenant != "" && (isNew || before.tenant != after.tenant)
		}
		if isNew {
			change := s.touchCounter(target)
			change.addedBy = afterRecord
			change.isAdmitted = change.isAdmitted || touched.isAdmitted
		}
		for _, amount := range charge.Amounts {
			if amount.Value > before.getAmount(charge, amount.Name) {
				var rise uint128.Value
				if touched.before == 0 && after.drawsFrom == "" {
					rise = s.getUndrawnAmount(after.id, charge, amount)
				}
				s.markRaisedAccounts(target, afterRecord, amount, rise)
			}
		}
	}
}

func (s *Set) markRaisedAccounts(target, record handle, amount action.Amount, rise uint128.Value) {
	for ; target != 0; target = s.counters.Get(target).parent {
		if raised := s.accounts.Find(s.encodeAccountKey(target, amount.Name)); raised != 0 {
			change := s.touchAccount(raised)
			change.raisedBy, change.raisedCharge = record, amount.Value
			change.raisedAmount = change.raisedAmount.Add(rise)
		}
	}
}

// TouchAll makes the next FinishAction evaluate every counter. No record may have been removed since the last Reclaim.
func (s *Set) TouchAll() {
	for target := range s.counters.All() {
		s.touchAccounts(target)
	}
}

// Answer answers a query for a condition of a named counter.
func (s *Set) Answer(query *report.Query) bool {
	target := s.findCounter(action.Family(query.Subject.Family), query.Subject.Counter)
	if target == 0 {
		return false
	}
	if query.Subject.Resource == "" {
		return report.Answer(query, counterChecks, s.viewCounter(counterChange{counter: target}))
	}
	found := s.accounts.Find(s.encodeAccountKey(target, query.Subject.Resource))
	return found != 0 && report.Answer(query, accountChecks, s.viewAccount(accountChange{account: found}))
}

// VisitAccounts visits the accounts of the counters that are defined for a node or, if node is empty, of the quotas whose
// newest holder belongs to tenant. No record may have been removed since the last Reclaim.
func (s *Set) VisitAccounts(node, tenant string, visit func(rules.CounterView) bool) {
	for target := range s.counters.All() {
		current := s.counters.Get(target)
		isSelected := node != "" && s.getNode(target) == node ||
			node == "" && current.getFamily() == action.FamilyQuota && s.readHolderOf(target, s.holderLinks.GetNewest(current.holders), &s.subject).tenant == tenant
		if !isSelected {
			continue
		}
		for each := range s.accountLinks.All(current.accounts) {
			if !visit(s.viewAccount(accountChange{account: each})) {
				return
			}
		}
	}
}

// removeIdleRecords ends the action for what it touched.
func (s *Set) removeIdleRecords() {
	for _, change := range s.accountChanges {
		touched := s.accounts.Get(change.account)
		touched.changeIndex = 0
		if touched.used.IsZero() && s.formerLimits.Len() > 0 {
			s.formerLimits.RemoveKey(s.encodeResourceKey(change.account))
		}
		if touched.isIdle() {
			s.touchCounter(touched.counter)
			s.accountLinks.Remove(&s.counters.Get(touched.counter).accounts, touched.counter, change.account)
			s.accounts.Remove(change.account)
		}
	}
	for _, change := range s.counterChanges {
		touched := s.counters.Get(change.counter)
		touched.changeIndex = 0
		if touched.definition == 0 && touched.children.Len()+touched.accounts.Len()+touched.holders.Len()+touched.users.Len() == 0 {
			if touched.getFamily() == action.FamilyVolume {
				s.removeVolume(change.counter)
			}
			s.counters.Remove(change.counter)
			delete(s.tenantIndexes, change.counter)
		}
	}
	s.accountChanges, s.counterChanges = truncateChanges(s.accountChanges), truncateChanges(s.counterChanges)
}

func truncateChanges[T any](changes []T) []T {
	if cap(changes) > maxReusedChanges {
		return nil
	}
	return changes[:0]
}
