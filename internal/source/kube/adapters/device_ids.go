package adapters

import (
	"maps"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

func init() {
	register(Adapter{Name: "devices of device plug-ins", Gate: feature.IdentityHolds, Handlers: []Handler{OnObject(commit.Pods, adaptDeviceIDs)}})
}

// adaptDeviceIDs emits the devices that the kubelet reports for pod. It frees those of a deleted pod before it reports the
// terminal phase, and the status keeps their IDs.
func adaptDeviceIDs(c *Context, pod *corev1.Pod) {
	if pod.Spec.NodeName == "" || isFinished(pod) || pod.DeletionTimestamp != nil {
		return
	}
	isExclusive := map[string]bool{}
	for _, statuses := range [][]corev1.ContainerStatus{pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses} {
		for index := range statuses {
			for _, allocated := range statuses[index].AllocatedResourcesStatus {
				if strings.HasPrefix(string(allocated.Name), "claim:") {
					continue
				}
				// NVIDIA names the replicas of a GPU "UUID::N", and can add this suffix to their resource.
				prefix := FormatKey(pod.Spec.NodeName, strings.TrimSuffix(string(allocated.Name), ".shared")) + "/"
				for _, device := range allocated.Resources {
					isExclusive[prefix+string(device.ResourceID)] = true
					if whole, _, isReplica := strings.Cut(string(device.ResourceID), "::"); isReplica && !isExclusive[prefix+whole] {
						isExclusive[prefix+whole] = false
					}
				}
			}
		}
	}
	if len(isExclusive) == 0 || !isOnCurrentNode(c, pod) {
		return
	}
	holder := newPodHolder(pod, "device-ids")
	for _, counter := range slices.Sorted(maps.Keys(isExclusive)) {
		holder.Charges = append(holder.Charges, action.Charge{Family: action.FamilyDeviceID, Counter: ShortenName(counter), Shared: !isExclusive[counter]})
	}
	contributeHolds(c, holder)
}
