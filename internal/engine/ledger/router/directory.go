package router

import (
	"iter"

	"golang.org/x/sys/cpu"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// NoTenant is the index of the empty tenant name.
const NoTenant = 0

// ObjectKind tells pods from claims.
type ObjectKind uint32

// The object kinds.
const (
	Pod ObjectKind = iota
	Claim
	objectKindCount
)

// Directory is the part of the router's state that the later stages may read, while the router works on later actions.
//
// That is safe because a name or an object never changes while a message can refer to it: a removed one stays readable
// until Reclaim, and the router waits for the shards before it moves a table.
type Directory struct {
	objects    [objectKindCount]store.Dictionary[object]
	_          cpu.CacheLinePad
	namespaces store.Table[namespace]
	tenants    store.Table[tenant]
	// tenantNames has their names in the Go heap, since an alert lists many, which then need no copy.
	tenantNames []string
	// nodes and pools hold names, and a node also its hashUnits. The counter owners have the rows, at the same indexes.
	nodes store.Table[uint64]
	pools store.Table[struct{}]
	units statedUnits
}

// tenant is a tenant that owns a namespace, or has a live object, a quota or a foreign write of its quota.
type tenant struct {
	// namespaceCount counts the namespaces of which the tenant is the owner or a former owner.
	namespaceCount int
	hasQuota       bool
	quotaWrite     writeMark
}

// GetTenantName returns the name of the tenant at index.
func (d *Directory) GetTenantName(index uint32) string { return d.tenantNames[index] }

// ListTenantNames returns the names of the tenants, in no order.
func (d *Directory) ListTenantNames() (names []string) {
	for index := range d.tenants.All() {
		if index != NoTenant {
			names = append(names, d.GetTenantName(index))
		}
	}
	return names
}

// GetNamespaceName returns the name of the namespace at index.
func (d *Directory) GetNamespaceName(index uint32) string { return d.namespaces.Name(index) }

// GetNodeName returns the name of the node at index.
func (d *Directory) GetNodeName(index uint32) string { return d.nodes.Name(index) }

// GetPoolName returns the name of the pool at index.
func (d *Directory) GetPoolName(index uint32) string { return d.pools.Name(index) }

// GetTenant returns the frozen tenant of a live object.
func (d *Directory) GetTenant(kind ObjectKind, handle store.Handle) uint32 {
	return d.getObject(kind, handle).tenant
}

// GetNamespace returns the namespace of a live object.
func (d *Directory) GetNamespace(kind ObjectKind, handle store.Handle) uint32 {
	return d.getObject(kind, handle).namespace
}

// GetKey returns the encoded identifier of an object. It is valid until Reclaim.
func (d *Directory) GetKey(kind ObjectKind, handle store.Handle) string {
	return d.objects[kind].Get(handle).Key()
}

// GetID returns a copy of the identifier of an object.
func (d *Directory) GetID(kind ObjectKind, handle store.Handle) string {
	return string(appendID(make([]byte, 0, uidTextBytes), d.GetKey(kind, handle)))
}

// GetFirstEntry returns the one field of a claim that its tenant ledger owns.
func (d *Directory) GetFirstEntry(claim store.Handle) *store.Handle {
	return (*store.Handle)(&d.getObject(Claim, claim).link)
}

// DescribeObject returns the identity of a pod or claim, which aliases no heap.
func (d *Directory) DescribeObject(kind ObjectKind, handle store.Handle) api.Holder {
	record := d.objects[kind].Get(handle)
	buffer := appendID(make([]byte, 0, typicalIdentityBytes), record.Key())
	idEnd := len(buffer)
	buffer = appendName(buffer, getEncodedName(kind, record))
	nameEnd := len(buffer)
	var identity api.Holder
	if record.Header.isLive() {
		buffer = append(buffer, d.namespaces.Name(record.Header.namespace)...)
		identity.Tenant = d.GetTenantName(record.Header.tenant)
	}
	text := string(buffer)
	identity.Name, identity.Namespace = text[idEnd:nameEnd], text[nameEnd:]
	if kind == Pod {
		identity.Pod = text[:idEnd]
	} else {
		identity.Claim = text[:idEnd]
	}
	return identity
}

// The following methods read indexes that the router changes, so they must not be called while it runs.

// FindTenant returns the index of a tenant.
func (d *Directory) FindTenant(name string) (uint32, bool) { return d.tenants.Find(name) }

// FindNamespace returns the index of a namespace.
func (d *Directory) FindNamespace(name string) (uint32, bool) { return d.namespaces.Find(name) }

// FindNode returns the index of a node.
func (d *Directory) FindNode(name string) (uint32, bool) { return d.nodes.Find(name) }

// FindPool returns the index of a pool.
func (d *Directory) FindPool(name string) (uint32, bool) { return d.pools.Find(name) }

// FindLiveObject returns a live pod or claim, or the zero handle.
func (d *Directory) FindLiveObject(kind ObjectKind, id string) store.Handle {
	if handle := d.findObject(newObjectKey(kind, id)); handle != 0 && d.getObject(kind, handle).isLive() {
		return handle
	}
	return 0
}

// IterateLiveClaims iterates over the live claims.
func (d *Directory) IterateLiveClaims() iter.Seq[store.Handle] {
	return func(yield func(store.Handle) bool) {
		for handle, record := range d.objects[Claim].All() {
			if record.Header.isLive() && !yield(handle) {
				return
			}
		}
	}
}

// CountSlots returns numbers that are above the index of every tenant, node and pool.
func (d *Directory) CountSlots() (tenantCount, nodeCount, poolCount int) {
	return d.tenants.CountSlots(), d.nodes.CountSlots(), d.pools.CountSlots()
}

// IsOtherTenant reports whether both tenants, given by name or by index, are non-empty and differ.
func IsOtherTenant[T string | uint32](a, b T) bool {
	var none T
	return a != none && b != none && a != b
}
