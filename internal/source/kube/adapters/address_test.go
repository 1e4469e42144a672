package adapters_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func (s scenario) newAddressedPod(name, address, networkStatus string) *corev1.Pod {
	pod := s.newRunningPod("acme", name, "")
	pod.Status.PodIPs = []corev1.PodIP{{IP: address}}
	pod.Annotations = map[string]string{"k8s.v1.cni.cncf.io/network-status": networkStatus}
	return pod
}

func TestAddressStaysFreeWhenItsNodeReturns(t *testing.T) {
	s := newScenario(t)
	node, stale := kubetest.NewNode("node", "64"), s.newAddressedPod("stale", "fd00::1", "")
	s.RequirePut(stale)
	s.RequireDelete(node)
	s.RequirePut(node)
	s.RequirePut(s.newAddressedPod("first", "fd00::1", ""))
	stale.Labels = map[string]string{"updated": "true"}
	s.RequirePut(stale)
	s.RequirePut(s.newAddressedPod("second", "fd00:0::01", ""), api.RuleAddressConflict)
}

func TestSecondaryNetworkWithoutNamespaceIsThatOfThePod(t *testing.T) {
	s := newScenario(t)
	s.RequirePut(s.newAddressedPod("first", "10.0.0.1", `[{"name": "storage", "ips": ["192.0.2.1/24", "fe80::1"]}]`))
	s.RequirePut(s.newAddressedPod("second", "10.0.0.2", `[{"name": "acme/storage", "ips": ["fe80::1"]}, {"name": "default/storage", "ips": ["192.0.2.1"]}]`))
	s.RequirePut(s.newAddressedPod("third", "10.0.0.3", `[{"name": "acme/storage", "ips": ["192.0.2.1"]}]`), api.RuleAddressConflict)
}

func TestUnparsableNetworkStatusIsAGapAndThePrimaryAddressStaysChecked(t *testing.T) {
	manyAddresses := make([]string, 20000)
	for index := range manyAddresses {
		manyAddresses[index] = fmt.Sprintf(`"fd00::%x"`, index)
	}
	oversized := fmt.Sprintf(`[{"name": %q, "ips": [%s]}]`, strings.Repeat("n", 1000), strings.Join(manyAddresses, ","))
	for _, networkStatus := range []string{"{", `[{"ips": ["x"]}]`, oversized} {
		s := newScenario(t)
		s.RequirePut(s.newAddressedPod("first", "10.0.0.1", ""))
		pod := s.newAddressedPod("second", "10.0.0.1", networkStatus)
		s.RequirePut(pod, api.RuleAddressConflict)
		require.Contains(t, s.FormatCoverage(), "acme/second")
		s.RequireDelete(pod)
		require.NotContains(t, s.FormatCoverage(), "acme/second")
	}
}

func TestHostPortOnEveryAddressExcludesLaterSpecificOne(t *testing.T) {
	s := newScenario(t)
	s.RequirePut(s.newRunningPod("acme", "first", `containers: [{ports: [{hostPort: 80, hostIP: 10.0.0.1}, {hostPort: 80, hostIP: 0.0.0.0}]}]`))
	s.RequirePut(s.newRunningPod("acme", "second", `containers: [{ports: [{hostPort: 80, hostIP: 10.0.0.2}]}]`), api.RuleHostPortConflict)
}

// A kubelet that restarts with a renamed static pod reports the new mirror pod before it deletes the former one.
func TestHostPortThatTheKubeletGrantsBeforeReportingItsReleaseIsAWarning(t *testing.T) {
	const spec = `containers: [{ports: [{hostPort: 8443}]}]`
	s := newScenario(t)
	newStaticPod := func(name string) *corev1.Pod {
		pod := s.newRunningPod("kube-system", name, spec)
		pod.ManagedFields = []metav1.ManagedFieldsEntry{{Manager: "kubelet", FieldsV1: metav1.NewFieldsV1(`{"f:spec":{"f:nodeName":{}}}`)}}
		return pod
	}
	former := newStaticPod("haproxy")
	s.RequirePut(former)
	s.RequirePut(newStaticPod("kube-vip"), api.RuleAdmissionPortConflict)
	s.RequireDelete(former)
	s.RequirePut(s.newRunningPod("acme", "scheduled", spec), api.RuleHostPortConflict)
}
