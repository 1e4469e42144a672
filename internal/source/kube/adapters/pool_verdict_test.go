package adapters_test

import (
	"fmt"
	"testing"

	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/types"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func newAllocation(device string) *resourcev1.ResourceClaim {
	return kubetest.AllocateClaim(kubetest.NewClaim("prod", device), "node", device)
}

// newPoolSlice returns one of the two slices of a pool. It defines the counter set setName, with 80Gi.
func newPoolSlice(name, setName string, generation int64, memoryByDevice map[string]string) *resourcev1.ResourceSlice {
	slice := kubetest.NewSlice("node", memoryByDevice)
	slice.Name, slice.Spec.SharedCounters[0].Name = name, setName
	slice.Spec.Pool.Generation, slice.Spec.Pool.ResourceSliceCount = generation, 2
	for _, device := range slice.Spec.Devices {
		device.ConsumesCounters[0].CounterSet = setName
	}
	return slice
}

func TestAllocationFromIncompletePoolIsChargedAtNewCost(t *testing.T) {
	c := kubetest.NewCluster(t)
	c.RequirePut(newPoolSlice("first", "gpu-0", 1, map[string]string{"a": "60Gi", "b": "60Gi"}))
	c.RequirePut(newPoolSlice("second", "gpu-1", 1, map[string]string{"c": "60Gi", "d": "60Gi"}))
	c.RequirePut(newPoolSlice("first", "gpu-0", 2, map[string]string{"a": "40Gi", "b": "30Gi", "added": "10Gi"}))
	for _, device := range []string{"a", "b", "added", "c"} {
		c.RequirePut(newAllocation(device))
	}
	c.RequireSnapshot()
	c.RequirePut(newAllocation("d"), api.RuleCounterOvercommit)
	c.RequirePut(newPoolSlice("second", "gpu-1", 2, map[string]string{"c": "60Gi", "d": "60Gi"}))
}

func TestOvercommitOfIncompletePoolIsDetected(t *testing.T) {
	c := kubetest.NewCluster(t)
	c.RequirePut(newPoolSlice("first", "gpu-0", 1, map[string]string{"a": "10Gi", "b": "10Gi"}))
	c.RequirePut(newPoolSlice("second", "gpu-1", 1, nil))
	c.RequirePut(newPoolSlice("replacement", "gpu-0", 2, map[string]string{"a": "60Gi", "b": "60Gi"}))
	c.RequirePut(newAllocation("a"))
	c.RequirePut(newAllocation("b"), api.RuleCounterOvercommit)
}

func TestAllocationDuringDriverRestartIsEvaluatedByNewInventory(t *testing.T) {
	c := kubetest.NewCluster(t)
	first := newPoolSlice("first", "gpu-0", 7, map[string]string{"a": "60Gi", "b": "60Gi"})
	second := newPoolSlice("second", "gpu-1", 7, map[string]string{"c": "60Gi", "d": "60Gi"})
	c.RequirePut(first)
	c.RequirePut(second)
	c.RequireDelete(second)
	c.RequirePut(newAllocation("c"))
	c.RequireDelete(first)
	first.Spec.SharedCounters[0].Counters["memory"] = resourcev1.Counter{Value: resource.MustParse("120Gi")}
	first.Spec.Pool.Generation = 1
	c.RequirePut(first)
	c.RequirePut(newAllocation("a"))
	c.RequirePut(newAllocation("b"))
	c.RequirePut(newPoolSlice("second", "gpu-1", 1, map[string]string{"d": "60Gi"}))
	c.RequirePut(newAllocation("d"), api.RuleCounterOvercommit)
}

func TestReusedCounterSetNameStaysSeparateInIncompletePool(t *testing.T) {
	c := kubetest.NewCluster(t)
	first := newPoolSlice("first", "gpu", 1, map[string]string{"a": "60Gi"})
	second := newPoolSlice("second", "gpu", 1, map[string]string{"b": "60Gi"})
	for range 3 {
		c.RequirePut(first)
		c.RequirePut(newAllocation(first.Spec.Devices[0].Name))
		c.RequirePut(second)
		c.RequirePut(newAllocation(second.Spec.Devices[0].Name))
		c.RequireDelete(first)
		c.RequireDelete(second)
		first, second = second, first
	}
}

func TestLimitsAndCostsOfTwoGenerationsAreNotCombined(t *testing.T) {
	c := kubetest.NewCluster(t)
	counters, devices := newSplitSlices("node", 1)
	c.RequirePut(counters)
	c.RequirePut(devices)
	counters.Spec.Pool.Generation = 2
	counters.Spec.SharedCounters[0].Counters["memory"] = resourcev1.Counter{Value: resource.MustParse("8Gi")}
	c.RequirePut(counters)
	c.RequirePut(newAllocation("gpu-0-a"))
}

func TestRoundingOfFractionalCostsCausesNoOvercommit(t *testing.T) {
	c := kubetest.NewCluster(t)
	slice := kubetest.NewSlice("node", map[string]string{"a": "500m", "b": "500m"})
	slice.Spec.SharedCounters[0].Counters["memory"] = resourcev1.Counter{Value: resource.MustParse("1")}
	c.RequirePut(slice)
	c.RequirePut(newAllocation("a"))
	c.RequirePut(newAllocation("b"))
}

func TestFractionalSharesAreExactIfNameOnlyContainsRAM(t *testing.T) {
	c := kubetest.NewCluster(t)
	slice := kubetest.NewSlice("node", map[string]string{"a": "1Gi"})
	slice.Spec.Devices[0].AllowMultipleAllocations = new(true)
	slice.Spec.Devices[0].Capacity = map[resourcev1.QualifiedName]resourcev1.DeviceCapacity{"frameRate": {Value: resource.MustParse("1")}}
	newShare := func(name string) *resourcev1.ResourceClaim {
		claim := kubetest.AllocateClaim(kubetest.NewClaim("prod", name), "node", "a")
		claim.Status.Allocation.Devices.Results[0].ShareID = new(types.UID(name))
		claim.Status.Allocation.Devices.Results[0].ConsumedCapacity = map[resourcev1.QualifiedName]resource.Quantity{"frameRate": resource.MustParse("500m")}
		return claim
	}
	c.RequirePut(slice)
	c.RequirePut(newShare("first"))
	c.RequirePut(newShare("second"))
	c.RequirePut(newShare("third"), api.RuleCounterOvercommit)
}

func TestDuplicateSliceOfOldGenerationIsIgnored(t *testing.T) {
	c := kubetest.NewCluster(t)
	for _, name := range []string{"second", "duplicate"} {
		c.RequirePut(newPoolSlice(name, "gpu-1", 1, map[string]string{"c": "60Gi"}))
	}
	c.RequirePut(newPoolSlice("first", "gpu-0", 2, map[string]string{"a": "60Gi"}))
	c.RequirePut(newAllocation("a"))
}

// The driver replaces and deletes slices in any order, and never changes the cost of an allocated device. The
// allocator takes any device that fits its own slice, as that of Kubernetes 1.34 does.
func TestCorrectDriverAndAllocatorRaiseNoAlert(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := kubetest.NewCluster(t)
		stored := map[string]*resourcev1.ResourceSlice{}
		costs, charges := map[string]int{}, map[string]int{}
		for step := range 60 {
			gpu := drawOne(t, "gpu-0", "gpu-1")
			device := gpu + drawOne(t, "-a", "-b")
			switch operation := drawOne(t, "publish", "delete", "claim", "claim"); {
			case operation == "publish":
				name, memoryByDevice := fmt.Sprint("slice-", step), map[string]string{}
				if stored[gpu] != nil {
					name = stored[gpu].Name
				}
				for _, listed := range []string{gpu + "-a", gpu + "-b"} {
					if charges[listed] == 0 {
						costs[listed] = drawOne(t, 20, 40, 60)
					}
					memoryByDevice[listed] = fmt.Sprint(costs[listed], "Gi")
				}
				stored[gpu] = newPoolSlice(name, gpu, drawOne[int64](t, 1, 2, 3), memoryByDevice)
				c.RequirePut(stored[gpu])
			case stored[gpu] == nil:
			case operation == "delete":
				c.RequireDelete(stored[gpu])
				delete(stored, gpu)
			case charges[device] > 0:
				c.RequireDelete(newAllocation(device))
				delete(charges, device)
			case charges[gpu+"-a"]+charges[gpu+"-b"]+costs[device] <= 80:
				c.RequirePut(newAllocation(device))
				charges[device] = costs[device]
			}
		}
	})
}

func TestPoolThatExceedsOneActionIsCheckedWhole(t *testing.T) {
	c := kubetest.NewCluster(t)
	counters, devices := newSplitSlices("node", 1)
	counters.Spec.SharedCounters[1].Counters["memory"] = resourcev1.Counter{Value: resource.MustParse("8Gi")}
	for _, slice := range setGeneration(append(kubetest.NewOversizedPool("node"), counters, devices), 1) {
		c.RequirePut(slice)
	}
	c.RequirePut(newAllocation("gpu-0-a"))
	c.RequirePut(newAllocation("gpu-10-100"))
	c.RequirePut(newAllocation("gpu-1-a"), api.RuleCounterOvercommit)
}
