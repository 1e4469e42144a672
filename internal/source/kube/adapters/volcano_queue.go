package adapters

import (
	"cmp"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// missingPodGroupGap applies to Volcano and KAI. Only the PodGroup names the queue.
const missingPodGroupGap = "a bound pod without its PodGroup is charged to no queue"

// volcanoGroupQueues maps each PodGroup to its queue.
var volcanoGroupQueues = newRetainedTextIndex("Volcano pod group queues")

// queuePurposes has the purpose of the holders of each scheduler that has a queue.
var queuePurposes = NewIndex[struct{}]("purposes of queue holders")

func init() {
	register(Adapter{Name: "Volcano's queues", Rules: []api.Rule{api.RuleQueueExceeded}, Handlers: []Handler{
		OnCustomResource(commit.NewCustomKind("scheduling.volcano.sh", "queues", "v1beta1"), handleVolcanoQueue),
		OnCustomResource(commit.NewCustomKind("scheduling.volcano.sh", "podgroups", "v1beta1"), handleVolcanoPodGroup),
		OnObject(commit.Pods, handleVolcanoQueuedPod),
	}})
}

type volcanoQueue struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		Parent     string                                  `json:"parent"`
		Capability map[corev1.ResourceName]boundedQuantity `json:"capability"`
	} `json:"spec"`
}

type volcanoPodGroup struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		Queue string `json:"queue"`
	} `json:"spec"`
}

func formatVolcanoQueue(name string) string { return "volcano/" + name }

func handleVolcanoQueue(c *Context, queue *volcanoQueue) {
	queuePurposes.Publish(c, "volcano/queue", struct{}{})
	// The scheduler itself writes the capability of root, from the nodes that it has seen so far.
	const rootQueue = "root"
	if queue.Name == rootQueue {
		return
	}
	capability := corev1.ResourceList{}
	for name, limit := range queue.Spec.Capability {
		isUnlimited := limit.IsZero() && (name == corev1.ResourceCPU || name == corev1.ResourceMemory)
		if !isUnlimited && !strings.HasPrefix(string(name), "count/") {
			capability[name] = limit.Quantity
		}
	}
	counter := &action.PutCounter{Family: action.FamilyQueue, Name: formatVolcanoQueue(queue.Name)}
	counter.Limits, counter.Units = convertVolcanoCapability(c, capability)
	if parent := queue.Spec.Parent; parent != "" && parent != rootQueue {
		counter.Parent = formatVolcanoQueue(parent)
	}
	c.Emit(counter)
}

func handleVolcanoPodGroup(c *Context, group *volcanoPodGroup) {
	volcanoGroupQueues.Publish(c, FormatKey(group.Namespace, group.Name), cmp.Or(group.Spec.Queue, "default"))
}

func handleVolcanoQueuedPod(c *Context, pod *corev1.Pod) {
	groupName := pod.Annotations["scheduling.k8s.io/group-name"]
	publishVolcanoClaimUses(c, pod, groupName)
	if !isChargedToQueue(pod) {
		releaseQueue(c, pod, "volcano/queue", groupName)
		return
	}
	if groupName == "" {
		return
	}
	queue, found := volcanoGroupQueues.Get(c, FormatKey(pod.Namespace, groupName))
	if !found {
		c.AddObjectGap(missingPodGroupGap)
		return
	}
	requests := computePodRequests(pod)
	requests[corev1.ResourcePods] = *resource.NewQuantity(1, resource.DecimalSI)
	emitSchedulerCharges(c, pod, "volcano/queue", []action.Charge{
		{Family: action.FamilyQueue, Counter: formatVolcanoQueue(queue), Amounts: convertResources(requests)},
	}, podRecord{request: hashRecord(groupName)})
}

// releaseQueue frees the queue of a pod that keeps its node. groupName is empty if its tenant has removed the annotation.
func releaseQueue(c *Context, pod *corev1.Pod, purpose, groupName string) {
	if isLeavingQueue(pod) && (groupName != "" || queuePurposes.Has(c, purpose)) {
		emitRelease(c, pod, purpose)
	}
}

func isChargedToQueue(pod *corev1.Pod) bool { return isCharged(pod) && !isLeavingQueue(pod) }

// isLeavingQueue follows Volcano and KAI, which free a queue when a pod's deletion begins or its phase is unknown.
func isLeavingQueue(pod *corev1.Pod) bool {
	return pod.DeletionTimestamp != nil || pod.Status.Phase == corev1.PodUnknown
}
