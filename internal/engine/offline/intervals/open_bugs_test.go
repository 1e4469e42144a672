package intervals_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// formerCellRecorder omits the outcomes from movedAt until returnedAt, which are in the log of another cell.
type formerCellRecorder struct {
	*intervals.Recorder
	movedAt, returnedAt time.Time
}

func (r formerCellRecorder) ObserveOutcome(outcome *cluster.Outcome, at time.Time) error {
	if !at.Before(r.movedAt) && at.Before(r.returnedAt) {
		return nil
	}
	return r.Recorder.ObserveOutcome(outcome, at)
}

func TestOpenBugSkipInAnotherCellLeavesTheTimeAfterTheReturnUnchecked(t *testing.T) {
	// The skip lasts from second 10 until the snapshot of second 31.
	measureCheckedSeconds := func(movedAt, returnedAt int) float64 {
		recorder := formerCellRecorder{intervals.NewRecorder("eu", newSecondsQuery(35, 45), nil), getSecond(movedAt), getSecond(returnedAt)}
		require.NoError(t, replayLog(t, buildLogWithSkip(t), recorder))
		require.Empty(t, recorder.GetSummary().AddLaterSkips(func(string) []api.SourceFault {
			return []api.SourceFault{{Version: 4, Kind: api.FaultSkippedVersion}}
		}))
		return getCheckedSeconds(recorder.GetSummary())
	}
	require.EqualValues(t, 10, measureCheckedSeconds(8, 31), "the cluster returns before the snapshot")
	require.Zero(t, measureCheckedSeconds(8, 33), "the bug is fixed: remove its known issue")
	t.Skip("expected failure: the seconds 35 to 45 read as unchecked")
}

func TestOpenBugResentViolationBeyondTheListedOnesCountsTwice(t *testing.T) {
	// summarizeTimeline returns 10 s from since, with a violation by each version after fromVersion and through toVersion.
	summarizeTimeline := func(since int, fromVersion, toVersion int64) *intervals.Summary {
		summary := intervals.NewSummary(newSecondsQuery(since, since+10))
		summary.Clusters["eu"] = &intervals.ClusterHistory{
			Start: intervals.ChainEnd{Epoch: "eu", Version: fromVersion}, End: intervals.ChainEnd{Epoch: "eu", Version: toVersion},
		}
		for version := fromVersion + 1; version <= toVersion; version++ {
			summary.AddViolation(&intervals.Violation{
				Cluster: "eu", ID: action.FormatID("eu", version), Time: getSecond(since).UnixMicro() + version, Rule: string(api.RuleNodeOvercommit),
			})
		}
		return summary
	}
	// countViolations returns the count of a report in which a restored cell evaluates lastVersion again.
	countViolations := func(lastVersion int64) int64 {
		total := intervals.NewSummary(newSecondsQuery(0, 20))
		total.Add(summarizeTimeline(0, 0, lastVersion))
		total.Add(summarizeTimeline(10, lastVersion-1, lastVersion))
		rules := total.BuildReport().Rules
		return rules[slices.IndexFunc(rules, func(checked api.CheckedTime) bool { return checked.Rule == api.RuleNodeOvercommit })].ViolationCount
	}
	require.EqualValues(t, 5, countViolations(5))
	require.EqualValues(t, api.MaxReportViolations+1, countViolations(api.MaxReportViolations), "the bug is fixed: remove its known issue")
	t.Skip("expected failure: the last version counts twice")
}
