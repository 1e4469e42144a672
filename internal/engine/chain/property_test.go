package chain

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/chain/chaintest"
	"github.com/to-harbor/plimsoll/test/model"
)

// perturbStorage makes a random call that must not change any later output.
func (c *testChain) perturbStorage(t *rapid.T) {
	c.mergeBytes = rapid.SampledFrom([]int{defaultMergeBytes, 300, 1}).Draw(t, "mergeBytes")
	switch rapid.IntRange(0, 3).Draw(t, "perturbation") {
	case 1, 2:
		require.NoError(t, c.Spill())
	case 3:
		c.restoreFromJSON()
	}
}

func TestChainMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chain, expected, ledger := newTestChain(t), model.NewChain(model.PricingFrozen), model.NewLedger(model.PricingFrozen)
		chain.step.MaxActionCount = rapid.SampledFrom([]int{1, 3, math.MaxInt}).Draw(t, "budget")
		var verdicts []api.Verdict
		var lostWindows []api.VersionRange
		for _, batch := range chaintest.DrawBatches(t, chaintest.DrawArrivals(t, testCluster)) {
			for index := range batch {
				expected.Receive(&batch[index])
			}
			expected.ReleaseSnapshots()
			expected.Evaluate()
			for stop := StopBudget; stop == StopBudget; batch = nil {
				output := chain.runStep(batch...)
				for _, ready := range output.Ready {
					verdict := model.NewVerdict(ready, ledger.Apply(ready))
					if ready.Version == chain.replacedVersion && verdict.Verdict == api.OutcomeSafe {
						verdict.Verdict = api.OutcomeUnchecked
					}
					verdicts = append(verdicts, verdict)
				}
				for _, version := range output.Unchecked {
					verdicts = append(verdicts, api.Verdict{ID: action.FormatID(testCluster, version), Verdict: api.OutcomeUnchecked})
				}
				for _, window := range output.LostWindows {
					// The verdict store merges adjacent windows.
					if last := len(lostWindows) - 1; last >= 0 && lostWindows[last].To+1 == window.From {
						window.From, lostWindows = lostWindows[last].From, lostWindows[:last]
					}
					lostWindows = append(lostWindows, window)
				}
				stop = output.Stop
				chain.perturbStorage(t)
			}
			require.Equal(t, expected.End(), chain.End())
			require.Len(t, verdicts, len(expected.Verdicts()))
		}
		require.ElementsMatch(t, expected.Verdicts(), verdicts)
		require.Equal(t, expected.LostWindows(), lostWindows)
	})
}

func TestOutputDoesNotDependOnSpillingOrRestoring(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain, perturbed := newTestChain(t), newTestChain(t)
		plain.step = Step{MaxBytes: math.MaxInt, MaxActionCount: rapid.SampledFrom([]int{1, 3, math.MaxInt}).Draw(t, "budget"), IsSourceGone: rapid.Bool().Draw(t, "isSourceGone")}
		var decided []int64
		batches := chaintest.DrawBatches(t, chaintest.DrawArrivals(t, testCluster))
		for _, batch := range append(batches, make([][]action.Action, 20)...) {
			switch rapid.IntRange(0, 7).Draw(t, "event") {
			case 1:
				plain.step.IsPaused = !plain.step.IsPaused
			case 2:
				plain.declareLost(plain.End())
			case 3:
				plain.RotateHistory(1, 0)
				perturbed.RotateHistory(1, 0)
			}
			perturbed.step = plain.step
			expected := plain.runStep(batch...)
			require.Equal(t, expected, perturbed.runStep(batch...))
			require.Equal(t, plain.NeedsSnapshot(), perturbed.NeedsSnapshot())
			perturbed.perturbStorage(t)
			decided = append(decided, expected.Unchecked...)
			for _, ready := range expected.Ready {
				decided = append(decided, ready.Version)
			}
		}
		slices.Sort(decided)
		require.IsIncreasing(t, decided, "an action has two verdicts")
	})
}

func TestSortEntriesIsStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		highest := rapid.SampledFrom([]int64{9, 70_000, math.MaxInt64}).Draw(t, "highest")
		var entries []entry
		for _, version := range rapid.SliceOfN(rapid.Int64Range(1, highest), minRadixSortLength, 200).Draw(t, "versions") {
			entries = append(entries, entry{version: version, action: &action.Action{Time: int64(len(entries))}})
		}
		expected := slices.SortedStableFunc(slices.Values(entries), compareEntries)
		actual, _ := sortEntries(entries, nil)
		require.Equal(t, expected, actual)
	})
}
