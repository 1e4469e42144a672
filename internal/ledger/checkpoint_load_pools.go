package ledger

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// readRow adds the row that the next field names, which must not exist yet.
func readRow[T any](d *decoder, table *store.Table[T], noun string) (uint32, *T) {
	name := d.readString()
	if _, found := table.Find(name); found {
		d.fail("%s %q is repeated", noun, name)
	}
	index := table.Ensure(name)
	return index, table.Get(index)
}

func (d *decoder) readPool() {
	index, restored := readRow(d, &d.pools, "pool")
	d.scope = counterScope{kind: poolCounter, target: index}
	d.owner.editPool(index)
	restored.tenant, restored.node = d.readInterned(), d.readInterned()
	restored.isKnown, restored.isDeleted = d.readFlag(), d.readFlag()
	for name := d.readInterned(); name != ""; name = d.readInterned() {
		restored.units = append(restored.units, action.Label{Key: name, Value: d.readInterned()})
	}
}

// finishPool settles the current pool, if there is one. Baselines must not be settled before all charges are restored.
func (d *decoder) finishPool() {
	if d.scope.kind.isInPool() {
		d.owner.finishAction()
		d.scope = counterScope{}
	}
}

func (d *decoder) readPoolMember(tag recordTag) {
	switch {
	case !d.scope.kind.isInPool():
		d.fail("record with tag %d does not follow a pool", tag)
	case tag == tagDevice:
		d.readDevice()
	case tag == tagCounter:
		d.readCounter()
	default:
		d.readEntry()
	}
}

func (d *decoder) readDevice() {
	index, restored := readRow(d, &d.pools.Get(d.scope.target).devices, "device")
	d.scope.kind, d.scope.device = deviceCounter, index
	d.owner.touchDevice(d.scope.target, index)
	d.pools.Get(d.scope.target).setConsumes(restored, d.readAmounts())
	restored.isListed, restored.isShareable, d.isHeld, d.republishes = d.readFlag(), d.readFlag(), d.readFlag(), nil
	if !d.isHeld {
		return
	}
	restored.frozen, restored.heldVersion, restored.heldOrdinal = store.Intern(d.readAmounts()), d.readInteger(), d.readOrdinal()
	for d.readFlag() {
		d.republishes = append(d.republishes, deviceRepublish{d.readRepublish(), d.readInterned()})
	}
}

func (d *decoder) readCounter() {
	_, restored := readRow(d, d.getCounters(d.scope), "counter")
	restored.limit, restored.baseline, restored.hasBaseline, restored.isListed = d.readInteger(), d.readInteger(), true, d.readFlag()
	if d.readFlag() {
		restored.raise = new(d.readRepublish())
	}
}

func (d *decoder) readEntry() {
	claim, deviceName, state := d.readReference(claimKind), d.readString(), entryState(d.readBounded(uint64(entryAdmin)))
	header := entryRecord{version: d.readInteger(), ordinal: d.readOrdinal(), pool: d.scope.target, isAdmin: state == entryAdmin}
	amounts := d.readAmounts()
	if !d.isLiveClaim(claim) || !header.isAdmin && !d.isEntryConsistent(deviceName, state) {
		d.fail("entry on device %q of pool %q contradicts the records before it", deviceName, d.pools.Name(header.pool))
	}
	if d.err != nil {
		return
	}
	source := d.selectObject(claimKind, claim)
	ref := d.tenantLedger.addEntry(&source, header, deviceName, amounts)
	if header.isAdmin {
		d.owner.addEntry(ref)
		return
	}
	slot := d.pools.Get(header.pool).linkEntry(ref, d.scope.device)
	if d.getEntry(ref).Header.ownerSlot = slot; state != entryPending {
		d.owner.chargeHold(header.pool, slot, state)
		d.pools.Get(header.pool).setRepublishes(d.scope.device, d.republishes)
	}
}

// isEntryConsistent reports whether the current device can have a non-admin entry in state.
func (d *decoder) isEntryConsistent(deviceName string, state entryState) bool {
	devices := &d.pools.Get(d.scope.target).devices
	if d.scope.kind != deviceCounter || devices.Name(d.scope.device) != deviceName {
		return false
	}
	if state == entryPending {
		return !d.isHeld && !devices.Get(d.scope.device).isListed
	}
	return d.isHeld
}
