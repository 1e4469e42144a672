package intervals_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/console"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// newEntryAtSecond is newEntry for the epoch "eu" and the time getSecond(second).
func newEntryAtSecond(t *testing.T, second, version int, bodies ...string) entry {
	return entry{at: getSecond(second), actions: newEntry(t, 0, "eu", version, bodies...).actions}
}

// summarizeSeconds returns the summary for a report from getSecond(since) until getSecond(until).
func summarizeSeconds(t *testing.T, log []entry, since, until int) *intervals.Summary {
	return summarizeLog(t, log, intervals.NewReportQuery(api.ReportQuery{Since: getSecond(since), Until: getSecond(until)}))
}

func getCheckedSeconds(summary *intervals.Summary) float64 {
	rules := summary.BuildReport().Rules
	return rules[slices.IndexFunc(rules, func(checked api.CheckedTime) bool { return checked.Rule == api.RuleNodeOvercommit })].CheckedSeconds
}

// appendHeartbeats appends one heartbeat of version for each second from since through until.
func appendHeartbeats(t *testing.T, log []entry, version, since, until int) []entry {
	for second := since; second <= until; second++ {
		log = append(log, newEntryAtSecond(t, second, version, `"heartbeat":{}`))
	}
	return log
}

func TestOpenBugReportHidesASlowBacklog(t *testing.T) {
	log := []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode), newEntryAtSecond(t, 1, 33, formatBind("waiting"))}
	require.Zero(t, getCheckedSeconds(summarizeSeconds(t, log, 1, 31)), "no predecessor arrives")
	for index := range 30 {
		log = append(log, newEntryAtSecond(t, index+2, index+3, putNode))
	}
	require.EqualValues(t, 30, getCheckedSeconds(summarizeSeconds(t, log, 1, 31)))
	t.Skip("expected failure: the 30 s in which version 33 waits read as checked")
}

func TestOpenBugHistoryIgnoresASkippedVersion(t *testing.T) {
	log := []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode, formatBind("p")), newEntryAtSecond(t, 1, 5, `"prev_version":3,`+putNode)}
	log = appendHeartbeats(t, log, 5, 2, 11)
	log = append(log, newEntryAtSecond(t, 12, 4, formatBind("skipped")), newEntryAtSecond(t, 13, 6, formatSnapshot(5, putNamespace, putNode, formatBind("p"))))
	list, err := searchHolders(t, log, api.HolderQuery{Cluster: "eu", Time: getSecond(6)})
	require.NoError(t, err)
	require.Len(t, list.Holders, 1)
	require.False(t, list.Holders[0].Uncertain)
	require.Empty(t, list.Gaps)
	require.GreaterOrEqual(t, getCheckedSeconds(summarizeSeconds(t, log, 1, 13)), 10.0)
	t.Skip("expected failure: the time in which the ledger lacked version 4 reads as certain and checked")
}

func TestOpenBugReportReadsTheEdgeOfASilenceAsChecked(t *testing.T) {
	log := []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode), newEntryAtSecond(t, 20, 3, putNode)}
	require.Zero(t, getCheckedSeconds(summarizeSeconds(t, log, 1, 19)))
	require.EqualValues(t, 4, getCheckedSeconds(summarizeSeconds(t, log, 8, 12)))
	t.Skip("expected failure: 4 s within a silence of 20 s read as checked")
}

func TestOpenBugUsageIgnoresASilence(t *testing.T) {
	log := []entry{newEntry(t, 1, "eu", 1, putNamespace, putNode, formatBind("p")), newEntry(t, 9, "eu", 4, `"unbind":{"pod":"p"}`)}
	require.Equal(t, api.GapSilent, summarizeSeconds(t, log, 3600, 10*3600).BuildReport().Gaps[0].Reason)
	usage := summarizeLog(t, log, newPeriodQuery(getHour(1), getHour(10))).BuildUsage()
	require.Len(t, usage.Rows, 1)
	require.False(t, usage.Rows[0].Uncertain)
	require.Empty(t, usage.Gaps)
	t.Skip("expected failure: usage counts a silence of 8 hours as certain")
}

func TestOpenBugNodeDatesALostWindowBeforeHeartbeats(t *testing.T) {
	log := appendHeartbeats(t, []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode)}, 2, 1, 25)
	summary := summarizeSeconds(t, log, 2, 17)
	require.EqualValues(t, 15, getCheckedSeconds(summary))
	summary.AddNextLostWindows(func(string) []api.VersionRange { return []api.VersionRange{{From: 3, To: 7}} })
	require.Zero(t, getCheckedSeconds(summary))
	t.Skip("expected failure: a lost window that begins after second 25 makes the seconds 2 to 17 unchecked")
}

func TestOpenBugHoldersView(t *testing.T) {
	// listRows returns the rows of the console for the hours 2 to 6, by pod.
	listRows := func(t *testing.T, later ...entry) map[string][]string {
		log := append([]entry{newEntry(t, 1, "eu", 1, putNamespace, putNode, formatBind("p"))}, later...)
		page := console.HolderPage{Timeline: recordTimeline(t, log, intervals.TimelineQuery{Cluster: "eu", Node: "n1", Since: getHour(2), Time: getHour(4), Until: getHour(6)})}
		rows := map[string][]string{}
		for _, row := range page.ListHolderRows()[1:] {
			rows[row[1]] = row
		}
		require.Contains(t, rows, "web/p")
		return rows
	}
	const startColumn, endColumn = 5, 6
	t.Run("holder that ends in the batch of its start", func(t *testing.T) {
		require.NotContains(t, listRows(t, newEntry(t, 3, "eu", 4, formatBind("brief"), `"unbind":{"pod":"brief"}`)), "web/brief")
		t.Skip("expected failure: the view omits the holder")
	})
	t.Run("holder that ends after the window", func(t *testing.T) {
		require.Equal(t, "-", listRows(t, newEntry(t, 3, "eu", 4, putNode), newEntry(t, 7, "eu", 5, `"unbind":{"pod":"p"}`))["web/p"][endColumn])
		t.Skip("expected failure: the holder has no end")
	})
	t.Run("holder that ends in a lost window", func(t *testing.T) {
		row := listRows(t, newEntry(t, 3, "eu", 9, formatSnapshot(3, putNamespace, putNode)))["web/p"]
		require.NotEqual(t, "-", row[endColumn])
		require.NotContains(t, row[endColumn], "uncertain")
		require.Equal(t, "version 3", row[startColumn])
		t.Skip("expected failure: the end reads as certain, and the start has no time")
	})
}
