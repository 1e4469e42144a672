package owner

import (
	"iter"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/tenant"
)

// This file describes holders between batches. No description aliases the heap.

var holdKinds = [...]api.HoldKind{entryPending: api.HoldPending, entryExclusive: api.HoldExclusive, entryShare: api.HoldShare, entryAdmin: api.HoldAdmin}

// copyAmounts returns nil for no amounts, and adds the unit of each one that has one to units.
func copyAmounts(amounts amount.Packed, stated store.Labels, units *map[string]string) (copied map[string]int64) {
	for name, value := range amounts.All() {
		name = strings.Clone(name)
		store.Put(&copied, name, value)
		if unit, found := stated.Get(name); found {
			store.Put(units, name, strings.Clone(unit))
		}
	}
	return copied
}

// DescribePlacement sets the node, the requests and the start of a live pod.
func (s *State) DescribePlacement(handle store.Handle, holding *api.Holding) {
	pod := s.directory.GetPod(handle)
	holding.Node = strings.Clone(s.directory.GetNodeName(pod.GetNode()))
	units, isKnown := s.nodes[pod.GetNode()].definition.units, true
	if s.nodes[pod.GetNode()].definition.capacity.get() == "" && len(units.Elements()) == 0 {
		units, isKnown = s.FindDefaultUnits()
	}
	holding.Requests = copyAmounts(pod.GetRequests(), units, &holding.Units)
	holding.UnitsUnknown = !isKnown && len(holding.Requests) > 0
	holding.StartVersion = s.context.GetVersion(pod.GetOrigin().GetStamp())
}

// FindDefaultUnits returns the units of the first node that has a capacity, which alias the heap. A node without a
// capacity, such as an unknown one, states none, so its pods get these.
func (s *State) FindDefaultUnits() (units store.Labels, isKnown bool) {
	for index := range s.nodes {
		if definition := &s.nodes[index].definition; definition.capacity.get() != "" {
			return definition.units, true
		}
	}
	return units, false
}

// DescribeHold describes an entry of a live claim.
func (s *State) DescribeHold(entry tenant.Entry) api.HeldDevice {
	poolIndex, slot := entry.GetPool(), *entry.GetOwnerSlot()
	target := &s.pools[poolIndex]
	held := target.entries.Get(slot)
	described := api.HeldDevice{
		Pool: strings.Clone(s.directory.GetPoolName(poolIndex)), Device: strings.Clone(entry.GetDevice()), Node: strings.Clone(target.node.String()),
		Hold: holdKinds[held.state], StartVersion: s.context.GetVersion(entry.GetStamp()),
	}
	if held.state == entryExclusive || held.state == entryShare {
		described.Consumes = copyAmounts(target.devices.Get(held.device).frozen.get(), target.units, &described.Units)
	}
	if held.state == entryShare {
		_, amounts := s.getShare(poolIndex, slot)
		described.Amounts = copyAmounts(amounts, target.units, &described.Units)
	}
	return described
}

// IterateNodePods iterates over the pods on a node.
func (s *State) IterateNodePods(index uint32) iter.Seq2[uint32, store.Handle] {
	return s.nodes[index].pods.All()
}

// IterateHostedPools iterates over the indexes of the pools that the node name hosts.
func (s *State) IterateHostedPools(name string) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := range s.pools {
			if s.pools[index].node.String() == name && !yield(uint32(index)) {
				return
			}
		}
	}
}
