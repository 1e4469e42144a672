package owner

import (
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// This file has what own rules need of the stage. No worker may run. A node or pool that only queued messages name has
// no row yet.

// ReadNode reports whether a node is known, and sets its fields if so.
func (s *State) ReadNode(index uint32, read *rules.Object) bool {
	if int(index) >= len(s.nodes) || !s.nodes[index].isKnown {
		return false
	}
	target := &s.nodes[index]
	read.Name = s.directory.GetNodeName(index)
	read.Tenant = target.tenant.String()
	read.Labels = target.definition.labels.Unpack()
	read.Amounts = target.definition.capacity.get().Unpack()
	read.IsDeleted = target.isDeleted
	return true
}

// ReadPool reports whether a pool has an inventory, and sets its fields if so.
func (s *State) ReadPool(index uint32, read *rules.Object) bool {
	if int(index) >= len(s.pools) || !s.pools[index].isKnown || s.pools[index].isAwaited {
		return false
	}
	target := &s.pools[index]
	read.Name = s.directory.GetPoolName(index)
	read.Tenant = target.tenant.String()
	read.Node = target.node.String()
	read.IsDeleted = target.isDeleted
	for deviceIndex, current := range target.devices.All() {
		if current.isListed {
			read.Names = append(read.Names, target.devices.Name(deviceIndex))
		}
	}
	return true
}

// VisitPods passes visit the identifier of each pod on a node. Every message must have been applied.
func (s *State) VisitPods(index uint32, visit func(id string)) {
	for _, pod := range s.nodes[index].pods.All() {
		visit(s.directory.GetID(router.Pod, pod))
	}
}

// VisitClaims passes visit the identifier of the claim of each entry in a pool. Every message must have been applied.
func (s *State) VisitClaims(index uint32, visit func(id string)) {
	for slot := range s.pools[index].entries.All() {
		visit(s.directory.GetID(router.Claim, s.getEntry(index, slot).GetClaim()))
	}
}
