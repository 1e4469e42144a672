package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// maxExaminedCounters bounds the work of ListCounterUsage. A node has far fewer.
const maxExaminedCounters = 2000

// ListCounterUsage describes the limited counters of a node with its pools and devices, or else the quotas of a tenant,
// the fullest first. It looks at every pool and named counter, but describes only those.
func (l *Ledger) ListCounterUsage(node, tenant string) []api.Evidence {
	return l.describeCounters(func(describe func(rules.CounterView) bool) {
		if node != "" {
			l.pipeline.owners.VisitNodeCounters(node, describe)
		} else {
			l.pipeline.tenants.VisitQuotaCounters(tenant, describe)
		}
		l.trackers.VisitCounters(node, tenant, describe)
	})
}

// ListInventoryCounters is ListCounterUsage without named counters, for a node or else a pool.
func (l *Ledger) ListInventoryCounters(node, pool string) []api.Evidence {
	return l.describeCounters(func(describe func(rules.CounterView) bool) {
		if node != "" {
			l.pipeline.owners.VisitNodeCounters(node, describe)
		} else if index, found := l.pipeline.router.GetDirectory().FindPool(pool); found {
			l.pipeline.owners.VisitPoolCounters(index, describe)
		}
	})
}

func (l *Ledger) describeCounters(visitCounters func(describe func(rules.CounterView) bool)) (described []api.Evidence) {
	visitCounters(func(view rules.CounterView) bool {
		evidence := api.Evidence{Subject: view.GetSubject(), Summary: view.FormatName() + ": " + view.FormatUsage()}
		view.DescribeUsage(&evidence)
		if evidence.Counter.Limit < math.MaxInt64 {
			described = append(described, evidence)
		}
		return len(described) < maxExaminedCounters
	})
	slices.SortFunc(described, func(a, b api.Evidence) int {
		return cmp.Or(cmp.Compare(measureFill(b.Counter), measureFill(a.Counter)), rules.CompareSubjects(&a.Subject, &b.Subject))
	})
	report.DetachEvidence(described, nil)
	l.finishRead(&described)
	return described
}

func measureFill(usage *api.CounterUsage) float64 {
	// The use is a decimal integer.
	used, _ := usage.Used.Float64()
	if used == 0 {
		return 0
	}
	return used / float64(usage.Limit)
}
