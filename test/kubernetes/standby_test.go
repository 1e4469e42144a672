//go:build kubernetes

package kubernetes

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

var (
	release020Flag = flag.String("release-0.2.0", "../../.tools/plimsoll-0.2.0", "`file` of the binary of release 0.2.0")
	release030Flag = flag.String("release-0.3.0", "../../.tools/plimsoll-0.3.0", "`file` of the binary of release 0.3.0")
)

// overcommitPause separates the violations of an overcommitRun.
const overcommitPause = 100 * time.Millisecond

// probedAgent is an agent that serves its probes.
type probedAgent struct {
	*controlplane.Program
	address string
}

// startProbedAgent does not wait for the agent.
func (e *environment) startProbedAgent(binary, cluster string, arguments ...string) probedAgent {
	address := controlplane.ReserveAddress(e.t)
	command := slices.Concat([]string{binary}, e.buildAgentCommand(cluster)[1:], []string{"--server=" + e.servers, "--listen=" + address}, arguments)
	return probedAgent{controlplane.StartProgram(e.t, command...), address}
}

// startReadyAgent waits as a rolling update does.
func (e *environment) startReadyAgent(binary, cluster string, arguments ...string) probedAgent {
	agent := e.startProbedAgent(binary, cluster, arguments...)
	e.waitUntilAgentIsReady(agent)
	return agent
}

func (e *environment) waitUntilAgentIsReady(agent probedAgent) {
	controlplane.WaitForSuccess(e.t, func() error { return sendProbe(agent.address, "/readyz") })
}

func sendProbe(address, path string) error {
	response, err := http.Get("http://" + address + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", path, response.Status)
	}
	return nil
}

// overcommitRun keeps over-committing nodes and repairing each at once, so that no snapshot can show a violation.
type overcommitRun struct {
	*environment
	cluster       string
	firstRevision int64
	stop, done    chan struct{}
	// podNames has each pod that was bound. It may be read once done is closed.
	podNames []string
}

// startOvercommits needs a running agent of cluster.
func (e *environment) startOvercommits(cluster string) *overcommitRun {
	r := &overcommitRun{environment: e, cluster: cluster, stop: make(chan struct{}), done: make(chan struct{})}
	r.firstRevision = e.waitUntilCurrent(cluster)
	go func() {
		defer close(r.done)
		for {
			select {
			case <-r.stop:
				return
			case <-e.t.Context().Done():
				return
			case <-time.After(overcommitPause):
			}
			if err := r.overcommitNode(); e.t.Context().Err() == nil && !assert.NoError(e.t, err) {
				return
			}
		}
	}()
	e.t.Cleanup(func() { <-r.done })
	return r
}

func (r *overcommitRun) overcommitNode() error {
	ctx, pods := r.t.Context(), r.Client.CoreV1().Pods("acme")
	pod := kubetest.NewPod("acme", fmt.Sprintf("fault-%05d", len(r.podNames)), "9")
	// With a node and an actor of its own, each violation opens an incident, and none joins a storm.
	pod.Spec.SchedulerName = pod.Name
	if _, err := r.Client.CoreV1().Nodes().Create(ctx, newReservedNode(pod.Name), metav1.CreateOptions{}); err != nil {
		return err
	}
	if _, err := pods.Create(ctx, pod, metav1.CreateOptions{}); err != nil {
		return err
	}
	binding := &corev1.Binding{ObjectMeta: pod.ObjectMeta, Target: corev1.ObjectReference{Kind: "Node", Name: pod.Name}}
	if err := pods.Bind(ctx, binding, metav1.CreateOptions{}); err != nil {
		return err
	}
	r.podNames = append(r.podNames, pod.Name)
	return pods.Delete(ctx, pod.Name, *metav1.NewDeleteOptions(0))
}

// requireEveryAlert ends the run, and requires one alert for each violation, in order, and no lost window or source fault.
func (r *overcommitRun) requireEveryAlert() []api.Alert {
	close(r.stop)
	<-r.done
	r.waitUntilCurrent(r.cluster)
	require.Empty(r.t, r.listLostWindows(r.cluster, r.firstRevision))
	alerts := r.listAlerts(r.cluster)
	var alertedNames []string
	for _, alert := range alerts {
		alertedNames = append(alertedNames, violationName.FindString(alert.Summary))
	}
	require.NotEmpty(r.t, r.podNames)
	require.Equal(r.t, r.podNames, alertedNames)
	return alerts
}

// holderFaults interrupt the holder of a lease. They do not wait for it to exit.
var holderFaults = map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP, "drain": syscall.SIGTERM}

// replaceHolder interrupts holder, waits until standby has taken over, and returns the next standby.
func (r *overcommitRun) replaceHolder(holder, standby probedAgent, signal syscall.Signal) probedAgent {
	require.NoError(r.t, holder.Signal(signal))
	standby.WaitForOutput("took the lease")
	r.waitUntilCurrent(r.cluster)
	holder.Kill()
	return r.startReadyAgent(harness.Binary, r.cluster)
}

func TestStandbyLosesNoCommitOfFailedHolder(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{})
	holder := e.startReadyAgent(harness.Binary, apiServerCluster)
	standby := e.startReadyAgent(harness.Binary, apiServerCluster)
	r := e.startOvercommits(apiServerCluster)
	for _, signal := range holderFaults {
		holder, standby = standby, r.replaceHolder(holder, standby, signal)
	}
	r.requireEveryAlert()
}

// The etcd source is used, because a compaction ends its history at once.
func TestOutageOfCellLosesNoCommitWhileOneAgentSurvives(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{})
	first := e.startReadyAgent(harness.Binary, etcdCluster)
	second := e.startReadyAgent(harness.Binary, etcdCluster)
	r := e.startOvercommits(etcdCluster)
	runOutage := func(beforeEnd func()) {
		e.cell.Kill()
		time.Sleep(10 * overcommitPause)
		revision := e.Etcd.ReadRevision()
		time.Sleep(10 * overcommitPause)
		e.Etcd.CompactHistory(revision)
		beforeEnd()
		require.NoError(t, e.cell.Start(t.Context()))
	}

	// The standby reconnects first.
	runOutage(func() { require.NoError(t, first.Signal(syscall.SIGSTOP)) })
	e.waitUntilCurrent(etcdCluster)
	require.NoError(t, first.Signal(syscall.SIGCONT))
	first.WaitForOutput("lost the lease")
	e.waitUntilAgentIsReady(first)

	// The holder is replaced, and its replacement connects before the standby.
	var replacement probedAgent
	runOutage(func() {
		second.Kill()
		replacement = e.startProbedAgent(harness.Binary, etcdCluster)
		require.NoError(t, first.Signal(syscall.SIGSTOP))
	})
	replacement.WaitForOutput("waiting for another agent")
	require.NoError(t, first.Signal(syscall.SIGCONT))
	r.requireEveryAlert()
}

// The holder's flags do not fit the lease, so the standby cannot reproduce its mapping, and has only its recording.
func TestOutageOfCellLosesNoCommitWhileStandbyWithAnotherMappingSurvives(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{})
	holder := e.startReadyAgent(harness.Binary, etcdCluster, "--system-namespace=kube-system"+strings.Repeat(","+strings.Repeat("n", 60), 20))
	e.waitUntilCurrent(etcdCluster)
	standby := e.startReadyAgent(harness.Binary, etcdCluster)
	r := e.startOvercommits(etcdCluster)
	// The holder passes the last cursor that the standby has read.
	require.NoError(t, standby.Signal(syscall.SIGSTOP))
	e.waitUntilCurrent(etcdCluster)
	marker := e.waitUntilCurrent(etcdCluster)
	controlplane.WaitForSuccess(t, func() error {
		lease, err := e.cellClient.SwapLease(t.Context(), etcdCluster, api.Lease{})
		var cursor struct{ Version int64 }
		parseErr := json.Unmarshal([]byte(lease.Cursor), &cursor)
		return errors.Join(err, parseErr, checkMinimum(cursor.Version, marker))
	})
	holder.Kill()
	marker = e.Etcd.ReadRevision()
	e.cell.Kill()
	require.NoError(t, standby.Signal(syscall.SIGCONT))
	controlplane.WaitForSuccess(t, func() error { return checkMinimum(e.Etcd.ReadRevision(), marker+20) })
	revision := e.Etcd.ReadRevision()
	// The recording grows once its lists have ended, and again only if the watches of all kinds have started.
	var recordedBytes int64
	for range 2 {
		controlplane.WaitForSuccess(t, func() error {
			metrics, err := readAgentPage(standby.address, "/metrics")
			_, line, _ := strings.Cut(metrics, "\nplimsoll_agent_recorded_bytes ")
			var value float64
			_, parseErr := fmt.Sscan(line, &value)
			if err = errors.Join(err, parseErr, checkMinimum(int64(value), recordedBytes+1)); err == nil {
				recordedBytes = int64(value)
			}
			return err
		})
	}
	e.Etcd.CompactHistory(revision)
	require.NoError(t, e.cell.Start(t.Context()))
	standby.WaitForOutput("reading the recorded commits")

	close(r.stop)
	<-r.done
	e.waitUntilCurrent(etcdCluster + "@2")
	var alertedNames []string
	for _, alert := range e.listAlerts(etcdCluster) {
		alertedNames = append(alertedNames, violationName.FindString(alert.Summary))
	}
	require.Equal(t, r.podNames, alertedNames)
}

func checkMinimum(value, minValue int64) error {
	if value < minValue {
		return fmt.Errorf("the value %d is below %d", value, minValue)
	}
	return nil
}

func TestAgentOfRelease020IsReplacedWithoutLoss(t *testing.T) {
	replaceReleasedAgent(t, *release020Flag)
}
func TestAgentOfRelease030IsReplacedWithoutLoss(t *testing.T) {
	replaceReleasedAgent(t, *release030Flag)
}

// The cell is upgraded under an agent of an earlier release, which is then killed. Its successor reproduces the mapping of that
// release, and restates it for the new feature version.
func replaceReleasedAgent(t *testing.T, binary string) {
	t.Parallel()
	e := startControlPlane(t, controlplane.Options{})
	var err error
	// That binary is built for fault injection, and this file injects nothing.
	faultSetting := "PLIMSOLL_FAULT_FILE=" + harness.WriteFile(t, "faults.json", "{}")
	e.cell, err = localcell.Start(t.Context(), localcell.Options{Binary: binary, Environment: []string{faultSetting}})
	require.NoError(t, err, "`make test-kubernetes` builds the earlier releases")
	t.Cleanup(func() { require.NoError(t, e.cell.Close()) })
	e.connectToCell(e.cell.ClientOptions())
	released := e.startReadyAgent(binary, apiServerCluster)
	r := e.startOvercommits(apiServerCluster)

	// In a cell of that release, an agent of either release continues the chain of the other.
	current := e.startReadyAgent(harness.Binary, apiServerCluster)
	released.Kill()
	e.waitUntilCurrent(apiServerCluster)
	released.Start()
	current.Kill()
	e.waitUntilCurrent(apiServerCluster)
	require.NotContains(t, current.ReadLog(), "sending a snapshot")
	require.Equal(t, 1, strings.Count(released.ReadLog(), "sending a snapshot"))

	for _, node := range e.cell.Nodes {
		require.NoError(t, node.Stop(t.Context()))
		node.Command = []string{harness.Binary}
		require.NoError(t, node.Start())
		require.NoError(t, e.cell.WaitUntilReady(t.Context()))
	}
	controlplane.WaitForSuccess(t, func() error {
		if status, err := e.cellClient.Status(t.Context()); err != nil || status.FeatureVersion < cluster.MaxFeatureVersion {
			return fmt.Errorf("feature version %d is active: %w", status.FeatureVersion, err)
		}
		return nil
	})
	successor := e.startReadyAgent(harness.Binary, apiServerCluster)
	e.waitUntilCurrent(apiServerCluster)
	// An agent of 0.3.0 sends nothing while it reloads for the new feature version. Nothing else may cost a released agent the lease.
	if log := successor.ReadLog(); strings.Contains(log, "took the lease") {
		require.Contains(t, log, "former_holder_state=stalled")
		require.Regexp(t, `reading the cluster again.*the own counters, the feature version, the readable kinds .* changed`, released.ReadLog())
	}
	released.Kill()
	successor.WaitForOutput("sending a snapshot")
	r.requireEveryAlert()
}
