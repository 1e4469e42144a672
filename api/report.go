package api

import (
	"cmp"
	"slices"
	"time"
)

// MaxReportViolations bounds Report.Violations.
const MaxReportViolations = 100_000

// RuleOwn stands for every own rule in the report of a tenant, because the name of one can name another tenant.
const RuleOwn Rule = "own"

// ReportQuery asks what was checked from Since until Until.
type ReportQuery struct {
	Since, Until time.Time
	// Tenant, unless it is empty, selects the clusters in which it held something or was affected by a violation.
	Tenant string
	// Cluster, unless it is empty, is the only one to report. It has no epoch suffix.
	Cluster string
}

// Report is the reply of GET /v1/report. With Tenant it has no text that can name another tenant.
type Report struct {
	Tenant string `json:"tenant,omitempty"`
	// Since, Until and OldestTime are as in UsageReport.
	Since      time.Time `json:"since"`
	Until      time.Time `json:"until"`
	OldestTime time.Time `json:"oldest_time,omitzero"`
	// Clusters has the sorted names of the clusters that the report covers.
	Clusters []string `json:"clusters,omitempty"`
	// Rules is sorted by cluster and rule.
	Rules []CheckedTime `json:"rules"`
	// Gaps, RulePeriods and Violations are sorted by time.
	Gaps        []HistoryGap `json:"gaps,omitempty"`
	RulePeriods []RulePeriod `json:"rule_periods,omitempty"`
	Violations  []Violation  `json:"violations,omitempty"`
	// OmittedViolationCount is the number of violations after the first MaxReportViolations.
	OmittedViolationCount int64 `json:"omitted_violation_count,omitempty"`
}

// CheckedTime says for how long a rule was evaluated on every action of a cluster, without delay.
type CheckedTime struct {
	// Cluster has no epoch suffix.
	Cluster        string  `json:"cluster"`
	Rule           Rule    `json:"rule"`
	CheckedSeconds float64 `json:"checked_seconds"`
	// ViolationCount includes the omitted violations.
	ViolationCount int64 `json:"violation_count"`
}

// RuleState says why a rule was not fully in force.
type RuleState string

// The states. The time of the first two is not checked.
const (
	// RuleOff is for the mode off, and for a rule of a later feature version.
	RuleOff RuleState = "off"
	// RuleUncovered and RulePartlyCovered are for a coverage gap of the source.
	RuleUncovered     RuleState = "uncovered"
	RulePartlyCovered RuleState = "partly-covered"
	// RuleExcepted is for an exception.
	RuleExcepted RuleState = "excepted"
)

// RulePeriod is a part of the report's time in which a rule was not fully in force.
type RulePeriod struct {
	// Cluster has no epoch suffix.
	Cluster string    `json:"cluster"`
	Rule    Rule      `json:"rule"`
	State   RuleState `json:"state"`
	Since   time.Time `json:"since"`
	Until   time.Time `json:"until"`
	// Reason is that of the exception or the coverage gap. Actor and Subject are the patterns of the exception.
	// The report of a tenant has none of them.
	Reason  string  `json:"reason,omitempty"`
	Actor   string  `json:"actor,omitempty"`
	Subject Subject `json:"subject,omitzero"`
}

// Violation is one rule that one action has broken.
type Violation struct {
	// ID and Severity are those of the Alert.
	ID string `json:"id"`
	// Time is the cell's time at which it evaluated the action.
	Time     time.Time `json:"time"`
	Rule     Rule      `json:"rule"`
	Severity Severity  `json:"severity"`
	// Summary is about the first subject. Tenant is the one that the action states, and Tenants are the affected ones.
	// The report of a tenant has no Summary and Actor, and only that tenant in Tenant and Tenants.
	Summary string   `json:"summary,omitempty"`
	Actor   string   `json:"actor,omitempty"`
	Tenant  string   `json:"tenant,omitempty"`
	Tenants []string `json:"tenants,omitempty"`
}

// CheckCoverage fails if the whole time of the report precedes OldestTime, so that it would read as having no violation.
func (r *Report) CheckCoverage() error { return checkCoverage(r.Until, r.OldestTime) }

// Add adds the report of another cell for the same query. A cluster that has moved is in both.
func (r *Report) Add(other Report) {
	if other.OldestTime.Before(r.OldestTime) {
		r.OldestTime = other.OldestTime
	}
	// A cluster is unobserved only while neither cell observes it.
	var gaps []HistoryGap
	for _, gap := range r.Gaps {
		if gap.Reason != GapUnobserved || !slices.Contains(other.Clusters, gap.Cluster) {
			gaps = append(gaps, gap)
			continue
		}
		for _, common := range other.Gaps {
			common.Since = slices.MaxFunc([]time.Time{common.Since, gap.Since}, time.Time.Compare)
			common.Until = slices.MinFunc([]time.Time{common.Until, gap.Until}, time.Time.Compare)
			if common.Reason == GapUnobserved && common.Cluster == gap.Cluster && common.Since.Before(common.Until) {
				gaps = append(gaps, common)
			}
		}
	}
	for _, gap := range other.Gaps {
		if gap.Reason != GapUnobserved || !slices.Contains(r.Clusters, gap.Cluster) {
			gaps = append(gaps, gap)
		}
	}
	r.Gaps, r.Clusters = gaps, slices.Concat(r.Clusters, other.Clusters)
	r.Rules, r.RulePeriods = slices.Concat(r.Rules, other.Rules), slices.Concat(r.RulePeriods, other.RulePeriods)
	r.Violations = slices.Concat(r.Violations, other.Violations)
	r.OmittedViolationCount += other.OmittedViolationCount
	r.Normalize()
}

// Normalize sorts every list, adds up the Rules of equal cluster and rule, and bounds Violations.
func (r *Report) Normalize() {
	slices.Sort(r.Clusters)
	r.Clusters = slices.Compact(r.Clusters)
	compareRules := func(a, b CheckedTime) int {
		return cmp.Or(cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.Rule, b.Rule))
	}
	rows := slices.SortedStableFunc(slices.Values(r.Rules), compareRules)
	r.Rules = make([]CheckedTime, 0, len(rows))
	for _, row := range rows {
		if last := len(r.Rules) - 1; last >= 0 && compareRules(r.Rules[last], row) == 0 {
			r.Rules[last].CheckedSeconds += row.CheckedSeconds
			r.Rules[last].ViolationCount += row.ViolationCount
		} else {
			r.Rules = append(r.Rules, row)
		}
	}
	slices.SortStableFunc(r.Gaps, func(a, b HistoryGap) int { return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.Cluster, b.Cluster)) })
	slices.SortStableFunc(r.RulePeriods, func(a, b RulePeriod) int {
		return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.Rule, b.Rule))
	})
	// Among the versions of one epoch, the shorter ID has the lower one.
	slices.SortFunc(r.Violations, func(a, b Violation) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(len(a.ID), len(b.ID)), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Rule, b.Rule))
	})
	if len(r.Violations) > MaxReportViolations {
		r.OmittedViolationCount += int64(len(r.Violations) - MaxReportViolations)
		r.Violations = r.Violations[:MaxReportViolations]
	}
}
