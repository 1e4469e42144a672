package sequence

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/kv"
)

const benchmarkVersionStride = 5

// newInterleavedCut returns binds and unbinds with sparse versions, in the order of four concatenated logs.
func newInterleavedCut(actionCount int) []action.Action {
	random := rand.New(rand.NewPCG(1, 2))
	logs := make([][]action.Action, 4)
	for index := range int64(actionCount) {
		next := newAction(index*benchmarkVersionStride, (index+1)*benchmarkVersionStride)
		pod := fmt.Sprintf("%08x-%04x-4%03x-a%03x-%012x", random.Uint32(), random.IntN(1<<16), random.IntN(1<<12), random.IntN(1<<12), random.Int64N(1<<48))
		if next.Tenant, next.Body = "acme", (&action.Unbind{Pod: pod}); index%2 == 0 {
			requests := action.NewAmounts(map[string]int64{"cpu": 500, "memory": 1 << 30, "pods": 1})
			next.Body = &action.Bind{Pod: pod, Namespace: "acme-prod", Node: fmt.Sprint("node-", random.IntN(1000)), Requests: requests}
		}
		log := &logs[random.IntN(len(logs))]
		*log = append(*log, next)
	}
	return slices.Concat(logs...)
}

// shiftVersions turns a cut into the one that follows it.
func shiftVersions(cut []action.Action) {
	for index := range cut {
		cut[index].Version += int64(len(cut)) * benchmarkVersionStride
		cut[index].PrevVersion += int64(len(cut)) * benchmarkVersionStride
	}
}

func BenchmarkAdvance(b *testing.B) {
	for _, actionCount := range []int{4, 100, 10_000} {
		runBenchmark := func(name string, process func(*testChain, []action.Action)) {
			b.Run(fmt.Sprintf("%s/actions=%d", name, actionCount), func(b *testing.B) {
				chain, cut := newTestChain(b), newInterleavedCut(actionCount)
				for b.Loop() {
					process(chain, cut)
					shiftVersions(cut)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*actionCount), "ns/action")
			})
		}
		runBenchmark("whole", func(chain *testChain, cut []action.Action) {
			for index := range cut {
				chain.Add(&cut[index])
			}
			output, err := chain.Advance(chain.step)
			if err = cmp.Or(err, chain.RecordHistory()); err != nil || len(output.Ready) != len(cut) {
				b.Errorf("%d of %d actions are ready: %v", len(output.Ready), len(cut), err)
			}
		})
		runBenchmark("digest", func(_ *testChain, cut []action.Action) {
			for index := range cut {
				computeDigest(&cut[index])
			}
		})
	}
}

// BenchmarkLongGap holds 30 minutes of 3,000 actions/s behind a gap, in cuts of 100 ms, and then drains them.
func BenchmarkLongGap(b *testing.B) {
	const cutCount, cutSize = 18_000, 300
	for b.Loop() {
		store, err := kv.Open("", kv.Options{FS: vfs.Default, Directory: b.TempDir()}, "", nil)
		require.NoError(b, err)
		chain, cut, start := newTestChain(b), newInterleavedCut(cutSize), time.Now()
		chain.Chain, chain.step.Budget = New(testCluster, store, State{}), 1<<14
		for range cutCount {
			cut = slices.Clone(cut)
			shiftVersions(cut)
			chain.applyCut(cut...)
			require.NoError(b, chain.SpillAged())
		}
		b.ReportMetric(float64(time.Since(start))/(cutCount*cutSize), "spill-ns/action")
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
		b.ReportMetric(float64(store.DiskBytes())/(1<<20), "disk-MiB")

		start = time.Now()
		output := chain.applyCut(newAction(0, cutSize*benchmarkVersionStride))
		for output.Stop == StopBudget {
			output = chain.applyCut()
		}
		require.Equal(b, StopDrained, output.Stop)
		b.ReportMetric(float64(time.Since(start))/(cutCount*cutSize), "drain-ns/action")
		require.NoError(b, store.Close())
	}
}
