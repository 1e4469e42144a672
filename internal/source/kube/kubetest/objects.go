// Package kubetest provides valid Kubernetes objects and an in-memory source for tests.
package kubetest

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
)

// Names that the objects of this package share.
const (
	Driver      = "gpu.example.com"
	DeviceClass = "gpu"
	CounterSet  = "gpu-0"
	Container   = "main"
)

// NewResources converts alternating names and quantities.
func NewResources(namesAndQuantities ...string) corev1.ResourceList {
	resources := corev1.ResourceList{}
	for pair := range slices.Chunk(namesAndQuantities, 2) {
		resources[corev1.ResourceName(pair[0])] = resource.MustParse(pair[1])
	}
	return resources
}

// NewNamespace returns a namespace that tenant owns.
func NewNamespace(name, tenant string) *corev1.Namespace {
	return &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: name, Labels: map[string]string{adapters.TenantLabel: tenant}}}
}

// NewNode returns a node with the given allocatable CPU.
func NewNode(name, cpu string) *corev1.Node {
	resources := NewResources("cpu", cpu, "memory", "256Gi", "pods", "110")
	return &corev1.Node{
		ObjectMeta: metav1.ObjectMeta{Name: name, Labels: map[string]string{corev1.LabelHostname: name}},
		Status:     corev1.NodeStatus{Capacity: resources, Allocatable: resources},
	}
}

// NewPod returns an unscheduled pod with one container that requests cpu, and with the named claims.
func NewPod(namespace, name, cpu string, claimNames ...string) *corev1.Pod {
	pod := &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: name},
		Spec: corev1.PodSpec{RestartPolicy: corev1.RestartPolicyNever, Containers: []corev1.Container{{
			Name: Container, Image: "workload", Resources: corev1.ResourceRequirements{Requests: NewResources("cpu", cpu)},
		}}},
	}
	for _, claimName := range claimNames {
		pod.Spec.ResourceClaims = append(pod.Spec.ResourceClaims, corev1.PodResourceClaim{Name: claimName, ResourceClaimName: &claimName})
	}
	return pod
}

// BindPod changes pod as the binding subresource does, and returns it.
func BindPod(pod *corev1.Pod, node string) *corev1.Pod {
	pod.Spec.NodeName = node
	pod.Status.Conditions = []corev1.PodCondition{{Type: corev1.PodScheduled, Status: corev1.ConditionTrue}}
	return pod
}

// NewPolicy returns an ingress policy that selects every pod and admits only peers.
func NewPolicy(namespace, name string, peers ...networkingv1.NetworkPolicyPeer) *networkingv1.NetworkPolicy {
	policy := &networkingv1.NetworkPolicy{
		ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: name},
		Spec:       networkingv1.NetworkPolicySpec{PolicyTypes: []networkingv1.PolicyType{networkingv1.PolicyTypeIngress}},
	}
	if len(peers) > 0 {
		policy.Spec.Ingress = []networkingv1.NetworkPolicyIngressRule{{From: peers}}
	}
	return policy
}

// NewQuota returns a quota with the limits of NewResources.
func NewQuota(namespace, name string, namesAndQuantities ...string) *corev1.ResourceQuota {
	limits := NewResources(namesAndQuantities...)
	return &corev1.ResourceQuota{
		ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: name},
		Spec:       corev1.ResourceQuotaSpec{Hard: limits},
		Status:     corev1.ResourceQuotaStatus{Hard: limits},
	}
}

// NewSlice returns the only slice of the pool of node: one GPU with 80Gi of memory, and partitions of it.
// memoryByDevice maps the name of each partition to the memory that it consumes.
func NewSlice(node string, memoryByDevice map[string]string) *resourcev1.ResourceSlice {
	newCounters := func(memory string) map[string]resourcev1.Counter {
		return map[string]resourcev1.Counter{"memory": {Value: resource.MustParse(memory)}}
	}
	slice := &resourcev1.ResourceSlice{ObjectMeta: metav1.ObjectMeta{Name: node}, Spec: resourcev1.ResourceSliceSpec{
		Driver:         Driver,
		NodeName:       &node,
		Pool:           resourcev1.ResourcePool{Name: node, Generation: 1, ResourceSliceCount: 1},
		SharedCounters: []resourcev1.CounterSet{{Name: CounterSet, Counters: newCounters("80Gi")}},
	}}
	for _, name := range slices.Sorted(maps.Keys(memoryByDevice)) {
		slice.Spec.Devices = append(slice.Spec.Devices, resourcev1.Device{
			Name:             name,
			ConsumesCounters: []resourcev1.DeviceCounterConsumption{{CounterSet: CounterSet, Counters: newCounters(memoryByDevice[name])}},
		})
	}
	return slice
}

// NewSlicePair returns a pool of two slices in the layout of Kubernetes 1.34. Each has a GPU with two 40Gi partitions.
func NewSlicePair(node string, generation int64) (first, second *resourcev1.ResourceSlice) {
	newHalf := func(gpu string) *resourcev1.ResourceSlice {
		slice := NewSlice(node, map[string]string{gpu + "-a": "40Gi", gpu + "-b": "40Gi"})
		slice.Name += "-" + gpu
		slice.Spec.Pool.Generation, slice.Spec.Pool.ResourceSliceCount = generation, 2
		slice.Spec.SharedCounters[0].Name = gpu
		for _, device := range slice.Spec.Devices {
			device.ConsumesCounters[0].CounterSet = gpu
		}
		return slice
	}
	return newHalf("gpu-0"), newHalf("gpu-1")
}

// NewOversizedPool returns the slices of a pool whose put_pool exceeds action.MaxLineBytes.
func NewOversizedPool(node string) []*resourcev1.ResourceSlice {
	capacity := map[resourcev1.QualifiedName]resourcev1.DeviceCapacity{}
	for index := range resourcev1.ResourceSliceMaxAttributesAndCapacitiesPerDevice {
		name := fmt.Sprintf("%s/c%031d", strings.Repeat("d", resourcev1.DeviceMaxDomainLength), index)
		capacity[resourcev1.QualifiedName(name)] = resourcev1.DeviceCapacity{Value: resource.MustParse("1")}
	}
	pool := make([]*resourcev1.ResourceSlice, 11)
	for index := range pool {
		slice := NewSlice(node, nil)
		slice.Name, slice.Spec.SharedCounters, slice.Spec.Pool.ResourceSliceCount = fmt.Sprint(node, "-", index), nil, int64(len(pool))
		for deviceIndex := range resourcev1.ResourceSliceMaxDevices {
			slice.Spec.Devices = append(slice.Spec.Devices, resourcev1.Device{Name: fmt.Sprint("gpu-", index, "-", deviceIndex), Capacity: capacity})
		}
		pool[index] = slice
	}
	return pool
}

// NewDeviceClass returns the class DeviceClass, which selects every device.
func NewDeviceClass() *resourcev1.DeviceClass {
	return &resourcev1.DeviceClass{ObjectMeta: metav1.ObjectMeta{Name: DeviceClass}}
}

// NewClaim returns an unallocated claim for one device of DeviceClass.
func NewClaim(namespace, name string) *resourcev1.ResourceClaim {
	claim := &resourcev1.ResourceClaim{ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: name}}
	claim.Spec.Devices.Requests = []resourcev1.DeviceRequest{{Name: "gpu", Exactly: &resourcev1.ExactDeviceRequest{DeviceClassName: DeviceClass}}}
	return claim
}

// AllocateClaim changes claim as the scheduler does, and returns it.
func AllocateClaim(claim *resourcev1.ResourceClaim, node, device string) *resourcev1.ResourceClaim {
	claim.Status.Allocation = &resourcev1.AllocationResult{}
	claim.Status.Allocation.Devices.Results = []resourcev1.DeviceRequestAllocationResult{{Request: "gpu", Driver: Driver, Pool: node, Device: device}}
	return claim
}
