package recording

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/chain/chaintest"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/test/model"
)

func listVerdicts(result *cluster.Result) (verdicts []api.Verdict) {
	for _, outcome := range result.Outcome.Epochs {
		rules := map[int64][]api.Rule{}
		for _, alert := range outcome.Alerts {
			rules[alert.Version] = alert.Rules
		}
		for _, version := range outcome.Evaluated {
			verdicts = append(verdicts, model.NewVerdict(&action.Action{Cluster: outcome.Cluster, Version: version}, rules[version]))
		}
		for _, version := range outcome.Unchecked {
			verdicts = append(verdicts, api.Verdict{ID: action.FormatID(outcome.Cluster, version), Verdict: api.OutcomeUnchecked})
		}
	}
	return verdicts
}

// evaluateBatches makes a second pass if the first one asks for it.
func evaluateBatches(t *rapid.T, options Options, batches [][]action.Action) (verdicts []api.Verdict) {
	recording, err := New(t.Context(), options, func(result *cluster.Result) error {
		verdicts = append(verdicts, listVerdicts(result)...)
		return nil
	})
	require.NoError(t, err)
	for index := 0; index < len(batches) && err == nil; index++ {
		err = recording.Add(clustertest.GroupActions(batches[index]))
	}
	if err == nil {
		err = recording.Finish()
	}
	require.NoError(t, recording.Close())
	if errors.Is(err, ErrOutOfOrder) && !options.Unordered {
		options.Unordered = true
		return evaluateBatches(t, options, batches)
	}
	require.NoError(t, err)
	return verdicts
}

func drawOptions(t *rapid.T) Options {
	return Options{
		Cluster:          cluster.Options{StepActionCount: rapid.IntRange(0, 3).Draw(t, "stepActionCount"), SpillBytes: rapid.IntRange(0, 5000).Draw(t, "spillBytes")},
		InputActionCount: rapid.IntRange(0, 20).Draw(t, "inputActionCount"),
	}
}

func TestRecordingMatchesModelInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		arrivals := chaintest.DrawArrivals(t, []string{"a", "b@2", "c"}[:rapid.IntRange(1, 3).Draw(t, "clusterCount")]...)
		verdicts := evaluateBatches(t, drawOptions(t), chaintest.DrawBatches(t, arrivals))
		require.ElementsMatch(t, model.CheckActions(arrivals, model.PricingFrozen), verdicts)
	})
}

func TestVerdictsDoNotDependOnHowEpochsInterleave(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		arrivals := chaintest.DrawArrivals(t, "a", "a@2", "a@10")
		byEpoch := slices.SortedStableFunc(slices.Values(arrivals), func(a, b action.Action) int { return len(a.Cluster) - len(b.Cluster) })
		expected := evaluateBatches(t, Options{Unordered: true}, [][]action.Action{byEpoch})
		require.ElementsMatch(t, expected, evaluateBatches(t, drawOptions(t), chaintest.DrawBatches(t, arrivals)))
	})
}

func TestRecordingThatStartsWithSnapshotIsEvaluatedBeforeItEnds(t *testing.T) {
	evaluated := make(chan api.Verdict, 2)
	recording, err := New(t.Context(), Options{InputActionCount: 2}, func(result *cluster.Result) error {
		for _, verdict := range listVerdicts(result) {
			evaluated <- verdict
		}
		return nil
	})
	require.NoError(t, err)
	defer recording.Close()
	require.NoError(t, recording.Add(clustertest.GroupActions([]action.Action{chaintest.NewSnapshotPart("a", 0, 500, 0, 1), chaintest.NewSafeAction("a", 500, 501)})))
	require.Equal(t, "a:500", (<-evaluated).ID)
	require.Equal(t, "a:501", (<-evaluated).ID)
}

func TestCancellationDoesNotWaitForRunningStep(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	options := Options{Cluster: cluster.Options{ApplyWork: func(*cluster.Work, *ledger.Ledger) (ledger.Output, error) {
		cancel()
		<-t.Context().Done()
		return ledger.Output{}, nil
	}}}
	recording, err := New(ctx, options, func(*cluster.Result) error { panic("a result follows the cancellation") })
	require.NoError(t, err)
	require.NoError(t, recording.Add(clustertest.GroupActions([]action.Action{chaintest.NewSafeAction("a", 0, 1)})))
	require.ErrorIs(t, recording.Finish(), context.Canceled)
	require.NoError(t, recording.Close())
}
