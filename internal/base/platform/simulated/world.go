// Package simulated implements platform.Platform for the machines of a whole cell, on one goroutine and in virtual
// time. A seed determines every delay, loss and torn write, so a run can be repeated exactly.
//
// A test adds machines, starts a process on each, and advances time with RunFor or RunUntil. Between those calls, and
// in the callbacks of Schedule, it may inject faults and call into the nodes as if it were on their loops.
package simulated

import (
	"container/heap"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// World is the scheduler and the network of a simulation.
type World struct {
	// Network may be changed at any time, and applies to the messages sent from then on.
	Network NetworkConditions
	// BeforeCallback, if set, is called with the machine's name before each callback of a process.
	BeforeCallback func(name string)

	random   *rand.Rand
	now      atomic.Int64
	machines map[string]*Machine
	links    map[linkKey]*link

	mutex      sync.Mutex
	events     eventHeap
	eventCount uint64
	digest     uint64
}

// NewWorld returns a world with a fast network that loses nothing.
func NewWorld(seed uint64) *World {
	return &World{
		Network:  ReliableNetwork,
		random:   rand.New(rand.NewPCG(seed, 0)),
		machines: map[string]*Machine{},
		links:    map[linkKey]*link{},
	}
}

// NewRandom returns a generator that the seed determines.
func (w *World) NewRandom() *rand.Rand { return rand.New(rand.NewPCG(w.random.Uint64(), 0)) }

// GetElapsed returns the virtual time since the world began.
func (w *World) GetElapsed() time.Duration { return time.Duration(w.now.Load()) }

// GetDigest returns a hash of the order and times of all events so far. Equal runs have equal digests.
func (w *World) GetDigest() uint64 { return w.digest }

// Schedule runs callback after delay, outside any process.
func (w *World) Schedule(delay time.Duration, callback func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.eventCount++
	heap.Push(&w.events, &event{time: w.GetElapsed() + max(delay, 0), number: w.eventCount, callback: callback})
}

// RunFor advances time by duration.
func (w *World) RunFor(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// RunUntil calls isDone before each event, and advances time until it returns true or timeout has passed.
func (w *World) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := w.GetElapsed() + timeout
	for !isDone() {
		next := w.popEvent(deadline)
		if next == nil {
			w.now.Store(int64(deadline))
			return false
		}
		w.now.Store(int64(next.time))
		w.digest = (w.digest^uint64(next.time))*0x100000001b3 + next.number
		next.callback()
	}
	return true
}

func (w *World) popEvent(deadline time.Duration) *event {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.events) == 0 || w.events[0].time > deadline {
		return nil
	}
	return heap.Pop(&w.events).(*event)
}

// DrawDuration returns a duration from low to high inclusive.
func DrawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)+1))
}

type event struct {
	time     time.Duration
	number   uint64
	callback func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || (h[i].time == h[j].time && h[i].number < h[j].number)
}
func (h *eventHeap) Push(item any) { *h = append(*h, item.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
