package incident

import (
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// ListIncompleteArrivals returns the ownership of each cluster that has the ledger of a move, but will not get its incidents
// from the Unfence at getGeneration(name). The incidents arrive last, so such a cluster can lack its verdicts and lease too.
func (t *Tracker) ListIncompleteArrivals(getGeneration func(name string) uint64) map[string]cluster.Ownership {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	incomplete := map[string]cluster.Ownership{}
	for name, tracked := range t.state.Clusters {
		if generation := t.state.findPreparedArrival(name); tracked.AwaitsArrival && (generation == 0 || generation != getGeneration(name)) {
			incomplete[name] = tracked.Ownership
		}
	}
	return incomplete
}

// FindPreparedArrival returns the generation of a move of the cluster name that lacks only its Unfence in this cell, or 0.
func (t *Tracker) FindPreparedArrival(name string) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.findPreparedArrival(name)
}

func (s *State) findPreparedArrival(name string) uint64 {
	staged, tracked := s.Arrivals[name], s.Clusters[name]
	if tracked == nil || staged.Complete == nil || tracked.Ownership != (cluster.Ownership{Generation: staged.Generation, IsFenced: true}) {
		return 0
	}
	return staged.Generation
}
