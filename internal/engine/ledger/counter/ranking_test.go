package counter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyReusedRankingsLastForTheCostOfAScan(t *testing.T) {
	countUpdatesUntilExpiry := func(cached rankings) int {
		for !cached.hasExpired() {
			cached.updateCount++
		}
		return cached.updateCount
	}
	cached := rankings{scanCost: 1600}
	require.False(t, cached.recordRead(), "the alert that has caused the scan reads it several times")
	require.Equal(t, 101, countUpdatesUntilExpiry(cached))
	require.Equal(t, minUnusedLifetime+1, countUpdatesUntilExpiry(rankings{scanCost: RankingSize}))
	cached.updateCount = 3
	require.True(t, cached.recordRead())
	require.True(t, cached.recordRead())
	require.Equal(t, 1601, countUpdatesUntilExpiry(cached))
}
