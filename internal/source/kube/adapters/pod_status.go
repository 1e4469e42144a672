package adapters

import (
	"maps"
	"slices"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	resourcehelper "k8s.io/component-helpers/resource"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file restores what a client has erased from a pod's status, where nothing else in the object shows it.

var (
	// admittedPods has the UID of each admitted pod whose status is the only evidence that it occupies its node.
	admittedPods = newRetainedTextIndex("admitted pods")
	// mutatedPods has the UID of each unadmitted pod whose spec.nodeName was set by mutating admission. It has no publisher.
	mutatedPods = newRetainedTextIndex("mutated pods")
	// resizedPodGrants maps the UID of a pod that may be resized, a container and a resource to the granted quantity.
	resizedPodGrants = newRetainedTextIndex("resized pod grants")
)

// restoreObject returns object as the adapters must see it. It does not modify object, which may be nil.
func restoreObject(c *Context, object commit.Object) commit.Object {
	pod, isPod := object.(*corev1.Pod)
	if !isPod || pod.Spec.NodeName == "" || isFinished(pod) {
		return object
	}
	// Several functions look up the status of each container.
	c.ChargeWork((len(pod.Spec.Containers) + len(pod.Spec.InitContainers)) * (len(pod.Status.ContainerStatuses) + len(pod.Status.InitContainerStatuses)) * 8)
	return restoreAnnotations(c, restoreGrants(c, restoreAdmission(c, pod)))
}

// ListCreationValues returns the values to retain because a commit has created object.
func ListCreationValues(object commit.Object) []Publication {
	if pod, isPod := object.(*corev1.Pod); isPod && hasUnexplainedNode(pod) {
		return []Publication{{Index: mutatedPods.id, Key: string(pod.UID), Value: ""}}
	}
	return nil
}

// hasUnexplainedNode reports whether nothing in pod shows who set its spec.nodeName. Either a client has erased the condition of
// its binding, or mutating admission, which runs after the field manager, has set it.
func hasUnexplainedNode(pod *corev1.Pod) bool {
	return pod.Spec.NodeName != "" && !isAdmitted(pod) && !hasScheduledCondition(pod) && wasCreatedUnbound(pod)
}

func restoreAdmission(c *Context, pod *corev1.Pod) *corev1.Pod {
	if hasUnexplainedNode(pod) {
		if _, isMutated := mutatedPods.Get(c, string(pod.UID)); isMutated {
			restored := *pod
			restored.ManagedFields = nil
			return &restored
		}
	}
	if wasCreatedUnbound(pod) {
		return pod
	}
	if isAdmitted(pod) {
		admittedPods.Publish(c, string(pod.UID), "")
		return pod
	}
	if _, wasAdmitted := admittedPods.Get(c, string(pod.UID)); !wasAdmitted {
		return pod
	}
	restored := *pod
	restored.Status.StartTime = &pod.CreationTimestamp
	return &restored
}

func restoreGrants(c *Context, pod *corev1.Pod) *corev1.Pod {
	if pod.Generation <= 1 {
		return pod
	}
	restored := *pod
	if resourcehelper.IsPodLevelRequestsSet(pod) && len(pod.Status.AllocatedResources) > 0 {
		specified := resourcehelper.PodRequests(copyForSumming(pod), resourcehelper.PodResourcesOptions{})
		restored.Status.AllocatedResources, _ = restoreRequests(c, pod, "", pod.Status.AllocatedResources, specified)
		return &restored
	}
	restored.Status.ContainerStatuses = restoreContainerGrants(c, pod, pod.Spec.Containers, pod.Status.ContainerStatuses)
	restored.Status.InitContainerStatuses = restoreContainerGrants(c, pod, pod.Spec.InitContainers, pod.Status.InitContainerStatuses)
	return &restored
}

func restoreContainerGrants(c *Context, pod *corev1.Pod, containers []corev1.Container, statuses []corev1.ContainerStatus) []corev1.ContainerStatus {
	statuses = slices.Clone(statuses)
	for index := range statuses {
		status := &statuses[index]
		position := slices.IndexFunc(containers, func(container corev1.Container) bool { return container.Name == status.Name })
		if position < 0 {
			continue
		}
		grant, isGranted := findGrant(&containers[position], status, isResizePending(pod))
		if !isGranted {
			// A container that does not exist yet has no grant to restore.
			if status.State.Running == nil {
				continue
			}
			grant = nil
		}
		if requests, isRestored := restoreRequests(c, pod, status.Name, grant, containers[position].Resources.Requests); isRestored {
			status.AllocatedResources = requests
			if !isGranted { // findGrant would otherwise treat the container as one that does not exist.
				status.Resources = &corev1.ResourceRequirements{}
			}
		}
	}
	return statuses
}

// restoreRequests returns grant with the last reported amount of each resizable request of specified that it omits, unless
// the kubelet has granted specified. containerName is empty for the pod-level status.
func restoreRequests(c *Context, pod *corev1.Pod, containerName string, grant, specified corev1.ResourceList) (requests corev1.ResourceList, isRestored bool) {
	requests = grant
	for _, name := range resizableResources {
		key := string(pod.UID) + "/" + containerName + "/" + string(name)
		amount, isReported := grant[name]
		if specifiedAmount := specified[name]; specifiedAmount.IsZero() {
			continue
		} else if !isReported && isSpecGranted(pod) {
			amount, isReported = specifiedAmount, true
		}
		if isReported {
			resizedPodGrants.Publish(c, key, amount.String())
		} else if text, found := resizedPodGrants.Get(c, key); found {
			if amount, err := resource.ParseQuantity(text); err == nil {
				extended := corev1.ResourceList{name: amount}
				maps.Copy(extended, requests)
				requests, isRestored = extended, true
			}
		}
	}
	return requests, isRestored
}

// omitsGrant reports whether the status of pod lacks a resizable request of its spec. During a resize that is either a first
// request, which is not granted, or one that a client has erased.
func omitsGrant(pod *corev1.Pod) bool {
	omitsRequest := func(grant, specified corev1.ResourceList) bool {
		return slices.ContainsFunc(resizableResources, func(name corev1.ResourceName) bool {
			_, isReported := grant[name]
			amount := specified[name]
			return !isReported && !amount.IsZero()
		})
	}
	if resourcehelper.IsPodLevelRequestsSet(pod) && len(pod.Status.AllocatedResources) > 0 {
		return omitsRequest(pod.Status.AllocatedResources, pod.Spec.Resources.Requests)
	}
	statuses := slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses)
	return slices.ContainsFunc(slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers), func(container corev1.Container) bool {
		index := slices.IndexFunc(statuses, func(status corev1.ContainerStatus) bool { return status.Name == container.Name })
		if index < 0 || statuses[index].State.Running == nil {
			return false
		}
		grant, isGranted := findGrant(&container, &statuses[index], true)
		return !isGranted || omitsRequest(grant, container.Resources.Requests)
	})
}
