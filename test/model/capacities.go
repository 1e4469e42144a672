package model

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// listShares returns the shares of a device.
func (l *Ledger) listShares(key deviceKey) (shares []*entry) {
	for _, claim := range l.claims {
		for _, held := range claim.entries {
			if held.state == entryShare && held.getDeviceKey() == key {
				shares = append(shares, held)
			}
		}
	}
	return shares
}

// recordRaises precedes a put_pool. It records the baselines above which body raises a limit.
func (l *Ledger) recordRaises(body *action.PutPool, isSnapshot bool) {
	listed := l.collectListedLimits()
	recordLimits := func(key counterKey, limits action.Amounts) {
		for _, limit := range limits {
			key.name = limit.Name
			if l.baselines[key] == 0 && !l.onceListed[key] {
				delete(l.baselines, key)
			}
			if _, isListed := listed[key]; l.onceListed[key] && !isListed {
				l.relisted[key] = true
			}
			l.onceListed[key] = true
			baseline, hasBaseline := l.baselines[key]
			switch _, isRaised := l.raisedFrom[key]; {
			case !hasBaseline || limit.Value <= max(baseline, l.lastLimits[key]):
			case isSnapshot && !l.measureState().isUsedAbove(key, 0):
				l.baselines[key] = limit.Value
				delete(l.raisedFrom, key)
			case !isRaised:
				l.raisedFrom[key] = baseline
			}
		}
	}
	recordLimits(counterKey{kind: poolCounter, owner: body.Name}, body.Counters)
	for _, device := range body.Devices {
		recordLimits(counterKey{kind: deviceCounter, owner: body.Name, device: device.Name}, device.Capacity)
	}
}

// renameCapacities runs before a held device takes capacity. It moves the charges of its shares to the new names.
func (l *Ledger) renameCapacities(key deviceKey, capacity action.Amounts) {
	listed := l.heldDevices[key].lastDefinition.Capacity
	if slices.Equal(listed, capacity) {
		return
	}
	shares, formerLimits := l.listShares(key), map[string]int64{}
	if len(shares) == 0 {
		return
	}
	for _, share := range shares {
		for _, amount := range share.charged {
			if amount.Value > 0 {
				formerLimits[amount.Name] = l.lastLimits[counterKey{deviceCounter, key.pool, key.device, amount.Name}]
			}
		}
	}
	keepsName := len(mergeLimits(listed, capacity)) < len(listed)+len(capacity)
	dropped, added := subtractLimits(listed, capacity), subtractLimits(capacity, listed)
	added = slices.DeleteFunc(added, func(limit action.Amount) bool {
		_, wasRenamed := l.heldDevices[key].renames[limit.Name]
		return formerLimits[limit.Name] > 0 && !wasRenamed
	})
	for _, limit := range capacity {
		_, wasRenamed := l.heldDevices[key].renames[limit.Name]
		keepsName = keepsName || formerLimits[limit.Name] > 0 && !wasRenamed
	}
	if len(dropped) == 0 && !keepsName {
		dropped = subtractLimits(action.NewAmounts(formerLimits), capacity)
	}
	renames := map[string][2]action.Amount{}
	pairLimits(dropped, added, !keepsName, func(from, to action.Amount) {
		renames[from.Name] = [2]action.Amount{from, to}
		l.renameCapacity(key, from, to)
	})
	if len(renames) == 0 {
		return
	}
	recorded := maps.Clone(renames)
	for name, earlier := range l.heldDevices[key].renames {
		_, isListed := capacity.Get(name)
		_, isCharged := formerLimits[name]
		if _, isRenamed := renames[name]; isRenamed || isListed || !isCharged {
			continue
		}
		if next, found := renames[earlier[1].Name]; found {
			earlier[1] = action.Amount{Name: next[1].Name, Value: scaleAmount(earlier[1].Value, next[0], next[1])}
		}
		recorded[name] = earlier
	}
	l.heldDevices[key].renames = recorded
}

// pairLimits passes visit the equal limits, and with pairsUnequal the others in order if equally many remain.
func pairLimits(dropped, added action.Amounts, pairsUnequal bool, visit func(from, to action.Amount)) {
	dropped = slices.DeleteFunc(dropped, func(from action.Amount) bool {
		index := slices.IndexFunc(added, func(to action.Amount) bool { return to.Value == from.Value })
		if index >= 0 {
			visit(from, added[index])
			added = slices.Delete(added, index, index+1)
		}
		return index >= 0
	})
	if pairsUnequal && len(dropped) == len(added) {
		for index := range dropped {
			visit(dropped[index], added[index])
		}
	}
}

// subtractLimits returns the positive limits whose names other lacks, the lowest first.
func subtractLimits(limits, other action.Amounts) action.Amounts {
	limits = slices.DeleteFunc(slices.Clone(limits), func(limit action.Amount) bool {
		_, found := other.Get(limit.Name)
		return found || limit.Value == 0
	})
	slices.SortStableFunc(limits, func(a, b action.Amount) int { return cmp.Compare(a.Value, b.Value) })
	return limits
}

func scaleAmount(value int64, from, to action.Amount) int64 {
	scaled := new(big.Int).Mul(big.NewInt(value), big.NewInt(to.Value))
	if scaled.Div(scaled, big.NewInt(from.Value)); !scaled.IsInt64() {
		return math.MaxInt64
	}
	return scaled.Int64()
}

func (e *entry) renameCharge(from, to action.Amount) {
	if value, found := e.charged.Get(from.Name); found {
		_, isStated := e.Amounts.Get(from.Name)
		present, _ := e.charged.Get(to.Name)
		others := slices.DeleteFunc(slices.Clone(e.charged), func(amount action.Amount) bool { return amount.Name == from.Name && !isStated })
		e.charged = mergeLimits(others, action.Amounts{{Name: to.Name, Value: max(present, scaleAmount(value, from, to))}})
	}
}

func (l *Ledger) renameCapacity(key deviceKey, from, to action.Amount) {
	for _, share := range l.listShares(key) {
		share.renameCharge(from, to)
	}
	if earlier, isRaised := l.raisedFrom[counterKey{deviceCounter, key.pool, key.device, from.Name}]; isRaised {
		renamed := counterKey{deviceCounter, key.pool, key.device, to.Name}
		l.raisedFrom[renamed], l.baselines[renamed] = scaleAmount(earlier, from, to), scaleAmount(earlier, from, to)
	}
}

// chargeAmounts gives an entry the amounts that an allocate states. A share is also charged under the names that have replaced them.
func (l *Ledger) chargeAmounts(changed *entry, stated action.Amounts) {
	key, updated := changed.getDeviceKey(), entry{Entry: action.Entry{Amounts: stated}, charged: stated}
	if changed.state == entryShare {
		hasLimit := func(name string) bool { return l.lastLimits[counterKey{deviceCounter, key.pool, key.device, name}] > 0 }
		for name, rename := range l.heldDevices[key].renames {
			_, isListed := l.heldDevices[key].lastDefinition.Capacity.Get(name)
			if _, isStated := stated.Get(name); isStated && !isListed && hasLimit(name) && hasLimit(rename[1].Name) {
				updated.renameCharge(rename[0], rename[1])
			}
		}
	}
	changed.Amounts, changed.charged = stated, updated.charged
	for _, amount := range changed.charged {
		l.chargedCapacities.addIf(changed.state == entryShare && amount.Value > 0, counterKey{deviceCounter, changed.Pool, changed.Device, amount.Name})
	}
}
