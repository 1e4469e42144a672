package namedcounter

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// tenantIndex has the tenants that charge a counter or one of its descendants, by resource. The empty resource has
// them all. Set.tenantIndexes caches it for the large counters that evidence has described, so that a repeated alert visits
// no holder. No result depends on whether it is cached.
type tenantIndex map[string][]tenantCount

// tenantCount is an element of a list that is sorted by name.
type tenantCount struct {
	name        string
	chargeCount int
}

// appendTenants is rules.View.AppendTenants for the tenants that charge a resource of a counter.
func (s *Set) appendTenants(tenants []string, target handle, resource string) []string {
	index := s.tenantIndexes[target]
	if index == nil {
		unsorted := tenants
		visitCount := s.visitCharges(target, func(tenant string, charge *action.Charge) {
			visitResources(tenant, charge, func(charged string) {
				if charged == resource {
					unsorted = append(unsorted, strings.Clone(tenant))
				}
			})
		})
		if visitCount <= minIndexedVisits {
			return unsorted
		}
		index = s.buildTenantIndex(target)
		store.Put(&s.tenantIndexes, target, index)
	}
	for _, counted := range index[resource] {
		tenants = append(tenants, counted.name)
	}
	return tenants
}

func (s *Set) buildTenantIndex(target handle) tenantIndex {
	counts := map[string]map[string]int{}
	s.visitCharges(target, func(tenant string, charge *action.Charge) {
		visitResources(tenant, charge, func(resource string) {
			if counts[resource] == nil {
				counts[resource] = map[string]int{}
			}
			counts[resource][tenant]++
		})
	})
	index := tenantIndex{}
	for resource, byTenant := range counts {
		sorted := make([]tenantCount, 0, len(byTenant))
		for _, name := range slices.Sorted(maps.Keys(byTenant)) {
			sorted = append(sorted, tenantCount{strings.Clone(name), byTenant[name]})
		}
		index[strings.Clone(resource)] = sorted
	}
	return index
}

// minIndexedVisits is the number of counters and charges up to which each use visits them all.
const minIndexedVisits = 32

// visitCharges visits the charges on a counter and on its descendants. It returns the number of counters and charges.
func (s *Set) visitCharges(target handle, visit func(tenant string, charge *action.Charge)) int {
	visited := s.counters.Get(target)
	key, visitCount := action.Charge{Family: visited.getFamily(), Counter: s.getName(target)}, 1+visited.holders.Len()
	for record := range s.holderLinks.All(visited.holders) {
		examined := s.readHolderOf(target, record, &s.subject)
		if charge := examined.findCharge(&key); charge != nil { // A damaged checkpoint can have unsorted charges.
			visit(examined.tenant, charge)
		}
	}
	for child := range s.childLinks.All(visited.children) {
		if s.counters.Get(child).parent == target {
			visitCount += s.visitCharges(child, visit)
		}
	}
	return visitCount
}

// visitResources visits the keys of a tenantIndex under which a charge of tenant counts.
func visitResources(tenant string, charge *action.Charge, visit func(resource string)) {
	if tenant == "" {
		return
	}
	visit("")
	for _, amount := range charge.Amounts {
		visit(amount.Name)
	}
}

// countTenant updates the cached indexes for a charge on target that was added (delta 1) or removed (-1).
func (s *Set) countTenant(target handle, tenant string, charge *action.Charge, delta int) {
	for ; target != 0 && len(s.tenantIndexes) > 0; target = s.counters.Get(target).parent {
		if index := s.tenantIndexes[target]; index != nil {
			visitResources(tenant, charge, func(resource string) { index.addCount(resource, tenant, delta) })
		}
	}
}

func (i tenantIndex) addCount(resource, tenant string, delta int) {
	counts := i[resource]
	position, found := slices.BinarySearchFunc(counts, tenant, func(counted tenantCount, name string) int { return cmp.Compare(counted.name, name) })
	switch {
	case !found:
		i[strings.Clone(resource)] = slices.Insert(counts, position, tenantCount{strings.Clone(tenant), delta})
	case counts[position].chargeCount+delta != 0:
		counts[position].chargeCount += delta
	case len(counts) == 1:
		delete(i, resource)
	default:
		i[strings.Clone(resource)] = slices.Delete(counts, position, position+1)
	}
}

// dropAncestorIndexes must be called before a counter loses its parent, and after it has got one.
func (s *Set) dropAncestorIndexes(target handle) {
	for ancestor := s.counters.Get(target).parent; ancestor != 0; ancestor = s.counters.Get(ancestor).parent {
		delete(s.tenantIndexes, ancestor)
	}
}
