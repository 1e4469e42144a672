//go:build kubernetes

package kubernetes

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/apiserver"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/kube/proof"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const activeProofStatus = "order proof: revisions"

func readAgentPage(address, path string) (string, error) {
	response, err := http.Get("http://" + address + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return string(content), err
}

// waitForAgentStatus returns the agent's /status once it contains expected.
func waitForAgentStatus(t testing.TB, address, expected string) (status string) {
	t.Helper()
	controlplane.WaitForSuccess(t, func() (err error) {
		if status, err = readAgentPage(address, "/status"); err == nil && !strings.Contains(status, expected) {
			return fmt.Errorf("the status does not contain %q: %s", expected, status)
		}
		return err
	})
	return status
}

// writeHole commits a revision that no watch of the API server delivers, like a master lease or a filler row of kine.
func (e *environment) writeHole(ctx context.Context) error {
	_, err := e.Etcd.Client.Put(ctx, "/unwatched", "")
	return err
}

func newEvent(name string) *corev1.Event {
	return &corev1.Event{ObjectMeta: metav1.ObjectMeta{Namespace: "acme", Name: name}, InvolvedObject: corev1.ObjectReference{Namespace: "acme"}}
}

func newLease(name string) *coordinationv1.Lease {
	return &coordinationv1.Lease{ObjectMeta: metav1.ObjectMeta{Namespace: "acme", Name: name}}
}

// TestRevisionProofGivesActionsOfEtcdSource runs two API servers, with every kind of write that could break "one revision, one write".
func TestRevisionProofGivesActionsOfEtcdSource(t *testing.T) {
	t.Parallel()
	const roundCount = 120
	// The lease reconciler refuses a loopback address. It only stores this one, which is reserved for documentation.
	arguments := []string{"--event-ttl=2s", "--endpoint-reconciler-type=lease", "--advertise-address=192.0.2.1"}
	e := startControlPlane(t, controlplane.Options{APIServerArguments: arguments})
	etcdRecorder, etcdPath := e.startRecorder(etcdCluster)
	address := controlplane.ReserveAddress(t)
	recorder, path := e.startRecorder(revisionsCluster, "--kubeconfig="+e.StartLoadBalancer(), "--listen="+address)
	waitForAgentStatus(t, address, activeProofStatus)
	first := e.Etcd.ReadRevision()
	var last int64
	for index := range roundCount {
		name := fmt.Sprint("object-", index)
		require.NoError(t, e.runPodLifecycle(t.Context(), 0, index))
		// The Events expire together, and both of their groups deliver them.
		policy := kubetest.NewPolicy("globex", name)
		policy.Finalizers = []string{"example.com/hold"}
		e.CreateObjects(newEvent(name), newLease(name), kubetest.NewPolicy("acme", name), policy)
		// The update that removes the finalizer deletes the object.
		e.DeleteObjects(policy)
		stored, err := e.Client.NetworkingV1().NetworkPolicies("globex").Get(t.Context(), name, metav1.GetOptions{})
		require.NoError(t, err)
		stored.Finalizers = nil
		e.ReplaceObject("controller", stored)
		if index%10 == 9 {
			e.CreateObjects(&corev1.Secret{ObjectMeta: metav1.ObjectMeta{Namespace: "acme", Name: name}})
			require.NoError(t, e.writeHole(t.Context()))
			require.NoError(t, e.Client.NetworkingV1().NetworkPolicies("acme").DeleteCollection(t.Context(), metav1.DeleteOptions{}, metav1.ListOptions{}))
		}
		if index == roundCount/2 {
			// A storage migration rewrites an object without changing it.
			entry, err := e.Etcd.Client.Get(t.Context(), "/registry/namespaces/acme")
			require.NoError(t, err)
			_, err = e.Etcd.Client.Put(t.Context(), "/registry/namespaces/acme", string(entry.Kvs[0].Value))
			require.NoError(t, err)
			e.Etcd.CompactHistory(last / 2)
		}
		last = e.CreateObjects(kubetest.NewNode(fmt.Sprint("node-", index), "8"))
		time.Sleep(50 * time.Millisecond)
	}
	// A master lease is a hole that no permission can fill.
	controlplane.WaitForSuccess(t, func() error {
		leases, err := e.Etcd.Client.Get(t.Context(), "/registry/masterleases/", clientv3.WithPrefix(), clientv3.WithMinModRev(first+1))
		if err == nil && len(leases.Kvs) == 0 {
			return fmt.Errorf("no master lease was written after revision %d", first)
		}
		return err
	})
	last = e.CreateObjects(kubetest.NewNode("after-master-lease", "8"))
	status := waitForAgentStatus(t, address, " listed")
	require.Contains(t, status, activeProofStatus)
	require.NoError(t, recorder.Stop())
	require.NoError(t, etcdRecorder.Stop())
	require.NotContains(t, recorder.ReadLog(), "reading the cluster again")
	requireIdenticalActions(t, etcdPath, path, last, 6*roundCount)
}

// stallingReceiver drops every bookmark, so that only the revision proof releases events. It delays the events of
// policies while mutex is locked.
type stallingReceiver struct {
	*merge.Merger
	mutex sync.Mutex
}

func (r *stallingReceiver) AddProgress(*commit.Kind, int64) {}

func (r *stallingReceiver) AddEvent(ctx context.Context, event commit.Event) error {
	if event.Kind == commit.NetworkPolicies {
		r.mutex.Lock()
		defer r.mutex.Unlock()
	}
	return r.Merger.AddEvent(ctx, event)
}

func TestRevisionProofAloneOrdersStalledWatch(t *testing.T) {
	t.Parallel()
	e := startControlPlane(t, controlplane.Options{})
	source, err := apiserver.New(e.Config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), controlplane.WaitTimeout)
	defer cancel()
	kinds := []*commit.Kind{commit.Nodes, commit.NetworkPolicies}
	receiver := &stallingReceiver{Merger: merge.New(kinds, e.Etcd.ReadRevision())}
	prover := proof.New(source, nil, slog.New(slog.DiscardHandler))
	task := prover.AttachMerger(ctx, receiver.Merger, map[*commit.Kind]int{commit.Nodes: 0, commit.NetworkPolicies: 2}, commit.Scope{ServerMinorVersion: 34})
	go func() { _ = task() }()
	// If the watches fail, ReadBatch times out.
	go func() { _ = source.WatchCommits(ctx, kinds, receiver) }()
	require.Eventually(t, func() bool { return strings.Contains(prover.FormatStatus(), activeProofStatus) }, controlplane.WaitTimeout, time.Millisecond)

	updated := kubetest.NewPolicy("acme", "default-deny")
	updated.Labels = map[string]string{"updated": "true"}
	for index, writePolicies := range []func(){
		func() {},
		// The state at the second revision equals the delivered one.
		func() {
			e.CreateObjects(kubetest.NewPolicy("acme", "transient"))
			e.DeleteObjects(kubetest.NewPolicy("acme", "transient"))
		},
		// The count stays equal.
		func() { e.ReplaceObject("controller", updated) },
		// The newest version stays equal.
		func() { e.DeleteObjects(kubetest.NewPolicy("globex", "default-deny")) },
	} {
		truth := e.Etcd.Client.Watch(ctx, "/registry/", clientv3.WithPrefix(), clientv3.WithRev(e.Etcd.ReadRevision()+1))
		receiver.mutex.Lock()
		writePolicies()
		require.NoError(t, e.writeHole(ctx))
		e.CreateObjects(newLease(fmt.Sprint("lease-", index)))
		last := e.CreateObjects(kubetest.NewNode(fmt.Sprint("node-", index), "8"))
		// The stall outlasts a bookmark of every other kind.
		time.AfterFunc(1500*time.Millisecond, receiver.mutex.Unlock)
		var expected, actual []int64
		for !slices.Contains(expected, last) {
			for _, event := range (<-truth).Events {
				if key := string(event.Kv.Key); strings.HasPrefix(key, "/registry/minions/") || strings.HasPrefix(key, "/registry/networkpolicies/") {
					expected = append(expected, event.Kv.ModRevision)
				}
			}
		}
		for !slices.Contains(actual, last) {
			batch, err := receiver.ReadBatch(ctx)
			require.NoError(t, err, prover.FormatStatus())
			for _, event := range batch.Events {
				actual = append(actual, event.Revision)
			}
		}
		require.Equal(t, expected, actual)
	}

	// The server fails the list after 3 s, and the client retries until its timeout.
	_, err = source.ReadSummary(ctx, commit.Nodes, e.Etcd.ReadRevision()+1000)
	require.ErrorIs(t, err, context.DeadlineExceeded, "a cache that lags must not answer with an older state")
}

func TestRevisionProofAdmitsOnlyKindsOfOneStore(t *testing.T) {
	t.Parallel()
	e := startControlPlane(t, controlplane.Options{})
	// The Service does not exist, so the API server sends no request.
	e.CreateObjects(controlplane.ParseManifest(t, `{"apiVersion": "apiregistration.k8s.io/v1", "kind": "APIService", "metadata": {"name": "v1.mirror.example.com"},
		"spec": {"group": "mirror.example.com", "version": "v1", "groupPriorityMinimum": 1, "versionPriority": 1, "service": {"namespace": "acme", "name": "mirror"}}}`)...)
	source, err := apiserver.New(e.Config)
	require.NoError(t, err)
	resources, err := source.ListLocalResources(t.Context())
	require.NoError(t, err, "the discovery of an aggregated API must not be read")
	require.Equal(t, "v2", resources[schema.GroupResource{Group: "autoscaling", Resource: "horizontalpodautoscalers"}])

	otherEtcd := controlplane.StartEtcd(t, e.Etcd.Certificates)
	e.RestartAPIServer("--etcd-servers-overrides=/events#" + otherEtcd.URL)
	etcdRecorder, etcdPath := e.startRecorder(etcdCluster)
	undeclaredAddress, declaredAddress := controlplane.ReserveAddress(t), controlplane.ReserveAddress(t)
	undeclared, undeclaredPath := e.startRecorder(revisionsCluster, "--listen="+undeclaredAddress)
	declared, declaredPath := e.startRecorder(revisionsCluster, "--listen="+declaredAddress, "--separate-resource=events")
	waitForAgentStatus(t, undeclaredAddress, "bookmarks only (separate-store)")
	waitForAgentStatus(t, declaredAddress, activeProofStatus)
	metrics, err := readAgentPage(undeclaredAddress, "/metrics")
	require.NoError(t, err)
	require.Contains(t, metrics, `plimsoll_agent_order_proof_fallback{reason="separate-store"} 1`)
	require.Contains(t, metrics, "plimsoll_agent_order_proof_watches 0")

	// Each Event gets the revision of a policy, in the other store.
	const policyCount = 20
	var last int64
	for index := range policyCount {
		name := fmt.Sprint("object-", index)
		last = e.CreateObjects(kubetest.NewPolicy("acme", name))
		for otherEtcd.ReadRevision() < last-1 {
			_, err := otherEtcd.Client.Put(t.Context(), "/padding", "")
			require.NoError(t, err)
		}
		require.Equal(t, last, e.CreateObjects(newEvent(name)))
	}
	require.NoError(t, etcdRecorder.Stop())
	for path, recorder := range map[string]*controlplane.Program{undeclaredPath: undeclared, declaredPath: declared} {
		require.NoError(t, recorder.Stop())
		require.NotContains(t, recorder.ReadLog(), "reading the cluster again")
		requireIdenticalActions(t, etcdPath, path, last, policyCount-2)
	}
}

func TestSharedRevisionDisablesRevisionProofAndIsLostWindow(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{})
	e.CreateObjects(newLease("shared"))
	address := controlplane.ReserveAddress(t)
	controlplane.StartProgram(t, append(e.buildAgentCommand(revisionsCluster), "--server="+e.servers, "--listen="+address)...)
	waitForAgentStatus(t, address, activeProofStatus)
	first := e.waitUntilCurrent(revisionsCluster)
	_, err := e.Etcd.Client.Txn(t.Context()).Then(clientv3.OpDelete("/registry/leases/acme/shared"), clientv3.OpDelete("/registry/networkpolicies/acme/default-deny")).Commit()
	require.NoError(t, err)
	waitForAgentStatus(t, address, "bookmarks only (violation)")
	e.waitUntilCurrent(revisionsCluster)
	require.NotEmpty(t, e.listLostWindows(revisionsCluster, first))
	waitForAgentStatus(t, address, "bookmarks only (violation)")
}

func TestStatusSaysWhyRevisionProofFallsBack(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{})
	e.RestartAPIServer("--etcd-servers-overrides=/events#" + controlplane.StartEtcd(t, e.Etcd.Certificates).URL)
	agent := e.startAgent(revisionsCluster)
	e.waitForStatus(revisionsCluster, func(status api.ClusterStatus) bool { return strings.Contains(status.SourceNote, "separate-store") })
	output, _ := harness.RunCommand(t, 0, "status", "--server="+e.servers)
	require.Contains(t, output, "revisions: source: order proof: bookmarks only (separate-store): the API server has")
	require.NoError(t, agent.Stop())
	e.waitForStatus(revisionsCluster, func(status api.ClusterStatus) bool { return status.SourceNote == "" })
}
