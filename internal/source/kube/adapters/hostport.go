package adapters

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// wildcardAddress is the only hostIP that kube-scheduler and the kubelet take to overlap others.
const wildcardAddress = "0.0.0.0"

func init() {
	register(Adapter{Name: "host ports", Handlers: []Handler{OnObject(commit.Pods, adaptHostPorts)}})
}

func adaptHostPorts(c *Context, pod *corev1.Pod) {
	if !isCharged(pod) {
		return
	}
	isShared := map[string]bool{}
	for _, port := range listHostPorts(pod) {
		name := fmt.Sprintf("%s/%s/%d", pod.Spec.NodeName, cmp.Or(port.Protocol, corev1.ProtocolTCP), port.HostPort)
		if address := cmp.Or(port.HostIP, wildcardAddress); address == wildcardAddress {
			isShared[name] = false
		} else {
			if parsed, isValid := parseAddress(address); isValid {
				address = parsed.String()
			}
			// Pods on different addresses share the port, which excludes a pod on every address.
			isShared[ShortenName(name+"/"+address)] = false
			if _, isListed := isShared[name]; !isListed {
				isShared[name] = true
			}
		}
	}
	holder := newPodHolder(pod, "ports")
	// A scheduler sees every committed holder. The kubelet also knows of pods whose end it has not reported yet.
	holder.Admitted = isAdmitted(pod) && BypassedScheduler(pod)
	if len(isShared) > 0 && keepsCharges(c) && isAdmitted(pod) && wasCreatedUnbound(pod) {
		// Mutating admission has set the node of such a pod.
		_, holder.Admitted = unadmittedPods.Get(c, string(pod.UID))
	}
	for _, name := range slices.Sorted(maps.Keys(isShared)) {
		holder.Charges = append(holder.Charges, action.Charge{Family: action.FamilyHostPort, Counter: name, Shared: isShared[name]})
	}
	emitPodHolder(c, holder, pod, podRecord{})
}

// listHostPorts returns the host ports that kube-scheduler reserves: those of containers and of sidecars.
func listHostPorts(pod *corev1.Pod) (ports []corev1.ContainerPort) {
	for _, container := range pod.Spec.InitContainers {
		if isSidecar(&container) {
			ports = append(ports, container.Ports...)
		}
	}
	for _, container := range pod.Spec.Containers {
		ports = append(ports, container.Ports...)
	}
	return slices.DeleteFunc(ports, func(port corev1.ContainerPort) bool { return port.HostPort <= 0 })
}
