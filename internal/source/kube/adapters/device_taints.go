package adapters

import (
	"slices"

	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/dynamic-resource-allocation/resourceclaim"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A taint forbids a new allocation of its device, but tainting an allocated one is routine. Only the commit of the allocation
// tells them apart, so that alone charges an unhealthy counter, and the ledger keeps the charge.

// sliceTaint is a taint of a device in a ResourceSlice of generation.
type sliceTaint struct {
	resourcev1.DeviceTaint
	generation int64
}

var (
	// forbiddingTaints has a value under the empty key while some taint forbids allocations.
	forbiddingTaints = NewIndex[struct{}]("forbidding taints")
	// sliceTaints and ruleTaints have the keys of formatDeviceSelector.
	sliceTaints = NewIndex[sliceTaint]("taints of slices")
	ruleTaints  = NewIndex[resourcev1.DeviceTaint]("taints of rules")
	// sliceGenerations maps a pool to the generation of each of its slices.
	sliceGenerations = NewIndex[int64]("slice generations")
)

func init() {
	register(Adapter{Name: "device taints", Gate: feature.DeviceTaints, PartialRules: []api.Rule{api.RuleUnknownDevice}, Handlers: []Handler{
		OnObject(commit.ResourceSlices, publishSliceTaints),
		OnObject(commit.DeviceTaintRules, publishRuleTaint),
		OnObject(commit.ResourceClaims, adaptTaintedDevices),
	}})
}

// formatDeviceSelector returns the key of a selector. An empty argument matches every value.
func formatDeviceSelector(driver, pool, device string) string {
	return driver + " " + pool + " " + device
}

func forbidsAllocation(taint resourcev1.DeviceTaint) bool {
	return taint.Effect == resourcev1.DeviceTaintEffectNoSchedule || taint.Effect == resourcev1.DeviceTaintEffectNoExecute
}

func publishSliceTaints(c *Context, slice *resourcev1.ResourceSlice) {
	pool := slice.Spec.Pool
	sliceGenerations.Publish(c, formatPoolName(slice.Spec.Driver, pool.Name), pool.Generation)
	for index := range slice.Spec.Devices {
		device := &slice.Spec.Devices[index]
		for _, taint := range device.Taints {
			if forbidsAllocation(taint) {
				forbiddingTaints.Publish(c, "", struct{}{})
				sliceTaints.Publish(c, formatDeviceSelector(slice.Spec.Driver, pool.Name, device.Name), sliceTaint{taint, pool.Generation})
			}
		}
	}
}

func publishRuleTaint(c *Context, rule *resourcev1.DeviceTaintRule) {
	// A rule without a selector matches no device.
	if selector := rule.Spec.DeviceSelector; selector != nil && forbidsAllocation(rule.Spec.Taint) {
		forbiddingTaints.Publish(c, "", struct{}{})
		ruleTaints.Publish(c, formatDeviceSelector(ptr.Deref(selector.Driver, ""), ptr.Deref(selector.Pool, ""), ptr.Deref(selector.Device, "")), rule.Spec.Taint)
	}
}

func listDeviceTaints(c *Context, result *resourcev1.DeviceRequestAllocationResult) (taints []resourcev1.DeviceTaint) {
	for _, taint := range sliceTaints.List(c, formatDeviceSelector(result.Driver, result.Pool, result.Device)) {
		isNewer := func(generation int64) bool { return generation > taint.generation }
		if !slices.ContainsFunc(sliceGenerations.List(c, formatPoolName(result.Driver, result.Pool)), isNewer) {
			taints = append(taints, taint.DeviceTaint)
		}
	}
	for _, driver := range []string{"", result.Driver} {
		for _, pool := range []string{"", result.Pool} {
			for _, device := range []string{"", result.Device} {
				taints = append(taints, ruleTaints.List(c, formatDeviceSelector(driver, pool, device))...)
			}
		}
	}
	return taints
}

// listTolerations returns those of the request or subrequest that result satisfies.
func listTolerations(claim *resourcev1.ResourceClaim, result *resourcev1.DeviceRequestAllocationResult) []resourcev1.DeviceToleration {
	for _, request := range claim.Spec.Devices.Requests {
		if request.Name == result.Request && request.Exactly != nil {
			return request.Exactly.Tolerations
		}
		for _, alternative := range request.FirstAvailable {
			if request.Name+"/"+alternative.Name == result.Request {
				return alternative.Tolerations
			}
		}
	}
	return result.Tolerations
}

func adaptTaintedDevices(c *Context, claim *resourcev1.ResourceClaim) {
	if claim.Status.Allocation == nil || !forbiddingTaints.Has(c, "") {
		return
	}
	for index := range claim.Status.Allocation.Devices.Results {
		result := &claim.Status.Allocation.Devices.Results[index]
		tolerations := listTolerations(claim, result)
		isUntolerated := func(taint resourcev1.DeviceTaint) bool {
			return !slices.ContainsFunc(tolerations, func(toleration resourcev1.DeviceToleration) bool {
				return resourceclaim.ToleratesTaint(toleration, taint)
			})
		}
		if slices.ContainsFunc(listDeviceTaints(c, result), isUntolerated) {
			emitTaintedDevice(c, claim, "tainted/"+formatPoolName(result.Driver, result.Pool)+"/"+result.Device)
		}
	}
}

func emitTaintedDevice(c *Context, claim *resourcev1.ResourceClaim, counter string) {
	c.Emit(&action.PutCounter{Family: action.FamilyDevice, Name: ShortenName(counter), Unhealthy: true})
	// A snapshot lists the holder without its charge. Its other Record keeps that from lowering the charge.
	holder := newObjectHolder(claim, "claim", counter)
	holder.Holder, holder.Record, holder.Source = ShortenName(holder.Holder), "tainted", c.Kind.String()
	c.Contribute(Contribution{Body: holder, Restate: func(previous Contribution, isOwnCommit bool) action.Body {
		if previous.Body != nil || !isOwnCommit {
			return holder
		}
		charged := *holder
		charged.Record = "allocated while tainted"
		charged.Charges = []action.Charge{{Family: action.FamilyDevice, Counter: ShortenName(counter), Amounts: action.Amounts{{Name: "allocations", Value: 1}}}}
		return &charged
	}})
}
