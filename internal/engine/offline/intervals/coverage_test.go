package intervals_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// buildUncoveredLog returns a log in which a coverage gap names rule from hour 3 until hour 5, when the claim is released.
func buildUncoveredLog(t *testing.T, rule string) []entry {
	return []entry{
		newEntry(t, 1, "eu", 1, putNamespace, putNode, formatPool(40), allocate, formatBind("p"), formatBind("ended")),
		newEntry(t, 2, "eu", 7, `"unbind":{"pod":"ended"}`),
		newEntry(t, 3, "eu", 8, putNode, `"put_coverage":{"gaps":[{"reason":"no permission","rules":["`+rule+`"]}]}`, putNode),
		newEntry(t, 5, "eu", 11, `"put_coverage":{}`, `"release":{"claim":"c"}`),
		newEntry(t, 6, "eu", 13, `"unbind":{"pod":"p"}`, formatBind("later")),
	}
}

func listUncertainResources(report api.UsageReport) (resources []string) {
	for _, row := range report.Rows {
		if row.Uncertain {
			resources = append(resources, row.Resource)
		}
	}
	return resources
}

func TestUsageDuringLostCoverageIsUncertain(t *testing.T) {
	for rule, expected := range map[string][]string{
		"device-conflict": {"memory", "exclusive"}, "node-overcommit": {"cpu"}, "counter-overcommit": {"memory", "exclusive", "cpu"},
		"network-exposed": nil, "counter-overcommit/nodes": nil,
	} {
		log := buildUncoveredLog(t, rule)
		query := newPeriodQuery(getHour(1), getHour(8))
		report := removeSilences(summarizeLog(t, log, query)).BuildUsage()
		require.Equal(t, expected, listUncertainResources(report), rule)
		require.Equal(t, report.Gaps, removeSilences(joinParts(t, log, query, rand.New(rand.NewPCG(1, 2)), time.Hour, 1)).BuildUsage().Gaps, rule)
		require.Equal(t, expected, listUncertainResources(removeSilences(summarizeLog(t, log, newPeriodQuery(getHour(4), getHour(5)))).BuildUsage()), rule)
		require.Empty(t, removeSilences(summarizeLog(t, log, newPeriodQuery(getHour(1), getHour(3)))).BuildUsage().Gaps, rule)
		require.Empty(t, removeSilences(summarizeLog(t, log, newPeriodQuery(getHour(5), getHour(8)))).BuildUsage().Gaps, rule)
	}
}

func TestUsageDuringLostCoverageIsUncertainIfTheRuleIsOff(t *testing.T) {
	log := buildUncoveredLog(t, "device-conflict")
	log[1].evaluation = &config.Evaluation{Rules: map[api.Rule]config.RuleSetting{api.RuleDeviceConflict: {Mode: config.ModeOff}}}
	require.Equal(t, []api.HistoryGap{{Cluster: "eu", Reason: api.GapUncoveredClaims, Since: getHour(3), Until: getHour(5)}},
		removeSilences(summarizeLog(t, log, newPeriodQuery(getHour(1), getHour(8)))).BuildUsage().Gaps)
}

func TestHoldersDuringLostCoverageAreUncertain(t *testing.T) {
	for _, test := range []struct {
		rule           string
		query          api.HolderQuery
		expectedReason api.GapReason
		expected       map[string]bool
	}{
		{"device-conflict", api.HolderQuery{Time: getHour(4)}, api.GapUncoveredClaims, map[string]bool{"c": true, "p": false}},
		{"device-conflict", api.HolderQuery{Version: 9}, api.GapUncoveredClaims, map[string]bool{"c": true, "p": false}},
		{"device-conflict", api.HolderQuery{Time: getHour(4), HolderFilter: api.HolderFilter{Pool: "empty"}}, api.GapUncoveredClaims, map[string]bool{}},
		{"device-conflict", api.HolderQuery{Time: getHour(7)}, "", map[string]bool{"later": false}},
		{"node-overcommit", api.HolderQuery{Time: getHour(1)}, api.GapUncoveredPods, map[string]bool{"c": false, "p": true, "ended": false}},
		{"node-overcommit", api.HolderQuery{Time: getHour(7)}, "", map[string]bool{"later": false}},
		{"network-exposed", api.HolderQuery{Time: getHour(4)}, "", map[string]bool{"c": false, "p": false}},
	} {
		test.query.Cluster = "eu"
		list, err := searchHolders(t, buildUncoveredLog(t, test.rule), test.query)
		require.NoError(t, err)
		actual := map[string]bool{}
		for _, holding := range list.Holders {
			actual[holding.Pod+holding.Claim] = holding.Uncertain
		}
		require.Equal(t, test.expected, actual, "%+v", test)
		if test.expectedReason == "" {
			require.Empty(t, list.Gaps, "%+v", test)
		} else {
			require.Equal(t, []api.HistoryGap{{Cluster: "eu", Reason: test.expectedReason, Since: getHour(3), Until: getHour(5)}}, list.Gaps, "%+v", test)
		}
	}
}

func TestTimelineListsLostCoverage(t *testing.T) {
	recorder := intervals.NewTimelineRecorder(intervals.TimelineQuery{Cluster: "eu", Pool: "n1/gpu", Since: getHour(2), Time: getHour(4), Until: getHour(8)})
	require.NoError(t, replayLog(t, buildUncoveredLog(t, "device-conflict"), recorder))
	require.Equal(t, []api.HistoryGap{{Cluster: "eu", Reason: api.GapUncoveredClaims, Since: getHour(3), Until: getHour(5)}},
		recorder.GetTimeline(func(string) []api.VersionRange { return nil }).Gaps)
}
