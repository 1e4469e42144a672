package cluster_test

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func TestHeartbeatBeyondChainOpensGap(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	outcome := c.applyActions(newSafeAction("a", 0, 1), newHeartbeat("a", 5))[0]
	require.Equal(t, []int64{1}, outcome.Evaluated)
	require.True(t, outcome.Heartbeat)
	require.Equal(t, cluster.ChainState{End: 1, Highest: 5, Gap: true}, outcome.State)
	require.Empty(t, c.applyTimeout("a", 0, 0))
	require.Empty(t, c.applyTimeout("a", 1, 1))
	require.Empty(t, c.applyTimeout("a@2", 0, 0))
	require.Equal(t, cluster.ChainState{End: 1, Highest: 5, Gap: true, TimeoutCount: 1, NeedsSnapshot: true}, c.applyTimeout("a", 1, 0)[0].State)
	require.Empty(t, c.applyTimeout("a", 1, 0))
}

func TestPositionNamesAnIndexOnlyOnceItsStepsAreDone(t *testing.T) {
	c := newTestCluster(t, cluster.Options{StepActionCount: 256})
	results := c.runInput(&cluster.DecodedInput{Groups: clustertest.GroupActions(newSafeActions("a", 0, 600))})
	require.Len(t, results, 3)
	for index, expected := range []struct{ evaluatedCount, index int }{{256, 0}, {256, 0}, {88, 1}} {
		require.Len(t, results[index].Outcome.Epochs[0].Evaluated, expected.evaluatedCount)
		require.EqualValues(t, expected.index, results[index].To.Index)
		require.EqualValues(t, index+1, results[index].To.Step)
	}
	c.AddInput(1, &cluster.DecodedInput{})
	require.False(t, c.HasWork(), "an index is added once")
}

func TestLargeStepWaitsForItsOwnCall(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.AddInput(1, &cluster.DecodedInput{Groups: clustertest.GroupActions([]action.Action{newSafeAction("a", 0, 1), newSnapshotPart("a", 1, 2, 0, 1)})})
	require.False(t, c.IsNextStepLarge())
	results, err := c.RunSteps(math.MaxInt)
	require.NoError(t, err)
	require.Len(t, results, 1)
	require.True(t, c.IsNextStepLarge())
}

func TestConfigurationSurvivesReloadAndHighestRevisionWins(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.applyActions(newSafeAction("a", 0, 1))
	rules := map[api.Rule]config.RuleSetting{api.RuleUnknownDevice: {Mode: config.ModeOff}}
	require.True(t, c.applyConfigure(cluster.Configure{Evaluation: &config.Evaluation{Rules: rules, RetiredClusters: []string{"a"}}})[0].State.Retired)
	c.reload()
	require.Empty(t, c.apply(cluster.Input{Configure: &cluster.Configure{Revision: 1}}).Epochs)
	outcome := c.applyActions(newViolation("a", 1, 2))[0]
	require.Empty(t, outcome.Alerts)
	require.True(t, outcome.State.Retired)
	require.False(t, c.applyConfigure(cluster.Configure{})[0].State.Retired)
	require.Len(t, c.applyActions(newViolation("a", 2, 3))[0].Alerts, 1)
}

func TestUnknownFeatureVersionIsRefused(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.AddInput(1, &cluster.DecodedInput{Input: cluster.Input{Configure: &cluster.Configure{Revision: 1, FeatureVersion: cluster.MaxFeatureVersion + 1}}})
	_, err := c.RunSteps(0)
	require.ErrorIs(t, err, codec.ErrUnsupportedFormat)
}

func newException(expires time.Time) cluster.Configure {
	return cluster.Configure{Evaluation: &config.Evaluation{Exceptions: []config.Exception{{Rule: api.RuleUnknownDevice, Reason: "test", Expires: expires}}}}
}

func TestExpiredExceptionStaysExpiredWhenClockStepsBack(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.applyConfigure(newException(startTime.Add(time.Hour)))
	require.Empty(t, c.applyActions(newViolation("a", 0, 1))[0].Alerts)
	c.now = startTime.Add(time.Hour)
	c.applyActions(newHeartbeat("a", 1))
	c.reload()
	c.now = startTime.Add(-time.Hour)
	require.Len(t, c.applyActions(newViolation("a", 1, 2))[0].Alerts, 1)
}

func TestNewConfigurationRepairsClockThatJumpedAhead(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.now = startTime.AddDate(70, 0, 0)
	c.applyActions(newSafeAction("a", 0, 1))
	c.now = startTime
	c.applyConfigure(newException(startTime.Add(time.Hour)))
	require.Empty(t, c.applyActions(newViolation("a", 1, 2))[0].Alerts)
}

func TestConflictingDuplicateIsNoticedForAnHourDespiteClockJumps(t *testing.T) {
	c := newTestCluster(t, cluster.Options{MinDigestCount: -1})
	advanceTime := func(step time.Duration, count int) {
		for range count {
			c.now = c.now.Add(step)
			c.applyActions(newHeartbeat("a", 0))
		}
	}
	advanceTime(time.Second, 289)
	c.applyActions(newSafeActions("a", 0, 2000)...)
	for range 20 {
		advanceTime(1000*time.Hour, 1)
		advanceTime(-1000*time.Hour, 1)
	}
	advanceTime(time.Second, 3600)
	require.Equal(t, []api.SourceFault{{Version: 1, Kind: api.FaultConflictingDuplicate}}, c.applyActions(newViolation("a", 0, 1))[0].Faults)
	advanceTime(time.Second, 900)
	outcome := c.applyActions(newViolation("a", 0, 1))[0]
	require.Equal(t, cluster.EpochOutcome{Cluster: "a", Unmatched: []int64{1}, State: outcome.State}, outcome)
	require.NotEmpty(t, c.listKeys(), "an earlier file may need the digests")
	require.NoError(t, freezeCluster(t, c.Cluster).ReleaseBlocks())
	require.Empty(t, c.listKeys())
}

func TestLedgerPanicLeavesActionsUncheckedUntilSnapshot(t *testing.T) {
	c := newTestCluster(t, cluster.Options{ApplyWork: func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
		if work.ListVersions()[0] == 1 {
			panic("injected")
		}
		return work.ApplyTo(target)
	}})
	failed := cluster.ChainState{End: 1, Highest: 1, NeedsSnapshot: true, Failed: true}
	require.Equal(t, []cluster.EpochOutcome{{Cluster: "a", Unchecked: []int64{1}, State: failed}}, c.applyActions(newSafeAction("a", 0, 1)))
	require.ErrorIs(t, c.ReadLedger(nil), cluster.ErrNoLedger)

	c.reload()
	outcome := c.applyActions(newSafeAction("a", 0, 1), newSafeAction("a", 1, 2), newSnapshotPart("a", 2, 3, 0, 1), newViolation("a", 3, 4))[0]
	require.Equal(t, []int64{2}, outcome.Unchecked)
	require.Equal(t, []int64{3, 4}, outcome.Evaluated)
	require.EqualValues(t, 3, outcome.LedgerRestartVersion)
	require.Equal(t, cluster.ChainState{End: 4, Highest: 4}, outcome.State)
}

// invalidBody makes the chain panic.
type invalidBody struct{}

func (invalidBody) Kind() action.Kind { return action.KindBind }

func TestChainPanicHandsEveryActionOfOneEpochToVerdictStore(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.applyActions(newSafeAction("a", 0, 1), newSafeAction("a", 4, 5))
	c.reload()
	invalid := newAction("a", 3, invalidBody{})
	failed := cluster.ChainState{End: 1, Highest: 5, NeedsSnapshot: true, Failed: true}
	expected := []cluster.EpochOutcome{{Cluster: "a", Unmatched: []int64{2, 3, 5}, Documents: cluster.Documents{LostWindows: []api.VersionRange{{From: 2, To: 5}}}, State: failed}}
	require.Equal(t, expected, c.applyActions(newSafeAction("a", 1, 2), invalid, invalid))
	c.reload()
	require.Empty(t, c.listKeys())
	require.Equal(t, []int64{4}, c.applyActions(newSafeAction("a", 3, 4))[0].Unmatched)
	require.Equal(t, []int64{1}, c.applyActions(newSafeAction("a@2", 0, 1))[1].Evaluated)
}

func newLargePool(version int64) action.Action {
	pool := &action.PutPool{Name: "pool"}
	for index := range 1000 {
		pool.Devices = append(pool.Devices, action.Device{Name: fmt.Sprintf("%0500d", index)})
	}
	return newAction("a", version, pool)
}

func TestLargeActionsBehindGapLeaveMemoryAndDrainInSmallSteps(t *testing.T) {
	const poolCount = 40
	c := newTestCluster(t, cluster.Options{})
	var waiting []weak.Pointer[action.Action]
	for version := range int64(poolCount) {
		input, err := clustertest.NewInput(startTime, newLargePool(version+2)).Decode()
		require.NoError(t, err)
		waiting = append(waiting, weak.Make(input.GetFirstAction()))
		c.runInput(input)
		require.Less(t, c.MeasurePinnedBytes(), 5<<20)
	}
	runtime.GC()
	runtime.GC() // A sync.Pool keeps its contents for one collection.
	for index, pointer := range waiting[:poolCount-10] {
		if allocated := pointer.Value(); allocated != nil {
			require.NotEqualValues(t, index+2, allocated.Version, "action %d is still allocated, and its memory was not reused", index)
		}
	}
	require.Equal(t, poolCount*ledger.EstimateGrowth(new(newLargePool(2))), c.MeasureWaiting().QueuedBytes)
	results := c.runInput(&cluster.DecodedInput{Groups: clustertest.GroupActions([]action.Action{newSafeAction("a", 0, 1)})})
	for _, result := range results {
		for _, outcome := range result.Outcome.Epochs {
			require.LessOrEqual(t, len(outcome.Evaluated), 4)
		}
	}
	require.Zero(t, c.MeasureWaiting())
	require.EqualValues(t, poolCount+1, freezeCluster(t, c.Cluster).ChainEnds["a"])
}

func TestDigestCoversVerdictsButNotWording(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	result := c.runInput(&cluster.DecodedInput{Groups: clustertest.GroupActions([]action.Action{newViolation("a", 0, 1)})})[0]
	alert := &result.Outcome.Epochs[0].Alerts[0]
	alert.Summary, alert.Evidence[0].Summary, alert.Evidence[0].Change = "other", "other", "other"
	result.Outcome.State.LedgerBytes++
	require.Equal(t, result.To.Digest, cluster.ComputeDigest(&result))
	alert.Rules = []api.Rule{api.RuleNodeOvercommit}
	require.NotEqual(t, result.To.Digest, cluster.ComputeDigest(&result))
}

func TestTruncatedOrDamagedFileIsRefused(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.applyActions(newViolation("a", 0, 1))
	file := writeFile(t, freezeCluster(t, c.Cluster))
	header, err := cluster.ReadHeader(bytes.NewReader(file))
	require.NoError(t, err)
	require.Equal(t, cluster.Header{Name: "a", Position: c.Position(), AddedIndex: 1, ChainEnds: map[string]int64{"a": 1}}, header)
	for length := range len(file) {
		_, err := cluster.Load(bytes.NewReader(file[:length]), c.options)
		require.Error(t, err, "length %d", length)
	}
	file[len(file)/2] ^= 1
	_, err = cluster.Load(bytes.NewReader(file), c.options)
	require.Error(t, err)
}

func FuzzDecodeResult(f *testing.F) {
	c := newTestCluster(f, cluster.Options{})
	f.Add(c.runInput(&cluster.DecodedInput{Groups: clustertest.GroupActions([]action.Action{newViolation("a@2", 0, 7), newHeartbeat("a", 9)})})[0].Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := cluster.DecodeResult(data)
		if err != nil {
			return
		}
		canonical := result.Encode()
		result, err = cluster.DecodeResult(canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, result.Encode())
	})
}

func TestClockIgnoresConfigurationBeforeFirstAction(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.now = startTime.Add(2 * time.Hour)
	c.applyConfigure(newException(startTime.Add(time.Hour)))
	c.now = startTime
	require.Empty(t, c.applyActions(newViolation("a", 0, 1))[0].Alerts, "as in a cluster that this action creates")
}
