package adapters_test

import (
	"fmt"
	"testing"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// scenario is a cluster with two tenants whose namespaces, acme and globex, deny ingress, and the node "node".
type scenario struct {
	*kubetest.Cluster
	t *testing.T
}

func newScenario(t *testing.T, edits ...func(*adapters.Options)) scenario {
	s := scenario{kubetest.NewCluster(t, edits...), t}
	for _, tenant := range []string{"acme", "globex"} {
		s.RequirePut(kubetest.NewNamespace(tenant, tenant))
		s.RequirePut(kubetest.NewPolicy(tenant, "deny"))
	}
	s.RequirePut(kubetest.NewNode("node", "64"))
	return s
}

// parseObject is kubetest.ParseObject after fmt.Sprintf.
func (s scenario) parseObject(format string, arguments ...any) commit.Object {
	return kubetest.ParseObject(s.t, fmt.Sprintf(format, arguments...))
}

// newRunningPod returns a pod on "node" with the YAML fields specFields besides its node.
func (s scenario) newRunningPod(namespace, name, specFields string) *corev1.Pod {
	pod := s.parseObject(`{apiVersion: v1, kind: Pod, metadata: {namespace: %s, name: %s}, spec: {%s}, status: {phase: Running}}`, namespace, name, specFields)
	return kubetest.BindPod(pod.(*corev1.Pod), "node")
}
