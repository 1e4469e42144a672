package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

// shutDown stops the nodes in order and at the same time, as SIGTERM does.
func (c *testCell) shutDown(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.ShutDownNode(name, func() { c.StopNode(name) })
	}
	c.waitUntil(replica.ShutdownTimeout+time.Second, func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return c.GetMachine(name).IsRunning() })
	})
}

// requirePromptCommit requires that the node name commits to every group within 3 s.
func (c *testCell) requirePromptCommit(name string) {
	c.t.Helper()
	startedAt := c.world.GetElapsed()
	c.commitMany(name, groupCount)
	require.Less(c.t, c.world.GetElapsed()-startedAt, 3*time.Second)
}

func TestOrderlyRebootNeedsOnlyAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		size              int
		stopped, rebooted []string
	}{
		"one of three down, the follower reboots": {3, []string{"n3"}, []string{"n2"}},
		"one of three down, the leader reboots":   {3, []string{"n3"}, []string{"n1"}},
		"one of four down, one reboots":           {4, []string{"n1"}, []string{"n2"}},
		"one of five down, two reboot":            {5, []string{"n5"}, []string{"n1", "n2"}},
		"two of five down, one reboots":           {5, []string{"n1", "n4"}, []string{"n2"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCell(t, 1, test.size)
			for _, name := range test.stopped {
				c.StopNode(name)
			}
			// The first shutdown follows the failure at once, and each later one follows the node's own start.
			for range 3 {
				c.shutDown(test.rebooted...)
				for _, name := range test.rebooted {
					c.reboot(name)
				}
				c.requirePromptCommit(test.rebooted[0])
			}
			c.StartAll()
			c.requireProgress()
		})
	}
}

func TestCrashWithAPeerDownWaitsAndNamesIt(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.reboot("n2")
	c.world.RunFor(500 * time.Millisecond)
	require.Empty(t, c.getSet("n2").GetStatus().Waits, "an ordinary start must not page")
	c.world.RunFor(time.Second)
	expected := []replica.Wait{{Node: "n2", Reason: replica.WaitForReports, Peers: []string{"n3"}}}
	require.Equal(t, expected, c.getSet("n2").GetStatus().Waits)
	require.Equal(t, expected, c.getSet("n1").GetStatus().Waits)

	c.StartNode("n3")
	c.requireProgress()
	require.Empty(t, slices.Concat(c.getSet("n1").GetStatus().Waits, c.getSet("n2").GetStatus().Waits))
}

func TestShutdownAmongHealthyPeersKeepsTheRestartProof(t *testing.T) {
	c := startTestCell(t, 1, 3)
	startedAt := c.world.GetElapsed()
	c.shutDown("n2")
	require.Less(t, c.world.GetElapsed()-startedAt, 200*time.Millisecond)
	c.StopNode("n1")
	c.StartNode("n2")
	c.requireProgress()
}

func TestSimultaneousShutdownsWriteNoRecord(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.world.RunFor(2 * time.Second)
	c.shutDown("n1", "n2")
	c.StartNode("n1")
	c.StartNode("n2")
	c.requireProgress()
}

func TestShutdownRecordErasesTheRestartProof(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.shutDown("n2")
	environment := c.GetMachine("n2").Start()
	proof, err := platform.ReadFile(environment.Volatile, environment.VolatilePath)
	require.NoError(t, err)
	require.Equal(t, make([]byte, recovery.ProofBytes), proof)
}

func TestRebootOfEverySurvivorWaits(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.shutDown("n2")
	c.shutDown("n1")
	c.reboot("n1")
	c.reboot("n2")
	c.requireAwaited("n2", "n3")
	c.StartNode("n3")
	c.requireProgress()
}

func TestRecordOfFiveNeedsTwoWitnesses(t *testing.T) {
	c := startTestCell(t, 1, 5)
	c.StopNode("n4")
	c.StopNode("n5")
	c.shutDown("n2")
	c.StopNode("n3")
	c.reboot("n2")
	c.requireAwaited("n2", "n3", "n4", "n5")
	require.True(t, c.getSet("n2").GetStatus().IsRecovering)
}

// writeRecordOnN2 leaves n3 stopped, and n2 stopped with a record that excludes n3. It returns a copy of that disk.
func (c *testCell) writeRecordOnN2() simulated.DiskImage {
	c.StopNode("n3")
	c.shutDown("n2")
	return c.GetMachine("n2").CopyDisk()
}

func (c *testCell) rollBackAndReboot(name string, image simulated.DiskImage) {
	c.GetMachine(name).ReplaceDisk(image)
	c.reboot(name)
}

// Several seeds cover both orders of the random parts of two incarnations with the same counter.
func TestOutdatedRecordIsDetected(t *testing.T) {
	replicatest.RunSeeds(t, 8, func(t *testing.T, seed uint64) {
		c := startTestCell(t, seed, 3)
		recordedDisk := c.writeRecordOnN2()
		c.reboot("n2")
		c.waitForRecovery("n2")
		heal := c.world.Partition([]string{"n1"}, c.getOthers("n1"))
		c.StartNode("n3")
		c.commitMany("n2", 10)
		c.StopNode("n3")
		c.rollBackAndReboot("n2", recordedDisk)
		heal()
		c.requireAwaited("n2", "n3")
		c.StartNode("n3")
		c.requireProgress()
	})
}

func TestExcludedPeerIsNoWitness(t *testing.T) {
	c := startTestCell(t, 1, 3)
	recordedDisk := c.writeRecordOnN2()
	c.reboot("n2")
	c.commitMany("n2", 10)
	c.StopNode("n1")
	c.rollBackAndReboot("n2", recordedDisk)
	c.StartNode("n3")
	c.requireAwaited("n2", "n1")
	c.StartNode("n1")
	c.requireProgress()
}

// If n2 became active before n1 had stored its new incarnation, n1 would confirm the same record again later.
func TestWitnessMustStoreTheNewIncarnation(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.writeRecordOnN2()
	c.reboot("n2")
	recordedIncarnation := c.getSet("n2").GetIncarnation()
	c.waitUntil(time.Second, func() bool { return c.getSet("n2").GetIncarnation() != recordedIncarnation })
	heal := c.world.Partition([]string{"n1"}, c.getOthers("n1"))
	c.StartNode("n3")
	c.requireAwaited("n2", "n1")
	heal()
	c.requireProgress()
}

// If n1 had learned the new incarnation, the record that the power cut brings back would look outdated.
func TestPowerCutBeforeTheNewIncarnationIsSyncedKeepsTheRecordValid(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.writeRecordOnN2()
	c.reboot("n2")
	recordedIncarnation := c.getSet("n2").GetIncarnation()
	c.waitUntil(time.Second, func() bool { return c.getSet("n2").GetIncarnation() != recordedIncarnation })
	c.GetMachine("n2").HangDisk(time.Second)
	c.world.RunFor(500 * time.Millisecond)
	c.reboot("n2")
	c.waitForRecovery("n2")
	c.requirePromptCommit("n2")
}

func TestRecordOnADamagedLogIsIgnored(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.getSet("n1").SetMayLead(false)
	c.commitMany("n2", 100)
	c.shutDown("n2")
	for range 100 {
		c.GetMachine("n2").FlipBit(logDirectory)
	}
	c.reboot("n2")
	c.requireAwaited("n2", "n3")
}

// n2 recovers under a later membership, without the removed nodes n1 and n3. They must not confirm its old record.
func TestFormerMembersAreNoWitnesses(t *testing.T) {
	c := startTestCell(t, 1, 3)
	recordedDisk := c.writeRecordOnN2()
	c.StartNode("n3")
	c.growCell()
	c.growCell()
	c.shrinkCell("n1")
	c.reboot("n2")
	c.requireProgress()
	c.commitMany("n2", 10)

	c.world.Partition([]string{"n1", "n2"}, []string{"n3", "n4", "n5"})
	c.StartNode("n1")
	c.GetMachine("n2").ReplaceDisk(recordedDisk)
	c.reboot("n2")
	c.world.RunFor(3 * time.Second)
	require.True(t, c.getSet("n2").GetStatus().IsRecovering)
}

// TestRandomOrderlyReboots keeps a minority down for good, and reboots the others in turn.
func TestRandomOrderlyReboots(t *testing.T) {
	replicatest.RunSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := startTestCell(t, seed, 3+int(seed%3))
		for range 1 + c.random.IntN((len(c.nodes)-1)/2) {
			c.StopNode(simulated.Pick(c.random, c.GetRunning()))
		}
		for range 10 {
			name := simulated.Pick(c.random, c.GetRunning())
			c.proposeForRandomDuration(name)
			c.shutDown(name)
			c.world.RunFor(simulated.DrawDuration(c.random, 0, 2*time.Second))
			c.reboot(name)
			c.requirePromptCommit(name)
		}
		c.requireProgress()
	})
}

// TestRandomOutdatedRecords isolates a random minority for several steps at a time, while nodes stop in order and
// return with the disks of earlier shutdowns. The other nodes keep committing whenever the protocol lets them.
func TestRandomOutdatedRecords(t *testing.T) {
	replicatest.RunSeeds(t, 20, func(t *testing.T, seed uint64) {
		c := newTestCell(t, seed, 3+int(seed%3))
		c.checkpointInterval = 5 * time.Second
		c.StartAll()
		c.requireProgress()
		var damaged []string
		oldDisks, heal := map[string][]simulated.DiskImage{}, func() {}
		for range 40 {
			members := c.GetMembers()
			c.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
			name := members[0]
			damaged = slices.DeleteFunc(damaged, c.hasCaughtUp)
			switch c.random.IntN(5) {
			case 0, 1:
				heal()
				minoritySize := c.random.IntN((len(members) + 1) / 2)
				heal = c.world.Partition(members[:minoritySize], members[minoritySize:])
			case 2, 3:
				c.shutDown(name)
				oldDisks[name] = append(oldDisks[name], c.GetMachine(name).CopyDisk())
				c.reboot(name)
			default:
				if len(oldDisks[name]) > 0 && 2*(len(damaged)+1) < len(members) {
					damaged = append(damaged, name)
					c.rollBackAndReboot(name, simulated.Pick(c.random, oldDisks[name]))
				}
			}
			c.proposeForRandomDuration(members[1])
			c.world.RunFor(time.Duration(c.random.IntN(2)) * time.Second)
		}
		heal()
		c.requireProgress()
	})
}

// The leader still counts the stopped node as connected. A change that it appended could never commit, and would make it
// unusable as that node's witness.
func TestMembershipRequestAfterAShutdownLeavesTheWitnessUsable(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.world.RunFor(2 * time.Second)
	c.shutDown("n2")
	c.getSet("n1").AddMember("n4", replicatest.GetAddress("n4"), 1, func(error) {})
	c.world.RunFor(5 * time.Second)
	c.reboot("n2")
	c.requirePromptCommit("n2")
}

func TestShutdownRecordOutlastsAStallOfItsWitness(t *testing.T) {
	for _, stall := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond} {
		for delay := time.Duration(0); delay <= time.Second; delay += 200 * time.Millisecond {
			c := startTestCell(t, 1, 3)
			c.StopNode("n3")
			c.world.Schedule(delay, func() { c.GetMachine("n1").Pause(stall) })
			c.shutDown("n2")
			c.reboot("n2")
			c.requirePromptCommit("n2")
		}
	}
}
