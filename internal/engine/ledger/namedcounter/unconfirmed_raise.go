package namedcounter

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// unconfirmedRaise is a record of Set.unconfirmedRaises: a raise under live charges that became the baseline because it came
// with a new UID or with repriced charges. Either the hardware is larger, or the limit is inflated.
type unconfirmedRaise struct {
	// Before is 0 if there is no record. Version is a stamp.
	api.Republish
	// repricedAmount is the part of the use that stands for no hardware if the limit is inflated, because it only followed the limit.
	repricedAmount int64
}

func decodeUnconfirmedRaise(value string) (unconfirmedRaise, error) {
	r := records.NewReader(value)
	raise := api.Republish{Effect: api.EffectLimitRaised, Before: r.ReadInteger(), After: r.ReadInteger(), Version: r.ReadStamp(), Actor: r.ReadString()}
	return unconfirmedRaise{raise, r.ReadInteger()}, r.Finish()
}

func (s *Set) restoreUnconfirmedRaise(key, value string) error {
	s.unconfirmedRaises.Add(key, value)
	_, err := decodeUnconfirmedRaise(value)
	return err
}

func (s *Set) getUnconfirmedRaise(target handle) (stored unconfirmedRaise) {
	if s.unconfirmedRaises.Len() == 0 {
		return stored
	}
	if record := s.unconfirmedRaises.Find(s.encodeResourceKey(target)); record != 0 {
		stored, _ = decodeUnconfirmedRaise(s.unconfirmedRaises.GetValue(record))
	}
	return stored
}

func (s *Set) putUnconfirmedRaise(target handle, stored unconfirmedRaise) {
	s.value.Reset().WriteInteger(stored.Before).WriteInteger(stored.After).WriteInteger(stored.Version).WriteStrings(stored.Actor).WriteInteger(stored.repricedAmount)
	s.unconfirmedRaises.Put(s.encodeResourceKey(target), s.value.String())
}

// recordUnconfirmedRaise follows an action that has moved the baseline of an account in use from before to its limit.
func (s *Set) recordUnconfirmedRaise(change accountChange, before, limit int64, reporter *report.Reporter) {
	stored := s.getUnconfirmedRaise(change.account)
	if stored.Before == 0 || before < stored.Before {
		stored.Before = before
	}
	stored.After, stored.Version, stored.Actor = limit, reporter.GetCurrentStamp(), reporter.GetAction().Actor
	stored.repricedAmount = change.repricedAmount.Add(uint128.New(stored.repricedAmount)).ClampToInt64()
	s.putUnconfirmedRaise(change.account, stored)
}

// updateUnconfirmedRaise ends an action for the unconfirmed raise of an account, if it has one.
func (s *Set) updateUnconfirmedRaise(change accountChange) {
	stored, current := s.getUnconfirmedRaise(change.account), s.accounts.Get(change.account)
	if stored.Before == 0 {
		return
	}
	limit := s.getLimit(current).ClampToInt64()
	if current.used.IsZero() || limit <= stored.Before || s.hasOnlySnapshotHolders(current.counter, current.counter, s.getResource(change.account)) {
		s.unconfirmedRaises.RemoveKey(s.encodeResourceKey(change.account))
		return
	}
	// Even if every remaining charge was repriced, no more than this part of it followed the limit.
	if bound := uint128.Scale(current.used.ClampToInt64(), uint64(limit-stored.Before), uint64(limit)).ClampToInt64() + 1; bound < stored.repricedAmount {
		stored.repricedAmount = bound
		s.putUnconfirmedRaise(change.account, stored)
	}
}

func (v *accountView) exceedsUnconfirmedRaise() bool {
	stored := v.set.getUnconfirmedRaise(v.account)
	return stored.Before > 0 && v.used.Exceeds(uint128.New(stored.Before).Add(uint128.New(stored.repricedAmount)))
}

func (v *accountView) IsRaiseUnconfirmed() bool {
	return v.exceedsUnconfirmedRaise() && !v.exceedsRaise()
}

// getDescribedRaise returns the raise that evidence shows. Its Before is 0 if there is none.
func (v *accountView) getDescribedRaise() api.Republish {
	if raise := v.set.getBaseline(v.account).raise; raise.Before > 0 && !v.IsRaiseUnconfirmed() {
		return raise
	}
	return v.set.getUnconfirmedRaise(v.account).Republish
}
