package mapping_test

import (
	"testing"

	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/kube/kubetest"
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
	c := newCheckedCluster(t)
	c.requirePut(newPoolSlice("first", "gpu-0", 1, map[string]string{"a": "60Gi", "b": "60Gi"}))
	c.requirePut(newPoolSlice("second", "gpu-1", 1, map[string]string{"c": "60Gi", "d": "60Gi"}))
	c.requirePut(newPoolSlice("first", "gpu-0", 2, map[string]string{"a": "40Gi", "b": "30Gi", "added": "10Gi"}))
	for _, device := range []string{"a", "b", "added", "c"} {
		c.requirePut(newAllocation(device))
	}
	c.requireSnapshot()
	c.requirePut(newAllocation("d"), api.RuleCounterOvercommit)
	c.requirePut(newPoolSlice("second", "gpu-1", 2, map[string]string{"c": "60Gi", "d": "60Gi"}))
}

func TestOvercommitOfIncompletePoolIsDetected(t *testing.T) {
	c := newCheckedCluster(t)
	c.requirePut(newPoolSlice("first", "gpu-0", 1, map[string]string{"a": "10Gi", "b": "10Gi"}))
	c.requirePut(newPoolSlice("second", "gpu-1", 1, nil))
	c.requirePut(newPoolSlice("replacement", "gpu-0", 2, map[string]string{"a": "60Gi", "b": "60Gi"}))
	c.requirePut(newAllocation("a"))
	c.requirePut(newAllocation("b"), api.RuleCounterOvercommit)
}

func TestAllocationDuringDriverRestartIsJudgedByNewInventory(t *testing.T) {
	c := newCheckedCluster(t)
	first := newPoolSlice("first", "gpu-0", 7, map[string]string{"a": "60Gi", "b": "60Gi"})
	second := newPoolSlice("second", "gpu-1", 7, map[string]string{"c": "60Gi", "d": "60Gi"})
	c.requirePut(first)
	c.requirePut(second)
	c.requireDelete(second)
	c.requirePut(newAllocation("c"))
	c.requireDelete(first)
	first.Spec.SharedCounters[0].Counters["memory"] = resourcev1.Counter{Value: resource.MustParse("120Gi")}
	first.Spec.Pool.Generation = 1
	c.requirePut(first)
	c.requirePut(newAllocation("a"))
	c.requirePut(newAllocation("b"))
	c.requirePut(newPoolSlice("second", "gpu-1", 1, map[string]string{"d": "60Gi"}))
	c.requirePut(newAllocation("d"), api.RuleCounterOvercommit)
}

func TestReusedCounterSetNameStaysSeparateInIncompletePool(t *testing.T) {
	c := newCheckedCluster(t)
	first := newPoolSlice("first", "gpu", 1, map[string]string{"a": "60Gi"})
	second := newPoolSlice("second", "gpu", 1, map[string]string{"b": "60Gi"})
	for range 3 {
		c.requirePut(first)
		c.requirePut(newAllocation(first.Spec.Devices[0].Name))
		c.requirePut(second)
		c.requirePut(newAllocation(second.Spec.Devices[0].Name))
		c.requireDelete(first)
		c.requireDelete(second)
		first, second = second, first
	}
}

func TestLimitsAndCostsOfTwoGenerationsAreNotCombined(t *testing.T) {
	c := newCheckedCluster(t)
	counters, devices := newSplitSlices("node", 1)
	c.requirePut(counters)
	c.requirePut(devices)
	counters.Spec.Pool.Generation = 2
	counters.Spec.SharedCounters[0].Counters["memory"] = resourcev1.Counter{Value: resource.MustParse("8Gi")}
	c.requirePut(counters)
	c.requirePut(newAllocation("gpu-0-a"))
}
