package router

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// This file has what own rules need of the stage. The strings that it returns are valid until the end of the action.

// Observer follows the changes that the router applies, in its goroutine.
type Observer interface {
	// ObserveChange precedes a change. isCompound reports that it is part of a transaction or snapshot.
	ObserveChange(change action.Body, isCompound bool)
	// ObservePlacement follows a bind or allocate.
	ObservePlacement(placement Placement)
	// FinishAction follows the last change of an action, before anything deleted is forgotten.
	FinishAction(reporter *report.Reporter)
}

// Placement has the indexes of the namespace of a pod or claim, and of a pod's node.
type Placement struct {
	Namespace, Node uint32
	// HasOwnersTenant reports that the object's tenant is the present owner of its namespace.
	HasOwnersTenant bool
}

// GetPlacement returns the placement of a live object, whose node is at index node.
func (d *Directory) GetPlacement(kind ObjectKind, handle store.Handle, node uint32) Placement {
	index := d.GetNamespace(kind, handle)
	return Placement{Namespace: index, Node: node, HasOwnersTenant: d.GetTenant(kind, handle) == d.namespaces.Get(index).tenant}
}

// SetObserver replaces the observer, between batches. It may be nil.
func (r *Router) SetObserver(observer Observer) { r.observer = observer }

// ReadIdentity is FindLiveObject, and sets the name, namespace and tenant of the object that it finds.
func (d *Directory) ReadIdentity(kind ObjectKind, id string, read *rules.Object) store.Handle {
	handle := d.FindLiveObject(kind, id)
	if handle != 0 {
		read.Name = decodeName(getEncodedName(kind, d.objects[kind].Get(handle)))
		read.Namespace = d.GetNamespaceName(d.GetNamespace(kind, handle))
		read.Tenant = d.GetTenantName(d.GetTenant(kind, handle))
	}
	return handle
}

// ReadPlacement sets the node of a live pod, and appends its requests.
func (d *Directory) ReadPlacement(pod store.Handle, read *rules.Object) {
	placed := d.GetPod(pod)
	read.Node = d.GetNodeName(placed.GetNode())
	for name, value := range placed.GetRequests().All() {
		read.Amounts = append(read.Amounts, action.Amount{Name: name, Value: value})
	}
}

// ReadNamespace reports whether a namespace is known, and sets its fields if so.
func (r *Router) ReadNamespace(index uint32, read *rules.Object) bool {
	target := r.directory.namespaces.Get(index)
	if !target.definition.isKnown {
		return false
	}
	read.Name = r.directory.GetNamespaceName(index)
	read.Tenant = target.tenantName.String()
	read.Labels = target.definition.labels.Unpack()
	read.IsSystem = target.definition.isSystem
	read.IsDeleted = target.isDeleted
	return true
}

// HasObjects reports whether a namespace has a live pod or claim.
func (r *Router) HasObjects(index uint32) bool {
	return r.directory.namespaces.Get(index).countObjects() > 0
}

// VisitListed passes visit the identifier of each claim that the pod id lists, or of each pod that lists the claim id.
func (r *Router) VisitListed(kind ObjectKind, id string, visit func(id string)) {
	owner := r.directory.findObject(newObjectKey(kind, id))
	if owner == 0 {
		return
	}
	for _, current := range r.iterateListings(kind, owner) {
		if kind == Pod {
			visit(r.directory.GetID(Claim, current.claim))
		} else {
			visit(r.directory.GetID(Pod, current.pod))
		}
	}
}

// VisitObjects passes visit each live pod or claim.
func (d *Directory) VisitObjects(kind ObjectKind, visit func(id, namespace string)) {
	for handle := range d.objects[kind].All() {
		// The arena still has the records that the batch removed, but the index does not.
		if d.getObject(kind, handle).isLive() && d.isIndexed(kind, handle) {
			visit(d.GetID(kind, handle), d.GetNamespaceName(d.GetNamespace(kind, handle)))
		}
	}
}

// HashID returns the hash under which the directory has the pod or claim id.
func HashID(id string) store.Hash { return newObjectKey(Pod, id).hash }

// VisitByHash is VisitObjects for the objects whose HashID is hash.
func (d *Directory) VisitByHash(kind ObjectKind, hash store.Hash, visit func(id, namespace string)) {
	for handle := range d.objects[kind].Lookup(hash) {
		if d.getObject(kind, handle).isLive() {
			visit(d.GetID(kind, handle), d.GetNamespaceName(d.GetNamespace(kind, handle)))
		}
	}
}

// SortObjects sorts handles by the identifiers of their objects, and returns them without repeats.
func (d *Directory) SortObjects(kind ObjectKind, handles []store.Handle) []store.Handle {
	handles = sortDistinct(handles)
	slices.SortFunc(handles, func(a, b store.Handle) int { return compareIDs(d.GetKey(kind, a), d.GetKey(kind, b)) })
	return handles
}

// VisitNames passes visit the name of each namespace, node or pool that has a row.
func (d *Directory) VisitNames(kind rules.ObjectKind, visit func(name string)) {
	switch kind {
	case rules.NamespaceObject:
		for index := range d.namespaces.All() {
			visit(d.GetNamespaceName(index))
		}
	case rules.NodeObject:
		for index := range d.nodes.All() {
			visit(d.GetNodeName(index))
		}
	default:
		for index := range d.pools.All() {
			visit(d.GetPoolName(index))
		}
	}
}
