package ledger

import (
	"runtime"

	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// holdHeap keeps heap until release is called or holder is garbage collected. So a method of holder that reads the heap
// must keep its receiver alive to its end.
func holdHeap[T any](holder *T, heap *offheap.Heap) (release func()) {
	release = heap.Hold()
	runtime.AddCleanup(holder, func(release func()) { release() }, release)
	return release
}

// Close frees the ledger's memory, as soon as its frozen views are written. No other method may be called afterwards.
// Without it, that waits for the garbage collector, whose pace ignores this memory.
func (l *Ledger) Close() {
	if release := l.releaseHeap; release != nil {
		*l = Ledger{}
		release()
	}
}

// MeasureHeap returns the memory that the ledger has outside the Go heap, with its free space.
func (l *Ledger) MeasureHeap() int64 { return l.context.Heap.CountBytes() }

// HasViews reports whether a Frozen may still be read.
func (l *Ledger) HasViews() bool { return l.context.Heap.CountHolders() > 1 }

func (l *Ledger) checkViews() {
	l.context.HasViews = l.context.HasViews && l.HasViews()
}

func (l *Ledger) reclaimHeap() {
	if !l.context.HasViews {
		l.context.Heap.Reclaim()
	}
}

// finishRead ends a method that has read the heap and returns result.
func (l *Ledger) finishRead(result any) {
	if invariants.Enabled {
		offheap.VerifyDetached(result)
	}
	runtime.KeepAlive(l)
}

// finishCall ends a method that has changed the ledger.
func (l *Ledger) finishCall(output *Output) {
	l.reclaimHeap()
	if invariants.Enabled {
		l.verifyHeap()
		offheap.VerifyDetached(output)
	}
	runtime.KeepAlive(l)
}

// These keep verifyHeap from slowing a test by more than a constant factor, and from stalling a large ledger.
const (
	verifiedValuesPerAllocation = 64
	maxVerifiedBytes            = 4 << 20
)

// verifyHeap finds leaks, dangling pointers and wrong reference counts.
func (l *Ledger) verifyHeap() {
	heap := l.context.Heap
	if !l.context.HasViews && heap.CountAllocations() >= l.verifyAt && heap.CountBytes() <= maxVerifiedBytes {
		l.verifyAt = heap.CountAllocations() + heap.Verify(l)/verifiedValuesPerAllocation
	}
}
