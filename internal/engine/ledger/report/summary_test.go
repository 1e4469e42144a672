package report

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSortDistinctAgreesWithSortAndCompact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.SliceOfN(rapid.StringMatching(`[a-d]{0,3}`), 1, 60).Draw(t, "names")
		slices.Sort(names[:rapid.IntRange(0, len(names)).Draw(t, "sorted_count")])
		expected := slices.Compact(slices.Sorted(slices.Values(names)))
		require.Equal(t, expected, sortDistinct(names))
	})
}
