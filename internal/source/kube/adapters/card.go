package adapters

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file has what the adapters of fractional GPUs share. Each card is a counter named SCHEDULER/NODE/CARD.

// The resources of a card.
const (
	cardMemory = "memory"
	cardCores  = "cores"
	cardShares = "shares"
	// cardExclusiveUse detects a holder beside one that was promised the whole card, when no other resource would.
	// The limit and the exclusive holder's charge are wholeCard, and another holder's charge is 1.
	cardExclusiveUse = "exclusive-use"
	wholeCard        = 1000
	// allCores is the percentage of cores that makes a share exclusive.
	allCores = 100
	// cardAmountBits keeps sums of parsed amounts, also converted from MiB to bytes, far from overflow.
	cardAmountBits = 32
)

// annotatedNodes has "node/annotation" for each node whose nvidia.com/gpu are cards that the pod annotation allocates.
var annotatedNodes = NewIndex[struct{}]("nodes with allocation annotations")

// cardUsage maps a card's identifier to the amount of each resource.
type cardUsage map[string]map[string]int64

func (u cardUsage) add(card, resourceName string, amount int64) {
	if u[card] == nil {
		u[card] = map[string]int64{}
	}
	u[card][resourceName] += amount
}

func (u cardUsage) addAll(other cardUsage) {
	for card, amounts := range other {
		for resourceName, amount := range amounts {
			u.add(card, resourceName, amount)
		}
	}
}

// raiseTo makes each amount at least that of other.
func (u cardUsage) raiseTo(other cardUsage) {
	for card, amounts := range other {
		for resourceName, amount := range amounts {
			u.add(card, resourceName, max(0, amount-u[card][resourceName]))
		}
	}
}

func formatCardCounter(scheduler, node, card string) string {
	return ShortenName(scheduler + "/" + node + "/" + card)
}

func hasFixedCardCounters(c *Context) bool {
	return c.Options.FeatureVersion.Has(feature.FixedCardCounters)
}

// card is one device, as its node registers it.
type card struct {
	scheduler, node, id string
	// uid changes with the machine, so that smaller cards under the stale pods of a predecessor are no violation.
	uid    types.UID
	limits map[string]int64
	units  map[string]string
	// isUnhealthy says that its scheduler must not allocate it. A limit of 0 would instead make a failure under its holders a violation.
	isUnhealthy bool
}

// emitCard states a card. The ledger keeps its limits if it is later omitted, until its node is deleted.
func emitCard(c *Context, stated card) {
	units := map[string]string{}
	maps.Copy(units, stated.units)
	if _, isListed := stated.limits[cardExclusiveUse]; isListed {
		units[cardExclusiveUse] = action.UnitMilli
	}
	counter := &action.PutCounter{
		Family: action.FamilyDevice, Name: formatCardCounter(stated.scheduler, stated.node, stated.id), Node: stated.node, UID: string(stated.uid),
		Limits: action.NewAmounts(stated.limits), Units: action.NewLabels(units),
	}
	if hasFixedCardCounters(c) {
		counter.Unhealthy = stated.isUnhealthy
	} else if stated.isUnhealthy {
		unhealthyCards.Publish(c, counter.Name, struct{}{})
	}
	c.Emit(counter)
}

// listCardCharges converts the usage of the cards of node.
func listCardCharges(scheduler, node string, usage cardUsage) []action.Charge {
	var charges []action.Charge
	for _, card := range slices.Sorted(maps.Keys(usage)) {
		charge := action.Charge{Family: action.FamilyDevice, Counter: formatCardCounter(scheduler, node, card), Amounts: action.NewAmounts(usage[card])}
		if strings.HasSuffix(card, "]") {
			// A MIG instance, UUID[GROUP-POSITION], has one holder. Profile sizes are nominal and can exceed their card.
			charge.Family = action.FamilyFraction
			charge.Amounts = action.Amounts{{Name: "instance", Value: action.WholeFraction * usage[card][cardShares]}}
		}
		charges = append(charges, charge)
	}
	return charges
}

// emitPodCards charges usage to the cards of the pod's node. purpose names the holder.
func emitPodCards(c *Context, scheduler, purpose string, pod *corev1.Pod, usage cardUsage, record podRecord) {
	charges := listCardCharges(scheduler, pod.Spec.NodeName, usage)
	emitSchedulerCharges(c, pod, purpose, charges, record)
	emitUnhealthyCards(c, pod, purpose, charges)
}

func emitSchedulerCharges(c *Context, pod *corev1.Pod, purpose string, charges []action.Charge, record podRecord) {
	holder := newPodHolder(pod, purpose)
	holder.Charges = charges
	emitPodHolder(c, holder, pod, record)
}

// parseContainerShares reads one container's entry in the annotation that HAMi and Volcano write:
// "UUID,TYPE,MEMORY,CORES[,SHARES]:" for each card. An entry without a UUID stands for no card.
func parseContainerShares(entry string, memoryUnit int64) (cardUsage, error) {
	usage := cardUsage{}
	for _, fields := range splitCardRecords(entry) {
		if fields[0] == "" {
			continue
		}
		if len(fields) < 4 {
			return nil, errors.New("a share has fewer than 4 fields")
		}
		amounts, err := parseCardAmounts(fields[2:min(len(fields), 5)])
		if err != nil {
			return nil, err
		}
		card, memory, cores := fields[0], amounts[0], amounts[1]
		usage.add(card, cardMemory, memory*memoryUnit)
		usage.add(card, cardCores, cores)
		shareCount := int64(1)
		if len(amounts) > 2 {
			shareCount = max(amounts[2], 1)
		}
		usage.add(card, cardShares, shareCount)
		switch cores {
		case allCores:
			usage.add(card, cardExclusiveUse, wholeCard)
		case 0: // Any other share exceeds the cores beside an exclusive one.
			usage.add(card, cardExclusiveUse, 1)
		}
	}
	return usage, nil
}

// splitCardRecords splits text into records at ":", and each record into fields at ",".
func splitCardRecords(text string) [][]string {
	var records [][]string
	for record := range strings.SplitSeq(text, ":") {
		if record != "" {
			records = append(records, strings.Split(record, ","))
		}
	}
	return records
}

func parseCardAmounts(fields []string) ([]int64, error) {
	amounts := make([]int64, len(fields))
	for index, field := range fields {
		amount, err := strconv.ParseUint(field, 10, cardAmountBits)
		if err != nil {
			return nil, err
		}
		amounts[index] = int64(amount)
	}
	return amounts, nil
}

// readPodAnnotation returns an allocation's annotation. It states a gap if the pod requests one of resourceNames
// without it, since nothing then says which card the pod uses.
func readPodAnnotation(c *Context, pod *corev1.Pod, key string, resourceNames ...corev1.ResourceName) (string, bool) {
	if value := pod.Annotations[key]; value != "" {
		return value, true
	}
	for _, containers := range [][]corev1.Container{pod.Spec.InitContainers, pod.Spec.Containers} {
		for index := range containers {
			for _, name := range resourceNames {
				request := containers[index].Resources.Requests[name]
				// Any scheduler can hand out nvidia.com/gpu, so it needs the annotation only where cards are registered.
				if !request.IsZero() && (name != nvidiaResource || annotatedNodes.Has(c, FormatKey(pod.Spec.NodeName, key))) {
					c.AddObjectGap(fmt.Sprintf("the GPUs of pods that request %s without the annotation %s are not checked", name, key))
				}
			}
		}
	}
	return "", false
}

func addAnnotationGap(c *Context, key string) {
	c.AddObjectGap(fmt.Sprintf("objects whose annotation %s cannot be parsed are not checked against it", key))
}

// addWritableAnnotationGap states that a tenant who edits the annotation key of its own pod before the agent has seen it bound changes
// what is checked.
func addWritableAnnotationGap(c *Context, subject, key string) {
	c.AddGap(fmt.Sprintf("%s are checked as the pod annotation %s states them, which a tenant can write", subject, key))
}

// boundedQuantityPattern excludes the exponents on which resource.ParseQuantity takes unbounded time.
var boundedQuantityPattern = regexp.MustCompile(`^\+?[0-9.]{1,32}([eE][-+]?[0-9]{1,2}|[a-zA-Z]{1,2})?$`)

// boundedQuantity is a non-negative quantity from text that the API server does not validate.
type boundedQuantity struct{ resource.Quantity }

func parseBoundedQuantity(text string) (resource.Quantity, error) {
	if !boundedQuantityPattern.MatchString(text) {
		return resource.Quantity{}, resource.ErrFormatWrong
	}
	return resource.ParseQuantity(text)
}

func (q *boundedQuantity) UnmarshalJSON(data []byte) (err error) {
	q.Quantity, err = parseBoundedQuantity(strings.Trim(string(data), `"`))
	return err
}

// truncateFloat converts a limit that a scheduler compares as a float. The tolerance keeps 0.29 * 1000 at 290.
func truncateFloat(value float64) int64 { return int64(math.Min(value+1e-6, 1<<62)) }
