package owner

import (
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
)

// formerCostBytes is the size of an element of pool.formerCosts besides its name and amounts.
const formerCostBytes = 48

// updateFormerCosts follows the limits of body and precedes its devices. A rename is inferred from a device that consumes
// the new counter, so the ledger must remember the devices that were withdrawn together with a counter in use.
func (w *Worker) updateFormerCosts(target *pool, body *action.PutPool) {
	mayAdd := len(body.DroppedDevices) > 0 || !body.Partial && target.counters.Len() > len(body.Counters)
	if !mayAdd && len(target.formerCosts.GetMap()) == 0 || w.context.Settings.IsLegacy() {
		return
	}
	costs := map[string]amount.Packed{}
	maps.Copy(costs, target.formerCosts.GetMap())
	addCost := func(index uint32) {
		if current := target.devices.Get(index); current.isListed {
			costs[target.devices.Name(index)] = current.consumes.get()
		}
	}
	for _, name := range body.DroppedDevices {
		if index, found := target.devices.Find(name); found {
			addCost(index)
		}
	}
	if !body.Partial {
		for index := range target.devices.All() {
			addCost(index)
		}
	}
	for offset := range body.Devices {
		costs[body.Devices[offset].Name] = ""
	}
	for name, cost := range costs {
		withdrawn := slices.DeleteFunc(cost.Unpack(), func(consumed action.Amount) bool { return !target.counters.IsChargedUnlisted(consumed.Name) })
		w.setFormerCost(target, name, w.packer.Pack(withdrawn))
	}
}

// setFormerCost sets an element of pool.formerCosts, or removes it if cost is empty.
func (w *Worker) setFormerCost(target *pool, deviceName string, cost amount.Packed) {
	if before, found := target.formerCosts.GetMap()[deviceName]; found {
		w.counterUpdater.ByteDelta -= int64(formerCostBytes + len(deviceName) + len(before))
		target.formerCosts.Delete(w.context.Heap, deviceName)
	}
	if cost != "" {
		w.counterUpdater.ByteDelta += int64(formerCostBytes + len(deviceName) + len(cost))
		target.formerCosts.Put(w.context.Heap, strings.Clone(deviceName), amount.Packed(strings.Clone(string(cost))))
	}
}
