package owner

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// counterRenames maps the former name of a pool counter to its new one, or to "" if that is ambiguous.
type counterRenames map[string]string

func (r counterRenames) addRename(oldName, newName string) {
	if other, found := r[oldName]; found && other != newName {
		newName = ""
	}
	r[oldName] = newName
}

// renameCost returns cost under the new names. Of two amounts that get one name, the larger stands.
func (r counterRenames) renameCost(cost amount.Packed) amount.Packed {
	values := map[string]int64{}
	for name, value := range cost.All() {
		name = cmp.Or(r[name], name)
		values[name] = max(values[name], value)
	}
	return new(amount.Packer).Pack(action.NewAmounts(values))
}

// selectCost returns the amounts of cost that are renamed.
func (r counterRenames) selectCost(cost amount.Packed) (selected action.Amounts) {
	for name, value := range cost.All() {
		if r[name] != "" {
			selected = append(selected, action.Amount{Name: name, Value: value})
		}
	}
	return selected
}

// renamePoolCounters moves the costs and frozen charges of a pool's devices to the counters that body renames. Otherwise the
// charge of a dropped or repriced device would stay under a name that no allocation is compared with.
func (w *Worker) renamePoolCounters(poolIndex uint32, body *action.PutPool) {
	target := &w.pools[poolIndex]
	if !w.context.Settings.Has(feature.CounterRenames) {
		return
	}
	w.updatePendingRenames(target, body)
	if renamesByDevice := target.findRenames(body); len(renamesByDevice) > 0 {
		poolRenames := mergeRenames(renamesByDevice, target.collectUsedNames())
		w.renameCosts(poolIndex, body, rules.DirectRename, func(index uint32) counterRenames {
			if renames := renamesByDevice[target.devices.Name(index)]; len(renames) > 0 {
				return renames
			}
			return poolRenames
		})
		for oldName := range poolRenames {
			w.setPendingRename(target, oldName, pendingRename{})
		}
	}
	w.finishPendingRenames(poolIndex, body)
}

// collectUsedNames returns the counters that a listed or held device consumes.
func (p *pool) collectUsedNames() map[string]bool {
	isUsed := map[string]bool{}
	for _, current := range p.devices.All() {
		for _, cost := range []amount.Packed{current.consumes.get(), current.frozen.get()} {
			for name := range cost.All() {
				isUsed[name] = isUsed[name] || current.isAvailable()
			}
		}
	}
	return isUsed
}

// mergeRenames removes the renames to a used name from renamesByDevice, and returns the union of the others.
func mergeRenames(renamesByDevice map[string]counterRenames, isUsed map[string]bool) counterRenames {
	poolRenames := counterRenames{}
	for _, renames := range renamesByDevice {
		maps.DeleteFunc(renames, func(_, newName string) bool { return isUsed[newName] })
		for oldName, newName := range renames {
			poolRenames.addRename(oldName, newName)
		}
	}
	return poolRenames
}

// renameCosts applies to the cost and the frozen charge of each device the result of getRenames for its index.
func (w *Worker) renameCosts(poolIndex uint32, body *action.PutPool, inference rules.RenameInference, getRenames func(index uint32) counterRenames) {
	target := &w.pools[poolIndex]
	var indexes []uint32
	for index := range target.devices.All() {
		indexes = append(indexes, index)
	}
	pendingChanges, listing := target.findUnitChanges(body), newDeviceListing(body)
	// The evidence depends on the order of the charges, and a checkpoint does not keep the indexes.
	slices.SortFunc(indexes, func(a, b uint32) int { return strings.Compare(target.devices.Name(a), target.devices.Name(b)) })
	for _, index := range indexes {
		current, renames := target.devices.Get(index), getRenames(index)
		changes := amount.UnitChanges{}
		for _, cost := range slices.Concat(renames.selectCost(current.consumes.get()), renames.selectCost(current.frozen.get())) {
			changes[cost.Name] = target.findRenamedUnitChange(cost.Name, renames[cost.Name], body, pendingChanges)
		}
		if len(changes) > 0 {
			w.setConsumes(target, current, renames.renameCost(changes.ConvertPacked(current.consumes.get())))
			if len(renames.selectCost(current.frozen.get())) > 0 {
				w.markInheritedCharge(target, index, listing, inference)
			}
			w.moveFrozenCharge(poolIndex, index, renames, changes)
		}
	}
}

func (w *Worker) moveFrozenCharge(poolIndex, deviceIndex uint32, renames counterRenames, changes amount.UnitChanges) {
	target, scope := &w.pools[poolIndex], getPoolScope(poolIndex)
	held := target.devices.Get(deviceIndex)
	selected := renames.selectCost(held.frozen.get())
	if len(selected) == 0 {
		return
	}
	republishes := slices.Clone(w.removeRepublishes(poolIndex, deviceIndex))
	for position := range republishes {
		republishes[position].convertUnit(changes)
		republishes[position].counter = strings.Clone(cmp.Or(renames[republishes[position].counter], republishes[position].counter))
	}
	for _, cost := range selected {
		w.counterUpdater.PrepareRename(scope, &target.counters, cost.Name, renames[cost.Name], changes[cost.Name])
	}
	moved := new(amount.Packer).Pack(selected)
	w.counterUpdater.RemoveCharges(scope, &target.counters, 0, moved, held.getHolder(deviceIndex))
	w.counterUpdater.AddCharges(scope, &target.counters, 0, renames.renameCost(changes.ConvertPacked(moved)), held.getHolder(deviceIndex))
	w.setCost(&held.frozen, renames.renameCost(changes.ConvertPacked(held.frozen.get())))
	w.setRepublishes(poolIndex, deviceIndex, republishes)
}

func indexNames(names []string) (isNamed map[string]bool) {
	for _, name := range names {
		store.Put(&isNamed, name, true)
	}
	return isNamed
}

// findRenames is findReplacements for the counters that are not listed after body.
func (p *pool) findRenames(body *action.PutPool) map[string]counterRenames {
	isDropped := indexNames(body.DroppedCounters)
	return p.findReplacements(body, func(name string) bool {
		_, isListed := body.Counters.Get(name)
		return !isListed && (!body.Partial || body.Provisional || isDropped[name] || p.counters.IsChargedUnlisted(name))
	})
}

// findReplacements returns, by device name, the selected counters that body replaces in the cost of a listed or held device, or in a former cost.
func (p *pool) findReplacements(body *action.PutPool, isSelected func(name string) bool) (renamesByDevice map[string]counterRenames) {
	for offset := range body.Devices {
		definition, index, found := &body.Devices[offset], uint32(offset), true
		if !p.devices.IsAt(index, definition.Name) {
			index, found = p.devices.Find(definition.Name)
		}
		cost, isAvailable := p.formerCosts.GetMap()[definition.Name], found && p.devices.Get(index).isAvailable()
		if isAvailable {
			cost = p.devices.Get(index).consumes.get()
		}
		var oldNames []string
		for name := range cost.All() {
			if _, isKept := definition.Consumes.Get(name); !isKept && isSelected(name) {
				oldNames = append(oldNames, strings.Clone(name))
			}
		}
		if renames := matchCounterNames(oldNames, definition.Consumes); len(renames) > 0 {
			store.Put(&renamesByDevice, definition.Name, renames)
		}
	}
	return renamesByDevice
}

// matchCounterNames pairs each of oldNames with the one name in consumes that replaces, removes or adds its first path segment.
func matchCounterNames(oldNames []string, consumes action.Amounts) counterRenames {
	if len(oldNames) == 0 {
		return nil
	}
	renames, namesBySuffix := counterRenames{}, counterRenames{}
	for _, cost := range consumes {
		if _, suffix, _ := strings.Cut(cost.Name, "/"); suffix != "" {
			namesBySuffix.addRename(suffix, cost.Name)
		}
	}
	for _, oldName := range oldNames {
		_, suffix, _ := strings.Cut(oldName, "/")
		newName := cmp.Or(namesBySuffix[oldName], namesBySuffix[suffix])
		if _, isConsumed := consumes.Get(suffix); isConsumed {
			newName = suffix
		}
		if newName != "" {
			renames[oldName] = newName
		}
	}
	return renames
}
