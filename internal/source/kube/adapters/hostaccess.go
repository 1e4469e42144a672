package adapters

import (
	"regexp"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/utils/ptr"
)

// hostCapabilities reach beyond a container's own namespaces. NET_ADMIN, IPC_LOCK, SYS_NICE and the like do not, and
// SYS_PTRACE only does with hostPID.
var hostCapabilities = sets.New("ALL", "BPF", "DAC_READ_SEARCH", "MAC_ADMIN", "MAC_OVERRIDE", "PERFMON",
	"SYS_ADMIN", "SYS_BOOT", "SYS_MODULE", "SYS_RAWIO", "SYS_TIME", "SYSLOG")

// scheduledJobName matches the name of a CronJob's Job, which ends in the scheduled minute.
var scheduledJobName = regexp.MustCompile(`^(.+)-\d{8}$`)

// listHostAccess returns the ways in which pod reaches its node, sorted.
func listHostAccess(pod *corev1.Pod) []string {
	var access []string
	addAccess := func(name string, isGranted bool) {
		if isGranted {
			access = append(access, name)
		}
	}
	isHostProcess := func(options *corev1.WindowsSecurityContextOptions) bool {
		return options != nil && ptr.Deref(options.HostProcess, false)
	}
	addAccess("hostNetwork", pod.Spec.HostNetwork)
	addAccess("hostPID", pod.Spec.HostPID)
	addAccess("hostIPC", pod.Spec.HostIPC)
	addAccess("hostPath", slices.ContainsFunc(pod.Spec.Volumes, func(volume corev1.Volume) bool { return volume.HostPath != nil }))
	addAccess("hostProcess", pod.Spec.SecurityContext != nil && isHostProcess(pod.Spec.SecurityContext.WindowsOptions))
	for _, security := range listSecurityContexts(pod) {
		addAccess("privileged", ptr.Deref(security.Privileged, false))
		addAccess("hostProcess", isHostProcess(security.WindowsOptions))
		// In a user namespace, a capability applies only to what that namespace owns.
		if security.Capabilities != nil && ptr.Deref(pod.Spec.HostUsers, true) {
			for _, capability := range security.Capabilities.Add {
				// Container runtimes accept any case, and some accept the prefix.
				name := strings.TrimPrefix(strings.ToUpper(string(capability)), "CAP_")
				addAccess("capability "+name, hostCapabilities.Has(name))
			}
		}
	}
	slices.Sort(access)
	return slices.Compact(access)
}

func listSecurityContexts(pod *corev1.Pod) (contexts []*corev1.SecurityContext) {
	for _, containers := range [][]corev1.Container{pod.Spec.InitContainers, pod.Spec.Containers} {
		for index := range containers {
			contexts = append(contexts, containers[index].SecurityContext)
		}
	}
	for index := range pod.Spec.EphemeralContainers {
		contexts = append(contexts, pod.Spec.EphemeralContainers[index].SecurityContext)
	}
	return slices.DeleteFunc(contexts, func(security *corev1.SecurityContext) bool { return security == nil })
}

// getWorkload returns "kind/name" of what creates pod and its replacements, or "" if nothing does.
func getWorkload(pod *corev1.Pod) string {
	owner := metav1.GetControllerOfNoCopy(pod)
	if owner == nil {
		return ""
	}
	if name, isRevision := strings.CutSuffix(owner.Name, "-"+pod.Labels["pod-template-hash"]); isRevision && owner.Kind == "ReplicaSet" {
		return ShortenName("Deployment/" + name)
	}
	if match := scheduledJobName.FindStringSubmatch(owner.Name); match != nil && owner.Kind == "Job" {
		return ShortenName("CronJob/" + match[1])
	}
	return ShortenName(owner.Kind + "/" + owner.Name)
}
