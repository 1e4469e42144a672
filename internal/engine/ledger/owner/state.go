// Package owner is the third stage of a ledger: the counter owners. They hold the nodes and pools, sharded by their
// index, with the holds and frozen charges. Each merges the charges of all tenant ledgers in version order, so a counter
// that spans tenant shards never has a partial sum.
package owner

import (
	"iter"
	"slices"

	"golang.org/x/sys/cpu"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/tenant"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// State is the state of all counter owners. Shard i has the nodes and pools for which batch.GetShard returns i, and at
// most one worker serves it at a time.
type State struct {
	// nodes and pools have the same indexes as the router's names. A free index has the zero row.
	nodes []node
	pools []pool
	// nodeRows and poolRows own their memory.
	nodeRows offheap.List[node]
	poolRows offheap.List[pool]
	shards   []shard

	context   *batch.Context
	directory *router.Directory
	records   *tenant.Records
}

type shard struct {
	occupancies   map[occupancyKey]occupancy
	foreignWrites map[counter.Scope]foreignWrite
	// uncheckedPods has the resources that a bind has raised for each pod on an unknown node, until that publishes them.
	uncheckedPods map[store.Handle]nameList
	// deviceTenants caches indexDeviceTenants. No result depends on whether it has a device.
	deviceTenants map[member]tenantCounts
	unknownNodes  unknownNodes
	_             cpu.CacheLinePad
}

// NewState returns counter owners without nodes and pools.
func NewState(context *batch.Context, directory *router.Directory, records *tenant.Records, shardCount int) *State {
	return &State{shards: make([]shard, shardCount), context: context, directory: directory, records: records}
}

// Grow adds the rows of the nodes and pools that the router has named. No worker may run.
func (s *State) Grow(nodeCount, poolCount int) {
	if nodeCount > len(s.nodes) || poolCount > len(s.pools) {
		s.nodeRows.Grow(s.context.Heap, nodeCount)
		s.poolRows.Grow(s.context.Heap, poolCount)
		s.nodes = s.nodeRows.Elements()
		s.pools = s.poolRows.Elements()
	}
}

// EstimateGrowth returns the most that a change adds to the stage's size, apart from counters that it only names.
func EstimateGrowth(change action.Body) (count int64) {
	switch body := change.(type) {
	case *action.PutNode:
		count = int64(len(body.Tenant)) + router.CountDefinitionBytes(body) + counter.EstimateGrowth(body.Capacity)
	case *action.PutPool:
		count = int64(len(body.Tenant)) + countHeaderBytes(body.Node, body.Units) + counter.EstimateGrowth(body.Counters)
		for index := range body.Devices {
			listed := &body.Devices[index]
			// A held device has its cost twice.
			count += int64(deviceBytes+len(listed.Name)+2*amount.CountPackedBytes(listed.Consumes)) + counter.EstimateGrowth(listed.Capacity)
		}
	}
	return count
}

func getNodeScope(index uint32) counter.Scope {
	return counter.Scope{Kind: rules.NodeCounter, Target: index}
}

func getPoolScope(index uint32) counter.Scope {
	return counter.Scope{Kind: rules.PoolCounter, Target: index}
}

func getDeviceScope(poolIndex, deviceIndex uint32) counter.Scope {
	return counter.Scope{Kind: rules.DeviceCounter, Target: poolIndex, Device: deviceIndex}
}

func (s *State) getSubject(scope counter.Scope) api.Subject {
	switch scope.Kind {
	case rules.NodeCounter:
		return api.Subject{Node: s.directory.GetNodeName(scope.Target)}
	case rules.PoolCounter:
		return api.Subject{Pool: s.directory.GetPoolName(scope.Target)}
	default:
		return api.Subject{Pool: s.directory.GetPoolName(scope.Target), Device: s.pools[scope.Target].devices.Name(scope.Device)}
	}
}

// getNodeName returns the node that scope is on, if one is known.
func (s *State) getNodeName(scope counter.Scope) string {
	if scope.IsInPool() {
		return s.pools[scope.Target].node.String()
	}
	return s.directory.GetNodeName(scope.Target)
}

func (s *State) getEntry(poolIndex, slot uint32) tenant.Entry {
	return s.records.GetEntry(s.pools[poolIndex].entries.Get(slot).record)
}

func (s *State) getPod(nodeIndex, slot uint32) router.PodRecord {
	return s.directory.GetPod(s.nodes[nodeIndex].pods.Get(slot))
}

func (s *State) getEntryTenant(poolIndex, slot uint32) uint32 {
	return s.directory.GetTenant(router.Claim, s.getEntry(poolIndex, slot).GetClaim())
}

// getHoldStamp returns the action that made a non-admin entry what it is. If it was pending, it became a hold when its
// device gained the first.
func (s *State) getHoldStamp(poolIndex, slot uint32) batch.Stamp {
	target := &s.pools[poolIndex]
	entry, stamp := target.entries.Get(slot), s.getEntry(poolIndex, slot).GetStamp()
	if heldStamp := target.devices.Get(entry.device).heldStamp; entry.state != entryPending && s.context.CompareStamps(heldStamp, stamp) > 0 {
		return heldStamp
	}
	return stamp
}

// describeEntry describes a non-admin entry.
func (s *State) describeEntry(poolIndex, slot uint32) api.Holder {
	target := &s.pools[poolIndex]
	identity := s.directory.DescribeObject(router.Claim, s.getEntry(poolIndex, slot).GetClaim())
	identity.Device = target.devices.Name(target.entries.Get(slot).device)
	identity.Version = s.context.GetVersion(s.getHoldStamp(poolIndex, slot))
	return identity
}

// describeMember describes the pod of a node, or the non-admin entry of a pool or device, at slot.
func (s *State) describeMember(scope counter.Scope, slot uint32) api.Holder {
	if scope.IsInPool() {
		return s.describeEntry(scope.Target, slot)
	}
	return s.directory.DescribePod(s.nodes[scope.Target].pods.Get(slot), s.context)
}

// describePlacement sets the Change of the action at stamp, which placed that member. charge may be empty.
func (s *State) describePlacement(scope counter.Scope, slot uint32, stamp batch.Stamp, charge string, evidence *api.Evidence) {
	switch placed := s.describeMember(scope, slot); {
	case !scope.IsInPool():
		rules.DescribeBinding(evidence, placed, charge, s.directory.GetNodeName(scope.Target))
	case s.getEntry(scope.Target, slot).GetStamp() == stamp:
		rules.DescribeAllocation(evidence, placed, charge)
	default:
		rules.DescribePublication(evidence, placed, charge)
	}
}

// counters implements counter.Source. The Slot of a holder is an index in node.pods, pool.devices or pool.entries, by
// the kind of the scope. Without a worker it only describes.
type counters struct {
	*State
	worker *Worker
}

func (c *counters) GetTable(scope counter.Scope) *counter.Table {
	switch scope.Kind {
	case rules.NodeCounter:
		return &c.nodes[scope.Target].counters
	case rules.PoolCounter:
		return &c.pools[scope.Target].counters
	default:
		return c.pools[scope.Target].devices.Get(scope.Device).getCounters()
	}
}

func (c *counters) GetSubject(scope counter.Scope) api.Subject { return c.getSubject(scope) }

func (c *counters) GetUnit(scope counter.Scope, name string) (unit string) {
	if scope.IsInPool() {
		unit, _ = c.pools[scope.Target].units.Get(name)
	} else {
		unit, _ = c.nodes[scope.Target].definition.units.Get(name)
	}
	return unit
}

// GetLimit returns the published limit, oversubscribed, then capped by the pins.
func (c *counters) GetLimit(scope counter.Scope, name string, published int64, _ bool) uint128.Value {
	limit, settings := uint128.New(published), c.context.Settings
	if !scope.IsInPool() {
		target := &c.nodes[scope.Target]
		if !target.isKnown {
			return uint128.Max
		}
		if settings.IsOversubscribed(name) {
			limit = settings.Oversubscribe(name, target.definition.labels.Unpack(), published)
		}
	}
	if !settings.HasPins() {
		return limit
	}
	subject := c.getSubject(scope)
	subject.Counter = name
	return settings.ApplyPins(subject, c.GetUnit(scope, name), limit)
}

func (c *counters) IterateHolders(scope counter.Scope) iter.Seq2[counter.Holder, amount.Packed] {
	return func(yield func(counter.Holder, amount.Packed) bool) {
		switch scope.Kind {
		case rules.NodeCounter:
			for slot, handle := range c.nodes[scope.Target].pods.All() {
				if pod := c.directory.GetPod(handle); !yield(counter.NewHolder(pod.GetOrigin(), slot), pod.GetRequests()) {
					return
				}
			}
		case rules.PoolCounter:
			for index, held := range c.pools[scope.Target].devices.All() {
				if held.holdCount > 0 && !yield(held.getHolder(index), held.frozen.get()) {
					return
				}
			}
		default:
			target := &c.pools[scope.Target]
			for slot := range target.iterateEntries(target.devices.Get(scope.Device)) {
				if entry := target.entries.Get(slot); entry.state == entryShare && !yield(c.getShare(scope.Target, slot)) {
					return
				}
			}
		}
	}
}

func (c *counters) GetTenantName(index uint32) string { return c.directory.GetTenantName(index) }

func (c *counters) AppendTenants(tenants []uint32, scope counter.Scope, holder counter.Holder) []uint32 {
	switch scope.Kind {
	case rules.NodeCounter:
		return append(tenants, c.getPod(scope.Target, holder.Slot).GetTenant())
	case rules.PoolCounter:
		return c.appendHoldTenants(tenants, scope.Target, holder.Slot)
	default:
		return append(tenants, c.getEntryTenant(scope.Target, holder.Slot))
	}
}

// appendHoldTenants appends the tenant of each hold of a device.
func (s *State) appendHoldTenants(tenants []uint32, poolIndex, deviceIndex uint32) []uint32 {
	target := &s.pools[poolIndex]
	for slot := range target.iterateEntries(target.devices.Get(deviceIndex)) {
		if target.entries.Get(slot).state != entryPending {
			tenants = append(tenants, s.getEntryTenant(poolIndex, slot))
		}
	}
	return tenants
}

// getMemberSlot returns the pod or entry that stands for a holder. For a device, that is its oldest hold.
func (c *counters) getMemberSlot(scope counter.Scope, holder counter.Holder) uint32 {
	if scope.Kind == rules.PoolCounter {
		return c.pools[scope.Target].devices.Get(holder.Slot).firstEntry
	}
	return holder.Slot
}

func (c *counters) DescribeHolder(scope counter.Scope, holder counter.Holder) api.Holder {
	described := c.describeMember(scope, c.getMemberSlot(scope, holder))
	if scope.Kind == rules.PoolCounter {
		described.Version = c.context.GetVersion(holder.Stamp)
	}
	return described
}

func (c *counters) GetNode(scope counter.Scope) string { return c.getNodeName(scope) }

func (c *counters) DescribeScope(scope counter.Scope, name string, evidence *api.Evidence) {
	evidence.Node = c.getNodeName(scope)
	switch scope.Kind {
	case rules.PoolCounter:
		evidence.Republishes = c.listCounterRepublishes(scope.Target, name)
	case rules.DeviceCounter:
		evidence.Republishes = c.listDeviceRepublishes(scope.Target, scope.Device)
	}
}

func (c *counters) DescribeCharge(scope counter.Scope, holder counter.Holder, charge string, evidence *api.Evidence) {
	if scope.Kind == rules.DeviceCounter && slices.Contains(c.worker.resizedEntries, member{scope.Target, holder.Slot}) {
		rules.DescribeAllocation(evidence, c.describeEntry(scope.Target, holder.Slot), charge)
		return
	}
	c.describePlacement(scope, c.getMemberSlot(scope, holder), c.worker.Reporter.GetCurrentStamp(), charge, evidence)
}

func (c *counters) GetNodeChange(scope counter.Scope) (isAdmitted, isReplaced bool) {
	if c.worker == nil || scope.IsInPool() {
		return false, false
	}
	change := c.worker.nodeChanges[scope.Target]
	return change.isAdmitted, change.isReplaced
}

func (c *counters) HasUID(scope counter.Scope) bool {
	return !scope.IsInPool() && !c.nodes[scope.Target].definition.uid.IsEmpty()
}
