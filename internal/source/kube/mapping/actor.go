package mapping

import (
	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// inferActor returns the controller that probably made the change. A commit does not record its author, but
// managedFields records which manager last set each field. A removal leaves no such record.
func inferActor(object commit.Object, body action.Body) string {
	if pod, isPod := object.(*corev1.Pod); isPod && body.Kind() == action.KindBind {
		return inferBindActor(pod)
	}
	switch body.(type) {
	case *action.Unbind:
		return adapters.FindManager(object, "phase")
	case *action.Allocate:
		return adapters.FindManager(object, "allocation")
	case *action.PutNamespace:
		return adapters.FindManager(object, "labels")
	case *action.PutNode:
		return adapters.FindManager(object, "allocatable", "labels")
	case *action.PutPool:
		return adapters.FindManager(object, "devices", "sharedCounters", "pool", "labels")
	case *action.PutCharges:
		return adapters.FindManager(object, "claimRef", "admission", "podIP", "spec", "endpoints")
	case *action.PutRoleBinding:
		return adapters.FindManager(object, "subjects")
	case *action.PutCounter:
		return adapters.FindManager(object, "hard", "annotations", "spec")
	case *action.PutPolicy:
		return adapters.FindManager(object, "ingress", "spec", "annotations")
	default:
		return ""
	}
}

func inferBindActor(pod *corev1.Pod) string {
	// The binding subresource leaves no managedFields entry, so a manager of nodeName bypassed the scheduler.
	if manager := adapters.FindManager(pod, "nodeName"); manager != "" {
		return manager
	}
	if manager := adapters.FindManager(pod, "containerStatuses"); manager != "" {
		return manager
	}
	if pod.Spec.SchedulerName == corev1.DefaultSchedulerName {
		return "kube-scheduler"
	}
	return pod.Spec.SchedulerName
}
