package adapters_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func newGPUNode(name, gpuCount string) *corev1.Node {
	node := kubetest.NewNode(name, "64")
	node.Status.Capacity["nvidia.com/gpu"] = resource.MustParse(gpuCount)
	return node
}

func (s scenario) newGPUPod(name string, gpuCount int) *corev1.Pod {
	return s.newRunningPod("acme", name, fmt.Sprintf(`containers: [{resources: {requests: {nvidia.com/gpu: %d}}}]`, gpuCount))
}

func (s scenario) newScheduledGPUPod(name string, gpuCount int) *corev1.Pod {
	pod := s.newGPUPod(name, gpuCount)
	pod.Status.Phase = corev1.PodPending
	return pod
}

func TestResourceThatBecomesPublishedCountsRunningPodsWithoutAlert(t *testing.T) {
	s := newScenario(t)
	s.RequirePut(s.newGPUPod("first", 3))
	require.Contains(t, s.FormatCoverage(), "no node publishes: nvidia.com/gpu\n")
	s.RequirePut(newGPUNode("other", "4"))
	require.NotContains(t, s.FormatCoverage(), "no node publishes")
	s.RequirePut(newGPUNode("node", "4"))
	s.RequirePut(s.newScheduledGPUPod("second", 2), api.RuleNodeOvercommit)
}

func TestKubeletRejectionIsAWarningOnlyForAScheduledPodThatFitted(t *testing.T) {
	s := newScenario(t)
	rejectPod := func(pod *corev1.Pod) *corev1.Pod {
		pod.Status.Phase, pod.Status.Reason = corev1.PodFailed, "OutOfcpu"
		return pod
	}
	fitting, oversized := kubetest.BindPod(kubetest.NewPod("acme", "fitting", "1"), "node"), kubetest.BindPod(kubetest.NewPod("acme", "oversized", "65"), "node")
	s.RequirePut(fitting)
	s.RequirePut(rejectPod(fitting), api.RuleNodeRejection)
	s.RequirePut(fitting)
	s.RequirePut(oversized, api.RuleNodeOvercommit)
	s.RequirePut(rejectPod(oversized))
	direct := kubetest.NewPod("acme", "direct", "1")
	direct.Spec.NodeName = "node"
	s.RequirePut(direct)
	s.RequirePut(rejectPod(direct))
}

func TestTimeSlicedPluginAndDRADriverShareOneCapacity(t *testing.T) {
	const claimFormat = `{apiVersion: resource.k8s.io/v1, kind: ResourceClaim, metadata: {namespace: globex, name: %s},
		status: {allocation: {devices: {results: [{driver: gpu.nvidia.com, pool: node, device: gpu-0, shareID: %[1]s}]}}}}`
	s := newScenario(t)
	s.RequirePut(newGPUNode("node", "8"))
	s.RequirePut(s.parseObject(`{apiVersion: resource.k8s.io/v1, kind: ResourceSlice, metadata: {name: gpus},
		spec: {driver: gpu.nvidia.com, nodeName: node, pool: {name: node, resourceSliceCount: 1}, devices: [
			{name: gpu-0, allowMultipleAllocations: true, attributes: {type: {string: gpu}}},
			{name: gpu-1, attributes: {type: {string: gpu}}}, {name: mig-0, attributes: {type: {string: mig}}}]}}`))
	s.RequirePut(s.newScheduledGPUPod("first", 4))
	s.RequirePut(s.parseObject(claimFormat, "first-share"))
	s.RequirePut(s.parseObject(claimFormat, "second-share"))
	s.RequirePut(s.newScheduledGPUPod("second", 1), api.RuleCounterOvercommit)
}

func TestUnreadDRAFieldsAndFlagsAreStated(t *testing.T) {
	s := newScenario(t, func(options *adapters.Options) { options.IgnoredResources = []string{"example.com/license"} })
	s.RequirePut(s.parseObject(`{apiVersion: resource.k8s.io/v1, kind: ResourceSlice, metadata: {name: gpus},
		spec: {driver: gpu.example.com, pool: {name: node, resourceSliceCount: 1}, sharedCounters: [{name: set, counters: {memory: {value: 1}}}],
			devices: [{name: gpu, nodeAllocatableResources: {cpu: {}}, consumesCounters: [{counterSet: set, compatibilityGroups: [a], counters: {memory: {valueFrom: {}}}}]}]}}`))
	for _, expected := range []string{"nodeAllocatableResources", "compatibilityGroups", "valueFrom", "node-overcommit: example.com/license", "enforces NetworkPolicies"} {
		require.Contains(t, s.FormatCoverage(), expected)
	}
	require.NotContains(t, s.FormatCoverage(), "no namespace has a tenant")
	require.Contains(t, kubetest.NewCluster(t).FormatCoverage(), "no namespace has a tenant")
}
