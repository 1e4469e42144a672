package report

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

func TestSortDistinctAgreesWithSortAndCompact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.SliceOfN(rapid.StringMatching(`[a-d]{0,3}`), 1, 60).Draw(t, "names")
		slices.Sort(names[:rapid.IntRange(0, len(names)).Draw(t, "sorted_count")])
		expected := slices.Compact(slices.Sorted(slices.Values(names)))
		require.Equal(t, expected, sortDistinct(names))
	})
}

func TestSortDistinctSortsAListThatNeedsTooManyMoves(t *testing.T) {
	var expected []string
	for index := range 10 * maxMovesPerName {
		expected = append(expected, fmt.Sprintf("tenant-%03d", index))
	}
	names := slices.Concat(expected, expected)
	slices.Reverse(names)
	require.Equal(t, expected, sortDistinct(names))
}

func TestCopiedTenantsNeverChangeAfterLaterAlerts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lists := tenantLists{}
		var buffer []string
		var expected, copies [][]string
		for range 20 {
			if rapid.Bool().Draw(t, "has_changed") {
				buffer = sortTenants(append(buffer[:len(buffer)*9/10], rapid.SliceOfN(rapid.StringMatching(`[a-d]{1,3}`), 0, 20).Draw(t, "added")...))
			}
			copied, _ := lists.copyTenants(rapid.SampledFrom([]api.ConditionKey{"a", "b"}).Draw(t, "condition"), buffer)
			expected, copies = append(expected, slices.Clone(buffer)), append(copies, copied)
		}
		require.Equal(t, expected, copies)
	})
}

// tenantsView is a rules.View of which only the tenants are read.
type tenantsView struct {
	rules.View
	names []string
}

func (v tenantsView) AppendTenants(tenants []string) []string { return append(tenants, v.names...) }

type sortedTenantsView struct{ tenantsView }

func (v sortedTenantsView) ListSortedTenants() []string { return v.names }

func TestBuffersListTheTenantsOfAllViewsAndModifyNoSharedList(t *testing.T) {
	names := []string{""}
	for index := range api.MaxAlertTenants + 20 {
		names = append(names, fmt.Sprintf("tenant-%04d", index))
	}
	// The ranges start and end near the ends of names, or near the bound of a list.
	indexes := rapid.OneOf(rapid.IntRange(0, 10), rapid.IntRange(api.MaxAlertTenants-10, len(names)-1))
	rapid.Check(t, func(t *rapid.T) {
		var combined *tenantBuffer
		var all []string
		var lists, copies [][]string
		for range rapid.IntRange(1, 6).Draw(t, "view_count") {
			start, subjectTenant := indexes.Draw(t, "start"), names[indexes.Draw(t, "subject")]
			listed := slices.Clone(names[start:max(start, indexes.Draw(t, "end"))])
			if removed := indexes.Draw(t, "removed"); removed < len(listed) {
				listed = slices.Delete(listed, removed, removed+1)
			}
			all = append(append(all, subjectTenant), listed...)
			var view rules.View = tenantsView{names: listed}
			if rapid.IntRange(0, 3).Draw(t, "kind") > 0 {
				listed = sortTenants(listed)
				view = sortedTenantsView{tenantsView{names: listed}}
			}
			buffer := newTenantBuffer(subjectTenant, view)
			lists, copies = append(lists, listed), append(copies, slices.Clone(listed))
			moveTenants(&combined, &buffer)
			if rapid.Bool().Draw(t, "is_listed") {
				listed = combined.listDetached(nil, "")
				lists, copies = append(lists, listed), append(copies, slices.Clone(listed))
			}
		}
		expected := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(all))), func(name string) bool { return name == "" })
		require.True(t, slices.Equal(expected, combined.listDetached(nil, "")))
		combined.release()
		require.True(t, slices.EqualFunc(lists, copies, slices.Equal))
	})
}
