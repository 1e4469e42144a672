package counter

import (
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// raisesSuccessorUse reports whether the action has raised the use of a replaced node, apart from that of its stale holders,
// above its limit. The whole use can have fallen, because the same action can remove stale holders.
func (v *view) raisesSuccessorUse() bool {
	if !v.change.removedStaleAmount.Exceeds(v.change.addedStaleAmount) || v.IsReplaced() {
		return false
	}
	useBefore, use := v.change.usedBefore.Add(v.change.addedStaleAmount), v.counter.used.Add(v.change.removedStaleAmount)
	return use.Exceeds(useBefore) && v.sumSuccessorUse().Exceeds(v.getLimit())
}

// sumSuccessorUse returns the use without that of the stale holders.
func (v *view) sumSuccessorUse() (used uint128.Value) {
	for holder, amounts := range v.source.IterateHolders(v.change.scope) {
		if value, _ := amounts.CutThrough(v.getName()); !v.source.IsStale(v.change.scope, holder) {
			used = used.Add(uint128.New(value))
		}
	}
	return used
}

func (v *view) IsExcessStale() bool {
	return v.source.HasPredecessor(v.change.scope) && !v.change.isRechecked && !v.sumSuccessorUse().Exceeds(v.getLimit())
}

func (v *view) HasZeroLimit() bool { return v.getLimit().IsZero() }

// sumStaleCharge adds the charge of holder to total if it is stale.
func (u *Updater) sumStaleCharge(total *uint128.Value, scope Scope, holder Holder) {
	if scope.Kind == rules.NodeCounter && u.Source.IsStale(scope, holder) {
		*total = total.Add(uint128.New(holder.Charge))
	}
}

func (v *view) IsSuccessorOverInSnapshot() bool {
	return v.context.Purpose == batch.Snapshot && v.change.isCharged && v.raisesSuccessorUse()
}

func (v *view) IsFirstLimit() bool {
	return v.change.isRepublished && v.change.limitBefore == uint128.Max
}

func (v *view) IsRaiseUnconfirmed() bool { return false }

// MayRestateQuota is false, because only a named counter replaces a put_quota.
func (*view) MayRestateQuota() bool { return false }

// IsExcessUnconfirmed is false, because only the holders of named counters have a source.
func (*view) IsExcessUnconfirmed() bool { return false }
