package namedcounter

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// MaxExaminedHolders is the number of newest holders from which evidence lists the largest. It keeps the cost of an alert independent
// of the size of a quota, and exceeds the number of shares that a device has in practice.
const MaxExaminedHolders = 128

// familyNouns has what evidence calls a counter of each family.
var familyNouns = map[action.Family]string{
	action.FamilyDevice: "device", action.FamilyFraction: "device", action.FamilyQuota: "quota", action.FamilyQueue: "queue",
	action.FamilyCohort: "queue", action.FamilyHostPort: "host port", action.FamilyAddress: "address",
	action.FamilyVirtualFunction: "virtual function", action.FamilyVolume: "volume", action.FamilyDeviceID: "device", action.FamilyFabric: "fabric",
	action.FamilyRoute: "destination", action.FamilyStranded: "allocation",
}

// subjectView is a counter, or one resource of it.
type subjectView struct {
	set      *Set
	target   handle
	resource string
}

func (v *subjectView) getCounter() *counter { return v.set.counters.Get(v.target) }

func (v *subjectView) GetFamily() action.Family { return v.getCounter().getFamily() }

func (v *subjectView) GetSubject() api.Subject {
	return api.Subject{Family: string(v.GetFamily()), Counter: strings.Clone(v.set.getName(v.target)), Resource: strings.Clone(v.resource)}
}

func (v *subjectView) FormatName() string {
	name := familyNouns[v.GetFamily()] + " " + v.set.getName(v.target)
	if v.resource != "" {
		name += " " + v.resource
	}
	return name
}

// chargedHolder is what a holder charges to one resource.
type chargedHolder struct {
	record handle
	amount int64
}

// appendLargestHolders selects rules.MaxHolders of the newest direct holders that charge the resource, the newest first among equals.
func (v *subjectView) appendLargestHolders(largest []chargedHolder) []chargedHolder {
	key, remainingCount := action.Charge{Family: v.GetFamily(), Counter: v.set.getName(v.target)}, MaxExaminedHolders
	if v.resource == "" {
		remainingCount = rules.MaxHolders // No holder has an amount of it.
	}
	for record := range v.set.holderLinks.All(v.getCounter().holders) {
		amount, index := v.set.findAmount(v.target, record, &key, v.resource), len(largest)
		for index > 0 && largest[index-1].amount < amount {
			index--
		}
		if index < rules.MaxHolders && (amount > 0 || v.resource == "") {
			largest = slices.Insert(largest[:min(len(largest), rules.MaxHolders-1)], index, chargedHolder{record, amount})
		}
		if remainingCount--; remainingCount == 0 {
			break
		}
	}
	return largest
}

func (v *subjectView) AppendNodes(nodes []string, _ *rules.Rule) []string {
	return append(nodes, strings.Clone(v.set.getNode(v.target)))
}

func (v *subjectView) AppendTenants(tenants []string) []string {
	tenants = v.set.appendTenants(tenants, v.target, v.resource)
	userCount := 0
	for record := range v.set.userLinks.All(v.getCounter().users) {
		tenants = append(tenants, strings.Clone(v.set.getVolumeUser(record).tenant))
		userCount++
		if userCount == api.MaxAlertTenants && !v.set.context.Settings.Has(feature.CompleteLists) {
			break
		}
	}
	return tenants
}

// addLargestHolders adds the counter's node, and the largest of the examined holders, the newest first among equals.
func (v *subjectView) addLargestHolders(evidence *api.Evidence) {
	evidence.Node = strings.Clone(v.set.getNode(v.target))
	largest := v.appendLargestHolders(make([]chargedHolder, 0, rules.MaxHolders))
	evidence.Holders = slices.Grow(evidence.Holders, min(len(largest), rules.MaxHolders-len(evidence.Holders)))
	for _, next := range largest {
		if len(evidence.Holders) < rules.MaxHolders || next.amount > evidence.Holders[rules.MaxHolders-1].Charge {
			insertHolder(evidence, v.describeHolder(v.set.readHolderOf(v.target, next.record, &v.set.subject), next.amount))
		}
	}
}

// insertHolder adds a holder in order of charge, in place of the last if there are rules.MaxHolders.
func insertHolder(evidence *api.Evidence, added api.Holder) {
	evidence.Holders = append(evidence.Holders[:min(len(evidence.Holders), rules.MaxHolders-1)], added)
	slices.SortStableFunc(evidence.Holders, func(a, b api.Holder) int { return cmp.Compare(b.Charge, a.Charge) })
}

func (v *subjectView) describeHolder(described *holder, charge int64) api.Holder {
	return api.Holder{
		Holder: strings.Clone(described.id), Namespace: strings.Clone(described.namespace), Name: strings.Clone(described.name),
		Tenant: strings.Clone(described.tenant), Charge: charge, Version: v.set.context.GetVersion(described.stamp),
	}
}

// counterView implements rules.NamedCounterView.
type counterView struct {
	subjectView
	addedBy, innerVolume handle
	isAdmitted           bool
}

// viewCounter returns a view that is valid until the next call.
func (s *Set) viewCounter(change counterChange) rules.NamedCounterView {
	s.counterView = counterView{subjectView{set: s, target: change.counter}, cmp.Or(change.innerAddedBy, change.addedBy), change.innerVolume, change.isAdmitted}
	return &s.counterView
}

func (v *counterView) IsDefined() bool { return v.getCounter().definition != 0 }

func (v *counterView) IsUnhealthy() bool { return v.getCounter().isUnhealthy }

func (v *counterView) CountHolders() int { return v.getCounter().holders.Len() }

func (v *counterView) HasExclusiveHold() bool { return v.getCounter().exclusiveCount > 0 }

func (v *counterView) IsHeldByTenant() bool { return v.getCounter().ownedCount > 0 }

func (v *counterView) CountUsers() int { return v.getCounter().users.Len() }

func (v *counterView) HasNewHolder() bool { return v.addedBy != 0 }

func (v *counterView) HasAdmittedHolder() bool { return v.isAdmitted }

func (v *counterView) DescribeHolders(evidence *api.Evidence) {
	evidence.HolderCount = v.CountHolders()
	v.addLargestHolders(evidence)
	if v.GetFamily() == action.FamilyVolume {
		if inner := v.findNamedConflict(); inner != 0 {
			evidence.HolderCount += v.set.counters.Get(inner).holders.Len()
			(&subjectView{set: v.set, target: inner}).addLargestHolders(evidence)
		}
		users := slices.Compact(slices.Sorted(slices.Values(v.AppendTenants(nil))))
		evidence.Tenants = append(evidence.Tenants, users[:min(len(users), rules.MaxNamedTenants)]...)
	}
}

func (v *counterView) DescribeNewHolder(evidence *api.Evidence) {
	charged := subjectView{set: v.set, target: cmp.Or(v.innerVolume, v.target)}
	rules.DescribeCharging(evidence, v.describeHolder(v.set.readHolderOf(v.target, v.addedBy, &v.set.subject), 0), charged.FormatName())
}

// accountView implements rules.CounterView.
type accountView struct {
	subjectView
	rules.PlainCounter
	accountChange
	used, limit uint128.Value
}

// viewAccount returns a view that is valid until the next call.
func (s *Set) viewAccount(change accountChange) rules.CounterView {
	viewed := s.accounts.Get(change.account)
	s.accountView = accountView{
		subjectView:   subjectView{s, viewed.counter, s.getResource(change.account)},
		accountChange: change, used: viewed.used, limit: s.getLimit(viewed),
	}
	return &s.accountView
}

func (v *accountView) ListHolders() (holders []api.Holder) {
	key := action.Charge{Family: v.GetFamily(), Counter: v.set.getName(v.target)}
	for record := range v.set.holderLinks.All(v.getCounter().holders) {
		examined := v.set.readHolderOf(v.target, record, &v.set.subject)
		if amount := examined.getAmount(&key, v.resource); amount > 0 {
			holders = append(holders, v.describeHolder(examined, amount))
		}
	}
	return holders
}

func (v *accountView) GetKind() rules.CounterKind {
	switch v.GetFamily() {
	case action.FamilyQuota:
		return rules.QuotaCounter
	case action.FamilyQueue, action.FamilyCohort:
		return rules.QueueCounter
	default:
		return rules.DeviceCounter
	}
}

func (v *accountView) IsOverLimit() bool { return v.used.Exceeds(v.limit) }

func (v *accountView) IsRaised() bool {
	return v.raisedBy != 0 && (v.used.Exceeds(v.usedBefore) || v.isRaiseOverLimit() || v.set.context.Purpose == batch.Actions && v.raisesSuccessorUse())
}

// isRaiseOverLimit reports whether what the action has added to a device exceeds its limit by itself, before and after. The former
// use of a device with a UID is no bound, because it can be that of a predecessor's holders, which never alerted.
func (v *accountView) isRaiseOverLimit() bool {
	_, uid := v.set.getHardware(v.target)
	// Before a snapshot, the limit may have been higher than both.
	return v.set.context.Purpose == batch.Actions && uid != "" && v.GetFamily() == action.FamilyDevice &&
		v.raisedAmount.Exceeds(v.limit) && v.raisedAmount.Exceeds(v.limitBefore)
}

func (v *accountView) IsNewlyOverInSnapshot() bool {
	return v.set.context.Purpose == batch.Snapshot && v.IsLimitLowered() && !v.usedBefore.Exceeds(v.limitBefore) && !v.IsReplaced()
}

// IsReplaced leaves out a device that had no charge, and so no stale holder.
func (v *accountView) IsReplaced() bool {
	changeIndex := v.getCounter().changeIndex
	return changeIndex != 0 && v.set.counterChanges[changeIndex-1].isReplaced && !v.usedBefore.IsZero() && !v.set.hasSameNode(&v.set.counterChanges[changeIndex-1])
}

// IsLimitLowered leaves out a limit that only the action's existing charges exceed.
func (v *accountView) IsLimitLowered() bool {
	return v.limitBefore.Exceeds(v.limit) && v.usedBefore.Exceeds(v.limit)
}

// findUnit returns the unit that the counter states, or else its newest child, as for a cohort without an object.
func (v *accountView) findUnit() string {
	target := v.target
	for range MaxDepth + 1 {
		if unit, found := v.set.getDefinition(target).Units.Get(v.resource); found {
			return strings.Clone(unit)
		}
		target = v.set.childLinks.GetNewest(v.set.counters.Get(target).children)
		if target == 0 {
			break
		}
	}
	if v.GetFamily() == action.FamilyFraction {
		return action.UnitMicro
	}
	return ""
}

func (v *accountView) formatAmount(amount uint128.Value) string {
	return amount.Format(v.findUnit())
}

func (v *accountView) FormatUsage() string {
	if v.limit == uint128.Max {
		return v.formatAmount(v.used) + " without a limit"
	}
	return v.formatAmount(v.used) + " of " + v.formatAmount(v.limit)
}

func (v *accountView) DescribeUsage(evidence *api.Evidence) {
	evidence.Counter = &api.CounterUsage{Used: json.Number(v.used.Format(action.UnitCount)), Limit: v.limit.ClampToInt64(), Unit: v.findUnit()}
	evidence.HolderCount = int(v.set.accounts.Get(v.account).holderCount)
	v.describeRaise(evidence)
	v.addLargestHolders(evidence)
}

// DescribeCharge also lists the holder if it charges only a descendant.
func (v *accountView) DescribeCharge(evidence *api.Evidence) {
	if v.raisedBy == 0 {
		return
	}
	raiser := v.set.readHolderOf(v.target, v.raisedBy, &v.set.subject)
	described := v.describeHolder(raiser, v.raisedCharge)
	if raiser.getAmount(&action.Charge{Family: v.GetFamily(), Counter: v.set.getName(v.target)}, v.resource) == 0 {
		insertHolder(evidence, described)
		evidence.HolderCount++
	}
	rules.DescribeCharging(evidence, described, v.formatAmount(uint128.New(v.raisedCharge)))
}

func (v *accountView) DescribeLimitChange(evidence *api.Evidence) {
	if v.limitBefore == uint128.Max {
		evidence.Change = "published a first " + v.resource + " limit of " + v.formatAmount(v.limit)
	} else {
		evidence.Change = "lowered the " + v.resource + " limit from " + v.formatAmount(v.limitBefore) + " to " + v.formatAmount(v.limit)
	}
}

func (v *accountView) MayRestateQuota() bool {
	tenants := v.set.context.FormerQuotaTenants
	return len(tenants) > 0 && v.raisedBy != 0 && tenants[v.set.readHolderOf(v.target, v.raisedBy, &v.set.related).tenant]
}
