//go:build kubernetes && schedulers

package kubernetes

import (
	"fmt"
	"testing"

	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/harness"
)

const volcanoConfiguration = `
actions: enqueue, allocate, backfill
tiers:
- plugins: [{name: priority}, {name: gang}]
- plugins:
  - {name: deviceshare, arguments: {deviceshare.VGPUEnable: true, deviceshare.SchedulePolicy: binpack}}
  - {name: predicates}
  - {name: proportion}
  - {name: nodeorder}`

const volcanoPodGroup = `
{apiVersion: scheduling.volcano.sh/v1beta1, kind: PodGroup, metadata: {namespace: %[1]s, name: %[2]s}, spec: {minMember: 1, queue: %[1]s}}`

// createVolcanoNode registers two cards. The handshake is dated ahead, because no device plug-in renews it.
func (e *schedulerEnvironment) createVolcanoNode(name string) {
	e.createNode(name, fmt.Sprintf(`annotations: {
  volcano.sh/node-vgpu-handshake: "Requesting_2200.01.01 00:00:00",
  volcano.sh/node-vgpu-register: "GPU-%[1]s-a,5,16384,NVIDIA-Tesla T4,true,hami-core:GPU-%[1]s-b,5,16384,NVIDIA-Tesla T4,true,hami-core:"}`, name),
		`volcano.sh/vgpu-number: "10", volcano.sh/vgpu-memory: "32768", volcano.sh/vgpu-cores: "200", nvidia.com/gpu: "4"`)
}

func TestRealSchedulerVolcano(t *testing.T) {
	t.Parallel()
	e := startSchedulerEnvironment(t, "volcano")
	for index := range 8 {
		e.createVolcanoNode(fmt.Sprint("gpu-", index))
	}
	for _, tenant := range []string{"acme", "globex"} {
		e.createManifest(`
{apiVersion: scheduling.volcano.sh/v1beta1, kind: Queue, metadata: {name: %s}, spec: {weight: 1, capability: {cpu: 9500m, nvidia.com/gpu: "6"}}}`, tenant)
		e.patchStatus(schema.GroupVersionResource{Group: "scheduling.volcano.sh", Version: "v1beta1", Resource: "queues"}, "", tenant, `{"state": "Open"}`)
	}
	volcano := e.startScheduler(nil, "volcano-scheduler", "--kubeconfig="+e.Kubeconfig, "--leader-elect=false", "--schedule-period=200ms",
		"--scheduler-conf="+harness.WriteFile(t, "volcano.yaml", volcanoConfiguration))
	e.runWorkloads(func(tenant, name string) {
		limits := fmt.Sprintf(`volcano.sh/vgpu-number: "%d", volcano.sh/vgpu-memory: "%d", volcano.sh/vgpu-cores: "%d"`,
			1+e.random.IntN(6)/5, 1024*(1+e.random.IntN(8)), []int{0, 10, 25, 30, 50, 100}[e.random.IntN(6)])
		if e.random.IntN(4) == 0 {
			limits = `nvidia.com/gpu: "1"`
		}
		e.createManifest(volcanoPodGroup, tenant, name)
		e.createPod("volcano", tenant, name, "scheduling.k8s.io/group-name: "+name+", "+e.drawLifetime(), "", "cpu: 400m, "+limits)
	})
	volcano.Kill()
	e.requireNoAlerts()

	e.createVolcanoNode("spare")
	e.requireAlert(api.RuleCounterOvercommit, func() {
		for _, tenant := range []string{"acme", "globex"} {
			e.createPod("volcano", tenant, "injected", `volcano.sh/vgpu-ids-new: "GPU-spare-a,NVIDIA,9000,10:"`, "", `volcano.sh/vgpu-number: "1"`)
			e.bindPod(tenant, "injected", "spare")
		}
	})
	e.requireAlert(api.RuleQueueExceeded, func() {
		e.createManifest(volcanoPodGroup, "acme", "large")
		e.createPod("volcano", "acme", "large", "scheduling.k8s.io/group-name: large", "", `cpu: "10"`)
		e.bindPod("acme", "large", "spare")
	})
}
