package adapters

import (
	"cmp"
	"math"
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
)

type volcanoClaim struct {
	uid     string
	amounts action.Amounts
	// hasUncountedRequest reports a request for all devices or with alternatives, which Volcano does not charge.
	hasUncountedRequest bool
}

func init() {
	register(Adapter{
		Name: "Volcano's limits of device classes", Gate: feature.VolcanoDeviceClasses, PartialRules: []api.Rule{api.RuleQueueExceeded},
		Handlers: []Handler{OnObject(commit.ResourceClaims, publishVolcanoClaim)},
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

// chargeVolcanoClaims charges the claims of pod to the queue of groupName, and of each group that its tenant has since removed
// from the annotation.
func chargeVolcanoClaims(c *Context, pod *corev1.Pod, groupName string) {
	if len(pod.Spec.ResourceClaims) == 0 || !volcanoDeviceQueues.Has(c, "") {
		return
	}
	for _, name := range sets.List(keepValues(c, volcanoClaimGroups, string(pod.UID), sets.New(groupName).Delete(""))) {
		if queue, found := volcanoGroupQueues.Get(c, FormatKey(pod.Namespace, name)); found {
			chargeClaimsToQueue(c, pod, queue)
		}
	}
}

// chargeClaimsToQueue emits one holder for each claim of pod. The pods that share a claim emit the same holder.
func chargeClaimsToQueue(c *Context, pod *corev1.Pod, queue string) {
	names, _ := listSpecifiedClaims(c, pod)
	for _, name := range names {
		claim, _ := volcanoClaims.Get(c, FormatKey(pod.Namespace, name))
		if claim.hasUncountedRequest {
			c.AddExampleGap("queue-exceeded, like Volcano, does not count requests for all devices or with alternatives; queues", queue)
		}
		if len(claim.amounts) > 0 {
			c.Emit(&action.PutCharges{
				Holder: claim.uid + "/" + formatVolcanoQueue(queue), Namespace: pod.Namespace, Name: "claim " + name,
				Charges: []action.Charge{{Family: action.FamilyQueue, Counter: formatVolcanoQueue(queue), Amounts: claim.amounts}},
			})
		}
	}
}
