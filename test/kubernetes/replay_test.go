//go:build kubernetes

package kubernetes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

func TestBreachThatEndsWhileTheAgentIsDownPages(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{})
	e.createTenantNamespace("initech", "initech")
	pod := kubetest.NewPod("initech", "web", "100m")
	pod.Spec.NodeName = "node"
	e.CreateObjects(kubetest.NewNode("node", "4"), pod)
	pod.Status.Phase = corev1.PodRunning
	_, err := e.Client.CoreV1().Pods(pod.Namespace).UpdateStatus(t.Context(), pod, metav1.UpdateOptions{})
	require.NoError(t, err)
	agent := e.startAgent(apiServerCluster)
	e.waitUntilCurrent(apiServerCluster)
	require.NoError(t, agent.Stop())

	e.DeleteObjects(kubetest.NewPolicy("initech", "default-deny"))
	time.Sleep(6 * time.Second) // The delay of network-unprotected is 5 s.
	e.CreateObjects(kubetest.NewPolicy("initech", "default-deny"))
	agent.Start()

	warning := e.waitForIncident("Duration unknown")
	require.Equal(t, api.RuleNetworkUnprotected, warning.Rule)
	require.Equal(t, api.SeverityWarning, warning.Severity)
}
