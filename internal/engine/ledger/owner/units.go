package owner

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// unitDivisors has the number of each fractional unit that makes one count or byte.
var unitDivisors = map[string]int64{action.UnitMilli: 1e3, action.UnitMilliBytes: 1e3, action.UnitMicro: 1e6}

// unitChange has the divisors of a counter's unit before and after a put_pool.
type unitChange struct{ before, after int64 }

// convertAmount rounds up, so that no charge disappears.
func (c unitChange) convertAmount(value int64) int64 {
	if c.after > c.before {
		return uint128.Scale(value, uint64(c.after), uint64(c.before)).ClampToInt64()
	}
	divisor := c.before / c.after
	return value/divisor + min(value%divisor, 1)
}

// findUnitChanges returns, by counter name, the changes of unit in body that change the meaning of an amount.
//
// A source can also start to state a unit, or correct one, only for display. So a limit that keeps its value rules a
// change out, and a counter without a former unit needs a limit that changes.
func (p *pool) findUnitChanges(body *action.PutPool) map[string]unitChange {
	isLimitChanged := map[string]bool{}
	compareLimits := func(table *counter.Table, limits action.Amounts) {
		for _, limit := range limits {
			if before := table.GetPublishedLimit(limit.Name); before > 0 {
				isLimitChanged[limit.Name] = isLimitChanged[limit.Name] || before != limit.Value
			}
		}
	}
	compareLimits(&p.counters, body.Counters)
	for offset := range body.Devices {
		if index, found := p.devices.Find(body.Devices[offset].Name); found {
			compareLimits(p.devices.Get(index).getCounters(), body.Devices[offset].Capacity)
		}
	}
	changes := map[string]unitChange{}
	for _, unit := range body.Units {
		before, hadUnit := p.units.Get(unit.Key)
		change := unitChange{cmp.Or(unitDivisors[before], 1), cmp.Or(unitDivisors[unit.Value], 1)}
		if isChanged, isCompared := isLimitChanged[unit.Key]; change.before != change.after && (isChanged || hadUnit && !isCompared) {
			changes[unit.Key] = change
		}
	}
	return changes
}

// convertUnits keeps the meaning of the frozen charges, shares and baselines of the counters whose unit body changes.
func (w *Worker) convertUnits(poolIndex uint32, body *action.PutPool) {
	target := &w.pools[poolIndex]
	changes := target.findUnitChanges(body)
	if len(changes) == 0 || w.context.Settings.IsLegacy() {
		return
	}
	convertAmounts := func(packed amount.Packed) amount.Packed {
		amounts := packed.Unpack()
		for index := range amounts {
			if change, found := changes[amounts[index].Name]; found {
				amounts[index].Value = change.convertAmount(amounts[index].Value)
			}
		}
		return new(amount.Packer).Pack(amounts)
	}
	for name, change := range changes {
		w.counterUpdater.ConvertCounter(getPoolScope(poolIndex), &target.counters, name, change.convertAmount)
	}
	for index, current := range target.devices.All() {
		for name := range current.getCounters().IterateNames() {
			if change, found := changes[name]; found {
				w.counterUpdater.ConvertCounter(getDeviceScope(poolIndex, index), current.getCounters(), name, change.convertAmount)
			}
		}
		for slot := range target.iterateEntries(current) {
			if _, before := w.getShare(poolIndex, slot); target.entries.Get(slot).state == entryShare {
				after := convertAmounts(before)
				w.counterUpdater.ConvertCharges(current.getCounters(), before, after)
				w.setConvertedShare(target, slot, after)
			}
		}
		republishes := slices.Clone(w.removeRepublishes(poolIndex, index))
		for position := range republishes {
			republish := &republishes[position]
			if change, found := changes[republish.counter]; found {
				republish.Before = change.convertAmount(republish.Before)
				republish.After = change.convertAmount(republish.After)
			}
		}
		w.setCost(&current.consumes, convertAmounts(current.consumes.get()))
		frozen := convertAmounts(current.frozen.get())
		w.counterUpdater.ConvertCharges(&target.counters, current.frozen.get(), frozen)
		w.setCost(&current.frozen, frozen)
		w.setRepublishes(poolIndex, index, republishes)
	}
}

// haveEqualScales reports whether an amount of the counter oldName means the same for newName, which body publishes.
func (p *pool) haveEqualScales(oldName, newName string, body *action.PutPool) bool {
	oldUnit, _ := p.units.Get(oldName)
	newUnit, isStated := body.Units.Get(newName)
	if !isStated {
		newUnit, _ = p.units.Get(newName)
	}
	return unitDivisors[oldUnit] == unitDivisors[newUnit]
}
