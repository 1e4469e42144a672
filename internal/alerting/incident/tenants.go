package incident

import (
	"slices"
	"strings"
)

const (
	// maxTenants bounds the tenants of a record without HasCompleteLists, such as a group. The alerts name the rest.
	maxTenants = 10_000
	// minIndexedTenants is the number of tenants from which a record that a cluster holds keeps a set of them.
	minIndexedTenants = 64
	// maxKeptMergedLists bounds Cluster.mergedLists between two results of a storm.
	maxKeptMergedLists = 4
	// maxInternedNames bounds a nameTable.
	maxInternedNames = 1 << 16
)

// nameTable lets records share one copy of each name, which the garbage collector then marks once. A copy also keeps
// no decoded result in memory.
type nameTable map[string]string

// internName returns name itself if t is nil.
func (t nameTable) internName(name string) string {
	if t == nil || name == "" {
		return name
	}
	interned, found := t[name]
	if !found {
		if len(t) == maxInternedNames {
			clear(t)
		}
		interned = strings.Clone(name)
		t[interned] = interned
	}
	return interned
}

func (t nameTable) internNames(names []string) []string {
	interned := slices.Clone(names)
	for index, name := range names {
		interned[index] = t.internName(name)
	}
	return interned
}

func (r *Record) hasTenant(tenant string) (isListed bool) {
	if r.tenantSet != nil {
		_, isListed = r.tenantSet[tenant]
	} else {
		_, isListed = slices.BinarySearch(r.Tenants, tenant)
	}
	return isListed
}

// AddTenants replaces r.Tenants, which readers and frozen states may share. r may keep tenants, which must not change.
func (r *Record) AddTenants(tenants []string) { r.addTenants(tenants, nil) }

// addTenants takes the names of a cell if a cluster holds r, and otherwise nil.
func (r *Record) addTenants(tenants []string, names nameTable) {
	if len(r.Tenants) >= maxTenants && !r.HasCompleteLists || len(tenants) == 0 || len(tenants) == len(r.Tenants) && &tenants[0] == &r.Tenants[0] {
		return
	}
	if len(r.Tenants) == 0 && names == nil && isStrictlySorted(tenants) {
		r.Tenants = tenants
		return
	}
	if r.tenantSet == nil && names != nil && len(r.Tenants) >= minIndexedTenants {
		r.tenantSet = make(map[string]struct{}, len(r.Tenants))
		r.indexTenants(r.Tenants)
	}
	// An alert can name a thousand tenants, nearly all of which its incident already lists.
	var missing []string
	next := 0
	for _, tenant := range tenants {
		if next < len(r.Tenants) && r.Tenants[next] == tenant {
			next++
			continue
		}
		var isListed bool
		if r.tenantSet != nil {
			_, isListed = r.tenantSet[tenant]
		} else if next, isListed = slices.BinarySearch(r.Tenants, tenant); isListed {
			next++
		}
		if !isListed && tenant != "" {
			missing = append(missing, names.internName(tenant))
		}
	}
	if len(missing) > 0 {
		slices.Sort(missing)
		missing = slices.Compact(missing)
		if r.Tenants = mergeSorted(r.Tenants, missing); r.tenantSet != nil {
			r.indexTenants(missing)
		}
	}
}

// mergeTenants adds tenants to target, which c holds. Of a long list it looks up only those that the previous one lacks,
// because the consecutive alerts of a counter differ in about one tenant.
func (c *Cluster) mergeTenants(target *Record, tenants []string, names nameTable) {
	if len(tenants) >= minIndexedTenants {
		if c.mergedLists == nil {
			c.mergedLists = map[*Record][]string{}
		}
		c.mergedLists[target], tenants = tenants, subtractSorted(tenants, c.mergedLists[target])
	}
	target.addTenants(tenants, names)
}

// subtractSorted returns the elements of a sorted list that removed, which is sorted too, lacks. It may return list.
func subtractSorted(list, removed []string) (rest []string) {
	if len(removed) == 0 {
		return list
	}
	if len(list) == len(removed) && &list[0] == &removed[0] {
		return nil
	}
	for _, name := range list {
		for len(removed) > 0 && removed[0] != name && removed[0] < name {
			removed = removed[1:]
		}
		if len(removed) > 0 && removed[0] == name {
			removed = removed[1:]
		} else {
			rest = append(rest, name)
		}
	}
	return rest
}

func (r *Record) indexTenants(tenants []string) {
	for _, tenant := range tenants {
		r.tenantSet[tenant] = struct{}{}
	}
}

// isStrictlySorted is false if names has an empty one.
func isStrictlySorted(names []string) bool {
	previous := ""
	for _, name := range names {
		if name <= previous {
			return false
		}
		previous = name
	}
	return true
}

// mergeSorted returns the union of two sorted lists that share no element. It may return added, and modifies neither.
func mergeSorted(listed, added []string) []string {
	if len(listed) == 0 {
		return added
	}
	merged := make([]string, 0, len(listed)+len(added))
	for _, name := range added {
		count, _ := slices.BinarySearch(listed, name)
		merged = append(append(merged, listed[:count]...), name)
		listed = listed[count:]
	}
	return append(merged, listed...)
}
