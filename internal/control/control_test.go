package control

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/evaluator"
)

var testTime = time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)

func applyEntry(t require.TestingT, state *State, entry *Entry) Effects {
	decoded, err := DecodeEntry(EncodeEntry(entry))
	require.NoError(t, err)
	effects, err := state.Apply(decoded)
	require.NoError(t, err)
	return effects
}

func applyCommand(t require.TestingT, state *State, kind CommandKind, id uint64, payload string) Effects {
	return applyEntry(t, state, &Entry{Command: &Command{Kind: kind, ID: id, Payload: []byte(payload)}})
}

func newFormedState(t require.TestingT) *State {
	state := NewState()
	applyCommand(t, &state, CommandForm, 1, `{"shard_count":2,"shards_per_cluster":1}`)
	return &state
}

func planEntry(planner *Planner, indexes []uint64, results []Result) (planned *Entry) {
	planner.Propose(testTime, indexes, results, func(entry *Entry) bool {
		planned = entry
		return true
	})
	return planned
}

func FuzzDecodeEntry(f *testing.F) {
	entry := &Entry{
		Time:        testTime,
		Cut:         &Cut{Number: 7, Indexes: []uint64{3, 1 << 40}, SnapshotBarrier: 5, LostGaps: []evaluator.Gap{{Cluster: "eu-1", ChainEnd: 9, TimeoutCount: 2}}},
		ResultParts: []ResultPart{{Result: NewResult(6, []byte("result")), Offset: 2, TotalBytes: 8}},
		Command:     &Command{Kind: CommandExtension, ID: 11, Name: "incidents", Payload: []byte("payload")},
	}
	decoded, err := DecodeEntry(EncodeEntry(entry))
	require.NoError(f, err)
	require.Equal(f, entry, decoded)
	f.Add(EncodeEntry(entry))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := DecodeEntry(data); err == nil {
			_, err = DecodeEntry(data[:len(data)-1])
			require.Error(t, err, "a truncated entry must not decode")
		}
	})
}

// Leaders that plan from stale states, with entries lost and repeated, still commit each result once and in order.
func TestResultsCommitExactlyOnce(t *testing.T) {
	results := make([]Result, 12)
	for index := range results {
		results[index] = NewResult(uint64(index+1), bytes.Repeat([]byte{byte(index)}, 1+index%3*MaxEntryResultBytes*2/3))
	}
	rapid.Check(t, func(t *rapid.T) {
		state := newFormedState(t)
		planner := NewPlanner(state)
		var proposed []*Entry
		var committedCount int
		commit := func(entry *Entry) {
			effects, err := state.Apply(entry)
			require.NoError(t, err)
			for _, result := range effects.Results {
				require.Equal(t, results[committedCount].Digest, NewResult(result.CutNumber, result.Data).Digest)
				committedCount++
			}
		}
		for committedCount < len(results) {
			if len(proposed) < 40 && len(proposed) > 0 && rapid.Bool().Draw(t, "changeLeader") {
				commit(proposed[rapid.IntRange(0, len(proposed)-1).Draw(t, "staleEntry")])
				planner = NewPlanner(state)
			}
			entry := planEntry(planner, []uint64{uint64(len(proposed)), 0}, results[:min(len(results), int(state.LastCut.Number))])
			proposed = append(proposed, entry)
			if len(proposed) < 40 && rapid.Bool().Draw(t, "loseEntry") {
				planner = NewPlanner(state)
			} else {
				commit(entry)
			}
		}
	})
}

func TestPartsOfDifferentResultsAreNotMixed(t *testing.T) {
	state := newFormedState(t)
	applyEntry(t, state, &Entry{Cut: &Cut{Number: 1, Indexes: []uint64{1, 1}}})
	applyPart := func(digest uint64, offset int, data string) []Result {
		part := ResultPart{Result: Result{CutNumber: 1, Digest: digest, Data: []byte(data)}, Offset: offset, TotalBytes: 4}
		return applyEntry(t, state, &Entry{ResultParts: []ResultPart{part}}).Results
	}
	require.Empty(t, applyPart(1, 0, "aa"))
	require.Empty(t, applyPart(2, 2, "bb"))
	require.Empty(t, applyPart(2, 0, "bb"))

	document, err := json.Marshal(state)
	require.NoError(t, err)
	state = &State{}
	require.NoError(t, json.Unmarshal(document, state))
	require.Equal(t, []Result{{CutNumber: 1, Digest: 2, Data: []byte("bbbb")}}, applyPart(2, 2, "bb"))
}

func TestRepeatedCommandDoesNotUndoALaterOne(t *testing.T) {
	state := newFormedState(t)
	applyCommand(t, state, CommandConfigure, 2, `{"retired_clusters":["first"]}`)
	applyCommand(t, state, CommandConfigure, 3, `{"retired_clusters":["second"]}`)
	require.Nil(t, applyCommand(t, state, CommandConfigure, 2, `{"retired_clusters":["first"]}`).Command)

	first := applyEntry(t, state, &Entry{Cut: &Cut{Number: 1, Indexes: []uint64{1, 1}}}).Cut
	require.Equal(t, []string{"second"}, first.Config.RetiredClusters)
	require.Nil(t, applyEntry(t, state, &Entry{Cut: &Cut{Number: 2, Indexes: []uint64{1, 1}}}).Cut.Config)
}

func TestRoutingIsFixedAtFormation(t *testing.T) {
	state := newFormedState(t)
	applyCommand(t, state, CommandForm, 2, `{"shard_count":2,"shards_per_cluster":2}`)
	require.Equal(t, 1, state.Routing.ShardsPerCluster)
}

func TestBarrierNeedsALaterReadOfEveryShard(t *testing.T) {
	planner := NewPlanner(newFormedState(t))
	planEntry(planner, []uint64{1, 1}, nil)
	require.True(t, planner.RequestBarrier(1))

	planner.ObserveRead(1, 1, 2)
	planner.ObserveRead(2, 0, 1)
	require.Zero(t, planEntry(planner, []uint64{2, 1}, nil).Cut.SnapshotBarrier, "shard 2 was read before cut 1")
	planner.ObserveRead(2, 1, 5)
	require.Zero(t, planEntry(planner, []uint64{2, 4}, nil).Cut.SnapshotBarrier, "the cut ends below the read")
	require.Equal(t, uint64(1), planEntry(planner, []uint64{2, 5}, nil).Cut.SnapshotBarrier)
	require.Nil(t, planEntry(planner, []uint64{2, 5}, nil))
}

func TestRefusedProposalIsPlannedAgain(t *testing.T) {
	planner := NewPlanner(newFormedState(t))
	require.False(t, planner.Propose(testTime, []uint64{1, 1}, nil, func(*Entry) bool { return false }))
	require.Equal(t, uint64(1), planEntry(planner, []uint64{1, 1}, nil).Cut.Number)
}

func TestGapTimerRestartsOnProgress(t *testing.T) {
	var timer GapTimer
	advance := func(chainEnd int64, healthyTime time.Duration) (expired []evaluator.Gap) {
		timer, expired = timer.Advance([]evaluator.Gap{{Cluster: "eu-1", ChainEnd: chainEnd}}, healthyTime, time.Minute)
		return expired
	}
	require.Empty(t, advance(1, time.Hour), "time before the gap was seen does not count")
	require.Empty(t, advance(1, 59*time.Second))
	require.Empty(t, advance(2, time.Second))
	require.Empty(t, advance(2, 59*time.Second))
	require.Len(t, advance(2, time.Second), 1)
	require.Empty(t, advance(2, 0), "an unhealthy checker declares nothing lost")
}
