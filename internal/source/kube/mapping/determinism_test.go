package mapping_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
)

func drawOne[T any](t *rapid.T, values ...T) T { return rapid.SampledFrom(values).Draw(t, "value") }

// manifests are objects of the kinds that kubetest has no constructor for. NAMESPACE and NAME are drawn.
var manifests = []string{
	`{apiVersion: capsule.clastix.io/v1beta2, kind: Tenant, metadata: {name: NAME}, spec: {resourceQuotas: {items: [{hard: {pods: 1}}]}}}`,
	`{apiVersion: cilium.io/v2, kind: CiliumNetworkPolicy, metadata: {namespace: NAMESPACE, name: NAME}, spec: {endpointSelector: {}, ingress: [{}]}}`,
	`{apiVersion: policy.networking.k8s.io/v1alpha1, kind: AdminNetworkPolicy, metadata: {name: NAME}, spec: {ingress: [{}], subject: {namespaces: {matchLabels: {plimsoll.io/tenant: acme}}}}}`,
	`{apiVersion: rbac.authorization.k8s.io/v1, kind: ClusterRole, metadata: {name: NAME}, rules: [{apiGroups: [example.com], resources: ["*"], verbs: [get]}]}`,
	`{apiVersion: rbac.authorization.k8s.io/v1, kind: ClusterRoleBinding, metadata: {name: NAME}, roleRef: {name: a}, subjects: [{kind: ServiceAccount, namespace: NAMESPACE}]}`,
	`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: NAME.example.com}, spec: {scope: Namespaced}}`,
	`{apiVersion: resource.k8s.io/v1, kind: DeviceClass, metadata: {name: gpu}, spec: {extendedResourceName: nvidia.com/gpu}}`,
	`{apiVersion: resource.k8s.io/v1, kind: ResourceSlice, metadata: {name: nvidia}, spec: {driver: gpu.nvidia.com, nodeName: a, pool: {name: a, resourceSliceCount: 1}, devices: [{name: NAME, attributes: {type: {string: gpu}}}]}}`,
	`{apiVersion: resource.k8s.io/v1, kind: ResourceClaim, metadata: {namespace: NAMESPACE, name: nvidia}, status: {allocation: {devices: {results: [{driver: gpu.nvidia.com, pool: a, device: NAME}]}}}}`,
	`{apiVersion: scheduling.volcano.sh/v1beta1, kind: PodGroup, metadata: {namespace: NAMESPACE, name: job}, spec: {queue: NAME}}`,
	`{apiVersion: v1, kind: PersistentVolume, metadata: {name: NAME}, spec: {claimRef: {namespace: NAMESPACE}, csi: {driver: d, volumeHandle: h}}}`,
	`{apiVersion: v1, kind: Service, metadata: {namespace: NAMESPACE, name: NAME}, spec: {externalIPs: [10.1.0.1], ports: [{port: 80}]}}`,
	`{apiVersion: discovery.k8s.io/v1, kind: EndpointSlice, metadata: {namespace: NAMESPACE, name: NAME}, endpoints: [{addresses: [10.1.0.1]}]}`,
	`{apiVersion: networking.k8s.io/v1, kind: Ingress, metadata: {namespace: NAMESPACE, name: NAME}, spec: {rules: [{host: NAME.example}]}}`,
	`{apiVersion: networking.k8s.io/v1, kind: Ingress, metadata: {namespace: NAMESPACE, name: NAME}, spec: {rules: [{host: "*.example"}]}}`,
	`{apiVersion: networking.k8s.io/v1, kind: Ingress, metadata: {namespace: NAMESPACE, name: NAME}, spec: {ingressClassName: nginx, rules: [{host: a.example}]},
		status: {loadBalancer: {ingress: [{hostname: NAME}]}}}`,
	`{apiVersion: networking.k8s.io/v1, kind: Ingress, metadata: {namespace: NAMESPACE, name: NAME}, spec: {rules: [{host: a.example, http: {paths: [{path: /a.b}]}}]},
		status: {loadBalancer: {ingress: [{hostname: NAME}]}}}`,
	`{apiVersion: resource.k8s.io/v1, kind: DeviceTaintRule, metadata: {name: NAME}, spec: {deviceSelector: {}, taint: {effect: NoSchedule}}}`,
}

func drawObject(t *rapid.T) commit.Object {
	namespace, name, cpu := drawOne(t, "prod", "dev"), drawOne(t, "a", "b"), drawOne(t, "1", "2")
	switch drawOne(t, "namespace", "node", "pod", "pod", "quota", "policy", "slice", "claim", "other", "other") {
	case "namespace":
		object := kubetest.NewNamespace(namespace, drawOne(t, "acme", "globex", ""))
		object.Labels[adapters.CapsuleTenantLabel] = drawOne(t, "", "a")
		return object
	case "node":
		node := kubetest.NewNode(name, cpu)
		node.Spec.PodCIDRs = drawOne(t, nil, []string{"10.1.0.0/24"})
		maps.Copy(node.Status.Capacity, drawOne(t, nil, kubetest.NewResources("nvidia.com/gpu", drawOne(t, "0", "2"))))
		return node
	case "pod":
		return drawPod(t, kubetest.NewPod(namespace, name, cpu, drawOne(t, "a", "b")))
	case "quota":
		return kubetest.NewQuota(namespace, name, drawOne(t, "cpu", "pods", "requests.nvidia.com/gpu", "secrets"), cpu)
	case "policy":
		return kubetest.NewPolicy(namespace, "allow", networkingv1.NetworkPolicyPeer{IPBlock: drawOne(t, nil, &networkingv1.IPBlock{CIDR: "10.1.0.0/16"})})
	case "slice":
		first, second := kubetest.NewSlicePair("a", drawOne[int64](t, 1, 2))
		first.Spec.Devices = first.Spec.Devices[:drawOne(t, 1, 2)]
		second.Spec.SharedCounters[0].Name = drawOne(t, "gpu-0", "gpu-1")
		return drawOne(t, first, second)
	case "claim":
		return drawOne(t, kubetest.NewClaim(namespace, name), kubetest.AllocateClaim(kubetest.NewClaim(namespace, name), "a", "gpu-0-a"))
	default:
		return kubetest.ParseObject(t, strings.NewReplacer("NAMESPACE", namespace, "NAME", name).Replace(drawOne(t, manifests...)))
	}
}

func drawPod(t *rapid.T, pod *corev1.Pod) *corev1.Pod {
	kubetest.BindPod(pod, drawOne(t, "a", "a", ""))
	drawTime := func() metav1.Time { return metav1.Unix(rapid.Int64Range(1, 50).Draw(t, "time"), 0) }
	pod.CreationTimestamp = drawTime()
	pod.DeletionTimestamp, pod.DeletionGracePeriodSeconds = drawOne(t, nil, new(drawTime())), new(int64(1))
	pod.Generation = drawOne[int64](t, 1, 2)
	pod.Status.Phase = drawOne(t, corev1.PodPending, corev1.PodRunning, corev1.PodFailed)
	pod.Status.Reason = drawOne(t, "", "OutOfcpu")
	pod.Status.StartTime = drawOne(t, nil, &pod.CreationTimestamp)
	pod.Status.PodIP = drawOne(t, "", "10.1.0.1")
	pod.Annotations = drawOne(t, nil, map[string]string{"scheduling.k8s.io/group-name": "job"})
	pod.Status.Conditions = drawOne(t, pod.Status.Conditions, pod.Status.Conditions, nil, []corev1.PodCondition{{Type: corev1.PodResizePending}})
	grant := corev1.ResourceRequirements{Requests: kubetest.NewResources(drawOne(t, "cpu", "memory"), drawOne(t, "1", "3"))}
	pod.Status.ContainerStatuses = drawOne(t, nil, []corev1.ContainerStatus{{Name: pod.Spec.Containers[0].Name, Resources: &grant}})
	maps.Copy(pod.Spec.Containers[0].Resources.Requests, drawOne(t, nil, kubetest.NewResources("nvidia.com/gpu", "1")))
	return pod
}

func TestMapperLoadedFromListEqualsMapperThatFollowedHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, follower := kubetest.NewStore(), kubetest.NewMapper()
		follower.FinishLoading()
		kinds := rapid.Permutation(adapters.ListKinds()).Draw(t, "listOrder")
		for range 60 {
			event := store.CommitChange(drawOne(t, watch.Modified, watch.Modified, watch.Modified, watch.Deleted), drawObject(t))
			restarted := mapping.New(adapters.NewDefaultOptions(), commit.Scope{ServerMinorVersion: kubetest.ServerMinorVersion}, follower.GetHistory())
			for _, kind := range kinds {
				require.NoError(t, store.ListObjects(t.Context(), kind, event.Revision-1, func(object commit.Object) { restarted.LoadObject(kind, object) }))
			}
			restarted.FinishLoading()
			require.Equal(t, slices.Collect(follower.BuildSnapshot()), slices.Collect(restarted.BuildSnapshot()))
			require.Equal(t, follower.MapEvent(event), restarted.MapEvent(event))
			require.Equal(t, follower.GetHistory(), restarted.GetHistory())
		}
	})
}

func TestLargeSnapshotIsSplitIntoValidParts(t *testing.T) {
	const nodeCount = 12000
	mapper := kubetest.NewMapper()
	for index := range nodeCount {
		mapper.LoadObject(commit.Nodes, kubetest.NewNode(fmt.Sprint(strings.Repeat("n", 50), index), "8"))
	}
	mapper.FinishLoading()
	parts := slices.Collect(mapper.BuildSnapshot())
	require.Greater(t, len(parts), 3)
	var objectCount int
	for index := range parts {
		parsed, err := action.ParseJSONLines(action.AppendJSON(nil, &action.Action{Cluster: "test", Version: 1, Body: parts[index]}))
		require.NoError(t, err)
		snapshot := parsed[0].Body.(*action.Snapshot)
		require.Equal(t, []int{index, len(parts)}, []int{snapshot.Part, snapshot.Parts})
		objectCount += len(snapshot.Objects)
	}
	require.Equal(t, nodeCount, objectCount)
}
