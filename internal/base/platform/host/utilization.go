package host

import (
	"context"
	"math"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// utilizationInterval is no divisor of a node's tick, so that the samples do not coincide with periodic work.
	utilizationInterval = 37 * time.Millisecond
	// utilizationTimeConstant is that of the exponential average. About the last 10 s determine it.
	utilizationTimeConstant = 5 * time.Second
)

// StartUtilizationMeter returns a function that returns the share of the cores that this process has demanded in about the
// last 10 s, from 0 to 1. The meter stops when ctx ends.
//
// It samples the goroutines that run or are runnable, and not the CPU time. So the share rises if a hypervisor, a quota or
// another process withholds the cores (journal/automatic-balancing.md).
func StartUtilizationMeter(ctx context.Context) func() float64 {
	var mean atomic.Pointer[float64]
	mean.Store(new(0.0))
	go func() {
		counts := []metrics.Sample{
			{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"},
		}
		for sampledAt := time.Now(); ctx.Err() == nil; {
			time.Sleep(utilizationInterval)
			metrics.Read(counts)
			elapsed := time.Since(sampledAt)
			sampledAt = sampledAt.Add(elapsed)
			// One of the running goroutines is this one.
			demand := float64(counts[0].Value.Uint64()+counts[1].Value.Uint64()) - 1
			idleShare := 1 - min(max(demand/float64(counts[2].Value.Uint64()), 0), 1)
			// No core was available during the time by which the sample is late.
			share := 1 - idleShare*utilizationInterval.Seconds()/elapsed.Seconds()
			weight := 1 - math.Exp(-elapsed.Seconds()/utilizationTimeConstant.Seconds())
			mean.Store(new(*mean.Load()*(1-weight) + share*weight))
		}
	}()
	return func() float64 { return *mean.Load() }
}
