package truth

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

type pool struct {
	lifecycle
	counters       counterSet
	devices        map[string]*device
	pendingEntries []*entry
	inventory      *action.PutPool
}

// device is a device that some inventory has listed.
type device struct {
	*action.Device
	// inventory is the newest put_pool that lists the device.
	inventory      *action.PutPool
	counters       counterSet
	frozenCharge   []action.Amount
	holdCount      int
	exclusiveCount int
}

func (m *Model) getPool(name string) *pool {
	target := m.pools[name]
	if target == nil {
		target = &pool{counters: counterSet{rule: api.RuleCounterOvercommit}, devices: map[string]*device{}}
		target.forget = func() { delete(m.pools, name) }
		m.pools[name] = target
	}
	return target
}

func (m *Model) putPool(body *action.PutPool) *pool {
	target := m.getPool(body.Name)
	if target.publish(body.Tenant) && target.referenceCount > 0 {
		for _, live := range m.claims {
			isInPool := slices.ContainsFunc(live.entries, func(e *entry) bool { return e.pool == target })
			m.reportIf(isInPool && isAnotherTenant(live.tenant, body.Tenant), api.RuleDedicatedResource)
		}
	}
	target.inventory = body
	m.setLimits(&target.counters, body.Counters)
	for index := range body.Devices {
		m.putDevice(target, &body.Devices[index])
	}
	for _, existing := range target.devices {
		m.updateListing(target, existing)
	}
	return target
}

func (m *Model) putDevice(parent *pool, definition *action.Device) {
	target := parent.devices[definition.Name]
	if target == nil {
		target = &device{counters: counterSet{rule: api.RuleCounterOvercommit}}
		parent.devices[definition.Name] = target
	}
	target.Device, target.inventory = definition, parent.inventory
	m.setLimits(&target.counters, definition.Capacity)
	if target.holdCount > 0 {
		m.freezeCharge(parent, target)
	}
}

// isListed reports whether the newest inventory lists target, or target still has a hold.
func (p *pool) isListed(target *device) bool {
	return target.inventory == p.inventory || target.holdCount > 0
}

// updateListing unlists the counters of a device that is not listed. They keep their baselines until the end of
// the action, because a snapshot can remove a device's last hold and then list the device again.
func (m *Model) updateListing(parent *pool, target *device) {
	if !parent.isListed(target) {
		m.setLimits(&target.counters, nil)
	}
}

// freezeCharge charges each published cost of held that its frozen charge lacks.
func (m *Model) freezeCharge(parent *pool, held *device) {
	for _, cost := range held.Consumes {
		if !slices.ContainsFunc(held.frozenCharge, func(frozen action.Amount) bool { return frozen.Name == cost.Name }) {
			held.frozenCharge = append(held.frozenCharge, cost)
			m.touchCounter(&parent.counters, cost.Name).used += cost.Value
		}
	}
}

func (m *Model) holdPendingEntries(target *pool) {
	target.pendingEntries = slices.DeleteFunc(target.pendingEntries, m.tryHold)
}

// tryHold gives holder a hold on its device, and returns false if the device is not listed.
func (m *Model) tryHold(holder *entry) bool {
	held := holder.pool.devices[holder.Device]
	if held == nil || !holder.pool.isListed(held) {
		return false
	}
	holder.device, holder.isShare = held, held.Shareable
	held.holdCount++
	m.freezeCharge(holder.pool, held)
	if holder.isShare {
		m.addCharges(&held.counters, holder.Amounts, +1)
	} else {
		held.exclusiveCount++
	}
	if held.UUID != "" {
		m.addUUIDHold(holder, held.UUID)
	}
	m.reportIf(held.hasConflict(), api.RuleDeviceConflict)
	return true
}

func (d *device) hasConflict() bool { return d.holdCount >= 2 && d.exclusiveCount >= 1 }

func (m *Model) removeHold(holder *entry) {
	held := holder.device
	if holder.uuid != "" {
		addCount(m.uuids[holder.uuid], holder.Device, -1)
	}
	if holder.isShare {
		m.addCharges(&held.counters, holder.Amounts, -1)
	} else {
		held.exclusiveCount--
	}
	held.holdCount--
	if held.holdCount == 0 {
		m.addCharges(&holder.pool.counters, held.frozenCharge, -1)
		held.frozenCharge = held.frozenCharge[:0]
		m.updateListing(holder.pool, held)
	}
}
