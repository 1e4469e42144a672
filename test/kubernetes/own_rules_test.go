//go:build kubernetes

package kubernetes

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// runConfigCommand runs "plimsoll config" with a file that has settings, and returns its output.
func (e *environment) runConfigCommand(expectedExitCode int, command, settings string) string {
	e.t.Helper()
	stdout, _ := harness.RunCommand(e.t, expectedExitCode, "config", command, harness.WriteFile(e.t, "plimsoll.yaml", settings), "--server="+e.servers)
	return stdout
}

// placePodOnNode binds a new pod as a scheduler does.
func (e *environment) placePodOnNode(pod *corev1.Pod, node string) {
	e.t.Helper()
	e.CreateObjects(pod)
	binding := &corev1.Binding{ObjectMeta: metav1.ObjectMeta{Name: pod.Name}, Target: corev1.ObjectReference{Name: node}}
	require.NoError(e.t, e.Client.CoreV1().Pods(pod.Namespace).Bind(e.t.Context(), binding, metav1.CreateOptions{}))
}

func (e *environment) listAlertSummaries(cluster string) (summaries []string) {
	for _, alert := range e.listAlerts(cluster) {
		summaries = append(summaries, alert.Summary)
	}
	return summaries
}

func TestTenantInOneRegionWorksFromTheManual(t *testing.T) {
	t.Parallel()
	example := harness.ListManualExamples(t, "guides/own-rules.md", "A tenant in one region")[0]
	e := startEnvironment(t, controlplane.Options{})
	setRegion := func(node, region string) {
		patch := fmt.Sprintf(`{"metadata": {"labels": {%q: %q}}}`, corev1.LabelTopologyRegion, region)
		_, err := e.Client.CoreV1().Nodes().Patch(t.Context(), node, types.MergePatchType, []byte(patch), metav1.PatchOptions{})
		require.NoError(t, err)
	}
	createPod := func(namespace, name, node string) { e.placePodOnNode(kubetest.NewPod(namespace, name, "10m"), node) }
	e.CreateObjects(kubetest.NewNode("dublin", "8"), kubetest.NewNode("virginia", "8"))
	setRegion("dublin", "eu-west-1")
	setRegion("virginia", "us-east-1")
	createPod("acme", "early", "virginia")

	// One cluster is attached before the rule exists, and the other afterwards.
	e.startAgent(apiServerCluster)
	e.waitUntilCurrent(apiServerCluster)
	const early = "pod acme/early on virginia: acme may run only in eu-west-1"
	require.Contains(t, e.runConfigCommand(1, "test", example), early)
	e.runConfigCommand(0, "apply", example)
	e.startAgent(etcdCluster)
	e.waitUntilCurrent(bothClusters...)
	for _, cluster := range bothClusters {
		incidents := e.listIncidents(cluster)
		require.Len(t, incidents, 1, cluster)
		require.Equal(t, api.IncidentExistingConditions, incidents[0].Rule)
		require.Equal(t, early, incidents[0].Subjects[0].Summary)
	}

	createPod("acme", "home", "dublin")
	createPod("globex", "free", "virginia")
	createPod("acme", "abroad", "virginia")
	setRegion("dublin", "eu-west-2")
	setRegion("virginia", "eu-west-1")
	e.waitUntilCurrent(bothClusters...)
	expected := []string{"pod acme/abroad on virginia: acme may run only in eu-west-1", "pod acme/home on dublin: acme may run only in eu-west-1"}
	require.Equal(t, expected, e.listAlertSummaries(apiServerCluster))
	require.Equal(t, append([]string{early}, expected...), e.listAlertSummaries(etcdCluster))
	for _, cluster := range bothClusters {
		require.Equal(t, []api.FindingCount{{Rule: "own-acme-in-eu", Severity: api.SeverityCritical, Count: 1}}, e.readStatus(cluster).Findings)
	}
}
