package owner

import (
	"cmp"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/tenant"
)

// convertedShareBytes is the size of an element of pool.convertedShares besides its amounts.
const convertedShareBytes = 48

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
		return held.state == entryShare && target.devices.Get(held.device).getCounters().IsWithdrawn(charge.Name)
	})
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
	if listed.holdCount > listed.exclusiveCount && !w.context.Settings.IsLegacy() {
		renames = table.FindRenames(capacity)
	}
	w.counterUpdater.PublishLimits(getDeviceScope(poolIndex, deviceIndex), table, capacity)
	if len(renames) == 0 {
		return
	}
	for _, rename := range renames {
		w.counterUpdater.InheritRaise(table, rename)
	}
	renamesByName := indexRenames(renames)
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

// followEarlierRenames returns what a new or resized share charges if it states a capacity's former name, as an allocator
// with a stale inventory does, and otherwise "". The names that the present shares charge without stating them are the new ones.
func (w *Worker) followEarlierRenames(poolIndex, deviceIndex uint32, stated amount.Packed) amount.Packed {
	target := &w.pools[poolIndex]
	shared, isStale := target.devices.Get(deviceIndex), false
	if len(target.convertedShares.GetMap()) == 0 {
		return ""
	}
	for name := range stated.All() {
		isStale = isStale || shared.getCounters().IsChargedUnlisted(name)
	}
	if !isStale {
		return ""
	}
	inheritedNames := map[string]bool{}
	for slot := range target.iterateEntries(shared) {
		_, packed := w.getEntry(poolIndex, slot).GetHolder(slot)
		own := packed.Unpack()
		for name := range target.convertedShares.GetMap()[slot].All() {
			_, isStated := own.Get(name)
			inheritedNames[name] = inheritedNames[name] || !isStated
		}
	}
	return renameShare(stated, stated, indexRenames(shared.getCounters().FindEarlierRenames(inheritedNames)))
}
