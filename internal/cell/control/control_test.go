package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func buildPosition(step uint64) cluster.Position {
	return cluster.Position{Step: step, Index: 2 * step, Digest: 3 * step}
}

// applyEncoded applies entry as a node would, which covers its encoding too.
func applyEncoded(t require.TestingT, state *State, entry Entry) Effects {
	entry.Time = time.UnixMicro(1).UTC()
	decoded, err := DecodeEntry(EncodeEntry(&entry))
	require.NoError(t, err)
	require.Equal(t, &entry, decoded)
	return state.Apply(decoded)
}

// Nodes propose overlapping ranges of steps, which commit in any order and any number of times.
func TestEachStepIsPublishedExactlyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state, publishedSteps := NewState(), map[string]uint64{}
		for range rapid.IntRange(1, 200).Draw(t, "entry count") {
			name := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name")
			from := uint64(max(0, int(publishedSteps[name])+rapid.IntRange(-3, 2).Draw(t, "offset")))
			proposed := Result{Name: name, From: buildPosition(from), To: buildPosition(from + rapid.Uint64Range(1, 4).Draw(t, "length")), Data: []byte{1}}
			saved := state.Clone()
			effects := applyEncoded(t, &state, Entry{Results: []Result{proposed, proposed}})
			require.Equal(t, publishedSteps[name], saved.Positions[name].Step, "the clone has changed")
			if from != publishedSteps[name] {
				require.Empty(t, effects.Results)
				continue
			}
			require.Equal(t, []Result{proposed}, effects.Results)
			publishedSteps[name] = proposed.To.Step
		}
	})
}

func TestDisputeEndsTheWrongChainOnce(t *testing.T) {
	state, wrong := NewState(), cluster.Position{Step: 1, Index: 2, Digest: 99}
	applyEncoded(t, &state, Entry{Results: []Result{{Name: "a", To: wrong, Data: []byte{1}}}})
	dispute := Entry{Dispute: &Dispute{Name: "a", From: wrong, To: buildPosition(1), Windows: []Window{{"a@2", api.VersionRange{From: 1, To: 5}}}}}
	require.NotNil(t, applyEncoded(t, &state, dispute).Dispute)
	require.Empty(t, applyEncoded(t, &state, Entry{Results: []Result{{Name: "a", From: wrong, To: buildPosition(2), Data: []byte{1}}}}).Results)
	require.Len(t, applyEncoded(t, &state, Entry{Results: []Result{{Name: "a", From: buildPosition(1), To: buildPosition(2), Data: []byte{1}}}}).Results, 1)
	require.Nil(t, applyEncoded(t, &state, dispute).Dispute)
	require.Equal(t, buildPosition(2), state.Positions["a"])
}

func TestRepeatedConfigurationDoesNotUndoALaterOne(t *testing.T) {
	state := NewState()
	first := Entry{ID: 1, Configure: &Configure{ExpectedRevision: 1, Config: []byte(`{"console_url":"first"}`)}}
	require.Equal(t, "first", applyEncoded(t, &state, first).Config.ConsoleURL)
	require.NoError(t, applyEncoded(t, &state, Entry{Configure: &Configure{ExpectedRevision: 2, Config: []byte(`{}`)}}).Rejection)
	require.ErrorIs(t, applyEncoded(t, &state, first).Rejection, ErrConflict)
	require.Error(t, applyEncoded(t, &state, Entry{Configure: &Configure{ExpectedRevision: 3, Config: []byte(`"text"`)}}).Rejection)
	require.Empty(t, state.Config.ConsoleURL)
	require.EqualValues(t, 3, state.Revision)
}

func TestActivationSupersedesTheConfigurationAndKeepsItsRevision(t *testing.T) {
	state := NewState()
	before := state.BuildConfigure()
	for range 2 {
		applyEncoded(t, &state, Entry{FeatureVersion: FirstFeatureVersion + 1})
		require.EqualValues(t, 1, state.BuildConfigure().Revision)
		require.True(t, state.BuildConfigure().Supersedes(before))
		require.False(t, before.Supersedes(state.BuildConfigure()))
		require.EqualValues(t, FirstFeatureVersion+1, state.BuildConfigure().FeatureVersion)
	}
	require.ErrorIs(t, state.CheckSupport(FirstFeatureVersion), ErrNewerFormat)
}

func TestUnknownPayloadNeedsANewerRelease(t *testing.T) {
	data := EncodeEntry(&Entry{Command: &Command{Machine: "leases"}})
	_, err := DecodeEntry(protowire.AppendBytes(protowire.AppendTag(data, 99, protowire.BytesType), nil))
	require.ErrorIs(t, err, ErrNewerFormat)
}

func TestDecisions(t *testing.T) {
	differs := func(step, digest uint64) Vote {
		return Vote{VerifiedStep: 4, Mismatch: &Mismatch{FirstStep: 5, Position: cluster.Position{Step: step, Digest: digest}}}
	}
	agrees, lags := Vote{VerifiedStep: 7}, Vote{VerifiedStep: 4}
	for name, test := range map[string]struct {
		local       Vote
		peers       []Vote
		memberCount int
		expected    Decision
	}{
		"the local node alone differs":             {differs(7, 1), []Vote{agrees, agrees}, 3, LocalDiverged},
		"a peer alone differs":                     {agrees, []Vote{differs(7, 1), agrees}, 3, Confirmed},
		"the third node has not reached the step":  {agrees, []Vote{differs(7, 1), lags}, 3, Undecided},
		"one against one":                          {differs(7, 1), []Vote{agrees}, 3, Undecided},
		"the peers differ from the local proposer": {agrees, []Vote{differs(6, 1), differs(7, 2)}, 3, LocalDiverged},
		"a majority shares the local position":     {differs(7, 1), []Vote{differs(7, 1), agrees}, 3, PublishedDiverged},
		"the majority is behind the published":     {differs(6, 1), []Vote{differs(6, 1), agrees}, 3, Undecided},
		"a majority shares another position":       {differs(7, 1), []Vote{differs(7, 2), differs(7, 2)}, 3, LocalDiverged},
		"three positions":                          {differs(7, 1), []Vote{differs(7, 2), agrees}, 3, Undecided},
		"two of five":                              {differs(7, 1), []Vote{differs(7, 1), agrees}, 5, Undecided},
		"a cell of one after a restart":            {differs(7, 1), nil, 1, PublishedDiverged},
	} {
		require.Equal(t, test.expected, Decide(test.local, test.peers, test.memberCount, 7), name)
	}
}

func TestGapTimerCountsOnlyTimedPeriodsWithoutProgress(t *testing.T) {
	var timer GapTimer
	advance := func(chainEnd int64, isTimed bool) (expired []cluster.GapTimeout) {
		gap := OpenGap{GapTimeout: cluster.GapTimeout{Cluster: "a", ChainEnd: chainEnd}, IsTimed: isTimed}
		timer, expired = timer.Advance([]OpenGap{gap}, time.Second, 2*time.Second)
		return expired
	}
	require.Empty(t, advance(1, true))
	require.Empty(t, advance(1, true))
	require.Empty(t, advance(2, true), "progress restarts the timer")
	require.Empty(t, advance(2, false))
	require.Empty(t, advance(2, true))
	require.Equal(t, []cluster.GapTimeout{{Cluster: "a", ChainEnd: 2}}, advance(2, true))
}
