package mapping

import (
	"bytes"
	"unicode/utf8"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
)

// inferActor returns the controller that probably made the change. A commit does not record its author, but
// managedFields records which manager last set each field. A removal leaves no such record.
func inferActor(object commit.Object, body action.Body) string {
	switch body.(type) {
	case *action.Bind:
		return inferBindActor(object.(*corev1.Pod))
	case *action.Unbind:
		return findManager(object, "phase")
	case *action.Allocate:
		return findManager(object, "allocation")
	case *action.PutNamespace:
		return findManager(object, "labels")
	case *action.PutNode:
		return findManager(object, "allocatable", "labels")
	case *action.PutPool:
		return findManager(object, "devices", "sharedCounters", "pool", "labels")
	case *action.PutPolicy:
		return findManager(object, "ingress", "spec", "annotations")
	default:
		return ""
	}
}

func inferBindActor(pod *corev1.Pod) string {
	// The binding subresource leaves no managedFields entry, so a manager of nodeName bypassed the scheduler.
	if manager := findManager(pod, "nodeName"); manager != "" {
		return manager
	}
	if manager := findManager(pod, "containerStatuses"); manager != "" {
		return manager
	}
	if pod.Spec.SchedulerName == corev1.DefaultSchedulerName {
		return "kube-scheduler"
	}
	// The API server does not validate schedulerName, and an action that the cell refuses stops the agent.
	if len(pod.Spec.SchedulerName) > action.MaxNameBytes || !utf8.ValidString(pod.Spec.SchedulerName) {
		return ""
	}
	return pod.Spec.SchedulerName
}

// findManager returns the most recent manager that owns a field with one of fieldNames. The times of managedFields
// are whole seconds, so among equal times the owner of the earlier name is selected.
func findManager(object commit.Object, fieldNames ...string) string {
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
