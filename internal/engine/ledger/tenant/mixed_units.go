package tenant

import (
	"strings"

	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// unitCache has the requests of one tenant's pods by the units of their nodes, for the resources that were evaluated.
type unitCache struct {
	// generation is that of router.Directory.GetUnitGeneration for which sumsByResource is right.
	generation     uint64
	sumsByResource map[string]*amount.UnitSums
}

func (s *State) getUnitCaches(tenant uint32) *map[uint32]unitCache {
	return &s.records.shards[s.records.getShard(tenant)].unitCaches
}

// SumByUnit visits the tenant's pods after each change of a node's units.
func (q quotas) SumByUnit(scope counter.Scope, name string) amount.UnitSums {
	directory, caches := q.records.directory, q.getUnitCaches(scope.Target)
	if !directory.MayMixUnits() {
		return amount.UnitSums{}
	}
	cache := (*caches)[scope.Target]
	if cache.generation != directory.GetUnitGeneration() {
		cache = unitCache{generation: directory.GetUnitGeneration()}
	}
	if cache.sumsByResource[name] == nil {
		sums := new(amount.UnitSums)
		for _, handle := range q.tenants[scope.Target].pods.All() {
			pod := directory.GetPod(handle)
			value, _ := pod.GetRequests().CutThrough(name)
			sums.Add(uint128.New(value), directory.GetNodeUnit(pod.GetNode(), name))
		}
		store.Put(&cache.sumsByResource, strings.Clone(name), sums)
		store.Put(caches, scope.Target, cache)
	}
	return *cache.sumsByResource[name]
}

// updateUnitCache follows the addition or the removal of a pod of tenant.
func (s *State) updateUnitCache(tenant uint32, pod router.PodRecord, isAdded bool) {
	directory := s.records.directory
	if !directory.MayMixUnits() {
		return
	}
	if cache := (*s.getUnitCaches(tenant))[tenant]; cache.generation == directory.GetUnitGeneration() {
		for name, value := range pod.GetRequests().All() {
			difference := uint128.New(value)
			if !isAdded {
				difference = uint128.Value{}.Subtract(difference)
			}
			if sums := cache.sumsByResource[name]; sums != nil {
				sums.Add(difference, directory.GetNodeUnit(pod.GetNode(), name))
			}
		}
	}
}
