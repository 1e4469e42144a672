package trackers

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/namedcounter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// inventoryTracker keeps limits in force while their publisher restarts: the retained resources of a node, and the
// deleted pools and device counters of a live node.
type inventoryTracker struct {
	*context
	counters *namedcounter.Set
	uuids    *uuidTracker

	// nodes has the live nodes, and retainedPools the node of each pool that has PutPool.Retain.
	nodes, retainedPools records.Table
	// poolDedications has the last tenant of each dedicated pool of no single node. It outlasts the pool, which has no node to be
	// retained by while its driver republishes it.
	poolDedications records.Table
	withdrawalTable
	// unknownLimits has the nodes of the current snapshot that retain a resource whose former limit is unknown.
	unknownLimits map[string]*unknownLimits
	// replacedNodes has the live nodes to which the current snapshot has given another UID.
	replacedNodes map[string]bool
}

// nodeRecord is a record of inventoryTracker.nodes. Its capacity includes the retained limits.
type nodeRecord struct {
	uid, tenant string
	capacity    action.Amounts
	units       action.Units
}

// unknownLimits collects the requests of a snapshot's pods, which are the only evidence of a node's withdrawn limits.
type unknownLimits struct {
	// node shares no memory with the snapshot.
	node *action.PutNode
	// used has the resources with an unknown limit.
	used map[string]int64
}

func decodeNode(value string) (nodeRecord, error) {
	reader := records.NewReader(value)
	node := nodeRecord{reader.ReadString(), reader.ReadString(), reader.AppendAmounts(nil), reader.ReadLabels()}
	return node, reader.Finish()
}

func (t *inventoryTracker) ListTables() []records.StoredTable {
	return []records.StoredTable{
		{Table: &t.nodes, Restore: func(key, value string) error {
			t.nodes.Add(key, value)
			_, err := decodeNode(value)
			return err
		}},
		{Table: &t.retainedPools, Restore: func(key, value string) error {
			t.retainedPools.Add(key, value)
			return nil
		}},
		{Table: &t.withdrawals, Restore: t.restoreWithdrawal},
	}
}

func (t *inventoryTracker) ListContainers() []records.Container {
	return []records.Container{&t.nodes, &t.retainedPools, &t.poolDedications, &t.withdrawals, &t.withdrawalsByNode, &t.waitingWithdrawals, &t.masks}
}

// findNodeUID returns the UID of a live node, or "", which it also returns for one of replacedNodes.
func (t *inventoryTracker) findNodeUID(name string) string {
	record := t.nodes.Find(name)
	if record == 0 || t.replacedNodes[name] {
		return ""
	}
	reader := records.NewReader(t.nodes.GetValue(record))
	return reader.ReadString()
}

// getDedication returns the tenant that a live node is dedicated to.
func (t *inventoryTracker) getDedication(name string) (tenant string, isLive bool) {
	record := t.nodes.Find(name)
	if record == 0 {
		return "", false
	}
	reader := records.NewReader(t.nodes.GetValue(record))
	reader.ReadString()
	return reader.ReadString(), true
}

// putNode returns body with the limits of its retained resources. Only those without one stay in Retained.
func (t *inventoryTracker) putNode(body *action.PutNode) *action.PutNode {
	if t.Purpose == batch.Snapshot {
		if uid := t.findNodeUID(body.Name); uid != "" && uid != body.UID {
			store.Put(&t.replacedNodes, strings.Clone(body.Name), true)
		}
	}
	var former nodeRecord
	if len(body.Retained) > 0 || t.withdrawalsByNode.Count(body.Name) > 0 {
		former = t.findFormerNode(body)
		t.endResourceWithdrawals(body)
	}
	delete(t.unknownLimits, body.Name)
	if len(body.Retained) > 0 {
		body = t.fillRetainedLimits(body, former)
	}
	t.storeNode(body)
	return body
}

// restoreNode sees the definitions of a checkpoint, which follow the trackers' records. A ledger that was converted from
// an earlier format has none of those.
func (t *inventoryTracker) restoreNode(body action.Body) {
	switch body := body.(type) {
	case *action.PutNode:
		if t.nodes.Find(body.Name) == 0 {
			t.storeNode(body)
		}
	case *action.DeleteNode:
		t.nodes.RemoveKey(body.Name)
	}
}

func (t *inventoryTracker) storeNode(body *action.PutNode) {
	t.nodes.Put(body.Name, t.value.Reset().WriteStrings(body.UID, body.Tenant).WriteAmounts(body.Capacity).WriteLabels(body.Units).String())
}

// findFormerNode returns what the node that body states last published. It deletes another node of the same name.
func (t *inventoryTracker) findFormerNode(body *action.PutNode) nodeRecord {
	record := t.nodes.Find(body.Name)
	if record == 0 {
		return nodeRecord{}
	}
	// The copy lets the limits outlive the record.
	former := requireDecoded(decodeNode(strings.Clone(t.nodes.GetValue(record))))
	if former.uid != "" && former.uid != body.UID {
		t.deleteNode(body.Name)
		return nodeRecord{}
	}
	return former
}

func (t *inventoryTracker) endResourceWithdrawals(body *action.PutNode) {
	if t.withdrawalsByNode.Count(body.Name) == 0 {
		return
	}
	retained := slices.Sorted(slices.Values(body.Retained))
	for record := range t.withdrawalsByNode.All(body.Name) {
		current := t.getWithdrawal(record)
		if _, isRetained := slices.BinarySearch(retained, current.name); current.kind == withdrawnResource && !isRetained {
			t.removeWithdrawal(record)
		}
	}
}

func (t *inventoryTracker) fillRetainedLimits(body *action.PutNode, former nodeRecord) *action.PutNode {
	limits, units, unknown := map[string]int64{}, map[string]string{}, map[string]int64{}
	for _, resource := range body.Retained {
		limit, isKnown := former.capacity.Get(resource)
		limits[resource] = limit
		if unit, found := former.units.Get(resource); found {
			units[resource] = unit
		}
		if limit > 0 {
			t.addWithdrawal(withdrawal{kind: withdrawnResource, name: resource, node: body.Name})
		} else if !isKnown && t.Purpose == batch.Snapshot {
			unknown[strings.Clone(resource)] = 0
		}
	}
	for _, limit := range body.Capacity {
		limits[limit.Name] = limit.Value
	}
	for _, unit := range body.Units {
		if formerUnit, isRetained := units[unit.Key]; isRetained {
			change := amount.UnitChange{Before: amount.GetDivisor(formerUnit), After: amount.GetDivisor(unit.Value)}
			limits[unit.Key] = change.ConvertAmount(limits[unit.Key])
		}
		units[unit.Key] = unit.Value
	}
	filled, unpublished := *body, slices.DeleteFunc(slices.Clone(body.Retained), func(resource string) bool { return limits[resource] > 0 })
	filled.Capacity, filled.Units, filled.Retained = action.NewAmounts(limits), action.NewLabels(units), unpublished
	if len(unknown) > 0 {
		if t.unknownLimits == nil {
			t.unknownLimits = map[string]*unknownLimits{}
		}
		clone := action.CloneBody(&filled)
		t.unknownLimits[clone.Name] = &unknownLimits{clone, unknown}
	}
	return &filled
}

// observePod counts a pod of a snapshot, which follows all its nodes.
func (t *inventoryTracker) observePod(body *action.Bind) {
	unknown := t.unknownLimits[body.Node]
	if unknown == nil {
		return
	}
	for _, request := range body.Requests {
		if used, found := unknown.used[request.Name]; found {
			unknown.used[strings.Clone(request.Name)] = used + min(request.Value, math.MaxInt64-used)
		}
	}
}

// routeUnknownLimits takes what the pods of a snapshot use as the limits that their nodes no longer publish.
func (t *inventoryTracker) routeUnknownLimits() {
	for _, name := range slices.Sorted(maps.Keys(t.unknownLimits)) {
		unknown, isChanged := t.unknownLimits[name], false
		for index, limit := range unknown.node.Capacity {
			if used := unknown.used[limit.Name]; used > 0 {
				unknown.node.Capacity[index].Value = used
				t.addWithdrawal(withdrawal{kind: withdrawnResource, name: limit.Name, node: name})
				isChanged = true
			}
		}
		if isChanged {
			t.storeNode(unknown.node)
			t.host.Route(unknown.node)
		}
	}
	t.unknownLimits = nil
}

// deleteNode also carries out the deletions that waited for it.
func (t *inventoryTracker) deleteNode(name string) {
	if !t.nodes.RemoveKey(name) {
		return
	}
	for record := range t.withdrawalsByNode.All(name) {
		current := t.getWithdrawal(record)
		switch current.kind {
		case withdrawnResource:
			t.removeWithdrawal(record)
		case withdrawnPool:
			t.forgetPool(current.name)
			t.host.Route(&action.DeletePool{Name: strings.Clone(current.name)})
		case withdrawnCounter:
			t.removeWithdrawal(record)
			t.counters.DeleteCounter(action.FamilyDevice, current.name)
		case incompletePool: // it lasts as long as the pool
		}
	}
}

func (t *inventoryTracker) putPool(body *action.PutPool) {
	if body.Retain && body.Node != "" {
		t.retainedPools.Put(body.Name, body.Node)
	} else {
		t.retainedPools.RemoveKey(body.Name)
	}
	if body.Incomplete {
		t.addWithdrawal(withdrawal{kind: incompletePool, name: body.Name, node: body.Node})
		return
	}
	t.endWithdrawal(withdrawal{kind: withdrawnPool, name: body.Name})
	t.uuids.putPool(body)
}

// deletePool reports whether the deletion takes effect now.
func (t *inventoryTracker) deletePool(name string) bool {
	if record := t.retainedPools.Find(name); record != 0 {
		if node := t.retainedPools.GetValue(record); t.nodes.Find(node) != 0 {
			t.addWithdrawal(withdrawal{kind: withdrawnPool, name: name, node: node})
			return false
		}
	}
	t.forgetPool(name)
	return true
}

func (t *inventoryTracker) forgetPool(name string) {
	t.retainedPools.RemoveKey(name)
	t.endWithdrawal(withdrawal{kind: withdrawnPool, name: name})
	t.uuids.putPool(&action.PutPool{Name: name})
	t.uuids.anonymousPools.RemoveKey(name)
}

func (t *inventoryTracker) putCounter(body *action.PutCounter, stamp batch.Stamp) {
	if body.Family == action.FamilyDevice {
		t.endWithdrawal(withdrawal{kind: withdrawnCounter, name: body.Name})
	}
	t.counters.PutCounter(body, stamp)
}

func (t *inventoryTracker) deleteCounter(body *action.DeleteCounter) {
	if node := t.counters.FindNode(body.Family, body.Name); body.Family == action.FamilyDevice && t.nodes.Find(node) != 0 {
		t.addWithdrawal(withdrawal{kind: withdrawnCounter, name: body.Name, node: node})
		return
	}
	t.counters.DeleteCounter(body.Family, body.Name)
}
