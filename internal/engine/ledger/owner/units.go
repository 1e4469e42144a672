package owner

import (
	"math"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// SumByUnit implements counter.Source. The charges of a node or a pool are in its own units.
func (*counters) SumByUnit(counter.Scope, string) amount.UnitSums { return amount.UnitSums{} }

// findUnitChanges returns, by counter name, the changes of unit in body that change the meaning of an amount.
//
// A source can also start to state a unit, or correct one, only for display. So a limit that keeps its value rules a
// change out, and a counter without a former unit needs a limit that changes.
func (p *pool) findUnitChanges(body *action.PutPool) amount.UnitChanges {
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
	changes := amount.UnitChanges{}
	for _, unit := range body.Units {
		before, hadUnit := p.units.Get(unit.Key)
		change := amount.UnitChange{Before: amount.GetDivisor(before), After: amount.GetDivisor(unit.Value)}
		if isChanged, isCompared := isLimitChanged[unit.Key]; change.Before != change.After && (isChanged || hadUnit && !isCompared) {
			changes[unit.Key] = change
		}
	}
	return changes
}

// convertUnits keeps the meaning of the frozen charges, shares and baselines of the counters whose unit body changes.
func (w *Worker) convertUnits(poolIndex uint32, body *action.PutPool) {
	target := &w.pools[poolIndex]
	changes := target.findUnitChanges(body)
	if len(changes) == 0 || !w.context.Settings.Has(feature.UnitConversion) {
		return
	}
	w.counterUpdater.ConvertCounters(getPoolScope(poolIndex), &target.counters, changes)
	for index, current := range target.devices.All() {
		w.counterUpdater.ConvertCounters(getDeviceScope(poolIndex, index), current.getCounters(), changes)
		for slot := range target.iterateEntries(current) {
			if _, before := w.getShare(poolIndex, slot); target.entries.Get(slot).state == entryShare {
				_, stated := w.getEntry(poolIndex, slot).GetHolder(slot)
				after := convertShare(before, stated, changes)
				w.counterUpdater.ConvertCharges(current.getCounters(), before, after)
				w.setConvertedShare(target, slot, after)
			}
		}
		renames := target.capacityRenames.GetMap()[index]
		w.removeCapacityRenames(target, index)
		for _, rename := range renames {
			rename.From.Value, rename.To.Value = changes[rename.From.Name].ConvertAmount(rename.From.Value), changes[rename.To.Name].ConvertAmount(rename.To.Value)
			w.addCapacityRename(target, index, rename)
		}
		republishes := slices.Clone(w.removeRepublishes(poolIndex, index))
		for position := range republishes {
			republishes[position].convertUnit(changes)
		}
		w.setCost(&current.consumes, changes.ConvertPacked(current.consumes.get()))
		frozen := changes.ConvertPacked(current.frozen.get())
		w.counterUpdater.ConvertCharges(&target.counters, current.frozen.get(), frozen)
		w.setCost(&current.frozen, frozen)
		w.setRepublishes(poolIndex, index, republishes)
	}
}

// convertShare returns charged in the new units. An amount that was clamped in thousandths regains its stated value in whole units.
func convertShare(charged, stated amount.Packed, changes amount.UnitChanges) amount.Packed {
	toWholeUnits := amount.UnitChange{Before: amount.GetDivisor(action.UnitMilli), After: 1}
	amounts, statedAmounts := charged.Unpack(), stated.Unpack()
	for index, current := range amounts {
		amounts[index].Value = changes[current.Name].ConvertAmount(current.Value)
		// A value that the source has clamped itself was stated in thousandths.
		if value, _ := statedAmounts.Get(current.Name); changes[current.Name] == toWholeUnits && current.Value == math.MaxInt64 && value < math.MaxInt64 {
			amounts[index].Value = max(value, amounts[index].Value)
		}
	}
	return new(amount.Packer).Pack(amounts)
}

// MergeNodeUnits returns the units of body, plus the former ones of the resources in use for which it has neither a limit nor a unit.
func (s *State) MergeNodeUnits(index uint32, body *action.PutNode) action.Units {
	target, units := &s.nodes[index], slices.Clip(body.Units)
	for _, former := range target.definition.units.Elements() {
		if name := former.Key.String(); amount.GetLimit(body.Capacity, body.Units, name) == (amount.Limit{}) && !target.counters.GetUsed(name).IsZero() {
			units = append(units, action.Label{Key: strings.Clone(name), Value: strings.Clone(former.Value.String())})
		}
	}
	if len(units) > len(body.Units) {
		slices.SortFunc(units, func(a, b action.Label) int { return strings.Compare(a.Key, b.Key) })
	}
	return units
}

// findNodeUnitChanges returns the changes of unit that body makes to the resources of a node.
func (s *State) findNodeUnitChanges(index uint32, body *action.PutNode) amount.UnitChanges {
	stored := &s.nodes[index].definition
	if stored.units.Equal(body.Units) || !s.context.Settings.Has(feature.UnitConversion) {
		return nil
	}
	return amount.FindUnitChanges(stored.listLastLimits(), stored.units.Unpack(), body.Capacity, body.Units)
}

// ListConvertedPods returns the changes of unit that body makes to a node and, if there are any, its pods. Every message must
// have been applied.
func (s *State) ListConvertedPods(index uint32, body *action.PutNode) (changes amount.UnitChanges, pods []store.Handle) {
	if changes = s.findNodeUnitChanges(index, body); len(changes) > 0 {
		pods = s.ListNodePods(index)
	}
	return changes, pods
}

func (r *deviceRepublish) convertUnit(changes amount.UnitChanges) {
	r.Before, r.After = changes[r.counter].ConvertAmount(r.Before), changes[r.counter].ConvertAmount(r.After)
}

// findRenamedUnitChange returns the conversion of an amount that moves from the counter oldName to newName, which body
// publishes. pending is the result of findUnitChanges, which convertUnits applies to the moved amount afterwards.
func (p *pool) findRenamedUnitChange(oldName, newName string, body *action.PutPool, pending amount.UnitChanges) amount.UnitChange {
	before, after := amount.Limit{Value: p.counters.GetPublishedLimit(oldName)}, amount.GetLimit(body.Counters, body.Units, newName)
	before.Unit, _ = p.units.Get(oldName)
	if after.Unit == "" {
		after.Unit, _ = p.units.Get(newName)
	}
	change := amount.FindUnitChange(before, after)
	if later, found := pending[newName]; found {
		return amount.UnitChange{Before: change.Before * later.After, After: change.After * later.Before}
	}
	return change
}
