package owner

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/tenant"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var (
	deviceChecks = rules.SelectChecks[rules.DeviceView]()
	entryChecks  = rules.SelectChecks[rules.EntryView]()
)

func (w *Worker) touchDevice(poolIndex, deviceIndex uint32, touched *device) {
	if !touched.isTouched {
		touched.isTouched = true
		w.touchedDevices = append(w.touchedDevices, member{poolIndex, deviceIndex})
	}
}

// touchEntry touches a non-admin entry and its device.
func (w *Worker) touchEntry(poolIndex, slot uint32) {
	target := &w.pools[poolIndex]
	deviceIndex := target.entries.Get(slot).device
	w.touchDevice(poolIndex, deviceIndex, target.devices.Get(deviceIndex))
	w.touchedEntries = append(w.touchedEntries, member{poolIndex, slot})
}

func (w *Worker) addEntry(ref batch.RecordRef) {
	entry := w.records.GetEntry(ref)
	poolIndex := entry.GetPool()
	target := w.editPool(poolIndex)
	if entry.IsAdmin() {
		*entry.GetOwnerSlot() = target.entries.Add(w.context.Heap, poolEntry{record: ref, state: entryAdmin})
		target.adminCount++
		return
	}
	deviceIndex, found := target.devices.Find(entry.GetDevice())
	if !found {
		deviceIndex = w.ensureDevice(target, 0, entry.GetDevice())
	}
	slot := target.linkEntry(w.context.Heap, ref, deviceIndex)
	*entry.GetOwnerSlot() = slot
	w.countDeviceTenant(member{poolIndex, deviceIndex}, slot, 1)
	w.touchEntry(poolIndex, slot)
	if !target.tenant.IsEmpty() {
		w.countMember(getPoolScope(poolIndex), slot, 1)
	}
	w.notePlacement(getPoolScope(poolIndex), slot, ref)
	if target.devices.Get(deviceIndex).isAvailable() {
		holder, _ := entry.GetHolder(slot)
		w.takeHold(poolIndex, slot, holder.Ordinal)
	}
}

// ListPoolClaims returns the claim of each entry of a pool. Every message must have been applied.
func (s *State) ListPoolClaims(poolIndex uint32) (claims []store.Handle) {
	for _, entry := range s.pools[poolIndex].entries.All() {
		claims = append(claims, s.records.GetEntry(entry.record).GetClaim())
	}
	return claims
}

// GetPoolNode returns the node of a pool, which aliases the heap. Every message must have been applied.
func (s *State) GetPoolNode(poolIndex uint32) string { return s.pools[poolIndex].node.String() }

// MatchHold reports whether a new entry with isExclusive would take the kind of hold that entry has or awaits, and if
// it states the same amounts, no higher charge.
func (s *State) MatchHold(entry tenant.Entry, isExclusive bool) bool {
	target := &s.pools[entry.GetPool()]
	held := target.entries.Get(*entry.GetOwnerSlot())
	if held.state != entryShare && held.state != entryExclusive {
		return entry.IsExclusive() == isExclusive
	}
	_, stated := entry.GetHolder(0)
	_, packed := s.getShare(entry.GetPool(), *entry.GetOwnerSlot())
	charged := packed.Unpack()
	for name, value := range stated.All() {
		if charge, _ := charged.Get(name); charge < value {
			return false // the unit has become coarser
		}
	}
	return (held.state == entryShare) == (target.devices.Get(held.device).isShareable && !isExclusive)
}

// PinDevice counts one more hold on the device of entry, unless that is pending. The device must have another at unpin.
func (w *Worker) PinDevice(entry tenant.Entry) (unpin func()) {
	poolIndex := entry.GetPool()
	pinned := *w.pools[poolIndex].entries.Get(*entry.GetOwnerSlot())
	if pinned.state != entryShare && pinned.state != entryExclusive {
		return func() {}
	}
	w.editPool(poolIndex).devices.Get(pinned.device).holdCount++
	return func() { w.editPool(poolIndex).devices.Get(pinned.device).holdCount-- }
}

// takeHold turns a pending entry into a hold, on the terms that are published now.
func (w *Worker) takeHold(poolIndex, slot, ordinal uint32) {
	target := &w.pools[poolIndex]
	held := target.devices.Get(target.entries.Get(slot).device)
	if held.holdCount == 0 {
		w.replaceCost(&held.frozen, held.consumes.Retain())
		held.heldStamp = w.Reporter.GetCurrentStamp()
		held.heldOrdinal = ordinal
	}
	state := entryExclusive
	if held.isShareable && !w.getEntry(poolIndex, slot).IsExclusive() {
		state = entryShare
		_, stated := w.getEntry(poolIndex, slot).GetHolder(slot)
		w.setConvertedShare(target, slot, w.followEarlierRenames(poolIndex, target.entries.Get(slot).device, stated))
	}
	w.chargeHold(poolIndex, slot, state)
}

// chargeHold gives a pending entry its state and charges it. The first hold charges the device's frozen cost.
func (w *Worker) chargeHold(poolIndex, slot uint32, state entryState) {
	target := &w.pools[poolIndex]
	entry := target.entries.Get(slot)
	held := target.devices.Get(entry.device)
	entry.state = state
	held.holdCount++
	if held.holdCount == 1 {
		w.counterUpdater.AddCharges(getPoolScope(poolIndex), &target.counters, held.firstCounter, held.frozen.get(), held.getHolder(entry.device))
	} else if target.counters.IsRanked() {
		w.counterUpdater.CountTenant(&target.counters, held.frozen.get(), w.getEntryTenant(poolIndex, slot), 1)
	}
	if state == entryShare {
		share, amounts := w.getShare(poolIndex, slot)
		w.counterUpdater.AddCharges(getDeviceScope(poolIndex, entry.device), held.ensureCounters(w.context.Heap), 0, amounts, share)
	} else {
		held.exclusiveCount++
	}
}

func (w *Worker) removeEntry(ref batch.RecordRef) {
	removed := w.records.GetEntry(ref)
	poolIndex, slot := removed.GetPool(), *removed.GetOwnerSlot()
	target := w.editPool(poolIndex)
	entry := target.entries.Get(slot)
	invariants.Assert(entry.record == ref, "an entry is not at its slot")
	if target.isDeleted || !target.isKnown {
		w.emptiedPools = append(w.emptiedPools, poolIndex)
	}
	if entry.state == entryAdmin {
		target.entries.Remove(slot)
		target.adminCount--
		return
	}
	if entry.mask != 0 {
		report.Remove[rules.EntryView](&w.Reporter, entryChecks, &entryView{w.State, member{poolIndex, slot}, 0}, entry.mask)
	}
	if !target.tenant.IsEmpty() {
		w.countMember(getPoolScope(poolIndex), slot, -1)
	}
	if entry.state != entryPending {
		w.releaseHold(poolIndex, slot)
	}
	w.touchDevice(poolIndex, entry.device, target.devices.Get(entry.device))
	w.countDeviceTenant(member{poolIndex, entry.device}, slot, -1)
	target.unlinkEntry(slot)
}

// releaseHold reverses chargeHold.
func (w *Worker) releaseHold(poolIndex, slot uint32) {
	target := &w.pools[poolIndex]
	entry := target.entries.Get(slot)
	held := target.devices.Get(entry.device)
	if entry.state == entryShare {
		share, amounts := w.getShare(poolIndex, slot)
		w.setConvertedShare(target, slot, "")
		w.counterUpdater.RemoveCharges(getDeviceScope(poolIndex, entry.device), held.counters, 0, amounts, share)
	} else {
		held.exclusiveCount--
	}
	held.holdCount--
	if held.holdCount > 0 {
		if target.counters.IsRanked() {
			w.counterUpdater.CountTenant(&target.counters, held.frozen.get(), w.getEntryTenant(poolIndex, slot), -1)
		}
		return
	}
	w.counterUpdater.RemoveCharges(getPoolScope(poolIndex), &target.counters, held.firstCounter, held.frozen.get(), held.getHolder(entry.device))
	if len(target.republishes.GetMap()) > 0 {
		w.removeRepublishes(poolIndex, entry.device)
	}
	w.removeCapacityRenames(target, entry.device)
	w.setCost(&held.frozen, "")
	w.setInference(target, held, rules.NoRename)
}

// replaceEntry gives an entry the record that its claim has after an adoption. Its hold stays as it is.
func (w *Worker) replaceEntry(ref batch.RecordRef) {
	adopted := w.records.GetEntry(ref)
	poolIndex, slot := adopted.GetPool(), *adopted.GetOwnerSlot()
	target := w.editPool(poolIndex)
	entry := target.entries.Get(slot)
	entry.record = ref
	if entry.state == entryAdmin {
		return
	}
	delete(*w.getDeviceTenants(poolIndex), member{poolIndex, entry.device})
	// The claim had no tenant, so it was in no occupancy.
	if !target.tenant.IsEmpty() {
		w.countMember(getPoolScope(poolIndex), slot, 1)
	}
	if entry.state != entryPending {
		held, tenant := target.devices.Get(entry.device), w.getEntryTenant(poolIndex, slot)
		w.counterUpdater.CountTenant(&target.counters, held.frozen.get(), router.NoTenant, -1)
		w.counterUpdater.CountTenant(&target.counters, held.frozen.get(), tenant, 1)
		if _, amounts := w.getShare(poolIndex, slot); entry.state == entryShare {
			w.counterUpdater.CountTenant(held.counters, amounts, router.NoTenant, -1)
			w.counterUpdater.CountTenant(held.counters, amounts, tenant, 1)
		}
	}
}

// getStamp returns the stamp of the current action, or 0 if there is none.
func (w *Worker) getStamp() batch.Stamp {
	if len(w.context.Actions) == 0 {
		return 0
	}
	return w.Reporter.GetCurrentStamp()
}

func (w *Worker) evaluateEntries() {
	for _, touched := range w.touchedEntries {
		if entries := &w.pools[touched.pool].entries; entries.Has(touched.index) && entries.Get(touched.index).state != entryAdmin {
			w.evaluateEntry(touched)
		}
	}
	store.Truncate(&w.touchedEntries)
}

func (w *Worker) evaluateEntry(evaluated member) {
	w.entryView = entryView{w.State, evaluated, w.getStamp()}
	report.Evaluate[rules.EntryView](&w.Reporter, entryChecks, &w.entryView, &w.pools[evaluated.pool].entries.Get(evaluated.index).mask)
}

func (w *Worker) evaluateDevices() {
	for _, touched := range w.touchedDevices {
		w.evaluateDevice(touched)
	}
}

func (w *Worker) evaluateDevice(evaluated member) {
	w.deviceView = w.newDeviceView(evaluated, w.getStamp())
	report.Evaluate[rules.DeviceView](&w.Reporter, deviceChecks, &w.deviceView, &w.deviceView.device.mask)
}

// finalizeDevices forgets the definitions of the touched devices that are neither listed nor held.
func (w *Worker) finalizeDevices() {
	for _, touched := range w.touchedDevices {
		current := w.pools[touched.pool].devices.Get(touched.index)
		current.isTouched = false
		switch {
		case current.isAvailable():
		case current.entryCount == 0:
			w.forgetDevice(touched.pool, touched.index)
		default:
			w.forgetDefinition(touched.pool, touched.index)
		}
	}
	store.Truncate(&w.touchedDevices)
}

func (w *Worker) forgetDefinition(poolIndex, deviceIndex uint32) {
	forgotten := w.pools[poolIndex].devices.Get(deviceIndex)
	if forgotten.counters != nil {
		w.counterUpdater.ForgetCounters(getDeviceScope(poolIndex, deviceIndex), forgotten.counters)
		offheap.Free(w.context.Heap, forgotten.counters)
	}
	w.setCost(&forgotten.consumes, "")
	*forgotten = device{firstEntry: forgotten.firstEntry, entryCount: forgotten.entryCount, mask: forgotten.mask}
}

// forgetDevice removes a device without entries.
func (w *Worker) forgetDevice(poolIndex, deviceIndex uint32) {
	devices := &w.pools[poolIndex].devices
	if mask := devices.Get(deviceIndex).mask; mask != 0 {
		report.Remove[rules.DeviceView](&w.Reporter, deviceChecks, new(w.newDeviceView(member{poolIndex, deviceIndex}, 0)), mask)
	}
	w.forgetDefinition(poolIndex, deviceIndex)
	w.counterUpdater.ByteDelta -= int64(deviceBytes + len(devices.Name(deviceIndex)))
	devices.Remove(w.context.Heap, deviceIndex)
}

// deviceView implements rules.DeviceView.
type deviceView struct {
	state *State
	member
	device *device
	// stamp is that of the current action, or 0 if there is none.
	stamp batch.Stamp
}

func (s *State) newDeviceView(viewed member, stamp batch.Stamp) deviceView {
	return deviceView{s, viewed, s.pools[viewed.pool].devices.Get(viewed.index), stamp}
}

func (v *deviceView) GetSubject() api.Subject {
	return v.state.getSubject(getDeviceScope(v.pool, v.index))
}

func (v *deviceView) AppendNodes(nodes []string, _ *rules.Rule) []string {
	return append(nodes, v.state.pools[v.pool].node.String())
}

// AppendTenants visits a bounded number of entries, so that many conflicts on one device stay linear.
func (v *deviceView) AppendTenants(tenants []string) []string {
	if v.device.entryCount >= minIndexedEntries && v.state.context.Settings.Has(feature.CompleteLists) {
		for index := range v.state.indexDeviceTenants(v.member) {
			tenants = append(tenants, v.state.directory.GetTenantName(index))
		}
		return tenants
	}
	// appended drops most repetitions, which the caller would have to sort. It starts with router.NoTenant, which has no name.
	var appended [256]uint32
	count := 0
	for slot := range v.state.pools[v.pool].iterateEntries(v.device) {
		index := v.state.getEntryTenant(v.pool, slot)
		if last := &appended[index%uint32(len(appended))]; *last != index {
			*last, tenants = index, append(tenants, v.state.directory.GetTenantName(index))
		}
		count++
		if count == api.MaxAlertTenants {
			return append(tenants, v.state.directory.GetTenantName(v.state.getEntryTenant(v.pool, v.getNewestEntry())))
		}
	}
	return tenants
}

func (v *deviceView) getNewestEntry() uint32 { return v.state.pools[v.pool].getNewestEntry(v.device) }

func (v *deviceView) CountHolds() (exclusiveCount, shareCount int) {
	return int(v.device.exclusiveCount), int(v.device.holdCount - v.device.exclusiveCount)
}

func (v *deviceView) HasNewHold() bool {
	return v.device.holdCount > 0 && v.state.getHoldStamp(v.pool, v.getNewestEntry()) == v.stamp
}

func (v *deviceView) IsHidden() bool {
	if v.device.isListed || v.device.holdCount == 0 {
		return false
	}
	for _, value := range v.device.frozen.get().All() {
		if value > 0 {
			return false
		}
	}
	return true
}

func (v *deviceView) FormatName() string { return rules.FormatScope(v.GetSubject()) }

func (v *deviceView) DescribeHolds(evidence *api.Evidence) {
	target := &v.state.pools[v.pool]
	evidence.Node = target.node.String()
	evidence.HolderCount = int(v.device.holdCount)
	evidence.Republishes = v.state.listDeviceRepublishes(v.pool, v.index)
	evidence.Holders = slices.Grow(evidence.Holders, min(evidence.HolderCount, rules.MaxHolders))
	for slot := range target.iterateEntries(v.device) {
		evidence.Holders = append(evidence.Holders, v.state.describeEntry(v.pool, slot))
		if len(evidence.Holders) == rules.MaxHolders {
			break
		}
	}
}

func (v *deviceView) DescribeNewHold(evidence *api.Evidence) {
	if v.state.context.Purpose != batch.Snapshot {
		v.state.describePlacement(getPoolScope(v.pool), v.getNewestEntry(), v.stamp, "", evidence)
	}
}

// entryView implements rules.EntryView.
type entryView struct {
	state *State
	member
	// stamp is that of the current action, or 0 if there is none.
	stamp batch.Stamp
}

func (v *entryView) GetSubject() api.Subject {
	claim := v.GetClaim()
	subject := rules.GetObjectSubject(claim)
	subject.Pool = v.state.directory.GetPoolName(v.pool)
	subject.Device = claim.Device
	return subject
}

func (v *entryView) AppendNodes(nodes []string, _ *rules.Rule) []string {
	return append(nodes, v.GetNode())
}

func (v *entryView) AppendTenants(tenants []string) []string { return tenants }

func (v *entryView) GetClaim() api.Holder { return v.state.describeEntry(v.pool, v.index) }

func (v *entryView) GetNode() string { return v.state.pools[v.pool].node.String() }

func (v *entryView) IsNew() bool { return v.state.getEntry(v.pool, v.index).GetStamp() == v.stamp }

func (v *entryView) IsPending() bool {
	return v.state.pools[v.pool].entries.Get(v.index).state == entryPending
}

func (v *entryView) IsPoolKnown() bool { return v.state.pools[v.pool].isKnown }

func (v *entryView) IsInventoryAwaited() bool { return v.state.pools[v.pool].isAwaited }

func (v *entryView) IsInventoryProvisional() bool { return v.state.pools[v.pool].isProvisional }

func (v *entryView) DescribeAddition(evidence *api.Evidence) {
	rules.DescribeAllocation(evidence, v.GetClaim(), "")
}
