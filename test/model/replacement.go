package model

import (
	"math/big"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// This file has the stale holders of a node or device with a new UID.

// IsUnchecked reports whether the last action has the verdict unchecked, unless it broke a rule.
func (l *Ledger) IsUnchecked() bool { return l.isUnchecked }

// addUncheckedIf leaves the action unchecked if it has begun an uncertain condition.
func (c *comparison) addUncheckedIf(isUncertain bool, current Condition) {
	c.isUnchecked = c.isUnchecked || isUncertain && c.after.conditions[current] && !c.before.conditions[current] && !c.IsUncovered(current.Rule)
}

// raisesSuccessorUse reports whether the pods that a replaced node did not find take more than before, and more than limit.
func (c *comparison) raisesSuccessorUse(key counterKey, limit int64) bool {
	if key.kind != nodeCounter || c.lastStaleNodeActions[key.owner] == 0 || c.replacedNodes[key.owner] {
		return false
	}
	sumUse := func(m *measurement) *big.Int {
		used := new(big.Int)
		for _, bound := range m.pods {
			if request, _ := bound.requests.Get(key.name); bound.node == key.owner && bound.changedAt > c.lastStaleNodeActions[key.owner] {
				used.Add(used, big.NewInt(request))
			}
		}
		return used
	}
	used := sumUse(c.after)
	return used.Cmp(sumUse(c.before)) > 0 && used.Cmp(big.NewInt(limit)) > 0
}

// updateReplacedDevices ends an action for Ledger.lastStaleDeviceActions.
func (c *comparison) updateReplacedDevices() {
	for key, used := range c.before.named.used {
		if c.replacedCounters[key.namedKey] && key.family == action.FamilyDevice && used.Sign() > 0 {
			c.lastStaleDeviceActions[key.namedKey] = c.actionCount
		}
	}
	for key := range c.lastStaleDeviceActions {
		if len(c.listHolders(key)) == 0 {
			delete(c.lastStaleDeviceActions, key)
		}
	}
}

// raisesSuccessorCharges is raisesSuccessorUse for an account of a named device.
func (c *comparison) raisesSuccessorCharges(key accountKey) bool {
	sumUse := func(m *measurement) *big.Int {
		used := new(big.Int)
		if total := m.named.used[key]; total != nil {
			used.Set(total)
		}
		for id, charging := range m.named.holders {
			if m.named.changedAt[id] <= c.lastStaleDeviceActions[key.namedKey] {
				used.Sub(used, big.NewInt(charging.amounts[key]))
			}
		}
		return used
	}
	used, limit := sumUse(c.after), c.after.named.limits[key]
	isFound := c.replacedCounters[key.namedKey] && c.before.named.used[key] != nil && c.before.named.used[key].Sign() > 0
	return c.lastStaleDeviceActions[key.namedKey] > 0 && !isFound && limit != nil && used.Cmp(limit) > 0 && used.Cmp(sumUse(c.before)) > 0
}

// evaluateReplacedNodes leaves the action unchecked if a node's stale pods do not belong there.
func (c *comparison) evaluateReplacedNodes() {
	for current := range c.after.conditions {
		isOccupancy := current.Rule == api.RuleDedicatedResource || current.Rule == api.RuleUntrustedPod
		c.addUncheckedIf(isOccupancy && c.hasOnlyStalePods(current), current)
	}
}
