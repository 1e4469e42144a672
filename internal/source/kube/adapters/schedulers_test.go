package adapters_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// schedulerCluster builds objects from the members of YAML flow mappings. Its pods are bound to the node gpu-a.
type schedulerCluster struct {
	*kubetest.Cluster
	t *testing.T
}

func newSchedulerCluster(t *testing.T, edits ...func(*adapters.Options)) schedulerCluster {
	c := schedulerCluster{kubetest.NewCluster(t, edits...), t}
	c.RequirePut(c.parseObject(`{apiVersion: v1, kind: Namespace, metadata: {name: lab}}`))
	c.RequirePut(c.newNode("", ""))
	return c
}

func (c schedulerCluster) parseObject(format string, arguments ...any) commit.Object {
	return kubetest.ParseObject(c.t, fmt.Sprintf(format, arguments...))
}

func (c schedulerCluster) newNode(metadata, resources string) commit.Object {
	return c.parseObject(`{apiVersion: v1, kind: Node, metadata: {name: gpu-a, uid: gpu-a, %s},
status: {capacity: &all {cpu: 64, memory: 1Ti, pods: 110, nvidia.com/gpu: 64, %s}, allocatable: *all}}`, metadata, resources)
}

func (c schedulerCluster) newPod(name, metadata, requests string) commit.Object {
	return c.newPodWithSpec(name, metadata, fmt.Sprintf("containers: [{name: main, resources: {requests: {%s}}}]", requests), "phase: Running")
}

func (c schedulerCluster) newPodWithSpec(name, metadata, spec, status string) commit.Object {
	return c.parseObject(`{apiVersion: v1, kind: Pod, metadata: {namespace: lab, name: %[1]s, uid: %[1]s, %[2]s},
spec: {nodeName: gpu-a, %[3]s}, status: {conditions: [{type: PodScheduled, status: "True"}], %[4]s}}`, name, metadata, spec, status)
}

func formatAnnotation(key, value string) string {
	return fmt.Sprintf("annotations: {%s: '%s'}", key, value)
}

func (c schedulerCluster) newHAMiNode(registration string) commit.Object {
	return c.newNode(formatAnnotation("hami.io/node-nvidia-register", registration), "")
}

func (c schedulerCluster) newHAMiPod(name, allocation, requests string) commit.Object {
	return c.newPod(name, formatAnnotation("hami.io/vgpu-devices-allocated", allocation), requests)
}

func TestHAMiLimitsEachResourceOfACard(t *testing.T) {
	for name, allocations := range map[string][2]string{
		"memory":           {"A,NVIDIA,6000,10:;", "A,NVIDIA,4001,10:;"},
		"cores":            {"A,NVIDIA,1,60:;", "B,NVIDIA,1,41:A,NVIDIA,1,41:;"},
		"shares":           {"A,NVIDIA,1,1,3:;", "A,NVIDIA,1,1:;"},
		"beside exclusive": {"A,NVIDIA,1,100:;", "A,NVIDIA,1,0:;"},
		"exclusive":        {"A,NVIDIA,1,0:;", "A,NVIDIA,1,100:;"},
		"MIG instance":     {"A[1-0],NVIDIA,9000,0:A[1-1],NVIDIA,9000,0:;", "A[1-1],NVIDIA,1,0:;"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSchedulerCluster(t)
			c.RequirePut(c.newHAMiNode("A,3,10000,100,T4,0,true:B,3,10000,100,T4,0,true:"))
			c.RequirePut(c.newHAMiPod("first", allocations[0], ""))
			c.RequirePut(c.newHAMiPod("second", allocations[1], ""), api.RuleCounterOvercommit)
		})
	}
}

func TestHAMiScaledCoresMakeNoShareExclusive(t *testing.T) {
	c := newSchedulerCluster(t)
	c.RequirePut(c.newHAMiNode(`[{"id":"A","count":10,"devmem":1000,"devcore":200,"health":true}]`))
	for name, cores := range map[string]int{"a": 100, "b": 0, "c": 100} {
		c.RequirePut(c.newHAMiPod(name, fmt.Sprintf("A,NVIDIA,1,%d:;", cores), ""))
	}
}

func TestHAMiChargesInitContainersByLayout(t *testing.T) {
	const spec = "initContainers: [{name: proxy, restartPolicy: Always}, {name: load}], containers: [{name: a}, {name: b}]"
	for _, test := range []struct {
		allocation, status string
		expectedMiB        int
	}{
		{"A,NVIDIA,100,1:;A,NVIDIA,200,1:;", "", 300},
		{",,0,0:;A,NVIDIA,200,1:;", "", 200},
		{"A,NVIDIA,100,1:;A,NVIDIA,700,1:;;A,NVIDIA,200,1:;", "", 800},
		{"A,NVIDIA,100,1:;A,NVIDIA,700,1:;;A,NVIDIA,200,1:;", "initContainerStatuses: [{name: load, state: {terminated: {exitCode: 1}}}]", 800},
		{"A,NVIDIA,100,1:;A,NVIDIA,700,1:;;A,NVIDIA,200,1:;", "initContainerStatuses: [{name: load, state: {terminated: {exitCode: 0}}}]", 300},
	} {
		c := newSchedulerCluster(t)
		c.RequirePut(c.newHAMiNode("A,10,1000,100,T4,0,true:"))
		c.RequirePut(c.newPodWithSpec("measured", formatAnnotation("hami.io/vgpu-devices-allocated", test.allocation), spec, test.status))
		c.RequirePut(c.newHAMiPod("fit", fmt.Sprintf("A,NVIDIA,%d,1:;", 1000-test.expectedMiB), ""))
		c.RequirePut(c.newHAMiPod("excess", "A,NVIDIA,1,1:;", ""), api.RuleCounterOvercommit)
	}
}

func TestSnapshotOfReplacedMachineWithSmallerCardsIsSafe(t *testing.T) {
	c := newSchedulerCluster(t)
	c.RequirePut(c.newHAMiNode("A,10,2000,100,T4,0,true:"))
	c.RequirePut(c.newHAMiPod("stale", "A,NVIDIA,2000,1:;", ""))
	replacement := c.newHAMiNode("A,10,1000,100,T4,0,true:")
	c.MapDelete(replacement)
	replacement.SetUID("replacement")
	c.MapPut(replacement)
	c.RequireSnapshot()
	c.RequirePut(c.newHAMiPod("new", "A,NVIDIA,1,1:;", ""), api.RuleCounterOvercommit)
}

func TestStalePodsOnSmallerCardsAreUncertain(t *testing.T) {
	const group = "labels: {runai-gpu-group: g}, "
	// The first exceeds the new card by itself, and the second only with the repriced fraction.
	for _, memoryMiB := range []string{"20000", "10000"} {
		c := newSchedulerCluster(t)
		c.RequirePut(c.newNode(`labels: {nvidia.com/gpu.memory: "40000"}`, ""))
		c.RequirePut(c.newPod("memory", group+formatAnnotation("gpu-memory", memoryMiB), ""))
		c.RequirePut(c.newPod("fraction", group+formatAnnotation("gpu-fraction", "0.5"), ""))
		replacement := c.newNode(`labels: {nvidia.com/gpu.memory: "16000"}`, "")
		c.RequireDelete(replacement)
		replacement.SetUID("replacement")
		mapped := c.MapEvent(c.Store.CommitChange(watch.Modified, replacement))
		output := c.Ledger.Apply([]*action.Action{&mapped}, time.Time{})
		require.Empty(t, output.Alerts, memoryMiB)
		require.Len(t, output.Activations, 1, memoryMiB)
		require.Equal(t, "replaced-hardware", output.Activations[0].Evidence[0].Uncertainty.Reason, memoryMiB)
		require.Len(t, c.Ledger.Findings(), 1, memoryMiB)
	}
}

func TestUnhealthyCardWarnsOnlyAtABinding(t *testing.T) {
	c := newSchedulerCluster(t)
	c.RequirePut(c.newHAMiNode("A,10,1000,100,T4,0,true:"))
	c.RequirePut(c.newHAMiPod("earlier", "A,NVIDIA,100,1:;", ""))
	c.RequirePut(c.newHAMiNode("A,10,1000,100,T4,0,false:"))
	c.RequirePut(c.newHAMiPod("later", "A,NVIDIA,100,1:;", ""), api.RuleUnknownDevice)
}

func TestHAMiQuotaAllowsForTheMemoryFactor(t *testing.T) {
	c := newSchedulerCluster(t)
	c.RequirePut(c.newHAMiNode("A,10,81920,100,H100,0,true:"))
	c.RequirePut(c.parseObject(`{apiVersion: v1, kind: ResourceQuota, metadata: {namespace: lab, name: gpu}, status: {hard: {limits.nvidia.com/gpumem: 20}}}`))
	c.RequirePut(c.newHAMiPod("fit", "A,NVIDIA,20480,0:;", "nvidia.com/gpumem: 20"))
	c.RequirePut(c.newHAMiPod("percentage", "A,NVIDIA,8192,0:;", "nvidia.com/gpumem-percentage: 10"), api.RuleQuotaExceeded)
	c.RequireDelete(c.newHAMiPod("percentage", "", ""))
	c.RequirePut(c.newHAMiPod("excess", "A,NVIDIA,1024,0:;", "nvidia.com/gpumem: 1"), api.RuleQuotaExceeded)
}

func TestHAMiMemoryFactorOptionCoversPercentagePods(t *testing.T) {
	c := newSchedulerCluster(t, func(options *adapters.Options) { options.HAMiMemoryFactor = 1024 })
	c.RequirePut(c.newHAMiNode("A,10,81920,100,H100,0,true:"))
	c.RequirePut(c.parseObject(`{apiVersion: v1, kind: ResourceQuota, metadata: {namespace: lab, name: gpu}, status: {hard: {limits.nvidia.com/gpumem: 8}}}`))
	c.RequirePut(c.newHAMiPod("fit", "A,NVIDIA,8192,0:;", "nvidia.com/gpumem-percentage: 10"))
	c.RequirePut(c.newHAMiPod("excess", "A,NVIDIA,819,0:;", "nvidia.com/gpumem-percentage: 1"), api.RuleQuotaExceeded)
	require.NotContains(t, c.FormatCoverage(), "memoryFactor")
}

func TestUnparsableAllocationIsAStatedGap(t *testing.T) {
	for key, values := range map[string][]string{
		"hami.io/vgpu-devices-allocated":             {"A", "A,NVIDIA,-1,0:;", "A,NVIDIA,99999999999999999999,0:;", "A,NVIDIA,1,0:;A,NVIDIA,1,0:;"},
		"volcano.sh/vgpu-ids-new":                    {"A,NVIDIA,x,0:"},
		"volcano.sh/gpu-index":                       {"0,", "one"},
		"gpu-fraction":                               {"NaN", "1.5", "half"},
		"gpu-memory":                                 {"8Gi"},
		"scheduling.koordinator.sh/device-allocated": {"[", `{"gpu":[{"resources":{"koordinator.sh/gpu-core":"1e999999999"}}]}`},
	} {
		for _, value := range values {
			c := newSchedulerCluster(t)
			c.RequirePut(c.newPod("faulty", formatAnnotation(key, value), ""))
			require.Regexp(t, key+".* cannot be parsed.*lab/faulty", c.FormatCoverage(), value)
		}
	}
}

func TestVolcanoWholeCardConflictsWithAShare(t *testing.T) {
	c := newSchedulerCluster(t)
	c.RequirePut(c.newNode("", "volcano.sh/gpu-number: 4, volcano.sh/gpu-memory: 4003"))
	c.RequirePut(c.newPod("whole", formatAnnotation("volcano.sh/gpu-index", "0,1"), "volcano.sh/gpu-number: 2"))
	c.RequirePut(c.newPod("fit", formatAnnotation("volcano.sh/gpu-index", "2"), "volcano.sh/gpu-memory: 1000"))
	c.RequirePut(c.newPod("beside", formatAnnotation("volcano.sh/gpu-index", "1"), "volcano.sh/gpu-memory: 1"), api.RuleCounterOvercommit)
	// A kubelet's restart keeps the cards.
	c.RequirePut(c.newNode("", "volcano.sh/gpu-number: 0, volcano.sh/gpu-memory: 0"))
	c.RequirePut(c.newPod("excess", formatAnnotation("volcano.sh/gpu-index", "2"), "volcano.sh/gpu-memory: 1"), api.RuleCounterOvercommit)
}

func TestVolcanoQueueChargesItsParentUntilDeletionBegins(t *testing.T) {
	c := newSchedulerCluster(t)
	for _, queue := range [][2]string{{"root", "capability: {cpu: 1}"}, {"all", "parent: root, capability: {cpu: 2500m, memory: 0}"}, {"team", "parent: all"}} {
		c.RequirePut(c.parseObject(`{apiVersion: scheduling.volcano.sh/v1beta1, kind: Queue, metadata: {name: %s}, spec: {%s}}`, queue[0], queue[1]))
	}
	c.RequirePut(c.parseObject(`{apiVersion: scheduling.volcano.sh/v1beta1, kind: PodGroup, metadata: {namespace: lab, name: job}, spec: {queue: team}}`))
	member := formatAnnotation("scheduling.k8s.io/group-name", "job")
	c.RequirePut(c.newPod("old", member, "cpu: 2500m, memory: 1Gi"))
	c.RequirePut(c.newPod("old", member+`, deletionTimestamp: "2027-01-01T00:00:00Z"`, "cpu: 2500m, memory: 1Gi"))
	c.RequirePut(c.newPod("new", member, "cpu: 2500m"))
	c.RequirePut(c.newPod("excess", member, "cpu: 1m"), api.RuleQueueExceeded)
}

func TestKAIGroupTakesEveryFormOfRequest(t *testing.T) {
	const group = "labels: {runai-gpu-group: g}, "
	c := newSchedulerCluster(t)
	c.RequirePut(c.newNode(`labels: {nvidia.com/gpu.memory: "42949672960"}`, ""))
	c.RequirePut(c.newPod("two", `labels: {runai-gpu-group/g: g, runai-gpu-group/h: h}, annotations: {gpu-fraction: "0.5", gpu-fraction-num-devices: "2"}`, ""))
	c.RequirePut(c.newPod("newer", group+formatAnnotation("nvidia.com/container.main.gpu-memory.request", "10Gi"), ""))
	c.RequirePut(c.newPod("older", group+formatAnnotation("gpu-memory", "10240"), ""))
	c.RequirePut(c.newPod("excess", group+formatAnnotation("gpu-memory", "1"), ""), api.RuleCounterOvercommit)

	unlabelled := newSchedulerCluster(t)
	for _, name := range []string{"a", "b", "c"} {
		unlabelled.RequirePut(c.newPod(name, group+formatAnnotation("gpu-fraction", "0.335"), ""))
	}
	unlabelled.RequirePut(c.newPod("excess", group+formatAnnotation("gpu-fraction", "0.02"), ""), api.RuleCounterOvercommit)
}

func TestKAIQueueLimitsApplyToAncestors(t *testing.T) {
	c := newSchedulerCluster(t)
	c.RequirePut(c.newNode(`labels: {nvidia.com/gpu.memory: "10000"}`, ""))
	const queue = `{apiVersion: scheduling.run.ai/v2, kind: Queue, metadata: {name: %s}, spec: {parentQueue: "%s",
resources: {cpu: {quota: -1, limit: -1}, memory: {quota: -1, limit: %d}, gpu: {quota: %v, limit: -1}}}}`
	c.RequirePut(c.parseObject(queue, "all", "", 1000, 0.29))
	c.RequirePut(c.parseObject(queue, "team", "all", -1, -1))
	c.RequirePut(c.parseObject(`{apiVersion: scheduling.k8s.io/v1, kind: PriorityClass, metadata: {name: normal}, value: 100, globalDefault: true}`))
	const podGroup = `{apiVersion: scheduling.run.ai/v2alpha2, kind: PodGroup, metadata: {namespace: lab, name: %s}, spec: {queue: team, %s}}`
	c.RequirePut(c.parseObject(podGroup, "steady", ""))
	c.RequirePut(c.parseObject(podGroup, "batch", "preemptibility: preemptible"))
	const share = `labels: {runai-gpu-group: g}, annotations: {pod-group-name: steady, gpu-memory: "%d"}`
	c.RequirePut(c.newPod("fit", fmt.Sprintf(share, 2801), "memory: 1G"))
	c.RequirePut(c.newPod("preemptible", formatAnnotation("pod-group-name", "batch"), "nvidia.com/gpu: 4"))
	c.RequirePut(c.newPod("over-quota", fmt.Sprintf(share, 1), ""), api.RuleQueueExceeded)
	c.RequirePut(c.newPod("over-limit", formatAnnotation("pod-group-name", "batch"), "memory: 1"), api.RuleQueueExceeded)
}

func formatKoordinatorShare(cores int) string {
	return fmt.Sprintf(`scheduling.koordinator.sh/device-allocated: '{"gpu":[{"minor":1,"resources":{"kubernetes.io/gpu-core":"%d"}}]}'`, cores)
}

func newKoordinatorCluster(t *testing.T) schedulerCluster {
	c := newSchedulerCluster(t)
	c.RequirePut(c.parseObject(`{apiVersion: scheduling.koordinator.sh/v1alpha1, kind: Device, metadata: {name: gpu-a},
spec: {devices: [{type: gpu, minor: 1, health: true, resources: {koordinator.sh/gpu-core: 100}}]}}`))
	return c
}

const (
	koordinatorReservation = `{apiVersion: scheduling.koordinator.sh/v1alpha1, kind: Reservation, metadata: {name: r, uid: r, annotations: {%s}},
spec: {preAllocation: %t}, status: {phase: Available, nodeName: gpu-a}}`
	koordinatorOwner = `annotations: {scheduling.koordinator.sh/reservation-allocated: '{"uid":"r"}', %s}`
)

func TestKoordinatorPodsThatIgnoreReservationsMustFitTogether(t *testing.T) {
	const ignoring = `labels: {scheduling.koordinator.sh/reservation-ignored: "true"}, annotations: {%s}`
	c := newKoordinatorCluster(t)
	c.RequirePut(c.parseObject(koordinatorReservation, formatKoordinatorShare(100), false))
	c.RequirePut(c.newPod("owner", fmt.Sprintf(koordinatorOwner, formatKoordinatorShare(60)), ""))
	c.RequirePut(c.newPod("excess", fmt.Sprintf(ignoring, formatKoordinatorShare(41)), ""), api.RuleCounterOvercommit)
	c.RequireDelete(c.newPod("excess", "", ""))
	c.RequirePut(c.newPod("fit", fmt.Sprintf(ignoring, formatKoordinatorShare(40)), ""))
	c.RequirePut(c.newPod("late-owner", fmt.Sprintf(koordinatorOwner, formatKoordinatorShare(1)), ""), api.RuleCounterOvercommit)
}

func TestKoordinatorPreAllocationCoversARunningPod(t *testing.T) {
	c := newKoordinatorCluster(t)
	c.RequirePut(c.newPod("running", "annotations: {"+formatKoordinatorShare(60)+"}", ""))
	c.RequirePut(c.parseObject(koordinatorReservation, formatKoordinatorShare(80), true))
	c.RequirePut(c.newPod("running", fmt.Sprintf(koordinatorOwner, formatKoordinatorShare(60)), ""))
	c.RequirePut(c.newPod("fit", "annotations: {"+formatKoordinatorShare(20)+"}", ""))
	c.RequirePut(c.newPod("excess", "annotations: {"+formatKoordinatorShare(1)+"}", ""), api.RuleCounterOvercommit)
}

func (c schedulerCluster) putKueueQuota(kind, name, parent, quota string) {
	c.RequirePut(c.parseObject(`{apiVersion: kueue.x-k8s.io/v1beta1, kind: %s, metadata: {name: %s},
spec: {resourceGroups: [{flavors: [{name: a100, resources: [{name: nvidia.com/gpu, %s}]}]}], %s}}`, kind, name, quota, parent))
}

// newKueueWorkload has one GPU for each admitted pod.
func (c schedulerCluster) newKueueWorkload(name, queue string, specCount, admittedCount, reclaimableCount int) commit.Object {
	return c.parseObject(`{apiVersion: kueue.x-k8s.io/v1beta1, kind: Workload, metadata: {namespace: lab, name: %[1]s},
spec: {podSets: [{name: main, count: %[3]d}]},
status: {conditions: [{type: QuotaReserved, status: "True"}], reclaimablePods: [{name: main, count: %[5]d}], admission: {clusterQueue: %[2]s,
podSetAssignments: [{name: main, count: %[4]d, flavors: {nvidia.com/gpu: a100}, resourceUsage: {nvidia.com/gpu: %[4]d}}]}}}`,
		name, queue, specCount, admittedCount, reclaimableCount)
}

func TestKueueBorrowsOnlyWhatIsLent(t *testing.T) {
	c := newSchedulerCluster(t)
	c.putKueueQuota("Cohort", "top", "", "nominalQuota: 2")
	c.putKueueQuota("Cohort", "middle", "parentName: top", "nominalQuota: 0")
	c.putKueueQuota("ClusterQueue", "lender", "cohort: middle", "nominalQuota: 8, lendingLimit: 3")
	c.putKueueQuota("ClusterQueue", "borrower", "cohort: middle", "nominalQuota: 1")
	c.RequirePut(c.newKueueWorkload("borrowing", "borrower", 6, 6, 0))
	c.RequirePut(c.newKueueWorkload("kept", "lender", 5, 5, 0))
	c.RequirePut(c.newKueueWorkload("excess", "lender", 1, 1, 0), api.RuleQueueExceeded)
}

func TestKueueReclaimsFromTheRequestedCount(t *testing.T) {
	c := newSchedulerCluster(t)
	c.putKueueQuota("ClusterQueue", "team", "", "nominalQuota: 4")
	c.RequirePut(c.newKueueWorkload("partial", "team", 8, 4, 4))
	c.RequirePut(c.newKueueWorkload("excess", "team", 1, 1, 0), api.RuleQueueExceeded)
	c.RequirePut(c.newKueueWorkload("partial", "team", 8, 4, 6))
	c.RequirePut(c.newKueueWorkload("fit", "team", 1, 1, 0))
}

func TestRunningKAIShareIsOnlyAFindingWhileTheMemoryLabelIsAbsent(t *testing.T) {
	c, pod := kubetest.NewCluster(t), kubetest.BindPod(kubetest.NewPod("default", "train", "1"), "a")
	pod.Labels, pod.Annotations = map[string]string{"runai-gpu-group": "group"}, map[string]string{"gpu-memory": "30000"}
	pod.Status.Phase = corev1.PodRunning
	c.Store.CommitChange(watch.Modified, kubetest.NewNode("a", "8"))
	c.Store.CommitChange(watch.Modified, pod)
	c.Mapper = loadMapper(t, c.Store, stream.History{})
	require.Empty(t, c.ApplySnapshot().Rules)
	findings := c.Ledger.Findings()
	require.Len(t, findings, 1)
	require.Equal(t, api.RuleUnknownDevice, findings[0].Rule)
}
