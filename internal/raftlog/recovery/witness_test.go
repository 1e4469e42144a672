package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWitnessQuorum(t *testing.T) {
	// x has the record, which excludes b. Each case changes the report of x or of its only witness a.
	for name, test := range map[string]struct {
		change   func(local, witness *GroupReport)
		expected bool
	}{
		"same membership":               {func(_, _ *GroupReport) {}, true},
		"witness lags":                  {func(_, witness *GroupReport) { witness.LatestVersion-- }, true},
		"witness has a later change":    {func(_, witness *GroupReport) { witness.LatestVersion++ }, false},
		"witness has a floor within x":  {func(local, witness *GroupReport) { local.LogEnd.Index, witness.Floor.Index = 1, 1 }, true},
		"witness has a floor beyond x":  {func(_, witness *GroupReport) { witness.Floor.Index = 1 }, false},
		"witness has a longer log":      {func(_, witness *GroupReport) { witness.LogEnd.Index, witness.Floor.Index = 1, 1 }, true},
		"x has a pending change":        {func(local, _ *GroupReport) { local.LatestVersion++ }, false},
		"x has a checkpoint's members":  {func(local, _ *GroupReport) { local.MembershipVersion++ }, false},
		"the excluded peer is no voter": {func(local, _ *GroupReport) { local.Voters = []string{"a", "c", "x"} }, false},
	} {
		local, witness := newReport(false, "abx"), newReport(true, "abx")
		record := ShutdownRecord{ExcludedPeer: "b", MembershipVersion: local.Groups[0].MembershipVersion}
		test.change(&local.Groups[0], &witness.Groups[0])
		round := NewRound("x", local)
		round.AddReport("a", witness)
		require.Equal(t, test.expected, round.HasWitnessQuorum(record), name)
	}
}

func TestFatalLossCount(t *testing.T) {
	for voterCount, expected := range map[int]int{1: 1, 2: 2, 3: 2, 4: 2, 5: 3, 6: 3, 7: 4} {
		require.Equal(t, expected, getFatalLossCount(voterCount), "%d voters", voterCount)
	}
}
