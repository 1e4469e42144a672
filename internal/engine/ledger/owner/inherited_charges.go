package owner

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// A rename of a pool counter is only inferred, from devices that keep their names. If another card has taken those names
// instead, the charge of a held device that is no longer listed does not belong to the new counter.

// markInheritedCharge follows the move of a held device's frozen charge to a renamed counter, before body is published.
func (w *Worker) markInheritedCharge(target *pool, deviceIndex uint32, body *action.PutPool, inference rules.RenameInference) {
	held := target.devices.Get(deviceIndex)
	if w.context.Settings.Has(feature.UncertainVerdicts) && !isListedAfter(body, target.devices.Name(deviceIndex), held.isListed) {
		target.setInference(held, max(held.inference, inference))
	}
}

func (p *pool) setInference(member *device, inference rules.RenameInference) {
	if member.inference != rules.NoRename {
		p.inferredDeviceCount--
	}
	if inference != rules.NoRename {
		p.inferredDeviceCount++
	}
	member.inference = inference
}

func isListedAfter(body *action.PutPool, name string, wasListed bool) bool {
	isStated := slices.ContainsFunc(body.Devices, func(stated action.Device) bool { return stated.Name == name })
	return isStated || body.Partial && wasListed && !slices.Contains(body.DroppedDevices, name)
}

func (c *counters) GetInference(scope counter.Scope, holder counter.Holder) rules.RenameInference {
	if scope.Kind != rules.PoolCounter {
		return rules.NoRename
	}
	return c.pools[scope.Target].devices.Get(holder.Slot).inference
}

// MayHaveInference runs for every violation of a counter, so its cost must not depend on the number of devices.
func (c *counters) MayHaveInference(scope counter.Scope) bool {
	return scope.Kind == rules.PoolCounter && c.pools[scope.Target].inferredDeviceCount > 0
}
