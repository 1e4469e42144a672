package owner

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// A rename of a pool counter is only inferred, from devices that keep their names. If another card has taken those names
// instead, the charge of a held device that is no longer listed does not belong to the new counter.

// markInheritedCharge follows the move of a held device's frozen charge to a renamed counter, before the body of listing is published.
func (w *Worker) markInheritedCharge(target *pool, deviceIndex uint32, listing deviceListing, inference rules.RenameInference) {
	held := target.devices.Get(deviceIndex)
	if w.context.Settings.Has(feature.UncertainVerdicts) && !listing.isListedAfter(target.devices.Name(deviceIndex), held.isListed) {
		w.setInference(target, held, max(held.inference, inference))
	}
}

func (w *Worker) setInference(p *pool, member *device, inference rules.RenameInference) {
	if member.inference != inference && member.frozen.get() != "" {
		p.counters.DropRankings(w.context.Heap)
	}
	if member.inference != rules.NoRename {
		p.inferredDeviceCount--
	}
	if inference != rules.NoRename {
		p.inferredDeviceCount++
	}
	member.inference = inference
}

// deviceListing has the devices that a put_pool states (true) or drops (false).
type deviceListing struct {
	isStated  map[string]bool
	isPartial bool
}

func newDeviceListing(body *action.PutPool) deviceListing {
	listing := deviceListing{map[string]bool{}, body.Partial}
	for _, name := range body.DroppedDevices {
		listing.isStated[name] = false
	}
	for index := range body.Devices {
		listing.isStated[body.Devices[index].Name] = true
	}
	return listing
}

func (l deviceListing) isListedAfter(name string, wasListed bool) bool {
	isStated, isNamed := l.isStated[name]
	return isStated || !isNamed && l.isPartial && wasListed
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
