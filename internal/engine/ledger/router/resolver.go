package router

import (
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// role says where in its action a change is.
type role uint8

const (
	startsAction role = 1 << iota
	endsAction
)

// lookup is a change with the hints for its names.
type lookup struct {
	body        action.Body
	actionIndex uint32
	role        role
	// isAllocatedLater is the result of Allocations.takeChange.
	isAllocatedLater bool
	// objects has the hint of the body's pod or claim, and for a bind also that of its first claim.
	objects [objectKindCount]store.Hint
	// keys has their encoded identifiers, which may be in uids.
	keys [objectKindCount]string
	uids [objectKindCount]uidBuffer
	// target is the node of a bind, or the first pool of an allocate.
	namespace, target store.Hint
	// textBytes is, for the kind of a bind or allocate, the probable length of its encoded identifier and display name.
	textBytes [objectKindCount]uint16
}

func (l *lookup) getObjectKey(kind ObjectKind) objectKey {
	return objectKey{l.keys[kind], l.objects[kind].Hash, kind}
}

// resolver hashes and looks up the names of bodies before the router applies them. It only reads the state.
type resolver struct {
	directory *Directory
	// objectLookups holds the lookups of the window that have a key of each kind.
	objectLookups                     [objectKindCount][]*lookup
	namespaceKeys, nodeKeys, poolKeys store.KeyBatch
	// listingBinds and allocates hold the lookups of the window whose bodies have claims and devices.
	listingBinds, allocates []*lookup
	prefetcher              store.Prefetcher
}

// resolveWindow sets the hints of lookups that have only a body.
func (r *resolver) resolveWindow(window []lookup) {
	p := &r.prefetcher
	r.collectKeys(window)

	r.hashObjectKeys()
	r.directory.namespaces.HashKeys(p, &r.namespaceKeys)
	r.directory.nodes.HashKeys(p, &r.nodeKeys)
	r.directory.pools.HashKeys(p, &r.poolKeys)
	p.Flush()

	r.directory.namespaces.ProbeKeys(p, &r.namespaceKeys, unsafe.Offsetof(namespace{}.changeIndex))
	r.directory.nodes.ProbeKeys(p, &r.nodeKeys, 0)
	r.directory.pools.ProbeKeys(p, &r.poolKeys, 0)
	r.probeObjectKeys()
	p.Flush()

	r.directory.namespaces.PrefetchNames(p, &r.namespaceKeys)
	r.directory.nodes.PrefetchNames(p, &r.nodeKeys)
	r.directory.pools.PrefetchNames(p, &r.poolKeys)
	p.Flush()

	r.directory.namespaces.CompareKeys(&r.namespaceKeys)
	r.directory.nodes.CompareKeys(&r.nodeKeys)
	r.directory.pools.CompareKeys(&r.poolKeys)
}

// addObjectKey adds an identifier, which hashObjectKeys encodes.
func (r *resolver) addObjectKey(current *lookup, kind ObjectKind, id string) {
	store.PrefetchName(&r.prefetcher, id)
	current.keys[kind] = id
	r.objectLookups[kind] = append(r.objectLookups[kind], current)
}

func (r *resolver) hashObjectKeys() {
	for kind := range objectKindCount {
		for _, current := range r.objectLookups[kind] {
			key := current.uids[kind].newObjectKey(kind, current.keys[kind])
			current.keys[kind] = key.encoded
			current.objects[kind].Hash = key.hash
			r.directory.objects[kind].PrefetchIndex(&r.prefetcher, current.objects[kind])
		}
	}
}

func (r *resolver) probeObjectKeys() {
	for kind := range objectKindCount {
		for _, current := range r.objectLookups[kind] {
			r.directory.objects[kind].ProbeKey(&r.prefetcher, &current.objects[kind])
		}
		r.objectLookups[kind] = r.objectLookups[kind][:0]
	}
}

func (r *resolver) collectKeys(window []lookup) {
	p := &r.prefetcher
	for index := range window {
		prefetchBody(p, window[index].body)
	}
	p.Flush()
	for index := range window {
		r.collectFields(&window[index])
	}
	p.Flush()
	for _, current := range r.listingBinds {
		r.addObjectKey(current, Claim, current.body.(*action.Bind).Claims[0])
	}
	for _, current := range r.allocates {
		r.poolKeys.Add(p, current.body.(*action.Allocate).Devices[0].Pool, &current.target)
	}
	p.Flush()
	r.listingBinds, r.allocates = r.listingBinds[:0], r.allocates[:0]
}

func (r *resolver) collectFields(current *lookup) {
	p := &r.prefetcher
	switch body := current.body.(type) {
	case *action.Bind:
		r.addObjectKey(current, Pod, body.Pod)
		r.namespaceKeys.Add(p, body.Namespace, &current.namespace)
		current.textBytes[Pod] = uint16(estimateEncodedBytes(body.Pod, body.Name))
		r.nodeKeys.Add(p, body.Node, &current.target)
		store.PrefetchName(p, body.Name)
		store.PrefetchSlice(p, body.Requests)
		if len(body.Claims) > 0 {
			store.Prefetch(p, &body.Claims[0])
			r.listingBinds = append(r.listingBinds, current)
		}
	case *action.Unbind:
		r.addObjectKey(current, Pod, body.Pod)
	case *action.Allocate:
		r.addObjectKey(current, Claim, body.Claim)
		r.namespaceKeys.Add(p, body.Namespace, &current.namespace)
		current.textBytes[Claim] = uint16(estimateEncodedBytes(body.Claim, body.Name))
		store.PrefetchName(p, body.Name)
		if len(body.Devices) > 0 {
			store.Prefetch(p, &body.Devices[0])
			r.allocates = append(r.allocates, current)
		}
	case *action.Release:
		r.addObjectKey(current, Claim, body.Claim)
	}
}
