package model

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// putPool publishes an inventory, and charges each held device for the counters that its frozen charge lacks.
func (l *Ledger) putPool(body *action.PutPool, done *effects) {
	if body.Incomplete {
		l.putIncompletePool(body)
		return
	}
	body = l.completePool(body, done)
	delete(l.withdrawals, api.Subject{Pool: body.Name})
	if former := l.pools[body.Name]; former != nil {
		l.renamePoolCounters(body)
		if body.Provisional && body.Tenant == "" {
			body = new(*body)
			body.Tenant = former.body.Tenant
		}
	}
	stated := body.Devices
	if former := l.pools[body.Name]; former != nil && body.Partial {
		body = applyPartialPool(former.body, body)
	}
	l.updateFormerCosts(body, stated)
	l.recordRaises(body, done.isSnapshot)
	l.pools[body.Name] = &published[action.PutPool]{body: body}
	for _, device := range body.Devices {
		if held := l.heldDevices[deviceKey{body.Name, device.Name}]; held != nil {
			l.renameCapacities(deviceKey{body.Name, device.Name}, device.Capacity)
			held.define(device)
		}
	}
	maps.Copy(l.lastLimits, l.collectListedLimits())
	for _, claim := range l.claims {
		l.identifyEntries(claim, done.version)
	}
}

// applyPartialPool returns the whole put_pool that partial stands for.
func applyPartialPool(former, partial *action.PutPool) *action.PutPool {
	whole := *partial
	whole.Counters = slices.DeleteFunc(slices.Clone(former.Counters), func(limit action.Amount) bool { return slices.Contains(partial.DroppedCounters, limit.Name) })
	whole.Devices = slices.DeleteFunc(slices.Clone(former.Devices), func(device action.Device) bool { return slices.Contains(partial.DroppedDevices, device.Name) })
	return addInventory(whole, partial)
}

// addInventory returns pool with the counters and devices of later, which replace those of equal names.
func addInventory(pool action.PutPool, later *action.PutPool) *action.PutPool {
	pool.Devices = slices.DeleteFunc(slices.Clone(pool.Devices), func(device action.Device) bool {
		return slices.ContainsFunc(later.Devices, func(other action.Device) bool { return other.Name == device.Name })
	})
	pool.Devices = append(pool.Devices, later.Devices...)
	pool.Counters = mergeLimits(pool.Counters, later.Counters)
	return &pool
}

func (h *heldDevice) define(device action.Device) {
	h.lastDefinition, h.hasStepwiseCharge = device, false
	for _, cost := range device.Consumes {
		if _, isCharged := h.frozenCharge[cost.Name]; !isCharged {
			h.frozenCharge[cost.Name] = cost.Value
		}
	}
}

// collectListedLimits returns the listed pool and device counters. An omitted device is listed while it is held.
func (l *Ledger) collectListedLimits() map[counterKey]int64 {
	limits := map[counterKey]int64{}
	addDevice := func(pool string, device action.Device) {
		for _, limit := range device.Capacity {
			limits[counterKey{deviceCounter, pool, device.Name, limit.Name}] = limit.Value
		}
	}
	for name, pool := range l.pools {
		for _, limit := range pool.body.Counters {
			limits[counterKey{poolCounter, name, "", limit.Name}] = limit.Value
		}
		for _, device := range pool.body.Devices {
			addDevice(name, device)
		}
	}
	for key, held := range l.heldDevices {
		addDevice(key.pool, held.lastDefinition)
	}
	return limits
}

// findPublishedDevice looks key up in the newest put_pool of its pool.
func (l *Ledger) findPublishedDevice(key deviceKey) (action.Device, bool) {
	if pool := l.pools[key.pool]; pool != nil {
		for _, device := range pool.body.Devices {
			if device.Name == key.device {
				return device, true
			}
		}
	}
	return action.Device{}, false
}

// resolvePendingEntries turns every pending entry whose device is listed into a hold.
func (l *Ledger) resolvePendingEntries() {
	for _, claim := range l.claims {
		for _, entry := range claim.entries {
			if entry.state == entryPending {
				l.takeHold(entry)
			}
		}
	}
}

func (l *Ledger) takeHold(entry *entry) {
	key := entry.getDeviceKey()
	if l.heldDevices[key] == nil {
		device, isPublished := l.findPublishedDevice(key)
		if !isPublished {
			return
		}
		l.heldDevices[key] = &heldDevice{frozenCharge: map[string]int64{}}
		l.heldDevices[key].define(device)
	}
	entry.state = entryExclusive
	if l.heldDevices[key].lastDefinition.Shareable && !entry.Exclusive {
		entry.state = entryShare
		l.chargeAmounts(entry, entry.Amounts)
	}
}

// releaseUnheldDevices removes the frozen charge of every device whose last hold is gone.
func (l *Ledger) releaseUnheldDevices() {
	isHeld := set[deviceKey]{}
	for _, pinned := range l.pinnedEntries {
		isHeld.addIf(pinned.isHold(), pinned.getDeviceKey())
	}
	for _, claim := range l.claims {
		for _, entry := range claim.entries {
			isHeld.addIf(entry.isHold(), entry.getDeviceKey())
		}
	}
	maps.DeleteFunc(l.heldDevices, func(key deviceKey, _ *heldDevice) bool { return !isHeld[key] })
}

// dropEntries is the first half of an allocate: it records the claim and resizes or removes the entries that body omits.
// It returns the entries of body that are new.
func (l *Ledger) dropEntries(body *action.Allocate, done *effects) (newEntries []action.Entry) {
	l.recordFormerGrants(body.Claim, done)
	former, hasAdminEntry := l.claims[body.Claim], slices.ContainsFunc(body.Devices, func(listed action.Entry) bool { return listed.Admin })
	done.grantedClaims.addIf(former == nil || former.tenant == "" && hasAdminEntry && !former.isPlatformAdmin(), body.Claim)
	if l.claims[body.Claim] == nil {
		l.claims[body.Claim] = &claim{namespace: body.Namespace, tenant: l.getNamespaceOwner(body.Namespace)}
	}
	restated := l.claims[body.Claim]
	restated.sortIdentities()
	newEntries = slices.Clone(body.Devices)
	var keptEntries []*entry
	for _, existing := range restated.entries {
		index := slices.IndexFunc(newEntries, func(listed action.Entry) bool {
			return listed.Pool == existing.Pool && listed.Device == existing.Device &&
				listed.Admin == existing.Admin && slices.Equal(listed.Amounts, existing.Amounts)
		})
		if index < 0 {
			continue
		}
		newEntries = slices.Delete(newEntries, index, index+1)
		keptEntries = append(keptEntries, existing)
	}
	restated.droppedIdentities = map[deviceKey]*identity{}
	for _, pinned := range l.pinnedEntries {
		restated.recordDroppedIdentity(pinned)
	}
	restated.entries = slices.DeleteFunc(restated.entries, func(existing *entry) bool {
		if slices.Contains(keptEntries, existing) {
			return false
		}
		restated.recordDroppedIdentity(existing)
		index := slices.IndexFunc(newEntries, func(listed action.Entry) bool {
			return listed.Pool == existing.Pool && listed.Device == existing.Device && listed.Admin == existing.Admin && listed.Exclusive == existing.Exclusive
		})
		if index >= 0 {
			existing.identity, existing.isChanged = nil, true
			l.chargeAmounts(existing, newEntries[index].Amounts)
			newEntries = slices.Delete(newEntries, index, index+1)
		}
		return index < 0
	})
	l.releaseUnheldDevices()
	return newEntries
}

// addEntries is the second half of an allocate.
func (l *Ledger) addEntries(claimID string, newEntries []action.Entry, version int64) {
	for _, listed := range newEntries {
		added := &entry{Entry: listed, charged: listed.Amounts, isChanged: true}
		if listed.Admin {
			added.state = entryAdmin
		} else {
			l.takeHold(added)
		}
		l.claims[claimID].entries = append(l.claims[claimID].entries, added)
	}
	l.identifyEntries(l.claims[claimID], version)
	l.claims[claimID].inheritIdentities(version)
}

func (l *Ledger) identifyEntries(identified *claim, version int64) {
	for _, stated := range identified.entries {
		device, _ := l.findPublishedDevice(stated.getDeviceKey())
		if device.UUID != "" && stated.identity == nil && !stated.Admin {
			device.Shareable = device.Shareable && !stated.Exclusive
			stated.identity = &identity{device, version}
		}
	}
}
