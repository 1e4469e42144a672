package counter

import (
	"encoding/json"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// view implements rules.CounterView.
type view struct {
	context *batch.Context
	source  Source
	table   *Table
	counter *counter
	change  *change
}

// newView returns the view of a counter that no action is changing.
func newView(context *batch.Context, source Source, scope Scope, index uint32) *view {
	table := source.GetTable(scope)
	current := table.rows.Get(index)
	return &view{context, source, table, current, &change{scope: scope, index: index, usedBefore: current.used}}
}

// AnswerQuery is the report.Finder of the counters of one scope.
func AnswerQuery(query *report.Query, context *batch.Context, source Source, scope Scope) bool {
	index, found := source.GetTable(scope).Find(query.Subject.Counter)
	return found && report.Answer[rules.CounterView](query, checks, newView(context, source, scope, index))
}

// FindView returns the view of a counter, or nil if it has no row.
func FindView(context *batch.Context, source Source, scope Scope, name string) rules.CounterView {
	if index, found := source.GetTable(scope).Find(name); found {
		return newView(context, source, scope, index)
	}
	return nil
}

// VisitViews visits the counters of a scope, until visit returns false.
func VisitViews(context *batch.Context, source Source, scope Scope, visit func(rules.CounterView) bool) {
	for index := range source.GetTable(scope).rows.All() {
		if !visit(newView(context, source, scope, index)) {
			return
		}
	}
}

func (v *view) getName() string { return v.table.rows.Name(v.change.index) }

func (v *view) getUnit() string { return v.source.GetUnit(v.change.scope, v.getName()) }

func (v *view) getLimit() uint128.Value {
	return getLimit(v.source, v.change.scope, v.table, v.change.index)
}

func (v *view) wasOverLimit() bool {
	if v.change.isRepublished {
		return v.change.usedBefore.Exceeds(v.change.limitBefore)
	}
	return v.change.usedBefore.Exceeds(v.getLimit())
}

func (v *view) GetSubject() api.Subject {
	subject := v.source.GetSubject(v.change.scope)
	subject.Counter = v.getName()
	return subject
}

func (v *view) AppendNodes(nodes []string, _ *rules.Rule) []string {
	return append(nodes, v.source.GetNode(v.change.scope))
}

func (v *view) AppendTenants(tenants []string) []string {
	return append(tenants, v.ListSortedTenants()...)
}

// ListSortedTenants implements rules.SortedTenantsView.
func (v *view) ListSortedTenants() []string {
	if v.change.scope.Kind == rules.QuotaCounter {
		return nil
	}
	ranked := findRanking(v.context.Heap, v.source, v.change.scope, v.table, v.change.index)
	names := v.table.rankings.Get().listNames(ranked, v.source)
	invariants.Assert(!invariants.Enabled || slices.Equal(names, ranked.buildNames(v.source)), "the cached names of a counter's tenants are stale")
	return names
}

func (v *view) GetKind() rules.CounterKind { return v.change.scope.Kind }

func (v *view) IsOverLimit() bool { return v.counter.used.Exceeds(v.getLimit()) }

func (v *view) IsRaised() bool {
	return v.change.isRechecked ||
		v.change.isCharged && (v.counter.used.Add(v.change.convertedFrom).Exceeds(v.change.usedBefore.Add(v.change.convertedTo)) || v.isRaiseOverLimit() ||
			v.context.Purpose == batch.Actions && v.raisesSuccessorUse())
}

// isRaiseOverLimit reports whether what the action has added to a node exceeds its limit by itself, before and after. The former
// use of a node with a UID is no bound, because it can be that of a predecessor's pods, which never alerted.
func (v *view) isRaiseOverLimit() bool {
	limit := v.getLimit()
	if v.change.isRepublished && v.change.limitBefore.Exceeds(limit) {
		limit = v.change.limitBefore
	}
	// Before a snapshot, the limit may have been higher than both.
	return v.context.Purpose == batch.Actions && v.change.raisedAmount.Exceeds(limit) && v.source.HasUID(v.change.scope) && v.context.Settings.Has(feature.OversizedRequests)
}

func (v *view) IsNewlyOverInSnapshot() bool {
	return v.context.Purpose == batch.Snapshot && !v.wasOverLimit() && !v.change.isExistingCharged && !v.IsReplaced()
}

func (v *view) IsLimitLowered() bool {
	return v.change.isRepublished && v.change.limitBefore.Exceeds(v.getLimit()) && !v.change.isExistingCharged
}

func (v *view) IsAboveBaseline() bool {
	// A baseline of 0 that was not listed belongs to a counter that was charged before its limit was published.
	hasPublishedBaseline := v.counter.baseline != 0 || v.counter.isWithdrawn || v.change.wasListed && v.context.Settings.Has(feature.RaisesFromZero)
	isLimitRaised := v.change.isRepublished && hasPublishedBaseline && v.context.Settings.Has(feature.FallingBaselines)
	return (v.IsRaised() || isLimitRaised) && v.counter.hasBaseline && v.counter.used.Exceeds(uint128.New(v.counter.getBaseline()))
}

func (v *view) IsInflated() bool {
	raise := v.counter.raise.Get()
	return raise != nil && v.counter.limit > raise.Before && v.counter.used.Exceeds(uint128.New(raise.Before))
}

func (v *view) IsBaselineClamped() bool {
	compared := v.counter.baseline
	if raise := v.counter.raise.Get(); raise != nil && !v.IsAboveBaseline() {
		compared = raise.Before
	}
	return amount.IsConvertedClamp(compared) && v.context.Settings.Has(feature.UncertainClampedLimits)
}

func (v *view) IsUnitAmbiguous() bool {
	if v.change.scope.Kind != rules.QuotaCounter || !v.counter.isListed || !v.context.Settings.Has(feature.MixedUnits) {
		return false
	}
	sums := v.source.SumByUnit(v.change.scope, v.getName())
	return sums.IsAmbiguous(v.counter.used, v.getLimit(), v.getUnit())
}

func (v *view) IsAdmitted() bool {
	isAdmitted, _ := v.source.GetNodeChange(v.change.scope)
	return isAdmitted
}

func (v *view) IsReplaced() bool {
	_, isReplaced := v.source.GetNodeChange(v.change.scope)
	return isReplaced && !v.change.hasUncheckedCharge
}

func (v *view) FormatName() string {
	return rules.FormatScope(v.source.GetSubject(v.change.scope)) + " " + v.getName()
}

func (v *view) FormatUsage() string {
	unit := v.getUnit()
	return v.counter.used.Format(unit) + " of " + v.getLimit().Format(unit)
}

func (v *view) FormatFormerLimit() string {
	if v.counter.raise.Get() == nil {
		return ""
	}
	return uint128.New(v.counter.raise.Get().Before).Format(v.getUnit())
}

func (v *view) DescribeUsage(evidence *api.Evidence) {
	scope := v.change.scope
	evidence.Counter = &api.CounterUsage{
		Used: json.Number(v.counter.used.Format(action.UnitCount)), Limit: v.getLimit().ClampToInt64(), Baseline: v.counter.getBaseline(), Unit: v.getUnit(),
	}
	evidence.HolderCount = int(v.counter.holderCount)
	if count := min(rules.MaxHolders, evidence.HolderCount); count > 0 {
		evidence.Holders = make([]api.Holder, count)
		for index, holder := range findRanking(v.context.Heap, v.source, scope, v.table, v.change.index).holders[:count] {
			evidence.Holders[index] = v.source.DescribeHolder(scope, holder)
			evidence.Holders[index].Charge = holder.Charge
		}
	}
	v.source.DescribeScope(scope, v.getName(), evidence)
	if v.counter.raise.Get() != nil {
		raise := *v.counter.raise.Get()
		raise.Version = v.context.GetVersion(raise.Version)
		evidence.Republishes = append(evidence.Republishes, raise)
	}
}

func (v *view) ListHolders() (holders []api.Holder) {
	for holder, amounts := range v.source.IterateHolders(v.change.scope) {
		for name, value := range amounts.All() {
			if value > 0 && name == v.getName() {
				described := v.source.DescribeHolder(v.change.scope, holder)
				described.Charge = value
				holders = append(holders, described)
			}
		}
	}
	return holders
}

func (v *view) DescribeCharge(evidence *api.Evidence) {
	if holder := v.change.raisedBy; holder.Charge != 0 && v.context.Purpose != batch.Snapshot {
		v.source.DescribeCharge(v.change.scope, holder, uint128.New(holder.Charge).Format(v.getUnit()), evidence)
	} else if v.change.isRechecked {
		v.DescribeLimitChange(evidence)
	}
}

func (v *view) DescribeLimitChange(evidence *api.Evidence) {
	unit := v.getUnit()
	if v.change.limitBefore == uint128.Max || v.change.isRechecked {
		evidence.Change = "published a first " + v.getName() + " limit of " + v.getLimit().Format(unit)
		return
	}
	evidence.Change = "lowered the " + v.getName() + " limit from " + v.change.limitBefore.Format(unit) + " to " + v.getLimit().Format(unit)
}
