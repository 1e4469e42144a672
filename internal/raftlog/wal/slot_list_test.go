package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlotListMatchesASliceAndNeverMovesASlot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var list slotList
	var expected []*slot
	for round := range uint64(60) {
		keptCount := len(expected) - random.IntN(min(len(expected), 2*slotsPerChunk)+1)/2
		expected = expected[:keptCount]
		for range 1 + random.IntN(3*slotsPerChunk) {
			list.replaceFrom(uint64(len(expected)), slot{term: round, offset: int64(len(expected))})
			added := list.get(list.count - 1)
			require.True(t, *added == slot{term: round, offset: int64(len(expected))})
			expected = append(expected, added)
		}
		removedCount := min(len(expected), random.IntN(2*slotsPerChunk))
		list.removeFirst(uint64(removedCount))
		expected = expected[removedCount:]
		require.EqualValues(t, len(expected), list.count)
		for position, kept := range expected {
			require.True(t, kept == list.get(uint64(position)))
		}
	}
	list.removeFirst(list.count)
	require.LessOrEqual(t, len(list.chunks), 3)
}
