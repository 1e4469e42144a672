package model

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

func newUUIDSubject(uuid, resource string) api.Subject {
	return api.Subject{Family: "uuid", Counter: uuid, Resource: resource}
}

// measureUUIDs adds the conditions of the UUIDs that are held under several names.
func (l *Ledger) measureUUIDs(m *measurement) {
	holdsByUUID := map[string][]*entry{}
	for held := range m.entries {
		if held.identity != nil {
			m.identities[held.identity] = true
			holdsByUUID[held.identity.UUID] = append(holdsByUUID[held.identity.UUID], held)
		}
	}
	for uuid, holds := range holdsByUUID {
		names, used := set[deviceKey]{}, map[string]*big.Int{}
		var newestShareVersion int64
		for _, held := range holds {
			names[held.getDeviceKey()] = true
			if !held.identity.Shareable {
				continue
			}
			newestShareVersion = max(newestShareVersion, held.identity.version)
			for _, amount := range held.Amounts {
				if used[amount.Name] == nil {
					used[amount.Name] = new(big.Int)
				}
				used[amount.Name].Add(used[amount.Name], big.NewInt(amount.Value))
			}
		}
		for _, held := range holds {
			m.addCondition(len(names) >= 2 && !held.identity.Shareable, api.RuleDeviceConflict, newUUIDSubject(uuid, ""))
			if len(names) < 2 || !held.identity.Shareable || held.identity.version != newestShareVersion {
				continue
			}
			for _, limit := range held.identity.Capacity {
				isOverLimit := used[limit.Name] != nil && used[limit.Name].Cmp(big.NewInt(limit.Value)) > 0
				m.addCondition(isOverLimit, api.RuleCounterOvercommit, newUUIDSubject(uuid, limit.Name))
			}
		}
	}
}

func (c *comparison) evaluateUUIDs() {
	for held := range c.after.entries {
		if held.identity == nil || c.before.identities[held.identity] {
			continue
		}
		c.addIfCaused(true, Condition{api.RuleDeviceConflict, newUUIDSubject(held.identity.UUID, "")})
		for _, amount := range held.Amounts {
			c.addIfCaused(held.identity.Shareable && amount.Value > 0, Condition{api.RuleCounterOvercommit, newUUIDSubject(held.identity.UUID, amount.Name)})
		}
	}
}

func (c *claim) recordDroppedIdentity(dropped *entry) {
	formatRank := func(i *identity) string { return fmt.Sprintf("%020d %s %t", i.version, i.UUID, i.Shareable) }
	oldest := c.droppedIdentities[dropped.getDeviceKey()]
	if dropped.identity != nil && (oldest == nil || formatRank(dropped.identity) < formatRank(oldest)) {
		c.droppedIdentities[dropped.getDeviceKey()] = dropped.identity
	}
}

// inheritIdentities gives each changed entry the UUID of the entry that it replaces.
func (c *claim) inheritIdentities(version int64) {
	for _, stated := range c.entries {
		former := c.droppedIdentities[stated.getDeviceKey()]
		if stated.isChanged && !stated.Admin && former != nil && (stated.identity == nil || stated.identity.UUID != former.UUID) {
			stated.identity = &identity{former.Device, version}
			stated.identity.Shareable = former.Shareable && !stated.Exclusive
		}
		stated.isChanged, stated.wasChanged = false, stated.isChanged
	}
}

// sortIdentities gives the older of any two equal entries the older identity, so that restating keeps that.
// Of two identities with one version, that of the entry which the last allocate added or resized is the newer.
func (c *claim) sortIdentities() {
	formatRank := func(e entry) string {
		return fmt.Sprintf("%020d %t", cmp.Or(e.identity, &identity{version: math.MaxInt64}).version, e.wasChanged)
	}
	groups := map[string][]*entry{}
	for _, each := range c.entries {
		key := fmt.Sprintf("%q %q %t %v", each.Pool, each.Device, each.Admin, each.Amounts)
		groups[key] = append(groups[key], each)
	}
	for _, equalEntries := range groups {
		var sorted []entry
		for _, each := range equalEntries {
			sorted = append(sorted, *each)
		}
		slices.SortStableFunc(sorted, func(a, b entry) int { return cmp.Compare(formatRank(a), formatRank(b)) })
		for index, each := range equalEntries {
			each.identity = sorted[index].identity
		}
	}
}
