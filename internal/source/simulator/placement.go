package simulator

// candidate is a node or pool that a placementQueue can hold.
type candidate interface{ getQueuedFlag() *bool }

func (n *node) getQueuedFlag() *bool { return &n.scheduler.isQueued }
func (p *pool) getQueuedFlag() *bool { return &p.allocator.isQueued }

// placementQueue bin-packs pods: it fills the candidate that most recently gained free capacity until a pod does
// not fit. So the nodes and pools in use stay nearly full, at a constant amortized cost for each pod.
type placementQueue[T candidate] struct {
	candidates  []T
	pendingPods queue[*pod]
}

func (q *placementQueue[T]) addCandidate(target T) {
	if isQueued := target.getQueuedFlag(); !*isQueued {
		*isQueued = true
		q.candidates = append(q.candidates, target)
	}
}

// placePods calls tryPlace for pending pods while candidates remain. It rejects a pod that exhausts them.
func (q *placementQueue[T]) placePods(c *Cluster, tryPlace func(*pod, T) bool) {
	for len(q.candidates) > 0 && !q.pendingPods.isEmpty() {
		next := q.pendingPods.pop()
		for last := len(q.candidates) - 1; last >= 0 && !tryPlace(next, q.candidates[last]); last-- {
			*q.candidates[last].getQueuedFlag() = false
			q.candidates = q.candidates[:last]
		}
		if len(q.candidates) == 0 {
			c.publishEvent(podRejected, next)
		}
	}
}
