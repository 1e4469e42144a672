package ledger

import (
	"reflect"
	"unsafe"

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
)

// getWindow returns the window of messages that starts at start.
func getWindow[M any](messages []M, start int) []M {
	return messages[start:min(len(messages), start+prefetchWindow)]
}

// prefetchBody queues as many bytes as the largest frequent body has, which costs less than a branch on its type.
func prefetchBody(p *store.Prefetcher, body action.Body) {
	p.AddRange(reflect.ValueOf(body).UnsafePointer(), unsafe.Sizeof(action.Bind{}))
}

// prefetchResolved loads what a resolver on another core has loaded for the window.
func (r *router) prefetchResolved(p *store.Prefetcher, window []lookup) {
	for index := range window {
		prefetchBody(p, window[index].body)
	}
	for index := range window {
		r.objects[podKind].PrefetchHinted(p, window[index].objects[podKind])
		r.objects[claimKind].PrefetchHinted(p, window[index].objects[claimKind])
	}
	p.Flush()
}

// prefetchReferences loads what the objects of a resolved window refer to, and the space for new ones.
func (r *router) prefetchReferences(p *store.Prefetcher, window []lookup) {
	var listings [prefetchWindow + 1]store.Handle
	listingCount := 0
	for kind := range objectKindCount {
		for index := range window {
			handle := window[index].objects[kind].GetHandle()
			if handle == 0 {
				continue
			}
			existing := r.getObject(kind, handle)
			if existing.isLive() {
				p.AddRange(unsafe.Pointer(r.namespaces.Get(existing.namespace)), unsafe.Offsetof(namespace{}.allPodsCount))
			}
			if listings[listingCount] = existing.firstListing; kind == podKind {
				listingCount += int(min(existing.firstListing, 1))
			}
		}
		r.objects[kind].PrefetchFree(p, len(window)/2)
	}
	for _, handle := range listings[:listingCount] {
		r.listings.Prefetch(p, handle)
	}
	r.listings.PrefetchFree(p, len(window)/2)
	p.Flush()
	for _, handle := range listings[:listingCount] {
		store.Prefetch(p, r.objects[claimKind].Get(r.getListing(handle).claim))
	}
	p.Flush()
}
