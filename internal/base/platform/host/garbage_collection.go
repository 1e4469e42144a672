package host

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// The ledgers are outside the Go heap, so at ordinary load a collection is cheap and the heap can stay small
// (journal/cut-pipeline.md). At top load every collection marks the decoded actions in flight, so the heap gets
// enough headroom to keep collections rare (journal/throughput.md).
const (
	minGCPercent            = 50
	gcPercentStep           = 10
	targetGCInterval        = 2 * time.Second
	maxHeadroomBytesPerCore = 112 << 20
	gcTuningInterval        = 250 * time.Millisecond
	// An alert that meets a collection is about 6 ms later. So while that takes at most maxCheapHeadroomBytes, collections
	// are cheapIntervalFactor times rarer, which keeps them below 1% of the time (journal/latency.md).
	cheapIntervalFactor   = 3
	maxCheapHeadroomBytes = 384 << 20
	// A collection takes time by the bytes that it scans, which 10,000 clusters or connections make hundreds of megabytes.
	// Such a heap gets up to scannedHeadroomFactor times those (journal/many-clusters.md), but only what keeps the scans
	// below maxScannedBytesPerSecond. Otherwise each byte of an open incident would take five (journal/long-runs.md).
	scannedHeadroomFactor    = 4
	maxScannedBytesPerSecond = 160 << 20
	// headroomDecay halves the headroom in about 9 s. Memory that is returned early must be faulted in again.
	headroomDecay = 0.98
	// minLiveBytes bounds the percentage, by which the runtime also scales its minimum heap size.
	minLiveBytes = 64 << 20
	// The headroom is at most 1/headroomDivisor of the memory limit, whatever the core count.
	headroomDivisor = 6
	// The runtime's limit is soft, and omits the executable and what the ledgers grow between two samples. So it stays
	// 1/marginDivisor below the memory limit.
	marginDivisor = 6
)

// TuneGarbageCollection adapts the process's GC percentage to its allocation rate until ctx ends. LimitMemory still
// bounds the heap.
func TuneGarbageCollection(ctx context.Context, limitBytes int64, hasManyClusters func() bool) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	tuner := newGCTuner(runtime.GOMAXPROCS(0), limitBytes)
	for currentPercent := 0; ctx.Err() == nil; time.Sleep(gcTuningInterval) {
		metrics.Read(samples)
		tuner.hasManyClusters = hasManyClusters()
		tuner.observeScan(samples[2].Value.Uint64(), samples[3].Value.Uint64())
		if percent := tuner.computePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()); percent != currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
	}
}

type gcTuner struct {
	// Only a heap with many pointers may exceed maxHeadroomBytes, up to maxScannedHeadroomBytes.
	maxHeadroomBytes, maxScannedHeadroomBytes float64
	// Without hasManyClusters, most scanned bytes are large requests in flight, and headroom would multiply their peak.
	hasManyClusters bool
	// scannedBytes is the first reading after the collection cycleCount.
	scannedBytes  float64
	cycleCount    uint64
	headroomBytes float64
	percent       int
	// allocatedBytes holds the cumulative allocation at each call of the last targetGCInterval, oldest first.
	allocatedBytes [targetGCInterval / gcTuningInterval]uint64
}

func newGCTuner(coreCount int, limitBytes int64) gcTuner {
	return gcTuner{
		maxHeadroomBytes:        float64(min(int64(coreCount)*maxHeadroomBytesPerCore, limitBytes/headroomDivisor)),
		maxScannedHeadroomBytes: float64(limitBytes / headroomDivisor),
	}
}

// observeScan takes the scannable memory, which includes the garbage since the last of cycleCount collections.
func (t *gcTuner) observeScan(scannableBytes, cycleCount uint64) {
	if cycleCount != t.cycleCount {
		t.scannedBytes, t.cycleCount = float64(scannableBytes), cycleCount
	}
}

// computePercent must be called once per gcTuningInterval. It ignores changes of less than an eighth, because each change
// stops the world.
func (t *gcTuner) computePercent(allocatedBytes, liveBytes uint64) int {
	recentBytes := float64(allocatedBytes - t.allocatedBytes[0])
	t.allocatedBytes[copy(t.allocatedBytes[:], t.allocatedBytes[1:])] = allocatedBytes
	neededBytes := max(recentBytes, min(cheapIntervalFactor*recentBytes, maxCheapHeadroomBytes))
	t.headroomBytes = min(max(neededBytes, t.headroomBytes*headroomDecay), t.maxHeadroomBytes)
	scannedHeadroomBytes := 0.0
	if t.hasManyClusters {
		neededFactor := recentBytes / targetGCInterval.Seconds() / maxScannedBytesPerSecond
		scannedHeadroomBytes = min(min(neededFactor, scannedHeadroomFactor)*t.scannedBytes, t.maxScannedHeadroomBytes)
	}
	percent := int(100 * max(t.headroomBytes, scannedHeadroomBytes) / float64(max(liveBytes, minLiveBytes)))
	percent = max(minGCPercent, percent-percent%gcPercentStep)
	if 8*max(percent-t.percent, t.percent-percent) >= t.percent {
		t.percent = percent
	}
	return t.percent
}

// LimitMemory makes the garbage collector keep the Go heap and the ledgers together within limitBytes, until ctx ends.
func LimitMemory(ctx context.Context, limitBytes int64) {
	for currentBytes := int64(0); ctx.Err() == nil; time.Sleep(gcTuningInterval) {
		if runtimeBytes := computeRuntimeLimit(limitBytes, offheap.CountResidentBytes()); runtimeBytes != currentBytes {
			currentBytes = runtimeBytes
			debug.SetMemoryLimit(runtimeBytes)
		}
	}
}

// computeRuntimeLimit changes in steps of 1/64 of limitBytes, because each change stops the world. It keeps a quarter,
// because collecting without a pause would not shrink the ledgers.
func computeRuntimeLimit(limitBytes, offHeapBytes int64) int64 {
	stepBytes := max(limitBytes/64, 1)
	return max(limitBytes-limitBytes/marginDivisor-(offHeapBytes+stepBytes-1)/stepBytes*stepBytes, limitBytes/4)
}
