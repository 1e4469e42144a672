//go:build faults

package faults_test

import (
	"os"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

// backlogTimeout bounds the wait for a cell that works off tens of millions of actions.
const backlogTimeout = 20 * time.Minute

func useAlertStorm(s *setup) {
	s.fleet, _ = simulator.NewConfig(simulator.PresetAlertStorm) // It fails only for an unknown preset.
}

// loseActions makes the sources lose actions and recover with snapshots of several parts.
func loseActions(s *setup) { s.fleet.LossRate = 0.3 / s.rate }

func failNodesDuringSnapshots(r *run) {
	for _, fault := range []nodeFault{killFault, symmetricPartitionFault, emptyDiskFault, powerLossFault} {
		fault.injectAndRepair(r, []*localcell.Node{r.findNode(roleLeader)})
		r.waitUntilHealthy()
	}
}

// restrictToOneCore lowers the capacity of the cell, so that one machine can offer ten times as much.
func restrictToOneCore(s *setup) { s.cellOptions.Environment = []string{"GOMAXPROCS=1"} }

// overloadCell measures the capacity of the cell, and then offers ten times that. The sources keep up to a
// million actions in flight. The cell may refuse them, but must check all that it acknowledges, in bounded memory.
func overloadCell(r *run) {
	monitor := r.startMonitor(time.Second / 4)
	measureThroughput := func(offerLoad func()) float64 {
		start, startCount := time.Now(), r.recorder.CountActions()
		offerLoad()
		require.NoError(r, r.recorder.WaitUntilSent(r.newContext(backlogTimeout)))
		r.waitUntilHealthy()
		return float64(r.recorder.CountActions()-startCount) / time.Since(start).Seconds()
	}
	capacity := measureThroughput(func() { r.recorder.AddBacklog(2_000_000) })
	throughput := measureThroughput(func() {
		r.recorder.SetRate(10 * capacity)
		time.Sleep(faultDuration)
		r.recorder.SetRate(r.rate)
	})
	r.t.Logf("overload: capacity %.0f actions/s; offered ten times that, the cell checked %.0f actions/s", capacity, throughput)
	monitor.checkPeaks(maxDiskBytes)
}

func catchUpAfterMissedActions(r *run) {
	node := r.findNode(roleFollower)
	r.killNodes(node)
	startCount := r.recorder.CountActions()
	r.recorder.AddBacklog(missedActionCount)
	require.NoError(r, r.recorder.WaitUntilSent(r.newContext(backlogTimeout)))
	r.waitUntilCurrent(r.listOtherMembers(node)...)
	r.measureCatchUp(node, "old disk", startCount)

	r.killNodes(node)
	r.eraseDisks(node)
	require.NoError(r, os.RemoveAll(node.RuntimeDirectory))
	r.measureCatchUp(node, "empty disk", 0)

	r.restartCellAfterPowerCut()
}

// measureCatchUp starts node, whose disk holds at most storedCount actions.
func (r *run) measureCatchUp(node *localcell.Node, disk string, storedCount int) {
	prepareMeasurement()
	time.Sleep(faultDuration) // The measured time starts 2 s before the node does, and must not include the kill.
	missedCount := r.recorder.CountActions() - storedCount
	require.GreaterOrEqual(r, missedCount, missedActionCount)
	r.expectLatency(history.LatencyLimit{Name: "catch-up with " + disk, P99: undisturbedP99}, 1, func() {
		start := time.Now()
		r.startNodes(node)
		require.NoError(r, node.WaitUntilReady(r.newContext(backlogTimeout)))
		readyTime := time.Since(start)
		r.t.Logf("catch-up: %s, %d actions missed, ready after %.2f s", disk, missedCount, readyTime.Seconds())
		assert.LessOrEqual(r, readyTime, maxCatchUpTime, "time to become ready with %s", disk)
		r.waitUntilRepaired(node)
		repairTime := time.Since(start)
		r.t.Logf("catch-up: %s, repaired after %.2f s", disk, repairTime.Seconds())
		assert.LessOrEqual(r, repairTime, maxCatchUpTime, "time to have the whole history with %s", disk)
	})
}

func addOperator(s *setup) {
	s.hasWebhook = true
	s.hasOperator = true
	checkpointOften(s)
}

// failNodesUnderOperator leaves writes of the configuration and pages unfinished at nodes that return later.
func failNodesUnderOperator(r *run) {
	injectIntoLeaderAndSuccessor(newPauseFault(2*time.Second), symmetricPartitionFault)(r)
	injectIntoRoles([]role{roleLeader}, []nodeFault{killFault, emptyDiskFault})(r)
	r.restartCellAfterPowerCut()
}
