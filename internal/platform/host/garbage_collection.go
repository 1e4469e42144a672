package host

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The ledgers hold no pointers, so at ordinary load a collection is cheap and the heap can stay small
// (journal/cut-pipeline.md). At top load every collection marks the decoded actions in flight, so the heap gets
// enough headroom to keep collections rare (journal/throughput.md).
const (
	minGCPercent            = 50
	gcPercentStep           = 10
	targetGCInterval        = 2 * time.Second
	maxHeadroomBytesPerCore = 112 << 20
	gcTuningInterval        = 250 * time.Millisecond
	// headroomDecay halves the headroom in about 9 s. Memory that is returned early must be faulted in again.
	headroomDecay = 0.98
	// minLiveBytes bounds the percentage, by which the runtime also scales its minimum heap size.
	minLiveBytes = 64 << 20
)

// TuneGarbageCollection adapts the process's GC percentage to its allocation rate until ctx ends. GOMEMLIMIT still
// bounds the heap.
func TuneGarbageCollection(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	tuner := gcTuner{maxHeadroomBytes: float64(runtime.GOMAXPROCS(0)) * maxHeadroomBytesPerCore}
	for currentPercent := 0; ctx.Err() == nil; time.Sleep(gcTuningInterval) {
		metrics.Read(samples)
		if percent := tuner.computePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()); percent != currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
	}
}

type gcTuner struct {
	maxHeadroomBytes float64
	headroomBytes    float64
	// allocatedBytes holds the cumulative allocation at each call of the last targetGCInterval, oldest first.
	allocatedBytes [targetGCInterval / gcTuningInterval]uint64
}

// computePercent must be called once per gcTuningInterval. It returns a multiple of gcPercentStep, because each change
// stops the world.
func (t *gcTuner) computePercent(allocatedBytes, liveBytes uint64) int {
	recentBytes := float64(allocatedBytes - t.allocatedBytes[0])
	t.allocatedBytes[copy(t.allocatedBytes[:], t.allocatedBytes[1:])] = allocatedBytes
	t.headroomBytes = min(max(recentBytes, t.headroomBytes*headroomDecay), t.maxHeadroomBytes)
	percent := int(100 * t.headroomBytes / float64(max(liveBytes, minLiveBytes)))
	return max(minGCPercent, percent-percent%gcPercentStep)
}
