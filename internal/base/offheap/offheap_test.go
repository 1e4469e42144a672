package offheap

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newTestHeap(t interface{ Cleanup(func()) }) *Heap {
	heap := NewHeap()
	t.Cleanup(heap.Hold())
	return heap
}

func TestAllocationsAreZeroedAndDisjointAndAllAreReturned(t *testing.T) {
	heap, random := newTestHeap(t), rand.New(rand.NewPCG(1, 2))
	var live [][]byte
	freeRandom := func() {
		index := random.IntN(len(live))
		freed := live[index]
		live = slices.Delete(live, index, index+1)
		Free(heap, &freed[0])
		require.Equal(t, len(freed), bytes.Count(freed, freed[:1]), "the allocation was overwritten before Reclaim")
		if random.IntN(4) == 0 {
			heap.Reclaim()
		}
	}
	for step := range 20_000 {
		length := 1 + random.IntN(1<<random.IntN(18))
		allocated := unsafe.Slice(NewArray[byte](heap, length), length)
		require.Equal(t, length, bytes.Count(allocated, []byte{0}))
		copy(allocated, bytes.Repeat([]byte{byte(1 + step%200)}, length))
		live = append(live, allocated)
		for len(live) > 500 || len(live) > 0 && random.IntN(3) == 0 {
			freeRandom()
		}
	}
	for len(live) > 0 {
		freeRandom()
	}
	heap.Reclaim()
	require.Zero(t, heap.CountBytes())
}

func TestLastReleaseReturnsTheMemoryToTheOperatingSystem(t *testing.T) {
	const pageCount = 8
	before, heap := CountResidentBytes(), NewHeap()
	releaseFirst, releaseSecond := heap.Hold(), heap.Hold()
	NewArray[byte](heap, pageCount*hugePageBytes)
	releaseFirst()
	releaseFirst()
	require.GreaterOrEqual(t, CountResidentBytes(), before+(pageCount-1)*hugePageBytes)
	releaseSecond()
	require.LessOrEqual(t, CountResidentBytes(), before+hugePageBytes)
	require.PanicsWithValue(t, "offheap: the heap has been freed", func() { New[int](heap) })
}

func TestGrowingListsReuseEachOthersMemory(t *testing.T) {
	const length = 200
	heap, lists := newTestHeap(t), make([]List[uint64], 1000)
	for range length {
		for index := range lists {
			lists[index].AppendExclusive(heap, 1)
		}
	}
	require.Less(t, heap.CountBytes(), int64(len(lists)*length*8*3/2))
}

func TestIndexKeepsCollidingValuesAcrossRemovals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var index Index[uint32]
		heap, isInserted := newTestHeap(t), map[uint32]bool{}
		// These hashes collide and start their probes at both ends of the table, so the probes wrap around.
		getHash := func(value uint32) Hash { return Hash(value%5-3)<<27 | 1 }
		for _, value := range rapid.SliceOfN(rapid.Uint32Range(0, 40), 100, 100).Draw(t, "values") {
			if isInserted[value] = !isInserted[value]; isInserted[value] {
				index.Insert(heap, getHash(value), value)
			} else {
				index.Remove(getHash(value), value)
			}
		}
		for value, expected := range isInserted {
			require.Equal(t, expected, slices.Contains(slices.Collect(index.Lookup(getHash(value))), value))
		}
	})
}

func TestConcurrentUsersShareTextsUntilTheLastReference(t *testing.T) {
	heap, texts := newTestHeap(t), [4][100]Text{}
	var group sync.WaitGroup
	for user := range texts {
		group.Go(func() {
			for step := range 1000 {
				texts[user][step%100].Set(heap, strconv.Itoa(step%150))
			}
		})
	}
	group.Wait()
	heap.Reclaim()
	heap.Verify(&texts)
	require.Equal(t, 100, heap.texts.index.Len())
	require.Same(t, texts[0][7].header, texts[3][7].header)
	require.Equal(t, "7", texts[0][7].String())
}

func TestPinnedObjectSurvivesGarbageCollection(t *testing.T) {
	heap := newTestHeap(t)
	row := New[PinnedMap[int, string]](heap)
	row.Put(heap, 1, strings.Repeat("a", 100))
	for range 3 {
		runtime.GC()
		_ = map[int]string{1: strings.Repeat("b", 100)}
	}
	require.Equal(t, map[int]string{1: strings.Repeat("a", 100)}, row.GetMap())
	row.Delete(heap, 1)
	heap.Reclaim()
	require.Empty(t, heap.pins)
}

func TestVerifyFindsEachKindOfMisuse(t *testing.T) {
	type row struct {
		text     Text
		borrowed string
		next     *row
		pinned   Pinned[int]
	}
	for expected, misuse := range map[string]func(*Heap, *row){
		"is unreachable":          func(heap *Heap, _ *row) { New[row](heap) },
		"in the Go heap":          func(_ *Heap, root *row) { root.borrowed = strconv.Itoa(12345) },
		"counts 2 references":     func(_ *Heap, root *row) { root.text.Retain() },
		"but has 2":               func(_ *Heap, root *row) { root.next.text = root.text },
		"row is in freed memory":  func(heap *Heap, root *row) { Free(heap, root.next) },
		"int8 is in freed memory": func(heap *Heap, root *row) { root.borrowed = root.text.String(); root.text.Release(heap) },
		"is pinned 1 times":       func(heap *Heap, _ *row) { new(Pinned[int]).Set(heap, new(int)) },
	} {
		t.Run(expected, func(t *testing.T) {
			heap := newTestHeap(t)
			root := New[row](heap)
			*root = row{text: heap.Intern("text"), next: New[row](heap)}
			root.pinned.Set(heap, new(int))
			heap.Verify(root)
			require.Panics(t, func() { VerifyDetached([]string{root.text.String()}) })
			misuse(heap, root)
			heap.Reclaim()
			defer func() { require.Contains(t, recover(), expected) }()
			heap.Verify(root)
		})
	}
}
