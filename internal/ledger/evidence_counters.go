package ledger

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

func (s *state) getUnit(ref counterRef) string {
	var units action.Units
	switch ref.kind {
	case quotaCounter:
		if quota := s.tenants.Get(ref.target).quota; quota != nil {
			units = quota.Units
		}
	case nodeCounter:
		if definition := s.nodes.Get(ref.target).definition; definition != nil {
			units = definition.Units
		}
	default:
		units = s.pools.Get(ref.target).units
	}
	unit, _ := units.Get(s.getCounterName(ref))
	return unit
}

func formatAmount(amount uint128, unit string) string {
	return action.FormatAmount(amount.toBigInt(), unit)
}

// newCounterCondition returns the condition of a counter under one of the counter rules.
func (s *state) newCounterCondition(rule api.Rule, ref counterRef) condition {
	subject := s.getScopeSubject(ref.counterScope)
	subject.Counter = s.getCounterName(ref)
	return condition{rule, subject, func(evidence *api.Evidence) {
		s.describeCounter(evidence, ref)
		evidence.Summary = s.summarizeCounter(rule, ref, evidence.Counter.Unit)
	}}
}

// describeCounter adds a counter's usage, largest holders and republishes to the evidence.
func (s *state) describeCounter(evidence *api.Evidence, ref counterRef) {
	current, unit := s.getCounter(ref), s.getUnit(ref)
	evidence.Node = s.getScopeNode(ref.counterScope)
	evidence.Counter = &api.CounterUsage{
		Used: json.Number(formatAmount(current.used, action.UnitCount)), Limit: s.getLimit(ref, current).clampToInt64(),
		Baseline: current.baseline, Unit: unit,
	}
	largest := s.findLargestHolders(ref)
	evidence.Holders, evidence.HolderCount = slices.Grow(evidence.Holders, len(largest)), int(current.holderCount)
	for _, charged := range largest {
		evidence.Holders = append(evidence.Holders, s.describeHolder(ref.counterScope, charged))
	}
	if ref.kind.isInPool() {
		evidence.Republishes = selectRepublishes(s.iterateRepublishes(ref.counterScope, evidence.Subject.Counter))
	}
	if current.raise != nil {
		evidence.Republishes = append(evidence.Republishes, *current.raise)
	}
}

func (s *state) summarizeCounter(rule api.Rule, ref counterRef, unit string) string {
	current := s.getCounter(ref)
	problem, detail := " over-committed: ", ""
	switch rule {
	case api.RuleQuotaExceeded:
		problem = " over quota: "
	case api.RuleCapacityShrunk:
		problem = " shrunk below its use: "
	case api.RuleCapacityInflated:
		problem = " fits only a raised limit: "
		if current.raise != nil {
			detail = ", raised from " + formatAmount(newUint128(current.raise.Before), unit)
		}
	}
	return s.formatScope(ref.counterScope) + " " + s.getCounterName(ref) + problem +
		formatAmount(current.used, unit) + " of " + formatAmount(s.getLimit(ref, current), unit) + detail
}

// describeHolder identifies a holder. A device, which holds a pool counter, is shown as its oldest hold.
func (s *state) describeHolder(scope counterScope, charged holder) api.Holder {
	var described api.Holder
	switch scope.kind {
	case quotaCounter:
		handle := s.tenants.Get(scope.target).pods.records[charged.slot]
		described = s.describePod(recordRef{getShard(scope.target, len(s.records)), handle})
	case poolCounter:
		described = s.describeEntry(scope.target, s.pools.Get(scope.target).devices.Get(charged.slot).firstEntry)
		described.Version = charged.version
	default:
		described = s.describeOccupant(scope, charged.slot)
	}
	described.Charge = charged.charge
	return described
}

// describeCounterChange states how the current action broke a counter rule.
func (r *reporter) describeCounterChange(rule api.Rule, change *counterChange) cause {
	unit := r.getUnit(change.counterRef)
	switch {
	case r.isSnapshotBatch:
		return snapshotCause
	case rule != api.RuleCapacityShrunk:
		amount := formatAmount(newUint128(change.raisedBy.charge), unit)
		return r.describePlacement(r.describeHolder(change.counterScope, change.raisedBy), amount)
	}
	name := r.getCounterName(change.counterRef)
	limitAfter := formatAmount(r.getLimit(change.counterRef, r.getCounter(change.counterRef)), unit)
	if change.limitBefore == noLimit {
		return cause{change: "published a first " + name + " limit of " + limitAfter}
	}
	return cause{change: "lowered the " + name + " limit from " + formatAmount(change.limitBefore, unit) + " to " + limitAfter}
}

// iterateRepublishes iterates, in no particular order, over the republishes that still hide or misprice a charge on
// the named counter of a pool or device.
func (s *state) iterateRepublishes(scope counterScope, counterName string) iter.Seq[api.Republish] {
	return func(yield func(api.Republish) bool) {
		target := s.pools.Get(scope.target)
		if scope.kind == deviceCounter {
			for _, republish := range target.republishes[scope.device] {
				if republish.Effect != api.EffectRepriced && !yield(republish.Republish) {
					return
				}
			}
			return
		}
		for deviceIndex := range target.republishes {
			if republish, found := target.findRepublish(deviceIndex, counterName); found && !yield(republish) {
				return
			}
		}
	}
}

// findRepublish returns the republish because of which a held device's charge on a pool counter is not as published.
func (p *pool) findRepublish(deviceIndex uint32, counterName string) (api.Republish, bool) {
	for _, republish := range slices.Backward(p.republishes[deviceIndex]) {
		if republish.Effect == api.EffectDropped {
			republish.Before = p.devices.Get(deviceIndex).frozen.get(counterName)
			return republish.Republish, republish.Before > 0
		}
		if republish.counter == counterName {
			return republish.Republish, true
		}
	}
	return api.Republish{}, false
}

// selectRepublishes returns the maxRepublishes republishes that hid the most, the newest first among equals.
func selectRepublishes(republishes iter.Seq[api.Republish]) []api.Republish {
	var selected []api.Republish
	for republish := range republishes {
		selected = insertBounded(selected, republish, maxRepublishes, func(a, b api.Republish) int {
			return cmp.Or(cmp.Compare(b.Before-b.After, a.Before-a.After), cmp.Compare(b.Version, a.Version), cmp.Compare(a.Device, b.Device))
		})
	}
	return selected
}
