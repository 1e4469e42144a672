package ledger

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// findDriftConditions returns the counters of a pool on which the published inventory and the ledger disagree, and
// the hidden devices that charge no pool counter.
func (s *state) findDriftConditions(poolIndex uint32) []condition {
	target := s.pools.Get(poolIndex)
	var conditions []condition
	republishesByCounter := map[string][]api.Republish{}
	for deviceIndex := range target.republishes {
		held, hasDriftingCharge := target.devices.Get(deviceIndex), false
		for name := range held.frozen.all() {
			if republish, found := target.findRepublish(deviceIndex, name); found {
				republishesByCounter[name], hasDriftingCharge = append(republishesByCounter[name], republish), true
			}
		}
		if !held.isListed && !hasDriftingCharge {
			conditions = append(conditions, s.newDeviceCondition(api.FindingInventoryDrift, poolIndex, deviceIndex, " is held but no longer published"))
		}
	}
	for name, republishes := range republishesByCounter {
		conditions = append(conditions, s.newCounterDriftCondition(poolIndex, name, republishes))
	}
	return conditions
}

func (s *state) newCounterDriftCondition(poolIndex uint32, name string, republishes []api.Republish) condition {
	return condition{api.FindingInventoryDrift, api.Subject{Pool: s.pools.Name(poolIndex), Counter: name}, func(evidence *api.Evidence) {
		target := s.pools.Get(poolIndex)
		// The counter has no row if it is unlisted and its devices were all frozen at a cost of 0.
		var charged uint128
		if index, found := target.counters.Find(name); found {
			charged = target.counters.Get(index).used
			s.describeCounter(evidence, counterRef{counterScope{kind: poolCounter, target: poolIndex}, index})
		} else {
			evidence.Node, evidence.Republishes = target.node, selectRepublishes(slices.Values(republishes))
		}
		published := charged
		for _, republish := range republishes {
			published = published.add(republish.After).subtract(republish.Before)
		}
		unit, _ := target.units.Get(name)
		evidence.Summary = evidence.Subject.Pool + " " + name + " is charged " + formatAmount(charged, unit) +
			", but the published inventory accounts for " + formatAmount(published, unit)
	}}
}
