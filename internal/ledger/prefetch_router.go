package ledger

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// With a large state, an action's time goes to dependent cache misses. So each stage works in windows, and first
// prefetches what the window will read, one level of pointers at a time for all its messages. The prefetch code only
// reads, and no result depends on it. journal/ledger-speed.md has the measurements.
const (
	prefetchWindow = 128
	// minPrefetchCount is the smallest window in which enough misses overlap to pay for prefetching.
	minPrefetchCount = 2
	// maxPrefetchedElements bounds the claims and entries of one action that are prefetched.
	maxPrefetchedElements = 4
)

// getWindow returns the window of messages that starts at start.
func getWindow[M any](messages []M, start int) []M {
	return messages[start:min(len(messages), start+prefetchWindow)]
}

// routerKeys holds the names that the router will look up in a window.
type routerKeys struct {
	objects                  [objectKindCount]store.KeyBatch
	namespaces, nodes, pools store.KeyBatch
}

func (r *router) prefetchActions(actions []*action.Action) {
	if len(actions) < minPrefetchCount {
		return
	}
	var p store.Prefetcher
	for _, current := range actions {
		store.Prefetch(&p, current)
	}
	p.Flush()
	var bodies [prefetchWindow]action.Body
	for index, current := range actions {
		bodies[index] = current.Body
		store.PrefetchString(&p, current.Tenant)
	}
	r.prefetchBodies(&p, bodies[:len(actions)])
}

func (r *router) prefetchBodies(p *store.Prefetcher, bodies []action.Body) {
	r.keys.collect(p, bodies)
	pods := r.objects[podKind].PrefetchKeys(p, &r.keys.objects[podKind])
	claims := r.objects[claimKind].PrefetchKeys(p, &r.keys.objects[claimKind])
	namespaces := r.namespaces.PrefetchKeys(p, &r.keys.namespaces)
	nodes, pools := r.nodes.PrefetchKeys(p, &r.keys.nodes), r.pools.PrefetchKeys(p, &r.keys.pools)
	r.objects[podKind].PrefetchFree(p, len(nodes))
	r.objects[claimKind].PrefetchFree(p, len(pools))
	r.listings.PrefetchFree(p, len(pools))
	p.Flush()

	r.namespaces.PrefetchNames(p, namespaces)
	namespaces = append(r.prefetchedNamespaces[:0], namespaces...)
	namespaces = r.prefetchReferences(p, podKind, pods, namespaces)
	namespaces = r.prefetchReferences(p, claimKind, claims, namespaces)
	r.nodes.PrefetchNames(p, nodes)
	r.pools.PrefetchNames(p, pools)
	p.Flush()

	for _, handle := range pods {
		if first := r.getObject(podKind, store.Handle(handle)).firstListing; first != 0 {
			r.objects[claimKind].Prefetch(p, r.listings.Get(first).Header.claim)
		}
	}
	for _, index := range namespaces {
		store.PrefetchString(p, r.namespaces.Get(index).tenantName)
	}
	p.Flush()
	r.prefetchedNamespaces = namespaces
}

// prefetchReferences queues the namespaces and listings of objects, and appends the former to namespaces.
func (r *router) prefetchReferences(p *store.Prefetcher, kind objectKind, objects, namespaces []uint32) []uint32 {
	for _, handle := range objects {
		existing := r.getObject(kind, store.Handle(handle))
		if r.listings.Prefetch(p, existing.firstListing); existing.isLive() {
			store.Prefetch(p, &r.namespaces.Get(existing.namespace).objectCounts)
			namespaces = append(namespaces, existing.namespace)
		}
	}
	return namespaces
}

// collect prefetches the bodies themselves and adds their names.
func (k *routerKeys) collect(p *store.Prefetcher, bodies []action.Body) {
	for _, body := range bodies {
		switch body := body.(type) {
		case *action.Bind:
			store.Prefetch(p, body)
		case *action.Unbind:
			store.Prefetch(p, body)
		case *action.Allocate:
			store.Prefetch(p, body)
		case *action.Release:
			store.Prefetch(p, body)
		}
	}
	p.Flush()
	for _, body := range bodies {
		k.collectFields(p, body)
	}
	p.Flush()
	for _, body := range bodies {
		k.collectElements(p, body)
	}
	p.Flush()
}

func (k *routerKeys) collectFields(p *store.Prefetcher, body action.Body) {
	switch body := body.(type) {
	case *action.Bind:
		k.objects[podKind].Add(p, body.Pod)
		k.namespaces.Add(p, body.Namespace)
		k.nodes.Add(p, body.Node)
		store.PrefetchString(p, body.Name)
		store.PrefetchSlice(p, body.Claims)
	case *action.Unbind:
		k.objects[podKind].Add(p, body.Pod)
	case *action.Allocate:
		k.objects[claimKind].Add(p, body.Claim)
		k.namespaces.Add(p, body.Namespace)
		store.PrefetchString(p, body.Name)
		store.PrefetchSlice(p, body.Devices)
	case *action.Release:
		k.objects[claimKind].Add(p, body.Claim)
	}
}

func (k *routerKeys) collectElements(p *store.Prefetcher, body action.Body) {
	switch body := body.(type) {
	case *action.Bind:
		for _, id := range body.Claims[:min(len(body.Claims), maxPrefetchedElements)] {
			k.objects[claimKind].Add(p, id)
		}
	case *action.Allocate:
		for index := range min(len(body.Devices), maxPrefetchedElements) {
			k.pools.Add(p, body.Devices[index].Pool)
		}
	}
}
