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
	// entryName is the element of the pod's spec.resourceClaims for which the claim was generated, if any.
	entryName string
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
		published.entryName = claim.Annotations[resourcev1.PodResourceClaimAnnotation]
		podClaims.Publish(c, FormatKey(claim.Namespace, string(owner.UID)), published)
		return
	}
	for _, consumer := range claim.Status.ReservedFor {
		podClaims.Publish(c, FormatKey(claim.Namespace, string(consumer.UID)), published)
	}
}

// listPodClaims returns those of podClaims for pod that satisfy isSelected. A controller with a stale cache generates a
// claim twice, so unallocated claims count only if none is allocated.
func listPodClaims(c *Context, pod *corev1.Pod, isSelected func(podClaim) bool) []podClaim {
	claims := slices.DeleteFunc(podClaims.List(c, FormatKey(pod.Namespace, string(pod.UID))), func(claim podClaim) bool { return !isSelected(claim) })
	isAnyAllocated := slices.ContainsFunc(claims, func(claim podClaim) bool { return claim.isAllocated })
	return slices.DeleteFunc(claims, func(claim podClaim) bool { return claim.isAllocated != isAnyAllocated })
}

// listSpecifiedClaims returns the names of the claims for the spec.resourceClaims of pod, and reports whether one of its
// templates still needs a claim to be generated.
func listSpecifiedClaims(c *Context, pod *corev1.Pod) (names []string, lacksGeneratedClaim bool) {
	var missingCount int
	for _, entry := range pod.Spec.ResourceClaims {
		// An error means that the claim of a template was not created yet, or that its name was erased.
		if name, _, err := resourceclaim.Name(pod, &entry); err != nil {
			generated := listPodClaims(c, pod, func(claim podClaim) bool { return claim.entryName == entry.Name })
			for _, claim := range generated {
				names = append(names, claim.name)
			}
			if len(generated) == 0 {
				missingCount++
			}
		} else if name != nil {
			names = append(names, *name)
		}
	}
	if missingCount == 0 {
		return names, false
	}
	// A claim that is only reserved for pod can be that of any template.
	reserved := listPodClaims(c, pod, func(claim podClaim) bool {
		return claim.entryName == "" && !claim.isExtended && !slices.Contains(names, claim.name)
	})
	for _, claim := range reserved {
		names = append(names, claim.name)
	}
	return names, missingCount > len(reserved)
}

// listClaimNames is listSpecifiedClaims with the claims for extended resources. A name may be repeated.
func listClaimNames(c *Context, pod *corev1.Pod) (names []string, lacksGeneratedClaim bool) {
	names, lacksGeneratedClaim = listSpecifiedClaims(c, pod)
	for _, containers := range [][]corev1.Container{pod.Spec.InitContainers, pod.Spec.Containers} {
		for index := range containers {
			for resourceName := range containers[index].Resources.Requests {
				if name := findExtendedClaim(c, pod, resourceName); name != "" {
					names = append(names, name)
				}
			}
		}
	}
	return names, lacksGeneratedClaim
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
		for _, claim := range listPodClaims(c, pod, func(claim podClaim) bool { return claim.isExtended }) {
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
