//go:build faults

package faults_test

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/harness"
)

var previousBinaryFlag = flag.String("release-0.1.0", "", "`path` of the binary of release 0.1.0, built with the tag faults")

const (
	migrationStartMessage = "migrating the data of release 0.1.0"
	migrationEndMessage   = "migrated the data of release 0.1.0"
)

// TestMigration stops a real cell of release 0.1.0 under load, and continues its data with this build.
func TestMigration(t *testing.T) {
	if *previousBinaryFlag == "" {
		t.Skip("make test-migration sets -release-0.1.0")
	}
	migrations := []scenario{
		{name: "Kill", injectFaults: migrateAfterKill, configureRun: startPreviousRelease(checkpointOften, loseActions, omitChangedSnapshotRules), onlyNodeCount: 3},
		{name: "NoCheckpoint", injectFaults: migrateAfterKill, configureRun: startPreviousRelease(), onlyNodeCount: 3},
		{name: "PowerCut", injectFaults: migrateAfterPowerCut, configureRun: startPreviousRelease(checkpointOften), onlyNodeCount: 5},
		{name: "Interrupted", injectFaults: interruptMigration, configureRun: startPreviousRelease(checkpointOften), onlyNodeCount: 3},
		{name: "AbsentNode", injectFaults: migrateWithoutOneNode, configureRun: startPreviousRelease(checkpointOften), onlyNodeCount: 3},
		{name: "EmptyNode", injectFaults: migrateWithEmptyNode, configureRun: startPreviousRelease(checkpointOften), onlyNodeCount: 3},
		{name: "RunningPeer", injectFaults: meetRunningPeer, configureRun: startPreviousRelease(checkpointOften), onlyNodeCount: 3},
		{name: "Backup", injectFaults: migrateBackup, configureRun: startPreviousRelease(), onlyNodeCount: 3},
	}
	for index := range migrations {
		migrations[index].shortNodeCount = migrations[index].onlyNodeCount
	}
	runScenarios(t, migrations...)
}

func startPreviousRelease(further ...func(*setup)) func(*setup) {
	return func(s *setup) {
		s.nextBinary = s.cellOptions.Binary
		s.cellOptions.Binary = *previousBinaryFlag
		s.hasWebhook = true
		// The ground truth has the rules of this build. TestMigrationKeepsStoredVerdicts covers the raised limits, which
		// release 0.1.0 evaluates differently.
		delete(s.fleet.Bugs, simulator.BugCapacityDoubled)
		for _, configure := range further {
			configure(s)
		}
	}
}

// omitChangedSnapshotRules removes the bugs that only this build reports in a snapshot after a lost window.
func omitChangedSnapshotRules(s *setup) {
	for _, bug := range []simulator.Bug{simulator.BugEarlyRelease, simulator.BugIgnoredDedication, simulator.BugClaimNameCollision} {
		delete(s.fleet.Bugs, bug)
	}
}

// operatorState is what a migration must keep besides the verdicts, alerts and deliveries, which the history checks.
type operatorState struct {
	lease     api.Lease
	config    config.Config
	incidents []api.Incident
}

func (r *run) readOperatorState(node *localcell.Node) (state operatorState) {
	ctx := r.newContext(progressTimeout)
	var err error
	// A request with the wrong generation changes nothing.
	state.lease, err = node.Client.SwapLease(ctx, "leased", api.Lease{Generation: math.MaxInt32})
	require.NoError(r, err)
	require.NoError(r, node.Client.Call(ctx, http.MethodGet, "/v1/config", nil, &state.config))
	state.incidents, err = node.Client.Incidents(ctx, "", true)
	require.NoError(r, err)
	return state
}

// migrateCell leaves a gap open and a lease that only the log has, runs upgrade, and compares what operators see.
func (r *run) migrateCell(upgrade func()) {
	source := r.recorder.Sources()[1]
	if r.fleet.LossRate == 0 {
		source.OpenGap()
	}
	time.Sleep(shortCheckpointInterval * 3 / 2)
	_, err := r.members[0].Client.SwapLease(r.newContext(progressTimeout), "leased", api.Lease{Holder: "agent", Cursor: "cursor"})
	require.NoError(r, err)
	before := r.readOperatorState(r.members[0])
	require.NotEmpty(r, before.incidents)
	require.NotEmpty(r, before.config.Receivers)

	upgrade()
	r.expectations.UpgradeEnd = r.recorder.Now()
	if r.fleet.LossRate == 0 {
		source.FillGap()
	}
	r.waitUntilHealthy()
	for _, node := range r.members {
		after := r.readOperatorState(node)
		require.Equal(r, before.lease, after.lease)
		require.Equal(r, before.config, after.config)
		for _, expected := range before.incidents {
			index := slices.IndexFunc(after.incidents, func(incident api.Incident) bool { return incident.ID == expected.ID })
			require.NotEqual(r, -1, index, "%s lacks incident %s", node.Name, expected.ID)
			require.Equal(r, expected.OpenedAt, after.incidents[index].OpenedAt)
			require.GreaterOrEqual(r, after.incidents[index].AlertCount, expected.AlertCount)
		}
	}
	// The nodes continue from checkpoints of the new format.
	time.Sleep(faultDuration)
	r.restartCellAfterPowerCut()
}

// recordUpgradeStart must precede each start of a member with this build.
func (r *run) recordUpgradeStart() {
	r.expectations.UpgradeStart = cmp.Or(r.expectations.UpgradeStart, r.recorder.Now())
}

func (r *run) startUpgradedNodes(nodes ...*localcell.Node) {
	r.recordUpgradeStart()
	r.cellOptions.Binary = r.nextBinary
	for _, node := range nodes {
		node.Command = []string{r.nextBinary}
	}
	r.startNodes(nodes...)
}

// makeLogsDiverge leaves acknowledged actions that no cut covers, and entries that only the leader of the control log has.
func (r *run) makeLogsDiverge() {
	require.NoError(r, os.WriteFile(getStallPath(r.cell), []byte("0"), 0o600))
	time.Sleep(200 * time.Millisecond)
	r.network.partitionNodes(r.members[:1], r.members)
	require.NoError(r, os.WriteFile(getStallPath(r.cell), nil, 0o600))
	time.Sleep(100 * time.Millisecond)
}

func migrateAfterKill(r *run) {
	r.migrateCell(func() {
		r.makeLogsDiverge()
		r.killNodes(r.members...)
		r.network.unblockTraffic(r.members)
		r.startUpgradedNodes(r.members...)
	})
}

func migrateAfterPowerCut(r *run) {
	r.migrateCell(func() {
		r.cutPower(r.members...)
		r.startUpgradedNodes(r.members...)
	})
}

// interruptMigration cuts the power of the cell during the replay, and then as soon as one node has converted its state.
func interruptMigration(r *run) {
	r.migrateCell(func() {
		r.killNodes(r.members...)
		random := rand.New(rand.NewPCG(1, 1))
		for attempt := range 4 {
			message := migrationStartMessage
			if attempt == 3 {
				message = migrationEndMessage
			}
			earlierCount := r.countLogMessages(message)
			r.startUpgradedNodes(r.members...)
			r.waitUntil("a node logs: "+message, func() bool { return r.countLogMessages(message) > earlierCount })
			if attempt < 3 {
				time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
			}
			r.killNodes(r.members...)
			if r.countLogMessages(migrationEndMessage) > 0 {
				break
			}
		}
		r.startUpgradedNodes(r.members...)
	})
}

func migrateWithoutOneNode(r *run) {
	absent := r.members[2]
	r.killNodes(absent)
	r.migrateCell(func() {
		present := r.listOtherMembers(absent)
		r.killNodes(present...)
		r.startUpgradedNodes(present...)
		for _, node := range present {
			require.NoError(r, node.WaitUntilReady(r.newContext(progressTimeout)))
		}
		time.Sleep(faultDuration)
		r.startUpgradedNodes(absent)
	})
}

func migrateWithEmptyNode(r *run) {
	r.migrateCell(func() {
		r.killNodes(r.members...)
		r.eraseDisks(r.members[0])
		r.startUpgradedNodes(r.members...)
	})
}

// meetRunningPeer starts a rolling upgrade, which this release refuses, and takes it back.
func meetRunningPeer(r *run) {
	node := r.members[2]
	require.NoError(r, node.Stop(r.newContext(progressTimeout)))
	expectedFiles := harness.HashFiles(r.t, node.DataDirectory)
	r.recordUpgradeStart()
	node.Command = []string{r.nextBinary}
	r.startNodes(node)
	r.waitUntil(node.Name+" has exited", func() bool { return !node.IsRunning() })
	require.Contains(r, strings.ToLower(node.ReadLogTail()), "stop every node")
	require.Equal(r, expectedFiles, harness.HashFiles(r.t, node.DataDirectory))
	node.Command = []string{r.cellOptions.Binary}
	r.startNodes(node)
	r.waitUntilHealthy()

	r.migrateCell(func() {
		for _, member := range r.members {
			require.NoError(r, member.Stop(r.newContext(progressTimeout)))
		}
		r.startUpgradedNodes(r.members...)
	})
}

// migrateBackup restores a backup that release 0.1.0 took under load into a cell of this build.
func migrateBackup(r *run) {
	r.expectations.HasRestore = true
	r.expectations.UpgradeStart, r.expectations.UpgradeEnd = math.MaxInt64, math.MaxInt64 // The recorded cell stays on release 0.1.0.
	path := filepath.Join(r.cell.Directory, "under-load.backup")
	statusBefore, alertsBefore := r.getStatus(r.members[0]), r.readAlerts(r.members[0])
	r.runCommand("backup", path)
	r.cellOptions.Binary = r.nextBinary
	restored := r.createCell(r, r.cellOptions)
	r.restoreCell(restored, path)
	r.compareVerdicts(restored.Nodes[1], statusBefore)
	require.Equal(r, alertsBefore, r.readAlerts(restored.Nodes[2])[:len(alertsBefore)])
}
