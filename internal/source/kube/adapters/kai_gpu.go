package adapters

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	kaiScheduler            = "kai"
	kaiGroupLabel           = "runai-gpu-group"
	kaiReservationNamespace = "kai-resource-reservation"
	// kaiDefaultCardMemory is the size of a card whose node has no memory label, in units of no meaning.
	kaiDefaultCardMemory = 100
)

// kaiCardMemory maps the name and UID of a node to the MiB of each of its cards.
var kaiCardMemory = NewRetainedIndex("KAI card memory", func(memory int64) string { return strconv.FormatInt(memory, 10) }, func(encoded string) int64 {
	memory, _ := strconv.ParseInt(encoded, 10, 64)
	return memory
})

func init() {
	register(Adapter{Name: "KAI's GPU fractions", Handlers: []Handler{
		OnObject(commit.Nodes, handleKAINode),
		OnObject(commit.Pods, handleKAIGroupPod),
	}})
}

func handleKAINode(c *Context, node *corev1.Node) {
	memory, err := strconv.ParseInt(node.Labels["nvidia.com/gpu.memory"], 10, 48)
	if err != nil || memory <= 0 {
		return
	}
	if memory >= mebibyte { // Some versions of NVIDIA's feature discovery write bytes.
		memory /= mebibyte
	}
	kaiCardMemory.Publish(c, FormatKey(node.Name, string(node.UID)), memory)
}

func getKAICardMemory(c *Context, nodeName string) (memoryMiB int64, found bool) {
	return kaiCardMemory.Get(c, FormatKey(nodeName, getNodeUID(c, nodeName)))
}

// kaiShare is a pod's request for a part of each of cardCount cards. At most one of fraction and memoryMiB is set.
type kaiShare struct {
	fraction             float64
	memoryMiB, cardCount int64
}

func (s kaiShare) isRequested() bool { return s.fraction > 0 || s.memoryMiB > 0 }

func (s kaiShare) computeMemory(cardMemory int64) int64 {
	return cmp.Or(s.memoryMiB, int64(s.fraction*float64(cardMemory)))
}

// computeHundredths returns what a queue is charged, in hundredths of a card.
func (s kaiShare) computeHundredths(cardMemory int64) int64 {
	if s.memoryMiB > 0 {
		return int64(math.Ceil(float64(s.memoryMiB)/float64(cardMemory)*100)) * s.cardCount
	}
	return int64(math.Round(s.fraction*100)) * s.cardCount
}

// parseKAIShare prefers gpu-fraction and gpu-memory. The binder adds the newer annotation to such pods, rounded up
// after the scheduler has fitted them.
func parseKAIShare(annotations map[string]string) (share kaiShare, err error) {
	counts, err := parseCardAmounts([]string{cmp.Or(annotations["gpu-fraction-num-devices"], "1"), cmp.Or(annotations["gpu-memory"], "0")})
	if err != nil {
		return kaiShare{}, err
	}
	share.cardCount = min(max(counts[0], 1), math.MaxInt16)
	if text := annotations["gpu-fraction"]; text != "" {
		share.fraction, err = strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(share.fraction) || share.fraction < 0 || share.fraction > 1 {
			return kaiShare{}, errors.New("gpu-fraction is not between 0 and 1")
		}
		return share, nil
	}
	share.memoryMiB = counts[1]
	if share.memoryMiB > 0 {
		return share, nil
	}
	for key, text := range annotations {
		if strings.HasPrefix(key, "nvidia.com/container.") && strings.HasSuffix(key, ".gpu-memory.request") {
			request, err := parseBoundedQuantity(text)
			if err != nil {
				return kaiShare{}, err
			}
			share.memoryMiB = max(share.memoryMiB, min(quantity.TruncateToUnit(request, action.UnitBytes)/mebibyte, math.MaxUint32))
		}
	}
	return share, nil
}

// listKAIGroups returns the pod's GPU groups, each of which is one card.
func listKAIGroups(pod *corev1.Pod) []string {
	groups := map[string]bool{}
	for key, group := range pod.Labels {
		if group != "" && (key == kaiGroupLabel || strings.HasPrefix(key, kaiGroupLabel+"/")) {
			groups[group] = true
		}
	}
	return slices.Sorted(maps.Keys(groups))
}

// isKAIReservation reports whether pod only holds a card for the pods of a GPU group.
func isKAIReservation(pod *corev1.Pod) bool {
	return pod.Namespace == kaiReservationNamespace && pod.Labels[kaiGroupLabel] != ""
}

func handleKAIGroupPod(c *Context, pod *corev1.Pod) {
	if !isCharged(pod) {
		return
	}
	share, err := parseKAIShare(pod.Annotations)
	if err != nil {
		addAnnotationGap(c, "gpu-fraction or gpu-memory")
		return
	}
	if !share.isRequested() {
		return
	}
	groups := listKAIGroups(pod)
	if len(groups) == 0 {
		c.AddObjectGap("the GPUs of pods that request a fraction without the label " + kaiGroupLabel + " are not checked")
		return
	}
	addWritableAnnotationGap(c, "KAI's GPU fractions", "gpu-fraction or gpu-memory")
	cardMemoryMiB, isLabelled := getKAICardMemory(c, pod.Spec.NodeName)
	if !isLabelled && share.memoryMiB > 0 {
		c.AddExampleGap("KAI's shares in MiB are not added to its fractions on nodes without the label nvidia.com/gpu.memory", pod.Spec.NodeName)
	}
	var charges []action.Charge
	for _, group := range groups {
		charge := action.Charge{Family: action.FamilyDevice, Counter: formatCardCounter(kaiScheduler, pod.Spec.NodeName, group)}
		charge.Amounts = action.Amounts{{Name: cardMemory, Value: share.computeMemory(cardMemoryMiB) * mebibyte}}
		if isLabelled {
			// A group exists only through its pods. It has no Node, so the ledger forgets it with its last charge.
			c.Emit(&action.PutCounter{
				Family: action.FamilyDevice, Name: charge.Counter, UID: getNodeUID(c, pod.Spec.NodeName),
				Limits: action.Amounts{{Name: cardMemory, Value: cardMemoryMiB * mebibyte}}, Units: action.Units{{Key: cardMemory, Value: action.UnitBytes}},
			})
		}
		if isLabelled || share.fraction == 0 {
			charges = append(charges, charge)
		}
		// The fractions alone must fit too. That needs no label, so its arrival or removal moves no charge.
		if share.fraction > 0 && (!isLabelled || hasFixedCardCounters(c)) {
			fraction := action.Amount{Name: cardMemory, Value: share.computeMemory(kaiDefaultCardMemory) * action.WholeFraction / kaiDefaultCardMemory}
			if hasFixedCardCounters(c) {
				fraction.Name = action.FractionResource
			}
			charges = append(charges, action.Charge{Family: action.FamilyFraction, Counter: charge.Counter, Amounts: action.Amounts{fraction}})
		}
	}
	record := podRecord{request: hashRecord(share), cards: hashRecord(groups), derivation: describeDerivation(isLabelled)}
	if !isLabelled && share.memoryMiB > 0 && isAdmitted(pod) && c.Options.FeatureVersion.Has(feature.AdmittedKAIShares) {
		emitUnsizedShare(c, pod, charges, record)
		return
	}
	emitSchedulerCharges(c, pod, kaiScheduler, charges, record)
}

// emitUnsizedShare states a share on a card without a size. Only its commit shows that it was bound while the node had no label.
func emitUnsizedShare(c *Context, pod *corev1.Pod, charges []action.Charge, record podRecord) {
	holder := newPodHolder(pod, kaiScheduler)
	holder.Charges, holder.Existing = charges, true
	tieHolder(c, holder, pod, record)
	c.Contribute(Contribution{Body: holder, Restate: func(_ Contribution, isOwnCommit bool) action.Body {
		restated := *holder
		restated.Existing = !isOwnCommit
		return &restated
	}})
}
