package incident

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergingOnlyDifferencesYieldsTheUnionOfAllLists(t *testing.T) {
	random, names := rand.New(rand.NewPCG(1, 2)), nameTable{}
	var tracked Cluster
	var list []string
	targets, expected := []*Record{{}, {}}, make([][]string, 2)
	for range 500 {
		list = slices.DeleteFunc(slices.Clone(list), func(string) bool { return random.IntN(100) == 0 })
		for range random.IntN(4) {
			list = append(list, fmt.Sprint("tenant-", random.IntN(2000)))
		}
		slices.Sort(list)
		list = slices.Compact(list)
		index := random.IntN(len(targets))
		tracked.mergeTenants(targets[index], list, names)
		expected[index] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(expected[index], list))))
		require.Equal(t, expected[index], targets[index].Tenants)
	}
	require.Len(t, tracked.mergedLists, len(targets))
}
