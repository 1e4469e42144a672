package cluster_test

import (
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
)

const strayVersion = 900_000_000

// publishedCluster is a testCluster with a verdict store. It is reloaded after each input.
type publishedCluster struct {
	*testCluster
	verdicts *verdict.Store
}

// newPublishedCluster returns a cluster whose chain ends at version 2.
func newPublishedCluster(t *testing.T) *publishedCluster {
	c := &publishedCluster{newTestCluster(t, cluster.Options{}), openVerdicts(t)}
	c.sendActions(newSafeActions("a", 0, 2)...)
	return c
}

func (c *publishedCluster) publishInput(input *cluster.DecodedInput) {
	for _, result := range c.runInput(input) {
		_, err := c.verdicts.Apply(&result, c.now)
		require.NoError(c.t, err)
	}
	c.reload()
}

func (c *publishedCluster) sendActions(actions ...action.Action) {
	c.publishInput(&cluster.DecodedInput{Groups: clustertest.GroupActions(actions)})
}

func (c *publishedCluster) getState() verdict.ClusterState {
	state, _ := c.verdicts.FindCluster("a")
	return state
}

// timeOutGap ends the period of the gap timer that was running in the state since.
func (c *publishedCluster) timeOutGap(since verdict.ClusterState) {
	timeout := &cluster.GapTimeout{Cluster: "a", ChainEnd: since.GetTimedEnd(), TimeoutCount: since.TimeoutCount}
	c.publishInput(&cluster.DecodedInput{Input: cluster.Input{GapTimeout: timeout}})
}

func (c *publishedCluster) requireVerdict(version int64, expected api.Outcome) {
	lines, id := readVerdictLines(c.t, c.verdicts, "a"), `"`+action.FormatID("a", version)+`"`
	require.Contains(c.t, lines, id+`,"verdict":"`+string(expected))
	require.Equal(c.t, 1, strings.Count(lines, id))
}

func (c *publishedCluster) requireWindow(from, to int64, expected api.WindowResult) {
	actual, err := c.verdicts.Window("a", from, to)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, actual, "window from %d to %d", from, to)
}

func (c *publishedCluster) requireComplete(end int64) {
	state := c.getState().ChainState
	require.Equal(c.t, cluster.ChainState{End: end, Highest: end, TimeoutCount: state.TimeoutCount}, state)
}

func TestPrevVersionBelowChainEndSkipsNoVersion(t *testing.T) {
	c := newPublishedCluster(t)
	c.sendActions(newSafeAction("a", 0, 3))
	c.requireComplete(3)
	c.sendActions(newViolation("a", 0, 500))
	c.requireWindow(4, 499, api.WindowUnchecked)
	require.True(t, c.getState().NeedsSnapshot)
	require.Equal(t, []api.SourceFault{{Version: 500, Kind: "stale-prev-version"}}, c.getState().SourceFaults)
	c.sendActions(newSnapshot("a", 500, 501))
	c.requireComplete(501)
	c.requireVerdict(500, api.OutcomeUnchecked)
	c.requireWindow(4, 499, api.WindowUnchecked)
}

func TestPartsOfTwoUploadsAreNotEvaluated(t *testing.T) {
	c := newPublishedCluster(t)
	c.sendActions(newSnapshotPart("a", 2, 10, 0, 2))
	resent := newSnapshotPart("a", 2, 10, 0, 2)
	resent.Body.(*action.Snapshot).Objects = []action.Body{&action.PutNode{Name: "node"}}
	c.sendActions(resent, newSnapshotPart("a", 2, 10, 1, 2))
	c.requireVerdict(10, api.OutcomeUnchecked)
	require.True(t, c.getState().NeedsSnapshot)
	c.sendActions(newSnapshot("a", 10, 11))
	c.requireComplete(11)
}

func TestLaterGapHasTimeoutsOfItsOwn(t *testing.T) {
	c := newPublishedCluster(t)
	c.sendActions(newViolation("a", 3, 4), newViolation("a", 5, 6))
	c.timeOutGap(c.getState())
	c.sendActions(newSafeAction("a", 2, 3))
	require.False(t, c.getState().NeedsSnapshot)
	c.timeOutGap(c.getState())
	c.sendActions(newSafeAction("a", 4, 5))
	c.requireVerdict(6, api.OutcomeViolation)
}

func TestAnnouncedActionsMayArriveReorderedAfterTimeout(t *testing.T) {
	for _, isRetired := range []bool{false, true} {
		c := newPublishedCluster(t)
		c.sendActions(newHeartbeat("a", 4))
		if isRetired {
			c.sendActions(newHeartbeat("a@2", 0))
		}
		c.timeOutGap(c.getState())
		c.sendActions(newViolation("a", 3, 4))
		if !isRetired {
			c.timeOutGap(c.getState())
		}
		c.sendActions(newSafeAction("a", 2, 3))
		c.requireVerdict(4, api.OutcomeViolation)
	}
}

func TestStrayVersionDoesNotEndChecking(t *testing.T) {
	for _, stray := range []action.Action{newSafeAction("a", strayVersion-1, strayVersion), newSafeAction("a", 0, math.MaxInt64), newHeartbeat("a", strayVersion)} {
		for _, actionsPerTimeout := range []int{0, 3} {
			c, end := newPublishedCluster(t), int64(2)
			c.sendActions(stray, newHeartbeat("a", end))
			for range 2 {
				since := c.getState()
				for range actionsPerTimeout {
					end++
					c.sendActions(newSafeAction("a", end-1, end), newHeartbeat("a", end))
				}
				c.timeOutGap(since)
			}
			require.True(t, c.getState().NeedsSnapshot)
			c.sendActions(newViolation("a", end, end+1), newSnapshot("a", end+1, end+2))
			if !stray.IsHeartbeat() {
				c.sendActions(stray)
				c.requireVerdict(stray.Version, api.OutcomeUnchecked)
			}
			c.requireVerdict(end+1, api.OutcomeViolation)
			c.requireWindow(end+2, end+2, api.WindowClear)
			c.requireComplete(end + 2)
		}
	}
}

func TestVerdictOfStrayActionExpiresNoLaterVerdict(t *testing.T) {
	c := newPublishedCluster(t)
	c.verdicts.SetRetention(config.Retention{VerdictAge: config.Duration(time.Hour)})
	c.sendActions(newSafeAction("a", strayVersion-1, strayVersion), newHeartbeat("a", 2))
	for range 6 {
		c.now = c.now.Add(time.Hour)
		c.timeOutGap(c.getState())
	}
	c.sendActions(newSafeAction("a", 2, 3))
	c.requireWindow(2, 2, api.WindowUnchecked)
	c.requireWindow(3, 3, api.WindowClear)
}

func TestRequestedSnapshotReplacesWaitingActionOfItsVersion(t *testing.T) {
	c := newPublishedCluster(t)
	c.sendActions(newSafeActions("a", 3, 2)...)
	c.timeOutGap(c.getState())
	c.sendActions(newSnapshot("a", 2, 5))
	c.requireComplete(5)
	c.requireVerdict(4, api.OutcomeUnchecked)
	c.requireVerdict(5, api.OutcomeUnchecked)
}

func TestEntryTimesOutOfOrderDoNotExpireDigests(t *testing.T) {
	c := newTestCluster(t, cluster.Options{MinDigestCount: -1})
	c.applyActions(newSafeAction("a", 0, 1))
	for index := range 2000 {
		c.now = startTime.Add(time.Duration(index%2) * 10 * time.Second)
		c.applyActions(newHeartbeat("a", 1))
	}
	require.NotEmpty(t, c.applyActions(newViolation("a", 0, 1))[0].Faults)
}

func TestNewestDigestsOutlastTheirAge(t *testing.T) {
	c := newTestCluster(t, cluster.Options{MinDigestCount: 10})
	for first := int64(0); first < 20; first += 10 {
		c.applyActions(newSafeActions("a", first, 10)...)
		for range 1000 {
			c.now = c.now.Add(10 * time.Second)
			c.applyActions(newHeartbeat("a", first+10))
		}
	}
	outcome := c.applyActions(newViolation("a", 9, 10), newViolation("a", 10, 11))[0]
	require.Equal(t, []int64{10}, outcome.Unmatched)
	require.Equal(t, []api.SourceFault{{Version: 11, Kind: api.FaultConflictingDuplicate}}, outcome.Faults)
}

func TestWindowUnderLostCoverageIsUnchecked(t *testing.T) {
	c := &publishedCluster{newTestCluster(t, cluster.Options{}), openVerdicts(t)}
	always := action.CoverageGap{Reason: "no audit stream", Rules: []string{string(api.RuleCrossTenantWrite)}}
	lost := action.CoverageGap{Reason: "no permission", Rules: []string{string(api.RuleNetworkExposed)}}
	c.sendActions(
		newAction("a", 1, &action.Snapshot{Parts: 1, Coverage: []action.CoverageGap{always}}), newSafeAction("a", 1, 2),
		newAction("a", 3, &action.PutCoverage{Gaps: []action.CoverageGap{always, lost}}), newSafeAction("a", 3, 9),
		newAction("a", 10, &action.Transaction{Parts: 1, Changes: []action.Body{&action.PutCoverage{Gaps: []action.CoverageGap{always}}}}),
		newAction("a", 11, &action.Snapshot{Parts: 1, Coverage: []action.CoverageGap{always, lost}}), newSafeAction("a", 11, 12),
	)
	c.applyConfigure(cluster.Configure{Evaluation: &config.Evaluation{Rules: map[api.Rule]config.RuleSetting{api.RuleNetworkExposed: {Mode: config.ModeOff}}}})
	c.sendActions(newSafeAction("a", 12, 13))
	for version, expected := range map[int64]api.WindowResult{2: api.WindowClear, 5: api.WindowUnchecked, 10: api.WindowClear, 12: api.WindowUnchecked, 13: api.WindowClear} {
		c.requireWindow(version, version, expected)
	}
}

func TestDistantActionWithoutHeartbeatsDoesNotEndChecking(t *testing.T) {
	c := newPublishedCluster(t)
	c.sendActions(newSafeAction("a", strayVersion-1, strayVersion))
	c.timeOutGap(c.getState())
	c.timeOutGap(c.getState())
	c.requireVerdict(strayVersion, api.OutcomeUnchecked)
	require.True(t, c.getState().NeedsSnapshot)
	c.sendActions(newSnapshot("a", 2, 3))
	c.requireComplete(3)
}

// A stray action and the first one after a real loss are the same input. The cell calls nothing checked until the source's next action decides.
func TestNextActionDecidesWhetherALoneActionWasStray(t *testing.T) {
	for name, test := range map[string]struct {
		next        action.Action
		lostWindows []api.VersionRange
	}{
		"stray":                   {newSafeAction("a", 2, 3), nil},
		"real loss and snapshot":  {newSnapshot("a", 1000, 1001), []api.VersionRange{{From: 3, To: 1000}}},
		"real loss and an action": {newSafeAction("a", 1000, 1001), []api.VersionRange{{From: 3, To: 1001}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPublishedCluster(t)
			for _, sent := range []action.Action{newSafeAction("a", 999, 1000), test.next} {
				c.requireWindow(3, 3, api.WindowUnchecked)
				c.sendActions(sent)
				c.timeOutGap(c.getState())
				c.timeOutGap(c.getState())
				c.requireVerdict(1000, api.OutcomeUnchecked)
				require.Equal(t, !sent.IsSnapshot(), c.getState().NeedsSnapshot)
			}
			require.Equal(t, test.lostWindows, c.getState().LostWindows)
			if test.lostWindows == nil {
				c.requireVerdict(3, api.OutcomeSafe)
			} else {
				c.requireWindow(3, 3, api.WindowUnchecked)
			}
		})
	}
}

func TestNextActionDecidesWhetherSeveralActionsWereStray(t *testing.T) {
	for name, test := range map[string]struct {
		next        action.Action
		expected    api.Outcome
		lostWindows []api.VersionRange
	}{
		"stray":     {newViolation("a", 2, 3), api.OutcomeViolation, nil},
		"real loss": {newSafeAction("a", 1004, 1005), api.OutcomeUnchecked, []api.VersionRange{{From: 3, To: 1005}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPublishedCluster(t)
			c.sendActions(newSafeActions("a", 999, 5)...)
			c.timeOutGap(c.getState())
			c.timeOutGap(c.getState())
			c.requireVerdict(1004, api.OutcomeUnchecked)
			c.requireWindow(3, 3, api.WindowUnchecked)
			c.sendActions(test.next)
			c.timeOutGap(c.getState())
			c.timeOutGap(c.getState())
			c.requireVerdict(test.next.Version, test.expected)
			require.Equal(t, test.lostWindows, c.getState().LostWindows)
		})
	}
}

func TestSourceThatContinuesBehindAGapGetsALostWindow(t *testing.T) {
	c := newPublishedCluster(t)
	c.sendActions(newSafeActions("a", 999, 5)...)
	c.timeOutGap(c.getState())
	c.sendActions(newSafeAction("a", 1004, 1005))
	c.timeOutGap(c.getState())
	require.Equal(t, []api.VersionRange{{From: 3, To: 1004}}, c.getState().LostWindows)
}

func TestManyWaitingSnapshotsDrainInLinearMemory(t *testing.T) {
	measureAllocatedBytes := func(snapshotCount int64) uint64 {
		var snapshots []action.Action
		for version := range snapshotCount {
			snapshots = append(snapshots, newSnapshot("a", version, version+1))
		}
		c := newTestCluster(t, cluster.Options{})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.applyActions(snapshots...)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	require.Less(t, measureAllocatedBytes(3000), 25*measureAllocatedBytes(300))
}

func TestEntryTimesOutOfOrderDoNotExpireVerdicts(t *testing.T) {
	c := newPublishedCluster(t)
	c.verdicts.SetRetention(config.Retention{VerdictAge: config.Duration(time.Minute)})
	for index := range 100 {
		c.now = startTime.Add(time.Duration(index%2) * 10 * time.Second)
		c.sendActions(newHeartbeat("a", 2))
	}
	c.requireWindow(1, 2, api.WindowClear)
}

func TestSnapshotAfterRetractionAppliesWhateverItsPrevVersion(t *testing.T) {
	c := newPublishedCluster(t)
	c.sendActions(newSafeAction("a", strayVersion-1, strayVersion))
	c.timeOutGap(c.getState())
	c.timeOutGap(c.getState())
	c.sendActions(newSnapshot("a", strayVersion, strayVersion+1))
	c.requireComplete(strayVersion + 1)
}

func TestRetractedSnapshotDoesNotApply(t *testing.T) {
	c := newPublishedCluster(t)
	c.sendActions(newSnapshot("a", strayVersion-1, strayVersion), newHeartbeat("a", 2))
	c.timeOutGap(c.getState())
	c.timeOutGap(c.getState())
	c.sendActions(newViolation("a", 2, 3))
	c.requireVerdict(strayVersion, api.OutcomeUnchecked)
	c.requireVerdict(3, api.OutcomeViolation)
}

func TestLostCoverageOutlastsModeOffAndNewEpoch(t *testing.T) {
	c := newPublishedCluster(t)
	gaps := []action.CoverageGap{{Reason: "no permission", Rules: []string{string(api.RuleNetworkExposed)}}}
	c.applyConfigure(cluster.Configure{Evaluation: &config.Evaluation{Rules: map[api.Rule]config.RuleSetting{api.RuleNetworkExposed: {Mode: config.ModeOff}}}})
	c.sendActions(newAction("a", 3, &action.PutCoverage{Gaps: gaps}))
	c.applyConfigure(cluster.Configure{})
	c.sendActions(newSafeAction("a", 3, 4), newAction("a@2", 1, &action.Snapshot{Parts: 1, Coverage: gaps}))
	c.requireWindow(4, 4, api.WindowUnchecked)
	actual, err := c.verdicts.Window("a@2", 1, 1)
	require.NoError(t, err)
	require.Equal(t, api.WindowUnchecked, actual)
}
