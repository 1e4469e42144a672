package client

import (
	"math/rand/v2"
	"sync"
)

// minStickyBatchCount is the number of a cluster's bulk batches in flight from which the next follows them.
const minStickyBatchCount = 8

// bulkBalancer spreads bulk batches over the nodes, because decoding one costs more than forwarding it. The many
// batches of a large backlog stay on one node, since several queues would reorder them (journal/backlog-speed.md).
type bulkBalancer struct {
	mutex sync.Mutex
	// Both maps have only keys with a batch in flight.
	clusters      map[string]bulkAssignment
	inFlightBytes map[*node]int
}

type bulkAssignment struct {
	node       *node
	batchCount int
}

// assignNode returns the node to try first for a batch, and a function to call when the batch has ended.
func (b *bulkBalancer) assignNode(nodes []*node, cluster string, bodyBytes int) (selected *node, release func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.clusters == nil {
		b.clusters, b.inFlightBytes = map[string]bulkAssignment{}, map[*node]int{}
	}
	assignment := b.clusters[cluster]
	if assignment.batchCount < minStickyBatchCount || isRefusing(assignment.node) {
		assignment.node = b.selectLeastLoaded(nodes, assignment.node)
	}
	assignment.batchCount++
	b.clusters[cluster] = assignment
	b.inFlightBytes[assignment.node] += bodyBytes
	return assignment.node, func() { b.releaseBatch(assignment.node, cluster, bodyBytes) }
}

func (b *bulkBalancer) isIdle() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.clusters) == 0
}

func isRefusing(n *node) bool { return n.isAvoided() || n.isOverloaded() }

// selectLeastLoaded breaks ties at random, so that separate clients spread too. A cluster that is alone stays on current.
func (b *bulkBalancer) selectLeastLoaded(nodes []*node, current *node) *node {
	if current != nil && len(b.clusters) == 1 && !isRefusing(current) {
		return current
	}
	first := rand.N(len(nodes))
	selected := nodes[first]
	for offset := range nodes {
		candidate := nodes[(first+offset)%len(nodes)]
		if !isRefusing(candidate) && (isRefusing(selected) || b.inFlightBytes[candidate] < b.inFlightBytes[selected]) {
			selected = candidate
		}
	}
	return selected
}

func (b *bulkBalancer) releaseBatch(assigned *node, cluster string, bodyBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.inFlightBytes[assigned] -= bodyBytes
	if b.inFlightBytes[assigned] == 0 {
		delete(b.inFlightBytes, assigned)
	}
	assignment := b.clusters[cluster]
	assignment.batchCount--
	b.clusters[cluster] = assignment
	if assignment.batchCount == 0 {
		delete(b.clusters, cluster)
	}
}
