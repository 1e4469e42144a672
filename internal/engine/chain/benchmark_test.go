package chain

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
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

const benchmarkVersionStride = 5

// newInterleavedBatch returns binds and unbinds with sparse versions, in the order of four concurrent senders.
func newInterleavedBatch(actionCount int) []action.Action {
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

// shiftVersions turns a batch into the one that follows it.
func shiftVersions(batch []action.Action) {
	for index := range batch {
		batch[index].Version += int64(len(batch)) * benchmarkVersionStride
		batch[index].PrevVersion += int64(len(batch)) * benchmarkVersionStride
	}
}

func BenchmarkAdvance(b *testing.B) {
	for _, actionCount := range []int{4, 100, 10_000} {
		runBenchmark := func(name string, process func(*testChain, []action.Action)) {
			b.Run(fmt.Sprintf("%s/actions=%d", name, actionCount), func(b *testing.B) {
				chain, batch := newTestChain(b), newInterleavedBatch(actionCount)
				for b.Loop() {
					process(chain, batch)
					shiftVersions(batch)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*actionCount), "ns/action")
			})
		}
		runBenchmark("whole", func(chain *testChain, batch []action.Action) {
			for index := range batch {
				chain.Add(NewArrival(&batch[index]))
			}
			output, err := chain.Advance(chain.step)
			if err = cmp.Or(err, chain.RecordHistory()); err != nil || len(output.Ready) != len(batch) {
				b.Errorf("%d of %d actions are ready: %v", len(output.Ready), len(batch), err)
			}
		})
		runBenchmark("digest", func(_ *testChain, batch []action.Action) {
			for index := range batch {
				computeDigest(&batch[index])
			}
		})
	}
}

// BenchmarkLongGap holds 30 minutes of 3,000 actions/s behind a gap, in batches of 100 ms, and then drains them.
func BenchmarkLongGap(b *testing.B) {
	const batchCount, batchSize = 18_000, 300
	for b.Loop() {
		store, err := kv.Open("", kv.Options{FS: vfs.Default, Directory: b.TempDir()}, "", nil)
		require.NoError(b, err)
		chain, batch, start := newTestChain(b), newInterleavedBatch(batchSize), time.Now()
		chain.Chain, chain.step.MaxActionCount = New(testCluster, store, State{}), 1<<14
		for index := range batchCount {
			batch = slices.Clone(batch)
			shiftVersions(batch)
			chain.runStep(batch...)
			if index%32 == 0 {
				require.NoError(b, chain.Spill())
			}
		}
		b.ReportMetric(float64(time.Since(start))/(batchCount*batchSize), "spill-ns/action")
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
		b.ReportMetric(float64(store.DiskBytes())/(1<<20), "disk-MiB")

		start = time.Now()
		output := chain.runStep(newAction(0, batchSize*benchmarkVersionStride))
		for output.Stop == StopBudget {
			output = chain.runStep()
		}
		require.Equal(b, StopDrained, output.Stop)
		b.ReportMetric(float64(time.Since(start))/(batchCount*batchSize), "drain-ns/action")
		require.NoError(b, store.Close())
	}
}
