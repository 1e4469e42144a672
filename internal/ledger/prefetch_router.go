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
	var bodies [prefetchWindow]action.Body
	for index, current := range actions {
		bodies[index] = current.Body
		store.PrefetchString(current.Tenant)
	}
	r.prefetchBodies(bodies[:len(actions)])
}

func (r *router) prefetchBodies(bodies []action.Body) {
	r.keys.collect(bodies)
	var objects [objectKindCount][]uint32
	for kind := range objectKindCount {
		objects[kind] = r.objects[kind].PrefetchKeys(&r.keys.objects[kind])
	}
	namespaces := r.namespaces.PrefetchKeys(&r.keys.namespaces)
	tenants := r.prefetchedTenants[:0]
	for _, index := range namespaces {
		tenants = append(tenants, r.namespaces.Get(index).tenant)
	}
	for kind := range objectKindCount {
		for _, handle := range objects[kind] {
			existing := r.getObject(kind, store.Handle(handle))
			if r.listings.Prefetch(existing.firstListing); existing.isLive() {
				store.Prefetch(r.namespaces.Get(existing.namespace))
				tenants = append(tenants, existing.tenant)
			}
		}
	}
	for _, index := range tenants {
		r.tenants.Prefetch(index)
	}
	r.nodes.PrefetchKeys(&r.keys.nodes)
	r.pools.PrefetchKeys(&r.keys.pools)
	for _, handle := range objects[podKind] {
		if first := r.getObject(podKind, store.Handle(handle)).firstListing; first != 0 {
			r.objects[claimKind].Prefetch(r.listings.Get(first).Header.claim)
		}
	}
	for _, index := range tenants {
		store.PrefetchString(r.tenants.Name(index))
		for _, slots := range &r.tenants.Get(index).slots {
			store.PrefetchSlice(slots.free[max(len(slots.free)-1, 0):])
		}
	}
	r.prefetchedTenants = tenants
}

// collect prefetches the bodies themselves and adds their names.
func (k *routerKeys) collect(bodies []action.Body) {
	for _, body := range bodies {
		switch body := body.(type) {
		case *action.Bind:
			store.Prefetch(body)
		case *action.Unbind:
			store.Prefetch(body)
		case *action.Allocate:
			store.Prefetch(body)
		case *action.Release:
			store.Prefetch(body)
		}
	}
	for _, body := range bodies {
		k.collectFields(body)
	}
	for _, body := range bodies {
		k.collectElements(body)
	}
}

func (k *routerKeys) collectFields(body action.Body) {
	switch body := body.(type) {
	case *action.Bind:
		k.objects[podKind].Add(body.Pod)
		k.namespaces.Add(body.Namespace)
		k.nodes.Add(body.Node)
		store.PrefetchString(body.Name)
		store.PrefetchSlice(body.Claims)
	case *action.Unbind:
		k.objects[podKind].Add(body.Pod)
	case *action.Allocate:
		k.objects[claimKind].Add(body.Claim)
		k.namespaces.Add(body.Namespace)
		store.PrefetchString(body.Name)
		store.PrefetchSlice(body.Devices)
	case *action.Release:
		k.objects[claimKind].Add(body.Claim)
	}
}

func (k *routerKeys) collectElements(body action.Body) {
	switch body := body.(type) {
	case *action.Bind:
		for _, id := range body.Claims[:min(len(body.Claims), maxPrefetchedElements)] {
			k.objects[claimKind].Add(id)
		}
	case *action.Allocate:
		for index := range min(len(body.Devices), maxPrefetchedElements) {
			k.pools.Add(body.Devices[index].Pool)
		}
	}
}
