package ledger

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// accountant changes the counters of one shard, and judges the changes at the end of each action.
type accountant struct {
	reporter
	packer  packer
	changes []counterChange
	// isRemovalOnly reports that the current action is an unbind or a release, which breaks no counter rule.
	isRemovalOnly bool
	prefetcher    store.Prefetcher
	groups        messageGroups
}

// counterChange is what the current action has done to one counter.
type counterChange struct {
	counterRef
	usedBefore uint128
	// limitBefore is valid if isRepublished is set.
	limitBefore   uint128
	isRepublished bool
	// raisedBy is the newest charge that the action added.
	raisedBy holder
}

func (a *accountant) touchCounter(ref counterRef, touched *counter) *counterChange {
	if touched.changeIndex == 0 {
		a.changes = append(a.changes, counterChange{counterRef: ref, usedBefore: touched.used})
		touched.changeIndex = uint32(len(a.changes))
	}
	return &a.changes[touched.changeIndex-1]
}

// touchLimit records a counter's limit before the action changes it.
func (a *accountant) touchLimit(ref counterRef, touched *counter) {
	if change := a.touchCounter(ref, touched); !change.isRepublished {
		change.limitBefore, change.isRepublished = a.getLimit(ref, touched), true
	}
}

// guessFirstCounter returns the probable index of the first counter that source charges. Amounts and limits are both
// sorted by name, so the others usually follow it.
func (s *state) guessFirstCounter(scope counterScope, source holder) uint32 {
	if scope.kind == poolCounter {
		return s.pools.Get(scope.target).devices.Get(source.slot).firstCounter
	}
	return 0
}

// addCharges charges amounts to the counters of scope, on behalf of source.
func (a *accountant) addCharges(scope counterScope, amounts packedAmounts, source holder) {
	counters, guess := a.getCounters(scope), a.guessFirstCounter(scope, source)
	for name, value := range amounts.all() {
		if source.charge = value; value == 0 {
			continue
		}
		index := counters.EnsureAt(guess, name)
		guess = index + 1
		charged := counters.Get(index)
		used := charged.used.add(value)
		if ref := (counterRef{scope, index}); a.isSnapshotBatch || !a.isWithinBounds(ref, charged, used) {
			a.touchCounter(ref, charged).raisedBy = source
		}
		if charged.ranking != nil {
			charged.rankHolder(source)
		}
		charged.used = used
		charged.holderCount++
	}
}

// isWithinBounds reports whether raising a counter to used neither breaks a rule nor moves the baseline. Such a charge
// needs no counterChange, because any action but a snapshot adds its charges after its removals and new limits.
func (a *accountant) isWithinBounds(ref counterRef, charged *counter, used uint128) bool {
	limit := newUint128(charged.limit)
	if !charged.isListed || a.settings.changesLimits() {
		limit = a.getLimit(ref, charged)
	}
	return !used.exceeds(limit) && (!ref.kind.isInPool() || !used.exceeds(newUint128(charged.baseline)))
}

// removeCharges reverses addCharges.
func (a *accountant) removeCharges(scope counterScope, amounts packedAmounts, source holder) {
	counters, guess := a.getCounters(scope), a.guessFirstCounter(scope, source)
	for name, value := range amounts.all() {
		if source.charge = value; value == 0 {
			continue
		}
		index := counters.EnsureAt(guess, name)
		guess = index + 1
		charged := counters.Get(index)
		used := charged.used.subtract(value)
		if !a.isRemovalOnly || used.isZero() {
			a.touchCounter(counterRef{scope, index}, charged)
		}
		if charged.ranking != nil {
			charged.unrankHolder(source)
		}
		charged.used = used
		charged.holderCount--
	}
}

// publishLimits makes limits the listed counters of scope. It touches only the counters that change.
func (a *accountant) publishLimits(scope counterScope, limits action.Amounts) {
	counters := a.getCounters(scope)
	counters.Reserve(len(limits))
	for offset, limit := range limits {
		index := counters.EnsureAt(uint32(offset), limit.Name)
		listed := counters.Get(index)
		if listed.isListed && listed.limit == limit.Value {
			continue
		}
		a.touchLimit(counterRef{scope, index}, listed)
		if listed.hasBaseline && limit.Value > max(listed.limit, listed.baseline) {
			listed.raise = new(a.newRepublish(api.EffectLimitRaised, a.getScopeSubject(scope).Device, listed.baseline, limit.Value))
		}
		listed.limit, listed.isListed = limit.Value, true
	}
	if counters.Len() == len(limits) {
		return
	}
	for index, unlisted := range counters.All() {
		if _, found := limits.Get(counters.Name(index)); !found && unlisted.isListed {
			a.touchLimit(counterRef{scope, index}, unlisted)
			if unlisted.isListed = false; !scope.kind.isInPool() {
				unlisted.limit = 0
			}
		}
	}
}

// judgeCounters applies every counter rule to the counters that the action touched.
func (a *accountant) judgeCounters() {
	for index := range a.changes {
		change := &a.changes[index]
		after := a.getCounter(change.counterRef)
		isRaised := after.used.exceeds(change.usedBefore)
		if !isRaised && !change.isRepublished {
			continue
		}
		limit := a.getLimit(change.counterRef, after)
		switch {
		case !after.used.exceeds(limit):
			if isRaised && after.hasBaseline && after.used.exceeds(newUint128(after.baseline)) {
				a.reportCounter(api.RuleCapacityInflated, change)
			}
		case isRaised, a.isSnapshotBatch && !change.usedBefore.exceeds(change.limitBefore):
			if isRaised || change.kind != quotaCounter {
				a.reportCounter(change.kind.getOverLimitRule(), change)
			}
		case change.kind != quotaCounter && change.limitBefore.exceeds(limit):
			a.reportCounter(api.RuleCapacityShrunk, change)
		}
	}
}

func (a *accountant) reportCounter(rule api.Rule, change *counterChange) {
	a.report(a.newCounterCondition(rule, change.counterRef), a.describeCounterChange(rule, change))
}

// settleCounters ends the action for the counters that it touched: it updates baselines and removes idle counters.
func (a *accountant) settleCounters() {
	for index := range a.changes {
		ref := a.changes[index].counterRef
		counters := a.getCounters(ref.counterScope)
		settled := counters.Get(ref.index)
		settled.changeIndex = 0
		if !settled.isListed && settled.used.isZero() {
			counters.Remove(ref.index)
		} else if ref.kind.isInPool() {
			settled.updateBaseline()
		}
	}
	truncateQueue(&a.changes)
}

func (c *counter) updateBaseline() {
	if !c.hasBaseline || c.used.isZero() || c.used.exceeds(newUint128(c.baseline)) {
		c.baseline, c.hasBaseline = max(c.baseline, c.limit), true
	}
	if c.raise != nil && (c.used.isZero() || c.limit <= c.raise.Before) {
		c.raise = nil
	}
}
