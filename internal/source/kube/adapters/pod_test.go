package adapters_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

func newBoundPod(cpu string, claimNames ...string) *corev1.Pod {
	return kubetest.BindPod(kubetest.NewPod("prod", "web", cpu, claimNames...), "node")
}

func grantCPU(pod *corev1.Pod, cpu string) *corev1.Pod {
	pod.Status.ContainerStatuses = []corev1.ContainerStatus{{Name: kubetest.Container, AllocatedResources: kubetest.NewResources("cpu", cpu), Resources: &corev1.ResourceRequirements{}}}
	return pod
}

func requireCPUCharge(t *testing.T, expectedMillicores int64, body action.Body) {
	t.Helper()
	require.IsType(t, &action.Bind{}, body)
	require.Equal(t, action.NewAmounts(map[string]int64{"cpu": expectedMillicores, "pods": 1}), body.(*action.Bind).Requests)
}

func TestPodIsChargedFromBindingUntilItEnds(t *testing.T) {
	for _, phase := range []corev1.PodPhase{corev1.PodSucceeded, corev1.PodFailed} {
		f := newFixture(t)
		require.Nil(t, f.putObject(kubetest.NewPod("prod", "web", "500m")))
		pod := newBoundPod("500m")
		requireCPUCharge(t, 500, f.putObject(pod))
		require.Nil(t, f.putObject(grantCPU(pod, "500m")))
		pod.DeletionTimestamp = new(metav1.Now())
		require.Nil(t, f.putObject(pod), "a terminating pod still occupies its node")
		pod.Status.Phase = phase
		require.Equal(t, &action.Unbind{Pod: "web-2"}, f.putObject(pod))
		require.Nil(t, f.deleteObject(pod))
	}
}

func TestPodThatBypassedSchedulerIsChargedAtAdmission(t *testing.T) {
	f := newFixture(t)
	pod := kubetest.NewPod("prod", "web", "1")
	pod.Spec.NodeName = "node"
	require.Nil(t, f.putObject(pod))
	pod.Status.StartTime = new(metav1.Now())
	requireCPUCharge(t, 1000, f.putObject(pod))
	require.IsType(t, &action.Unbind{}, f.deleteObject(pod))
	pod.Status.Phase = corev1.PodFailed
	require.Nil(t, f.putObject(pod), "a rejected pod is never charged")
}

func TestRequestsIncludeSidecarsInitContainersAndOverhead(t *testing.T) {
	pod := newBoundPod("1")
	pod.Spec.Overhead = kubetest.NewResources("cpu", "100m")
	pod.Spec.InitContainers = []corev1.Container{
		{Name: "sidecar", RestartPolicy: new(corev1.ContainerRestartPolicyAlways), Resources: corev1.ResourceRequirements{Requests: kubetest.NewResources("cpu", "2")}},
		{Name: "init", Resources: corev1.ResourceRequirements{Requests: kubetest.NewResources("cpu", "4")}},
	}
	requireCPUCharge(t, 6100, newFixture(t).putObject(pod))
	pod.Spec.Resources = &corev1.ResourceRequirements{Requests: kubetest.NewResources("cpu", "8")}
	requireCPUCharge(t, 8100, newFixture(t).putObject(pod))
}

func TestOversizedRequestIsClamped(t *testing.T) {
	for _, cpu := range []string{"10P", "1e30", "1e400"} {
		requireCPUCharge(t, math.MaxInt64, newFixture(t).putObject(newBoundPod(cpu)))
	}
}

func TestResizeIsChargedOnlyWhenGranted(t *testing.T) {
	f := newFixture(t)
	f.putObject(grantCPU(newBoundPod("1"), "1"))
	require.Nil(t, f.putObject(grantCPU(newBoundPod("4"), "1")))
	requireCPUCharge(t, 4000, f.putObject(grantCPU(newBoundPod("4"), "4")))
	require.Nil(t, f.putObject(grantCPU(newBoundPod("2"), "4")))
	requireCPUCharge(t, 2000, f.putObject(grantCPU(newBoundPod("2"), "2")))
}

func TestResizeOfContainerWithoutStatusCountsAnIncreaseOnlyWhenGranted(t *testing.T) {
	c := kubetest.NewCluster(t)
	c.RequirePut(kubetest.NewNode("node", "4"))
	pod := newBoundPod("2")
	pod.Status.StartTime = new(metav1.Now())
	c.RequirePut(pod)
	resizePod := func(cpu string) *corev1.Pod {
		pod.Generation += 2
		pod.Spec.Containers[0].Resources.Requests = kubetest.NewResources("cpu", cpu)
		return pod
	}
	c.RequirePut(resizePod("8"))
	c.RequirePut(newScheduledPod("fits", "2"))
	c.RequireSnapshot()
	c.RequirePut(resizePod("1"))
	c.RequirePut(newScheduledPod("fits-after-decrease", "1"))
	c.RequirePut(resizePod("3"))
	c.RequirePut(grantCPU(pod, "3"), api.RuleAdmissionOvercommit)
}

func TestClaimNamesResolveToUIDs(t *testing.T) {
	f := newFixture(t, func(options *adapters.Options) { options.IgnoredResources = []string{"example.com/extender"} })
	for _, name := range []string{"direct", "extended", "generated"} {
		require.Nil(t, f.putObject(kubetest.NewClaim("prod", name)))
	}
	pod := newBoundPod("1", "direct", "missing")
	pod.Spec.Containers[0].Resources.Requests = kubetest.NewResources("cpu", "1", "example.com/gpu", "1", "example.com/extender", "1")
	pod.Spec.ResourceClaims = append(pod.Spec.ResourceClaims, corev1.PodResourceClaim{Name: "gpu", ResourceClaimTemplateName: new("template")})
	pod.Status.ResourceClaimStatuses = []corev1.PodResourceClaimStatus{{Name: "gpu", ResourceClaimName: new("generated")}}
	pod.Status.ExtendedResourceClaimStatus = &corev1.PodExtendedResourceClaimStatus{
		ResourceClaimName: "extended",
		RequestMappings:   []corev1.ContainerExtendedResourceRequest{{ResourceName: "example.com/gpu"}},
	}
	body := f.putObject(pod)
	requireCPUCharge(t, 1000, body)
	require.Equal(t, []string{"direct-2", "extended-4", "generated-6", "prod/missing"}, body.(*action.Bind).Claims)
}

func TestClaimsAreOmittedIfTheyCannotBeRead(t *testing.T) {
	scope := commit.Scope{Unreadable: map[string]string{commit.ResourceClaims.String(): "forbidden"}}
	f := fixture{kubetest.NewClusterOf(t, mapping.New(adapters.NewDefaultOptions(), scope, stream.History{})), t}
	require.Empty(t, f.putObject(newBoundPod("1", "gpu")).(*action.Bind).Claims)
}

func TestActionNamesTenantAndInferredActor(t *testing.T) {
	newEntry := func(manager string, seconds int64, fields string) metav1.ManagedFieldsEntry {
		return metav1.ManagedFieldsEntry{Manager: manager, Time: &metav1.Time{Time: time.Unix(seconds, 0)}, FieldsV1: metav1.NewFieldsV1(fields)}
	}
	f := newFixture(t)
	f.putObject(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "prod", Labels: map[string]string{adapters.CapsuleTenantLabel: "acme"}}})
	claim := kubetest.AllocateClaim(kubetest.NewClaim("prod", "gpu"), "node", "a")
	claim.ManagedFields = []metav1.ManagedFieldsEntry{
		newEntry("new-scheduler", 2, `{"f:status":{"f:allocation":{}}}`),
		newEntry("old-scheduler", 1, `{"f:status":{"f:allocation":{}}}`),
		newEntry("labeler", 3, `{"f:metadata":{"f:labels":{}}}`),
	}
	allocation := f.MapEvent(f.Store.CommitChange(watch.Modified, claim))
	require.Equal(t, "acme", allocation.Tenant)
	require.Equal(t, "new-scheduler", allocation.Actor)
	require.True(t, allocation.ActorInferred)

	pod := newBoundPod("1")
	pod.Spec.SchedulerName = corev1.DefaultSchedulerName
	require.Equal(t, "kube-scheduler", f.MapEvent(f.Store.CommitChange(watch.Modified, pod)).Actor)
}

func TestInvalidSchedulerNameGivesValidAction(t *testing.T) {
	for _, schedulerName := range []string{strings.Repeat("a", action.MaxNameBytes+1), "\xff"} {
		pod := newBoundPod("1")
		pod.Spec.SchedulerName = schedulerName
		requireCPUCharge(t, 1000, newFixture(t).putObject(pod))
	}
}
