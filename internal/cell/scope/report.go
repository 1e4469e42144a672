package scope

import (
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// selectReport selects only by cluster. The report of a tenant has nothing of another one already.
func (s *Scope) selectReport(report api.Report) api.Report {
	report.Clusters = selectItems(report.Clusters, func(name string) (string, bool) { return name, s.CoversCluster(name) })
	report.Rules = selectItems(report.Rules, func(row api.CheckedTime) (api.CheckedTime, bool) { return row, s.CoversCluster(row.Cluster) })
	report.Gaps = selectItems(report.Gaps, func(gap api.HistoryGap) (api.HistoryGap, bool) {
		return gap, gap.Cluster == "" || s.CoversCluster(gap.Cluster)
	})
	report.RulePeriods = selectItems(report.RulePeriods, func(period api.RulePeriod) (api.RulePeriod, bool) { return period, s.CoversCluster(period.Cluster) })
	report.Violations = selectItems(report.Violations, func(violation api.Violation) (api.Violation, bool) {
		cluster, _, _ := strings.Cut(violation.ID, ":")
		return violation, s.CoversCluster(cluster)
	})
	report.OmittedViolationCount = -int64(len(report.Violations))
	for _, row := range report.Rules {
		report.OmittedViolationCount += row.ViolationCount
	}
	return report
}
