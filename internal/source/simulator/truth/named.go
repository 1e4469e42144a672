package truth

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// This file has the named counters that the simulator uses: devices, and queues that lend their whole quota to a cohort
// without one of its own. Each is defined once, before its first charge, but a snapshot restates it.

type namedCounter struct {
	counters  counterSet
	parent    *namedCounter
	isDefined bool
}

func (m *Model) getNamedCounter(family action.Family, name string) *namedCounter {
	key := action.Key{Scope: string(family), Name: name}
	if m.namedCounters[key] == nil {
		rule := api.RuleQueueExceeded
		if family == action.FamilyDevice {
			rule = api.RuleCounterOvercommit
		}
		m.namedCounters[key] = &namedCounter{counters: counterSet{rule: rule}}
	}
	return m.namedCounters[key]
}

func (m *Model) putCounter(body *action.PutCounter) {
	target := m.getNamedCounter(body.Family, body.Name)
	if target.isDefined {
		return
	}
	target.isDefined = true
	if body.Parent != "" {
		target.parent = m.getNamedCounter(body.Family, body.Parent)
	}
	for _, quota := range body.Limits {
		borrowLimit, _ := body.BorrowLimits.Get(quota.Name)
		own := m.touchCounter(&target.counters, quota.Name)
		own.isListed, own.limit = true, quota.Value+borrowLimit
		if target.parent != nil {
			m.touchCounter(&target.parent.counters, quota.Name).limit += quota.Value
		}
	}
}

func (m *Model) putCharges(body *action.PutCharges) {
	m.deleteCharges(body.Holder)
	m.holders[body.Holder] = body
	m.addNamedCharges(body, +1)
}

func (m *Model) deleteCharges(holder string) {
	if removed := m.holders[holder]; removed != nil {
		m.addNamedCharges(removed, -1)
		delete(m.holders, holder)
	}
}

func (m *Model) addNamedCharges(body *action.PutCharges, sign int64) {
	for _, charge := range body.Charges {
		for target := m.getNamedCounter(charge.Family, charge.Counter); target != nil; target = target.parent {
			m.addCharges(&target.counters, charge.Amounts, sign)
		}
	}
}

// uuidHolds counts the holds of one UUID by device name. The simulator has only exclusive ones, within one pool.
type uuidHolds map[string]int

func (m *Model) addUUIDHold(holder *entry, uuid string) {
	if m.uuids[uuid] == nil {
		m.uuids[uuid] = uuidHolds{}
	}
	holder.uuid = uuid
	m.uuids[uuid][holder.Device]++
	m.reportIf(len(m.uuids[uuid]) >= 2, api.RuleDeviceConflict)
}
