package ledger

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// owner is a worker of the third stage. It keeps its shard's nodes and pools, and judges the rules on their counters and holds.
type owner struct {
	accountant
	// queues holds the non-empty queues of the batch, each in version order.
	queues [][]charge
	// newEntries holds the entries that the current action adds. They wait until it has removed all dropped ones.
	newEntries    []recordRef
	deviceChanges []deviceChange
	poolChanges   []poolChange
	// changedNodes lists the nodes that the current action may have left ready to forget.
	changedNodes []uint32
	// idleNodes and idlePools list the rows that the batch may have left without a use.
	idleNodes, idlePools []uint32
	// listedDevices is a buffer of putPool.
	listedDevices []uint32
	// window and prefetchedDevices are buffers of applyQueues.
	window            []charge
	prefetchedDevices []prefetchedDevice
}

func (o *owner) addQueue(queue []charge) {
	if len(queue) > 0 {
		o.queues = append(o.queues, queue)
	}
}

// applyQueues applies the charges of all queues in version order.
func (o *owner) applyQueues() {
	for len(o.queues) > 0 {
		window := o.takeWindow()
		o.prefetchCharges(window)
		for index := range window {
			current := &window[index]
			if current.actionIndex != o.actionIndex {
				o.finishAction()
				o.actionIndex = current.actionIndex
			}
			o.applyCharge(current)
		}
		clear(window)
	}
	o.finishAction()
}

// takeWindow merges the queues until it has prefetchWindow charges.
func (o *owner) takeWindow() []charge {
	o.window = o.window[:0]
	for len(o.window) < prefetchWindow && len(o.queues) > 0 {
		next := 0
		for index := 1; index < len(o.queues); index++ {
			if o.queues[index][0].getSortKey() < o.queues[next][0].getSortKey() {
				next = index
			}
		}
		o.window = append(o.window, o.queues[next][0])
		if o.queues[next] = o.queues[next][1:]; len(o.queues[next]) == 0 {
			o.queues = slices.Delete(o.queues, next, next+1)
		}
	}
	return o.window
}

func (o *owner) applyCharge(current *charge) {
	o.isRemovalOnly = current.isRemovalOnly
	switch current.kind {
	case action.KindBind:
		o.addPod(current.record, current.isRestated)
	case action.KindUnbind:
		o.removePod(current.record)
	case action.KindAllocate:
		o.newEntries = append(o.newEntries, current.record)
	case action.KindRelease:
		o.removeEntry(current.record)
	case action.KindPutNode:
		o.putNode(current.target, current.body.(*action.PutNode))
	case action.KindDeleteNode:
		o.deleteNode(current.target)
	case action.KindPutPool:
		o.putPool(current.target, current.body.(*action.PutPool), current.ordinal)
	default:
		deleted := o.editPool(current.target)
		deleted.isDeleted = deleted.isKnown
	}
}

func (o *owner) finishAction() {
	for _, record := range o.newEntries {
		o.addEntry(record)
	}
	truncateQueue(&o.newEntries)
	o.judgeCounters()
	o.judgeEntries()
	o.buildResults()
	o.settleCounters()
	o.settleDevices()
	o.settlePools()
	o.settleNodes()
}

// reclaimNames removes the nodes and pools that are neither known nor named. It must not run beside another shard.
func (o *owner) reclaimNames() {
	removeIdleRows(&o.nodes, &o.idleNodes, func(n *node) bool { return n.definition == nil && n.pods.Len() == 0 })
	removeIdleRows(&o.pools, &o.idlePools, func(p *pool) bool { return !p.isKnown && p.entries.Len() == 0 })
}
