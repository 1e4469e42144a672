package truth

import (
	"math"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

const noLimit = math.MaxInt64

// counterSet holds the counters of one node, pool, device or quota.
type counterSet struct {
	// rule is broken by raising one of the counters above its limit.
	rule api.Rule
	// unlistedLimit is the limit of a counter that the newest put does not list.
	unlistedLimit int64
	counters      []*counter
}

type counter struct {
	name                    string
	rule                    api.Rule
	used, limit, baseline   int64
	usedBefore, limitBefore int64
	// raisedFrom is the baseline above which the limit was raised, if isRaised is set.
	raisedFrom  int64
	isRaised    bool
	isListed    bool
	hasBaseline bool
	isTouched   bool
}

// touchCounter returns the named counter of set, and records its state before the current action.
func (m *Model) touchCounter(set *counterSet, name string) *counter {
	index := 0
	for index < len(set.counters) && set.counters[index].name != name {
		index++
	}
	if index == len(set.counters) {
		set.counters = append(set.counters, &counter{name: name, rule: set.rule, limit: set.unlistedLimit})
	}
	c := set.counters[index]
	if !c.isTouched {
		c.isTouched, c.usedBefore, c.limitBefore = true, c.used, c.limit
		m.touchedCounters = append(m.touchedCounters, c)
	}
	return c
}

// addCharges adds amounts, multiplied by sign, to the counters of set.
func (m *Model) addCharges(set *counterSet, amounts action.Amounts, sign int64) {
	for _, amount := range amounts {
		m.touchCounter(set, amount.Name).used += sign * amount.Value
	}
}

// setLimits replaces the listed limits of set.
func (m *Model) setLimits(set *counterSet, limits action.Amounts) {
	for _, c := range set.counters {
		m.touchCounter(set, c.name).isListed = false
		if !c.isInventory() {
			c.limit = set.unlistedLimit
		}
	}
	for _, limit := range limits {
		c := m.touchCounter(set, limit.Name)
		if c.hasBaseline && limit.Value > max(c.limit, c.baseline) {
			if m.isSnapshot && c.used == 0 {
				c.baseline, c.isRaised = limit.Value, false
			} else if !c.isRaised {
				c.raisedFrom, c.isRaised = c.baseline, true
			}
		}
		c.isListed, c.limit = true, limit.Value
	}
}

// isInventory reports whether c is a pool or device counter.
func (c *counter) isInventory() bool { return c.rule == api.RuleCounterOvercommit }

func (m *Model) evaluateCounter(c *counter) {
	isFirstNodeLimit := c.rule == api.RuleNodeOvercommit && c.limitBefore == noLimit
	switch isRaised := c.used > c.usedBefore; {
	case (isRaised || isFirstNodeLimit) && c.used > c.limit:
		m.reportIf(true, c.rule)
	case c.used <= c.limit:
		m.reportIf(c.hasBaseline && c.used > c.baseline && (isRaised || c.baseline > 0), api.RuleCapacityInflated)
	case c.limit < c.limitBefore:
		m.reportIf(c.used > c.limit && c.rule != api.RuleQuotaExceeded, api.RuleCapacityShrunk)
	}
}

func (c *counter) finishAction() {
	c.isTouched = false
	switch {
	case !c.isInventory():
	case !c.isListed && c.used == 0:
		c.limit, c.baseline, c.hasBaseline, c.isRaised = 0, 0, false, false
	case c.used == 0:
		c.baseline, c.hasBaseline, c.isRaised = c.limit, true, false
	case c.isRaised && c.limit <= c.raisedFrom:
		c.baseline, c.isRaised = c.raisedFrom, false
	case !c.hasBaseline || c.used > c.baseline:
		c.baseline, c.hasBaseline = max(c.baseline, c.limit), true
	}
}
