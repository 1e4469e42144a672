package intervals

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// BuildUsage returns the answer to a NewUsageQuery.
func (s *Summary) BuildUsage() api.UsageReport {
	report := api.UsageReport{Tenant: s.query.Tenant, Since: s.query.Since, Until: s.query.Until}
	rows := map[string][]api.ResourceHours{}
	for key, sum := range s.usage {
		if sum > 0 {
			rows[key.Cluster] = append(rows[key.Cluster], api.ResourceHours{
				Cluster: key.Cluster, Kind: api.UsageKind(key.Kind), Resource: key.Resource, Unit: key.Unit, Hours: sum / float64(time.Hour.Microseconds()),
			})
		}
	}
	for _, name := range s.listClusterNames() {
		history := s.Clusters[name]
		gaps := append(history.listGaps(&s.query), history.listCoverageGaps(name, s.getPeriod())...)
		silences := joinPeriods(history.listSilences(&s.query), 0)
		gaps = slices.Concat(gaps, listPeriodGaps(name, api.GapUnarchived, s.Unarchived), listPeriodGaps(name, api.GapSilent, silences))
		if len(history.Observed.intersect(s.getPeriod())) > 0 {
			report.Clusters = append(report.Clusters, name)
		}
		for _, row := range rows[name] {
			row.Uncertain = row.Unit == api.UnitUnknown ||
				slices.ContainsFunc(gaps, func(gap api.HistoryGap) bool { return gap.Reason.AffectsHolders(row.Kind != api.UsageRequest) })
			report.Rows = append(report.Rows, row)
		}
		if history.FirstTime.After(report.Since) && len(rows[name]) > 0 {
			report.Gaps = append(report.Gaps, api.HistoryGap{Cluster: name, Reason: api.GapUnobserved, Since: report.Since, Until: history.FirstTime})
		}
		report.Gaps = append(report.Gaps, gaps...)
	}
	if len(s.Clusters) == 0 {
		report.Gaps = listPeriodGaps(s.query.Cluster, api.GapUnarchived, s.Unarchived)
	}
	report.Add(api.UsageReport{}) // This sorts the rows, and adds up those of different drivers.
	return report
}
