// Package quota_test compares the quota adapters with Kubernetes' own evaluators. It is a module of its own, so that the
// product does not depend on k8s.io/kubernetes. Run it with `make test-quota`.
package quota_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	quotav1 "k8s.io/apiserver/pkg/quota/v1"
	"k8s.io/dynamic-resource-allocation/deviceclass/extendedresourcecache"
	"k8s.io/klog/v2"
	"k8s.io/kubernetes/pkg/apis/core/v1/helper/qos"
	"k8s.io/kubernetes/pkg/quota/v1/evaluator/core"
	clocktesting "k8s.io/utils/clock/testing"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

const (
	namespace = "prod"
	// nowSeconds is the creationTimestamp of the newest pod.
	nowSeconds = 1000
)

var quotaKeys = []corev1.ResourceName{
	"cpu", "memory", "ephemeral-storage", "hugepages-2Mi", "pods", "count/pods",
	"requests.cpu", "requests.memory", "requests.ephemeral-storage", "requests.hugepages-2Mi", "requests.example.com/gpu",
	"requests.deviceclass.resource.kubernetes.io/gpu", "requests.kubernetes.io/native",
	"limits.cpu", "limits.memory", "limits.ephemeral-storage", "limits.example.com/gpu",
	"persistentvolumeclaims", "count/persistentvolumeclaims", "requests.storage",
	"fast.storageclass.storage.k8s.io/requests.storage", "fast.storageclass.storage.k8s.io/persistentvolumeclaims",
	"count/resourceclaims.resource.k8s.io", "gpu.deviceclass.resource.k8s.io/devices", "nic.deviceclass.resource.k8s.io/devices",
}

func drawOne[T any](t *rapid.T, values ...T) T { return rapid.SampledFrom(values).Draw(t, "value") }

func drawList[T any](t *rapid.T, maxLength int, draw func(index int) T) (values []T) {
	for index := range rapid.IntRange(0, maxLength).Draw(t, "length") {
		values = append(values, draw(index))
	}
	return values
}

func drawResources(t *rapid.T) corev1.ResourceList {
	resourceCount := rapid.IntRange(0, 4).Draw(t, "resourceCount")
	if resourceCount == 0 {
		// A decoded object has no empty map, and Kubernetes' helpers tell one from nil.
		return nil
	}
	resources := corev1.ResourceList{}
	for range resourceCount {
		name := drawOne[corev1.ResourceName](t, "cpu", "memory", "ephemeral-storage", "hugepages-2Mi", "example.com/gpu",
			"deviceclass.resource.kubernetes.io/gpu", "kubernetes.io/native")
		resources[name] = resource.MustParse(drawOne(t, "0", "1m", "250m", "3", "1.2Gi", "100M"))
	}
	return resources
}

func drawRequirements(t *rapid.T) corev1.ResourceRequirements {
	return corev1.ResourceRequirements{Requests: drawResources(t), Limits: drawResources(t)}
}

func drawPod(t *rapid.T, name string) *corev1.Pod {
	pod := kubetest.NewPod(namespace, name, "0")
	drawContainers := func(prefix string, restartPolicies ...*corev1.ContainerRestartPolicy) []corev1.Container {
		return drawList(t, 2, func(index int) corev1.Container {
			return corev1.Container{Name: fmt.Sprint(prefix, index), Resources: drawRequirements(t), RestartPolicy: drawOne(t, restartPolicies...)}
		})
	}
	pod.Spec.Containers, pod.Spec.InitContainers = drawContainers("main", nil), drawContainers("init", nil, new(corev1.ContainerRestartPolicyAlways))
	pod.Spec.Overhead = drawOne(t, nil, kubetest.NewResources("cpu", "100m"))
	pod.Spec.Resources = drawOne(t, nil, nil, new(drawRequirements(t)))
	pod.Spec.PriorityClassName, pod.Spec.ActiveDeadlineSeconds = drawOne(t, "", "high", "low"), drawOne(t, nil, new(int64(60)))
	term := corev1.PodAffinityTerm{Namespaces: drawOne(t, nil, []string{"other"}), NamespaceSelector: drawOne(t, nil, &metav1.LabelSelector{})}
	pod.Spec.Affinity = drawOne(t, nil,
		&corev1.Affinity{PodAffinity: &corev1.PodAffinity{RequiredDuringSchedulingIgnoredDuringExecution: []corev1.PodAffinityTerm{term}}},
		&corev1.Affinity{PodAntiAffinity: &corev1.PodAntiAffinity{PreferredDuringSchedulingIgnoredDuringExecution: []corev1.WeightedPodAffinityTerm{{PodAffinityTerm: term}}}})
	pod.CreationTimestamp = metav1.Unix(nowSeconds, 0)
	if drawOne(t, false, true) {
		pod.DeletionTimestamp, pod.DeletionGracePeriodSeconds = new(metav1.Unix(nowSeconds-30, 0)), new(drawOne[int64](t, 0, 29, 30, 31))
	}
	pod.Status.Phase, pod.Status.QOSClass = drawOne(t, corev1.PodPending, corev1.PodRunning, corev1.PodFailed), qos.ComputePodQOS(pod)
	pod.Status.ContainerStatuses = drawList(t, 2, func(index int) corev1.ContainerStatus {
		return corev1.ContainerStatus{Name: fmt.Sprint("main", index), Resources: new(drawRequirements(t)), AllocatedResources: drawOne(t, nil, kubetest.NewResources("cpu", "2"))}
	})
	pod.Status.Conditions = drawOne(t, nil, []corev1.PodCondition{{Type: corev1.PodResizePending, Reason: corev1.PodReasonInfeasible}})
	return pod
}

func drawVolumeClaim(t *rapid.T, name string) *corev1.PersistentVolumeClaim {
	claim := &corev1.PersistentVolumeClaim{ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: name}}
	claim.Spec.Resources.Requests = kubetest.NewResources("storage", drawOne(t, "1.2Gi", "5G"))
	claim.Spec.StorageClassName, claim.Spec.VolumeAttributesClassName = drawOne(t, nil, new("fast"), new("slow")), drawOne(t, nil, new("high"), new("low"))
	claim.Status.AllocatedResources = drawOne(t, nil, kubetest.NewResources("storage", "2Gi"))
	return claim
}

func drawDeviceClaim(t *rapid.T, name string) *resourcev1.ResourceClaim {
	claim := kubetest.NewClaim(namespace, name)
	claim.Spec.Devices.Requests = drawList(t, 3, func(int) resourcev1.DeviceRequest {
		alternatives := drawList(t, 3, func(int) resourcev1.DeviceSubRequest {
			mode := drawOne(t, resourcev1.DeviceAllocationModeExactCount, resourcev1.DeviceAllocationModeAll)
			return resourcev1.DeviceSubRequest{DeviceClassName: drawOne(t, "gpu", "nic"), AllocationMode: mode, Count: drawOne[int64](t, 1, 4)}
		})
		if len(alternatives) == 1 {
			only := alternatives[0]
			return resourcev1.DeviceRequest{Exactly: &resourcev1.ExactDeviceRequest{DeviceClassName: only.DeviceClassName, AllocationMode: only.AllocationMode, Count: only.Count}}
		}
		return resourcev1.DeviceRequest{FirstAvailable: alternatives}
	})
	return claim
}

func drawQuota(t *rapid.T, name string) *corev1.ResourceQuota {
	quota := kubetest.NewQuota(namespace, name)
	for _, key := range drawList(t, 12, func(int) corev1.ResourceName { return drawOne(t, quotaKeys...) }) {
		quota.Status.Hard[key] = resource.MustParse("1")
	}
	quota.Spec.Scopes = drawList(t, 1, func(int) corev1.ResourceQuotaScope {
		return drawOne[corev1.ResourceQuotaScope](t, "Terminating", "NotTerminating", "BestEffort", "NotBestEffort", "PriorityClass", "CrossNamespacePodAffinity")
	})
	quota.Spec.ScopeSelector = &corev1.ScopeSelector{MatchExpressions: drawList(t, 1, func(int) corev1.ScopedResourceSelectorRequirement {
		requirement := corev1.ScopedResourceSelectorRequirement{
			ScopeName: drawOne[corev1.ResourceQuotaScope](t, "PriorityClass", "VolumeAttributesClass"),
			Operator:  drawOne[corev1.ScopeSelectorOperator](t, "In", "NotIn", "Exists", "DoesNotExist"),
		}
		if strings.HasSuffix(string(requirement.Operator), "In") {
			requirement.Values = []string{"high"}
		}
		return requirement
	})}
	return quota
}

// sumCharges returns the thousandths that cluster charges to each quota and key.
func sumCharges(cluster *kubetest.Cluster) map[string]int64 {
	sums := map[string]int64{}
	for _, body := range cluster.Mapper.ListObjects() {
		if holder, isHolder := body.(*action.PutCharges); isHolder {
			for _, charge := range holder.Charges {
				for _, amount := range charge.Amounts {
					sums[charge.Counter+" "+amount.Name] += amount.Value
				}
			}
		}
	}
	return sums
}

func TestChargesEqualThoseOfKubernetes(t *testing.T) {
	class := kubetest.NewDeviceClass()
	class.Spec.ExtendedResourceName = new("example.com/gpu")
	classes := extendedresourcecache.NewExtendedResourceCache(klog.Background())
	classes.OnAdd(class, true)
	// The creationTimestamp is the API server's time rounded down to a second.
	evaluators := map[*commit.Kind]quotav1.Evaluator{
		commit.Pods:                   core.NewPodEvaluator(nil, clocktesting.NewFakeClock(time.Unix(nowSeconds, 1))),
		commit.PersistentVolumeClaims: core.NewPersistentVolumeClaimEvaluator(nil),
		commit.ResourceClaims:         core.NewResourceClaimEvaluator(nil, classes, nil, nil),
	}
	var chargeCount int
	rapid.Check(t, func(t *rapid.T) {
		quotas := drawList(t, 4, func(index int) commit.Object { return drawQuota(t, fmt.Sprint("quota-", index)) })
		objects := slices.Concat(
			drawList(t, 6, func(index int) commit.Object { return drawPod(t, fmt.Sprint("pod-", index)) }),
			drawList(t, 2, func(index int) commit.Object { return drawVolumeClaim(t, fmt.Sprint("volume-", index)) }),
			drawList(t, 2, func(index int) commit.Object { return drawDeviceClaim(t, fmt.Sprint("claim-", index)) }))
		cluster := kubetest.NewCluster(t)
		for _, object := range rapid.Permutation(slices.Concat(quotas, objects, []commit.Object{class})).Draw(t, "order") {
			cluster.MapPut(object)
		}
		expected := map[string]int64{}
		for _, quota := range quotas {
			for key, used := range computeUsage(t, evaluators, quota.(*corev1.ResourceQuota), objects) {
				// The adapters name an alias such as cpu by its other form.
				if !strings.ContainsAny(string(key), "./") && key != "pods" && key != "persistentvolumeclaims" {
					key = "requests." + key
				}
				if !used.IsZero() {
					expected[fmt.Sprint(namespace, "/", quota.GetName(), " ", key)] = used.MilliValue()
				}
			}
		}
		require.Equal(t, expected, sumCharges(cluster))
		chargeCount += len(expected)
	})
	require.Positive(t, chargeCount)
	t.Logf("compared %d sums", chargeCount)
}

// computeUsage returns what Kubernetes' admission charges to quota for objects.
func computeUsage(t *rapid.T, evaluators map[*commit.Kind]quotav1.Evaluator, quota *corev1.ResourceQuota, objects []commit.Object) (used corev1.ResourceList) {
	for _, object := range objects {
		evaluator := evaluators[kubetest.FindKind(object)]
		isMatched, err := evaluator.Matches(quota, object)
		require.NoError(t, err)
		usage, err := evaluator.Usage(object.DeepCopyObject())
		require.NoError(t, err)
		if isMatched {
			used = quotav1.Add(used, quotav1.Mask(usage, quotav1.ResourceNames(quota.Status.Hard)))
		}
	}
	return used
}
