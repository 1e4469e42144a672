package store

import (
	"maps"
	"math"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

type storedValue struct {
	header int64
	text   string
}

var keyGenerator = rapid.Map(rapid.IntRange(0, 60), strconv.Itoa)

func collectRecords(view *View[int64]) map[string]storedValue {
	records := map[string]storedValue{}
	for _, record := range view.All() {
		records[record.Key()] = storedValue{record.Header, record.Value()}
	}
	return records
}

func TestDictionaryAndItsFrozenViewsMatchMaps(t *testing.T) {
	const pageBytes = pageWords * wordBytes
	rapid.Check(t, func(t *rapid.T) {
		var dictionary Dictionary[int64]
		dictionary.Heap = offheap.NewHeap()
		defer dictionary.Heap.Hold()()
		expected := map[string]storedValue{}
		views := map[*View[int64]]map[string]storedValue{}
		releaseViews := func() {
			for view, expectedRecords := range views {
				require.True(t, maps.Equal(expectedRecords, collectRecords(view)))
			}
			clear(views)
		}
		dictionary.generation = math.MaxUint8 - 10 // the generations are reset during the test
		for step := range int64(300) {
			key := keyGenerator.Draw(t, "key")
			handle := dictionary.Find(HashKey(key), key)
			value, found := expected[key]
			require.Equal(t, found, handle != 0)
			switch choice := rapid.IntRange(0, 9).Draw(t, "choice"); {
			case choice == 9:
				dictionary.Reclaim(len(views) > 0)
				views[dictionary.Freeze()] = maps.Clone(expected)
			case choice == 8 && step%4 == 0:
				releaseViews()
			case !found:
				length := rapid.SampledFrom([]int{0, 7, 254, 255, 900, pageBytes - 24, pageBytes - 23, 3 * pageBytes}).Draw(t, "length")
				expected[key] = storedValue{step, strings.Repeat(key[:1], length)}
				dictionary.Insert(HashKey(key), step, key, expected[key].text)
			case choice < 5:
				dictionary.Remove(HashKey(key), handle)
				delete(expected, key)
				require.Equal(t, value.text, dictionary.Get(handle).Value(), "a removed record stays readable")
			default:
				dictionary.Reclaim(len(views) > 0)
			}
		}
		releaseViews()
		dictionary.Reclaim(false)
		require.Empty(t, dictionary.retained)
		require.True(t, maps.Equal(expected, collectRecords(dictionary.Freeze())))
	})
}

func TestTableKeepsIndexesStableAndReusesThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table Table[offheap.Text]
		heap := offheap.NewHeap()
		defer heap.Hold()()
		expected, peakCount := map[string]uint32{}, 0
		for _, name := range rapid.SliceOfN(keyGenerator, 1, 200).Draw(t, "names") {
			index, found := table.Find(name)
			if expectedIndex, isExpected := expected[name]; isExpected {
				require.True(t, found)
				require.Equal(t, expectedIndex, index)
				table.Get(index).Release(heap)
				table.Remove(heap, index)
				delete(expected, name)
				continue
			}
			require.False(t, found)
			expected[name] = table.Ensure(heap, name)
			require.Empty(t, *table.Get(expected[name]))
			table.Get(expected[name]).Set(heap, name)
			peakCount = max(peakCount, len(expected))
			require.Less(t, int(expected[name]), peakCount)
		}
		actual := map[string]uint32{}
		for index, name := range table.All() {
			actual[name.String()] = index
		}
		require.Equal(t, expected, actual)
		require.Equal(t, len(expected), table.Len())
		heap.Reclaim()
		heap.Verify(&table)
	})
}
