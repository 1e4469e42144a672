package adapters

import (
	"cmp"
	"regexp"
	"strconv"

	corev1 "k8s.io/api/core/v1"
	schedulingv1 "k8s.io/api/scheduling/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A KAI queue is a counter in each of two trees: every pod charges its limit, and a non-preemptible pod its quota too.
const (
	kaiLimitPrefix = "kai/limit/"
	kaiQuotaPrefix = "kai/quota/"
	// Work from kaiNonPreemptiblePriority on is not preemptible, unless its PodGroup says otherwise.
	kaiNonPreemptiblePriority = 100
	// kaiDefaultPriorityKey is the key of the global default in kaiPriorities. It is not a valid object name.
	kaiDefaultPriorityKey = "/default"
)

var (
	kaiPodGroups  = NewRetainedIndex("KAI pod groups", encodeKAIPodGroup, decodeKAIPodGroup)
	kaiPriorities = NewIndex[int32]("KAI priorities")

	kaiMIGPattern = regexp.MustCompile(`^nvidia\.com/mig-(\d{1,3})g\.\d+gb$`)
	kaiQueueUnits = action.NewLabels(map[string]string{"cpu": action.UnitMilli, "gpu": action.UnitMilli, "memory": action.UnitBytes})
)

func init() {
	register(Adapter{Name: "KAI's queues", Rules: []api.Rule{api.RuleQueueExceeded}, Handlers: []Handler{
		OnCustomResource(commit.NewCustomKind("scheduling.run.ai", "queues", "v2"), handleKAIQueue),
		OnCustomResource(commit.NewCustomKind("scheduling.run.ai", "podgroups", "v2alpha2"), handleKAIPodGroup),
		OnObject(commit.Pods, handleKAIQueuedPod),
	}})
	register(Adapter{Name: "the quotas of KAI's queues", PartialRules: []api.Rule{api.RuleQueueExceeded}, Handlers: []Handler{OnObject(commit.PriorityClasses, handleKAIPriorityClass)}})
}

type kaiQueue struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		ParentQueue string `json:"parentQueue"`
		// An omitted value is 0, and a negative one is unlimited.
		Resources map[string]struct {
			Quota float64 `json:"quota"`
			Limit float64 `json:"limit"`
		} `json:"resources"`
	} `json:"spec"`
}

type kaiPodGroupSpec struct {
	Queue             string `json:"queue"`
	PriorityClassName string `json:"priorityClassName"`
	Preemptibility    string `json:"preemptibility"`
}

func encodeKAIPodGroup(group kaiPodGroupSpec) string {
	return joinValues([]string{group.Queue, group.PriorityClassName, group.Preemptibility}, "/")
}

func decodeKAIPodGroup(encoded string) kaiPodGroupSpec {
	var fields [3]string
	copy(fields[:], splitValues(encoded, "/"))
	return kaiPodGroupSpec{Queue: fields[0], PriorityClassName: fields[1], Preemptibility: fields[2]}
}

type kaiPodGroup struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              kaiPodGroupSpec `json:"spec"`
}

func handleKAIQueue(c *Context, queue *kaiQueue) {
	queuePurposes.Publish(c, "kai/queue", struct{}{})
	limits, quotas := map[string]int64{}, map[string]int64{}
	// KAI states cards, millicores and megabytes.
	for name, scale := range map[string]float64{"gpu": 1000, "cpu": 1, "memory": 1e6} {
		bounds := queue.Spec.Resources[name]
		if bounds.Limit >= 0 {
			limits[name] = truncateFloat(bounds.Limit * scale)
		}
		if bounds.Quota >= 0 {
			quotas[name] = truncateFloat(bounds.Quota * scale)
		}
	}
	emitCounter := func(prefix string, amounts map[string]int64) {
		counter := &action.PutCounter{Family: action.FamilyQueue, Name: prefix + queue.Name, Limits: action.NewAmounts(amounts), Units: kaiQueueUnits}
		if queue.Spec.ParentQueue != "" {
			counter.Parent = prefix + queue.Spec.ParentQueue
		}
		c.Emit(counter)
	}
	emitCounter(kaiLimitPrefix, limits)
	emitCounter(kaiQuotaPrefix, quotas)
}

func handleKAIPodGroup(c *Context, group *kaiPodGroup) {
	kaiPodGroups.Publish(c, FormatKey(group.Namespace, group.Name), group.Spec)
}

func handleKAIPriorityClass(c *Context, class *schedulingv1.PriorityClass) {
	kaiPriorities.Publish(c, class.Name, class.Value)
	if class.GlobalDefault {
		kaiPriorities.Publish(c, kaiDefaultPriorityKey, class.Value)
	}
}

func handleKAIQueuedPod(c *Context, pod *corev1.Pod) {
	groupName := pod.Annotations["pod-group-name"]
	if !isChargedToQueue(pod) {
		releaseQueue(c, pod, "kai/queue", groupName)
		return
	}
	if groupName == "" {
		return
	}
	group, found := kaiPodGroups.Get(c, FormatKey(pod.Namespace, groupName))
	if !found {
		c.AddObjectGap(missingPodGroupGap)
	}
	if group.Queue == "" {
		return
	}
	// handleKAIGroupPod states the gap of a share that cannot be parsed.
	share, _ := parseKAIShare(pod.Annotations)
	amounts, isComplete := computeKAIQueueCharge(c, pod, share)
	charges := []action.Charge{{Family: action.FamilyQueue, Counter: kaiLimitPrefix + group.Queue, Amounts: amounts}}
	if isChargedToKAIQuota(c, group) {
		charges = append(charges, action.Charge{Family: action.FamilyQueue, Counter: kaiQuotaPrefix + group.Queue, Amounts: amounts})
	}
	isComplete = isComplete && (group.Preemptibility != "" || c.State.IsReadable(commit.PriorityClasses))
	emitSchedulerCharges(c, pod, "kai/queue", charges, podRecord{request: hashRecord(groupName, share), derivation: describeDerivation(isComplete)})
}

func isChargedToKAIQuota(c *Context, group kaiPodGroupSpec) bool {
	switch group.Preemptibility {
	case "preemptible":
		return false
	case "non-preemptible":
		return true
	case "semi-preemptible":
		// Which pods make up the group's minimum depends on an order that only the scheduler knows.
		c.AddObjectGap("the pods of KAI's semi-preemptible groups are charged to their queue's limit, but not to its quota")
		return false
	}
	priority, found := kaiPriorities.Get(c, group.PriorityClassName)
	if !found {
		priority, _ = kaiPriorities.Get(c, kaiDefaultPriorityKey)
	}
	return priority >= kaiNonPreemptiblePriority
}

// computeKAIQueueCharge also reports whether the charge includes share.
func computeKAIQueueCharge(c *Context, pod *corev1.Pod, share kaiShare) (charged action.Amounts, isComplete bool) {
	amounts := map[string]int64{}
	for _, request := range convertResources(computePodRequests(pod)) {
		switch request.Name {
		case "cpu", "memory":
			amounts[request.Name] = request.Value
		case "nvidia.com/gpu", "amd.com/gpu":
			amounts["gpu"] += min(request.Value, 1<<32) * 1000
		default:
			// KAI counts each compute slice of a MIG instance as one card.
			if match := kaiMIGPattern.FindStringSubmatch(request.Name); match != nil {
				sliceCount, _ := strconv.ParseInt(match[1], 10, 64) // The pattern admits only digits.
				amounts["gpu"] += sliceCount * min(request.Value, 1<<32) * 1000
			}
		}
	}
	if len(pod.Spec.ResourceClaims) > 0 {
		c.AddObjectGap("GPUs in resource claims are not charged to KAI's queues")
	}
	if share.isRequested() {
		cardMemoryMiB, isLabelled := getKAICardMemory(c, pod.Spec.NodeName)
		// Without the label, as after the node's deletion, the fraction that a size in MiB stands for is unknown.
		if !isLabelled && share.fraction == 0 {
			return action.NewAmounts(amounts), false
		}
		amounts["gpu"] = share.computeHundredths(cmp.Or(cardMemoryMiB, kaiDefaultCardMemory)) * 10
	}
	return action.NewAmounts(amounts), true
}
