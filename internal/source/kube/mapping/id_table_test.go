package mapping

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIDTableEqualsMap(t *testing.T) {
	const keyCount = 100
	random, ids := rand.New(rand.NewPCG(1, 0)), map[int]uint32{}
	var table idTable[int]
	// The hashes collide, and their runs wrap around the end of the slots.
	hashKey := func(key int) uint32 { return uint32(key%30) - 15 }
	for range 2000 {
		key := random.IntN(keyCount)
		if id, found := ids[key]; found {
			table.removeValue(hashKey(key), id)
			delete(ids, key)
		} else {
			ids[key] = table.addValue(hashKey(key), &key)
		}
		for key := range keyCount {
			var expected *int
			if id, found := ids[key]; found {
				expected = table.values[id]
			}
			require.True(t, expected == table.findValue(hashKey(key), func(value *int) bool { return *value == key }), "key %d", key)
		}
	}
	require.LessOrEqual(t, len(table.values), keyCount)
}
