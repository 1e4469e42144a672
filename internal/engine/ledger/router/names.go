package router

import (
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// The sizes of a row in all stages, besides its name, its definition and its counters.
const (
	namespaceBytes = 560
	policyBytes    = 400
	tenantBytes    = 400
	nodeBytes      = 240
	poolBytes      = 360
	// definitionExpansion is the size of a definition in memory for each byte of its encoding.
	definitionExpansion = 4
)

// CountDefinitionBytes returns the size of a stored quota or node, besides its row.
func CountDefinitionBytes(definition action.Body) int64 {
	return definitionExpansion * int64(action.MeasureBody(definition))
}

// ensureRow returns the row of name in a table whose names the shards read. They never read its index or its free rows,
// so only growth waits for them.
func ensureRow[T any](r *Router, table *store.Table[T], name string, rowBytes int) uint32 {
	if index, found := table.Find(name); found {
		return index
	}
	if !table.HasFreeRow() {
		r.shards.Wait()
	}
	r.byteCount += int64(rowBytes + len(name))
	return table.Ensure(r.context.Heap, name)
}

func removeRow[T any](r *Router, table *store.Table[T], index uint32, rowBytes int) {
	r.byteCount -= int64(rowBytes + len(table.Name(index)))
	table.Remove(r.context.Heap, index)
}

func (r *Router) ensureNamespace(name string) uint32 {
	return ensureRow(r, &r.directory.namespaces, name, namespaceBytes)
}

func (r *Router) ensureTenant(name string) uint32 {
	d := &r.directory
	index := ensureRow(r, &d.tenants, name, tenantBytes)
	if int(index) == len(d.tenantNames) {
		d.tenantNames = append(d.tenantNames, "") // ensureRow has waited for the shards.
	}
	if d.tenantNames[index] != name {
		d.tenantNames[index] = strings.Clone(name)
	}
	return index
}

func (r *Router) ensureNode(name string) uint32 {
	return ensureRow(r, &r.directory.nodes, name, nodeBytes)
}

func (r *Router) ensurePool(name string) uint32 {
	return ensureRow(r, &r.directory.pools, name, poolBytes)
}

// RemoveNode frees the index of a node that its counter owner has forgotten. It must not run beside a shard.
func (r *Router) RemoveNode(index uint32) {
	if r.directory.nodes.Has(index) {
		removeRow(r, &r.directory.nodes, index, nodeBytes)
	}
}

// RemovePool is RemoveNode for a pool.
func (r *Router) RemovePool(index uint32) {
	if r.directory.pools.Has(index) {
		removeRow(r, &r.directory.pools, index, poolBytes)
	}
}

// ReclaimObjects frees the removed objects and listings. No shard may run, and no message may refer to one of them.
func (r *Router) ReclaimObjects() {
	r.directory.objects[Pod].Reclaim(r.context.HasViews)
	r.directory.objects[Claim].Reclaim(r.context.HasViews)
	r.listings.Reclaim(r.context.HasViews)
}

// ReclaimNames frees the namespaces and tenants that the batch left without a use, and passes each such tenant to
// forgetTenant. No shard may run.
func (r *Router) ReclaimNames(forgetTenant func(index uint32)) {
	namespaces, tenants := &r.directory.namespaces, &r.directory.tenants
	for _, index := range r.idleNamespaces {
		if idle := namespaces.Get(index); namespaces.Has(index) && !idle.definition.isKnown && idle.countObjects() == 0 && idle.policies.Len() == 0 {
			idle.policies.Free(r.context.Heap)
			removeRow(r, namespaces, index, namespaceBytes)
		}
	}
	for _, index := range r.idleTenants {
		if index != NoTenant && tenants.Has(index) && *tenants.Get(index) == (tenant{}) {
			removeRow(r, tenants, index, tenantBytes)
			r.directory.tenantNames[index] = ""
			forgetTenant(index)
		}
	}
	store.Truncate(&r.idleNamespaces)
	store.Truncate(&r.idleTenants)
	r.trackers.Reclaim()
}

// CountBytes returns the size of the stage's state, and of the rows that the later stages have for its names.
func (r *Router) CountBytes() int64 {
	return r.byteCount + r.directory.objects[Pod].CountBytes() + r.directory.objects[Claim].CountBytes() + r.listings.CountBytes()
}

// recordOverheadBytes is the size of an object or a listing besides its names, with its share of the index.
const recordOverheadBytes = 41

// podOverheadBytes adds the start of a pod's value.
const podOverheadBytes = recordOverheadBytes + podPrefixBytes + 1

// A pod can list many claims that are not live. Each is then a listing, a listed claim and a condition, and is also
// buffered until the end of its action. The condition and its buffered event each have a copy of the names.
const (
	listingBytes      = 384
	listingTextFactor = 2
)

// EstimateGrowth returns the most that a change adds to CountBytes, apart from the rows of what it only names.
func EstimateGrowth(change action.Body) int64 {
	switch body := change.(type) {
	case *action.Bind:
		count := int64(podOverheadBytes + countEncodedBytes(body.Pod, body.Name) + amount.CountPackedBytes(body.Requests))
		for _, claim := range body.Claims {
			count += int64(listingBytes + listingTextFactor*(len(claim)+len(body.Pod)+len(body.Namespace)))
		}
		return count
	case *action.Allocate:
		return int64(recordOverheadBytes + countEncodedBytes(body.Claim, body.Name))
	case *action.PutNamespace:
		return int64(namespaceBytes+tenantBytes+len(body.Name)+len(body.Tenant)) + countNamespaceBytes(body)
	case *action.PutPolicy:
		return countPolicyBytes(body)
	case *action.PutQuota:
		return int64(tenantBytes + len(body.Tenant))
	case *action.PutNode:
		return int64(nodeBytes + len(body.Name))
	case *action.PutPool:
		return int64(poolBytes + len(body.Name))
	default:
		return 0
	}
}

// CountObjects returns the number of pods and claims, listed ones included.
func (r *Router) CountObjects() int {
	return r.directory.objects[Pod].Len() + r.directory.objects[Claim].Len()
}
