package router

import (
	"reflect"
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// prefetchBody queues as many bytes as the largest frequent body has, which costs less than a branch on its type.
func prefetchBody(p *store.Prefetcher, body action.Body) {
	p.AddRange(reflect.ValueOf(body).UnsafePointer(), unsafe.Sizeof(action.Bind{}))
}

// prefetchReferences loads what the objects of a resolved window refer to, and the space for new ones.
func (r *Router) prefetchReferences(p *store.Prefetcher, window []lookup) {
	r.work.prefetchedNamespaces = r.work.prefetchedNamespaces[:0]
	r.work.prefetchedListings = r.work.prefetchedListings[:0]
	var objectAdditions [objectKindCount]store.Additions
	var listingAdditions store.Additions
	for index := range window {
		current, kind := &window[index], Pod
		if current.objects[Pod].Hash == 0 {
			kind = Claim
		} else if current.objects[Claim].Hash != 0 {
			r.listings.PrefetchAddition(p, &listingAdditions, 0)
		}
		if handle := current.objects[kind].GetHandle(); handle != 0 {
			r.prefetchObject(p, kind, r.getObject(kind, handle))
		} else if current.textBytes[kind] > 0 {
			textBytes := int(current.textBytes[kind])
			if bind, isBind := current.body.(*action.Bind); isBind {
				textBytes += podPrefixBytes + 1 + amount.CountPackedBytes(bind.Requests)
			}
			r.directory.objects[kind].PrefetchAddition(p, &objectAdditions[kind], textBytes)
			if row, found := current.namespace.GetRow(); found {
				r.prefetchNamespace(p, row)
			}
		}
	}
	p.Flush()
	for _, parent := range r.work.prefetchedNamespaces {
		store.PrefetchText(p, r.directory.namespaces.Get(parent).tenantName)
	}
	for _, handle := range r.work.prefetchedListings {
		store.Prefetch(p, &r.getObject(Claim, r.getListing(handle).claim).firstListing)
	}
	p.Flush()
}

func (r *Router) prefetchObject(p *store.Prefetcher, kind ObjectKind, existing *object) {
	if existing.isLive() {
		r.prefetchNamespace(p, existing.namespace)
	}
	if kind == Pod && existing.firstListing != 0 {
		r.listings.Prefetch(p, existing.firstListing)
		r.work.prefetchedListings = append(r.work.prefetchedListings, existing.firstListing)
	}
}

func (r *Router) prefetchNamespace(p *store.Prefetcher, index uint32) {
	p.AddRange(unsafe.Pointer(r.directory.namespaces.Get(index)), unsafe.Offsetof(namespace{}.changeIndex))
	r.work.prefetchedNamespaces = append(r.work.prefetchedNamespaces, index)
}

// PrefetchLists queues what most actions read through the fields of r.
func (r *Router) PrefetchLists(p *store.Prefetcher) {
	r.directory.objects[Pod].PrefetchLists(p)
	r.directory.objects[Claim].PrefetchLists(p)
	r.listings.PrefetchLists(p)
}
