package adapters

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// ShortenName returns name, or if an action cannot hold it, its beginning and a hash of it. It suits text that the API
// server does not validate.
func ShortenName(name string) string {
	if len(name) <= action.MaxNameBytes && utf8.ValidString(name) {
		return name
	}
	return fmt.Sprintf("%s…%016x", strings.ToValidUTF8(name[:min(len(name), action.MaxNameBytes/2)], ""), xxh3.HashString(name))
}

// FindManager returns the most recent manager that owns a field with one of fieldNames. The times of managedFields
// are whole seconds, so among equal times the owner of the earlier name is selected.
func FindManager(object metav1.Object, fieldNames ...string) string {
	var newest metav1.ManagedFieldsEntry
	for _, name := range fieldNames {
		key := []byte(`"f:` + name + `":`)
		for _, entry := range object.GetManagedFields() {
			isNewer := newest.Manager == "" || newest.Time.Before(entry.Time)
			if isNewer && entry.FieldsV1 != nil && bytes.Contains(entry.FieldsV1.GetRawBytes(), key) {
				newest = entry
			}
		}
	}
	return newest.Manager
}

// findSpecManager returns a manager of the field fieldName of the spec of object, and not of a label or annotation with that
// name. The API server sorts the keys of an entry, so the metadata precedes the spec.
func findSpecManager(object metav1.Object, fieldName string) string {
	for _, entry := range object.GetManagedFields() {
		if entry.FieldsV1 == nil {
			continue
		}
		fields := entry.FieldsV1.GetRawBytes()
		if start := bytes.Index(fields, []byte(`"f:spec":{"`)); start >= 0 && bytes.Contains(fields[start:], []byte(`"f:`+fieldName+`":`)) {
			return entry.Manager
		}
	}
	return ""
}

// TrimObject returns object without the large fields that no adapter reads, because the agent keeps every pod in memory.
// It does not modify object.
func TrimObject(object commit.Object) commit.Object {
	switch typed := object.(type) {
	case *corev1.Pod:
		return trimPod(typed)
	case *discoveryv1.EndpointSlice:
		return trimEndpointSlice(typed)
	default:
		return object
	}
}

func trimEndpointSlice(slice *discoveryv1.EndpointSlice) *discoveryv1.EndpointSlice {
	trimmed := &discoveryv1.EndpointSlice{ObjectMeta: metav1.ObjectMeta{Namespace: slice.Namespace, Name: slice.Name, UID: slice.UID}, AddressType: slice.AddressType}
	for _, endpoint := range slice.Endpoints {
		kept := discoveryv1.Endpoint{Addresses: endpoint.Addresses, Conditions: discoveryv1.EndpointConditions{Ready: endpoint.Conditions.Ready}}
		if target := endpoint.TargetRef; target != nil {
			kept.TargetRef = &corev1.ObjectReference{Kind: target.Kind, Namespace: target.Namespace}
		}
		trimmed.Endpoints = append(trimmed.Endpoints, kept)
	}
	return trimmed
}

func trimPod(pod *corev1.Pod) *corev1.Pod {
	trimmed := *pod
	trimmed.ManagedFields = nil
	if manager := findSpecManager(pod, "nodeName"); manager != "" {
		trimmed.ManagedFields = []metav1.ManagedFieldsEntry{{Manager: manager, FieldsV1: metav1.NewFieldsV1(`{"f:spec":{"f:nodeName":{}}}`)}}
	} else {
		trimmed.ManagedFields = []metav1.ManagedFieldsEntry{{Manager: findSpecManager(pod, "containers"), FieldsV1: metav1.NewFieldsV1(`{"f:spec":{"f:containers":{}}}`)}}
	}
	if hasResizeManager(pod) {
		trimmed.ManagedFields[0].Subresource = resizeSubresource
	}
	if _, isAnnotated := pod.Annotations[networkStatusAnnotation]; isAnnotated && isNetworkStatusReported(pod) {
		trimmed.ManagedFields = append(trimmed.ManagedFields, metav1.ManagedFieldsEntry{Subresource: statusSubresource, FieldsV1: metav1.NewFieldsV1("{" + networkStatusField + "{}}")})
	}
	if hasKubeletsScheduledCondition(pod) {
		trimmed.ManagedFields = append(trimmed.ManagedFields, metav1.ManagedFieldsEntry{Manager: kubeletManager, Subresource: statusSubresource, FieldsV1: metav1.NewFieldsV1("{" + scheduledConditionField + "}," + startTimeField + "}")})
	}
	if _, isApplied := pod.Annotations[corev1.LastAppliedConfigAnnotation]; isApplied {
		trimmed.Annotations = maps.Clone(pod.Annotations)
		delete(trimmed.Annotations, corev1.LastAppliedConfigAnnotation)
	}
	trimmed.ResourceVersion, trimmed.Status.HostIP, trimmed.Status.HostIPs = "", "", nil
	trimmed.Status.Conditions = slices.DeleteFunc(slices.Clone(pod.Status.Conditions), func(condition corev1.PodCondition) bool {
		return condition.Type == corev1.PodInitialized || condition.Type == corev1.ContainersReady || condition.Type == corev1.PodReady
	})
	trimmed.Spec.Tolerations, trimmed.Spec.TopologySpreadConstraints = nil, nil
	trimmed.Spec.Volumes = slices.DeleteFunc(slices.Clone(pod.Spec.Volumes), func(volume corev1.Volume) bool {
		return volume.HostPath == nil && volume.PersistentVolumeClaim == nil && volume.Ephemeral == nil && !isInlineStorage(&volume)
	})
	storageVolumes := sets.New[string]()
	for _, volume := range trimmed.Spec.Volumes {
		if volume.HostPath == nil {
			storageVolumes.Insert(volume.Name)
		}
	}
	trimmed.Spec.InitContainers, trimmed.Spec.Containers = trimContainers(pod.Spec.InitContainers, storageVolumes), trimContainers(pod.Spec.Containers, storageVolumes)
	trimmed.Status.InitContainerStatuses, trimmed.Status.ContainerStatuses = trimStatuses(pod.Status.InitContainerStatuses), trimStatuses(pod.Status.ContainerStatuses)
	return &trimmed
}

func trimContainers(containers []corev1.Container, storageVolumes sets.Set[string]) (trimmed []corev1.Container) {
	for _, container := range containers {
		var mounts []corev1.VolumeMount
		for _, mount := range container.VolumeMounts {
			if storageVolumes.Has(mount.Name) {
				mounts = append(mounts, mount)
			}
		}
		trimmed = append(trimmed, corev1.Container{
			VolumeMounts: mounts, VolumeDevices: container.VolumeDevices,
			Name: container.Name, Resources: container.Resources, Ports: container.Ports,
			RestartPolicy: container.RestartPolicy, SecurityContext: container.SecurityContext,
		})
	}
	return trimmed
}

func trimStatuses(statuses []corev1.ContainerStatus) (trimmed []corev1.ContainerStatus) {
	for _, status := range statuses {
		trimmed = append(trimmed, corev1.ContainerStatus{
			Name: status.Name, State: status.State, LastTerminationState: status.LastTerminationState, Ready: status.Ready, Started: status.Started,
			AllocatedResources: status.AllocatedResources, Resources: status.Resources, AllocatedResourcesStatus: status.AllocatedResourcesStatus,
		})
	}
	return trimmed
}
