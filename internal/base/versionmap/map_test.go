package versionmap

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/base/kv"
)

func requireEntriesAfter(t require.TestingT, expected map[int64]uint64, actual *Map, after int64) {
	cursor := actual.SeekAfter(after)
	for _, version := range slices.Sorted(maps.Keys(expected)) {
		if version <= after {
			continue
		}
		if cursor.Version() != version || cursor.Value() != expected[version] {
			require.FailNow(t, "wrong entry", "at version %d, the cursor is at %d", version, cursor.Version())
		}
		cursor.Advance()
	}
	require.Zero(t, cursor.Version())
	require.NoError(t, cursor.Err())
}

func TestMapMatchesBuiltInMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, actual, expected, released := openEmptyStore(t), new(Map), map[int64]uint64{}, int64(0)
		actual.Attach(store, kv.Key("m"), 4)
		t.Repeat(map[string]func(*rapid.T){
			"insert": func(t *rapid.T) {
				version, stride := released+rapid.Int64Range(1, 10_000).Draw(t, "first"), rapid.Int64Range(1, 9).Draw(t, "stride")
				value := uint64(rapid.Uint32().Draw(t, "value"))
				var entries Block
				for range rapid.SampledFrom([]int{1, 5, 700, 2500}).Draw(t, "count") {
					entries.appendBlock(Block{[]int64{version}, []uint64{value}})
					if _, found := expected[version]; !found {
						expected[version] = value
					}
					version += stride
				}
				require.NoError(t, actual.Insert(entries))
			},
			"get": func(t *rapid.T) {
				version := released + rapid.Int64Range(1, 20_000).Draw(t, "version")
				value, found, err := actual.Get(version)
				require.NoError(t, err)
				expectedValue, isExpected := expected[version]
				require.Equal(t, []any{expectedValue, isExpected}, []any{value, found})
			},
			"release": func(t *rapid.T) {
				released += rapid.Int64Range(0, 5000).Draw(t, "count")
				require.NoError(t, actual.ReleaseUpTo(released))
			},
			"restore": func(t *rapid.T) {
				encoded, err := json.Marshal(actual)
				require.NoError(t, err)
				actual = new(Map)
				require.NoError(t, json.Unmarshal(encoded, actual))
				actual.Attach(store, kv.Key("m"), 4)
			},
		})
		requireEntriesAfter(t, expected, actual, released)
		require.NoError(t, actual.ReleaseUpTo(math.MaxInt64))
		remaining, err := store.GetFirst(kv.Key("m"), kv.Key("n"))
		require.NoError(t, err)
		require.Nil(t, remaining)
	})
}

func TestCopyKeepsItsEntriesWhileOriginalGrows(t *testing.T) {
	var original Map
	original.Attach(openEmptyStore(t), kv.Key("m"), 8)
	expected := map[int64]uint64{}
	var copied Map
	for version := int64(1); version <= 5000; version++ {
		require.NoError(t, original.Insert(Block{[]int64{version}, []uint64{math.MaxUint64}}))
		if version <= 1500 {
			expected[version], copied = math.MaxUint64, original
		}
	}
	requireEntriesAfter(t, expected, &copied, 0)
}

func FuzzDecodeBlock(f *testing.F) {
	f.Add(encodeBlock(storedBlock{Block{[]int64{1, math.MaxInt64}, []uint64{7, math.MaxUint32}}, 0, math.MaxInt64}, 4), uint8(4))
	f.Add(encodeBlock(storedBlock{Block{Versions: []int64{5, 6}}, 3, 6}, 0), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, width uint8) {
		valueBytes := int(width % 9)
		block, err := decodeBlock(data, valueBytes)
		if err != nil {
			return
		}
		decoded, err := decodeBlock(encodeBlock(block, valueBytes), valueBytes)
		require.NoError(t, err)
		require.Equal(t, block, decoded)
	})
}

func openEmptyStore(t require.TestingT) *kv.Store {
	store, err := kv.Open("", kv.Options{}, "", nil)
	require.NoError(t, err)
	return store
}
