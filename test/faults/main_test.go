//go:build faults

// Package faults_test injects faults into cells of real processes under load, and checks the recorded history
// against the promises of docs/concepts/guarantees.md. It needs Linux.
//
// With -short it runs the scenarios that have a shortNodeCount, under a load in proportion to the core count, and
// checks safety and progress but no time limit.
package faults_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/harness"
)

var (
	secureFlag       = flag.Bool("secure", false, "run every cell with TLS, tokens and signed webhooks")
	logDirectoryFlag = flag.String("log-directory", "", "directory that receives the node logs of every scenario")
)

// The limits. They were fixed before the first run: when one is exceeded, fix the system.
const (
	promisedP99          = 3 * time.Second
	maxSingleFaultDelay  = 1500 * time.Millisecond
	maxStalledShardDelay = 2300 * time.Millisecond
	undisturbedP99       = 100 * time.Millisecond
	missedActionCount    = 36_000_000
	maxCatchUpTime       = 20 * time.Second
	longRunDuration      = 30 * time.Minute
	maxResidentBytes     = 3 << 30
	maxMemoryGrowth      = 1.25
	// maxDiskBytes is less than the log of a long run at 60 bytes an action.
	maxDiskBytes        = 3 << 30
	maxDiskBytesWithGap = 6 << 30
	// progressTimeout bounds each wait for a healthy cell. It detects a cell that is stuck, not one that is slow.
	progressTimeout = 2 * time.Minute
)

type scenario struct {
	name         string
	injectFaults func(*run)
	// preset is the workload, if that is not the reference fleet.
	preset simulator.Preset
	// configureRun, if set, changes the setup before the cell starts.
	configureRun func(*setup)
	// onlyNodeCount, if set, restricts the scenario to one of the cell sizes 3 and 5.
	onlyNodeCount int
	// shortNodeCount is the cell size under -short. 0 leaves the scenario out.
	shortNodeCount int
}

var scenarios = []scenario{
	{name: "Kill", injectFaults: injectIntoEachRole(killFault), shortNodeCount: 3},
	{name: "ShortPause", injectFaults: injectIntoEachRole(newPauseFault(2 * time.Second)), shortNodeCount: 3},
	{name: "LongPause", injectFaults: injectIntoEachRole(newPauseFault(30 * time.Second)), shortNodeCount: 3},
	{name: "PowerLoss", injectFaults: injectIntoEachRole(powerLossFault), shortNodeCount: 3},
	{name: "SymmetricPartition", injectFaults: injectIntoEachRole(symmetricPartitionFault), shortNodeCount: 3},
	{name: "OneWayPartition", injectFaults: injectIntoLeaderAndSuccessor(inboundPartitionFault, outboundPartitionFault), shortNodeCount: 3},
	{name: "UnstablePartition", injectFaults: injectIntoLeaderAndSuccessor(flappingPartitionFault, brokenLinkFault), shortNodeCount: 3},
	{name: "HungDisk", injectFaults: injectIntoLeaderAndSuccessor(hungDiskFault), shortNodeCount: 3},
	{name: "SlowDisk", injectFaults: injectIntoLeaderAndSuccessor(newSlowDiskFault(100*time.Millisecond), newSlowDiskFault(time.Second)), shortNodeCount: 3},
	{name: "FullDisk", injectFaults: injectIntoLeaderAndSuccessor(fullDiskFault), shortNodeCount: 3},
	{name: "LostDisk", injectFaults: injectIntoLeaderAndSuccessor(oldDiskFault, emptyDiskFault), configureRun: checkpointOften, shortNodeCount: 3},
	{name: "EveryDiskReplaced", injectFaults: replaceEveryDisk, configureRun: checkpointOften, onlyNodeCount: 3, shortNodeCount: 3},
	{name: "LostDiskWithLaggingPeers", injectFaults: loseDiskWithLaggingPeers, configureRun: addWebhook, shortNodeCount: 3},
	{name: "FlippedBits", injectFaults: flipBitsInEachDirectory, configureRun: checkpointOften, shortNodeCount: 3},
	{name: "LiveDamage", injectFaults: damageLiveFiles, configureRun: checkpointOften, onlyNodeCount: 3, shortNodeCount: 3},
	{name: "ClockJumps", injectFaults: jumpClocks, shortNodeCount: 3},
	{name: "StalledShard", injectFaults: stallShards, shortNodeCount: 3},
	{name: "QuorumLoss", injectFaults: loseQuorum, shortNodeCount: 3},
	{name: "TwoOfFiveDown", injectFaults: failTwoNodes, onlyNodeCount: 5, shortNodeCount: 5},
	{name: "CellPowerCut", injectFaults: cutCellPower, configureRun: checkpointOften, shortNodeCount: 3},
	{name: "RollingRestart", injectFaults: restartEachNode, shortNodeCount: 5},
	{name: "RollingUpgrade", injectFaults: upgradeEachNode, configureRun: buildNextRelease, onlyNodeCount: 3, shortNodeCount: 3},
	{name: "AlertStorm", injectFaults: injectIntoLeaderAndSuccessor(killFault), configureRun: useAlertStorm},
	{name: "LostHistory", injectFaults: failNodesDuringSnapshots, configureRun: loseActions, shortNodeCount: 3},
	{name: "Overload", injectFaults: overloadCell, configureRun: restrictToOneCore},
	{name: "Membership", injectFaults: changeMembership, configureRun: addSpareNodes, onlyNodeCount: 3, shortNodeCount: 3},
	{name: "BackupAndRestore", injectFaults: restoreBackups, shortNodeCount: 3},
	{name: "Operator", injectFaults: failNodesUnderOperator, configureRun: addOperator, shortNodeCount: 3},
	{name: "GPUCloud", injectFaults: injectIntoLeaderAndSuccessor(killFault, symmetricPartitionFault, emptyDiskFault), preset: simulator.PresetGPUCloud, configureRun: checkpointOften, shortNodeCount: 3},
	{name: "GPUCloudPowerCut", injectFaults: cutCellPower, preset: simulator.PresetGPUCloud, configureRun: checkpointOften, onlyNodeCount: 3},
	{name: "GPUCloudLostHistory", injectFaults: failNodesDuringSnapshots, preset: simulator.PresetGPUCloud, configureRun: loseActions, onlyNodeCount: 3},
}

func TestMain(m *testing.M) { harness.RunTests(m, "-tags=faults") }

func TestFaults(t *testing.T) { runScenarios(t, scenarios...) }

// TestCatchUp sends its actions as fast as the cell accepts them, so it does not share the machine with TestFaults.
func TestCatchUp(t *testing.T) {
	if testing.Short() {
		t.Skip("it checks a time limit, which needs an idle machine")
	}
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runScenarios(t, scenario{name: "MissedActions", injectFaults: catchUpAfterMissedActions, onlyNodeCount: nodeCount})
		})
	}
}

func TestLongRuns(t *testing.T) {
	if testing.Short() {
		t.Skipf("each scenario takes %v", longRunDuration)
	}
	runScenarios(t,
		scenario{name: "OpenGap", injectFaults: keepGapsOpen, configureRun: extendGapTimeout, onlyNodeCount: 3},
		scenario{name: "RandomFaults", injectFaults: injectRandomFaults, onlyNodeCount: 3},
	)
}

func runScenarios(t *testing.T, selected ...scenario) {
	scenarioCount := 0
	for _, nodeCount := range []int{3, 5} {
		for _, s := range selected {
			if (s.onlyNodeCount != 0 && s.onlyNodeCount != nodeCount) || (testing.Short() && s.shortNodeCount != nodeCount) {
				continue
			}
			scenarioCount++
			t.Run(fmt.Sprintf("%s-%d", s.name, nodeCount), func(t *testing.T) {
				t.Parallel()
				require.NoError(t, runScenario(t, harness.Binary, s, nodeCount))
			})
		}
	}
	require.NotZero(t, scenarioCount, "no scenario applies with -short=%t", testing.Short())
}
