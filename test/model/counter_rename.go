package model

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
)

// renamePoolCounters gives the costs and frozen charges of a pool the names that body introduces for them.
func (l *Ledger) renamePoolCounters(body *action.PutPool) {
	former := l.pools[body.Name]
	costs, isUsed := map[string]action.Amounts{}, set[string]{}
	for key, held := range l.heldDevices {
		if key.pool == body.Name {
			costs[key.device] = held.lastDefinition.Consumes
			for name := range held.frozenCharge {
				isUsed[name] = true
			}
		}
	}
	for _, device := range former.body.Devices {
		costs[device.Name] = device.Consumes
		for _, cost := range device.Consumes {
			isUsed[cost.Name] = true
		}
	}
	ownRenames, newNames := map[string]map[string]string{}, map[string][]string{}
	pendingNames := map[string][]string{}
	for _, device := range body.Devices {
		ownRenames[device.Name] = map[string]string{}
		consumed, isAvailable := costs[device.Name]
		if !isAvailable {
			consumed = l.formerCosts[deviceKey{body.Name, device.Name}]
		}
		for _, cost := range consumed {
			newName := findNewName(device, cost.Name)
			if newName == "" || isUsed[newName] {
				continue
			}
			if l.isCharged(body.Name, cost.Name) {
				pendingNames[cost.Name] = slices.Compact(append(pendingNames[cost.Name], newName))
			}
			_, wasListed := former.body.Counters.Get(cost.Name)
			_, isListed := body.Counters.Get(cost.Name)
			isWithdrawn := !wasListed && l.isCharged(body.Name, cost.Name)
			if !isListed && (isWithdrawn || !body.Partial || body.Provisional || slices.Contains(body.DroppedCounters, cost.Name)) {
				ownRenames[device.Name][cost.Name] = newName
				newNames[cost.Name] = slices.Compact(append(newNames[cost.Name], newName))
			}
		}
	}
	maps.DeleteFunc(l.pendingRenames, func(key counterKey, _ string) bool {
		return key.owner == body.Name && (!l.isCharged(key.owner, key.name) || pendingNames[key.name] != nil || newNames[key.name] != nil)
	})
	whole := body
	if body.Partial {
		whole = applyPartialPool(former.body, body)
	}
	isConsumed := set[string]{}
	for _, device := range whole.Devices {
		for _, cost := range device.Consumes {
			isConsumed[cost.Name] = true
		}
	}
	for name, candidates := range pendingNames {
		if len(candidates) == 1 && newNames[name] == nil {
			key := counterKey{poolCounter, body.Name, "", name}
			l.pendingRenames[key], l.stepwiseRenames[key] = candidates[0], isConsumed[name]
		}
	}
	devices := slices.Sorted(maps.Keys(costs))
	l.renameCosts(body, devices, func(device, name string) string {
		if len(ownRenames[device]) == 0 && len(newNames[name]) == 1 {
			return newNames[name][0]
		}
		return cmp.Or(ownRenames[device][name], name)
	})
	l.finishPendingRenames(body, devices, isConsumed)
}

// finishPendingRenames moves the frozen charges of each pending rename of which body leaves only the new counter listed.
func (l *Ledger) finishPendingRenames(body *action.PutPool, devices []string, isConsumed set[string]) {
	listed, newNames := body.Counters, map[[2]string]string{}
	if body.Partial {
		listed = applyPartialPool(l.pools[body.Name].body, body).Counters
	}
	for key, newName := range l.pendingRenames {
		_, isOldListed := listed.Get(key.name)
		if _, isNewListed := listed.Get(newName); key.owner != body.Name || isOldListed || !isNewListed || l.stepwiseRenames[key] && isConsumed[key.name] {
			continue
		}
		delete(l.pendingRenames, key)
		for heldKey, held := range l.heldDevices {
			_, hasOld := held.frozenCharge[key.name]
			if _, hasNew := held.frozenCharge[newName]; heldKey.pool == body.Name && hasOld && !hasNew {
				newNames[[2]string{heldKey.device, key.name}] = newName
				held.hasStepwiseCharge = held.hasStepwiseCharge || l.stepwiseRenames[key]
			}
		}
	}
	if len(newNames) > 0 {
		l.renameCosts(body, devices, func(device, name string) string { return cmp.Or(newNames[[2]string{device, name}], name) })
	}
}

func (l *Ledger) renameCosts(body *action.PutPool, devices []string, getNewName func(device, name string) string) {
	former := l.pools[body.Name]
	renameAmounts := func(device string, amounts action.Amounts) map[string]int64 {
		renamed := map[string]int64{}
		for _, amount := range amounts {
			amount.Name = getNewName(device, amount.Name)
			renamed[amount.Name] = max(renamed[amount.Name], amount.Value)
		}
		return renamed
	}
	for _, device := range devices {
		key := deviceKey{body.Name, device}
		if held := l.heldDevices[key]; held != nil {
			for _, name := range slices.Sorted(maps.Keys(held.frozenCharge)) {
				newKey := counterKey{poolCounter, body.Name, "", getNewName(device, name)}
				_, hasBaseline := l.baselines[newKey]
				if baseline, found := l.baselines[counterKey{poolCounter, body.Name, "", name}]; found && !hasBaseline {
					l.baselines[newKey] = baseline
				}
			}
			held.frozenCharge = renameAmounts(key.device, action.NewAmounts(held.frozenCharge))
			held.lastDefinition.Consumes = action.NewAmounts(renameAmounts(key.device, held.lastDefinition.Consumes))
		}
	}
	former.body = new(*former.body)
	former.body.Devices = slices.Clone(former.body.Devices)
	for index, device := range former.body.Devices {
		former.body.Devices[index].Consumes = action.NewAmounts(renameAmounts(device.Name, device.Consumes))
	}
}

// findNewName returns the counter that device consumes instead of oldName, or "".
func findNewName(device action.Device, oldName string) string {
	if _, isConsumed := device.Consumes.Get(oldName); isConsumed {
		return ""
	}
	_, oldSuffix, _ := strings.Cut(oldName, "/")
	var shortened, lengthened, replaced []string
	for _, cost := range device.Consumes {
		_, suffix, _ := strings.Cut(cost.Name, "/")
		switch {
		case cost.Name == oldSuffix:
			shortened = append(shortened, cost.Name)
		case suffix == oldName:
			lengthened = append(lengthened, cost.Name)
		case suffix == oldSuffix && suffix != "":
			replaced = append(replaced, cost.Name)
		}
	}
	for _, names := range [][]string{shortened, lengthened, replaced} {
		if len(names) == 1 {
			return names[0]
		}
	}
	return ""
}

// isCharged reports whether a pool counter is in use.
func (l *Ledger) isCharged(pool, name string) bool {
	for key, held := range l.heldDevices {
		if key.pool == pool && held.frozenCharge[name] > 0 {
			return true
		}
	}
	return false
}

// updateFormerCosts precedes the publication of a whole pool. stated has the devices that the put_pool itself lists.
func (l *Ledger) updateFormerCosts(body *action.PutPool, stated []action.Device) {
	if former := l.pools[body.Name]; former != nil {
		for _, device := range former.body.Devices {
			l.formerCosts[deviceKey{body.Name, device.Name}] = device.Consumes
		}
	}
	for _, device := range body.Devices {
		delete(l.formerCosts, deviceKey{body.Name, device.Name})
	}
	isConsumed := set[string]{}
	for _, device := range stated {
		for _, cost := range device.Consumes {
			isConsumed[cost.Name] = true
		}
	}
	for key, costs := range l.formerCosts {
		l.formerCosts[key] = slices.DeleteFunc(slices.Clone(costs), func(cost action.Amount) bool {
			_, isListed := body.Counters.Get(cost.Name)
			return key.pool == body.Name && (isListed && isConsumed[cost.Name] || !l.isCharged(body.Name, cost.Name))
		})
	}
}

// requiresStepwiseCharges reports whether a pool counter would fit limit without the charges that stepwise renames have moved to it.
func (l *Ledger) requiresStepwiseCharges(key counterKey, limit int64) bool {
	used := new(big.Int)
	for heldKey, held := range l.heldDevices {
		if heldKey.pool == key.owner && !held.hasStepwiseCharge {
			used.Add(used, big.NewInt(held.frozenCharge[key.name]))
		}
	}
	return key.kind == poolCounter && l.pricing == PricingFrozen && used.Cmp(big.NewInt(limit)) <= 0
}
