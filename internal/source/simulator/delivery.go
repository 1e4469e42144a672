package simulator

import (
	"container/heap"
	"time"

	"github.com/to-harbor/plimsoll/action"
)

// DeliveryOptions describes the path from a source to the checker. The zero value delivers at once and in order.
// Loss changes verdicts, so it is part of Config.
type DeliveryOptions struct {
	// Delay is added to every action.
	Delay time.Duration
	// Jitter bounds a further, uniformly distributed delay of each action, which reorders actions.
	Jitter time.Duration
	// DuplicateRate is the probability that an action is delivered twice.
	DuplicateRate float64
}

// Delivery delays, reorders and duplicates actions. Its times are nanoseconds on the caller's clock.
type Delivery struct {
	options  DeliveryOptions
	random   *random
	inFlight arrivalHeap
	addCount int64
}

// NewDelivery returns an empty Delivery.
func NewDelivery(options DeliveryOptions, seed uint64) *Delivery {
	return &Delivery{options: options, random: newRandom(seed, "delivery")}
}

// Add sends next at the time now.
func (d *Delivery) Add(now int64, next action.Action) {
	d.scheduleArrival(now, &next)
	if d.random.Float64() < d.options.DuplicateRate {
		d.scheduleArrival(now, &next)
	}
}

func (d *Delivery) scheduleArrival(now int64, next *action.Action) {
	d.addCount++
	heap.Push(&d.inFlight, &arrival{now + int64(d.options.Delay) + d.random.Int64N(int64(d.options.Jitter)+1), d.addCount, next})
}

// TakeDue appends the actions that have arrived by now to destination, in order of arrival.
func (d *Delivery) TakeDue(now int64, destination []action.Action) []action.Action {
	for len(d.inFlight) > 0 && d.inFlight[0].time <= now {
		destination = append(destination, *heap.Pop(&d.inFlight).(*arrival).action)
	}
	return destination
}

// Len returns the number of actions that TakeDue has not yet returned.
func (d *Delivery) Len() int { return len(d.inFlight) }

type arrival struct {
	time, sequence int64
	action         *action.Action
}

type arrivalHeap []*arrival

func (h arrivalHeap) Len() int      { return len(h) }
func (h arrivalHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *arrivalHeap) Push(x any)   { *h = append(*h, x.(*arrival)) }

func (h arrivalHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}

func (h *arrivalHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
