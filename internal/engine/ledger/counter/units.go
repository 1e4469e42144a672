package counter

import (
	"math"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// ConvertCounters changes the units of the limits and baselines of a scope, and of what the action has done to them so far.
// The conversion of each holder's charges must follow. Neither counts as something that the action did to a counter.
func (u *Updater) ConvertCounters(scope Scope, table *Table, changes amount.UnitChanges) {
	if table.Len() == 0 {
		return
	}
	// Each charge is rounded by itself, so the new use is not the converted one.
	used, usedAfter := map[string]uint128.Value{}, map[string]uint128.Value{}
	for holder, amounts := range u.Source.IterateHolders(scope) {
		// A pod that the current action has bound is not converted.
		if !scope.IsInPool() && holder.Stamp == u.Reporter.GetCurrentStamp() {
			continue
		}
		for name, value := range amounts.All() {
			used[name] = used[name].Add(uint128.New(value))
			usedAfter[name] = usedAfter[name].Add(uint128.New(changes[name].ConvertAmount(value)))
		}
	}
	for index, converted := range table.rows.All() {
		name := table.rows.Name(index)
		if unitChange, found := changes[name]; found {
			current := u.touchCounter(scope, index, converted)
			current.convertUnit(unitChange, used[name], usedAfter[name])
			if scope.IsInPool() {
				// RemoveCharges recognizes the holder by its charge too.
				current.raisedBy.Charge = unitChange.ConvertAmount(current.raisedBy.Charge)
			}
			u.convertLimit(converted, unitChange)
			table.rankings.Set(u.Reporter.Heap, nil)
		}
	}
}

// convertUnit follows a counter whose use becomes usedAfter instead of used.
func (c *change) convertUnit(unitChange amount.UnitChange, used, usedAfter uint128.Value) {
	if used.Exceeds(c.usedBefore) {
		c.usedBefore = usedAfter.Subtract(uint128.Min(usedAfter, unitChange.ConvertTotal(used.Subtract(c.usedBefore))))
	} else {
		c.usedBefore = usedAfter.Add(unitChange.ConvertTotal(c.usedBefore.Subtract(used)))
	}
	c.limitBefore = unitChange.ConvertTotal(c.limitBefore)
}

func (u *Updater) convertLimit(converted *counter, unitChange amount.UnitChange) {
	// The true value of a clamped limit is unknown, so the next published one replaces it.
	if converted.limit < math.MaxInt64 {
		converted.limit = unitChange.ConvertAmount(converted.limit)
	}
	u.convertBaseline(converted, unitChange)
	converted.cachedLimit = 0
	if converted.raise.Get() != nil {
		raise := *converted.raise.Get()
		raise.Before = unitChange.ConvertAmount(raise.Before)
		raise.After = unitChange.ConvertAmount(raise.After)
		converted.raise.Set(u.Reporter.Heap, &raise)
	}
}

func (u *Updater) convertBaseline(converted *counter, unitChange amount.UnitChange) {
	before := converted.baseline
	switch {
	case before == math.MaxInt64 && unitChange.After < unitChange.Before && u.Reporter.Settings.Has(feature.UncertainClampedLimits):
		// It was published clamped, so this is only a lower bound.
		converted.baseline = unitChange.ConvertAmount(before)
		converted.limit = min(converted.limit, converted.baseline)
	case before == math.MaxInt64: // The next limit replaces it.
		converted.baseline, converted.hasBaseline = 0, false
	case before < 0:
		if restored := (amount.UnitChange{Before: 1, After: unitChange.After}).ConvertAmount(-before); restored < math.MaxInt64 {
			converted.baseline = restored
			if converted.limit == math.MaxInt64 {
				converted.limit = restored // Otherwise no published limit would count as a raise.
			}
		}
	default:
		converted.baseline = unitChange.ConvertAmount(before)
		if converted.baseline == math.MaxInt64 && u.Reporter.Settings.Has(feature.ClampedBaselines) {
			converted.baseline = -amount.UnitChange{Before: unitChange.Before, After: 1}.ConvertAmount(before)
		}
	}
}

// ConvertCharges replaces the amounts of one holder by the same ones in the new units of their counters.
func (u *Updater) ConvertCharges(table *Table, before, after amount.Packed) {
	amountsBefore := before.Unpack()
	for name, value := range after.All() {
		if valueBefore, _ := amountsBefore.Get(name); value != valueBefore {
			index, _ := table.rows.Find(name)
			converted := table.rows.Get(index)
			converted.used = converted.used.Add(uint128.New(value)).Subtract(uint128.New(valueBefore))
		}
	}
}

// NoteConversion follows the replacement of one holder's amounts by the same ones in new units, which raises no counter.
func (u *Updater) NoteConversion(scope Scope, table *Table, before, after amount.Packed) {
	amountsBefore := before.Unpack()
	for name, value := range after.All() {
		if valueBefore, _ := amountsBefore.Get(name); value != valueBefore {
			index, _ := table.rows.Find(name)
			current := u.touchCounter(scope, index, table.rows.Get(index))
			current.convertedFrom = current.convertedFrom.Add(uint128.New(valueBefore))
			current.convertedTo = current.convertedTo.Add(uint128.New(value))
		}
	}
}
