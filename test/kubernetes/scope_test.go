//go:build kubernetes

package kubernetes

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

func TestCoverageIsStatedAndSuppressesOnlyItsRules(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{APIServerArguments: []string{"--runtime-config=resource.k8s.io/v1=false"}})
	e.startBothAgents()
	for _, cluster := range bothClusters {
		require.Contains(t, fmt.Sprint(e.readStatus(cluster).Coverage), "does not serve resourceslices")
	}

	// The pod has a claim that the agent cannot read, and does not fit its node.
	pod := kubetest.NewPod("initech", "web", "100", "gpu")
	e.CreateObjects(kubetest.NewNamespace("initech", "initech"), kubetest.NewNode("node", "8"), pod)
	binding := &corev1.Binding{ObjectMeta: pod.ObjectMeta, Target: corev1.ObjectReference{Name: "node"}}
	require.NoError(t, e.Client.CoreV1().Pods(pod.Namespace).Bind(t.Context(), binding, metav1.CreateOptions{}))
	e.waitUntilCurrent(bothClusters...)
	for _, cluster := range bothClusters {
		alerts := e.listAlerts(cluster)
		require.Len(t, alerts, 1)
		require.Equal(t, []api.Rule{api.RuleNodeOvercommit}, alerts[0].Rules)
	}
}

func TestAgentRefusesStoreThatItCannotOrder(t *testing.T) {
	t.Parallel()
	plane := controlplane.Start(t, controlplane.Options{})
	otherEtcd := controlplane.StartEtcd(t, plane.Etcd.Certificates)
	outputPath := filepath.Join(t.TempDir(), "actions.jsonl")
	requireRefusal := func(expectedMessage string, arguments ...string) {
		t.Helper()
		_, message := harness.RunCommand(t, 2, slices.Concat([]string{"agent", "--kubeconfig=" + plane.Kubeconfig, "--output=" + outputPath}, arguments)...)
		require.Contains(t, message, expectedMessage)
		require.NoFileExists(t, outputPath)
	}
	requireRefusal("is not the store of this API server", otherEtcd.ListAgentArguments()...)
	requireRefusal(`under the prefix "/other"`, append(plane.Etcd.ListAgentArguments(), "--etcd-prefix=/other")...)

	plane.RestartAPIServer("--etcd-servers-overrides=/pods#" + otherEtcd.URL)
	requireRefusal("do not share one revision sequence")
	requireRefusal("do not share one revision sequence", plane.Etcd.ListAgentArguments()...)
}
