package owner

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// editPool returns a pool for writing, after copying the tables that it shares with a frozen view.
func (w *Worker) editPool(index uint32) *pool {
	target := &w.pools[index]
	if w.context.HasViews && target.freezeCount != w.context.FreezeCount {
		target.unshare(w.context.Heap)
		target.freezeCount = w.context.FreezeCount
	}
	return target
}

func (p *pool) unshare(heap *offheap.Heap) {
	p.counters.Unshare(heap)
	p.devices.Unshare(heap)
	for _, current := range p.devices.All() {
		if shared := current.counters; shared != nil {
			current.counters = offheap.New[counter.Table](heap)
			*current.counters = *shared
			current.counters.Unshare(heap)
			offheap.Free(heap, shared)
		}
	}
	p.entries.Unshare(heap)
	if shares := p.convertedShares.GetMap(); shares != nil {
		p.convertedShares.Set(heap, new(maps.Clone(shares)))
	}
	if costs := p.formerCosts.GetMap(); costs != nil {
		p.formerCosts.Set(heap, new(maps.Clone(costs)))
	}
	if renames := p.pendingRenames.GetMap(); renames != nil {
		p.pendingRenames.Set(heap, new(maps.Clone(renames)))
	}
	if renames := p.capacityRenames.GetMap(); renames != nil {
		p.capacityRenames.Set(heap, new(maps.Clone(renames)))
	}
	if republishes := p.republishes.GetMap(); republishes != nil {
		p.republishes.Set(heap, new(maps.Clone(republishes)))
	}
}

// putPool publishes an inventory. The ordinals from firstOrdinal on are reserved for its devices.
func (w *Worker) putPool(index uint32, body *action.PutPool, firstOrdinal uint32) {
	target := w.editPool(index)
	w.setAwaited(index, body.Incomplete && (target.isAwaited || !target.isKnown))
	target.isKnown = true
	target.isDeleted = false
	if body.Incomplete {
		if target.isAwaited {
			w.setHeader(target, body.Node, nil)
		}
		return
	}
	if body.Provisional && body.Tenant == "" {
		body = new(*body)
		body.Tenant = target.tenant.String()
	}
	target.isProvisional = body.Provisional && w.context.Settings.Has(feature.UncertainVerdicts)
	w.renamePoolCounters(index, body)
	if body.Partial {
		w.patchPool(index, body, firstOrdinal)
		return
	}
	if target.tenant.String() != body.Tenant || target.node.String() != body.Node || !target.units.Equal(body.Units) {
		w.publishHeader(index, body, body.Units)
	}
	w.counterUpdater.PublishLimits(getPoolScope(index), &target.counters, body.Counters)
	w.updateFormerCosts(target, body)
	target.devices.Reserve(w.context.Heap, len(body.Devices))
	w.listedDevices = w.listedDevices[:0]
	var nextIndex uint32 // a republish usually lists its devices in the same order
	for offset := range body.Devices {
		deviceIndex := w.ensureDevice(target, nextIndex, body.Devices[offset].Name)
		nextIndex = deviceIndex + 1
		w.publishDevice(index, deviceIndex, &body.Devices[offset], firstOrdinal+uint32(offset))
		w.listedDevices = append(w.listedDevices, deviceIndex)
	}
	if target.devices.Len() > len(body.Devices) {
		w.unlistOtherDevices(index, w.listedDevices)
	}
}

// patchPool is putPool for a partial body. Its cost is that of the body, unless that changes the header.
func (w *Worker) patchPool(index uint32, body *action.PutPool, firstOrdinal uint32) {
	target, scope := &w.pools[index], getPoolScope(index)
	isNewUnit := func(unit action.Label) bool {
		known, found := target.units.Get(unit.Key)
		return !found || known != unit.Value
	}
	if target.tenant.String() != body.Tenant || target.node.String() != body.Node || slices.ContainsFunc(body.Units, isNewUnit) {
		w.publishHeader(index, body, slices.Concat(target.units.Unpack(), body.Units))
	}
	w.counterUpdater.PatchLimits(scope, &target.counters, body.DroppedCounters, body.Counters)
	w.updateFormerCosts(target, body)
	for _, name := range body.DroppedDevices {
		if deviceIndex, found := target.devices.Find(name); found {
			w.unlistDevice(index, deviceIndex)
		}
	}
	for offset := range body.Devices {
		w.publishDevice(index, w.ensureDevice(target, 0, body.Devices[offset].Name), &body.Devices[offset], firstOrdinal+uint32(offset))
	}
}

func (w *Worker) setAwaited(index uint32, isAwaited bool) {
	target := &w.pools[index]
	if target.isAwaited == isAwaited {
		return
	}
	target.isAwaited = isAwaited
	for slot, entry := range target.entries.All() {
		if entry.state == entryPending {
			w.touchEntry(index, slot)
		}
	}
}

// publishHeader publishes a pool's tenant, node and units. Of a name that published has twice, the last stands.
func (w *Worker) publishHeader(index uint32, body *action.PutPool, published []action.Label) {
	target := &w.pools[index]
	units := target.mergeUnits(published)
	haveUnitsChanged := !target.units.Equal(units)
	if haveUnitsChanged {
		w.convertUnits(index, body)
	}
	w.setHeader(target, body.Node, units)
	w.setDedication(getPoolScope(index), &target.tenant, body.Tenant)
	// A pinned limit is converted to the unit of its counter.
	if haveUnitsChanged && w.context.Settings.HasPins() {
		w.counterUpdater.RefreshLimits(getPoolScope(index), &target.counters)
		for deviceIndex, current := range target.devices.All() {
			w.counterUpdater.RefreshLimits(getDeviceScope(index, deviceIndex), current.getCounters())
		}
	}
}

func (w *Worker) setHeader(target *pool, nodeName string, units action.Units) {
	w.counterUpdater.ByteDelta += countHeaderBytes(nodeName, units) - countHeaderBytes(target.node.String(), target.units.Unpack())
	target.node.Set(w.context.Heap, nodeName)
	target.units.Set(w.context.Heap, units)
}

// mergeUnits returns published, plus the units that it omits of the counters that are charged or belong to a held device.
func (p *pool) mergeUnits(published []action.Label) action.Units {
	units := map[string]string{}
	keepUnit := func(name string) {
		if unit, found := p.units.Get(name); found {
			units[name] = unit
		}
	}
	for name, isCharged := range p.counters.IterateNames() {
		if isCharged {
			keepUnit(name)
		}
	}
	for _, current := range p.devices.All() {
		if current.holdCount > 0 {
			for name := range current.getCounters().IterateNames() {
				keepUnit(name)
			}
		}
	}
	for _, unit := range published {
		units[unit.Key] = unit.Value
	}
	return action.NewLabels(units)
}

// ensureDevice returns the index of a device that is probably at guess.
func (w *Worker) ensureDevice(parent *pool, guess uint32, name string) uint32 {
	if parent.devices.IsAt(guess, name) {
		return guess
	}
	count := parent.devices.Len()
	index := parent.devices.Ensure(w.context.Heap, name)
	if parent.devices.Len() != count {
		w.counterUpdater.ByteDelta += int64(deviceBytes + len(name))
	}
	return index
}

// setCost sets device.consumes or device.frozen.
func (w *Worker) setCost(field *packedText, cost amount.Packed) {
	w.replaceCost(field, w.context.Heap.Intern(string(cost)))
}

// replaceCost is setCost for a new reference to an interned cost.
func (w *Worker) replaceCost(field *packedText, cost offheap.Text) {
	w.counterUpdater.ByteDelta += int64(len(cost.String()) - len(field.String()))
	field.Release(w.context.Heap)
	field.Text = cost
}

// setConsumes sets the published cost of a device.
func (w *Worker) setConsumes(parent *pool, target *device, consumes amount.Packed) {
	w.setCost(&target.consumes, consumes)
	for name := range consumes.All() {
		target.firstCounter, _ = parent.counters.Find(name)
		break
	}
}

func (w *Worker) publishDevice(poolIndex, deviceIndex uint32, definition *action.Device, ordinal uint32) {
	target := &w.pools[poolIndex]
	listed := target.devices.Get(deviceIndex)
	hasPendingEntries := !listed.isAvailable() && listed.entryCount > 0
	consumes := w.packer.Pack(definition.Consumes)
	if !listed.isListed || listed.isShareable != definition.Shareable || listed.consumes.get() != consumes {
		if listed.holdCount > 0 {
			w.republishHeldDevice(poolIndex, deviceIndex, definition)
		}
		w.setConsumes(target, listed, consumes)
		w.setInference(target, listed, rules.NoRename)
		listed.isListed = true
		listed.isShareable = definition.Shareable
	}
	if listed.getCounters().Len() > 0 || len(definition.Capacity) > 0 {
		w.publishCapacity(poolIndex, deviceIndex, definition.Capacity)
	}
	if hasPendingEntries {
		for slot := range target.iterateEntries(listed) {
			w.takeHold(poolIndex, slot, ordinal)
			w.touchEntry(poolIndex, slot)
		}
	}
}

func (w *Worker) unlistOtherDevices(poolIndex uint32, listedDevices []uint32) {
	slices.Sort(listedDevices)
	for index := range w.pools[poolIndex].devices.All() {
		if len(listedDevices) > 0 && listedDevices[0] == index {
			listedDevices = listedDevices[1:]
		} else {
			w.unlistDevice(poolIndex, index)
		}
	}
}

func (w *Worker) unlistDevice(poolIndex, deviceIndex uint32) {
	current := w.pools[poolIndex].devices.Get(deviceIndex)
	if !current.isListed {
		return
	}
	current.isListed = false
	w.touchDevice(poolIndex, deviceIndex, current)
	if current.holdCount > 0 {
		w.dropHeldDevice(poolIndex, deviceIndex)
	}
}

func (w *Worker) deletePool(index uint32) {
	target := w.editPool(index)
	target.isDeleted = target.isKnown
	w.emptiedPools = append(w.emptiedPools, index)
}

// forgetPools forgets the deleted pools that no non-admin entry names.
func (w *Worker) forgetPools() {
	for _, index := range w.emptiedPools {
		target := &w.pools[index]
		if target.isDeleted && target.entries.Len() == target.adminCount {
			invariants.Assert(len(target.republishes.GetMap()) == 0 && len(target.drifts.GetMap()) == 0, "a pool without holds has drift")
			for deviceIndex := range target.devices.All() {
				w.forgetDevice(index, deviceIndex)
			}
			target.devices.Free(w.context.Heap)
			for name := range target.formerCosts.GetMap() {
				w.setFormerCost(target, name, "")
			}
			for name := range target.pendingRenames.GetMap() {
				w.setPendingRename(target, name, pendingRename{})
			}
			w.counterUpdater.ForgetCounters(getPoolScope(index), &target.counters)
			w.removeForeignWrite(getPoolScope(index))
			w.setHeader(target, "", nil)
			w.setDedication(getPoolScope(index), &target.tenant, "")
			*target = pool{entries: target.entries, adminCount: target.adminCount, freezeCount: target.freezeCount}
		}
		if !target.isKnown {
			w.idlePools = append(w.idlePools, index)
		}
	}
	store.Truncate(&w.emptiedPools)
}
