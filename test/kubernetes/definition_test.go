//go:build kubernetes

package kubernetes

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/apiserver"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// startUnprotectedPod creates a namespace without a NetworkPolicy, calls beforeStart, and starts a pod there.
func (e *environment) startUnprotectedPod(namespace string, beforeStart func()) (revision int64) {
	pod := kubetest.NewPod(namespace, "web", "1")
	pod.Spec.NodeName = "node"
	e.CreateObjects(kubetest.NewNamespace(namespace, namespace), pod)
	beforeStart()
	pod.Status.Phase = corev1.PodRunning
	started, err := e.Client.CoreV1().Pods(namespace).UpdateStatus(e.t.Context(), pod, metav1.UpdateOptions{})
	require.NoError(e.t, err)
	revision, err = commit.ParseRevision(started.ResourceVersion)
	require.NoError(e.t, err)
	return revision
}

func TestDefinitionIsInstalledUpgradedAndDeletedWithoutLostWindow(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{})
	e.startAllAgents()
	attachedRevision := e.waitUntilCurrent(allClusters...)
	runner := newStepRunner(e)
	kind := customResource{Group: "cilium.io", Version: "v2", Kind: "CiliumNetworkPolicy", Plural: "ciliumnetworkpolicies", Scope: "Namespaced"}
	createPolicy := func(version, namespace string) {
		policy := fmt.Sprintf(`{"apiVersion": "cilium.io/%s", "kind": %q, "metadata": {"namespace": %q, "name": "deny"},
			"spec": {"endpointSelector": {}, "ingress": [{"fromEndpoints": [{}]}, {"fromCIDR": ["0.0.0.0/0"]}]}}`, version, kind.Kind, namespace)
		runner.applySteps([]caseStep{{Operation: "create", Object: []byte(policy)}})
	}
	patchDefinition := func(operation, patch string) {
		runner.applySteps([]caseStep{{Operation: operation, Object: []byte(`{"apiVersion": "apiextensions.k8s.io/v1",
			"kind": "CustomResourceDefinition", "metadata": {"name": "ciliumnetworkpolicies.cilium.io"}` + patch + `}`)}})
	}
	const schema = `"schema": {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": true}}`

	// Each policy is created at once, before the agents can have noticed the change of its definition.
	e.startUnprotectedPod("installed", func() {
		runner.defineResource(kind)
		createPolicy("v2", "installed")
	})
	e.waitUntilCurrent(allClusters...)
	e.startUnprotectedPod("edited", func() {
		patchDefinition("patch", `, "spec": {"names": {"shortNames": ["cnp"]}}`)
		createPolicy("v2", "edited")
	})
	e.waitUntilCurrent(allClusters...)
	e.startUnprotectedPod("upgraded", func() {
		patchDefinition("patch", `, "spec": {"versions": [{"name": "v2", "served": false, "storage": false, `+schema+`},
			{"name": "v3", "served": true, "storage": true, `+schema+`}]}`)
		createPolicy("v3", "upgraded")
	})
	e.waitUntilCurrent(allClusters...)
	for _, cluster := range allClusters {
		require.Empty(t, e.listAlerts(cluster), cluster)
		require.Contains(t, fmt.Sprint(e.readStatus(cluster).Coverage), "edited/deny, installed/deny, upgraded/deny", cluster)
	}

	patchDefinition("delete", "")
	for _, cluster := range allClusters {
		e.waitForStatus(cluster, func(status api.ClusterStatus) bool { return !strings.Contains(fmt.Sprint(status.Coverage), "Cilium") })
	}
	unprotectedRevision := e.startUnprotectedPod("deleted", func() {})
	e.waitUntilCurrent(allClusters...)
	for _, cluster := range allClusters {
		var namespaces []string
		alerts := e.listAlerts(cluster)
		for _, alert := range alerts {
			for _, evidence := range alert.Evidence {
				require.Equal(t, api.RuleNetworkUnprotected, evidence.Rule)
				namespaces = append(namespaces, evidence.Subject.Namespace)
			}
		}
		require.ElementsMatch(t, []string{"installed", "edited", "upgraded", "deleted"}, namespaces, cluster)
		require.Equal(t, unprotectedRevision, alerts[len(alerts)-1].Version)
		require.Empty(t, e.listLostWindows(cluster, attachedRevision), cluster)
	}
}

func TestObjectCreatedAndDeletedBeforeWatchCacheRestartIsDelivered(t *testing.T) {
	t.Parallel()
	e := startControlPlane(t, controlplane.Options{})
	newStepRunner(e).defineResource(customResource{Group: "example.com", Version: "v1", Kind: "Widget", Plural: "widgets", Scope: "Cluster"})
	kind := commit.NewCustomKind("example.com", "widgets")
	kind.Resource.Version = "v1"
	startRevision := e.Etcd.ReadRevision()
	const key = "/registry/example.com/widgets/transient"
	var expected []int64
	for index := range 20 {
		content := fmt.Sprintf(`{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"transient","uid":"uid-%d"}}`, index)
		created, err := e.Etcd.Client.Put(t.Context(), key, content)
		require.NoError(t, err)
		deleted, err := e.Etcd.Client.Delete(t.Context(), key)
		require.NoError(t, err)
		expected = append(expected, created.Header.Revision, deleted.Header.Revision)
	}
	e.RestartAPIServer()

	source, err := apiserver.New(e.Config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), controlplane.WaitTimeout)
	defer cancel()
	merger := merge.New([]*commit.Kind{kind}, startRevision)
	watch, ctx := errgroup.WithContext(ctx)
	watch.Go(func() error { return source.WatchCommits(ctx, []*commit.Kind{kind}, merger) })
	var actual []int64
	for batch := (merge.Batch{}); batch.Revision < expected[len(expected)-1]; {
		batch, err = merger.ReadBatch(ctx)
		require.NoError(t, err, context.Cause(ctx))
		for _, event := range batch.Events {
			actual = append(actual, event.Revision)
		}
	}
	require.Equal(t, expected, actual)
}
