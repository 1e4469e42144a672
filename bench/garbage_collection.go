package main

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const allocationPollInterval = 100 * time.Millisecond

// startManualCollection replaces automatic garbage collection, until ctx ends, with one explicit collection now and
// one after each garbageBytes of allocation. An automatic collection has a heap goal, which it meets by making
// every goroutine that allocates mark the simulated fleet, so it delays requests (journal/baseline.md).
func startManualCollection(ctx context.Context, garbageBytes uint64) {
	previousPercent := debug.SetGCPercent(-1)
	runtime.GC()
	go func() {
		defer debug.SetGCPercent(previousPercent)
		for threshold := readAllocatedBytes() + garbageBytes; ctx.Err() == nil; time.Sleep(allocationPollInterval) {
			if allocatedBytes := readAllocatedBytes(); allocatedBytes >= threshold {
				threshold = allocatedBytes + garbageBytes
				runtime.GC()
			}
		}
	}()
}

func readAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
