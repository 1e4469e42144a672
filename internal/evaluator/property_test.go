package evaluator

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/ledger"
	"github.com/to-harbor/plimsoll/internal/sequence/sequencetest"
	"github.com/to-harbor/plimsoll/test/model"
)

var testClusters = []string{"a", "a@2", "b"}

func encodeResult(t require.TestingT, result *Result) []byte {
	encoded, err := result.AppendBinary(nil)
	require.NoError(t, err)
	return encoded
}

// drawCuts applies random cuts to e, and returns them with their results.
func drawCuts(t *rapid.T, e *testEvaluator) (cuts []Cut, results []*Result) {
	batches := sequencetest.DrawBatches(t, sequencetest.DrawArrivals(t, testClusters...))
	for _, batch := range append(batches, make([][]action.Action, 10)...) {
		cut := Cut{Batches: [][]action.Action{batch[:len(batch)/2], batch[len(batch)/2:]}}
		switch rapid.IntRange(0, 5).Draw(t, "event") {
		case 1:
			cut.SnapshotBarrier = e.CutNumber()
		case 2:
			for _, c := range e.listClusters() {
				cut.DeclareLost = append(cut.DeclareLost, Gap{c.name, c.reported.End, c.reported.TimeoutCount})
			}
		case 3:
			mode := rapid.SampledFrom([]config.Mode{config.ModePage, config.ModeOff}).Draw(t, "mode")
			cut.Config = &config.Evaluation{
				Rules:           map[api.Rule]config.RuleSetting{api.RuleUnknownDevice: {Mode: mode}},
				RetiredClusters: rapid.SampledFrom([][]string{nil, {"b"}}).Draw(t, "retired"),
			}
		}
		e.now = e.now.Add(maxHistoryClockStep)
		cut.Number, cut.Time = e.CutNumber()+1, e.now
		cuts, results = append(cuts, cut), append(results, e.applyNext(cut))
	}
	return cuts, results
}

// The second node applies several cuts at once, freezes at random points, goes on, and later falls back to the checkpoint and replays.
func TestResultsAreByteIdenticalOnEveryNode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		budget := rapid.SampledFrom([]int{1, 0}).Draw(t, "budget")
		cuts, results := drawCuts(t, newTestEvaluator(t, Options{Budget: budget}))
		e := newTestEvaluator(t, Options{
			Budget: budget, SpillThreshold: rapid.IntRange(1, 30).Draw(t, "spillThreshold"),
			Ledger:  ledger.Options{Shards: rapid.SampledFrom([]int{1, 4, 16}).Draw(t, "shards")},
			Storage: kv.Options{Directory: rapid.SampledFrom([]string{"", "", "live", "", ""}).Draw(t, "directory")},
		})
		defer func() { require.NoError(t, e.Close()) }()
		var checkpoint *kv.Checkpoint
		for restoreCount := 0; int(e.CutNumber()) < len(cuts); {
			next := cuts[e.CutNumber():]
			actual, err := e.applyAll(next[:min(len(next), rapid.SampledFrom([]int{1, 1, 3, 20}).Draw(t, "cutCount"))])
			require.NoError(t, err)
			for _, result := range actual {
				require.Equal(t, encodeResult(t, results[result.Cut-1]), encodeResult(t, result), "cut %d", result.Cut)
			}
			switch {
			case restoreCount == 4 || rapid.IntRange(0, len(cuts)/10).Draw(t, "checkpoint") != 1:
			case checkpoint == nil:
				checkpoint = e.freezeState()
			default:
				e.restoreFrom(checkpoint)
				checkpoint, restoreCount = nil, restoreCount+1
			}
		}
	})
}

func TestResultEncodingRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		_, results := drawCuts(t, newTestEvaluator(t, Options{Budget: 1}))
		for _, result := range results {
			decoded, err := DecodeResult(encodeResult(t, result))
			require.NoError(t, err)
			if len(result.Clusters) == 0 {
				result.Clusters = nil
			}
			require.Equal(t, result, decoded)
		}
	})
}

func FuzzDecodeResult(f *testing.F) {
	f.Add(encodeResult(f, &Result{Cut: 9, NeedsCut: true, NeedsBarrier: 8, Clusters: []ClusterResult{{
		Cluster: "a", Evaluated: []int64{7, 9}, Unchecked: []int64{3}, Unmatched: []int64{1},
		Alerts: []api.Alert{{ID: "a:9"}}, LostWindows: []api.VersionRange{{From: 2, To: 6}},
		Faults: []api.SourceFault{{Version: 7, Kind: api.FaultConflictingDuplicate}},
		State:  ChainState{End: 9, Highest: math.MaxInt64, Gap: true, Failed: true},
	}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := DecodeResult(data)
		if err != nil {
			return
		}
		canonical := encodeResult(t, result)
		result, err = DecodeResult(canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, encodeResult(t, result))
	})
}

func listVerdicts(result *Result) (verdicts []api.Verdict) {
	for _, c := range result.Clusters {
		rules := map[int64][]api.Rule{}
		for _, alert := range c.Alerts {
			rules[alert.Version] = alert.Rules
		}
		for _, version := range c.Evaluated {
			verdicts = append(verdicts, model.NewVerdict(&action.Action{Cluster: c.Cluster, Version: version}, rules[version]))
		}
		for _, version := range c.Unchecked {
			verdicts = append(verdicts, api.Verdict{ID: action.FormatID(c.Cluster, version), Verdict: api.OutcomeUnchecked})
		}
	}
	return verdicts
}

func evaluateRecording(t require.TestingT, options RecordingOptions, batches [][]action.Action) (verdicts []api.Verdict, err error) {
	recording, err := NewRecording(options, func(result *Result) error {
		verdicts = append(verdicts, listVerdicts(result)...)
		return nil
	})
	require.NoError(t, err)
	defer recording.Close()
	for _, batch := range batches {
		if err := recording.Add(batch); err != nil {
			return nil, err
		}
	}
	err = recording.Finish()
	return verdicts, err
}

func TestRecordingMatchesModelInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		arrivals := sequencetest.DrawArrivals(t, testClusters[:rapid.IntRange(1, 3).Draw(t, "clusterCount")]...)
		batches := sequencetest.DrawBatches(t, arrivals)
		options := RecordingOptions{Options: Options{Budget: rapid.IntRange(0, 3).Draw(t, "budget"), SpillThreshold: rapid.IntRange(0, 20).Draw(t, "spillThreshold")}}
		verdicts, err := evaluateRecording(t, options, batches)
		if errors.Is(err, ErrOutOfOrder) {
			options.Unordered = true
			verdicts, err = evaluateRecording(t, options, batches)
		}
		require.NoError(t, err)
		require.ElementsMatch(t, model.CheckActions(arrivals, model.PricingFrozen), verdicts)
	})
}

func TestRecordingThatStartsWithSnapshotIsEvaluatedBeforeItEnds(t *testing.T) {
	evaluatedCount := 0
	recording, err := NewRecording(RecordingOptions{}, func(result *Result) error {
		evaluatedCount += len(listVerdicts(result))
		return nil
	})
	require.NoError(t, err)
	defer recording.Close()
	var batch []action.Action
	for _, name := range testClusters {
		batch = append(batch, newSnapshotPart(name, 0, 500, 0, 1))
	}
	for version := int64(501); len(batch) < recordingCutActionCount; version++ {
		for _, name := range testClusters {
			batch = append(batch, newSafeAction(name, version-1, version))
		}
	}
	for range recordingCutCount {
		require.NoError(t, recording.Add(batch))
	}
	require.Equal(t, len(batch), evaluatedCount)
}
