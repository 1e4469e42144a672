package adapters

import (
	"maps"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file undoes a tenant's edits of the annotations that a network plug-in has written to its pod.

var (
	// firstVPCs maps the UID of a pod to the vpcAnnotation with which it got its address. Kube-OVN moves no running pod.
	firstVPCs = newRetainedTextIndex("first VPCs")
	// editedNetworkStatuses has "UID/HASH" for a networkStatusAnnotation that was not written through the status subresource.
	editedNetworkStatuses = newRetainedTextIndex("edited network statuses")
)

func restoreAnnotations(c *Context, pod *corev1.Pod) *corev1.Pod {
	if !c.Options.FeatureVersion.Has(feature.ProtectedAnnotations) || pod.Spec.HostNetwork {
		return pod
	}
	return restoreStatusWriter(c, restoreVPC(c, pod))
}

func restoreVPC(c *Context, pod *corev1.Pod) *corev1.Pod {
	if pod.Status.PodIP == "" && len(pod.Status.PodIPs) == 0 || !isAnyDefined(c, subnetKind, vpcKind) {
		return pod
	}
	stated := pod.Annotations[vpcAnnotation]
	first := keepFirstValue(c, firstVPCs, string(pod.UID), stated)
	if first == stated {
		return pod
	}
	restored := *pod
	restored.Annotations = map[string]string{}
	maps.Copy(restored.Annotations, pod.Annotations)
	restored.Annotations[vpcAnnotation] = first
	return &restored
}

// restoreStatusWriter undoes a forgery of managedFields. The API server attributes each field that a request changes to that request,
// whatever managedFields it sends. So a forgery needs a second request, which leaves the annotation as it is.
func restoreStatusWriter(c *Context, pod *corev1.Pod) *corev1.Pod {
	annotation, isAnnotated := pod.Annotations[networkStatusAnnotation]
	if !isAnnotated {
		return pod
	}
	key := FormatKey(string(pod.UID), hashRecord(annotation))
	if !isNetworkStatusReported(pod) {
		editedNetworkStatuses.Publish(c, key, "")
		return pod
	}
	if _, wasEdited := editedNetworkStatuses.Get(c, key); !wasEdited {
		return pod
	}
	restored := *pod
	restored.ManagedFields = slices.DeleteFunc(slices.Clone(pod.ManagedFields), func(entry metav1.ManagedFieldsEntry) bool {
		return entry.Subresource == statusSubresource
	})
	return &restored
}
