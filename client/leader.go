package client

import (
	"context"
	"sync"
)

// leaderTracker knows which node of a cell leads. The zero value knows none.
type leaderTracker struct {
	mutex sync.Mutex
	// leader is nil while no node is known to lead.
	leader *node
	// changed is closed when another node is found to lead. It is nil while nothing waits for that.
	changed chan struct{}
}

// watch returns the leader or nil, and a channel that is closed once another node leads.
func (t *leaderTracker) watch() (leader *node, changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return t.leader, t.changed
}

func (t *leaderTracker) getLeader() *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.leader
}

// record takes the statement of n on whether it leads.
func (t *leaderTracker) record(n *node, isLeader bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case isLeader == (t.leader == n):
	case !isLeader:
		t.leader = nil
	default:
		t.leader = n
		if t.changed != nil {
			close(t.changed)
			t.changed = nil
		}
	}
}

// awaitNewLeader asks each other node to report once it leads. Unlike a hedge, that costs the cell nothing while its
// leader is only slow, so it needs no budget. A node has at most one such request, which lasts as long as its stream.
func (p *nodePool) awaitNewLeader() {
	leader := p.leadership.getLeader()
	for _, n := range p.nodes {
		if n == leader || !p.hasStreams.Load() || !n.isAwaited.CompareAndSwap(false, true) {
			continue
		}
		go func() {
			defer n.isAwaited.Store(false)
			stream, _ := n.streamSlot.waitForStream(context.Background(), p.client, n.url) // The next late batch tries again.
			if stream != nil && stream.waitForLeadership() {
				n.restore()
				p.leadership.record(n, true)
			}
		}()
	}
}
