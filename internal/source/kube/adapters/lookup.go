package adapters

import (
	corev1 "k8s.io/api/core/v1"
)

// The indexes that the adapters of built-in kinds share with the others.
var (
	// namespaceOwners maps the name of each namespace to its tenant, which may be empty.
	namespaceOwners = NewIndex[string]("namespace owners")
	// claimedResources has a key for each resource that claimResources names.
	claimedResources = NewIndex[struct{}]("claimed resources")
	// claimedQuotaKeys has a key for each ResourceQuota key that claimQuotaKeys names.
	claimedQuotaKeys = NewIndex[struct{}]("claimed quota keys")
)

// claimResources states that an adapter accounts for the pod requests names. They are then neither charged to any node
// nor reported as unchecked. Call it for each object that shows the scheduler to be installed, such as its nodes.
func claimResources(c *Context, names ...string) {
	for _, name := range names {
		claimedResources.Publish(c, name, struct{}{})
	}
}

// claimQuotaKeys states that an adapter charges the ResourceQuota keys names, so that they are not reported as unchecked.
// It charges them with emitPodQuotaCharges.
func claimQuotaKeys(c *Context, names ...string) {
	for _, name := range names {
		claimedQuotaKeys.Publish(c, name, struct{}{})
	}
}

// isCharged reports whether pod occupies its node. A pod that was created with spec.nodeName has no start time until
// the kubelet admits it. The kubelet rejects a pod by setting phase Failed.
func isCharged(pod *corev1.Pod) bool {
	return pod.Spec.NodeName != "" && !isFinished(pod) && (isAdmitted(pod) || hasBinding(pod))
}

func isFinished(pod *corev1.Pod) bool {
	return pod.Status.Phase == corev1.PodSucceeded || pod.Status.Phase == corev1.PodFailed
}

func isAdmitted(pod *corev1.Pod) bool {
	return pod.Status.Phase == corev1.PodRunning || pod.Status.StartTime != nil || len(pod.Status.ContainerStatuses) > 0
}

// GetOwner returns the tenant of namespace, or "". listValues is like State.ListValues.
func GetOwner(listValues func(*IndexID, string) []any, namespace string) string {
	if owners := listValues(namespaceOwners.id, namespace); len(owners) > 0 {
		return owners[0].(string)
	}
	return ""
}

func isSidecar(initContainer *corev1.Container) bool {
	return initContainer.RestartPolicy != nil && *initContainer.RestartPolicy == corev1.ContainerRestartPolicyAlways
}
