package report

import (
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// maxMovesPerName bounds the names that sortDistinct moves, for each one of its input, before it sorts the rest instead.
const maxMovesPerName = 16

// sortDistinct is slices.Sort and slices.Compact. Most lists are the sorted tenants of a counter, then nearly the same
// ones of another counter, and then a few more. Those take a few comparisons for each name.
func sortDistinct(names []string) []string {
	sorted, next, moveBudget := names[:0], 0, maxMovesPerName*len(names)
	for index, name := range names {
		// next follows the position of the previous name.
		position, found := next, next < len(sorted) && sorted[next] == name
		if !found && (next > 0 && sorted[next-1] >= name || next < len(sorted) && sorted[next] < name) {
			position, found = slices.BinarySearch(sorted, name)
		}
		if next = position + 1; found {
			continue
		}
		if moveBudget -= len(sorted) - position; moveBudget < 0 {
			sorted = append(sorted, names[index:]...)
			slices.Sort(sorted)
			return slices.Compact(sorted)
		}
		sorted = sorted[:len(sorted)+1]
		copy(sorted[next:], sorted[position:])
		sorted[position] = name
	}
	return sorted
}

// sortTenants returns the distinct non-empty names in order, or nil. It reuses their memory.
func sortTenants(names []string) []string {
	names = sortDistinct(names)
	if len(names) > 0 && names[0] == "" {
		names = names[1:]
	}
	if len(names) == 0 {
		return nil
	}
	return names
}

// collectTenants adds the tenants of the subject and the holders to Evidence.Tenants.
func collectTenants(evidence *api.Evidence) {
	tenants := append(slices.Grow(evidence.Tenants, len(evidence.Holders)+1), evidence.Subject.Tenant)
	for index := range evidence.Holders {
		tenants = append(tenants, evidence.Holders[index].Tenant)
	}
	evidence.Tenants = sortTenants(tenants)
}

// tenantBuffer collects the tenants of some subjects. In a storm, a new one for each alert was most of a ledger's garbage.
type tenantBuffer struct {
	// sorted is a result of rules.SortedTenantsView. It is the alert's list unless names has a further tenant.
	sorted []string
	names  []string
	// compactedCount is the length of names after the last compact.
	compactedCount int
	// isTruncated says that one of the subjects has more than maxSubjectTenants tenants, of which b has only the first.
	isTruncated bool
}

// maxSubjectTenants bounds the tenants of one subject in an alert. Each action can alert on the same subject with another
// list, and a step keeps all its alerts in memory. A list for many subjects is no longer than the work of its action.
const maxSubjectTenants = 4000

// minCompactedNames is the length from which a list that repeats names is compacted while it grows.
const minCompactedNames = 4000

var tenantBuffers = sync.Pool{New: func() any { return new(tenantBuffer) }}

// newTenantBuffer returns the tenants that a violation by the subject of view affects. subjectTenant is the subject's own.
func newTenantBuffer(subjectTenant string, view rules.View) *tenantBuffer {
	b := tenantBuffers.Get().(*tenantBuffer)
	b.names = append(b.names, subjectTenant)
	if sortedView, isSorted := view.(rules.SortedTenantsView); isSorted {
		b.sorted = sortedView.ListSortedTenants()
	} else {
		b.names = view.AppendTenants(b.names)
	}
	if len(b.sorted)+len(b.names) > maxSubjectTenants {
		b.truncateLongList()
	}
	return b
}

// truncateLongList keeps the first api.MaxAlertTenants names of one subject if it has over maxSubjectTenants.
func (b *tenantBuffer) truncateLongList() {
	b.compact()
	if len(b.sorted) > maxSubjectTenants {
		*b = tenantBuffer{sorted: slices.Clone(b.sorted[:api.MaxAlertTenants]), isTruncated: true}
	} else if len(b.names) > maxSubjectTenants {
		*b = tenantBuffer{names: slices.Clone(b.names[:api.MaxAlertTenants]), isTruncated: true}
	}
}

// compact keeps the distinct names, either in b.sorted or in b.names.
func (b *tenantBuffer) compact() {
	if len(b.sorted) > 0 {
		b.names = slices.DeleteFunc(slices.Compact(b.names), func(name string) bool {
			_, isListed := slices.BinarySearch(b.sorted, name)
			return isListed || name == ""
		})
		if len(b.names) == 0 {
			return
		}
		b.names, b.sorted = slices.Insert(b.names, 0, b.sorted...), nil
	}
	length := copy(b.names, sortTenants(b.names))
	clear(b.names[length:])
	b.names, b.compactedCount = b.names[:length], length
}

// uniteSorted returns the union of two immutable lists of rules.SortedTenantsView. That is the longer
// one itself if it has all names of the other, as for most counters of one node.
func uniteSorted(longer, shorter []string) []string {
	if len(shorter) > len(longer) {
		longer, shorter = shorter, longer
	}
	if len(shorter) == 0 || &shorter[0] == &longer[0] {
		return longer
	}
	var united []string
	// copiedCount is the number of elements of longer that united has.
	index, copiedCount := 0, 0
	for offset, name := range shorter {
		for index < len(longer) && longer[index] != name && longer[index] < name {
			index++
		}
		if index < len(longer) && longer[index] == name {
			index++
			continue
		}
		if united == nil {
			united = make([]string, 0, len(longer)+len(shorter)-offset)
		}
		united, copiedCount = append(append(united, longer[copiedCount:index]...), name), index
	}
	if united == nil {
		return longer
	}
	return slices.Clip(append(united, longer[copiedCount:]...))
}

// moveTenants adds the names of *source to *target, and sets *source to nil. Either can be nil.
func moveTenants(target, source **tenantBuffer) {
	if *target == nil {
		*target = *source
	} else if *source != nil {
		(*target).addBuffer(*source)
		(*source).release()
	}
	*source = nil
}

// maxUnitedTenants is the length up to which a list of tenants is copied for each short one that is added to it.
const maxUnitedTenants = 1000

func (b *tenantBuffer) addBuffer(added *tenantBuffer) {
	b.isTruncated = b.isTruncated || added.isTruncated
	if len(b.sorted) <= max(maxUnitedTenants, 2*len(added.sorted)) {
		b.sorted = uniteSorted(b.sorted, added.sorted)
	} else {
		b.names = append(b.names, added.sorted...)
	}
	if b.names = append(b.names, added.names...); len(b.names) > minCompactedNames+2*b.compactedCount+len(b.sorted) {
		b.compact()
	}
}

// listDetached returns the distinct names of b, which can be nil. The list is immutable,
// and aliases no heap.
func (b *tenantBuffer) listDetached(earlier tenantLists, condition api.ConditionKey) []string {
	if b == nil {
		return nil
	}
	if b.compact(); len(b.sorted) > 0 {
		return b.sorted
	}
	names, isDetached := earlier.copyTenants(condition, b.names)
	if !isDetached {
		DetachEvidence(nil, names)
	}
	return names
}

func (b *tenantBuffer) release() {
	clear(b.names)
	*b = tenantBuffer{names: b.names[:0]}
	tenantBuffers.Put(b)
}

// minSharedTenants is the length from which comparing a list of tenants with an earlier one costs less than detaching it.
const minSharedTenants = 16

// tenantLists holds the last long list of tenants of each condition in one batch. They are detached, and never modified.
type tenantLists map[api.ConditionKey][]string

// copyTenants returns a copy of the sorted names. That is the last list of condition if it is equal, and otherwise has
// its strings where they are equal. isDetached is false if the result has a string of names.
func (l tenantLists) copyTenants(condition api.ConditionKey, names []string) (copied []string, isDetached bool) {
	if len(names) == 0 {
		return nil, true
	}
	earlier := l[condition]
	if slices.Equal(earlier, names) {
		return earlier, true
	}
	copied = make([]string, len(names))
	for index, name := range names {
		for len(earlier) > 0 && earlier[0] != name && earlier[0] < name {
			earlier = earlier[1:]
		}
		if len(earlier) > 0 && earlier[0] == name {
			name, earlier = earlier[0], earlier[1:]
		}
		copied[index] = name
	}
	if l != nil && len(copied) >= minSharedTenants {
		l[condition] = copied
	}
	return copied, false
}
