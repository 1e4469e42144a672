package router

import (
	"hash/maphash"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

var unitSeed = maphash.MakeSeed()

// hashUnits returns a hash of the fractional units, so that only a put_node which changes them waits for the shards.
func hashUnits(units action.Units) (hash uint64) {
	for _, unit := range units {
		hash += maphash.String(unitSeed, unit.Key) * uint64(amount.GetDivisor(unit.Value)-1)
	}
	return hash
}

// putNode publishes a node, and converts the requests of its pods to the units of body.
func (r *Router) putNode(body *action.PutNode) {
	var changes amount.UnitChanges
	var pods []store.Handle
	index, found := r.directory.nodes.Find(body.Name)
	hash := hashUnits(body.Units)
	if !found {
		index = r.ensureNode(body.Name)
	} else if *r.directory.nodes.Get(index) != hash {
		r.shards.Flush(r.work.Reporter.ActionIndex)
		changes, pods = r.shards.ListConvertedPods(index, body)
		r.work.podChanges.addConversion(index, changes)
		hash = hashUnits(r.shards.MergeNodeUnits(index, body))
	}
	*r.directory.nodes.Get(index) = hash
	r.setNodeUnits(index, body.Capacity, body.Units)
	r.sendInventory(batch.PutNode, index, body)
	for _, pod := range pods {
		r.convertPod(pod, changes)
	}
}

func (r *Router) convertPod(pod store.Handle, changes amount.UnitChanges) {
	placed := r.directory.GetPod(pod).getPlacement()
	requests := changes.ConvertPacked(placed.requests)
	// What the current action has stated is in the units that hold after it.
	if requests == placed.requests || placed.origin.GetStamp() == r.stamp {
		return
	}
	placed.requests = requests
	if r.observer != nil {
		r.observer.ObserveChange(&action.Bind{Pod: r.directory.GetID(Pod, pod)}, true)
	}
	// Another pod's removal can follow these charges, so the shards must take no shortcut.
	r.replacePod(r.directory.getStoredKey(Pod, pod), pod, &action.Bind{}, &placed, batch.Unchanged|batch.Compound)
}
