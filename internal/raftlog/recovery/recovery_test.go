package recovery

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newReport(isRecovered bool, voters string) Report {
	group := GroupReport{MembershipVersion: uint64(len(voters)), LatestVersion: uint64(len(voters)), Voters: strings.Split(voters, "")}
	return Report{IsRecovered: isRecovered, Groups: []GroupReport{group}}
}

func TestAwaitedPeers(t *testing.T) {
	// Each letter is a node, and x is the one that recovers.
	for _, test := range []struct{ voters, recovered, unproven, expected string }{
		{voters: "x"},
		{voters: "abx", recovered: "a", expected: "b"},
		{voters: "abx", unproven: "ab"},
		{voters: "abcx", recovered: "ab", expected: "c"},
		{voters: "abcdx", recovered: "ab", expected: "cd"},
		{voters: "abcdx", recovered: "abc"},
		{voters: "abcdx", recovered: "ab", unproven: "c", expected: "d"},
		{voters: "abcdx", unproven: "abcd"},
		{voters: "abc", recovered: "ab"},
		{voters: "abcde", recovered: "abc"},
		{voters: "abcde", recovered: "ab", expected: "cde"},
		{voters: "abcde", recovered: "ab", unproven: "c", expected: "de"},
		{voters: "abcd", recovered: "ab", expected: "cd"},
		{voters: "a", expected: "a"},
	} {
		round := NewRound("x", newReport(false, test.voters))
		for _, name := range strings.Split(test.recovered+test.unproven, "") {
			round.AddReport(name, newReport(strings.Contains(test.recovered, name), test.voters))
		}
		require.Equal(t, test.expected, strings.Join(round.GetAwaitedPeers(), ""), "%+v", test)
	}
}

func TestNewestMembershipDecides(t *testing.T) {
	round := NewRound("x", newReport(false, "abx"))
	round.AddReport("a", newReport(true, "abx"))
	round.AddReport("b", newReport(true, "abcdx"))
	require.Equal(t, []string{"c", "d"}, round.GetAwaitedPeers())
}

func TestRevocationOutranksRestartsButNotAnEmptyDisk(t *testing.T) {
	cell, isolated := Incarnations{}, Incarnations{}
	cell.Revoke("x")
	for range 1000 {
		isolated.Advance("x", math.MaxUint32)
	}
	require.False(t, isolated.IsRevoked("x"))
	isolated.Merge(cell)
	require.True(t, isolated.IsRevoked("x"))
	isolated.Advance("x", 0)
	require.True(t, cell.IsBehind(isolated))
}

func TestProof(t *testing.T) {
	stored := Proof{"boot", 7, 100}.Encode()
	require.True(t, IsDiskCurrent(stored, Proof{"boot", 7, 100}))
	require.True(t, IsDiskCurrent(stored, Proof{"boot", 7, 101}))
	require.False(t, IsDiskCurrent(stored, Proof{"boot", 7, 99}))
	require.False(t, IsDiskCurrent(stored, Proof{"boot", 6, 100}))
	require.False(t, IsDiskCurrent(stored, Proof{"next boot", 7, 100}))
	require.False(t, IsDiskCurrent(nil, Proof{}))
	require.True(t, IsDiskRolledBack(stored, Proof{"boot", 6, 99}))
	require.False(t, IsDiskRolledBack(stored, Proof{"boot", 6, 100}))
	require.False(t, IsDiskRolledBack(stored, Proof{"next boot", 7, 99}))
	for index := range stored {
		stored[index] ^= 4
		require.False(t, IsDiskCurrent(stored, Proof{"boot", 7, 100}))
		stored[index] ^= 4
	}
}

func TestRoundOfTwoVotersAwaitsTheLearner(t *testing.T) {
	report := Report{Groups: []GroupReport{{MembershipVersion: 3, Voters: []string{"a", "x"}, LatestVersion: 4, LatestMembers: []string{"a", "b", "x"}}}}
	round := NewRound("x", report)
	round.AddReport("a", report)
	require.Equal(t, []string{"b"}, round.GetAwaitedPeers())
}
