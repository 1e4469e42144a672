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
		staged := t.state.Arrivals[name]
		isPrepared := staged.Complete != nil && staged.Generation == getGeneration(name) &&
			tracked.Ownership == cluster.Ownership{Generation: staged.Generation, IsFenced: true}
		if tracked.AwaitsArrival && !isPrepared {
			incomplete[name] = tracked.Ownership
		}
	}
	return incomplete
}
