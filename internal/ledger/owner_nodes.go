package ledger

import (
	"github.com/to-harbor/plimsoll/action"
)

func (o *owner) addPod(ref recordRef, isRestated bool) {
	header := &o.getPod(ref).Header
	target, scope := o.nodes.Get(header.node), counterScope{kind: nodeCounter, target: header.node}
	header.ownerSlot = target.pods.Add(ref)
	added, requests := o.getPodHolder(ref, header.ownerSlot)
	o.addCharges(scope, requests, added)
	if target.tenant != "" && !isRestated {
		o.judgeNewOccupant(scope, header.ownerSlot)
	}
}

func (o *owner) removePod(ref recordRef) {
	header := &o.getPod(ref).Header
	target := o.nodes.Get(header.node)
	removed, requests := o.getPodHolder(ref, header.ownerSlot)
	o.removeCharges(counterScope{kind: nodeCounter, target: header.node}, requests, removed)
	if target.pods.Remove(header.ownerSlot); target.pods.Len() == 0 {
		o.changedNodes = append(o.changedNodes, header.node)
	}
}

func (o *owner) putNode(index uint32, body *action.PutNode) {
	target, scope := o.nodes.Get(index), counterScope{kind: nodeCounter, target: index}
	if target.isDeleted = false; target.definition != nil && isSameNode(target.definition, body) {
		return
	}
	// Any limit can change: that of an unlisted resource when the node becomes known, and any by a new label.
	for counterIndex, current := range target.counters.All() {
		o.touchLimit(counterRef{scope, counterIndex}, current)
	}
	tenantBefore := target.tenant
	target.definition = cloneBody(body)
	target.tenant = target.definition.Tenant
	o.publishLimits(scope, body.Capacity)
	if target.tenant != tenantBefore {
		o.judgeNewDedication(scope)
	}
}

func (o *owner) deleteNode(index uint32) {
	target := o.nodes.Get(index)
	target.isDeleted = target.definition != nil
	o.changedNodes = append(o.changedNodes, index)
}

// settleNodes forgets the deleted nodes that no live pod names.
func (o *owner) settleNodes() {
	for _, index := range o.changedNodes {
		target := o.nodes.Get(index)
		if target.isDeleted && target.pods.Len() == 0 {
			*target = node{}
		}
		if target.definition == nil {
			o.idleNodes = append(o.idleNodes, index)
		}
	}
	o.changedNodes = o.changedNodes[:0]
}
