package pipeline

import (
	"container/heap"
	"time"
)

// dueQueue orders runners by time. A runner that is scheduled again leaves an invalid element behind, so that the heap
// never writes to a runner, which would be a cache miss. The zero value is empty.
type dueQueue struct{ elements dueHeap }

type dueElement struct {
	at     time.Duration
	runner *runner
}

// push replaces the element of r in any queue.
func (q *dueQueue) push(r *runner, at time.Duration) {
	r.scheduledIn, r.scheduledAt = q, at
	// Unlike heap.Push, this does not allocate.
	q.elements = append(q.elements, dueElement{at, r})
	heap.Fix(&q.elements, len(q.elements)-1)
}

// getFirstTime returns at most the time of peek, or notDue.
func (q *dueQueue) getFirstTime() time.Duration {
	if len(q.elements) == 0 {
		return notDue
	}
	return q.elements[0].at
}

func (q *dueQueue) isValid(element dueElement) bool {
	return element.runner.scheduledIn == q && element.runner.scheduledAt == element.at
}

// takeElements removes up to maxCount leading elements while isSelected holds, without reading their runners. The caller
// must clear runner.scheduledIn of each valid one.
func (q *dueQueue) takeElements(maxCount int, isSelected func(at time.Duration, takenCount int) bool) (taken []dueElement) {
	for len(taken) < maxCount && len(q.elements) > 0 && isSelected(q.elements[0].at, len(taken)) {
		taken = append(taken, q.elements[0])
		heap.Pop(&q.elements)
	}
	return taken
}

// peek returns the runner with the earliest time, or nil.
func (q *dueQueue) peek() *runner {
	for len(q.elements) > 0 {
		if first := q.elements[0]; q.isValid(first) {
			return first.runner
		}
		heap.Pop(&q.elements)
	}
	return nil
}

// pop removes the runner that peek has just returned.
func (q *dueQueue) pop() {
	q.elements[0].runner.scheduledIn = nil
	heap.Pop(&q.elements)
}

func (q *dueQueue) takeAll() (runners []*runner) {
	for r := q.peek(); r != nil; r = q.peek() {
		q.pop()
		runners = append(runners, r)
	}
	return runners
}

// dueHeap implements heap.Interface, except that Pop returns nothing.
type dueHeap []dueElement

func (h *dueHeap) Len() int           { return len(*h) }
func (h *dueHeap) Less(a, b int) bool { return (*h)[a].at < (*h)[b].at }
func (h *dueHeap) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *dueHeap) Push(added any)     { *h = append(*h, added.(dueElement)) }

func (h *dueHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
