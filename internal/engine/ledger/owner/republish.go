package owner

import (
	"cmp"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
)

// republishHeldDevice handles a new definition of a held device, before the device takes it. It extends the frozen
// charge, and records each way in which the definition disagrees with the holds, with the republish that began it.
func (w *Worker) republishHeldDevice(poolIndex, deviceIndex uint32, definition *action.Device) {
	target := &w.pools[poolIndex]
	held, name := target.devices.Get(deviceIndex), target.devices.Name(deviceIndex)
	earlier := w.removeRepublishes(poolIndex, deviceIndex)
	w.extendFrozenCharge(poolIndex, deviceIndex, definition.Consumes)
	var republishes []deviceRepublish
	isSharingChanged := held.isShareable != definition.Shareable
	if isSharingChanged {
		republishes = append(republishes, deviceRepublish{Republish: w.counterUpdater.NewRepublish(api.EffectSharingChanged, name, 0, 0)})
	}
	earlierPrices := map[string]deviceRepublish{}
	for _, republish := range earlier {
		if republish.Effect == api.EffectRepriced {
			earlierPrices[republish.counter] = republish
		} else if republish.Effect == api.EffectSharingChanged && !isSharingChanged {
			republishes = append(republishes, republish)
		}
	}
	for counterName, charged := range held.frozen.get().All() {
		if published, _ := definition.Consumes.Get(counterName); published != charged {
			repriced, found := earlierPrices[counterName]
			if !found || repriced.After != published || repriced.Before != charged {
				repriced = deviceRepublish{w.counterUpdater.NewRepublish(api.EffectRepriced, name, charged, published), strings.Clone(counterName)}
			}
			republishes = append(republishes, repriced)
		}
	}
	w.setRepublishes(poolIndex, deviceIndex, republishes)
}

// dropHeldDevice records that a put_pool no longer lists a held device.
func (w *Worker) dropHeldDevice(poolIndex, deviceIndex uint32) {
	dropped := deviceRepublish{Republish: w.counterUpdater.NewRepublish(api.EffectDropped, w.pools[poolIndex].devices.Name(deviceIndex), 0, 0)}
	w.setRepublishes(poolIndex, deviceIndex, append(slices.Clip(w.removeRepublishes(poolIndex, deviceIndex)), dropped))
}

// extendFrozenCharge charges a held device for the counters of consumes that its frozen charge lacks.
func (w *Worker) extendFrozenCharge(poolIndex, deviceIndex uint32, consumes action.Amounts) {
	target := &w.pools[poolIndex]
	held := target.devices.Get(deviceIndex)
	frozen := held.frozen.get().Unpack()
	added := slices.DeleteFunc(slices.Clone(consumes), func(cost action.Amount) bool {
		_, isCharged := frozen.Get(cost.Name)
		return isCharged
	})
	if len(added) == 0 {
		return
	}
	var buffer amount.Packer
	w.counterUpdater.AddCharges(getPoolScope(poolIndex), &target.counters, held.firstCounter, buffer.Pack(added), held.getHolder(deviceIndex))
	frozen = append(frozen, added...)
	slices.SortFunc(frozen, func(a, b action.Amount) int { return cmp.Compare(a.Name, b.Name) })
	w.setCost(&held.frozen, buffer.Pack(frozen))
}

// setRepublishes records the republishes of a held device that has none. Its frozen charge must not change until
// removeRepublishes.
func (w *Worker) setRepublishes(poolIndex, deviceIndex uint32, republishes []deviceRepublish) {
	target := &w.pools[poolIndex]
	w.touchDevice(poolIndex, deviceIndex, target.devices.Get(deviceIndex))
	if len(republishes) > 0 {
		target.republishes.Put(w.context.Heap, deviceIndex, republishes)
		w.indexDrift(poolIndex, deviceIndex, 1)
	}
}

// removeRepublishes removes and returns the republishes of a held device.
func (w *Worker) removeRepublishes(poolIndex, deviceIndex uint32) []deviceRepublish {
	republishes, found := w.pools[poolIndex].republishes.GetMap()[deviceIndex]
	if found {
		w.indexDrift(poolIndex, deviceIndex, -1)
		w.pools[poolIndex].republishes.Delete(w.context.Heap, deviceIndex)
	}
	return republishes
}

// listDeviceRepublishes returns the republishes that dropped a held device or changed its sharing.
func (s *State) listDeviceRepublishes(poolIndex, deviceIndex uint32) (listed []api.Republish) {
	for _, republish := range s.pools[poolIndex].republishes.GetMap()[deviceIndex] {
		if republish.Effect != api.EffectRepriced {
			listed = append(listed, republish.Republish)
		}
	}
	slices.SortStableFunc(listed, compareRepublishes)
	for index := range listed {
		listed[index].Version = s.context.GetVersion(listed[index].Version)
	}
	return listed
}

// compareRepublishes orders those that hid the most first, and the newest first among equals.
func compareRepublishes(a, b api.Republish) int {
	return cmp.Or(cmp.Compare(b.Before-b.After, a.Before-a.After), cmp.Compare(b.Version, a.Version), cmp.Compare(a.Device, b.Device))
}
