package intervals

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Query selects what a Summary has. An empty Tenant selects all.
type Query struct {
	api.UsageQuery
	NeedsUsage, NeedsViolations bool
}

// NewUsageQuery returns the query for BuildUsage.
func NewUsageQuery(query api.UsageQuery) Query { return Query{UsageQuery: query, NeedsUsage: true} }

// NewReportQuery returns the query for BuildReport. The usage of a tenant says which clusters concern it.
func NewReportQuery(query api.ReportQuery) Query {
	return Query{api.UsageQuery{Tenant: query.Tenant, Since: query.Since, Until: query.Until, Cluster: query.Cluster}, query.Tenant != "", true}
}

// SelectsCluster takes a name without an epoch suffix.
func (q *Query) SelectsCluster(name string) bool { return action.SelectsCluster(q.Cluster, name) }

// AcceptsTotals reports whether the UsageTotal rows of period can replace its intervals.
func (q *Query) AcceptsTotals(period Period) bool {
	return !period.Since.Before(q.Since) && !period.Until.After(q.Until) && getDriver(q.PoolPrefix) == q.PoolPrefix
}

func (q *Query) selectsUsage(tenant, clusterName, pool string) bool {
	return (q.Tenant == "" || q.Tenant == tenant) && q.SelectsCluster(clusterName) && strings.HasPrefix(pool, q.PoolPrefix)
}

type clusterRule struct {
	cluster string
	rule    api.Rule
}

// Summary is what an answer needs of some time. It takes the same rows from a replay and from the archive's files, and
// leaves out those that its query does not select.
type Summary struct {
	query Query
	// Clusters is keyed by the name without an epoch suffix.
	Clusters map[string]*ClusterHistory
	// Unarchived has the times of which nothing is known.
	Unarchived []Period
	// usage is in whole units times microseconds.
	usage           map[UsageKey]float64
	violationCounts map[clusterRule]int64
	// violations has only Violations and OmittedViolationCount.
	violations api.Report
	// lastListedTime, unless it is zero, is the time after which a violation is only counted.
	lastListedTime time.Time
}

// NewSummary returns an empty summary.
func NewSummary(query Query) *Summary {
	query.Since, query.Until = query.Since.UTC(), query.Until.UTC()
	return &Summary{query: query, Clusters: map[string]*ClusterHistory{}, usage: map[UsageKey]float64{}, violationCounts: map[clusterRule]int64{}}
}

// AddInterval implements Sink.
func (s *Summary) AddInterval(row *Interval) {
	microseconds := min(row.EndTime, s.query.Until.UnixMicro()) - max(row.StartTime, s.query.Since.UnixMicro())
	if microseconds > 0 && s.query.selectsUsage(row.Tenant, row.Cluster, row.Pool) {
		s.usage[UsageKey{row.Tenant, row.Cluster, row.Kind, getDriver(row.Pool), row.Resource, row.Unit}] += row.Amount * float64(microseconds)
	}
}

// AddTotal takes a row of a period for which Query.AcceptsTotals holds.
func (s *Summary) AddTotal(row *UsageTotal) {
	if s.query.selectsUsage(row.Tenant, row.Cluster, row.Driver) {
		s.usage[row.UsageKey] += row.UnitMicroseconds
	}
}

// ListTotals returns the usage, in no order.
func (s *Summary) ListTotals() (totals []UsageTotal) {
	for key, sum := range s.usage {
		totals = append(totals, UsageTotal{key, sum})
	}
	return totals
}

// affectsTenant also holds if tenant may be one of those that the alert has omitted.
func affectsTenant(row *Violation, tenant string) bool {
	index, isListed := slices.BinarySearch(row.Tenants, tenant)
	return row.Tenant == tenant || isListed || row.MayOmitTenants && index >= api.MaxAlertTenants
}

// AddViolation implements Sink.
func (s *Summary) AddViolation(row *Violation) {
	at, tenant := time.UnixMicro(row.Time).UTC(), s.query.Tenant
	if at.Before(s.query.Since) || !at.Before(s.query.Until) || !s.query.SelectsCluster(row.Cluster) || tenant != "" && !affectsTenant(row, tenant) {
		return
	}
	listed := api.Violation{ID: row.ID, Time: at, Rule: s.getVisibleName(api.Rule(row.Rule)), Severity: api.Severity(row.Severity)}
	s.violationCounts[clusterRule{row.Cluster, listed.Rule}]++
	if tenant == "" {
		listed.Summary, listed.Actor, listed.Tenant, listed.Tenants = row.Summary, row.Actor, row.Tenant, append([]string(nil), row.Tenants...)
	} else if listed.Tenants = []string{tenant}; row.Tenant == tenant {
		listed.Tenant = tenant
	}
	s.appendViolations(listed)
}

func (s *Summary) appendViolations(added ...api.Violation) {
	list := &s.violations
	for index := range added {
		if !s.lastListedTime.IsZero() && added[index].Time.After(s.lastListedTime) {
			list.OmittedViolationCount++
		} else if list.Violations = append(list.Violations, added[index]); len(list.Violations) > api.MaxReportViolations*5/4 {
			list.Normalize()
			s.lastListedTime = list.Violations[len(list.Violations)-1].Time
		}
	}
}

func (s *Summary) getVisibleName(rule api.Rule) api.Rule {
	if s.query.Tenant != "" && rules.IsOwn(rule) {
		return api.RuleOwn
	}
	return rule
}

// Add takes over other, which is of further clusters, or of a later time.
func (s *Summary) Add(other *Summary) {
	for name, later := range other.Clusters {
		if earlier := s.Clusters[name]; earlier != nil {
			earlier.appendLater(later, other.query.Since)
		} else if s.query.SelectsCluster(name) {
			s.Clusters[name] = later
		}
	}
	for key, sum := range other.usage {
		s.usage[key] += sum
	}
	for key, count := range other.violationCounts {
		s.violationCounts[key] += count
	}
	s.appendViolations(other.violations.Violations...)
	s.violations.OmittedViolationCount += other.violations.OmittedViolationCount
}

// NewContinuation returns the search for the lost windows that include the end of the query's time.
func (s *Summary) NewContinuation() *Continuation {
	ends := map[string]ChainEnd{}
	for name, history := range s.Clusters {
		if history.End.Epoch != "" && !history.hasContactAfter(s.query.Until) {
			ends[name] = history.End
		}
	}
	return NewContinuation(s.query.Until, ends)
}

// AddLaterGaps takes Continuation.Gaps.
func (s *Summary) AddLaterGaps(gaps map[string][]api.HistoryGap) {
	for name, later := range gaps {
		s.Clusters[name].Gaps = mergeLaterGaps(s.Clusters[name].Gaps, later)
	}
}

// AddLaterSilences takes Continuation.SilentUntil.
func (s *Summary) AddLaterSilences(silentUntil map[string]time.Time) {
	for name, until := range silentUntil {
		s.Clusters[name].silentUntil = until
	}
}

// AddNextLostWindows replaces a Continuation for a caller that has replayed until replayedUntil, and knows the lost windows
// of each epoch.
func (s *Summary) AddNextLostWindows(replayedUntil time.Time, listLostWindows func(epoch string) []api.VersionRange) {
	for _, history := range s.Clusters {
		if !history.hasContactAfter(s.query.Until) {
			history.silentUntil = replayedUntil
			history.addNextLostWindow(listLostWindows)
		}
	}
}

func (s *Summary) listClusterNames() []string { return slices.Sorted(maps.Keys(s.Clusters)) }

func (s *Summary) getPeriod() periodSet { return periodSet{{s.query.Since, s.query.Until}} }
