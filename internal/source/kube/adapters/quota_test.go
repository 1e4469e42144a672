package adapters_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

func TestQuotaThatAppearsOverRunningPodsEvaluatesOnlyLaterOnes(t *testing.T) {
	s := newScenario(t)
	s.RequirePut(kubetest.NewPod("acme", "first", "2"))
	s.RequirePut(kubetest.NewQuota("acme", "compute", "cpu", "1", "requests.cpu", "8", "secrets", "1"))
	require.Contains(t, s.FormatCoverage(), "some quota keys are not checked: secrets\n")
	s.RequirePut(kubetest.BindPod(kubetest.NewPod("acme", "first", "2"), "node"))
	s.RequirePut(kubetest.NewPod("globex", "other", "2"))
	s.RequirePut(kubetest.NewPod("acme", "second", "1m"), api.RuleQuotaExceeded)
}

func TestFinishedPodCountsOnlyAsAnObject(t *testing.T) {
	s := newScenario(t)
	s.RequirePut(kubetest.NewQuota("acme", "objects", "pods", "1", "count/pods", "2"))
	for _, name := range []string{"first", "second"} {
		pod := kubetest.NewPod("acme", name, "1")
		s.RequirePut(pod)
		pod.Status.Phase = corev1.PodSucceeded
		s.RequirePut(pod)
	}
	s.RequirePut(kubetest.NewPod("acme", "third", "1"), api.RuleQuotaExceeded)
}

func TestDeletedPodIsNotChargedAgainWhenTheNewestPodIsGone(t *testing.T) {
	s := newScenario(t)
	newPod := func(name string, creationSeconds int64) *corev1.Pod {
		pod := kubetest.NewPod("acme", name, "1")
		pod.CreationTimestamp = metav1.Unix(creationSeconds, 0)
		return pod
	}
	s.RequirePut(kubetest.NewQuota("acme", "compute", "pods", "1"))
	stuck := newPod("stuck", 10)
	stuck.DeletionTimestamp, stuck.DeletionGracePeriodSeconds = new(metav1.Unix(130, 0)), new(int64(30))
	s.RequirePut(stuck)
	s.RequirePut(newPod("early", 159), api.RuleQuotaExceeded)
	s.RequireDelete(newPod("early", 159))
	s.RequirePut(newPod("late", 160))
	s.RequireDelete(newPod("late", 160))
	s.RequirePut(newPod("slow-request", 159))
}

func TestCapsuleTenantIsOneLimitUnlessItsScopeIsNamespace(t *testing.T) {
	for scope, expected := range map[string][]api.Rule{`""`: {api.RuleQuotaExceeded}, "Namespace": nil} {
		s := newScenario(t)
		s.RequirePut(s.parseObject(`{apiVersion: capsule.clastix.io/v1beta2, kind: Tenant, metadata: {name: orchard},
			spec: {resourceQuotas: {scope: %s, items: [{hard: {secrets: 1}}, {hard: {requests.cpu: 3}}]}}}`, scope))
		for _, namespace := range []string{"acme", "globex"} {
			quota := kubetest.NewQuota(namespace, "capsule-orchard-1", "requests.cpu", "3")
			quota.Labels = map[string]string{"projectcapsule.dev/tenant": "orchard", "capsule.clastix.io/resource-quota": "1"}
			s.RequirePut(quota)
		}
		s.RequirePut(kubetest.NewPod("acme", "first", "2"))
		s.RequirePut(kubetest.NewPod("globex", "second", "2"), expected...)
	}
}

func TestClaimIsChargedToItsExtendedResourceFrom135(t *testing.T) {
	for minorVersion, expected := range map[int][]api.Rule{34: nil, 35: {api.RuleQuotaExceeded}} {
		c := kubetest.NewClusterOf(t, mapping.New(adapters.NewDefaultOptions(), commit.Scope{ServerMinorVersion: minorVersion}, stream.History{}))
		class, claim := kubetest.NewDeviceClass(), kubetest.NewClaim("acme", "gpus")
		class.Spec.ExtendedResourceName, claim.Spec.Devices.Requests[0].Exactly.Count = new("example.com/gpu"), 2
		c.RequirePut(class)
		c.RequirePut(kubetest.NewQuota("acme", "gpus", "requests.example.com/gpu", "1"))
		c.RequirePut(claim, expected...)
	}
}
