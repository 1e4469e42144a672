package namedcounter

import (
	"cmp"
	"math"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// baseline is a record of Set.baselines. An account of a device has one only if its limit has changed under live charges.
// A missing limit counts as math.MaxInt64.
type baseline struct {
	// value is 0 if there is no record.
	value int64
	// raise is the republish that raised the limit above the baseline. Its Before is 0 if there is none, and its Version is a stamp.
	raise api.Republish
}

// encodeResourceKey returns the stored key of an account. It is valid until the next use of s.key.
func (s *Set) encodeResourceKey(target handle) string {
	return s.key.Reset().WriteStrings(s.counters.GetKey(s.accounts.Get(target).counter), s.getResource(target)).String()
}

func decodeBaseline(value string) (baseline, error) {
	r := records.NewReader(value)
	decoded := baseline{r.ReadInteger(), api.Republish{Effect: api.EffectLimitRaised, Before: r.ReadInteger(), After: r.ReadInteger(), Version: r.ReadStamp(), Actor: r.ReadString()}}
	return decoded, r.Finish()
}

func (s *Set) restoreBaseline(key, value string) error {
	s.baselines.Add(key, value)
	_, err := decodeBaseline(value)
	return err
}

func (s *Set) getBaseline(target handle) (stored baseline) {
	if s.baselines.Len() == 0 {
		return stored
	}
	if record := s.baselines.Find(s.encodeResourceKey(target)); record != 0 {
		stored, _ = decodeBaseline(s.baselines.GetValue(record))
	}
	return stored
}

func (s *Set) putBaseline(target handle, stored baseline) {
	raise := &stored.raise
	s.value.Reset().WriteInteger(stored.value).WriteInteger(raise.Before).WriteInteger(raise.After).WriteInteger(raise.Version).WriteStrings(raise.Actor)
	s.baselines.Put(s.encodeResourceKey(target), s.value.String())
}

func (s *Set) convertBaseline(target handle, change amount.UnitChange) {
	if stored := s.getBaseline(target); stored.value > 0 {
		for _, value := range []*int64{&stored.value, &stored.raise.Before, &stored.raise.After} {
			*value = change.ConvertAmount(*value)
		}
		s.putBaseline(target, stored)
	}
	if stored := s.getUnconfirmedRaise(target); stored.Before > 0 {
		for _, value := range []*int64{&stored.Before, &stored.After, &stored.repricedAmount} {
			*value = change.ConvertAmount(*value)
		}
		s.putUnconfirmedRaise(target, stored)
	}
}

// updateBaseline ends an action for the baseline of an account, and returns the one that the action is compared with, or 0.
func (s *Set) updateBaseline(change accountChange, reporter *report.Reporter) (compared int64) {
	current := s.accounts.Get(change.account)
	owner := s.counters.Get(current.counter)
	if owner.getFamily() != action.FamilyDevice || s.context.Purpose != batch.Actions && s.context.Purpose != batch.Snapshot {
		return 0
	}
	stored, limit, limitBefore := s.getBaseline(change.account), s.getLimit(current).ClampToInt64(), change.limitBefore.ClampToInt64()
	if stored.value == 0 {
		// A first limit is believed, and so is one that follows 0, as when a failed card recovers.
		if limit == limitBefore || limitBefore == 0 || limitBefore == math.MaxInt64 {
			return 0
		}
		stored.value = limitBefore
	}
	isRaised, isReplaced := limit > max(stored.value, limitBefore), owner.changeIndex != 0 && s.counterChanges[owner.changeIndex-1].hadOtherUID
	mayHaveBeenIdle := current.used.IsZero() || change.usedBefore.IsZero() ||
		isRaised && s.hasOnlySnapshotHolders(current.counter, current.counter, s.getResource(change.account))
	isFirstRaise, countsDevices := isRaised && stored.raise.Before == 0, s.countsDevices(change.account, limit)
	if mayHaveBeenIdle || isReplaced || isFirstRaise && (countsDevices || !change.repricedAmount.IsZero()) {
		if !mayHaveBeenIdle && !countsDevices && s.context.Settings.Has(feature.UncertainVerdicts) {
			s.recordUnconfirmedRaise(change, cmp.Or(stored.raise.Before, stored.value), limit, reporter)
		}
		s.baselines.RemoveKey(s.encodeResourceKey(change.account))
		return 0
	}
	compared = stored.value
	if isRaised {
		if stored.raise.Before == 0 {
			stored.raise.Before = stored.value
		}
		stored.raise.After, stored.raise.Version, stored.raise.Actor = limit, reporter.GetCurrentStamp(), reporter.GetAction().Actor
	}
	if limit <= stored.raise.Before && stored.raise.Before > 0 {
		stored = baseline{value: stored.raise.Before}
	} else if current.used.Exceeds(uint128.New(stored.value)) {
		stored.value = max(stored.value, limit)
	}
	if stored.value == limit && stored.raise.Before == 0 {
		s.baselines.RemoveKey(s.encodeResourceKey(change.account))
	} else {
		s.putBaseline(change.account, stored)
	}
	return compared
}

// countsDevices reports whether limit is a number of whole devices, and so not the size of one with frozen charges.
func (s *Set) countsDevices(target handle, limit int64) bool {
	if limit%action.WholeFraction != 0 {
		return false
	}
	unit, _ := s.getDefinition(s.accounts.Get(target).counter).Units.Get(s.getResource(target))
	return unit == action.UnitMicro
}

// markRepricedAccounts sets accountChange.repricedAmount for a holder that the action has changed from one record to another.
func (s *Set) markRepricedAccounts(beforeRecord, afterRecord handle) {
	before, after := s.readHolder(beforeRecord, &s.related), s.readHolder(afterRecord, &s.subject)
	for _, charge := range after.charges {
		for _, charged := range charge.Amounts {
			former := before.getAmount(&charge, charged.Name)
			if charge.Family != action.FamilyDevice || former == 0 || charged.Value <= former {
				continue
			}
			for target := s.findCounter(charge.Family, charge.Counter); target != 0; target = s.counters.Get(target).parent {
				if each := s.accounts.Find(s.encodeAccountKey(target, charged.Name)); each != 0 {
					s.touchAccount(each).noteRepricing(former, charged.Value, s.getLimit(s.accounts.Get(each)))
				}
			}
		}
	}
}

// noteRepricing allows 1% for the rounding of a source.
func (c *accountChange) noteRepricing(before, after int64, limit uint128.Value) {
	scaled := uint128.Scale(before, uint64(limit.ClampToInt64()), uint64(max(c.limitBefore.ClampToInt64(), 1))).ClampToInt64()
	if max(scaled-after, after-scaled) <= scaled/100 {
		c.repricedAmount = c.repricedAmount.Add(uint128.New(after - before))
	}
}

// findFormerRecord returns the record that a live holder had before the action, or 0.
func (s *Set) findFormerRecord(record handle) handle {
	return s.holderChanges.Touch(s.holders.GetKey(record), holderChange{before: record, isExisting: true}).before
}

// getFormerParent returns the parent that a counter had before the action, or 0.
func (s *Set) getFormerParent(target handle) handle {
	child := s.counters.Get(target)
	if child.changeIndex != 0 {
		return s.counterChanges[child.changeIndex-1].parentBefore
	}
	return child.parent
}

// hadCharge reports whether, before the action, a live holder charged resource on device or on one of its descendants.
func (s *Set) hadCharge(record, device handle, resource string) bool {
	for _, charge := range s.readHolder(s.findFormerRecord(record), &s.related).charges {
		if charged, _ := charge.Amounts.Get(resource); charged == 0 {
			continue
		}
		for target := s.findCounter(charge.Family, charge.Counter); target != 0; target = s.getFormerParent(target) {
			if target == device {
				return true
			}
		}
	}
	return false
}

// hasOnlySnapshotHolders reports whether the action is a snapshot that has added to device every holder of resource on target
// and its descendants. target is device or a descendant. The device may then have been idle in between.
func (s *Set) hasOnlySnapshotHolders(device, target handle, resource string) bool {
	if s.context.Purpose != batch.Snapshot {
		return false
	}
	key := action.Charge{Family: action.FamilyDevice, Counter: s.getName(target)}
	for record := range s.holderLinks.All(s.counters.Get(target).holders) {
		if s.readHolderOf(target, record, &s.subject).getAmount(&key, resource) > 0 && s.hadCharge(record, device, resource) {
			return false
		}
	}
	for child := range s.childLinks.All(s.counters.Get(target).children) {
		if !s.counters.Get(child).isDetached && !s.hasOnlySnapshotHolders(device, child, resource) {
			return false
		}
	}
	return true
}

func (v *accountView) IsAboveBaseline() bool {
	return v.baselineBefore > 0 && v.used.Exceeds(uint128.New(v.baselineBefore)) && (v.IsRaised() || v.limit != v.limitBefore)
}

func (v *accountView) IsBaselineClamped() bool {
	compared := v.baselineBefore
	if !v.IsAboveBaseline() {
		compared = v.getDescribedRaise().Before
	}
	return amount.IsConvertedClamp(compared) && v.set.context.Settings.Has(feature.UncertainClampedLimits)
}

func (v *accountView) IsInflated() bool { return v.exceedsRaise() || v.exceedsUnconfirmedRaise() }

func (v *accountView) exceedsRaise() bool {
	before := uint128.New(v.set.getBaseline(v.account).raise.Before)
	return !before.IsZero() && v.used.Exceeds(before)
}

func (v *accountView) FormatFormerLimit() string {
	if before := v.getDescribedRaise().Before; before > 0 {
		return v.formatAmount(uint128.New(before))
	}
	return ""
}

func (v *accountView) describeRaise(evidence *api.Evidence) {
	if raise := v.getDescribedRaise(); raise.Before > 0 {
		raise.Version, raise.Actor = v.set.context.GetVersion(raise.Version), strings.Clone(raise.Actor)
		evidence.Republishes = append(evidence.Republishes, raise)
	}
}
