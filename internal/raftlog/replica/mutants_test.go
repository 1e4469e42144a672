//go:build faults

package replica_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/overlay"
)

// mutants each remove one part of the recovery protocol by replacing source text.
var mutants = []struct{ name, file, original, replacement string }{
	{"two of five commit", "follower_commit.go", "len(g.voters) > maxPairVoters ||", ""},
	{"follower commits before its sync", "follower_commit.go", "min(pair.leaderIndex, pair.ownIndex)", "pair.leaderIndex"},
	{"follower commits before the leader's sync", "follower_commit.go", "min(pair.leaderIndex, pair.ownIndex)", "pair.ownIndex"},
	{"read ignores a follower's commit", "service.go", "max(state.Index, r.minIndex)", "state.Index"},
	{"no recovery", "state.go", "s.state.IsRecovered && isCurrent && damage == nil", "s.state.IsRecovered || isCurrent"},
	{"proof ignores the record count", "../recovery/proof.go", " && proof.RecordCount <= disk.RecordCount", ""},
	{"proof valid during recovery", "state.go", "s.state.IsRecovered && isCurrent", "s.state.Cell != nil && isCurrent"},
	{"reports of a majority suffice", "../recovery/round.go", "len(missing) > r.getMissingLimit(group)", "!r.HasMajority()"},
	{"unproven peers count as proven", "../recovery/round.go", "!report.IsRecovered", "report.Groups == nil"},
	{"learners of a small cell are not asked", "../recovery/round.go", "append(names, state.LatestMembers...)", "slices.Clone(names)"},
	{"no fence", "recovery.go", "s.stepDownEverywhere()\n\ts.state.Incarnations.Merge", "s.state.Incarnations.Merge"},
	{"fence is not passed on", "peer.go", "known.IsBehind(sender.Incarnations)",
		"(sender.Incarnations[name] > known[name] || sender.Incarnations[s.options.Name] > s.getIncarnation())"},
	{"messages of old incarnations count", "peer.go", "bothHaveCells && isCurrent", "(bothHaveCells || isCurrent)"},
	{"vote is not spent", "recovery.go", "\t\tstate.Vote = getRaftID(s.options.Name)\n", ""},
	{"no vote floor", "election.go", "if g.isBelowFloor(candidate) {", "if false {"},
	{"vote floor is not durable", "state.go", "`json:\"floors\"`", "`json:\"-\"`"},
	{"vote floor is not passed on", "recovery.go", "if g.isBelowFloor(floor.Position) {", "if false {"},
	{"campaign below the floor", "election.go", " && !g.isBelowFloor(g.getLastPosition()) {", " {"},
	{"floor is never lowered", "floor.go", "lowered.IsBefore(floor.Position) {", "false {"},
	{"floor is lowered before all have reported", "floor.go", "if !s.round.IsComplete() {\n\t\treturn\n\t}", "s.round.AddReport(\"n1\", s.getReport())"},
	{"floor is lowered after a majority's loss", "floor.go", "if s.hasUnacceptedLoss() {", "if false {"},
	{"recovery ends after a majority's loss", "recovery.go", "case s.hasUnacceptedLoss():", "case false:"},
	{"losses are not counted", "../recovery/round.go", "len(damaged) >= getFatalLossCount(len(voters))", "false"},
	{"a floor beyond every log is no loss", "../recovery/round.go", "len(voters) != 3 || len(damaged) == 0", "true"},
	{"initial members have lost writes", "formation.go", "HasLostWrites = known[s.options.Name] != 0", "HasLostWrites = true"},
	{"incarnation is sent before it is synced", "peer.go", " && s.unsyncedIncarnationCount == 0", ""},
	{"round survives a fence", "recovery.go", "case s.round != nil:", "case false:"},
	{"round accepts earlier answers", "round.go", "case received.RoundID != s.roundID:", "case false:"},
	{"override keeps a running holder", "forced_recovery.go", "if name != s.options.Name {", "if !s.isReachable(name) {"},
	{"record keeps the proof", "shutdown.go", "err := s.proof.revoke();", "err := error(nil);"},
	{"record without witnesses", "shutdown.go", "s.startRound()\n", "s.state.IsRecovered, s.state.ShutdownRecord = false, s.shutdown.record\ns.saveState()\n"},
	{"probes are answered during a shutdown", "round.go", "p.isAnswerPending || s.hasLeftRaft()", "p.isAnswerPending"},
	{"excluded peer is a witness", "../recovery/witness.go", " && name != record.ExcludedPeer", ""},
	{"unrecovered peer is a witness", "../recovery/witness.go", "if !report.IsRecovered {", "if report.Groups == nil {"},
	{"one witness fewer", "../recovery/witness.go", "2*(witnessCount+1) <= len(local.Voters)", "witnessCount == 0"},
	{"witness with a later membership", "../recovery/witness.go", "!hasLaterMembership &&", "(hasLaterMembership || true) &&"},
	{"witness with a later floor", "../recovery/witness.go", "&& !hasLaterFloor", "&& (hasLaterFloor || true)"},
	{"no check round", "set.go", "case s.state.ShutdownRecord != nil:", "case s.state.ShutdownRecord != nil:\ns.beginRecovery(s.state.ShutdownRecord)\ncase false:"},
	{"no second round", "recovery.go", "s.beginRecovery(record)", "s.beginRecovery(record)\ns.finishRecovery()"},
	{"membership is not sent to silent peers", "health.go", "if !h.hearsRecipient &&", "if false &&"},
	{"commits are not announced", "commit_notice.go", "if len(commits) > 0 {", "if false {"},
	{"repair is reported before it is synced", "status.go", " || s.unsyncedRepairCount > 0", ""},
	{"membership request applies late", "membership.go", "case requested.ExpectedVersion != version:", "case false:"},
	{"membership changes without an active majority", "membership.go", "(p == nil || !p.isProbing)", "(p == nil || true)"},
	{"cell of one ignores its peers", "formation.go", "len(names) > 1", "false"},
	{"cell forms with a majority", "formation.go", "len(s.getAwaitedInitialMembers()) > 0", "2*len(s.getAwaitedInitialMembers()) > len(settings.InitialMembers)"},
	{"acknowledgement before sync", "../wal/writer.go", "w.file.SyncData()", "nil"},
}

// TestMutants requires that the ordinary tests fail for every mutant.
func TestMutants(t *testing.T) {
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			substitution := overlay.Substitution{Path: mutant.file, Original: mutant.original, Replacement: mutant.replacement}
			failedTests, output := overlay.ListFailedTests(t, substitution, ".", "../recovery")
			require.NotEmpty(t, failedTests, "no test failed:\n%s", output)
			t.Logf("caught by %v (%d random seeds)", failedTests, strings.Count(string(output), "FAIL: TestRandomFaults/"))
		})
	}
}
