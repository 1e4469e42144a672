package ledger

import "github.com/to-harbor/plimsoll/internal/engine/ledger/store"

// Prefetch starts to load the part of the state that every call of Apply reads, and flushes p.
func (l *Ledger) Prefetch(p *store.Prefetcher) {
	store.Prefetch(p, l.context.Settings)
	store.Prefetch(p, l.tracker)
	store.Prefetch(p, l.trackers)
	store.Prefetch(p, l.pipeline.router)
	store.Prefetch(p, l.pipeline.tenants)
	store.Prefetch(p, l.pipeline.owners)
	p.Flush()
	l.tracker.PrefetchLists(p)
	l.pipeline.router.PrefetchLists(p)
	l.pipeline.tenants.PrefetchShards(p)
	l.pipeline.owners.PrefetchShards(p)
	p.Flush()
}
