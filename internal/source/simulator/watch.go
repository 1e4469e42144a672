package simulator

// queue is a first-in, first-out queue.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) push(item T) {
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		q.items, q.head = append(q.items[:0], q.items[q.head:]...), 0
	}
	q.items = append(q.items, item)
}

func (q *queue[T]) pop() T {
	item := q.items[q.head]
	q.head++
	if q.isEmpty() {
		clear(q.items)
		q.items, q.head = q.items[:0], 0
	}
	return item
}

func (q *queue[T]) isEmpty() bool { return q.head == len(q.items) }

func (q *queue[T]) listItems() []T { return q.items[q.head:] }

// watch delivers events to one controller in order, each between lag and 2*lag steps after it was sent.
type watch[T any] struct {
	cluster *Cluster
	lag     int
	handle  func(T)
	pending queue[delayed[T]]
}

type delayed[T any] struct {
	dueStep int
	event   T
}

// newWatch returns a watch whose lag is lagFactor times Config.WatchLag. Every step of c polls it.
func newWatch[T any](c *Cluster, lagFactor int, handle func(T)) *watch[T] {
	created := &watch[T]{cluster: c, lag: lagFactor * c.config.WatchLag, handle: handle}
	c.tasks = append(c.tasks, created.deliverDueEvents)
	return created
}

func (w *watch[T]) send(event T) {
	w.pending.push(delayed[T]{w.cluster.step + w.lag + w.cluster.random.IntN(w.lag+1), event})
}

func (w *watch[T]) deliverDueEvents() {
	for !w.pending.isEmpty() && w.pending.listItems()[0].dueStep <= w.cluster.step {
		w.handle(w.pending.pop().event)
	}
}

// podEvent is a change to a pod or to its claim.
type podEvent struct {
	kind podEventKind
	pod  *pod
}

type podEventKind int

const (
	podCreated podEventKind = iota
	claimCreated
	claimAllocated
	podBound
	podRejected
	podTerminating
	podUnbound
	claimReleased
	podEventKindCount
)

// watchPods subscribes handle to the events of the given kinds.
func (c *Cluster) watchPods(lagFactor int, handle func(podEvent), kinds ...podEventKind) *watch[podEvent] {
	created := newWatch(c, lagFactor, handle)
	for _, kind := range kinds {
		c.podWatches[kind] = append(c.podWatches[kind], created)
	}
	return created
}

func (c *Cluster) publishEvent(kind podEventKind, subject *pod) {
	for _, subscriber := range c.podWatches[kind] {
		subscriber.send(podEvent{kind, subject})
	}
}
