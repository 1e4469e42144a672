package cluster

import (
	"sync"

	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

var prefetchers = sync.Pool{New: func() any { return new(store.Prefetcher) }}

// prefetchState starts to load what every step reads. A small cluster's state has left the CPU cache since its last
// step, whose few actions would otherwise wait for one line after another (journal/alert-evaluation.md).
// It reads the ledger, so it requires hasCurrentLedger and recoverPanic.
func (c *Cluster) prefetchState() {
	if len(c.epochs) == 0 {
		return
	}
	p, newest := prefetchers.Get().(*store.Prefetcher), c.epochs[len(c.epochs)-1]
	defer prefetchers.Put(p)
	store.Prefetch(p, c)
	store.Prefetch(p, c.ledger)
	store.Prefetch(p, newest)
	store.PrefetchSlice(p, c.digestInput)
	store.PrefetchSlice(p, c.LedgerReport.FindingCounts)
	p.Flush()
	if newest.chain == nil {
		return
	}
	store.Prefetch(p, newest.chain)
	c.ledger.Prefetch(p)
	newest.chain.PrefetchHistory(p)
	p.Flush()
}
