package owner

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// minIndexedEntries is the number of entries from which an alert does not visit those of a device.
const minIndexedEntries = api.MaxAlertTenants

// tenantCounts has the number of a device's entries by the index of their tenant.
type tenantCounts map[uint32]int32

func (s *State) getDeviceTenants(poolIndex uint32) *map[member]tenantCounts {
	return &s.shards[batch.GetShard(poolIndex, len(s.shards))].deviceTenants
}

// indexDeviceTenants requires a device with at least minIndexedEntries entries.
func (s *State) indexDeviceTenants(indexed member) tenantCounts {
	cache, parent := s.getDeviceTenants(indexed.pool), &s.pools[indexed.pool]
	counts := (*cache)[indexed]
	if counts == nil {
		counts = tenantCounts{}
		for slot := range parent.iterateEntries(parent.devices.Get(indexed.index)) {
			counts[s.getEntryTenant(indexed.pool, slot)]++
		}
		store.Put(cache, indexed, counts)
	}
	return counts
}

// countDeviceTenant updates the cache after the entry at slot is linked (delta 1), or before it is unlinked (-1).
func (s *State) countDeviceTenant(changed member, slot uint32, delta int32) {
	entryCount := s.pools[changed.pool].devices.Get(changed.index).entryCount
	if entryCount < minIndexedEntries {
		return
	}
	cache := *s.getDeviceTenants(changed.pool)
	if counts := cache[changed]; entryCount == minIndexedEntries {
		delete(cache, changed)
	} else if counts != nil {
		tenantIndex := s.getEntryTenant(changed.pool, slot)
		if counts[tenantIndex] += delta; counts[tenantIndex] == 0 {
			delete(counts, tenantIndex)
		}
	}
}
