package server

import (
	"math"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/actionstream"
)

const (
	// A batch costs a node as much CPU time as about ten actions, so batchRatePerCore takes a third of the machine
	// (journal/latency.md).
	batchRatePerCore = 1500
	// contendedRateDivisor applies while other processes compete for the cores (journal/busy-host.md).
	contendedRateDivisor = 2
	// maxBatchInterval bounds the delay that pacing adds to an alert.
	maxBatchInterval = 50 * time.Millisecond
	pacingWindow     = 100 * time.Millisecond
)

// batchPacer computes the batch interval at which all sources together send targetRate batches a second. Without it,
// hundreds of sources are slowed only by the queues of a saturated node. It is safe for concurrent use.
type batchPacer struct {
	targetRate float64
	// isContended can be nil.
	isContended func() bool

	mutex       sync.Mutex
	windowStart time.Time
	batchCount  int
	interval    time.Duration
}

// recordBatch counts a batch at now, and returns the interval that its source should keep, or 0 for any.
func (p *batchPacer) recordBatch(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.batchCount++
	if elapsed := now.Sub(p.windowStart); elapsed >= pacingWindow {
		targetRate := p.targetRate
		if p.isContended != nil && p.isContended() {
			targetRate /= contendedRateDivisor
		}
		// The square root damps the loop, since a source hears of an interval only with its next reply.
		factor := math.Sqrt(float64(p.batchCount) / elapsed.Seconds() / targetRate)
		p.interval = min(max(time.Duration(float64(p.interval)*factor), actionstream.DefaultBatchInterval), maxBatchInterval)
		p.windowStart = now
		p.batchCount = 0
	}
	if p.interval <= actionstream.DefaultBatchInterval {
		return 0
	}
	return p.interval
}
