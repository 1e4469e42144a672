package router

import (
	"unique"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// statedUnits lets the tenant ledgers read the units of the nodes, whose definitions belong to a later stage. They read it only
// while isMixed is set, and the router then waits for them before each change.
type statedUnits struct {
	// byNode has the encoded units of the limits above 0 of each node that states any, until its delete_node.
	byNode map[uint32]unique.Handle[string]
	// generation rises with each change of byNode.
	generation uint64
	isMixed    bool
	// detector and writer are the router's own.
	detector amount.MixDetector
	writer   records.Writer
}

// MayMixUnits is false only if all nodes and quotas agree on the unit of each resource.
func (d *Directory) MayMixUnits() bool { return d.units.isMixed }

// GetUnitGeneration returns a number that changes whenever a result of GetNodeUnit does. It requires MayMixUnits.
func (d *Directory) GetUnitGeneration() uint64 { return d.units.generation }

// GetNodeUnit returns the unit of a node's limit for resource, or "". It requires MayMixUnits.
func (d *Directory) GetNodeUnit(node uint32, resource string) string {
	encoded, found := d.units.byNode[node]
	if !found {
		return ""
	}
	for reader := records.NewReader(encoded.Value()); reader.HasFields(); {
		if name, unit := reader.ReadString(), reader.ReadString(); name == resource {
			return unit
		}
	}
	return ""
}

// finishEarlierActions has the shards evaluate what precedes the current action.
func (r *Router) finishEarlierActions() {
	if r.context.Purpose != batch.Restore {
		r.shards.Flush(r.work.Reporter.ActionIndex)
	}
}

// observeUnits takes the units of a node or a quota.
func (r *Router) observeUnits(units action.Units) {
	if stated := &r.directory.units; !stated.isMixed && stated.detector.Observe(units) {
		r.finishEarlierActions()
		stated.isMixed = true
	}
}

// setNodeUnits records the units that a node states for limits.
func (r *Router) setNodeUnits(node uint32, limits action.Amounts, units action.Units) {
	stated := &r.directory.units
	stated.writer.Reset()
	for _, unit := range units {
		// A checkpoint also has the former units of the other resources.
		if limit, _ := limits.Get(unit.Key); limit > 0 {
			stated.writer.WriteStrings(unit.Key, unit.Value)
		}
	}
	former, found := stated.byNode[node]
	encoded := stated.writer.String()
	if found && former.Value() == encoded || !found && encoded == "" {
		return
	}
	if r.observeUnits(units); stated.isMixed {
		r.finishEarlierActions()
	}
	if stated.generation++; encoded == "" {
		delete(stated.byNode, node)
	} else {
		store.Put(&stated.byNode, node, unique.Make(encoded))
	}
}
