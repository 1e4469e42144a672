package adapters

import (
	"cmp"
	"math"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A Volcano queue limits the devices of a class as "deviceclass/CLASS", and their consumable capacity as
// "DIMENSION.deviceclass/CLASS". Volcano charges what a claim requests, once for each queue in which a pod uses it.

const (
	volcanoCountPrefix       = "deviceclass/"
	volcanoCapacitySeparator = ".deviceclass/"
)

var (
	// volcanoDeviceQueues has a value under the empty key for each queue that limits a device class.
	volcanoDeviceQueues = NewIndex[struct{}]("Volcano queues with device limits")
	// volcanoClaims maps "namespace/name" to a ResourceClaim, while there is such a queue.
	volcanoClaims = NewIndex[volcanoClaim]("Volcano claims")
	// volcanoClaimGroups maps the UID of a bound pod with claims to the PodGroups that it has named.
	volcanoClaimGroups = newRetainedTextIndex("Volcano groups of pods with claims")
	// volcanoClaimUses maps "namespace/name" of a claim to its pods that are in a queue or are leaving one.
	volcanoClaimUses = NewIndex[volcanoClaimUse]("Volcano uses of claims")
)

type volcanoClaimUse struct {
	pod string
	// queues is empty for a pod that is leaving, and for one that isUngrouped.
	queues []string
	// isUngrouped reports a pod that names no known group, which its tenant may have removed in a lost window.
	isUngrouped bool
}

type volcanoClaim struct {
	uid     string
	amounts action.Amounts
	// hasUncountedRequest reports a request for all devices or with alternatives, which Volcano does not charge.
	hasUncountedRequest bool
}

func init() {
	register(Adapter{
		Name: "Volcano's limits of device classes", Gate: feature.VolcanoDeviceClasses, PartialRules: []api.Rule{api.RuleQueueExceeded},
		Handlers: []Handler{OnObject(commit.ResourceClaims, publishVolcanoClaim), OnIndexKey(volcanoClaimUses, chargeVolcanoClaim)},
	})
}

// getVolcanoUnit returns the unit of a key of a queue's capability. Volcano adds capacities as exact quantities.
func getVolcanoUnit(name string) string {
	if strings.Contains(name, volcanoCapacitySeparator) {
		return action.UnitMilli
	}
	return getResourceUnit(name)
}

// convertVolcanoCapability returns the limits of a queue and their units.
func convertVolcanoCapability(c *Context, capability corev1.ResourceList) (action.Amounts, action.Units) {
	getUnit := getResourceUnit
	if c.Options.FeatureVersion.Has(feature.VolcanoDeviceClasses) {
		getUnit = getVolcanoUnit
		for name, limit := range capability {
			switch isCount := strings.HasPrefix(string(name), volcanoCountPrefix); {
			case isCount && limit.IsZero(): // Volcano takes a count of 0 as no limit.
				delete(capability, name)
			case isCount || strings.Contains(string(name), volcanoCapacitySeparator):
				volcanoDeviceQueues.Publish(c, "", struct{}{})
			}
		}
	}
	limits := convertQuantities(capability, getUnit, quantity.ConvertToUnit)
	return limits, listUnits(getUnit, limits)
}

func publishVolcanoClaim(c *Context, claim *resourcev1.ResourceClaim) {
	if !volcanoDeviceQueues.Has(c, "") {
		return
	}
	published, totals := volcanoClaim{uid: string(claim.UID)}, map[string]resource.Quantity{}
	addAmount := func(name string, amount resource.Quantity, count int64) {
		amount = amount.DeepCopy()
		amount.Mul(count)
		amount.Add(totals[name])
		totals[name] = amount
	}
	for _, request := range claim.Spec.Devices.Requests {
		exact := request.Exactly
		if exact == nil || exact.AllocationMode == resourcev1.DeviceAllocationModeAll {
			published.hasUncountedRequest = true
			continue
		}
		count := min(cmp.Or(exact.Count, 1), math.MaxInt32)
		addAmount(volcanoCountPrefix+exact.DeviceClassName, *resource.NewQuantity(1, resource.DecimalSI), count)
		if exact.Capacity != nil {
			for dimension, amount := range exact.Capacity.Requests {
				addAmount(string(dimension)+volcanoCapacitySeparator+exact.DeviceClassName, amount, count)
			}
		}
	}
	published.amounts = convertQuantities(totals, getVolcanoUnit, quantity.TruncateToUnit)
	volcanoClaims.Publish(c, FormatKey(claim.Namespace, claim.Name), published)
}

// publishVolcanoClaimUses states that the claims of pod count for the queue of groupName, and of each group that its tenant has since
// removed from the annotation.
func publishVolcanoClaimUses(c *Context, pod *corev1.Pod, groupName string) {
	if len(pod.Spec.ResourceClaims) == 0 || !isCharged(pod) || !volcanoDeviceQueues.Has(c, "") {
		return
	}
	use := volcanoClaimUse{pod: string(pod.UID)}
	if !isLeavingQueue(pod) {
		for _, name := range sets.List(keepValues(c, volcanoClaimGroups, use.pod, sets.New(groupName).Delete(""))) {
			if queue, found := volcanoGroupQueues.Get(c, FormatKey(pod.Namespace, name)); found {
				use.queues = append(use.queues, queue)
			}
		}
		use.isUngrouped = len(use.queues) == 0
		if use.isUngrouped && (pod.Spec.SchedulerName == corev1.DefaultSchedulerName || !c.Options.FeatureVersion.Has(feature.SharedClaimQueues)) {
			return
		}
	}
	names, _ := listSpecifiedClaims(c, pod)
	for _, name := range names {
		volcanoClaimUses.Publish(c, FormatKey(pod.Namespace, name), use)
	}
}

// chargeVolcanoClaim emits the one holder of a claim. It names one of the pods, so that the ledger keeps it if that pod's
// annotation is removed in a lost window. If all pods have left their queues, it has no charge, which releases such a holder.
func chargeVolcanoClaim(c *Context, key string, uses []volcanoClaimUse) {
	claim, _ := volcanoClaims.Get(c, key)
	namespace, name, _ := strings.Cut(key, "/")
	holder, queues := &action.PutCharges{Holder: claim.uid + "/volcano/queue", Namespace: namespace, Name: "claim " + name}, sets.New[string]()
	for _, use := range uses {
		if queues.Insert(use.queues...); len(use.queues) > 0 {
			holder.Pod = cmp.Or(holder.Pod, use.pod)
		}
	}
	if index := slices.IndexFunc(uses, func(use volcanoClaimUse) bool { return use.isUngrouped }); index >= 0 {
		holder.Pod = cmp.Or(holder.Pod, uses[index].pod)
	}
	for _, queue := range sets.List(queues) {
		if claim.hasUncountedRequest {
			c.AddExampleGap("queue-exceeded, like Volcano, does not count requests for all devices or with alternatives; queues", queue)
		}
		holder.Charges = append(holder.Charges, action.Charge{Family: action.FamilyQueue, Counter: formatVolcanoQueue(queue), Amounts: claim.amounts})
	}
	if len(claim.amounts) == 0 {
		return
	}
	if holder.Pod == "" || !c.Options.FeatureVersion.Has(feature.RecordedClaimQueues) {
		c.Emit(holder)
		return
	}
	// Each commit says which record it replaces. A snapshot cannot, so the ledger then keeps the former queues too.
	holder.Record = hashRecord(sets.List(queues))
	c.Contribute(Contribution{Body: holder, Restate: func(previous Contribution, isOwnCommit bool) action.Body {
		restated := *holder
		restated.Existing = !isOwnCommit
		// A pod that has only lost its group is still in its queue.
		if former, exists := previous.Body.(*action.PutCharges); exists && (queues.Len() > 0 || former.Pod != holder.Pod) {
			restated.FormerRecord = former.Record
		}
		return &restated
	}})
}
