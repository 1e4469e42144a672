package adapters_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

const poolName = kubetest.Driver + "/node"

// newSplitSlices returns a pool in the layout of Kubernetes 1.35: the counters and the devices in separate slices.
func newSplitSlices(node string, generation int64) (counters, devices *resourcev1.ResourceSlice) {
	counters, devices = kubetest.NewSlicePair(node, generation)
	counters.Spec.SharedCounters, devices.Spec.SharedCounters = append(counters.Spec.SharedCounters, devices.Spec.SharedCounters...), nil
	devices.Spec.Devices, counters.Spec.Devices = append(devices.Spec.Devices, counters.Spec.Devices...), nil
	return counters, devices
}

// requireNothingDropped requires that body leaves the ledger's inventory as it is.
func requireNothingDropped(t *testing.T, body action.Body) {
	t.Helper()
	if body != nil {
		require.True(t, body.(*action.PutPool).Incomplete)
	}
}

func TestMissingSliceDropsNothing(t *testing.T) {
	layouts := map[string]func(string, int64) (first, second *resourcev1.ResourceSlice){"1.34": kubetest.NewSlicePair, "1.35": newSplitSlices}
	for name, newSlices := range layouts {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			first, second := newSlices("node", 5)
			f.putObject(second)
			whole := f.putObject(first).(*action.PutPool)
			require.Equal(t, action.NewAmounts(map[string]int64{"gpu-0/memory": 80_000 * gibibyte, "gpu-1/memory": 80_000 * gibibyte}), whole.Counters)
			require.Len(t, whole.Devices, 4)
			require.Equal(t, action.Device{Name: "gpu-1-b", Consumes: newAmounts("gpu-1/memory", 40_000*gibibyte)}, whole.Devices[3])
			require.Nil(t, f.putObject(first), "an unchanged slice gives no action")

			first, second = newSlices("node", 6)
			requireNothingDropped(t, f.putObject(first))
			require.Equal(t, whole, f.putObject(second))

			// A restarting driver deletes its slices and resets the generation.
			requireNothingDropped(t, f.deleteObject(first))
			require.Equal(t, &action.DeletePool{Name: poolName}, f.deleteObject(second))
			first, second = newSlices("node", 1)
			require.Equal(t, name == "1.34", !f.putObject(first).(*action.PutPool).Incomplete, "only 1.34 allocates from an incomplete pool")
			require.Equal(t, whole, f.putObject(second))
		})
	}
}

func TestInconsistentPoolIsIncomplete(t *testing.T) {
	f := newFixture(t)
	counters, devices := newSplitSlices("node", 1)
	f.putObject(devices)
	counters.Spec.SharedCounters[0].Name = "renamed"
	requireNothingDropped(t, f.putObject(counters))
	require.Contains(t, f.FormatCoverage(), "undefined counter set")

	first, second := kubetest.NewSlicePair("other", 1)
	second.Spec.Devices[0].Name = first.Spec.Devices[0].Name
	f.putObject(first)
	requireNothingDropped(t, f.putObject(second))
}

func TestCounterSetsWithOneNameInTwoSlicesStaySeparate(t *testing.T) {
	f := newFixture(t)
	var body action.Body
	for _, name := range []string{"a", "b"} {
		slice := kubetest.NewSlice("node", map[string]string{name: "80Gi"})
		slice.Name, slice.Spec.Pool.ResourceSliceCount = name, 2
		body = f.putObject(slice)
	}
	require.Len(t, body.(*action.PutPool).Counters, 2)
	require.Equal(t, newAmounts("b/gpu-0/memory", 80_000*gibibyte), body.(*action.PutPool).Devices[1].Consumes)
}

func TestChangeWithoutNewGenerationIsPublished(t *testing.T) {
	f := newFixture(t)
	f.putObject(kubetest.NewSlice("node", map[string]string{"a": "60Gi"}))
	pool := f.putObject(kubetest.NewSlice("node", map[string]string{"a": "10Gi"})).(*action.PutPool)
	require.Equal(t, newAmounts("gpu-0/memory", 10_000*gibibyte), pool.Devices[0].Consumes)
	require.Equal(t, action.Units{{Key: "gpu-0/memory", Value: action.UnitMilliBytes}}, pool.Units)
}

func TestFractionalShareUsesUnitOfItsCapacity(t *testing.T) {
	f := newFixture(t)
	slice := kubetest.NewSlice("node", nil)
	slice.Spec.Devices = []resourcev1.Device{{
		Name:                     "a",
		AllowMultipleAllocations: new(true),
		Capacity:                 map[resourcev1.QualifiedName]resourcev1.DeviceCapacity{"compute": {Value: resource.MustParse("1")}},
	}}
	require.Equal(t, []action.Device{{Name: "a", Shareable: true, Capacity: newAmounts("compute", 1000)}}, f.putObject(slice).(*action.PutPool).Devices)

	claim := kubetest.AllocateClaim(kubetest.NewClaim("prod", "gpu"), "node", "a")
	result := &claim.Status.Allocation.Devices.Results[0]
	result.ShareID = new(types.UID("share"))
	result.ConsumedCapacity = map[resourcev1.QualifiedName]resource.Quantity{"compute": resource.MustParse("250m")}
	require.Equal(t, []action.Entry{{Pool: poolName, Device: "a", Amounts: newAmounts("compute", 250)}}, f.putObject(claim).(*action.Allocate).Devices)
	require.Nil(t, f.putObject(claim))
	result.AdminAccess = new(true)
	require.True(t, f.putObject(claim).(*action.Allocate).Devices[0].Admin)
	require.Equal(t, &action.Release{Claim: "gpu-4"}, f.putObject(kubetest.NewClaim("prod", "gpu")))
	require.Nil(t, f.deleteObject(claim))
}
