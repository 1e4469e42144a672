package adapters

import (
	"slices"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/dynamic-resource-allocation/resourceclaim"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file finds the claims of a pod. Its status names the generated ones, but a client with an older schema erases those
// fields, and a failed binding leaves a stale one. So the claims' own references to their pods count too.

// podClaims maps "namespace/UID" of a pod to the claims that were generated or are reserved for it.
var podClaims = NewIndex[podClaim]("pod claims")

type podClaim struct {
	name        string
	isAllocated bool
	// isExtended reports that the scheduler generated the claim for extended resources. Only then is classNames set.
	isExtended bool
	classNames []string
}

func publishClaimUsers(c *Context, claim *resourcev1.ResourceClaim) {
	published := podClaim{
		name: claim.Name, isAllocated: claim.Status.Allocation != nil,
		isExtended: claim.Annotations[resourcev1.ExtendedResourceClaimAnnotation] == "true",
	}
	for _, request := range claim.Spec.Devices.Requests {
		if published.isExtended && request.Exactly != nil {
			published.classNames = append(published.classNames, request.Exactly.DeviceClassName)
		}
	}
	isGenerated := published.isExtended || claim.Annotations[resourcev1.PodResourceClaimAnnotation] != ""
	if owner := metav1.GetControllerOfNoCopy(claim); owner != nil && owner.Kind == "Pod" && isGenerated {
		podClaims.Publish(c, FormatKey(claim.Namespace, string(owner.UID)), published)
		return
	}
	for _, consumer := range claim.Status.ReservedFor {
		podClaims.Publish(c, FormatKey(claim.Namespace, string(consumer.UID)), published)
	}
}

// listPodClaims returns those of podClaims for pod whose isExtended matches. A controller with a stale cache generates a
// claim twice, so unallocated claims count only if none is allocated.
func listPodClaims(c *Context, pod *corev1.Pod, isExtended bool) []podClaim {
	claims := slices.DeleteFunc(podClaims.List(c, FormatKey(pod.Namespace, string(pod.UID))), func(claim podClaim) bool { return claim.isExtended != isExtended })
	isAnyAllocated := slices.ContainsFunc(claims, func(claim podClaim) bool { return claim.isAllocated })
	return slices.DeleteFunc(claims, func(claim podClaim) bool { return claim.isAllocated != isAnyAllocated })
}

// listClaimNames returns the names of the claims of pod, perhaps repeated.
func listClaimNames(c *Context, pod *corev1.Pod) (names []string) {
	var isStatusMissing bool
	for index := range pod.Spec.ResourceClaims {
		// An error means that the claim of a template was not created yet, or that its name was erased.
		if name, _, err := resourceclaim.Name(pod, &pod.Spec.ResourceClaims[index]); err != nil {
			isStatusMissing = true
		} else if name != nil {
			names = append(names, *name)
		}
	}
	if isStatusMissing {
		for _, claim := range listPodClaims(c, pod, false) {
			names = append(names, claim.name)
		}
	}
	for _, containers := range [][]corev1.Container{pod.Spec.InitContainers, pod.Spec.Containers} {
		for index := range containers {
			for resourceName := range containers[index].Resources.Requests {
				if name := findExtendedClaim(c, pod, resourceName); name != "" {
					names = append(names, name)
				}
			}
		}
	}
	return names
}

// lacksGeneratedClaims reports whether pod has a template that needs a claim, and no claim has been generated for pod.
func lacksGeneratedClaims(c *Context, pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.Spec.ResourceClaims, func(claim corev1.PodResourceClaim) bool {
		_, _, err := resourceclaim.Name(pod, &claim)
		return err != nil
	}) && len(listPodClaims(c, pod, false)) == 0
}

// isServedByClaim reports whether a ResourceClaim, instead of the node, supplies the resource name to pod.
func isServedByClaim(c *Context, pod *corev1.Pod, name corev1.ResourceName) bool {
	return findExtendedClaim(c, pod, name) != ""
}

// findExtendedClaim returns the name of the claim that supplies the resource name to pod, or "".
func findExtendedClaim(c *Context, pod *corev1.Pod, name corev1.ResourceName) (claimName string) {
	if !isExtendedResource(name) {
		return ""
	}
	isMapped := func(request corev1.ContainerExtendedResourceRequest) bool {
		return request.ResourceName == string(name)
	}
	servesResource := func(className string) bool {
		served, _ := classResources.Get(c, className)
		return string(name) == served || string(name) == resourcev1.ResourceDeviceClassPrefix+className
	}
	if status := pod.Status.ExtendedResourceClaimStatus; status == nil {
		for _, claim := range listPodClaims(c, pod, true) {
			if slices.ContainsFunc(claim.classNames, servesResource) {
				claimName = claim.name
			}
		}
	} else if slices.ContainsFunc(status.RequestMappings, isMapped) {
		claimName = status.ResourceClaimName
	}
	if claimName == "" {
		return ""
	}
	// After a failed binding, the scheduler deletes the claim and may choose a node with a device plug-in.
	if claim, _ := claimStates.Get(c, FormatKey(pod.Namespace, claimName)); !claim.isAllocated && c.State.IsReadable(commit.ResourceClaims) &&
		nodeResources.Has(c, FormatKey(pod.Spec.NodeName, string(name))) {
		return ""
	}
	return claimName
}
