//go:build kubernetes

package kubernetes

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
	"github.com/to-harbor/plimsoll/test/kubernetes/workload"
)

// Each source reports the one control plane under a cluster name of its own.
const (
	apiServerCluster = "apiserver"
	etcdCluster      = "etcd"
	// revisionsCluster is that of the API server source with the revision proof.
	revisionsCluster = "revisions"
)

var (
	bothClusters = []string{apiServerCluster, etcdCluster}
	allClusters  = []string{apiServerCluster, etcdCluster, revisionsCluster}
)

// environment is a control plane with the tenants acme and globex, and a cell.
type environment struct {
	*controlplane.ControlPlane
	t        testing.TB
	kubelets *workload.Kubelets
	cell     *localcell.Cell
	// servers is the value of --server.
	servers string
	// credentialArguments are the flags that a command needs for a cell with TLS and tokens.
	credentialArguments []string
	cellClient          *client.Client
	nodeClients         []*client.Client
	// auditAddress is where an agent of the chart receives the audit webhook.
	auditAddress string
}

func startEnvironment(t testing.TB, options controlplane.Options) *environment {
	e := startControlPlane(t, options)
	e.cell, _ = harness.StartCell(t, localcell.Options{})
	e.connectToCell(e.cell.ClientOptions())
	return e
}

// startControlPlane returns an environment without a cell.
func startControlPlane(t testing.TB, options controlplane.Options) *environment {
	e := &environment{t: t, ControlPlane: controlplane.Start(t, options)}
	if options.WithControllers {
		e.kubelets = workload.StartKubelets(t, e.Client)
		e.CreateObjects(kubetest.NewDeviceClass())
	}
	e.createTenantNamespace("acme", "acme")
	e.createTenantNamespace("globex", "globex")
	return e
}

func (e *environment) connectToCell(options client.Options) {
	newClient := func(servers ...string) *client.Client {
		connected, err := client.New(client.Options{Servers: servers, TLS: options.TLS, Token: options.Token})
		require.NoError(e.t, err)
		e.t.Cleanup(connected.Close)
		return connected
	}
	e.servers, e.cellClient = strings.Join(options.Servers, ","), newClient(options.Servers...)
	for _, server := range options.Servers {
		e.nodeClients = append(e.nodeClients, newClient(server))
	}
}

func (e *environment) createTenantNamespace(name, tenant string) {
	e.CreateObjects(kubetest.NewNamespace(name, tenant), kubetest.NewPolicy(name, "default-deny"))
}

// buildAgentCommand returns the command line, without a destination, of the agent of one of allClusters.
func (e *environment) buildAgentCommand(cluster string) []string {
	command := []string{harness.Binary, "agent", "--cluster=" + cluster, "--kubeconfig=" + e.Kubeconfig}
	if cluster == etcdCluster {
		command = append(command, e.Etcd.ListAgentArguments()...)
	}
	if cluster == revisionsCluster {
		command = append(command, "--order-proof=revisions")
	}
	return command
}

func (e *environment) startAgent(cluster string) *controlplane.Program {
	return controlplane.StartProgram(e.t, append(e.buildAgentCommand(cluster), "--server="+e.servers)...)
}

// startBothAgents returns one agent for each of bothClusters, once they are current.
func (e *environment) startBothAgents() []*controlplane.Program {
	agents := []*controlplane.Program{e.startAgent(apiServerCluster), e.startAgent(etcdCluster)}
	e.waitUntilCurrent(bothClusters...)
	return agents
}

// startAllAgents starts one agent for each of allClusters, and waits until they are current.
func (e *environment) startAllAgents() {
	for _, cluster := range allClusters {
		e.startAgent(cluster)
	}
	e.waitUntilCurrent(allClusters...)
}

// startRecorder starts `plimsoll agent --output` and waits for its snapshot.
func (e *environment) startRecorder(cluster string, arguments ...string) (recorder *controlplane.Program, path string) {
	path = filepath.Join(e.t.TempDir(), "actions.jsonl.zst")
	recorder = controlplane.StartProgram(e.t, slices.Concat(e.buildAgentCommand(cluster), []string{"--output=" + path}, arguments)...)
	recorder.WaitForOutput("following the cluster")
	return recorder, path
}

// waitUntilCurrent waits until each of clusters is current and has checked every earlier commit.
// It returns the revision of the marker that it commits for this purpose.
func (e *environment) waitUntilCurrent(clusters ...string) int64 {
	e.t.Helper()
	marker := e.CreateObjects(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{GenerateName: "marker-"}})
	for _, cluster := range clusters {
		e.waitForStatus(cluster, func(status api.ClusterStatus) bool {
			return status.State == api.StateCurrent && status.CheckedVersion >= marker
		})
	}
	return marker
}

// waitForStatus waits until the status of cluster is as expected on every node, so that a later read may use any.
func (e *environment) waitForStatus(cluster string, isExpected func(api.ClusterStatus) bool) (matched api.ClusterStatus) {
	e.t.Helper()
	for _, node := range e.nodeClients {
		controlplane.WaitForSuccess(e.t, func() error {
			status, err := node.Status(e.t.Context())
			for _, matched = range status.Clusters {
				if matched.Cluster == cluster && isExpected(matched) {
					return nil
				}
			}
			return errors.Join(err, fmt.Errorf("unexpected status of cluster %s: %+v", cluster, status))
		})
	}
	return matched
}

func (e *environment) readStatus(cluster string) api.ClusterStatus {
	return e.waitForStatus(cluster, func(api.ClusterStatus) bool { return true })
}

// listLostWindows returns the lost windows that end after version, and checks that there is no source fault.
func (e *environment) listLostWindows(cluster string, version int64) []api.VersionRange {
	status := e.readStatus(cluster)
	require.Empty(e.t, status.SourceFaults, cluster)
	return slices.DeleteFunc(status.LostWindows, func(window api.VersionRange) bool { return window.To <= version })
}

func (e *environment) listAlerts(cluster string) []api.Alert {
	alerts, err := e.cellClient.Alerts(e.t.Context(), api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: cluster}})
	require.NoError(e.t, err)
	return alerts
}

// readVerdicts returns the verdicts of the versions from from to to, without their IDs.
func (e *environment) readVerdicts(cluster string, from, to int64) map[int64]api.Verdict {
	verdicts, err := e.cellClient.Verdicts(e.t.Context(), cluster, 1, math.MaxInt64)
	require.NoError(e.t, err)
	return indexVerdicts(e.t, verdicts, from, to)
}

func indexVerdicts(t testing.TB, verdicts []api.Verdict, from, to int64) map[int64]api.Verdict {
	index := map[int64]api.Verdict{}
	for _, verdict := range verdicts {
		_, version, err := action.ParseID(verdict.ID)
		require.NoError(t, err)
		if from <= version && version <= to {
			verdict.ID = ""
			index[version] = verdict
		}
	}
	return index
}

// waitForPod waits until the kubelets' cache shows pod as expected. isExpected gets nil while it does not exist.
func (e *environment) waitForPod(pod *corev1.Pod, isExpected func(*corev1.Pod) bool) {
	e.t.Helper()
	controlplane.WaitForSuccess(e.t, func() error {
		if current, _ := e.kubelets.Pods.Pods(pod.Namespace).Get(pod.Name); !isExpected(current) {
			return fmt.Errorf("unexpected state of pod %s: %v", pod.Name, current)
		}
		return nil
	})
}

func isRunning(pod *corev1.Pod) bool { return pod != nil && pod.Status.Phase == corev1.PodRunning }

// runPodOnNode has the scheduler bind a new pod with a claim for one device to node, and waits until it runs.
func (e *environment) runPodOnNode(namespace, name, node string) *corev1.Pod {
	pod := restrictToNode(kubetest.NewPod(namespace, name, "100m", name), node)
	e.CreateObjects(kubetest.NewClaim(namespace, name), pod)
	e.waitForPod(pod, isRunning)
	return pod
}

func restrictToNode(pod *corev1.Pod, node string) *corev1.Pod {
	pod.Spec.NodeSelector = map[string]string{corev1.LabelHostname: node}
	pod.Spec.Tolerations = []corev1.Toleration{{Operator: corev1.TolerationOpExists}}
	return pod
}

// newReservedNode returns a node that only the pods of restrictToNode tolerate.
func newReservedNode(name string) *corev1.Node {
	node := kubetest.NewNode(name, "8")
	node.Spec.Taints = []corev1.Taint{{Key: "reserved", Effect: corev1.TaintEffectNoSchedule}}
	return node
}

func decodeLines[T any](t testing.TB, lines string) []T {
	var items []T
	for line := range strings.Lines(lines) {
		var item T
		require.NoError(t, json.Unmarshal([]byte(line), &item))
		items = append(items, item)
	}
	return items
}
