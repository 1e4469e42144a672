package adapters

import (
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// The unit of Volcano's GPU memory is a setting of its device plug-in, so these adapters count plain units.
const (
	volcanoScheduler          = "volcano"
	volcanoRegisterAnnotation = "volcano.sh/node-vgpu-register"
	volcanoVGPUAnnotation     = "volcano.sh/vgpu-ids-new"
	volcanoIndexAnnotation    = "volcano.sh/gpu-index"
	volcanoGPUMemory          = "volcano.sh/gpu-memory"
	volcanoGPUNumber          = "volcano.sh/gpu-number"
	maxVolcanoCards           = 1024
)

func init() {
	register(Adapter{Name: "Volcano's vGPUs", Handlers: []Handler{
		OnObject(commit.Nodes, handleVolcanoVGPUNode),
		OnObject(commit.Pods, handleVolcanoVGPUPod),
	}})
	register(Adapter{Name: "Volcano's shared GPUs", Handlers: []Handler{
		OnObject(commit.Nodes, handleVolcanoShareNode),
		OnObject(commit.Pods, handleVolcanoSharePod),
	}})
}

// handleVolcanoVGPUNode reads "UUID,COUNT,MEMORY,MODEL,HEALTHY[,MODE]:" for each card. Volcano ignores HEALTHY.
func handleVolcanoVGPUNode(c *Context, node *corev1.Node) {
	registration, isRegistered := node.Annotations[volcanoRegisterAnnotation]
	if !isRegistered {
		return
	}
	claimResources(c, "volcano.sh/vgpu-memory", "volcano.sh/vgpu-memory-percentage", "volcano.sh/vgpu-cores")
	addWritableAnnotationGap(c, "Volcano's vGPUs", volcanoVGPUAnnotation)
	for _, fields := range splitCardRecords(registration) {
		if len(fields) < 5 {
			addAnnotationGap(c, volcanoRegisterAnnotation)
			continue
		}
		amounts, err := parseCardAmounts(fields[1:3])
		if err != nil {
			addAnnotationGap(c, volcanoRegisterAnnotation)
			continue
		}
		if len(fields) > 5 && fields[5] == "mig" {
			c.AddObjectGap("whether the MIG instances on one of Volcano's cards fit together is not checked")
		}
		limits := map[string]int64{cardShares: amounts[0], cardMemory: amounts[1], cardCores: allCores, cardExclusiveUse: wholeCard}
		emitCard(c, card{scheduler: volcanoScheduler, node: node.Name, id: fields[0], uid: node.UID, limits: limits})
	}
}

func handleVolcanoVGPUPod(c *Context, pod *corev1.Pod) {
	if !isCharged(pod) {
		return
	}
	allocation, isAllocated := readPodAnnotation(c, pod, volcanoVGPUAnnotation, "volcano.sh/vgpu-number")
	if !isAllocated {
		return
	}
	// Every container with an entry runs for the pod's whole life, so the entries add up.
	usage, err := parseContainerShares(strings.ReplaceAll(allocation, ";", ":"), 1)
	if err != nil {
		addAnnotationGap(c, volcanoVGPUAnnotation)
		return
	}
	emitPodCards(c, volcanoScheduler, volcanoScheduler, pod, usage, newCardRecord([]cardUsage{usage}))
}

func formatVolcanoCard(index int64) string { return "gpu-" + strconv.FormatInt(index, 10) }

func handleVolcanoShareNode(c *Context, node *corev1.Node) {
	memory, number := node.Status.Capacity[volcanoGPUMemory], node.Status.Capacity[volcanoGPUNumber]
	// Both are 0 while the kubelet restarts. The ledger then keeps the cards.
	if memory.Sign() <= 0 || number.Sign() <= 0 {
		return
	}
	cardCount := number.Value()
	if cardCount < 1 || cardCount > maxVolcanoCards {
		c.AddObjectGap("nodes with more than 1,024 of " + volcanoGPUNumber + " are not checked for each card")
		return
	}
	addWritableAnnotationGap(c, "Volcano's shared GPUs", volcanoIndexAnnotation)
	isUnhealthy := map[int64]bool{}
	for field := range strings.SplitSeq(node.Annotations["volcano.sh/gpu-unhealthy-ids"], ",") {
		if index, err := strconv.ParseInt(field, 10, 64); err == nil {
			isUnhealthy[index] = true
		}
	}
	for index := range cardCount {
		limits := map[string]int64{cardMemory: memory.Value() / cardCount, cardExclusiveUse: wholeCard}
		emitCard(c, card{scheduler: volcanoScheduler, node: node.Name, id: formatVolcanoCard(index), uid: node.UID, limits: limits, isUnhealthy: isUnhealthy[index]})
	}
}

func handleVolcanoSharePod(c *Context, pod *corev1.Pod) {
	if !isCharged(pod) {
		return
	}
	allocation, isAllocated := readPodAnnotation(c, pod, volcanoIndexAnnotation, volcanoGPUMemory, volcanoGPUNumber)
	if !isAllocated {
		return
	}
	indexes, err := parseCardAmounts(strings.Split(allocation, ","))
	if err != nil {
		addAnnotationGap(c, volcanoIndexAnnotation)
		return
	}
	requests := computePodRequests(pod)
	memory, number := requests[volcanoGPUMemory], requests[volcanoGPUNumber]
	usage := cardUsage{}
	for _, index := range indexes {
		card := formatVolcanoCard(index)
		if memory.Sign() > 0 {
			usage.add(card, cardMemory, memory.Value())
			usage.add(card, cardExclusiveUse, 1)
		} else if number.Sign() > 0 {
			usage.add(card, cardExclusiveUse, wholeCard)
		}
	}
	emitPodCards(c, volcanoScheduler, "volcano/share", pod, usage, newCardRecord([]cardUsage{usage}))
}
