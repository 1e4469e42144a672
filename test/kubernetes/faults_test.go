//go:build kubernetes

package kubernetes

import (
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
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
	pods      *podHistory
}

func TestFaultsEndInRightVerdictsOrLostWindow(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{WithControllers: true})
	// No fault is aimed at this recorder, so its recording is the reference.
	recorder, referencePath := e.startRecorder(etcdCluster)
	r := &faultRun{environment: e, pods: e.recordPodHistory(), agents: e.startBothAgents(), churn: e.startChurn(time.Second, 0)}
	first := e.waitUntilCurrent(bothClusters...)
	r.overcommitNode()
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
		isLostWindow := func(incident api.Incident) bool { return incident.Rule == api.IncidentWindowLost }
		require.True(t, slices.ContainsFunc(e.listIncidents(cluster), isLostWindow), "the lost windows of %s did not page", cluster)
	}
}

func (r *faultRun) triggerBugs(bugs ...injectedBug) {
	for _, bug := range bugs {
		r.triggerOvercommit(bug)
	}
	r.triggered = append(r.triggered, bugs...)
}

// overcommitNode does what the scheduler does rarely, so that each run exercises requireNodeOvercommitAlerts.
func (r *faultRun) overcommitNode() {
	node := newReservedNode("overcommitted")
	r.CreateObjects(node)
	for _, name := range []string{"fits", "exceeds"} {
		pod := kubetest.NewPod("acme", name, "5")
		pod.Spec.SchedulerName = "test"
		r.CreateObjects(pod)
		binding := &corev1.Binding{ObjectMeta: pod.ObjectMeta, Target: corev1.ObjectReference{Kind: "Node", Name: node.Name}}
		require.NoError(r.t, r.Client.CoreV1().Pods(pod.Namespace).Bind(r.t.Context(), binding, metav1.CreateOptions{}))
	}
	require.NoError(r.t, r.Client.CoreV1().Pods("acme").Delete(r.t.Context(), "exceeds", *metav1.NewDeleteOptions(0)))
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
	isReplacedBySnapshot := func(version int64) bool {
		return slices.ContainsFunc(windows, func(window api.VersionRange) bool { return window.From <= version && version <= window.To+1 })
	}
	expected := maps.Clone(reference)
	maps.DeleteFunc(expected, func(version int64, _ api.Verdict) bool { return isReplacedBySnapshot(version) })
	for version, verdict := range expected {
		require.Equal(r.t, verdict, verdicts[version], "%s:%d", cluster, version)
	}
	var nodeAlerts, deviceAlerts []api.Alert
	for _, alert := range r.listAlerts(cluster) {
		if slices.Equal(alert.Rules, []api.Rule{api.RuleNodeOvercommit}) {
			nodeAlerts = append(nodeAlerts, alert)
		} else {
			deviceAlerts = append(deviceAlerts, alert)
		}
	}
	require.Len(r.t, deviceAlerts, len(r.triggered))
	for index, bug := range r.triggered {
		requireOvercommitAlert(r.t, bug, deviceAlerts[index])
	}
	r.requireNodeOvercommitAlerts(nodeAlerts, last, isReplacedBySnapshot)
	r.t.Logf("%s: %d of %d reference verdicts are outside the lost windows %v", cluster, len(expected), len(reference), windows)
}

// requireNodeOvercommitAlerts checks that alerts are exactly the over-commits of CPU in etcd's history up to last.
// The real scheduler causes some: if the API server is killed between the commit of a binding and its response, the
// scheduler forgets the pod, and uses its capacity again until its watch is back.
func (r *faultRun) requireNodeOvercommitAlerts(alerts []api.Alert, last int64, isReplacedBySnapshot func(int64) bool) {
	require.NotEmpty(r.t, alerts)
	// The load continues, and the alerts are complete up to the newest.
	last = max(last, alerts[len(alerts)-1].Version)
	changes := r.listCPUChanges(r.pods, last)
	var expected, actual []int64
	for _, change := range changes {
		if change.isOvercommit && change.revision <= last && !isReplacedBySnapshot(change.revision) {
			expected = append(expected, change.revision)
		}
	}
	for _, alert := range alerts {
		if isReplacedBySnapshot(alert.Version) {
			next := slices.IndexFunc(changes, func(change cpuChange) bool { return change.revision > alert.Version })
			require.True(r.t, changes[next-1].hasOvercommittedNode, "the history does not confirm %+v", alert)
		} else {
			actual = append(actual, alert.Version)
		}
	}
	require.Equal(r.t, expected, actual)
	r.t.Logf("confirmed the over-commits of CPU at %v", actual)
}

func TestStoreRestoredFromBackupStartsEpoch(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{})
	backupDirectory := e.Etcd.BackUpData()
	e.WaitUntilReady()
	e.startAllAgents()

	e.APIServer.Kill()
	e.Etcd.Kill()
	for _, cluster := range allClusters {
		e.waitForStatus(cluster, func(status api.ClusterStatus) bool { return status.Reason == api.ReasonSourceSilent })
	}
	e.Etcd.RestoreData(backupDirectory)
	e.RestartAPIServer()
	for _, cluster := range allClusters {
		e.waitUntilCurrent(cluster + "@2")
		status := e.readStatus(cluster)
		require.True(t, status.Retired)
		require.Empty(t, status.SourceFaults)
	}
}
