package ledger

// deviceChange is a device that the current action touched.
type deviceChange struct {
	pool, device uint32
	// newEntry is the index in pool.entries of the newest entry that the action added or turned into a hold, or noSlot.
	newEntry uint32
}

func (o *owner) touchDevice(poolIndex, deviceIndex uint32) *deviceChange {
	touched := o.pools.Get(poolIndex).devices.Get(deviceIndex)
	if touched.changeIndex == 0 {
		o.deviceChanges = append(o.deviceChanges, deviceChange{poolIndex, deviceIndex, noSlot})
		touched.changeIndex = uint32(len(o.deviceChanges))
	}
	return &o.deviceChanges[touched.changeIndex-1]
}

func (o *owner) addEntry(ref recordRef) {
	record := o.getEntry(ref)
	header := &record.Header
	target := o.editPool(header.pool)
	if header.isAdmin {
		header.ownerSlot = target.entries.Add(poolEntry{record: ref, state: entryAdmin})
		target.adminCount++
		return
	}
	deviceIndex := target.devices.Ensure(record.Key())
	header.ownerSlot = target.linkEntry(ref, deviceIndex)
	o.poolChanges[target.changeIndex-1].newEntry = header.ownerSlot
	o.touchDevice(header.pool, deviceIndex).newEntry = header.ownerSlot
	if target.devices.Get(deviceIndex).isAvailable() {
		o.takeHold(header.pool, header.ownerSlot, header.ordinal)
	}
}

// takeHold turns a pending entry into a hold, on the terms that are published now.
func (o *owner) takeHold(poolIndex, slot, ordinal uint32) {
	target := o.pools.Get(poolIndex)
	deviceIndex := target.entries.Get(slot).device
	held := target.devices.Get(deviceIndex)
	if held.holdCount == 0 {
		held.frozen, held.heldVersion, held.heldOrdinal = held.consumes, o.getAction().Version, ordinal
	}
	state := entryExclusive
	if held.isShareable {
		state = entryShare
	}
	o.chargeHold(poolIndex, slot, state)
}

// chargeHold gives a pending entry its state and charges it. The first hold charges the device's frozen cost.
func (o *owner) chargeHold(poolIndex, slot uint32, state entryState) {
	target := o.pools.Get(poolIndex)
	entry := target.entries.Get(slot)
	held := target.devices.Get(entry.device)
	if held.holdCount++; held.holdCount == 1 {
		o.addCharges(counterScope{kind: poolCounter, target: poolIndex}, held.frozen, held.getHolder(entry.device))
	}
	if entry.state = state; state == entryShare {
		share, amounts := o.getEntryHolder(entry.record, slot)
		o.addCharges(counterScope{deviceCounter, poolIndex, entry.device}, amounts, share)
	} else {
		held.exclusiveCount++
	}
}

func (o *owner) removeEntry(ref recordRef) {
	header := &o.getEntry(ref).Header
	target := o.editPool(header.pool)
	if header.isAdmin {
		target.entries.Remove(header.ownerSlot)
		target.adminCount--
		return
	}
	entry := target.entries.Get(header.ownerSlot)
	if entry.state != entryPending {
		o.releaseHold(header.pool, header.ownerSlot)
	}
	if !target.devices.Get(entry.device).isAvailable() {
		o.touchDevice(header.pool, entry.device)
	}
	target.unlinkEntry(header.ownerSlot)
}

// releaseHold reverses chargeHold.
func (o *owner) releaseHold(poolIndex, slot uint32) {
	target := o.pools.Get(poolIndex)
	entry := target.entries.Get(slot)
	held := target.devices.Get(entry.device)
	if entry.state == entryShare {
		share, amounts := o.getEntryHolder(entry.record, slot)
		o.removeCharges(counterScope{deviceCounter, poolIndex, entry.device}, amounts, share)
	} else {
		held.exclusiveCount--
	}
	if held.holdCount--; held.holdCount == 0 {
		o.removeCharges(counterScope{kind: poolCounter, target: poolIndex}, held.frozen, held.getHolder(entry.device))
		held.frozen = ""
		delete(target.republishes, entry.device)
	}
}

// judgeEntries applies the rules on the entries and holds that the action added.
func (o *owner) judgeEntries() {
	// A snapshot is judged by state, and may have removed an entry again after its put_pool turned it into a hold.
	if o.isSnapshotBatch {
		return
	}
	for _, change := range o.deviceChanges {
		switch touched := o.pools.Get(change.pool).devices.Get(change.device); {
		case change.newEntry == noSlot:
		case !touched.isAvailable():
			o.report(o.newPendingCondition(change.pool, change.newEntry), o.describePlacement(o.describeEntry(change.pool, change.newEntry), ""))
		case touched.hasConflict():
			o.report(o.newConflictCondition(change.pool, change.device), o.describePlacement(o.describeEntry(change.pool, change.newEntry), ""))
		}
	}
	for _, change := range o.poolChanges {
		if change.newEntry != noSlot && o.pools.Get(change.pool).tenant != "" {
			o.judgeNewOccupant(counterScope{kind: poolCounter, target: change.pool}, change.newEntry)
		}
	}
}

// settleDevices forgets the definitions of the touched devices that are neither listed nor held.
func (o *owner) settleDevices() {
	for _, change := range o.deviceChanges {
		devices := &o.pools.Get(change.pool).devices
		touched := devices.Get(change.device)
		switch touched.changeIndex = 0; {
		case touched.isAvailable():
		case touched.entryCount == 0:
			devices.Remove(change.device)
		default:
			*touched = device{firstEntry: touched.firstEntry, entryCount: touched.entryCount}
		}
	}
	truncateQueue(&o.deviceChanges)
}
