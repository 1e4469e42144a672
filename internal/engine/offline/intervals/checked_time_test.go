package intervals_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// newEntryAtSecond is newEntry for the epoch "eu" and the time getSecond(second).
func newEntryAtSecond(t *testing.T, second, version int, bodies ...string) entry {
	return entry{at: getSecond(second), actions: newEntry(t, 0, "eu", version, bodies...).actions}
}

func newSecondsQuery(since, until int) intervals.Query {
	return intervals.NewReportQuery(api.ReportQuery{Since: getSecond(since), Until: getSecond(until)})
}

// summarizeSeconds returns a node's summary for a report from getSecond(since) until getSecond(until).
func summarizeSeconds(t *testing.T, log []entry, since, until int, lostWindows ...api.VersionRange) *intervals.Summary {
	recorder, replayedUntil := intervals.NewRecorder("eu", newSecondsQuery(since, until), nil), getSecond(until).Add(intervals.LookAheadTime)
	require.NoError(t, replayLog(t, slices.DeleteFunc(slices.Clone(log), func(next entry) bool { return next.at.After(replayedUntil) }), recorder))
	recorder.GetSummary().AddNextLostWindows(replayedUntil, func(string) []api.VersionRange { return lostWindows })
	return recorder.GetSummary()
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

func TestSlowBacklogIsNotChecked(t *testing.T) {
	log := []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode), newEntryAtSecond(t, 1, 33, formatBind("waiting"))}
	for index := range 30 {
		log = append(log, newEntryAtSecond(t, index+2, index+3, putNode))
	}
	require.Equal(t, []api.HistoryGap{{Cluster: "eu", Reason: api.GapDelayed, From: 3, To: 33, Since: getSecond(1), Until: getSecond(31)}},
		summarizeSeconds(t, log, 1, 31).BuildReport().Gaps)
	require.Zero(t, getCheckedSeconds(summarizeSeconds(t, log, 1, 3)))
}

func TestVersionThatWaitsBehindAnAdvancingChainIsUncertain(t *testing.T) {
	log := []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode, formatBind("p")), newEntryAtSecond(t, 1, 9, putNode), newEntryAtSecond(t, 2, 4, putNode)}
	for version, expected := range map[int64]bool{4: false, 5: true, 9: true} {
		list, err := searchHolders(t, log, api.HolderQuery{Cluster: "eu", Version: version})
		require.NoError(t, err)
		require.Equal(t, expected, list.Holders[0].Uncertain, version)
	}
}

// A second is checked unless an action waits in it for 5 s or more in all. That holds for any window, and any split of it.
func TestCheckedTimeMatchesTheWaitsOfRandomDeliveries(t *testing.T) {
	const actionCount = 60
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		log, isUnchecked, evaluatedAt := []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode)}, map[int]bool{}, 0
		for second := 1; second <= actionCount+20; second++ {
			arrivedAt := second
			if second <= actionCount && random.IntN(4) == 0 {
				arrivedAt += random.IntN(1 + int(seed)%10)
			}
			log, evaluatedAt = append(log, newEntryAtSecond(t, arrivedAt, second+2, putNode)), max(evaluatedAt, arrivedAt)
			for waiting := arrivedAt; waiting < evaluatedAt && evaluatedAt-arrivedAt >= 5; waiting++ {
				isUnchecked[waiting] = true
			}
		}
		slices.SortStableFunc(log, func(a, b entry) int { return a.at.Compare(b.at) })
		since := 1 + random.IntN(actionCount/2)
		boundary := since + 1 + random.IntN(actionCount/4)
		until := boundary + 1 + random.IntN(actionCount/4)
		joined := intervals.NewSummary(newSecondsQuery(since, until))
		joined.Add(summarizeLog(t, log, newSecondsQuery(since, boundary)))
		joined.Add(summarizeSeconds(t, log, boundary, until))
		for _, summary := range []*intervals.Summary{summarizeSeconds(t, log, since, until), joined} {
			gaps := summary.BuildReport().Gaps
			for second := since; second < until; second++ {
				isInGap := func(reason api.GapReason) bool {
					return slices.ContainsFunc(gaps, func(gap api.HistoryGap) bool {
						return gap.Reason == reason && !gap.Since.After(getSecond(second)) && (gap.Until.IsZero() || gap.Until.After(getSecond(second)))
					})
				}
				require.Equal(t, isUnchecked[second], isInGap(api.GapDelayed), "seed %d, second %d of %d to %d, gaps %v", seed, second, since, until, gaps)
			}
		}
	}
}

// buildLogWithSkip returns a log whose ledger lacks version 4 from second 10, which arrives at second 30.
func buildLogWithSkip(t *testing.T) []entry {
	log := appendHeartbeats(t, []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode, formatBind("p"))}, 3, 1, 9)
	log = appendHeartbeats(t, append(log, newEntryAtSecond(t, 10, 5, `"prev_version":3,`+putNode)), 5, 11, 29)
	log = append(log, newEntryAtSecond(t, 30, 4, formatBind("skipped")), newEntryAtSecond(t, 31, 6, formatSnapshot(5, putNamespace, putNode, formatBind("p"))))
	return appendHeartbeats(t, log, 6, 32, 50)
}

func TestSkippedVersionIsNotCheckedUntilASnapshot(t *testing.T) {
	log := buildLogWithSkip(t)
	for second, expected := range map[int]bool{5: false, 15: true, 35: false} {
		list, err := searchHolders(t, log, api.HolderQuery{Cluster: "eu", Time: getSecond(second)})
		require.NoError(t, err)
		require.Equal(t, expected, list.Holders[0].Uncertain, second)
	}
	require.EqualValues(t, 8+9, getCheckedSeconds(summarizeSeconds(t, log, 1, 40)))
	require.True(t, summarizeLog(t, log, newPeriodQuery(getSecond(12), getSecond(30))).BuildUsage().Rows[0].Uncertain)

	earlier := summarizeSeconds(t, log, 1, 20)
	require.Empty(t, earlier.AddLaterSkips(func(string) []api.SourceFault { return []api.SourceFault{{Version: 4, Kind: api.FaultSkippedVersion}} }))
	require.EqualValues(t, 8, getCheckedSeconds(earlier))
}

func TestSkippedVersionOfAnEarlierIndexIsDatedByItsPeriod(t *testing.T) {
	total := intervals.NewSummary(newSecondsQuery(0, 30))
	for index, version := range []int64{3, 5, 5} {
		period := intervals.NewSummary(newSecondsQuery(10*index, 10*index+10))
		period.Clusters["eu"] = &intervals.ClusterHistory{End: intervals.ChainEnd{Epoch: "eu", Version: version, EvaluatedAt: getSecond(10*index + 9)}}
		if index == 2 {
			period.Clusters["eu"].Skips = []api.HistoryGap{{Cluster: "eu", Reason: api.GapNeedsSnapshot, From: 4, To: 4, Until: getSecond(25)}}
		}
		total.Add(period)
	}
	require.Equal(t, []api.HistoryGap{{Cluster: "eu", Reason: api.GapNeedsSnapshot, From: 4, To: 4, Since: getSecond(9), Until: getSecond(25)}}, total.BuildUsage().Gaps)
}

func TestEdgeOfASilenceIsNotChecked(t *testing.T) {
	log := appendHeartbeats(t, []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode)}, 2, 1, 10)
	log = appendHeartbeats(t, appendHeartbeats(t, append(log, newEntryAtSecond(t, 30, 3, putNode)), 3, 31, 40), 3, 44, 60)
	for window, expected := range map[[2]int]float64{{18, 22}: 0, {8, 12}: 2, {28, 33}: 3, {39, 42}: 3, {42, 46}: 4} {
		require.Equal(t, expected, getCheckedSeconds(summarizeSeconds(t, log, window[0], window[1])), window)

		archived := summarizeLog(t, log, newSecondsQuery(window[0], window[1]))
		continuation := archived.NewContinuation()
		continuation.AddSummary(summarizeLog(t, log, newSecondsQuery(window[1], 60)), false)
		archived.AddLaterSilences(continuation.SilentUntil)
		require.Equal(t, expected, getCheckedSeconds(archived), window)
	}
}

func TestSilenceMakesUsageUncertain(t *testing.T) {
	log := []entry{newEntry(t, 1, "eu", 1, putNamespace, putNode, formatBind("p")), newEntry(t, 9, "eu", 4, `"unbind":{"pod":"p"}`)}
	usage := summarizeLog(t, log, newPeriodQuery(getHour(1), getHour(9).Add(time.Second))).BuildUsage()
	require.True(t, usage.Rows[0].Uncertain)
	require.Equal(t, []api.HistoryGap{{Cluster: "eu", Reason: api.GapSilent, Since: getHour(1), Until: getHour(9)}}, usage.Gaps)
}

func TestLostWindowStartsAfterTheLastHeartbeat(t *testing.T) {
	log := appendHeartbeats(t, []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode)}, 2, 1, 25)
	lost := api.VersionRange{From: 3, To: 7}
	require.EqualValues(t, 15, getCheckedSeconds(summarizeSeconds(t, log, 2, 17, lost)))
	require.EqualValues(t, 23, getCheckedSeconds(summarizeSeconds(t, log, 2, 27, lost)))
	log = appendHeartbeats(t, append(log, newEntryAtSecond(t, 28, 8, formatSnapshot(2, putNamespace, putNode))), 8, 29, 30)
	require.EqualValues(t, 23+1, getCheckedSeconds(summarizeSeconds(t, log, 2, 29, lost)))
}

func TestOpenBugArchiveIgnoresAVersionThatIsFoundSkippedLater(t *testing.T) {
	require.EqualValues(t, 19, getCheckedSeconds(summarizeLog(t, buildLogWithSkip(t), newSecondsQuery(1, 20))), "the bug is fixed: remove its known issue")
	t.Skip("expected failure: the seconds 10 to 20 read as checked")
}
