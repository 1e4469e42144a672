package intervals_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

func TestDelayAtTheEndOfAnIndexReadsAsInAReplay(t *testing.T) {
	// Version 4 is missing from second 8 on, and the index ends at second 10.
	for arrivalSecond, expectedSeconds := range map[int]float64{12: 9, 14: 7, 30: 7} {
		log := appendHeartbeats(t, []entry{newEntryAtSecond(t, 0, 1, putNamespace, putNode, formatBind("p"))}, 3, 1, 7)
		log = appendHeartbeats(t, append(log, newEntryAtSecond(t, 8, 5, putNode)), 5, 9, arrivalSecond-1)
		log = appendHeartbeats(t, append(log, newEntryAtSecond(t, arrivalSecond, 4, putNode)), 5, arrivalSecond+1, 40)
		require.Equal(t, expectedSeconds, getCheckedSeconds(summarizeSeconds(t, log, 1, 10)))

		indexed := summarizeLog(t, log, newSecondsQuery(1, 10))
		laterQuery, isNeeded := indexed.NewDelayQuery()
		require.True(t, isNeeded)
		indexed.AddLaterDelays(summarizeLog(t, log, laterQuery))
		require.Equal(t, expectedSeconds, getCheckedSeconds(indexed), arrivalSecond)
	}
}

func TestSkippedVersionOfAnIndexIsNotDatedBeforeItsEpoch(t *testing.T) {
	total := intervals.NewSummary(newSecondsQuery(0, 30))
	for index, epoch := range []string{"eu", "eu@2", "eu@2"} {
		period := intervals.NewSummary(newSecondsQuery(10*index, 10*index+10))
		period.Clusters["eu"] = &intervals.ClusterHistory{End: intervals.ChainEnd{Epoch: epoch, Version: 5, EvaluatedAt: getSecond(10*index + 9)}}
		if index == 2 {
			period.Clusters["eu"].Skips = []api.HistoryGap{{Cluster: epoch, Reason: api.GapNeedsSnapshot, From: 4, To: 4, Until: getSecond(25)}}
		}
		total.Add(period)
	}
	require.Equal(t, getSecond(10), total.BuildUsage().Gaps[0].Since)
}
