package adapters

import (
	"maps"
	"math"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// firstMinorWithClaimRequests is the Kubernetes version from which quotas charge a claim to the extended resources of
// its device classes.
const firstMinorWithClaimRequests = 35

var (
	// classResources maps the name of a DeviceClass to the extended resource that it serves.
	classResources = NewIndex[string]("device class resources")
	// extendedUsages maps the UID of a pod to what it charges for extended resources.
	extendedUsages = NewIndex[quotaUsage]("extended resource usages")
)

func init() {
	register(Adapter{Name: "device quotas", PartialRules: []api.Rule{api.RuleQuotaExceeded}, Handlers: []Handler{
		OnObject(commit.ResourceClaims, chargeClaimToQuotas),
		OnObject(commit.DeviceClasses, func(c *Context, class *resourcev1.DeviceClass) {
			if name := class.Spec.ExtendedResourceName; name != nil {
				classResources.Publish(c, class.Name, *name)
			}
		}),
	}})
}

func publishExtendedUsage(c *Context, pod *corev1.Pod, usage quotaUsage) {
	extended := maps.Clone(usage)
	maps.DeleteFunc(extended, func(key string, _ int64) bool { return !isExtendedResource(corev1.ResourceName(key)) })
	if len(extended) > 0 {
		extendedUsages.Publish(c, string(pod.UID), extended)
	}
}

// chargeClaimToQuotas charges what claim requests, from its creation and whether or not it is allocated.
func chargeClaimToQuotas(c *Context, claim *resourcev1.ResourceClaim) {
	if !namespaceQuotas.Has(c, claim.Namespace) {
		return
	}
	usage, extended := quotaUsage{}, map[string]int64{}
	usage.addCount("count/"+commit.ResourceClaims.String(), 1)
	for class, count := range countRequestedDevices(claim) {
		usage.addCount(class+corev1.ResourceClaimsPerClass, count)
		if c.Options.ServerMinorVersion >= firstMinorWithClaimRequests {
			thousandths := usage[class+corev1.ResourceClaimsPerClass]
			extended[corev1.ResourceImplicitExtendedClaimsPerClass+class] = thousandths
			if name, found := classResources.Get(c, class); found {
				key := corev1.DefaultResourceRequestsPrefix + name
				extended[key] = max(extended[key], thousandths)
			}
		}
	}
	// The pod for which the scheduler generated a claim is charged for those devices already.
	var podUsage quotaUsage
	if owner := metav1.GetControllerOfNoCopy(claim); owner != nil && claim.Annotations[resourcev1.ExtendedResourceClaimAnnotation] == "true" {
		podUsage, _ = extendedUsages.Get(c, string(owner.UID))
	}
	for key, thousandths := range extended {
		if thousandths > podUsage[key] {
			usage[key] = thousandths - podUsage[key]
		}
	}
	emitQuotaCharges(c, newObjectHolder(claim, "claim", "quota"), usage, action.Labels{{Key: objectKindLabel, Value: commit.ResourceClaims.String()}})
}

// countRequestedDevices returns the most devices of each class that claim can be allocated.
func countRequestedDevices(claim *resourcev1.ResourceClaim) map[string]int64 {
	getCount := func(mode resourcev1.DeviceAllocationMode, count int64) int64 {
		if mode == resourcev1.DeviceAllocationModeAll {
			return resourcev1.AllocationResultsMaxSize
		}
		return min(count, math.MaxInt32)
	}
	counts := map[string]int64{}
	for _, request := range claim.Spec.Devices.Requests {
		largest := map[string]int64{}
		if exact := request.Exactly; exact != nil {
			largest[exact.DeviceClassName] = getCount(exact.AllocationMode, exact.Count)
		}
		for _, alternative := range request.FirstAvailable {
			largest[alternative.DeviceClassName] = max(largest[alternative.DeviceClassName], getCount(alternative.AllocationMode, alternative.Count))
		}
		for class, count := range largest {
			counts[class] += count
		}
	}
	return counts
}
