package trackers

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var (
	uuidChecks         = rules.SelectChecks[rules.DeviceView]()
	uuidCapacityChecks = rules.SelectChecks[rules.CounterView]()
)

func (t *uuidTracker) TouchAll() {
	for record := range t.nameCounts.All() {
		if uuid := t.nameCounts.GetKey(record); t.mayConflict(uuid) {
			t.changes.Touch(uuid, struct{}{})
		}
	}
}

func (t *uuidTracker) FinishAction(reporter *report.Reporter) {
	for uuid := range t.changes.All() {
		if t.mayConflict(uuid) || t.masks.Len() > 0 {
			t.evaluateUUID(reporter, t.viewUUID(uuid))
		}
	}
	t.changes.Reset()
}

func (t *uuidTracker) evaluateUUID(reporter *report.Reporter, view *uuidView) {
	view.isInAction = true
	evaluateSubject[rules.DeviceView](reporter, uuidChecks, view, &t.masks, records.JoinKey(view.uuid, ""))
	capacities := view.viewCapacities()
	for record := range t.limitedResources.All(view.uuid) {
		reader := records.NewReader(t.masks.GetKey(record))
		reader.ReadString()
		if resource := reader.ReadString(); capacities[resource] == nil {
			capacities[resource] = &uuidCapacityView{uuidView: &uuidView{tracker: t, uuid: view.uuid, resource: resource}}
		}
		t.limitedResources.Remove(view.uuid, record)
	}
	for _, resource := range slices.Sorted(maps.Keys(capacities)) {
		key := records.JoinKey(view.uuid, resource)
		evaluateSubject[rules.CounterView](reporter, uuidCapacityChecks, capacities[resource], &t.masks, key)
		if record := t.masks.Find(key); record != 0 {
			t.limitedResources.Add(view.uuid, record)
		}
	}
}

func (t *uuidTracker) answer(query *report.Query) bool {
	view := t.viewUUID(query.Subject.Counter)
	if query.Subject.Resource == "" {
		return report.Answer[rules.DeviceView](query, uuidChecks, view)
	}
	capacity := view.viewCapacities()[query.Subject.Resource]
	return capacity != nil && report.Answer[rules.CounterView](query, uuidCapacityChecks, capacity)
}

// uuidView implements rules.DeviceView. It has no holds unless they have several names, or one is on a partition.
type uuidView struct {
	tracker *uuidTracker
	uuid    string
	// resource is set in a uuidCapacityView, whose holds are the shares that charge it.
	resource string
	// holds is ordered from the newest to the oldest.
	holds []claimedHold
	// isInAction is false in a view for a query, which finds every change applied.
	isInAction bool
	// hasPartitionHold reports that holds includes one on a partition of uuid.
	hasPartitionHold bool
}

type claimedHold struct {
	*uuidHold
	claim *uuidClaim
	// amount is that of uuidView.resource.
	amount int64
}

func (t *uuidTracker) viewUUID(uuid string) *uuidView {
	view := &uuidView{tracker: t, uuid: uuid}
	if !t.mayConflict(uuid) {
		return view
	}
	for record := range t.claimsByUUID.All(uuid) {
		claim := t.getClaim(record)
		for index := range claim.holds {
			if claim.holds[index].uuid == uuid {
				view.holds = append(view.holds, claimedHold{uuidHold: &claim.holds[index], claim: &claim})
			}
		}
	}
	partitionHolds := t.listPartitionHolds(uuid, view.holds)
	if view.hasPartitionHold = len(partitionHolds) > 0; !view.hasPartitionHold && t.nameCounts.Count(uuid) < 2 {
		view.holds = nil
	}
	view.holds = append(view.holds, partitionHolds...)
	slices.SortStableFunc(view.holds, func(a, b claimedHold) int { return t.CompareStamps(b.stamp, a.stamp) })
	return view
}

func (v *uuidView) GetSubject() api.Subject {
	return cloneSubject(api.Subject{Family: uuidFamily, Counter: v.uuid, Resource: v.resource})
}

func (v *uuidView) AppendTenants(tenants []string) []string {
	for _, hold := range v.holds {
		tenants = append(tenants, v.tracker.host.GetOwner(hold.claim.namespace))
	}
	return tenants
}

func (v *uuidView) AppendNodes(nodes []string, _ *rules.Rule) []string {
	if v.isInAction {
		v.tracker.host.FlushShards()
	}
	for _, hold := range v.holds {
		nodes = append(nodes, v.tracker.host.FindPoolNode(hold.pool))
	}
	return nodes
}

func (v *uuidView) CountHolds() (exclusiveCount, shareCount int) {
	for _, hold := range v.holds {
		if hold.isShareable {
			shareCount++
		}
	}
	return len(v.holds) - shareCount, shareCount
}

func (v *uuidView) HasNewHold() bool { return len(v.holds) > 0 && v.holds[0].stamp == v.tracker.stamp }

func (v *uuidView) IsHidden() bool { return false }

func (v *uuidView) FormatName() string {
	if v.hasPartitionHold {
		return "device " + v.uuid + ", held both whole and in partitions,"
	}
	return strings.TrimSpace("device " + v.uuid + ", held under several names, " + v.resource)
}

func (v *uuidView) DescribeHolds(evidence *api.Evidence) {
	if nodes := api.NewNodeList(v.AppendNodes(nil, nil)); len(nodes) == 1 {
		evidence.Node = nodes[0]
	}
	largest := slices.SortedStableFunc(slices.Values(v.holds), func(a, b claimedHold) int { return cmp.Compare(b.amount, a.amount) })
	evidence.HolderCount = len(largest)
	for _, hold := range largest[:min(len(largest), rules.MaxHolders)] {
		evidence.Holders = append(evidence.Holders, v.describeHold(hold))
	}
}

func (v *uuidView) DescribeNewHold(evidence *api.Evidence) {
	rules.DescribeAllocation(evidence, v.describeHold(v.holds[0]), "")
}

func (v *uuidView) describeHold(hold claimedHold) api.Holder {
	return api.Holder{
		Claim: strings.Clone(hold.claim.id), Namespace: strings.Clone(hold.claim.namespace), Name: strings.Clone(hold.claim.name),
		Tenant: v.tracker.host.GetOwner(hold.claim.namespace), Device: hold.pool + " " + hold.device,
		Charge: hold.amount, Version: v.tracker.GetVersion(hold.stamp),
	}
}

// uuidCapacityView implements rules.CounterView.
type uuidCapacityView struct {
	*uuidView
	rules.PlainCounter
	used  uint128.Value
	limit int64
	unit  string
}

// viewCapacities returns a view of each capacity that the newest shares froze. Of several limits the lowest stands.
func (v *uuidView) viewCapacities() map[string]*uuidCapacityView {
	capacities := map[string]*uuidCapacityView{}
	// Shares under one name are left to their pool.
	if v.tracker.nameCounts.Count(v.uuid) < 2 {
		return capacities
	}
	shares := slices.DeleteFunc(slices.Clone(v.holds), func(hold claimedHold) bool { return !hold.isShareable })
	for _, share := range shares {
		if share.stamp != shares[0].stamp {
			break
		}
		for _, limit := range share.capacity {
			if other := capacities[limit.Name]; other == nil || other.convertAmount(share, limit) < other.limit {
				unit, _ := share.units.Get(limit.Name)
				resourceView := &uuidView{tracker: v.tracker, uuid: v.uuid, resource: limit.Name, isInAction: v.isInAction}
				capacities[limit.Name] = &uuidCapacityView{uuidView: resourceView, limit: limit.Value, unit: unit}
			}
		}
	}
	for _, share := range shares {
		for _, amount := range share.amounts {
			if capacity := capacities[amount.Name]; capacity != nil && amount.Value > 0 {
				share.amount = capacity.convertAmount(share, amount)
				capacity.holds = append(capacity.holds, share)
				capacity.used = capacity.used.Add(uint128.New(share.amount))
			}
		}
	}
	return capacities
}

// convertAmount converts stated from the unit that share froze to that of the view.
func (v *uuidCapacityView) convertAmount(share claimedHold, stated action.Amount) int64 {
	frozen := amount.GetLimit(share.capacity, share.units, stated.Name)
	return amount.FindUnitChange(frozen, amount.Limit{Value: v.limit, Unit: v.unit}).ConvertAmount(stated.Value)
}

func (v *uuidCapacityView) GetKind() rules.CounterKind { return rules.DeviceCounter }

func (v *uuidCapacityView) IsOverLimit() bool { return v.used.Exceeds(uint128.New(v.limit)) }

func (v *uuidCapacityView) IsRaised() bool { return v.HasNewHold() }

func (v *uuidCapacityView) IsNewlyOverInSnapshot() bool { return false }

func (v *uuidCapacityView) IsLimitLowered() bool { return false }

func (v *uuidCapacityView) formatAmount(amount uint128.Value) string {
	return amount.Format(v.unit)
}

func (v *uuidCapacityView) FormatUsage() string {
	return v.formatAmount(v.used) + " of " + v.formatAmount(uint128.New(v.limit))
}

func (v *uuidCapacityView) DescribeUsage(evidence *api.Evidence) {
	evidence.Counter = &api.CounterUsage{Used: json.Number(v.used.ToBigInt().String()), Limit: v.limit, Unit: strings.Clone(v.unit)}
	v.DescribeHolds(evidence)
}

func (v *uuidCapacityView) DescribeCharge(evidence *api.Evidence) {
	rules.DescribeAllocation(evidence, v.describeHold(v.holds[0]), v.formatAmount(uint128.New(v.holds[0].amount)))
}

func (v *uuidCapacityView) DescribeLimitChange(*api.Evidence) {}
