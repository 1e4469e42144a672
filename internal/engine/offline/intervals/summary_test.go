package intervals_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

func TestRequestsWithoutAnyKnownNodeHaveAnUnknownUnit(t *testing.T) {
	log := []entry{
		newEntry(t, 1, "eu", 1, putNamespace, formatBind("p")),
		newEntry(t, 2, "eu", 3, `"put_node":{"name":"n2","capacity":{"cpu":8000},"units":{"cpu":"milli"}}`),
		newEntry(t, 4, "eu", 4, `"delete_node":{"name":"n2"}`),
	}
	require.Equal(t, []api.ResourceHours{
		{Cluster: "eu", Kind: api.UsageRequest, Resource: "cpu", Unit: "count", Hours: 1},
		{Cluster: "eu", Kind: api.UsageRequest, Resource: "cpu", Unit: api.UnitUnknown, Hours: 2000, Uncertain: true},
	}, measureUsage(t, log, api.UsageQuery{Tenant: "acme", Since: getHour(1), Until: getHour(7)}).Rows)
	list, err := searchHolders(t, log, api.HolderQuery{Cluster: "eu", Time: getHour(1)})
	require.NoError(t, err)
	require.True(t, list.Holders[0].UnitsUnknown)
}

func newPeriodQuery(since, until time.Time) intervals.Query {
	return intervals.NewUsageQuery(api.UsageQuery{Tenant: "acme", Since: since, Until: until})
}

func TestLostWindowThatEndsDaysLaterIsReported(t *testing.T) {
	log := []entry{newEntry(t, 1, "eu", 1, putNamespace, putNode, formatBind("p")), newEntry(t, 100, "eu", 9, formatSnapshot(3, putNamespace, putNode))}
	summary := summarizeLog(t, log, newPeriodQuery(getHour(1), getHour(2)))
	search := intervals.NewHolderSearch(api.HolderQuery{Cluster: "eu", Time: getHour(2)}, time.Time{})
	require.NoError(t, replayLog(t, log[:1], search))
	end, isUnconfirmed := search.FindUnconfirmedEnd()
	require.True(t, isUnconfirmed)
	expected := []api.HistoryGap{{Cluster: "eu", Reason: api.GapLostWindow, From: 4, To: 8, Since: getHour(1), Until: getHour(100)}}
	for _, continuation := range []*intervals.Continuation{summary.NewContinuation(), intervals.NewContinuation(getHour(2), map[string]intervals.ChainEnd{"eu": end})} {
		for hour := 2; hour < 100; hour += 24 {
			require.False(t, continuation.IsComplete())
			continuation.AddSummary(summarizeLog(t, log, newPeriodQuery(getHour(hour), getHour(hour+24))), false)
		}
		require.True(t, continuation.IsComplete())
		require.Equal(t, map[string][]api.HistoryGap{"eu": expected}, continuation.Gaps)
	}
	summary.AddLaterGaps(map[string][]api.HistoryGap{"eu": expected})
	require.Equal(t, expected, summary.BuildUsage().Gaps)
	require.True(t, summary.BuildUsage().Rows[0].Uncertain)
	list, err := search.GetList(func(string) []api.VersionRange { return nil }, expected...)
	require.NoError(t, err)
	require.Equal(t, expected, list.Gaps)
	require.True(t, list.Holders[0].Uncertain)
}

func TestChangeDuringUnarchivedTimeMakesUsageUncertain(t *testing.T) {
	log := []entry{newEntry(t, 1, "eu", 1, putNamespace, putNode, formatBind("p"))}
	for version, expectedCount := range map[int64]int{3: 0, 9: 1} {
		continuation := summarizeLog(t, log, newPeriodQuery(getHour(1), getHour(2))).NewContinuation()
		later, end := intervals.NewSummary(intervals.Query{}), intervals.ChainEnd{Epoch: "eu", Version: version}
		later.Clusters["eu"] = &intervals.ClusterHistory{Start: end, End: end}
		continuation.AddSummary(later, true)
		require.Len(t, continuation.Gaps["eu"], expectedCount)
	}
}

func getSecond(second int) time.Time { return startTime.Add(time.Duration(second) * time.Second) }

// buildAuditedLog returns 100 s of a cluster that two tenants share. Every second has a heartbeat, except from 60 until 70.
func buildAuditedLog(t *testing.T) (log []entry) {
	version := 0
	addActions := func(second int, bodies ...string) {
		log = append(log, newEntry(t, 0, "eu", version+1, bodies...))
		log[len(log)-1].at, version = getSecond(second), version+len(bodies)
	}
	inventory := []string{putNamespace, `"put_namespace":{"name":"bravo-web","tenant":"bravo"}`, putNode, formatBind("p")}
	ownRules := []config.OwnRule{{Name: "own-bravo-limit", Subject: "pod", Require: "true", Message: "bravo"}}
	for second := range 101 {
		switch second {
		case 0:
			addActions(second, inventory...)
		case 10:
			addActions(second, `"actor":"bravo-scheduler","bind":{"pod":"bravo-1","namespace":"bravo-web","node":"n1","requests":{"cpu":9000}}`)
		case 12:
			addActions(second, `"put_node":{"name":"bravo-node","capacity":{"cpu":1000},"units":{"cpu":"milli"}}`,
				`"bind":{"pod":"bravo-2","namespace":"bravo-web","node":"bravo-node","requests":{"cpu":9000}}`)
		case 20:
			log = append(log, entry{at: getSecond(second), evaluation: &config.Evaluation{
				Rules: map[api.Rule]config.RuleSetting{api.RuleQuotaExceeded: {Mode: config.ModeOff}}, OwnRules: ownRules,
				Exceptions: []config.Exception{
					{Rule: api.RuleNodeOvercommit, Subject: api.Subject{Node: "bravo-node"}, Reason: "bravo bursts", Expires: getSecond(25)},
					{Rule: api.RuleForeignClaim, Subject: api.Subject{Tenant: "bravo"}, Reason: "migration", Expires: getSecond(500)},
					{Rule: api.RuleForeignClaim, Cluster: "us", Reason: "another cluster", Expires: getSecond(500)},
				},
			}})
		case 30:
			log = append(log, entry{at: getSecond(second), evaluation: &config.Evaluation{}})
		case 40:
			addActions(second, `"put_coverage":{"gaps":[{"reason":"no access to bravo","rules":["foreign-claim"]}]}`)
		case 47:
			addActions(second, `"put_coverage":{}`)
		case 80:
			addActions(second, putNode)
		case 83:
			previousVersion := version
			version += 5
			addActions(second, formatSnapshot(previousVersion, inventory...))
		}
		if second <= 60 || second >= 70 {
			log = append(log, newEntry(t, 0, "eu", version, `"heartbeat":{}`))
			log[len(log)-1].at = getSecond(second)
			log[len(log)-1].actions[0].Time = getSecond(second).UnixMicro()
		}
	}
	return log
}

func indexCheckedTimes(report api.Report) map[api.Rule]string {
	times := map[api.Rule]string{}
	for _, row := range report.Rules {
		times[row.Rule] = fmt.Sprint(row.CheckedSeconds, " s, ", row.ViolationCount)
	}
	return times
}

func TestReportListsWhatWasNotChecked(t *testing.T) {
	report := summarizeLog(t, buildAuditedLog(t), intervals.NewReportQuery(api.ReportQuery{Since: getSecond(-10), Until: getSecond(100)})).BuildReport()
	require.Equal(t, []api.HistoryGap{
		{Cluster: "eu", Reason: api.GapUnobserved, Since: getSecond(-10), Until: getSecond(0)},
		{Cluster: "eu", Reason: api.GapSilent, Since: getSecond(60), Until: getSecond(70)},
		{Cluster: "eu", Reason: api.GapLostWindow, From: 11, To: 15, Since: getSecond(82), Until: getSecond(83)},
	}, report.Gaps)
	require.Subset(t, indexCheckedTimes(report), map[api.Rule]string{
		api.RuleNodeOvercommit: "89 s, 2", api.RuleDeviceConflict: "89 s, 0", api.RuleQuotaExceeded: "79 s, 0", api.RuleForeignClaim: "82 s, 0", "own-bravo-limit": "10 s, 0",
	})
	require.Subset(t, report.RulePeriods, []api.RulePeriod{
		{Cluster: "eu", Rule: api.RuleForeignClaim, State: api.RuleExcepted, Since: getSecond(20), Until: getSecond(30), Reason: "migration", Subject: api.Subject{Tenant: "bravo"}},
		{Cluster: "eu", Rule: api.RuleNodeOvercommit, State: api.RuleExcepted, Since: getSecond(20), Until: getSecond(25), Reason: "bravo bursts", Subject: api.Subject{Node: "bravo-node"}},
		{Cluster: "eu", Rule: api.RuleQuotaExceeded, State: api.RuleOff, Since: getSecond(20), Until: getSecond(30)},
		{Cluster: "eu", Rule: api.RuleForeignClaim, State: api.RuleUncovered, Since: getSecond(40), Until: getSecond(47), Reason: "no access to bravo"},
	})
	require.NotContains(t, fmt.Sprint(report.RulePeriods), "another cluster")
	require.Len(t, report.Violations, 4)
	require.Equal(t, api.Violation{
		ID: "eu:5", Time: getSecond(10), Rule: api.RuleNodeOvercommit, Severity: api.SeverityCritical,
		Summary: "n1 cpu over-committed: 9500m of 8", Actor: "bravo-scheduler", Tenants: []string{"acme", "bravo"},
	}, report.Violations[2])
}

func TestReportOfATenantNamesNoOtherTenant(t *testing.T) {
	log, query := buildAuditedLog(t), api.ReportQuery{Tenant: "acme", Since: getSecond(0), Until: getSecond(100)}
	report := summarizeLog(t, log, intervals.NewReportQuery(query)).BuildReport()
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	require.NotContains(t, string(encoded), "bravo")
	require.Equal(t, []api.Violation{
		{ID: "eu:4", Time: getSecond(0), Rule: api.RuleNetworkUnprotected, Severity: api.SeverityCritical, Tenants: []string{"acme"}},
		{ID: "eu:5", Time: getSecond(10), Rule: api.RuleNodeOvercommit, Severity: api.SeverityCritical, Tenants: []string{"acme"}},
	}, report.Violations)
	require.Subset(t, indexCheckedTimes(report), map[api.Rule]string{api.RuleNodeOvercommit: "89 s, 1", api.RuleOwn: "10 s, 0"})
	require.Contains(t, report.RulePeriods, api.RulePeriod{Cluster: "eu", Rule: api.RuleNodeOvercommit, State: api.RuleExcepted, Since: getSecond(20), Until: getSecond(25)})
	require.NotContains(t, report.RulePeriods, api.RulePeriod{Cluster: "eu", Rule: api.RuleForeignClaim, State: api.RuleExcepted, Since: getSecond(20), Until: getSecond(30)})

	query.Tenant = "absent"
	require.Equal(t, api.Report{Tenant: "absent", Since: query.Since, Until: query.Until, Rules: []api.CheckedTime{}}, summarizeLog(t, log, intervals.NewReportQuery(query)).BuildReport())
}

// joinParts summarizes the time of query in parts of 1 to maxStepCount times step, whose histories pass through JSON.
func joinParts(t *testing.T, log []entry, query intervals.Query, random *rand.Rand, step time.Duration, maxStepCount int) *intervals.Summary {
	total := intervals.NewSummary(query)
	for part := query; part.Since.Before(query.Until); part.Since = part.Until {
		if part.Until = part.Since.Add(step * time.Duration(1+random.IntN(maxStepCount))); part.Until.After(query.Until) {
			part.Until = query.Until
		}
		summary := summarizeLog(t, log, part)
		encoded, err := json.Marshal(summary.Clusters)
		require.NoError(t, err)
		summary.Clusters = nil
		require.NoError(t, json.Unmarshal(encoded, &summary.Clusters))
		total.Add(summary)
	}
	return total
}

func TestJoinedPartsEqualOneReplay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	query := intervals.NewReportQuery(api.ReportQuery{Since: getSecond(1), Until: getSecond(100)})
	delayedLog := []entry{newEntry(t, 0, "eu", 1, putNamespace), newEntry(t, 0, "eu", 3, putNode), newEntry(t, 0, "eu", 2, putNode), newEntry(t, 0, "eu", 5, putNode), newEntry(t, 0, "eu", 4, putNode)}
	for index, second := range []int{0, 10, 40, 50, 52} {
		delayedLog[index].at = getSecond(second)
	}
	for _, log := range [][]entry{buildAuditedLog(t), delayedLog} {
		expected := summarizeLog(t, log, query).BuildReport()
		require.NotEmpty(t, expected.Gaps)
		for _, maxStepCount := range []int{1, 4, 10, 10, 30} {
			require.Equal(t, expected, joinParts(t, log, query, random, time.Second, maxStepCount).BuildReport())
		}
	}

	runOnSimulatedClusters(t, func(t *testing.T, log []entry, states []state, random *rand.Rand) {
		query := intervals.Query{UsageQuery: api.UsageQuery{Since: log[0].at, Until: states[len(states)-1].at}, NeedsUsage: true, NeedsViolations: true}
		whole, joined := summarizeLog(t, log, query), joinParts(t, log, query, random, time.Minute, 300)
		require.NotEmpty(t, whole.BuildReport().Violations)
		require.Equal(t, whole.BuildReport(), joined.BuildReport())
		expected, actual := whole.BuildUsage().Rows, joined.BuildUsage().Rows
		require.Len(t, actual, len(expected))
		for index := range expected {
			require.InEpsilon(t, expected[index].Hours, actual[index].Hours, 1e-12)
		}
	})
}

func TestViolationsBeyondTheLimitAreCounted(t *testing.T) {
	const violationCount = 2*api.MaxReportViolations + 10
	summary := intervals.NewSummary(intervals.NewReportQuery(api.ReportQuery{Since: getHour(0), Until: getHour(1)}))
	for index := range violationCount {
		summary.AddViolation(&intervals.Violation{Cluster: "eu", Time: startTime.UnixMicro() + int64(violationCount-index), Rule: "node-overcommit"})
	}
	report := summary.BuildReport()
	require.Equal(t, []int64{api.MaxReportViolations, violationCount - api.MaxReportViolations, violationCount, 1},
		[]int64{int64(len(report.Violations)), report.OmittedViolationCount, report.Rules[0].ViolationCount, report.Violations[0].Time.Sub(startTime).Microseconds()})
}

func TestClusterThatMovedIsUnobservedOnlyBetweenItsCells(t *testing.T) {
	newReport := func(since, until int, checkedSeconds float64) api.Report {
		return api.Report{
			Clusters: []string{"eu"}, Rules: []api.CheckedTime{{Cluster: "eu", Rule: api.RuleQuotaExceeded, CheckedSeconds: checkedSeconds}},
			Gaps: []api.HistoryGap{{Cluster: "eu", Reason: api.GapUnobserved, Since: getSecond(since), Until: getSecond(until)}},
		}
	}
	report := newReport(40, 100, 40)
	report.Add(newReport(0, 42, 58))
	require.Equal(t, newReport(40, 42, 98), report)
}
