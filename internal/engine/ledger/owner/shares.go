package owner

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/tenant"
)

// convertedShareBytes is the size of an element of pool.convertedShares besides its amounts.
const convertedShareBytes = 48

// capacityRenameBytes is the size of one rename in pool.capacityRenames besides its names.
const capacityRenameBytes = 80

// getShare returns the entry at slot as a holder of its device's counters, with the amounts that it charges as a share.
func (s *State) getShare(poolIndex, slot uint32) (counter.Holder, amount.Packed) {
	share, amounts := s.getEntry(poolIndex, slot).GetHolder(slot)
	return share, cmp.Or(s.pools[poolIndex].convertedShares.GetMap()[slot], amounts)
}

// GetChargedAmounts returns the amounts of an entry in the present names and units. Every message must have been applied.
func (s *State) GetChargedAmounts(entry tenant.Entry) action.Amounts {
	target, slot := &s.pools[entry.GetPool()], *entry.GetOwnerSlot()
	held := target.entries.Get(slot)
	_, amounts := s.getShare(entry.GetPool(), slot)
	return slices.DeleteFunc(amounts.Unpack(), func(charge action.Amount) bool {
		return held.state == entryShare && target.devices.Get(held.device).getCounters().IsWithdrawn(charge.Name) &&
			(target.isFormerName(held.device, charge.Name) || !s.context.Settings.Has(feature.WithdrawnGrants))
	})
}

// isFormerName reports whether a capacity of a held device has been renamed.
func (p *pool) isFormerName(deviceIndex uint32, name string) bool {
	return slices.ContainsFunc(p.capacityRenames.GetMap()[deviceIndex], func(rename counter.Rename) bool { return rename.From.Name == name })
}

// setConvertedShare sets an element of pool.convertedShares, or removes it if amounts is empty.
func (w *Worker) setConvertedShare(target *pool, slot uint32, amounts amount.Packed) {
	if before, found := target.convertedShares.GetMap()[slot]; found {
		w.counterUpdater.ByteDelta -= int64(convertedShareBytes + len(before))
		target.convertedShares.Delete(w.context.Heap, slot)
	}
	if amounts != "" {
		w.counterUpdater.ByteDelta += int64(convertedShareBytes + len(amounts))
		target.convertedShares.Put(w.context.Heap, slot, amount.Packed(strings.Clone(string(amounts))))
	}
}

// resizeEntry gives the entry of previous a record with other amounts. Its hold and its device's frozen charge stay.
func (w *Worker) resizeEntry(previous, ref batch.RecordRef) {
	resized := w.records.GetEntry(ref)
	poolIndex, slot := resized.GetPool(), *w.records.GetEntry(previous).GetOwnerSlot()
	target := w.editPool(poolIndex)
	_, before := w.getShare(poolIndex, slot)
	*resized.GetOwnerSlot() = slot
	var converted amount.Packed
	if _, stated := resized.GetHolder(slot); target.entries.Get(slot).state == entryShare {
		converted = w.followEarlierRenames(poolIndex, target.entries.Get(slot).device, stated)
	}
	target.entries.Get(slot).record = ref
	w.setConvertedShare(target, slot, converted)
	if target.entries.Get(slot).state == entryShare {
		w.rechargeShare(poolIndex, slot, before, 0)
		w.resizedEntries = append(w.resizedEntries, member{poolIndex, slot})
	}
}

// rechargeShare replaces the charges of a share, which were before, by its present amounts.
func (w *Worker) rechargeShare(poolIndex, slot uint32, before amount.Packed, chargeFlags batch.Flags) {
	scope := getDeviceScope(poolIndex, w.pools[poolIndex].entries.Get(slot).device)
	share, amounts := w.getShare(poolIndex, slot)
	flags := w.counterUpdater.Flags
	// The action can remove further charges after this adds some, so the updater must take no shortcut.
	w.counterUpdater.Flags = batch.Compound | chargeFlags
	w.counterUpdater.RemoveCharges(scope, w.GetTable(scope), 0, before, share)
	w.counterUpdater.AddCharges(scope, w.GetTable(scope), 0, amounts, share)
	w.counterUpdater.Flags = flags
}

// publishCapacity publishes the limits of a device. The shares of a renamed capacity keep their fractions of it.
func (w *Worker) publishCapacity(poolIndex, deviceIndex uint32, capacity action.Amounts) {
	target := &w.pools[poolIndex]
	listed := target.devices.Get(deviceIndex)
	table := listed.ensureCounters(w.context.Heap)
	var renames []counter.Rename
	if listed.holdCount > listed.exclusiveCount && w.context.Settings.Has(feature.CounterRenames) {
		renames = table.FindRenames(capacity, func(name string) bool {
			return w.context.Settings.Has(feature.ReturningCapacities) && table.IsWithdrawn(name) && table.IsChargedUnlisted(name) && !target.isFormerName(deviceIndex, name)
		})
	}
	w.counterUpdater.PublishLimits(getDeviceScope(poolIndex, deviceIndex), table, capacity)
	if len(renames) == 0 {
		return
	}
	for _, rename := range renames {
		w.counterUpdater.InheritRaise(table, rename)
	}
	renamesByName := indexRenames(renames)
	w.recordRenames(target, deviceIndex, renamesByName)
	for slot := range target.iterateEntries(listed) {
		if target.entries.Get(slot).state != entryShare {
			continue
		}
		_, before := w.getShare(poolIndex, slot)
		_, stated := w.getEntry(poolIndex, slot).GetHolder(slot)
		w.setConvertedShare(target, slot, renameShare(before, stated, renamesByName))
		w.rechargeShare(poolIndex, slot, before, batch.Unchanged)
	}
}

func indexRenames(renames []counter.Rename) map[string]counter.Rename {
	renamesByName := map[string]counter.Rename{}
	for _, rename := range renames {
		renamesByName[rename.From.Name] = rename
	}
	return renamesByName
}

// renameShare returns what a share charges after renames.
func renameShare(charged, stated amount.Packed, renamesByName map[string]counter.Rename) amount.Packed {
	amounts, statedAmounts := map[string]int64{}, stated.Unpack()
	for name, value := range charged.All() {
		rename, isRenamed := renamesByName[name]
		if isRenamed {
			amounts[rename.To.Name] = max(amounts[rename.To.Name], rename.ScaleAmount(value))
		}
		// A rename is only inferred, and the stated name can return.
		if _, isStated := statedAmounts.Get(name); isStated || !isRenamed {
			amounts[name] = max(amounts[name], value)
		}
	}
	return new(amount.Packer).Pack(action.NewAmounts(amounts))
}

// recordRenames adds to pool.capacityRenames the renames of a device's newest capacity, which also continue the earlier ones.
func (w *Worker) recordRenames(target *pool, deviceIndex uint32, renamesByName map[string]counter.Rename) {
	recorded := slices.Collect(maps.Values(renamesByName))
	for _, earlier := range target.capacityRenames.GetMap()[deviceIndex] {
		if _, isRenamed := renamesByName[earlier.From.Name]; isRenamed || !target.devices.Get(deviceIndex).getCounters().IsChargedUnlisted(earlier.From.Name) {
			continue
		}
		if next, found := renamesByName[earlier.To.Name]; found {
			earlier.To = action.Amount{Name: next.To.Name, Value: next.ScaleAmount(earlier.To.Value)}
		}
		recorded = append(recorded, earlier)
	}
	for index := range recorded {
		recorded[index].From.Name, recorded[index].To.Name = strings.Clone(recorded[index].From.Name), strings.Clone(recorded[index].To.Name)
	}
	slices.SortFunc(recorded, func(a, b counter.Rename) int { return cmp.Compare(a.From.Name, b.From.Name) })
	w.removeCapacityRenames(target, deviceIndex)
	for _, rename := range recorded {
		w.addCapacityRename(target, deviceIndex, rename)
	}
}

func countRenameBytes(rename counter.Rename) int64 {
	return int64(capacityRenameBytes + len(rename.From.Name) + len(rename.To.Name))
}

func (w *Worker) addCapacityRename(target *pool, deviceIndex uint32, rename counter.Rename) {
	w.counterUpdater.ByteDelta += countRenameBytes(rename)
	target.capacityRenames.Put(w.context.Heap, deviceIndex, append(target.capacityRenames.GetMap()[deviceIndex], rename))
}

func (w *Worker) removeCapacityRenames(target *pool, deviceIndex uint32) {
	if renames, found := target.capacityRenames.GetMap()[deviceIndex]; found {
		for _, rename := range renames {
			w.counterUpdater.ByteDelta -= countRenameBytes(rename)
		}
		target.capacityRenames.Delete(w.context.Heap, deviceIndex)
	}
}

// followEarlierRenames returns what a new or resized share charges if it states a capacity's former name, as an allocator
// with a stale inventory does, and otherwise "".
func (w *Worker) followEarlierRenames(poolIndex, deviceIndex uint32, stated amount.Packed) amount.Packed {
	target := &w.pools[poolIndex]
	renames, table := target.capacityRenames.GetMap()[deviceIndex], target.devices.Get(deviceIndex).getCounters()
	if len(renames) == 0 {
		return ""
	}
	renames = slices.DeleteFunc(slices.Clone(renames), func(rename counter.Rename) bool {
		return !table.IsWithdrawn(rename.From.Name) || table.GetPublishedLimit(rename.To.Name) == 0
	})
	if charged := renameShare(stated, stated, indexRenames(renames)); charged != stated {
		return charged
	}
	return ""
}
