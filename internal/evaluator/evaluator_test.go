package evaluator

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/ledger"
	"github.com/to-harbor/plimsoll/internal/sequence/sequencetest"
)

var (
	newSafeAction   = sequencetest.NewSafeAction
	newViolation    = sequencetest.NewViolation
	newSnapshotPart = sequencetest.NewSnapshotPart
	newHeartbeat    = sequencetest.NewHeartbeat
)

type testEvaluator struct {
	*Evaluator
	t   require.TestingT
	now time.Time
}

func newTestEvaluator(t require.TestingT, options Options) *testEvaluator {
	options.Storage.FS, options.Logger = vfs.NewMem(), slog.New(slog.DiscardHandler)
	e, err := Open("", options)
	require.NoError(t, err)
	return &testEvaluator{e, t, time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)}
}

func (e *testEvaluator) applyNext(cut Cut) *Result {
	cut.Number, cut.Time = e.CutNumber()+1, e.now
	result, err := e.Apply(cut)
	require.NoError(e.t, err)
	return result
}

func (e *testEvaluator) applyActions(actions ...action.Action) []ClusterResult {
	return e.applyNext(Cut{Batches: [][]action.Action{actions}}).Clusters
}

func (e *testEvaluator) freezeState() *kv.Checkpoint {
	checkpoint, err := e.Freeze()
	require.NoError(e.t, err)
	return checkpoint
}

func (e *testEvaluator) restoreFrom(checkpoint *kv.Checkpoint) {
	require.NoError(e.t, e.options.Storage.FS.RemoveAll("checkpoint"))
	require.NoError(e.t, checkpoint.WriteTo("checkpoint"))
	require.NoError(e.t, e.Close())
	restored, err := Open("checkpoint", e.options)
	require.NoError(e.t, err)
	e.Evaluator = restored
}

func TestHeartbeatBeyondChainOpensGap(t *testing.T) {
	e := newTestEvaluator(t, Options{})
	expected := ClusterResult{Cluster: "a", Evaluated: []int64{1}, Heartbeat: true, State: ChainState{End: 1, Highest: 5, Gap: true}}
	require.Equal(t, []ClusterResult{expected}, e.applyActions(newSafeAction("a", 0, 1), newHeartbeat("a", 5)))
	require.Empty(t, e.applyNext(Cut{DeclareLost: []Gap{{"a", 0, 0}, {"a", 1, 1}, {"unknown", 0, 0}}}).Clusters)
	state := e.applyNext(Cut{DeclareLost: []Gap{{"a", 1, 0}, {"a", 1, 0}}}).Clusters[0].State
	require.Equal(t, ChainState{End: 1, Highest: 5, Gap: true, TimeoutCount: 1, NeedsSnapshot: true}, state)
}

func TestRetiredEpochGivesWaitingActionsVerdictsAfterGapTimeout(t *testing.T) {
	e := newTestEvaluator(t, Options{})
	e.applyActions(newViolation("a", 0, 1), newSafeAction("a", 3, 4))
	results := e.applyActions(newViolation("a@2", 0, 1), newSafeAction("a", 1, 2))
	require.Equal(t, ChainState{End: 2, Highest: 4, Gap: true, Retired: true}, results[0].State)
	require.Len(t, results[1].Alerts, 1, "the new epoch has its own ledger")
	require.False(t, results[1].State.Retired)
	require.Equal(t, []int64{4}, e.applyNext(Cut{DeclareLost: []Gap{{"a", 2, 0}}}).Clusters[0].Unchecked)

	findings, err := e.Findings("")
	require.NoError(t, err)
	require.Len(t, findings, 1)
	require.Equal(t, "a@2", findings[0].Cluster)
	_, err = e.Findings("unknown")
	require.ErrorIs(t, err, ErrNoLedger)
}

func TestConfigurationSurvivesCheckpoint(t *testing.T) {
	e := newTestEvaluator(t, Options{})
	e.applyActions(newSafeAction("a", 0, 1))
	rules := map[api.Rule]config.RuleSetting{api.RuleUnknownDevice: {Mode: config.ModeOff}}
	require.True(t, e.applyNext(Cut{Config: &config.Evaluation{Rules: rules, RetiredClusters: []string{"a"}}}).Clusters[0].State.Retired)
	e.restoreFrom(e.freezeState())
	results := e.applyActions(newViolation("a", 1, 2), newViolation("b", 0, 1))
	require.Empty(t, slices.Concat(results[0].Alerts, results[1].Alerts))
	require.True(t, results[0].State.Retired)
	require.False(t, e.applyNext(Cut{Config: &config.Evaluation{}}).Clusters[0].State.Retired)
	require.Len(t, e.applyActions(newViolation("a", 2, 3))[0].Alerts, 1)
}

func TestConflictingDuplicateIsNoticedForAnHourDespiteClockJumps(t *testing.T) {
	e := newTestEvaluator(t, Options{})
	advanceTime := func(step time.Duration, count int) {
		cuts := make([]Cut, count)
		for index := range cuts {
			e.now = e.now.Add(step)
			cuts[index] = Cut{Number: e.CutNumber() + uint64(index) + 1, Time: e.now}
		}
		_, err := e.applyAll(cuts)
		require.NoError(t, err)
	}
	advanceTime(time.Second, 289)
	e.applyActions(newSafeAction("a", 0, 1))
	for range 20 {
		advanceTime(1000*time.Hour, 1)
		advanceTime(-1000*time.Hour, 1)
	}
	advanceTime(time.Second, 3600)
	require.Equal(t, []api.SourceFault{{Version: 1, Kind: api.FaultConflictingDuplicate}}, e.applyActions(newViolation("a", 0, 1))[0].Faults)
	advanceTime(time.Second, 900)
	result := e.applyActions(newViolation("a", 0, 1))[0]
	require.Equal(t, ClusterResult{Cluster: "a", Unmatched: []int64{1}, State: result.State}, result)
}

func TestLedgerPanicLeavesOneClusterUncheckedUntilSnapshot(t *testing.T) {
	e := newTestEvaluator(t, Options{ApplyActions: func(target *ledger.Ledger, actions []*action.Action, now time.Time) []api.Alert {
		if actions[0].ID() == "a:1" {
			panic("injected")
		}
		return target.Apply(actions, now)
	}})
	results := e.applyActions(newSafeAction("a", 0, 1), newViolation("b", 0, 1))
	failed := ChainState{End: 1, Highest: 1, NeedsSnapshot: true, Failed: true}
	require.Equal(t, ClusterResult{Cluster: "a", Unchecked: []int64{1}, State: failed}, results[0])
	require.Len(t, results[1].Alerts, 1)

	e.restoreFrom(e.freezeState())
	result := e.applyActions(newSafeAction("a", 0, 1), newSafeAction("a", 1, 2), newSnapshotPart("a", 2, 3, 0, 1), newViolation("a", 3, 4))[0]
	require.Equal(t, []int64{2}, result.Unchecked)
	require.Equal(t, []int64{3, 4}, result.Evaluated)
	require.Equal(t, ChainState{End: 4, Highest: 4}, result.State)
}

// invalidBody makes the chain panic when it compares two copies.
type invalidBody struct{}

func (invalidBody) Kind() action.Kind { return action.KindBind }

func TestChainPanicHandsEveryActionOfOneClusterToVerdictStore(t *testing.T) {
	e := newTestEvaluator(t, Options{})
	e.applyActions(newSafeAction("a", 0, 1), newSafeAction("a", 4, 5))
	e.restoreFrom(e.freezeState())
	invalid := action.Action{Cluster: "a", PrevVersion: 2, Version: 3, Body: invalidBody{}}
	results := e.applyActions(newSafeAction("a", 1, 2), invalid, invalid, newSafeAction("b", 0, 1))
	failed := ChainState{End: 1, Highest: 5, NeedsSnapshot: true, Failed: true}
	require.Equal(t, ClusterResult{Cluster: "a", Unmatched: []int64{2, 3, 5}, State: failed}, results[0])
	require.Equal(t, []int64{1}, results[1].Evaluated)
	e.restoreFrom(e.freezeState())
	require.Equal(t, []int64{4}, e.applyActions(newSafeAction("a", 3, 4))[0].Unmatched)
}

func TestRepeatedCutIsRefused(t *testing.T) {
	e := newTestEvaluator(t, Options{})
	e.applyActions()
	_, err := e.Apply(Cut{Number: 1})
	require.ErrorContains(t, err, "cut number 1 does not exceed")
}

func (e *Evaluator) applyAll(cuts []Cut) (results []*Result, err error) {
	queue := make(chan Cut, len(cuts))
	for _, cut := range cuts {
		queue <- cut
	}
	err = e.ApplyQueued(queue, func(result *Result) error {
		results = append(results, result)
		return nil
	})
	return results, err
}
