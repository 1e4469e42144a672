package report

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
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
