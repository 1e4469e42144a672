package intervals

import (
	"cmp"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// BuildReport returns the answer to a NewReportQuery.
func (s *Summary) BuildReport() api.Report {
	report := s.violations
	report.Tenant, report.Since, report.Until = s.query.Tenant, s.query.Since, s.query.Until
	concernsTenant := map[string]bool{}
	for key := range s.usage {
		concernsTenant[key.Cluster] = true
	}
	for key, count := range s.violationCounts {
		concernsTenant[key.cluster] = true
		report.Rules = append(report.Rules, api.CheckedTime{Cluster: key.cluster, Rule: key.rule, ViolationCount: count})
	}
	report.Gaps = listPeriodGaps("", api.GapUnarchived, s.Unarchived)
	for _, name := range s.listClusterNames() {
		history := s.Clusters[name]
		observed := history.Observed.intersect(s.getPeriod())
		if concernsTenant[name] || s.query.Tenant == "" && len(observed)+len(history.listGaps(&s.query)) > 0 {
			report.Clusters = append(report.Clusters, name)
			s.addRules(&report, name, observed, s.addGaps(&report, name, observed))
		}
	}
	report.Normalize()
	s.removeRepeatedViolations(&report)
	return report
}

func listPeriodGaps(name string, reason api.GapReason, periods periodSet) (gaps []api.HistoryGap) {
	for _, period := range periods {
		gaps = append(gaps, api.HistoryGap{Cluster: name, Reason: reason, Since: period.Since, Until: period.Until})
	}
	return gaps
}

// addGaps adds the gaps of the cluster name to report, and returns the part of observed that is in none.
func (s *Summary) addGaps(report *api.Report, name string, observed periodSet) (checked periodSet) {
	history := s.Clusters[name]
	gaps := history.listGaps(&s.query)
	for _, gap := range history.UncheckedActions {
		if !gap.Until.Before(s.query.Since) && gap.Since.Before(s.query.Until) {
			gaps = append(gaps, gap)
		}
	}
	var periods []Period
	for _, gap := range gaps {
		periods = append(periods, Period{gap.Since, cmp.Or(gap.Until, s.query.Until)})
	}
	checked = observed.subtract(joinPeriods(periods, 0))
	silences := history.listSilences(&s.query).intersect(checked)
	unobserved := s.getPeriod().subtract(observed).subtract(s.Unarchived)
	report.Gaps = slices.Concat(report.Gaps, gaps, listPeriodGaps(name, api.GapSilent, silences), listPeriodGaps(name, api.GapUnobserved, unobserved))
	return checked.subtract(silences)
}

// addRules adds the checked times and the rule periods of the cluster name to report.
func (s *Summary) addRules(report *api.Report, name string, observed, checked periodSet) {
	history := s.Clusters[name]
	// The keys of restricted have no times.
	evaluated, restricted := map[api.Rule][]Period{}, map[api.RulePeriod][]Period{}
	var restrictions []api.RulePeriod
	for index, applied := range history.RuleSettings {
		period := history.getSettingsPeriod(index, s.query.Until)
		if len(observed.intersect(periodSet{period})) == 0 {
			continue
		}
		for _, rule := range applied.Evaluated {
			evaluated[s.getVisibleName(rule)] = append(evaluated[s.getVisibleName(rule)], period)
		}
		for _, key := range applied.Restrictions {
			until := findEarliest(period.Until, cmp.Or(key.Until, period.Until))
			if key.Until = (time.Time{}); s.query.Tenant != "" {
				if !config.MatchGlob(key.Subject.Tenant, s.query.Tenant) {
					continue
				}
				key = api.RulePeriod{Rule: s.getVisibleName(key.Rule), State: key.State}
			}
			if !until.After(period.Since) {
				continue
			}
			if restricted[key] == nil {
				restrictions = append(restrictions, key)
			}
			restricted[key] = append(restricted[key], Period{period.Since, until})
		}
	}
	for _, key := range restrictions {
		report.Rules = append(report.Rules, api.CheckedTime{Cluster: name, Rule: key.Rule})
		for _, period := range joinPeriods(restricted[key], 0).intersect(observed) {
			key.Cluster, key.Since, key.Until = name, period.Since, period.Until
			report.RulePeriods = append(report.RulePeriods, key)
		}
	}
	for rule, periods := range evaluated {
		ruleChecked := joinPeriods(periods, 0).intersect(checked)
		if rule == api.RuleOwn {
			// It stands for several rules, and counts as checked only while all are.
			ruleChecked = ruleChecked.subtract(joinPeriods(slices.Concat(
				restricted[api.RulePeriod{Rule: rule, State: api.RuleOff}], restricted[api.RulePeriod{Rule: rule, State: api.RuleUncovered}]), 0))
		}
		report.Rules = append(report.Rules, api.CheckedTime{Cluster: name, Rule: rule, CheckedSeconds: ruleChecked.measureDuration().Seconds()})
	}
}
