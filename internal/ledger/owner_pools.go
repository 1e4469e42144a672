package ledger

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// poolChange is a pool that the current action touched.
type poolChange struct {
	pool uint32
	// newEntry is the index in pool.entries of the newest non-admin entry that the action added, or noSlot.
	newEntry uint32
}

// editPool returns a pool for writing, after copying the tables that it shares with a frozen view.
func (o *owner) editPool(index uint32) *pool {
	target := o.pools.Get(index)
	if target.changeIndex == 0 {
		o.poolChanges = append(o.poolChanges, poolChange{index, noSlot})
		target.changeIndex = uint32(len(o.poolChanges))
	}
	if o.hasViews && target.freezeCount != o.freezeCount {
		target.unshare()
		target.freezeCount = o.freezeCount
	}
	return target
}

func (p *pool) unshare() {
	p.counters.Unshare()
	p.devices.Unshare()
	for _, current := range p.devices.All() {
		current.counters.Unshare()
	}
	p.entries, p.republishes = p.entries.Clone(), maps.Clone(p.republishes)
}

// putPool publishes an inventory. The ordinals from firstOrdinal on are reserved for its devices.
func (o *owner) putPool(index uint32, body *action.PutPool, firstOrdinal uint32) {
	target, scope := o.editPool(index), counterScope{kind: poolCounter, target: index}
	target.isKnown, target.isDeleted = true, false
	isNewTenant := target.tenant != body.Tenant
	if isNewTenant || target.node != body.Node || !slices.Equal(target.units, body.Units) {
		header := cloneBody(&action.PutPool{Name: body.Name, Tenant: body.Tenant, Node: body.Node, Units: target.mergeUnits(body.Units)})
		target.tenant, target.node, target.units = header.Tenant, header.Node, header.Units
	}
	o.publishLimits(scope, body.Counters)
	target.devices.Reserve(len(body.Devices))
	o.listedDevices = o.listedDevices[:0]
	var nextIndex uint32 // a republish usually lists its devices in the same order
	for offset := range body.Devices {
		deviceIndex := target.devices.EnsureAt(nextIndex, body.Devices[offset].Name)
		nextIndex = deviceIndex + 1
		o.publishDevice(index, deviceIndex, &body.Devices[offset], firstOrdinal+uint32(offset))
		o.listedDevices = append(o.listedDevices, deviceIndex)
	}
	if target.devices.Len() > len(body.Devices) {
		o.unlistOtherDevices(index, o.listedDevices)
	}
	if isNewTenant {
		o.judgeNewDedication(scope)
	}
}

// mergeUnits returns published, plus the units that it omits of the counters that are charged or belong to a held device.
func (p *pool) mergeUnits(published action.Units) action.Units {
	units := map[string]string{}
	for _, unit := range p.units {
		if p.isCounterInUse(unit.Key) {
			units[unit.Key] = unit.Value
		}
	}
	for _, unit := range published {
		units[unit.Key] = unit.Value
	}
	return action.NewLabels(units)
}

func (p *pool) isCounterInUse(name string) bool {
	if index, found := p.counters.Find(name); found && !p.counters.Get(index).used.isZero() {
		return true
	}
	for _, current := range p.devices.All() {
		if index, found := current.counters.Find(name); found && current.holdCount > 0 {
			if held := current.counters.Get(index); held.isListed || !held.used.isZero() {
				return true
			}
		}
	}
	return false
}

func (o *owner) publishDevice(poolIndex, deviceIndex uint32, definition *action.Device, ordinal uint32) {
	target := o.pools.Get(poolIndex)
	listed := target.devices.Get(deviceIndex)
	hasPendingEntries := !listed.isAvailable() && listed.entryCount > 0
	consumes := o.packer.pack(definition.Consumes)
	if !listed.isListed || listed.isShareable != definition.Shareable || listed.consumes != consumes {
		if listed.holdCount > 0 {
			o.republishHeldDevice(poolIndex, deviceIndex, definition)
		}
		target.setConsumes(listed, consumes)
		listed.isListed, listed.isShareable = true, definition.Shareable
	}
	if listed.counters.Len() > 0 || len(definition.Capacity) > 0 {
		o.publishLimits(counterScope{deviceCounter, poolIndex, deviceIndex}, definition.Capacity)
	}
	if hasPendingEntries {
		for slot := range target.iterateEntries(listed) {
			o.takeHold(poolIndex, slot, ordinal)
			o.touchDevice(poolIndex, deviceIndex).newEntry = slot
		}
	}
}

func (o *owner) unlistOtherDevices(poolIndex uint32, listedDevices []uint32) {
	target := o.pools.Get(poolIndex)
	slices.Sort(listedDevices)
	for index, current := range target.devices.All() {
		if len(listedDevices) > 0 && listedDevices[0] == index {
			listedDevices = listedDevices[1:]
		} else if current.isListed {
			current.isListed = false
			if o.touchDevice(poolIndex, index); current.holdCount > 0 {
				dropped := deviceRepublish{Republish: o.newRepublish(api.EffectDropped, target.devices.Name(index), 0, 0)}
				target.setRepublishes(index, append(slices.Clip(target.republishes[index]), dropped))
			}
		}
	}
}

// settlePools forgets the deleted pools that no non-admin entry names.
func (o *owner) settlePools() {
	for _, change := range o.poolChanges {
		target := o.pools.Get(change.pool)
		if target.changeIndex = 0; target.isDeleted && target.entries.Len() == target.adminCount {
			*target = pool{entries: target.entries, adminCount: target.adminCount, freezeCount: target.freezeCount}
		}
		if !target.isKnown {
			o.idlePools = append(o.idlePools, change.pool)
		}
	}
	o.poolChanges = o.poolChanges[:0]
}
