package response

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func meetsDemands(demands []demand, pods []string) bool {
	for _, current := range demands {
		var freed int64
		for _, held := range current.charges {
			if !slices.ContainsFunc(held.pods, func(pod string) bool { return !slices.Contains(pods, pod) }) {
				freed += held.amount
			}
		}
		if freed < current.excess.Int64() {
			return false
		}
	}
	return true
}

func computeCost(pods []string, isOffender map[string]bool) cost {
	return cost{(&search{isOffender: isOffender}).countVictims(pods), len(pods)}
}

func TestSelectionCostsAsLittleAsTheBestOfAllSubsets(t *testing.T) {
	const podCount = 8
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		isOffender := map[string]bool{}
		for pod := range podCount {
			isOffender[strconv.Itoa(pod)] = random.IntN(3) == 0
		}
		demands := make([]demand, 1+random.IntN(3))
		for index := range demands {
			var total int64
			for range 1 + random.IntN(10) {
				added := charge{amount: 1 + random.Int64N(8)}
				for _, pod := range random.Perm(podCount)[:1+random.IntN(5)/4] {
					added.pods = append(added.pods, strconv.Itoa(pod))
				}
				total += added.amount
				demands[index].charges = append(demands[index].charges, added)
			}
			demands[index].excess = big.NewInt(1 + random.Int64N(total))
		}
		expected := cost{podCount + 1, 0}
		for mask := range 1 << podCount {
			var pods []string
			for pod := range podCount {
				if mask>>pod&1 == 1 {
					pods = append(pods, strconv.Itoa(pod))
				}
			}
			if meetsDemands(demands, pods) && computeCost(pods, isOffender).isBelow(expected) {
				expected = computeCost(pods, isOffender)
			}
		}
		pods, isSmallest := selectPods(demands, isOffender)
		require.True(t, isSmallest && meetsDemands(demands, pods), "seed %d", seed)
		require.Equal(t, expected, computeCost(pods, isOffender), "seed %d", seed)
	}
}

func TestSelectionAmongManyEqualHoldersIsExhaustive(t *testing.T) {
	quota, isOffender := demand{excess: big.NewInt(100)}, map[string]bool{}
	for pod := range 2000 {
		quota.charges = append(quota.charges, charge{pods: []string{strconv.Itoa(pod)}, amount: 1})
		isOffender[strconv.Itoa(pod)] = pod >= 1940
	}
	pods, isSmallest := selectPods([]demand{quota}, isOffender)
	require.True(t, isSmallest)
	require.Equal(t, cost{victimCount: 40, podCount: 100}, computeCost(pods, isOffender))
}
