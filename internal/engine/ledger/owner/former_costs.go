package owner

import (
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
)

// formerCostBytes is the size of an element of pool.formerCosts besides its name and amounts.
const formerCostBytes = 48

// mayOmitDevices is false if body is certain to omit no device of the pool.
func (p *pool) mayOmitDevices(body *action.PutPool) bool {
	if body.Partial {
		return len(body.DroppedDevices) > 0
	}
	for index := range p.devices.All() {
		if int(index) >= len(body.Devices) || body.Devices[index].Name != p.devices.Name(index) {
			return true
		}
	}
	return false
}

// updateFormerCosts follows the limits of body and precedes its devices. A rename is inferred from a device that consumes
// the new counter, so the ledger must remember the omitted devices of a charged counter for which body has no other.
func (w *Worker) updateFormerCosts(target *pool, body *action.PutPool) {
	if len(target.formerCosts.GetMap()) == 0 && !target.mayOmitDevices(body) || !w.context.Settings.Has(feature.CounterRenames) {
		return
	}
	costs := map[string]amount.Packed{}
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
	isConsumed := map[string]bool{}
	for offset := range body.Devices {
		delete(costs, body.Devices[offset].Name)
		w.setFormerCost(target, body.Devices[offset].Name, "")
		for _, cost := range body.Devices[offset].Consumes {
			isConsumed[cost.Name] = true
		}
	}
	isObsolete := func(name string) bool {
		return target.counters.GetUsed(name).IsZero() || isConsumed[name] && !target.counters.IsChargedUnlisted(name)
	}
	for name := range target.formerCostCounts.GetMap() {
		if isObsolete(name) {
			maps.Copy(costs, target.formerCosts.GetMap())
			break
		}
	}
	for name, cost := range costs {
		kept := slices.DeleteFunc(cost.Unpack(), func(consumed action.Amount) bool { return isObsolete(consumed.Name) })
		w.setFormerCost(target, name, w.packer.Pack(kept))
	}
}

// setFormerCost sets an element of pool.formerCosts, or removes it if cost is empty.
func (w *Worker) setFormerCost(target *pool, deviceName string, cost amount.Packed) {
	if before, found := target.formerCosts.GetMap()[deviceName]; found {
		w.counterUpdater.ByteDelta -= int64(formerCostBytes + len(deviceName) + len(before))
		w.countFormerCost(target, before, -1)
		target.formerCosts.Delete(w.context.Heap, deviceName)
	}
	if cost != "" {
		w.counterUpdater.ByteDelta += int64(formerCostBytes + len(deviceName) + len(cost))
		w.countFormerCost(target, cost, 1)
		target.formerCosts.Put(w.context.Heap, strings.Clone(deviceName), amount.Packed(strings.Clone(string(cost))))
	}
}

func (w *Worker) countFormerCost(target *pool, cost amount.Packed, delta int) {
	for name := range cost.All() {
		if count := target.formerCostCounts.GetMap()[name] + delta; count > 0 {
			target.formerCostCounts.Put(w.context.Heap, strings.Clone(name), count)
		} else {
			target.formerCostCounts.Delete(w.context.Heap, name)
		}
	}
}
