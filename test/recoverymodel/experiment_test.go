package recoverymodel

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsLong = flag.Bool("long", false, "also run the experiments that take minutes")

type experiment struct {
	name    string
	variant variant
	// voterCount nodes are the first membership. nodeCount, which defaults to it, includes those that can be added.
	voterCount, nodeCount int
	maxTerm               uint8
	faults                budget
	// runCount is the number of random runs, or 0 for an exhaustive search.
	runCount int
	// prefix is applied before the search starts.
	prefix []action
	// isCoarse makes each round, and each election with its commit, one atomic step of any majority.
	isCoarse bool
	// checksProgress requires that a fair schedule of the live nodes commits, from every state.
	checksProgress bool
	// shutdownKeepsProof makes a shutdown a process restart instead of a reboot.
	shutdownKeepsProof bool
	// allowsEvidentLoss permits a majority of damaged disks, where they show their damage.
	allowsEvidentLoss bool
	// ignoresFormerMemberships permits a majority of damaged disks in a membership that has been replaced.
	ignoresFormerMemberships bool
	comparesImplementation   bool
	isLong                   bool
	expected                 verdict
}

func runExperiments(t *testing.T, experiments []experiment) {
	for _, e := range experiments {
		if e.isLong && !*runsLong {
			continue
		}
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			e.nodeCount = max(e.nodeCount, e.voterCount)
			search, unit := e.searchExhaustively, "states"
			if e.runCount > 0 {
				search, unit = e.searchRandomly, "runs"
			}
			found := search()
			var trace strings.Builder
			for _, a := range found.trace {
				fmt.Fprintf(&trace, "\n%v", a)
			}
			t.Logf("%v after %d %s%s", found.verdict, found.count, unit, trace.String())
			require.Equal(t, e.expected.String(), found.verdict.String())
		})
	}
}

func newRandomExperiment(name string, voterCount, nodeCount, runCount int) experiment {
	faults := budget{restarts: 3, reboots: 3, shutdowns: 8, rollbacks: 6, wipes: 2}
	if nodeCount > voterCount {
		faults.changes = 5
	}
	return experiment{name: name, voterCount: voterCount, nodeCount: nodeCount, maxTerm: 12, faults: faults, runCount: runCount}
}

// floorRefreshPrefix moves the only copy of a committed entry from n1 to n0 between the reports of the two to n2.
var floorRefreshPrefix = []action{
	{kind: copyDisk, node: 1}, {kind: atomicElection, argument: 0b00111},
	{kind: wipe, node: 2}, {kind: atomicRound, node: 2, argument: 0b01111},
	{kind: wipe, node: 0}, {kind: heartbeat, node: 0, argument: 2}, {kind: probe, node: 2, argument: 0},
	{kind: atomicRound, node: 0, argument: 0b11011},
	{kind: campaign, node: 1}, {kind: vote, node: 1, argument: 3}, {kind: vote, node: 1, argument: 4}, {kind: replicate, node: 1, argument: 0},
	{kind: rollback, node: 1}, {kind: heartbeat, node: 1, argument: 2},
	{kind: probe, node: 2, argument: 1}, {kind: probe, node: 2, argument: 3}, {kind: probe, node: 2, argument: 4},
}

// newReplacedWitnessExperiment starts after n3 has replaced n1, which was the only witness of the stopped node n0.
func newReplacedWitnessExperiment(tested variant, expected verdict) experiment {
	return experiment{
		name: "replaced witness", variant: tested, voterCount: 3, nodeCount: 4, maxTerm: 4, isCoarse: true, expected: expected,
		faults: budget{shutdowns: 1, rollbacks: 1, changes: 2},
		prefix: []action{
			{kind: shutdown, node: 0, argument: 2}, {kind: copyDisk, node: 0},
			{kind: atomicElection, node: 2, argument: 0b0110}, {kind: changeMembership, node: 2, argument: 3}, {kind: replicate, node: 2, argument: 1},
			{kind: atomicElection, node: 2, argument: 0b1110}, {kind: changeMembership, node: 2, argument: 1}, {kind: replicate, node: 2, argument: 1},
			{kind: replicate, node: 2, argument: 3},
		},
	}
}

// newUnawareVoterExperiment starts when only n1 knows that n3 is a voter, and n3 shares the best log with n2.
func newUnawareVoterExperiment(tested variant, expected verdict) experiment {
	return experiment{
		name: "unaware voter", variant: tested, voterCount: 3, nodeCount: 4, maxTerm: 2, isCoarse: true, checksProgress: true, expected: expected,
		faults: budget{wipes: 1, changes: 1},
		prefix: []action{
			{kind: atomicElection, node: 1, argument: 0b0110}, {kind: changeMembership, node: 1, argument: 3}, {kind: replicate, node: 1, argument: 2},
			{kind: campaign, node: 2}, {kind: vote, node: 2, argument: 0}, {kind: replicate, node: 2, argument: 3},
		},
	}
}

func TestProtocolIsSafeAndLive(t *testing.T) {
	experiments := []experiment{
		{name: "3 with a record and a rollback", voterCount: 3, maxTerm: 1, faults: budget{shutdowns: 1, rollbacks: 1}},
		{name: "3 coarse", voterCount: 3, maxTerm: 2, faults: budget{shutdowns: 1, rollbacks: 1}, isCoarse: true},
		{name: "5 floor refresh", voterCount: 5, maxTerm: 3, faults: budget{wipes: 2, rollbacks: 1}, prefix: floorRefreshPrefix, isCoarse: true},
		{name: "3 restarts after records", voterCount: 3, maxTerm: 1, faults: budget{stops: 1, shutdowns: 3}, shutdownKeepsProof: true},
		{name: "3 to 4 coarse", voterCount: 3, nodeCount: 4, maxTerm: 2, faults: budget{changes: 1, wipes: 1}, isCoarse: true},
		newReplacedWitnessExperiment(protocol, pass),
		newUnawareVoterExperiment(protocol, pass),

		{name: "long 3", voterCount: 3, maxTerm: 2, faults: budget{shutdowns: 1, rollbacks: 1}, isLong: true},
		{name: "long 3 coarse", voterCount: 3, maxTerm: 2, faults: budget{shutdowns: 2, rollbacks: 2}, isCoarse: true, isLong: true},
		{name: "long 5 coarse", voterCount: 5, maxTerm: 2, faults: budget{shutdowns: 1, rollbacks: 1}, isCoarse: true, isLong: true},
		{
			name: "long 3 to 4 coarse", voterCount: 3, nodeCount: 4, maxTerm: 2,
			faults: budget{changes: 1, shutdowns: 1, rollbacks: 1}, isCoarse: true, isLong: true,
		},
		{name: "long 4 to 3 coarse", voterCount: 4, maxTerm: 2, faults: budget{changes: 1, shutdowns: 1, rollbacks: 1}, isCoarse: true, isLong: true},
	}
	for _, size := range [][2]int{{3, 3}, {5, 5}, {3, 4}, {3, 5}, {5, 6}} {
		name := fmt.Sprintf("random %d of %d", size[0], size[1])
		quick, long := newRandomExperiment(name, size[0], size[1], 6_400>>size[1]), newRandomExperiment("long "+name, size[0], size[1], 8_000_000>>size[1])
		quick.comparesImplementation, long.isLong = true, true
		experiments = append(experiments, quick, long)
	}
	for index := range experiments {
		experiments[index].checksProgress = true
	}
	runExperiments(t, experiments)
}

func TestEvidentMajorityLossLosesNothing(t *testing.T) {
	runExperiments(t, []experiment{
		{name: "empty disks", voterCount: 3, maxTerm: 2, faults: budget{wipes: 2}, allowsEvidentLoss: true, isCoarse: true},
		{name: "empty disk and rollback", voterCount: 3, maxTerm: 2, faults: budget{wipes: 1, rollbacks: 1}, allowsEvidentLoss: true, isCoarse: true},
		{name: "long empty disks of 5", voterCount: 5, maxTerm: 2, faults: budget{wipes: 3}, allowsEvidentLoss: true, isCoarse: true, isLong: true},
	})
}

func TestRebootsWithAPeerDown(t *testing.T) {
	var experiments []experiment
	for _, test := range []struct {
		voterCount             int
		stopCount, rebootCount uint8
		expected               verdict
	}{{3, 1, 1, pass}, {5, 2, 1, pass}, {5, 1, 2, pass}, {5, 1, 4, stall}} {
		name := fmt.Sprintf("%d of %d down and %d", test.stopCount, test.voterCount, test.rebootCount)
		orderly := experiment{
			name: name + " shutdowns", voterCount: test.voterCount, maxTerm: 1, checksProgress: true, isCoarse: true,
			faults: budget{stops: test.stopCount, shutdowns: test.rebootCount}, expected: test.expected,
		}
		crashed, unrecorded := orderly, orderly
		crashed.name, crashed.faults, crashed.expected = name+" crashes", budget{stops: test.stopCount, reboots: test.rebootCount}, stall
		unrecorded.name, unrecorded.variant, unrecorded.expected = name+" shutdowns without a record", noShutdownRecord, stall
		experiments = append(experiments, orderly, crashed, unrecorded)
	}
	runExperiments(t, experiments)
}

// The damaged disks must be a minority of each membership that they know, or the former members form a cell again.
func TestDamagedMajorityOfAFormerMembershipLosesData(t *testing.T) {
	e := newRandomExperiment("long random", 3, 6, 200_000)
	e.ignoresFormerMemberships, e.isLong, e.expected = true, true, dataLoss
	runExperiments(t, []experiment{e})
}

func TestEveryRuleIsNeeded(t *testing.T) {
	newRandomMutant := func(name string, mutation variant, voterCount, nodeCount int, expected verdict) experiment {
		e := newRandomExperiment(name, voterCount, nodeCount, 1_000_000)
		e.variant, e.expected, e.checksProgress = mutation, expected, expected == stall
		return e
	}
	runExperiments(t, []experiment{
		{name: "plain Raft", variant: plainRaft, voterCount: 3, maxTerm: 2, faults: budget{rollbacks: 1}, isCoarse: true, expected: dataLoss},
		{name: "no step down", variant: noStepDown, voterCount: 5, maxTerm: 1, faults: budget{wipes: 1}, expected: twoLeaders},
		{name: "no loss count", variant: noLossCount, voterCount: 3, maxTerm: 2, faults: budget{wipes: 2}, allowsEvidentLoss: true, isCoarse: true, expected: twoLeaders},
		{
			name: "no lost floor", variant: noLostFloor, voterCount: 3, maxTerm: 2, faults: budget{wipes: 1, rollbacks: 1},
			allowsEvidentLoss: true, isCoarse: true, expected: dataLoss,
		},
		newRandomMutant("unrecovered witness", unrecoveredWitness, 5, 5, dataLoss),
		{
			name: "record without witnesses", variant: recordWithoutWitnesses, voterCount: 3, maxTerm: 1, faults: budget{stops: 1, shutdowns: 2},
			shutdownKeepsProof: true, checksProgress: true, expected: stall,
		},
		{
			name: "round survives a fence", variant: roundSurvivesFence, voterCount: 5, maxTerm: 3, faults: budget{wipes: 2, rollbacks: 1},
			prefix: floorRefreshPrefix, isCoarse: true, expected: dataLoss,
		},
		newRandomMutant("no floor", noFloor, 3, 3, dataLoss),
		newRandomMutant("vote not spent", voteNotSpent, 3, 3, twoLeaders),
		newRandomMutant("no floor inheritance", noFloorInheritance, 5, 5, dataLoss),
		newRandomMutant("no floor refresh", noFloorRefresh, 3, 3, stall),
		newRandomMutant("record keeps the proof", recordKeepsProof, 3, 3, dataLoss),
		newRandomMutant("record while unrecovered", recordWhileUnrecovered, 3, 3, dataLoss),
		newRandomMutant("one witness fewer", oneWitnessFewer, 5, 5, dataLoss),
		newRandomMutant("no excluded peer", noExcludedPeer, 3, 3, dataLoss),
		newRandomMutant("no check round", noCheckRound, 3, 3, dataLoss),
		newRandomMutant("record survives its check", recordSurvivesCheck, 3, 3, dataLoss),
		newRandomMutant("no second round", noSecondRound, 3, 3, dataLoss),
		newReplacedWitnessExperiment(witnessWithLaterMembership, dataLoss),
		newUnawareVoterExperiment(noCommitNotice, stall),
		newRandomMutant("own membership decides", ownMembershipDecides, 3, 5, dataLoss),
	})
}
