package server

import (
	"container/heap"
	"context"
	"sync"
)

// maxStartedBytes bounds the bulk bodies that are being read or wait to be parsed. It keeps the encoders busy.
const maxStartedBytes = 16 << 20

// uploadQueue lets the bulk bodies that the node cannot take yet wait unread, where they cost no memory. The oldest goes
// first, and a retry keeps the age of its first attempt: actions that overtake others must be spilled to disk and read
// again, which halves the throughput (journal/overload.md). The zero value is empty.
type uploadQueue struct {
	mutex        sync.Mutex
	startedBytes int
	waiting      uploadHeap
}

type waitingUpload struct {
	firstArrival int64
	bodyBytes    int
	started      chan struct{}
	// heapIndex is -1 once the upload has started.
	heapIndex int
}

// tryAcquire is acquire if that need not wait.
func (q *uploadQueue) tryAcquire(bodyBytes int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	hasCapacity := q.startedBytes < maxStartedBytes
	if hasCapacity {
		q.startedBytes += bodyBytes
	}
	return hasCapacity
}

// acquire reports whether a body may be read before ctx ends. The caller must then call release.
func (q *uploadQueue) acquire(ctx context.Context, bodyBytes int, firstArrival int64) bool {
	upload := &waitingUpload{firstArrival: firstArrival, bodyBytes: bodyBytes, started: make(chan struct{})}
	q.mutex.Lock()
	heap.Push(&q.waiting, upload)
	q.startUploads()
	q.mutex.Unlock()
	select {
	case <-upload.started:
		return true
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if upload.heapIndex < 0 {
		return true
	}
	heap.Remove(&q.waiting, upload.heapIndex)
	return false
}

func (q *uploadQueue) release(bodyBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.startedBytes -= bodyBytes
	q.startUploads()
}

func (q *uploadQueue) startUploads() {
	for len(q.waiting) > 0 && q.startedBytes < maxStartedBytes {
		next := heap.Pop(&q.waiting).(*waitingUpload)
		q.startedBytes += next.bodyBytes
		next.heapIndex = -1
		close(next.started)
	}
}

type uploadHeap []*waitingUpload

func (h uploadHeap) Len() int           { return len(h) }
func (h uploadHeap) Less(a, b int) bool { return h[a].firstArrival < h[b].firstArrival }

func (h uploadHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *uploadHeap) Push(added any) {
	upload := added.(*waitingUpload)
	upload.heapIndex = len(*h)
	*h = append(*h, upload)
}

func (h *uploadHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
