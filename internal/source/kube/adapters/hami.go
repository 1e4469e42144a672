package adapters

import (
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	hamiScheduler            = "hami"
	hamiRegisterAnnotation   = "hami.io/node-nvidia-register"
	hamiAllocationAnnotation = "hami.io/vgpu-devices-allocated"
	hamiMemory               = "nvidia.com/gpumem"
	hamiMemoryPercentage     = "nvidia.com/gpumem-percentage"
	hamiCores                = "nvidia.com/gpucores"
	hamiMemoryQuotaKey       = "limits." + hamiMemory
	mebibyte                 = 1 << 20
)

var (
	// hamiFactorPods has a key for each memoryFactor that some pod's allocation shows.
	hamiFactorPods = NewIndex[int64]("pods by HAMi memory factor")
	// hamiMemoryFactors has each of those factors once, under the key "", so that its readers run again only for a new one.
	hamiMemoryFactors = NewIndex[int64]("HAMi memory factors")
	// hamiTenantPods and hamiTenantFactors replace them from feature.TenantMemoryFactors. They map a tenant to the factors of its
	// pods, and to the lowest of those.
	hamiTenantPods    = NewIndex[int64]("HAMi memory factors of a tenant's pods")
	hamiTenantFactors = NewIndex[int64]("HAMi memory factor of a tenant")
)

var errUnconfirmedFactor = errors.New("their quota depends on a memoryFactor of HAMi that only the tenant's pods show; set --hami-memory-factor")

func init() {
	register(Adapter{Name: "HAMi's GPU shares", Handlers: []Handler{
		OnObject(commit.Nodes, handleHAMiNode),
		OnObject(commit.Pods, handleHAMiPod),
		OnFirstValue(hamiFactorPods, func(c *Context, factor int64) { hamiMemoryFactors.Publish(c, "", factor) }),
		OnIndexKey(hamiTenantPods, func(c *Context, tenant string, factors []int64) {
			hamiTenantFactors.Publish(c, tenant, slices.Min(factors))
		}),
	}})
}

// hamiCard is one card of a registration. Its amounts include the operator's scaling.
type hamiCard struct {
	ID         string `json:"id"`
	ShareCount uint32 `json:"count"`
	MemoryMiB  uint32 `json:"devmem"`
	Cores      uint32 `json:"devcore"`
	Mode       string `json:"mode"`
	IsHealthy  bool   `json:"health"`
}

func handleHAMiNode(c *Context, node *corev1.Node) {
	for key := range node.Annotations {
		if strings.HasPrefix(key, "hami.io/node-") && strings.Contains(key, "register") && key != hamiRegisterAnnotation {
			c.AddObjectGap("HAMi's devices of other vendors than NVIDIA are not checked")
			break
		}
	}
	registration, isRegistered := node.Annotations[hamiRegisterAnnotation]
	if !isRegistered {
		return
	}
	claimResources(c, hamiMemory, hamiMemoryPercentage, hamiCores, "nvidia.com/priority")
	claimQuotaKeys(c, hamiMemoryQuotaKey, "limits."+hamiCores)
	annotatedNodes.Publish(c, FormatKey(node.Name, hamiAllocationAnnotation), struct{}{})
	addWritableAnnotationGap(c, "HAMi's GPU shares", hamiAllocationAnnotation)
	cards, err := parseHAMiCards(registration)
	if err != nil {
		addAnnotationGap(c, hamiRegisterAnnotation)
		return
	}
	for _, registered := range cards {
		limits := map[string]int64{cardShares: int64(registered.ShareCount), cardMemory: int64(registered.MemoryMiB) * mebibyte, cardCores: int64(registered.Cores)}
		if registered.Cores == allCores {
			limits[cardExclusiveUse] = wholeCard
		}
		if registered.Mode == "mig" {
			limits = nil
			c.AddObjectGap("the MIG placements on HAMi's cards are not checked")
		}
		emitCard(c, card{
			scheduler: hamiScheduler, node: node.Name, id: registered.ID, uid: node.UID,
			limits: limits, units: map[string]string{cardMemory: action.UnitBytes}, isUnhealthy: !registered.IsHealthy,
		})
	}
}

// parseHAMiCards reads JSON, or the form through HAMi 2.7: "UUID,COUNT,MIB,CORES,MODEL,NUMA,HEALTHY[,INDEX,MODE]:".
func parseHAMiCards(registration string) (cards []hamiCard, err error) {
	if strings.HasPrefix(registration, "[") || registration == "null" {
		err = json.Unmarshal([]byte(registration), &cards)
		return cards, err
	}
	for _, fields := range splitCardRecords(registration) {
		if len(fields) < 7 {
			return nil, errors.New("a card has fewer than 7 fields")
		}
		amounts, err := parseCardAmounts(fields[1:4])
		if err != nil {
			return nil, err
		}
		card := hamiCard{ID: fields[0], ShareCount: uint32(amounts[0]), MemoryMiB: uint32(amounts[1]), Cores: uint32(amounts[2]), IsHealthy: fields[6] == "true"}
		if len(fields) >= 9 {
			card.Mode = fields[8]
		}
		cards = append(cards, card)
	}
	return cards, nil
}

func handleHAMiPod(c *Context, pod *corev1.Pod) {
	if !isCharged(pod) {
		return
	}
	allocation, isAllocated := readPodAnnotation(c, pod, hamiAllocationAnnotation, hamiMemory, hamiMemoryPercentage, hamiCores, nvidiaResource)
	if !isAllocated {
		return
	}
	entries := strings.Split(strings.TrimSuffix(allocation, ";"), ";")
	containers := pod.Spec.Containers
	// Entries for init containers exist from HAMi 2.9 on, and come first.
	if len(entries) > len(containers) {
		containers = slices.Concat(pod.Spec.InitContainers, containers)
	}
	if len(entries) > len(containers) {
		addAnnotationGap(c, hamiAllocationAnnotation)
		return
	}
	initCount := len(containers) - len(pod.Spec.Containers)
	usage, initPeak := cardUsage{}, cardUsage{}
	memoryFactor := int64(0)
	var recorded []cardUsage
	var hasUnrequestedShare bool
	for index, entry := range entries {
		shares, err := parseContainerShares(entry, mebibyte)
		if err != nil {
			addAnnotationGap(c, hamiAllocationAnnotation)
			return
		}
		container := &containers[index]
		containerFactor := inferHAMiMemoryFactor(container, shares)
		memoryFactor, hasUnrequestedShare = max(memoryFactor, containerFactor), hasUnrequestedShare || containerFactor == 0 && len(shares) > 0
		if keepsCharges(c) {
			raiseToHAMiRequests(shares, container)
		}
		recorded = append(recorded, shares)
		if index < initCount && !isSidecar(container) {
			running := cardUsage{}
			running.addAll(shares)
			running.addAll(usage) // the sidecars that started earlier
			initPeak.raiseTo(running)
		} else {
			usage.addAll(shares)
		}
	}
	if !hasFinishedInitialization(pod) {
		usage.raiseTo(initPeak)
	}
	record := newCardRecord(recorded)
	emitPodCards(c, hamiScheduler, hamiScheduler, pod, usage, record)
	switch isByTenant := c.Options.FeatureVersion.Has(feature.TenantMemoryFactors); {
	case memoryFactor == 0:
	case !isByTenant:
		hamiFactorPods.Publish(c, strconv.FormatInt(memoryFactor, 10), memoryFactor)
	default:
		hamiTenantPods.Publish(c, FormatPayer(c.State.ListValues, pod.Namespace), memoryFactor)
		// The record of one container must not discount the share of another.
		if hasUnrequestedShare {
			memoryFactor = 0
		}
	}
	emitHAMiQuota(c, pod, usage, memoryFactor, podRecord{request: record.request, derivation: complete})
}

// raiseToHAMiRequests raises each share to what container requests of a card. HAMi never records less, and unlike its
// record the requests cannot be edited.
func raiseToHAMiRequests(shares cardUsage, container *corev1.Container) {
	memoryMiB, cores := container.Resources.Requests[hamiMemory], container.Resources.Requests[hamiCores]
	for _, amounts := range shares {
		amounts[cardMemory] = max(amounts[cardMemory], min(memoryMiB.Value(), math.MaxUint32)*mebibyte)
		amounts[cardCores] = max(amounts[cardCores], min(cores.Value(), allCores))
	}
}

// hasFinishedInitialization stays true if a node's reboot runs the init containers again, which no scheduler decided.
func hasFinishedInitialization(pod *corev1.Pod) bool {
	hasRun := func(status corev1.ContainerStatus) bool {
		return status.State.Terminated != nil || status.LastTerminationState.Terminated != nil
	}
	if pod.Status.Phase == corev1.PodRunning || slices.ContainsFunc(pod.Status.ContainerStatuses, hasRun) {
		return true
	}
	return !slices.ContainsFunc(pod.Spec.InitContainers, func(container corev1.Container) bool {
		hasSucceeded := func(status corev1.ContainerStatus) bool {
			return status.Name == container.Name && status.State.Terminated != nil && status.State.Terminated.ExitCode == 0
		}
		return !isSidecar(&container) && !slices.ContainsFunc(pod.Status.InitContainerStatuses, hasSucceeded)
	})
}

// inferHAMiMemoryFactor returns the MiB that a container got for each unit that it requests, or 0 if it requests none.
// The factor is in the scheduler's configuration, which the agent cannot read.
func inferHAMiMemoryFactor(container *corev1.Container, shares cardUsage) int64 {
	request := container.Resources.Requests[hamiMemory]
	var factor int64
	for _, amounts := range shares {
		if units := request.Value(); units > 0 {
			factor = max(factor, 1, amounts[cardMemory]/mebibyte/units)
		}
	}
	return factor
}

// emitHAMiQuota charges the quota keys that HAMi enforces itself, on allocated amounts.
func emitHAMiQuota(c *Context, pod *corev1.Pod, usage cardUsage, memoryFactor int64, record podRecord) {
	if !namespaceQuotas.Has(c, pod.Namespace) {
		return
	}
	var memoryMiB, cores int64
	for _, amounts := range usage {
		memoryMiB += amounts[cardMemory] / mebibyte
		cores += amounts[cardCores]
	}
	charged := quotaUsage{}
	charged.addCount("limits."+hamiCores, cores)
	hasMemoryLimit := func(quota quotaSelection) bool { return slices.Contains(quota.keys, hamiMemoryQuotaKey) }
	if slices.ContainsFunc(namespaceQuotas.List(c, pod.Namespace), hasMemoryLimit) {
		if memoryFactor == 0 {
			memoryFactor = findHAMiMemoryFactor(c, pod.Namespace)
		}
		if memoryFactor > 0 {
			charged[hamiMemoryQuotaKey] = min(memoryMiB, math.MaxInt64/1000) * 1000 / memoryFactor
		} else {
			record.derivation = incomplete
			c.AddObjectGap("no pod requests " + hamiMemory + " and --hami-memory-factor is not set, so HAMi's memoryFactor is unknown and its memory quotas are not checked")
		}
	}
	holder := newPodHolder(pod, "hami/quota")
	tieHolder(c, holder, pod, record)
	emitPodQuotaCharges(c, pod, holder, charged)
}

// findHAMiMemoryFactor returns the memoryFactor for a pod in namespace, or 0 if it is unknown.
func findHAMiMemoryFactor(c *Context, namespace string) int64 {
	if c.Options.HAMiMemoryFactor > 0 {
		return int64(c.Options.HAMiMemoryFactor)
	}
	if !c.Options.FeatureVersion.Has(feature.TenantMemoryFactors) {
		return slices.Max(append(hamiMemoryFactors.List(c, ""), 0))
	}
	factor, found := hamiTenantFactors.Get(c, FormatPayer(c.State.ListValues, namespace))
	if !found {
		c.AddObjectGap("--hami-memory-factor is not set, so HAMi's memoryFactor is taken to be its default of 1 where no pod of the tenant shows it")
		return 1
	}
	// The tenant can have edited those pods' records, which lowers the charge.
	if factor > 1 {
		c.addGap(newUnevaluatedGap(c, errUnconfirmedFactor, nil))
	}
	return factor
}
