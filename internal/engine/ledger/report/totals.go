package report

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// totals is what follows from all conditions and the settings. Computing it reads a few cache lines for each used rule.
type totals struct {
	byteCount     int64
	findingCounts []FindingCount
}

func (t *Tracker) computeTotals() *totals {
	computed := new(totals)
	for _, index := range t.usedRules {
		conditions, rule := &t.byRule[index], t.getRule(index)
		if conditions.count() == 0 {
			continue
		}
		if !t.context.Settings.IsFuture(rule) {
			computed.byteCount += conditions.byteCount
		}
		if count, minStatus := t.selectFindings(rule); count > 0 {
			counted := FindingCount{Rule: rule.Name, Severity: t.context.Settings.GetSeverity(rule), Count: count}
			for _, exceptedCount := range conditions.exceptedCounts[minStatus:] {
				counted.UnsuppressedCount += exceptedCount
			}
			counted.ExceptedCount = counted.UnsuppressedCount
			if minStatus <= suppressed {
				counted.ExceptedCount += conditions.statusCounts[suppressed] - conditions.overriddenCount
			}
			computed.findingCounts = append(computed.findingCounts, counted)
		}
	}
	slices.SortFunc(computed.findingCounts, func(a, b FindingCount) int { return cmp.Compare(a.Rule, b.Rule) })
	return computed
}

func (t *Tracker) getTotals() *totals {
	if t.totals == nil {
		t.totals = t.computeTotals()
	} else if invariants.Enabled {
		invariants.Assert(reflect.DeepEqual(t.totals, t.computeTotals()), "the totals of the conditions are stale")
	}
	return t.totals
}

// ObserveSettings must follow a change of batch.Context.Settings, or of their coverage.
func (t *Tracker) ObserveSettings() { t.totals = nil }

// CountBytes returns the size of the conditions of the rules that every node of the cell has.
func (t *Tracker) CountBytes() int64 { return t.getTotals().byteCount }

// CountFindings returns a count for each rule that has findings, sorted by rule. The caller must not modify them.
func (t *Tracker) CountFindings() []FindingCount { return t.getTotals().findingCounts }

// PrefetchLists queues what most steps read through the fields of t.
func (t *Tracker) PrefetchLists(p *store.Prefetcher) {
	if t.totals != nil {
		store.Prefetch(p, t.totals)
	}
	store.PrefetchSlice(p, t.usedRules)
}
