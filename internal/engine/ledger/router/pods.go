package router

import (
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

func (r *Router) bindPod(body *action.Bind, hints *lookup) {
	key := hints.getObjectKey(Pod)
	placed := placement{origin: batch.NewOrigin(r.stamp, r.nextOrdinal), requests: r.work.packer.Pack(body.Requests)}
	var found bool
	if placed.node, found = hints.target.GetRow(); !found {
		placed.node = r.ensureNode(body.Node)
	}
	pod := r.directory.findObject(key)
	if pod == 0 {
		added := r.newObject(r.ensureHintedNamespace(hints, body.Namespace))
		placed.traits = r.deriveTraits(&added, body)
		pod = r.insertPod(key, r.work.textBuffer.encodeName(body.Name), added, &placed)
		r.noteAddition(objectRef{Pod, pod}, added.namespace)
		r.sendBind(body, batch.Operation{Tenant: added.tenant, Object: pod})
	} else {
		pod = r.restatePod(key, pod, body, &placed)
	}
	if len(body.Claims) > 0 || !r.context.Settings.AreDevicesStale() {
		r.setListings(pod, body.Claims, hints)
	}
	r.evaluateObjectWrite(Pod, pod)
	if r.observer != nil {
		r.observer.ObservePlacement(r.directory.GetPlacement(Pod, pod, placed.node))
	}
}

func (r *Router) deriveTraits(pod *object, body *action.Bind) (traits batch.PodTraits) {
	switch body.Ingress {
	case action.IngressOpen:
		traits = batch.IngressOpen
	case action.IngressClosed:
		traits = batch.IngressClosed
	}
	if pod.tenant == NoTenant && !body.Infrastructure && r.directory.namespaces.Get(pod.namespace).isAdoptable {
		traits |= batch.Untrusted
	}
	return traits
}

func (r *Router) insertPod(key objectKey, encodedName string, added object, placed *placement) store.Handle {
	added.link = placed.node
	return r.insertObject(key, r.work.encodePod(placed, encodedName), added, placed.traits)
}

// sendBind completes the message for a pod that has a new record.
func (r *Router) sendBind(body *action.Bind, message batch.Operation) {
	message.Kind = batch.Bind
	if body.Admitted && !message.Flags.Has(batch.Unchanged) {
		message.Flags |= batch.Admitted
	}
	if !message.Flags.Has(batch.Unchanged) {
		r.logPodChange(message.Object, store.Handle(message.Target), body.Existing)
	}
	if body.Existing {
		message.Flags |= batch.Existing
	}
	if r.isTransaction() && !message.Flags.Has(batch.Restated) {
		store.Put(&r.work.movedPods, message.Object, struct{}{})
	}
	r.sendOperation(message)
}

// restatePod applies a bind of a live pod, and returns its record afterwards.
func (r *Router) restatePod(key objectKey, pod store.Handle, body *action.Bind, placed *placement) store.Handle {
	header, before := r.getObject(Pod, pod), r.directory.GetPod(pod).getPlacement()
	placed.traits = r.deriveTraits(header, body)
	if body.Ingress == action.IngressClosed && before.traits&batch.IngressOpen != 0 && r.context.Settings.ArePoliciesStale() {
		placed.traits = placed.traits&^batch.IngressClosed | batch.IngressOpen
	}
	if body.Ungranted {
		placed.requests = r.limitRequests(body.Requests, before.requests)
	}
	if body.Unreported {
		placed.requests = r.raiseRequests(placed.requests, before.requests)
	}
	var flags batch.Flags
	if before.node == placed.node && before.requests == placed.requests {
		if before.traits == placed.traits {
			return pod
		}
		// The charges stay those of the earlier bind.
		placed.origin = before.origin
		flags = batch.Unchanged
	}
	return r.replacePod(key, pod, body, placed, flags)
}

// replacePod gives a live pod a new record, which it returns. It reads only the flags of body.
func (r *Router) replacePod(key objectKey, pod store.Handle, body *action.Bind, placed *placement, flags batch.Flags) store.Handle {
	header, before := r.getObject(Pod, pod), r.directory.GetPod(pod).getPlacement()
	message := batch.Operation{Flags: flags, Tenant: header.tenant, Target: uint32(pod)}
	if _, isMoved := r.work.movedPods[pod]; before.node == placed.node && !isMoved {
		message.Flags |= batch.Restated
	}
	if before.traits != placed.traits {
		r.countIngress(header, before.traits, -1)
		r.countIngress(header, placed.traits, 1)
	}
	replacement := object{namespace: header.namespace, tenant: header.tenant, link: placed.node}
	value := r.work.encodePod(placed, getEncodedName(Pod, r.directory.objects[Pod].Get(pod)))
	message.Object = r.replaceRecord(key, pod, value, replacement, placed.traits)
	r.sendBind(body, message)
	return message.Object
}

// limitRequests returns the smaller of the stated and the granted amount of each resource.
func (r *Router) limitRequests(stated action.Amounts, granted amount.Packed) amount.Packed {
	var limited action.Amounts
	for name, value := range granted.All() {
		if statedValue, found := stated.Get(name); found {
			limited = append(limited, action.Amount{Name: name, Value: min(value, statedValue)})
		}
	}
	return r.work.packer.Pack(limited)
}

// raiseRequests returns the larger of the stated and the granted amount of each resource.
func (r *Router) raiseRequests(stated, granted amount.Packed) amount.Packed {
	raised := map[string]int64{}
	for _, requests := range []amount.Packed{stated, granted} {
		for name, value := range requests.All() {
			// The names of stated alias the packer's buffer.
			raised[strings.Clone(name)] = max(raised[name], value)
		}
	}
	return r.work.packer.Pack(action.NewAmounts(raised))
}

func (r *Router) unbindPod(key objectKey) {
	pod := r.directory.findObject(key)
	if pod == 0 {
		return
	}
	r.logPodChange(pod, pod, false)
	r.removeListings(pod)
	r.evaluateObjectWrite(Pod, pod)
	r.sendOperation(batch.Operation{Kind: batch.Unbind, Tenant: r.getObject(Pod, pod).tenant, Object: pod})
	r.removeObject(key, pod)
}
