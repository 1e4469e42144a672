//go:build kubernetes

package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const (
	overcommitPrefix   = "/registry/pods/acme/"
	overcommitInterval = 200 * time.Millisecond
	idleNamespace      = "globex"
)

var podGroups = customResource{Group: "scheduling.volcano.sh", Version: "v1beta1", Kind: "PodGroup", Plural: "podgroups", Scope: "Namespaced"}

// serverFault is a failure of each API server in turn, while over-commits are made and at once undone.
type serverFault struct {
	name string
	// hasOneServer omits the second API server and the load balancer.
	hasOneServer bool
	// stopsAgent stops the agent for faultLoad.agentDowntime before the failure, so that it resumes on a server younger than its cursor.
	stopsAgent bool
	// interruptServer returns once the API server has been started again.
	interruptServer func(testing.TB, *controlplane.Backend)
}

var serverFaults = []serverFault{
	{name: "rolling-restart", interruptServer: stopAndStartServer},
	{name: "only-server", hasOneServer: true, interruptServer: stopAndStartServer},
	{name: "only-server-and-agent", hasOneServer: true, stopsAgent: true, interruptServer: stopAndStartServer},
	{name: "power-loss", interruptServer: func(_ testing.TB, backend *controlplane.Backend) {
		backend.CutPower()
		backend.APIServer.Start()
	}},
	{name: "freeze", interruptServer: func(t testing.TB, backend *controlplane.Backend) {
		require.NoError(t, backend.APIServer.Signal(syscall.SIGSTOP))
		time.Sleep(8 * time.Second)
		backend.APIServer.Kill()
		backend.APIServer.Start()
	}},
}

func stopAndStartServer(t testing.TB, backend *controlplane.Backend) {
	require.NoError(t, backend.APIServer.Stop())
	backend.APIServer.Start()
}

// faultLoad is the size of a cluster, and its rate of writes that no followed kind explains.
type faultLoad struct {
	podGroupCount, podCount, holesPerSecond, roundCount int
	agentDowntime                                       time.Duration
}

func TestContinuityThroughFailuresOfAPIServers(t *testing.T) {
	t.Parallel()
	for _, fault := range serverFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			delays, _ := fault.measureDelays(t, faultLoad{podGroupCount: 5000, podCount: 1000, holesPerSecond: 100, roundCount: 1, agentDowntime: 2 * time.Second})
			t.Logf("%d over-commits, the slowest alert after %s", len(delays), slices.Max(delays))
		})
	}
}

// BenchmarkAPIServerFailure measures the time from each over-commit to its alert, and from the last server's readiness until the
// cluster is current.
func BenchmarkAPIServerFailure(b *testing.B) {
	// In power-loss the second API server fails as soon as the first has returned, so one alert can wait through both failures.
	isolatedPowerLoss := serverFault{name: "isolated-power-loss", interruptServer: func(_ testing.TB, backend *controlplane.Backend) {
		time.Sleep(5 * time.Second)
		backend.CutPower()
		backend.APIServer.Start()
	}}
	for _, fault := range append(slices.Clone(serverFaults), isolatedPowerLoss) {
		b.Run(fault.name, func(b *testing.B) {
			delays, recoveryTimes := fault.measureDelays(b, faultLoad{podGroupCount: 5000, podCount: 20_000, holesPerSecond: 100, roundCount: 3, agentDowntime: 10 * time.Second})
			b.ReportMetric(float64(len(delays)), "violations")
			reportLatencies(b, "alert", delays)
			b.ReportMetric(slices.Max(recoveryTimes).Seconds()*1000, "current-max-ms")
		})
	}
}

// measureDelays requires an alert for every over-commit in etcd's history, and no lost window.
func (f serverFault) measureDelays(t testing.TB, load faultLoad) (alertDelays, recoveryTimes []time.Duration) {
	e := startEnvironment(t, controlplane.Options{})
	newStepRunner(e).defineResource(podGroups)
	e.CreateObjects(kubetest.NewNode("small", "1"))
	e.storeIdleObjects(load)
	endpoint, backends := e.ControlPlane, []*controlplane.Backend{{ControlPlane: e.ControlPlane}}
	waitUntilServing := (*controlplane.Backend).WaitUntilReady
	if !f.hasOneServer {
		endpoint, backends = e.StartConnectionBalancer()
		waitUntilServing = (*controlplane.Backend).WaitUntilBalanced
	}
	agent := controlplane.StartProgram(t, append(e.buildAgentCommand(apiServerCluster), "--server="+e.servers, "--kubeconfig="+endpoint.WriteKubeconfig(e.createReaderToken()))...)
	// The versions before the first snapshot are a lost window, so the marker must follow it.
	agent.WaitForOutput("following the cluster")
	first := e.waitUntilCurrent(apiServerCluster)
	commitTimes, alertTimes := e.recordCommitTimes(overcommitPrefix), e.recordAlertTimes(t.Context(), apiServerCluster)
	stopLoad := e.startViolations(backends, load.holesPerSecond)
	for range load.roundCount {
		time.Sleep(2 * time.Second)
		if f.stopsAgent {
			require.NoError(t, agent.Stop())
			time.Sleep(load.agentDowntime)
		}
		for _, backend := range backends {
			f.interruptServer(t, backend)
			waitUntilServing(backend)
		}
		readyAt := time.Now()
		if f.stopsAgent {
			agent.Start()
		}
		e.waitUntilCurrent(apiServerCluster)
		recoveryTimes = append(recoveryTimes, time.Since(readyAt))
	}
	stopLoad()
	last := e.waitUntilCurrent(apiServerCluster)
	if testing.Verbose() {
		t.Log(agent.ReadLog())
	}
	require.Empty(t, e.listLostWindows(apiServerCluster, first))

	var expected, actual []int64
	for _, event := range e.readStoredHistory(first, last) {
		// The second write of a pod is its binding.
		if event.Kv.Version == 2 && strings.HasPrefix(string(event.Kv.Key), overcommitPrefix) {
			expected = append(expected, event.Kv.ModRevision)
		}
	}
	for _, alert := range e.listAlerts(apiServerCluster) {
		actual = append(actual, alert.Version)
	}
	require.NotEmpty(t, expected)
	require.Equal(t, expected, actual)
	for _, revision := range expected {
		alertDelays = append(alertDelays, waitForTime(t, alertTimes, action.FormatID(apiServerCluster, revision)).Sub(waitForTime(t, commitTimes, revision)))
	}
	return alertDelays, recoveryTimes
}

// readStoredHistory returns the events of a direct etcd watch after startRevision up to endRevision.
func (e *environment) readStoredHistory(startRevision, endRevision int64) (events []*clientv3.Event) {
	ctx, cancel := context.WithTimeout(e.t.Context(), controlplane.WaitTimeout)
	defer cancel()
	for response := range e.Etcd.Client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(startRevision+1)) {
		require.NoError(e.t, response.Err())
		for _, event := range response.Events {
			if events = append(events, event); event.Kv.ModRevision == endRevision {
				return events
			}
		}
	}
	require.FailNow(e.t, "the watch of etcd ended", "before revision %d", endRevision)
	return nil
}

// storeIdleObjects writes PodGroups and pending pods directly to etcd, which is much faster.
func (e *environment) storeIdleObjects(load faultLoad) {
	var puts []clientv3.Op
	for index := range load.podGroupCount {
		puts = append(puts, clientv3.OpPut(fmt.Sprintf("/registry/scheduling.volcano.sh/podgroups/%s/idle-%d", idleNamespace, index), fmt.Sprintf(
			`{"apiVersion":"scheduling.volcano.sh/v1beta1","kind":"PodGroup","metadata":{"namespace":%q,"name":"idle-%d","uid":"group-%[2]d"},"spec":{"minMember":1}}`,
			idleNamespace, index)))
	}
	for index := range load.podCount {
		pod := kubetest.NewPod(idleNamespace, fmt.Sprint("idle-", index), "1")
		pod.APIVersion, pod.Kind, pod.UID = "v1", "Pod", types.UID(pod.Name)
		content, err := json.Marshal(pod)
		require.NoError(e.t, err)
		puts = append(puts, clientv3.OpPut("/registry/pods/"+idleNamespace+"/"+pod.Name, string(content)))
	}
	for transaction := range slices.Chunk(puts, 100) {
		_, err := e.Etcd.Client.Txn(e.t.Context()).Then(transaction...).Commit()
		require.NoError(e.t, err)
	}
}

// createReaderToken returns the token of a service account that may only list and watch the followed kinds. Unlike an
// administrator, it is subject to API Priority and Fairness.
func (e *environment) createReaderToken() string {
	name := metav1.ObjectMeta{Name: "reader"}
	role := &rbacv1.ClusterRole{ObjectMeta: name}
	for _, kind := range adapters.ListKinds() {
		role.Rules = append(role.Rules, rbacv1.PolicyRule{Verbs: []string{"list", "watch"}, APIGroups: []string{kind.Resource.Group}, Resources: []string{kind.Resource.Resource}})
	}
	e.CreateObjects(role, &corev1.ServiceAccount{ObjectMeta: metav1.ObjectMeta{Namespace: metav1.NamespaceSystem, Name: name.Name}}, &rbacv1.ClusterRoleBinding{
		ObjectMeta: name, RoleRef: rbacv1.RoleRef{Kind: "ClusterRole", Name: name.Name},
		Subjects: []rbacv1.Subject{{Kind: rbacv1.ServiceAccountKind, Namespace: metav1.NamespaceSystem, Name: name.Name}},
	})
	issued, err := e.Client.CoreV1().ServiceAccounts(metav1.NamespaceSystem).CreateToken(e.t.Context(), name.Name, &authenticationv1.TokenRequest{}, metav1.CreateOptions{})
	require.NoError(e.t, err)
	return issued.Status.Token
}

// startViolations starts an open-loop load, and returns the function that ends it. Requests to a failed API server are not repeated.
func (e *environment) startViolations(backends []*controlplane.Backend, holesPerSecond int) (stop func()) {
	ctx, cancel := context.WithCancel(e.t.Context())
	var writers sync.WaitGroup
	runPeriodically := func(interval time.Duration, write func(ctx context.Context, index int)) {
		writers.Go(func() {
			for index, ticks := 0, time.Tick(interval); ctx.Err() == nil; index++ {
				writers.Go(func() {
					ctx, cancel := context.WithTimeout(e.t.Context(), 2*time.Second)
					defer cancel()
					write(ctx, index)
				})
				<-ticks
			}
		})
	}
	// As in a real cluster, nothing is written while no API server runs.
	runPeriodically(time.Second/time.Duration(holesPerSecond), func(ctx context.Context, index int) {
		lease := newLease(fmt.Sprint("hole-", index))
		_, _ = backends[index%len(backends)].Client.CoordinationV1().Leases(lease.Namespace).Create(ctx, lease, metav1.CreateOptions{})
	})
	runPeriodically(overcommitInterval, func(ctx context.Context, index int) {
		pods := backends[index%len(backends)].Client.CoreV1().Pods("acme")
		pod := kubetest.NewPod("acme", fmt.Sprint("violation-", index), "2")
		if _, err := pods.Create(ctx, pod, metav1.CreateOptions{}); err != nil {
			return
		}
		if pods.Bind(ctx, &corev1.Binding{ObjectMeta: pod.ObjectMeta, Target: corev1.ObjectReference{Name: "small"}}, metav1.CreateOptions{}) == nil {
			_ = pods.Delete(ctx, pod.Name, *metav1.NewDeleteOptions(0))
		}
	})
	return func() {
		cancel()
		writers.Wait()
	}
}
