package counter

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// Rename pairs a counter that a republish no longer lists with the new counter that replaces it. Both limits are positive.
type Rename struct{ From, To action.Amount }

// ScaleAmount returns the amount of To that is the same fraction of its limit as value is of the limit of From, rounded down.
func (r Rename) ScaleAmount(value int64) int64 {
	return uint128.Scale(value, uint64(r.To.Value), uint64(r.From.Value)).ClampToInt64()
}

func compareLimits(a, b action.Amount) int {
	return cmp.Or(cmp.Compare(a.Value, b.Value), cmp.Compare(a.Name, b.Name))
}

// FindRenames returns the renames that PublishLimits of limits would make. It pairs counters with equal limits first.
// If every name is replaced and equally many then remain on both sides, it pairs those in the order of their limits.
// A name for which isReturning is true counts as kept.
func (t *Table) FindRenames(limits action.Amounts, isReturning func(name string) bool) []Rename {
	var dropped, withdrawn, added []action.Amount
	keepsName := false
	for _, limit := range limits {
		if index, found := t.rows.Find(limit.Name); found && t.rows.Get(index).isListed || isReturning(limit.Name) {
			keepsName = true
		} else if limit.Value > 0 {
			added = append(added, limit)
		}
	}
	if len(added) == 0 {
		return nil
	}
	for index, current := range t.rows.All() {
		former := action.Amount{Name: t.rows.Name(index), Value: current.limit}
		switch _, found := limits.Get(former.Name); {
		case found || current.limit == 0:
		case current.isListed:
			dropped = append(dropped, former)
		case !current.used.IsZero():
			withdrawn = append(withdrawn, former)
		}
	}
	if len(dropped) == 0 && !keepsName {
		dropped = withdrawn // an earlier republish has listed no capacity
	}
	return pairLimits(dropped, added, !keepsName)
}

// pairLimits pairs equal limits. If pairsUnequal is set and equally many remain on both sides, it pairs those in order.
func pairLimits(dropped, added []action.Amount, pairsUnequal bool) (renames []Rename) {
	var unpairedDropped, unpairedAdded []action.Amount
	slices.SortFunc(dropped, compareLimits)
	slices.SortFunc(added, compareLimits)
	for len(dropped)+len(added) > 0 {
		switch {
		case len(added) == 0 || len(dropped) > 0 && dropped[0].Value < added[0].Value:
			unpairedDropped, dropped = append(unpairedDropped, dropped[0]), dropped[1:]
		case len(dropped) == 0 || added[0].Value < dropped[0].Value:
			unpairedAdded, added = append(unpairedAdded, added[0]), added[1:]
		default:
			renames = append(renames, Rename{dropped[0], added[0]})
			dropped, added = dropped[1:], added[1:]
		}
	}
	if pairsUnequal && len(unpairedDropped) == len(unpairedAdded) {
		for index := range unpairedDropped {
			renames = append(renames, Rename{unpairedDropped[index], unpairedAdded[index]})
		}
	}
	return renames
}

// InheritRaise keeps a rename from making a raised limit the baseline. It must follow PublishLimits.
func (u *Updater) InheritRaise(table *Table, rename Rename) {
	source, _ := table.rows.Find(rename.From.Name)
	destination, _ := table.rows.Find(rename.To.Name)
	if table.rows.Get(source).raise.Get() == nil {
		return
	}
	raise, renamed := *table.rows.Get(source).raise.Get(), table.rows.Get(destination)
	raise.Before, raise.After = rename.ScaleAmount(raise.Before), rename.ScaleAmount(raise.After)
	renamed.baseline, renamed.hasBaseline = raise.Before, true
	renamed.raise.Set(u.Reporter.Heap, &raise)
}
