package counter

import (
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var checks = rules.SelectChecks[rules.CounterView]()

// Updater changes the counters of one worker. At the end of each action the worker calls EvaluateChanges, then
// FinalizeChanges.
//
// It records a change for each counter that the action touches, except where the counter is certain to stay within its
// bounds. Those shortcuts need an action that adds its charges last, so batch.Compound turns them off.
type Updater struct {
	Reporter *report.Reporter
	Source   Source
	// Flags are those of the current message.
	Flags batch.Flags
	// ChecksUnits turns the shortcuts off too, because a quota within its bounds can exceed them in another unit.
	ChecksUnits bool
	// Replaced has the amounts that the holder of the next AddCharges had on the same counters, or is empty.
	Replaced amount.Packed
	// ByteDelta is the change of the counters' size, which the worker collects.
	ByteDelta int64
	changes   []change
	// view is reused, so that evaluating a counter does not allocate.
	view view
	// tenants is a buffer.
	tenants []uint32
}

// change is what the current action has done to one counter.
type change struct {
	scope      Scope
	index      uint32
	usedBefore uint128.Value
	// convertedFrom and convertedTo are the sums of a quota's charges before and after their nodes changed their units.
	convertedFrom, convertedTo uint128.Value
	// limitBefore and wasListed are valid if isRepublished is set.
	limitBefore              uint128.Value
	isRepublished, wasListed bool
	// isCharged and isExistingCharged report that the action added a charge that is evaluated, and one that is not.
	isCharged, isExistingCharged bool
	// raisedAmount is the sum of what the evaluated charges rose by.
	raisedAmount uint128.Value
	// removedStaleAmount and addedStaleAmount sum the charges for which Source.IsStale is true. A restated pod can be in both.
	removedStaleAmount, addedStaleAmount uint128.Value
	// isRechecked reports that the first limit is below charges which had none to be checked against.
	isRechecked bool
	// hasUncheckedCharge reports a charge that awaits the first limit, and so is not that of a predecessor.
	hasUncheckedCharge bool
	// raisedBy is the newest evaluated charge, unless the action removed it again.
	raisedBy Holder
}

func (u *Updater) touchCounter(scope Scope, index uint32, touched *counter) *change {
	if touched.changeIndex == 0 {
		u.changes = append(u.changes, change{scope: scope, index: index, usedBefore: touched.used})
		touched.changeIndex = uint32(len(u.changes))
	}
	return &u.changes[touched.changeIndex-1]
}

// touchLimit records a counter's limit before the action changes it.
func (u *Updater) touchLimit(scope Scope, table *Table, index uint32) {
	touched := table.rows.Get(index)
	if current := u.touchCounter(scope, index, touched); !current.isRepublished {
		current.limitBefore = getLimit(u.Source, scope, table, index)
		current.isRepublished, current.wasListed = true, touched.isListed
	}
	touched.cachedLimit = 0
}

// TouchLimits must precede a change, other than by PublishLimits, of what Source.GetLimit reads for scope.
func (u *Updater) TouchLimits(scope Scope, table *Table) {
	for index := range table.rows.All() {
		u.touchLimit(scope, table, index)
	}
}

// RefreshLimits follows a change of the limits in force for which no action is to blame.
func (u *Updater) RefreshLimits(scope Scope, table *Table) {
	for index, current := range table.rows.All() {
		u.touchCounter(scope, index, current)
		current.cachedLimit = 0
	}
}

// ensureRow returns the index of a counter that is probably at guess.
func (u *Updater) ensureRow(table *Table, guess uint32, name string) uint32 {
	if table.rows.IsAt(guess, name) {
		return guess
	}
	count := table.rows.Len()
	index := table.rows.Ensure(u.Reporter.Heap, name)
	if table.rows.Len() != count {
		u.ByteDelta += int64(rowBytes + len(name))
		table.rankings.Get().startRanking(index)
	}
	return index
}

func (u *Updater) removeRow(table *Table, index uint32) {
	invariants.Assert(table.rows.Get(index).used.IsZero() && table.rows.Get(index).holderCount == 0, "a removed counter has charges")
	u.ByteDelta -= int64(rowBytes + len(table.rows.Name(index)))
	table.rows.Get(index).raise.Set(u.Reporter.Heap, nil)
	table.rows.Remove(u.Reporter.Heap, index)
}

// AddCharges charges amounts to the counters of a scope, on behalf of holder. guess is the probable index of the first.
// Amounts and limits are both sorted by name, so the others usually follow it.
func (u *Updater) AddCharges(scope Scope, table *Table, guess uint32, amounts amount.Packed, holder Holder) {
	for name, value := range amounts.All() {
		if value == 0 {
			continue
		}
		holder.Charge = value
		index := u.ensureRow(table, guess, name)
		guess = index + 1
		charged := table.rows.Get(index)
		if charged.getBaseline() > charged.limit && charged.used.IsZero() && charged.changeIndex == 0 && u.Reporter.Purpose != batch.Restore {
			charged.updateBaseline(u.Reporter.Context) // feature version 1 has left it there
		}
		used := charged.used.Add(uint128.New(value))
		if u.Flags.Has(batch.Compound) || u.ChecksUnits || !charged.isWithinBounds(scope, used) {
			var chargeBefore int64
			chargeBefore, u.Replaced = u.Replaced.CutThrough(name)
			current := u.touchCounter(scope, index, charged)
			current.addCharge(holder, chargeBefore, u.Flags)
			u.sumStaleCharge(&current.addedStaleAmount, scope, holder)
		}
		if table.IsRanked() {
			u.rankHolder(scope, table, index, holder)
		}
		charged.used = used
		charged.holderCount++
	}
	u.Replaced = ""
}

// addCharge records a charge that replaces one of chargeBefore.
func (c *change) addCharge(holder Holder, chargeBefore int64, flags batch.Flags) {
	if flags.Has(batch.Unchanged) {
		return
	}
	if flags.Has(batch.Existing) {
		c.isExistingCharged = true
		return
	}
	c.raisedAmount = c.raisedAmount.Add(uint128.New(max(holder.Charge-chargeBefore, 0)))
	// A charge that does not rise is not to blame, unless the action has just removed the one that was.
	if holder.Charge > chargeBefore || c.isCharged && c.raisedBy == (Holder{}) {
		c.isCharged = true
		c.raisedBy = holder
	}
}

// ResetPodCharges forgets which nodes and quotas the action has charged. CompareCharges must follow for each pod that it has bound.
func (u *Updater) ResetPodCharges() {
	for index := range u.changes {
		if current := &u.changes[index]; !current.scope.IsInPool() {
			current.isCharged, current.isExistingCharged, current.raisedBy = false, false, Holder{}
			current.raisedAmount = uint128.Value{}
		}
	}
}

// CompareCharges records that the action as a whole has changed the amounts of a live holder from before to after.
func (u *Updater) CompareCharges(scope Scope, holder Holder, before, after amount.Packed, isExisting bool) {
	var flags batch.Flags
	if isExisting {
		flags = batch.Existing
	}
	table, amountsBefore := u.Source.GetTable(scope), before.Unpack()
	for name, value := range after.All() {
		if index, _ := table.rows.Find(name); value > 0 {
			chargeBefore, _ := amountsBefore.Get(name)
			holder.Charge = value
			u.touchCounter(scope, index, table.rows.Get(index)).addCharge(holder, chargeBefore, flags)
		}
	}
}

// RemoveCharges reverses AddCharges.
func (u *Updater) RemoveCharges(scope Scope, table *Table, guess uint32, amounts amount.Packed, holder Holder) {
	for name, value := range amounts.All() {
		if value == 0 {
			continue
		}
		holder.Charge = value
		index := u.ensureRow(table, guess, name)
		guess = index + 1
		charged := table.rows.Get(index)
		invariants.Assert(charged.holderCount > 0, "a charge is removed from a counter without holders")
		used := charged.used.Subtract(uint128.New(value))
		if !u.Flags.Has(batch.RemovalOnly) || used.IsZero() || charged.mask != 0 {
			current := u.touchCounter(scope, index, charged)
			if current.raisedBy == holder {
				current.raisedBy = Holder{}
			}
			u.sumStaleCharge(&current.removedStaleAmount, scope, holder)
		}
		if table.IsRanked() {
			u.unrankHolder(scope, table, index, holder)
		}
		charged.used = used
		charged.holderCount--
	}
}

// PublishLimits makes limits the listed counters of a scope. It touches only the counters that change.
func (u *Updater) PublishLimits(scope Scope, table *Table, limits action.Amounts) {
	table.rows.Reserve(u.Reporter.Heap, len(limits))
	u.listLimits(scope, table, limits)
	if table.rows.Len() == len(limits) {
		return
	}
	for index := range table.rows.All() {
		if _, found := limits.Get(table.rows.Name(index)); !found {
			u.unlistLimit(scope, table, index)
		}
	}
}

// RecheckCharges follows the first limits of a scope. The action then counts as raising each counter whose charges in
// usedByName exceed its limit.
func (u *Updater) RecheckCharges(scope Scope, table *Table, usedByName map[string]uint128.Value) {
	for index, current := range table.rows.All() {
		if usedByName[table.rows.Name(index)].Exceeds(getLimit(u.Source, scope, table, index)) {
			u.touchCounter(scope, index, current).isRechecked = true
		}
	}
}

// MarkUnchecked records that a charge of a counter awaits its first limit.
func (u *Updater) MarkUnchecked(scope Scope, table *Table, name string) {
	if index, found := table.rows.Find(name); found {
		u.touchCounter(scope, index, table.rows.Get(index)).hasUncheckedCharge = true
	}
}

// PatchLimits is PublishLimits for the listed counters without dropped, and with limits.
func (u *Updater) PatchLimits(scope Scope, table *Table, dropped []string, limits action.Amounts) {
	for _, name := range dropped {
		if index, found := table.rows.Find(name); found {
			u.unlistLimit(scope, table, index)
		}
	}
	u.listLimits(scope, table, limits)
}

func (u *Updater) listLimits(scope Scope, table *Table, limits action.Amounts) {
	for offset, limit := range limits {
		index := u.ensureRow(table, uint32(offset), limit.Name)
		listed := table.rows.Get(index)
		if listed.isListed && listed.limit == limit.Value {
			continue
		}
		u.touchLimit(scope, table, index)
		if listed.baseline == 0 && !listed.isListed && !listed.isWithdrawn && u.Reporter.Settings.Has(feature.FirstListings) {
			listed.hasBaseline = false // It was only charged so far.
		}
		if listed.hasBaseline && limit.Value > max(listed.limit, listed.getBaseline()) {
			u.recordRaise(scope, listed, limit.Value)
		}
		listed.limit = limit.Value
		listed.isListed = true
	}
}

// recordRaise records that the action raises the limit of a counter above its baseline.
func (u *Updater) recordRaise(scope Scope, raised *counter, limit int64) {
	before := raised.getBaseline()
	switch {
	case !u.Reporter.Settings.Has(feature.FallingBaselines):
	case u.Reporter.Purpose == batch.Snapshot && raised.used.IsZero():
		// No charge outlasts the snapshot, so the limit may have risen while the counter was idle.
		raised.baseline = limit
		raised.raise.Set(u.Reporter.Heap, nil)
		return
	case raised.raise.Get() != nil:
		before = raised.raise.Get().Before
	}
	raised.raise.Set(u.Reporter.Heap, new(u.NewRepublish(api.EffectLimitRaised, u.Source.GetSubject(scope).Device, before, limit)))
}

func (u *Updater) unlistLimit(scope Scope, table *Table, index uint32) {
	unlisted := table.rows.Get(index)
	if !unlisted.isListed {
		return
	}
	u.touchLimit(scope, table, index)
	unlisted.isListed, unlisted.isWithdrawn = false, scope.IsInPool() && u.Reporter.Settings.Has(feature.FirstListings)
	if !scope.IsInPool() {
		unlisted.limit = 0
	}
}

// NewRepublish records an effect of the current action. Its Version is a stamp.
func (u *Updater) NewRepublish(effect api.RepublishEffect, deviceName string, before, after int64) api.Republish {
	return api.Republish{
		Version: u.Reporter.GetCurrentStamp(), Actor: strings.Clone(u.Reporter.GetAction().Actor),
		Effect: effect, Device: strings.Clone(deviceName), Before: before, After: after,
	}
}

// WasOverLimit reports whether a counter was over its limit before the action. That is exact for a batch.Compound
// action, and for any other that has not charged the counter.
func (u *Updater) WasOverLimit(scope Scope, table *Table, name string) bool {
	index, found := table.rows.Find(name)
	if !found {
		return false
	}
	current := table.rows.Get(index)
	if current.changeIndex == 0 {
		return current.used.Exceeds(getLimit(u.Source, scope, table, index))
	}
	touched := view{source: u.Source, table: table, counter: current, change: &u.changes[current.changeIndex-1]}
	return touched.wasOverLimit()
}

// HasChanges reports whether the action has touched a counter.
func (u *Updater) HasChanges() bool { return len(u.changes) > 0 }

// EvaluateChanges evaluates the rules on the counters that the action touched.
func (u *Updater) EvaluateChanges() {
	for index := range u.changes {
		u.evaluateCounter(&u.changes[index], u.Source.GetTable(u.changes[index].scope))
	}
}

func (u *Updater) evaluateCounter(current *change, table *Table) {
	changed := table.rows.Get(current.index)
	if changed.cachedLimit == 0 && !changed.used.IsZero() {
		getLimit(u.Source, current.scope, table, current.index)
	}
	if changed.mask == 0 && changed.isWithinBounds(current.scope, changed.used) && !u.ChecksUnits {
		return
	}
	u.view = view{context: u.Reporter.Context, source: u.Source, table: table, counter: changed, change: current}
	report.Evaluate[rules.CounterView](u.Reporter, checks, &u.view, &changed.mask)
	if u.ChecksUnits && rules.MayExceedInOtherUnit(&u.view) {
		u.Reporter.MarkUnchecked(rules.Find(api.RuleQuotaExceeded), &u.view)
	}
	u.view = view{}
}

// FinalizeChanges ends the action for the counters that it touched: it updates baselines and removes idle counters.
func (u *Updater) FinalizeChanges() {
	for index := range u.changes {
		current := &u.changes[index]
		table := u.Source.GetTable(current.scope)
		changed := table.rows.Get(current.index)
		changed.changeIndex = 0
		if !changed.isListed && changed.used.IsZero() {
			u.forgetCounter(current.scope, table, current.index)
		} else if current.scope.IsInPool() {
			changed.updateBaseline(u.Reporter.Context)
		}
	}
	store.Truncate(&u.changes)
}

func (u *Updater) forgetCounter(scope Scope, table *Table, index uint32) {
	if mask := table.rows.Get(index).mask; mask != 0 {
		report.Remove[rules.CounterView](u.Reporter, checks, newView(u.Reporter.Context, u.Source, scope, index), mask)
	}
	u.removeRow(table, index)
}

// ForgetCounters empties a table without charges, after FinalizeChanges.
func (u *Updater) ForgetCounters(scope Scope, table *Table) {
	for index := range table.rows.All() {
		u.forgetCounter(scope, table, index)
	}
	table.Free(u.Reporter.Heap)
}

// Rescan evaluates every counter of a scope under the current settings. It writes nothing that WriteCounters reads.
func (u *Updater) Rescan(scope Scope, table *Table) {
	for index, current := range table.rows.All() {
		current.cachedLimit = 0
		if current.mask != 0 || !current.used.IsZero() {
			u.evaluateCounter(&change{scope: scope, index: index, usedBefore: current.used}, table)
		}
	}
}

// ReadCounter restores a format.TagCounter record, before the charges of its scope.
func (u *Updater) ReadCounter(r *format.Reader, table *Table) {
	name := r.ReadString()
	if _, found := table.rows.Find(name); found {
		r.Fail("counter %q is repeated", name)
		return
	}
	restored := table.rows.Get(u.ensureRow(table, 0, name))
	*restored = counter{limit: r.ReadInteger(), baseline: r.ReadStamp(), hasBaseline: true}
	listing := r.ReadBounded(storedWithdrawn)
	restored.isListed, restored.isWithdrawn = listing == storedListed, listing == storedWithdrawn
	if r.ReadFlag() {
		restored.raise.Set(u.Reporter.Heap, new(r.ReadRepublish()))
	}
}
