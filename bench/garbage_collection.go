package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

const (
	allocationPollInterval = 100 * time.Millisecond
	// garbageBytesPerAction is about what the generator allocates for an action that is not pregenerated.
	garbageBytesPerAction = 2 << 10
	// The clients allocate about garbageBytesPerSentAction for requests. While a faulty release runs, the feeds' readers
	// add garbageBytesPerReleaseAction.
	garbageBytesPerSentAction    = 2 << 10
	garbageBytesPerReleaseAction = 8 << 10
)

// startManualCollection replaces automatic garbage collection, until ctx ends, with one explicit collection now and
// one after each garbageBytes of allocation. An automatic collection has a heap goal, which it meets by making
// every goroutine that allocates mark the simulated fleet, so it delays requests (journal/studies/baseline.md).
// The load is expected to allocate expectedBytes.
func startManualCollection(ctx context.Context, garbageBytes, expectedBytes uint64) {
	previousPercent := debug.SetGCPercent(-1)
	touchMemory(min(garbageBytes, expectedBytes))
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

// touchMemory allocates and writes byteCount bytes of garbage. On a virtual machine, the page faults of fresh memory would
// otherwise be a third of the generator's CPU time during the load (journal/simulator.md).
func touchMemory(byteCount uint64) {
	var workers sync.WaitGroup
	workerCount := uint64(runtime.GOMAXPROCS(0))
	for range workerCount {
		workers.Go(func() {
			memory := make([]byte, byteCount/workerCount)
			for offset := 0; offset < len(memory); offset += os.Getpagesize() {
				memory[offset] = 1
			}
			runtime.KeepAlive(memory)
		})
	}
	workers.Wait()
}

func readAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// generatorUsage is what this process has consumed.
type generatorUsage struct {
	CPUSeconds      float64 `json:"cpu_seconds"`
	AllocatedGiB    float64 `json:"allocated_gib"`
	CollectionCount int64   `json:"garbage_collections"`
}

func readGeneratorUsage() generatorUsage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	var collections debug.GCStats
	debug.ReadGCStats(&collections)
	return generatorUsage{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), float64(readAllocatedBytes()) / (1 << 30), collections.NumGC}
}

func (u generatorUsage) subtract(earlier generatorUsage) generatorUsage {
	return generatorUsage{u.CPUSeconds - earlier.CPUSeconds, u.AllocatedGiB - earlier.AllocatedGiB, u.CollectionCount - earlier.CollectionCount}
}
