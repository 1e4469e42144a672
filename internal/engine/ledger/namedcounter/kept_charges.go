package namedcounter

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// This file decides what stays charged although the source does not state it. Only an observed release or the holder's end
// lowers a charge.

// provenance says where the charges of a holder come from.
type provenance struct {
	// These are the fields of action.PutCharges.
	pod, record, source string
	// isUnconfirmed reports that a snapshot has omitted source, and nothing has stated the holder since.
	isUnconfirmed bool
	// replaceableBitmap is empty until edits exceed maxKeptWeight. It then has a bit for each charge, which is set if the next
	// edit replaces that charge.
	replaceableBitmap string
}

// The edits of a holder add charges that it keeps, until all weigh maxKeptWeight. That is about 200 addresses.
const (
	maxKeptWeight = 64 << 10
	// chargeWeight is about what a charge or an amount takes in a ledger, besides its name.
	chargeWeight = 256
)

func weighCharges(charges []action.Charge) (weight int) {
	for _, charge := range charges {
		weight += len(charge.Counter) + chargeWeight*(1+len(charge.Amounts))
	}
	return weight
}

func (p *provenance) isReplaceable(chargeIndex int) bool {
	return chargeIndex/8 < len(p.replaceableBitmap) && p.replaceableBitmap[chargeIndex/8]>>(chargeIndex%8)&1 != 0
}

// HasOverflowedHolders reports whether the edits of some holder have exceeded what it keeps.
func (s *Set) HasOverflowedHolders() bool { return s.overflowedCount > 0 }

// keepCharges adds to stated, the new state of a holder, what it must not lose of stored.
func (s *Set) keepCharges(stored, stated *holder, formerRecord string) {
	// A holder with neither a pod nor a record comes from a source that could state none, as before an upgrade.
	isEdited := stated.record != "" && (stored.pod != "" || stored.record != "") &&
		stored.record != stated.record && (formerRecord == "" || stored.record != formerRecord)
	switch {
	case isEdited && len(stored.charges) > 0:
		// Drawing from another holder would lower the counter's use too.
		stated.record, stated.drawsFrom = stored.record, stored.drawsFrom
		s.keepEditedCharges(stored, stated)
	case s.context.Purpose == batch.Snapshot && len(s.omittedSources) > 0:
		stated.charges = raiseCharges(stated.charges, s.listChargesOfOmittedQuotas(stored))
	}
}

// keepEditedCharges raises stated to the charges that stored keeps. Beyond maxKeptWeight, the further ones last until the next edit.
func (s *Set) keepEditedCharges(stored, stated *holder) {
	var kept holder
	for index, charge := range stored.charges {
		if !stored.isReplaceable(index) {
			kept.charges = append(kept.charges, charge)
		} else if restated := stated.findCharge(&charge); restated == nil || !areChargesEqual(*restated, raiseCharge(*restated, charge)) {
			s.touchCounter(s.findCounter(charge.Family, charge.Counter)).hasDroppedCharge = true
		}
	}
	stated.charges = raiseCharges(stated.charges, kept.charges)
	isWithinBound := len(stated.charges) == len(kept.charges) || weighCharges(stated.charges) <= maxKeptWeight
	if stored.replaceableBitmap == "" && (isWithinBound || !s.context.Settings.Has(feature.BoundedKeptCharges)) {
		return
	}
	bitmap := make([]byte, len(stated.charges)/8+1)
	for index := range stated.charges {
		if kept.findCharge(&stated.charges[index]) == nil {
			bitmap[index/8] |= 1 << (index % 8)
		}
	}
	stated.replaceableBitmap = string(bitmap)
}

// raiseCharges returns charges with each hold of minimums, and at least each of its amounts. It modifies neither.
func raiseCharges(charges, minimums []action.Charge) []action.Charge {
	raised := make([]action.Charge, 0, len(charges)+len(minimums))
	for _, minimum := range minimums {
		index, found := slices.BinarySearchFunc(charges, minimum, compareCharges)
		raised, charges = append(raised, charges[:index]...), charges[index:]
		if found {
			minimum, charges = raiseCharge(charges[0], minimum), charges[1:]
		}
		raised = append(raised, minimum)
	}
	return append(raised, charges...)
}

func raiseCharge(charge, minimum action.Charge) action.Charge {
	amounts := map[string]int64{}
	for _, amount := range slices.Concat(charge.Amounts, minimum.Amounts) {
		amounts[amount.Name] = max(amounts[amount.Name], amount.Value)
	}
	charge.Amounts, charge.Shared = action.NewAmounts(amounts), charge.Shared && minimum.Shared
	charge.Erases, charge.ErasureUncertain = charge.Erases || minimum.Erases, charge.ErasureUncertain || minimum.ErasureUncertain
	return charge
}

// listChargesOfOmittedQuotas returns the charges that the current snapshot cannot state: only a quota's definition says which
// objects it applies to.
func (s *Set) listChargesOfOmittedQuotas(stored *holder) (charges []action.Charge) {
	for _, charge := range stored.charges {
		if charge.Family == action.FamilyQuota && s.hasOmittedSource(s.findCounter(charge.Family, charge.Counter)) {
			charges = append(charges, charge)
		}
	}
	return charges
}

func (s *Set) hasOmittedSource(target handle) bool {
	return len(s.omittedSources) > 0 && s.omittedSources[s.getDefinition(target).Source]
}

// HasPodHolders reports whether DeletePodHolders can have an effect.
func (s *Set) HasPodHolders() bool { return s.podHolderCount > 0 }

// DeletePodHolders removes the holders that end with pod.
func (s *Set) DeletePodHolders(pod string) {
	var ids []string
	for record := range s.podHolders.All(pod) {
		ids = append(ids, s.holders.GetKey(record))
	}
	slices.Sort(ids)
	for _, id := range ids {
		s.DeleteCharges(id)
	}
}

// BeginSnapshot must precede the bodies of a snapshot. omittedSources has its Snapshot.OmittedSources.
func (s *Set) BeginSnapshot(omittedSources map[string]bool) {
	s.listedRules, s.omittedSources = map[api.Rule]bool{}, omittedSources
}

// MarkListed records that the current action states a counter or a charge of family.
func (s *Set) MarkListed(family action.Family) {
	if s.context.Purpose == batch.Snapshot {
		s.listedRules[familyRules[family]] = true
	}
}

// isUncovered reports whether the current snapshot has a coverage gap for the rule of family, and lists nothing that this
// rule checks. That stands for Snapshot.OmittedSources in a source that does not state them. One that lists something sees at
// least a part, whose deleted objects must not stay.
func (s *Set) isUncovered(family action.Family) bool {
	return !s.listedRules[familyRules[family]] && s.context.Settings.IsUncovered(rules.Find(familyRules[family]))
}

// RemoveUnlistedHolders removes the holders whose end the current snapshot shows by omitting them.
func (s *Set) RemoveUnlistedHolders(isPodLive func(pod string) bool) {
	for _, id := range s.holders.ListUnmarked() {
		record := s.holders.Find(id)
		unlisted := s.readHolder(record, &s.subject)
		isCovered := len(unlisted.charges) == 0 || slices.ContainsFunc(unlisted.charges, func(charge action.Charge) bool { return !s.isUncovered(charge.Family) })
		if unlisted.pod != "" {
			if !isPodLive(unlisted.pod) {
				s.DeleteCharges(id)
			}
			continue
		}
		if s.omittedSources[unlisted.source] && !unlisted.isUnconfirmed {
			marked := *unlisted
			marked.isUnconfirmed = true
			s.replaceHolder(record, unlisted, &marked)
			continue
		}
		if s.omittedSources[unlisted.source] || !isCovered {
			continue
		}
		if kept := s.listChargesOfOmittedQuotas(unlisted); len(kept) == 0 {
			s.DeleteCharges(id)
		} else if len(kept) < len(unlisted.charges) {
			reduced := *unlisted
			reduced.charges, reduced.replaceableBitmap = kept, ""
			s.replaceHolder(record, unlisted, &reduced)
		}
	}
}

// IsExcessUnconfirmed visits every direct holder, but only while the ledger has an unconfirmed one.
func (v *accountView) IsExcessUnconfirmed() bool {
	s := v.set
	if s.unconfirmedCount == 0 {
		return false
	}
	key, unconfirmed := action.Charge{Family: v.GetFamily(), Counter: s.getName(v.target)}, uint128.Value{}
	for record := range s.holderLinks.All(v.getCounter().holders) {
		if examined := s.readHolderOf(v.target, record, &s.related); examined.isUnconfirmed {
			amount := action.Amount{Name: v.resource, Value: examined.getAmount(&key, v.resource)}
			unconfirmed = unconfirmed.Add(s.getUndrawnAmount(examined.id, &key, amount))
		}
	}
	return v.IsOverLimit() && !v.used.Exceeds(v.limit.Add(unconfirmed))
}

// ListUnlistedCounters returns the deletions of the definitions whose end the current snapshot shows by omitting them.
func (s *Set) ListUnlistedCounters() []action.DeleteCounter {
	var deletions []action.DeleteCounter
	for _, key := range s.definitions.ListUnmarked() {
		family, name, _ := decodeCounterKey(key)
		if !s.isUncovered(family) && !s.hasOmittedSource(s.counters.Find(key)) {
			deletions = append(deletions, action.DeleteCounter{Family: family, Name: name})
		}
	}
	return deletions
}

// keepLimits returns body with the limits, units and UID of target, which may be 0. A failed device may report no size, while
// its holders go on using it.
func (s *Set) keepLimits(target handle, body *action.PutCounter) *action.PutCounter {
	var former definition
	if target != 0 {
		former = s.getDefinition(target)
	}
	kept := *body
	kept.Limits, kept.Units, kept.UID = former.Limits, former.Units, former.UID
	return &kept
}
