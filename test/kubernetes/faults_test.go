//go:build kubernetes

package kubernetes

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
	"github.com/to-harbor/plimsoll/test/kubernetes/workload"
)

// faultRun injects faults into an environment under load.
type faultRun struct {
	*environment
	churn *workload.Churn
	// agents holds the active agent of each of bothClusters.
	agents []*controlplane.Program
	// triggered lists the bugs that must each have raised an alert.
	triggered []injectedBug
}

func TestFaultsEndInRightVerdictsOrLostWindow(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{WithControllers: true})
	// No fault is aimed at this recorder, so its recording is the reference.
	recorder, referencePath := e.startRecorder(etcdCluster)
	r := &faultRun{environment: e, agents: e.startBothAgents(), churn: e.startChurn(time.Second, 0)}
	first := e.waitUntilCurrent(bothClusters...)
	// Only a charge that was frozen before the faults reveals these bugs after them.
	bugsBeforeRestart := []injectedBug{e.injectBug(droppedDevice, "restart-dropped"), e.injectBug(loweredCost, "restart-repriced")}
	bugsBeforeCompaction := []injectedBug{e.injectBug(droppedDevice, "compaction-dropped"), e.injectBug(loweredCost, "compaction-repriced")}

	r.killAndRestartAgents(func() { r.triggerBugs(e.injectBug(droppedDevice, "while-killed")) })
	r.pauseAgentsUntilTakeover()
	r.compactWhileCellIsDown()
	for _, cluster := range bothClusters {
		require.Empty(t, e.listLostWindows(cluster, first), cluster)
	}

	e.RestartAPIServer()
	r.waitForLoad()
	e.waitUntilCurrent(bothClusters...)
	r.triggerBugs(bugsBeforeRestart...)
	beforeCompaction := e.waitUntilCurrent(bothClusters...)
	require.Empty(t, e.listLostWindows(etcdCluster, first), "the etcd source does not depend on the API server's history")

	r.killAndRestartAgents(r.compactUnderLoad)
	require.Len(t, e.listLostWindows(etcdCluster, beforeCompaction), 1)
	// The API server's cache outlives a compaction, so its source loses history only if the server restarts too.
	r.killAndRestartAgents(func() {
		r.compactUnderLoad()
		e.RestartAPIServer()
	})
	require.NotEmpty(t, e.listLostWindows(apiServerCluster, beforeCompaction))
	r.triggerBugs(bugsBeforeCompaction...)

	last := e.waitUntilCurrent(bothClusters...)
	require.NoError(t, recorder.Stop())
	require.NotContains(t, recorder.ReadLog(), "reading the cluster again", "the reference recording was interrupted")
	output, _ := harness.RunCommand(t, 1, "check", "--all", "--output=json", referencePath)
	reference := indexVerdicts(t, decodeLines[api.Verdict](t, output), first, last)
	for _, cluster := range bothClusters {
		r.requireReferenceVerdicts(cluster, reference, first, last)
	}
}

func (r *faultRun) triggerBugs(bugs ...injectedBug) {
	for _, bug := range bugs {
		r.triggerOvercommit(bug)
	}
	r.triggered = append(r.triggered, bugs...)
}

func (r *faultRun) waitForLoad() { r.waitForCreatedPods(r.churn, r.churn.CreatedCount.Load()+30) }

// compactUnderLoad compacts a revision that running watches have passed and stopped agents have not reached.
func (r *faultRun) compactUnderLoad() {
	r.waitForLoad()
	revision := r.Etcd.ReadRevision()
	r.waitForLoad()
	r.Etcd.CompactHistory(revision)
}

func (r *faultRun) killAndRestartAgents(whileKilled func()) {
	for _, agent := range r.agents {
		agent.Kill()
	}
	whileKilled()
	for _, agent := range r.agents {
		agent.Start()
	}
	r.waitUntilCurrent(bothClusters...)
}

func (r *faultRun) pauseAgentsUntilTakeover() {
	paused := r.agents
	r.agents = r.startBothAgents()
	for index, agent := range paused {
		r.agents[index].WaitForOutput("standing by")
		require.NoError(r.t, agent.Signal(syscall.SIGSTOP))
	}
	r.triggerBugs(r.injectBug(loweredCost, "while-paused"))
	r.waitUntilCurrent(bothClusters...)
	for _, agent := range paused {
		require.NoError(r.t, agent.Signal(syscall.SIGCONT))
		agent.WaitForOutput("lost the lease")
		require.NoError(r.t, agent.Stop())
	}
}

func (r *faultRun) compactWhileCellIsDown() {
	r.cell.Kill()
	r.triggerBugs(r.injectBug(droppedDevice, "while-cell-down"))
	r.compactUnderLoad()
	require.NoError(r.t, r.cell.Start(r.t.Context()))
	r.waitUntilCurrent(bothClusters...)
}

func (r *faultRun) requireReferenceVerdicts(cluster string, reference map[int64]api.Verdict, first, last int64) {
	windows, verdicts := r.listLostWindows(cluster, first), r.readVerdicts(cluster, first, last)
	// The snapshot that ends a lost window has the version after it.
	isReplacedBySnapshot := func(version int64, _ api.Verdict) bool {
		return slices.ContainsFunc(windows, func(window api.VersionRange) bool { return window.From <= version && version <= window.To+1 })
	}
	expected := maps.Clone(reference)
	maps.DeleteFunc(expected, isReplacedBySnapshot)
	for version, verdict := range expected {
		require.Equal(r.t, verdict, verdicts[version], "%s:%d", cluster, version)
	}
	alerts := r.listAlerts(cluster)
	require.Len(r.t, alerts, len(r.triggered))
	for index, bug := range r.triggered {
		requireOvercommitAlert(r.t, bug, alerts[index])
	}
	r.t.Logf("%s: %d of %d reference verdicts are outside the lost windows %v", cluster, len(expected), len(reference), windows)
}

func TestStoreRestoredFromBackupStartsEpoch(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	e.Etcd.Kill()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(e.Etcd.DataDirectory)))
	e.Etcd.Start()
	e.WaitUntilReady()
	e.startBothAgents()

	e.APIServer.Kill()
	e.Etcd.Kill()
	for _, cluster := range bothClusters {
		e.waitForStatus(cluster, func(status api.ClusterStatus) bool { return status.Reason == api.ReasonSourceSilent })
	}
	require.NoError(t, os.RemoveAll(e.Etcd.DataDirectory))
	require.NoError(t, os.Rename(backupDirectory, e.Etcd.DataDirectory))
	e.Etcd.Start()
	e.RestartAPIServer()
	for _, cluster := range bothClusters {
		e.waitUntilCurrent(cluster + "@2")
		status := e.readStatus(cluster)
		require.True(t, status.Retired)
		require.Empty(t, status.SourceFaults)
	}
}
