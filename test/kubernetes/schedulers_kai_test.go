//go:build kubernetes && schedulers

package kubernetes

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const (
	kaiReservationNamespace = "kai-resource-reservation"

	kaiQueue = `
apiVersion: scheduling.run.ai/v2
kind: Queue
metadata: {name: %s}
spec:
  parentQueue: "%s"
  resources:
    cpu: {quota: -1, limit: -1, overQuotaWeight: 1}
    memory: {quota: -1, limit: -1, overQuotaWeight: 1}
    gpu: {quota: %v, limit: %v, overQuotaWeight: 1}`

	kaiPodGroup = `
apiVersion: scheduling.run.ai/v2alpha2
kind: PodGroup
metadata: {namespace: %[1]s, name: %[2]s}
spec: {minMember: 1, queue: %[1]s, priorityClassName: %[3]s}`
)

func (e *schedulerEnvironment) createKAINode(name string) {
	e.createNode(name, `labels: {nvidia.com/gpu.memory: "40960", nvidia.com/gpu.count: "4"}`, `nvidia.com/gpu: "4"`)
}

// reportKAIReservations stands in for the reservation pods, each of which reports the card that it got.
func (e *schedulerEnvironment) reportKAIReservations() {
	const annotation = "run.ai/reserve_for_gpu_index"
	e.watchPods(func(pod *corev1.Pod) {
		if pod.Namespace == kaiReservationNamespace && pod.Annotations[annotation] == "" {
			patch := fmt.Appendf(nil, `{"metadata": {"annotations": {%q: "GPU-%s"}}}`, annotation, pod.UID)
			// If the pod is gone, or the test has ended, nothing waits for the report.
			_, _ = e.Client.CoreV1().Pods(pod.Namespace).Patch(e.t.Context(), pod.Name, types.MergePatchType, patch, metav1.PatchOptions{})
		}
	})
}

func TestRealSchedulerKAI(t *testing.T) {
	t.Parallel()
	e := startSchedulerEnvironment(t, "kai")
	e.createManifest(`
{apiVersion: v1, kind: Namespace, metadata: {name: %s}}
---
{apiVersion: scheduling.k8s.io/v1, kind: PriorityClass, metadata: {name: train}, value: 50}
---
{apiVersion: scheduling.k8s.io/v1, kind: PriorityClass, metadata: {name: build}, value: 100}`, kaiReservationNamespace)
	for index := range 8 {
		e.createKAINode(fmt.Sprint("gpu-", index))
	}
	e.createManifest(kaiQueue, "customers", "", 12, 21.5)
	e.createManifest(kaiQueue, "acme", "customers", 4.5, 12)
	e.createManifest(kaiQueue, "globex", "customers", 6, 14)
	e.reportKAIReservations()
	_, pluginPort, err := net.SplitHostPort(controlplane.ReserveAddress(t))
	require.NoError(t, err)
	scheduler := e.startScheduler(nil, "kai-scheduler", "--schedule-period=200ms", "--qps=500", "--v=0",
		"--listen-address="+controlplane.ReserveAddress(t), "--plugin-server-port="+pluginPort)
	binder := e.startScheduler(nil, "kai-binder", "--qps=500", "--metrics-bind-address=0", "--health-probe-bind-address=0")
	e.runWorkloads(func(tenant, name string) {
		annotations := fmt.Sprintf("pod-group-name: %[1]s, runai/shared-gpu-configmap: %[1]s, %s, ", name, e.drawLifetime())
		limits := ""
		switch e.random.IntN(8) {
		case 0:
			limits = `nvidia.com/gpu: "1"`
		case 1:
			annotations += `gpu-fraction: "0.3", gpu-fraction-num-devices: "2"`
		case 2, 3, 4:
			annotations += fmt.Sprintf(`gpu-memory: "%d"`, 2000+e.random.IntN(20000))
		default:
			annotations += fmt.Sprintf(`gpu-fraction: "%v"`, []float64{0.1, 0.25, 0.333, 0.5, 0.75}[e.random.IntN(5)])
		}
		e.createManifest(kaiPodGroup, tenant, name, []string{"train", "train", "build"}[e.random.IntN(3)])
		e.createPod("kai-scheduler", tenant, name, annotations, "", limits)
	})
	scheduler.Kill()
	binder.Kill()
	e.requireNoAlerts()

	e.createKAINode("spare")
	e.requireAlert(api.RuleCounterOvercommit, func() {
		for _, tenant := range []string{"acme", "globex"} {
			e.createPod("kai-scheduler", tenant, "injected", `gpu-fraction: "0.6"`, "runai-gpu-group: injected", "")
			e.bindPod(tenant, "injected", "spare")
		}
	})
	e.createNode("large", "", `nvidia.com/gpu: "8"`)
	e.requireAlert(api.RuleQueueExceeded, func() {
		e.createManifest(kaiPodGroup, "acme", "large", "build")
		e.createPod("kai-scheduler", "acme", "large", "pod-group-name: large", "", `nvidia.com/gpu: "5"`)
		e.bindPod("acme", "large", "large")
	})
}
