package owner

import (
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
)

// millibytesPerByte is the factor of the one change of unit that is more than a change of display.
const millibytesPerByte = 1000

// convertUnits keeps the meaning of the frozen charges and baselines of the counters that a put_pool changes from bytes to
// millibytes, as a source does when it starts to state exact amounts. units are the pool's units after it.
func (w *Worker) convertUnits(poolIndex uint32, units action.Units) {
	target, scope := &w.pools[poolIndex], getPoolScope(poolIndex)
	converted := map[string]bool{}
	for _, unit := range units {
		if before, _ := target.units.Get(unit.Key); before == action.UnitBytes && unit.Value == action.UnitMilliBytes {
			converted[unit.Key] = true
		}
	}
	if len(converted) == 0 {
		return
	}
	convertValue := func(value int64) int64 { return min(value, math.MaxInt64/millibytesPerByte) * millibytesPerByte }
	convertCost := func(cost amount.Packed) amount.Packed {
		amounts := cost.Unpack()
		for index := range amounts {
			if converted[amounts[index].Name] {
				amounts[index].Value = convertValue(amounts[index].Value)
			}
		}
		return new(amount.Packer).Pack(amounts)
	}
	for name := range converted {
		w.counterUpdater.ConvertCounter(scope, &target.counters, name, convertValue)
	}
	for index, current := range target.devices.All() {
		// The amounts of shares are the source's own, so it restates them.
		for name := range current.getCounters().IterateNames() {
			if converted[name] {
				w.counterUpdater.ConvertCounter(getDeviceScope(poolIndex, index), current.getCounters(), name, convertValue)
			}
		}
		republishes := slices.Clone(w.removeRepublishes(poolIndex, index))
		for position := range republishes {
			if republish := &republishes[position]; converted[republish.counter] {
				republish.Before = convertValue(republish.Before)
				republish.After = convertValue(republish.After)
			}
		}
		w.setCost(&current.consumes, convertCost(current.consumes.get()))
		frozen := convertCost(current.frozen.get())
		w.counterUpdater.ConvertCharges(scope, &target.counters, current.frozen.get(), frozen)
		w.setCost(&current.frozen, frozen)
		w.setRepublishes(poolIndex, index, republishes)
	}
}
