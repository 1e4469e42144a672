package adapters_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/watch"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
)

const drawnSliceCount = 8

// newIndependentSlice returns the slice of a pool that has the devices and the counter set with the given index.
func newIndependentSlice(index int, generation int64, memory string) *resourcev1.ResourceSlice {
	costs := map[string]string{fmt.Sprint("a-", index): memory, fmt.Sprint("b-", index): "1Gi"}
	slice := newPoolSlice(fmt.Sprint("slice-", index), fmt.Sprint("set-", index), generation, costs)
	slice.Spec.Pool.ResourceSliceCount = drawnSliceCount
	// These make the pool large enough to be patched.
	for plainIndex := range 36 {
		slice.Spec.Devices = append(slice.Spec.Devices, resourcev1.Device{Name: fmt.Sprint("plain-", index, "-", plainIndex)})
	}
	return slice
}

// drawSlice returns an independent slice, or one that has something in common with another.
func drawSlice(t *rapid.T, generation int64) *resourcev1.ResourceSlice {
	indexes := rapid.IntRange(0, drawnSliceCount-1)
	slice := newIndependentSlice(indexes.Draw(t, "index"), generation, drawOne(t, "1Gi", "2Gi"))
	device, otherIndex := &slice.Spec.Devices[0], indexes.Draw(t, "otherIndex")
	switch drawOne(t, "none", "name", "device", "capacity", "tenant", "node", "consumption", "set", "no devices", "no counters", "uuid") {
	case "uuid":
		device.Attributes = map[resourcev1.QualifiedName]resourcev1.DeviceAttribute{"uuid": {StringValue: new(fmt.Sprint("uuid-", otherIndex%2))}}
	case "name":
		slice.Name += "-replacement"
	case "device":
		device.Name = fmt.Sprint("a-", otherIndex)
	case "capacity":
		name := resourcev1.QualifiedName(drawOne(t, "compute", fmt.Sprint("set-", otherIndex, "/memory")))
		device.Capacity = map[resourcev1.QualifiedName]resourcev1.DeviceCapacity{name: {Value: resource.MustParse("1")}}
	case "tenant":
		slice.Labels = map[string]string{adapters.TenantLabel: "acme"}
	case "node":
		slice.Spec.NodeName = nil
	case "consumption":
		device.ConsumesCounters[0].CounterSet = fmt.Sprint("set-", otherIndex)
	case "set":
		slice.Spec.SharedCounters[0].Name = fmt.Sprint("set-", otherIndex)
		slice.Spec.Devices, device.ConsumesCounters[0].CounterSet = slice.Spec.Devices[:1], slice.Spec.SharedCounters[0].Name
	case "no devices":
		slice.Spec.Devices = nil
	case "no counters":
		slice.Spec.SharedCounters, slice.Spec.Devices, device.ConsumesCounters = nil, slice.Spec.Devices[:1], nil
	}
	return slice
}

// drawSliceEvents returns the creation of a whole pool, and random changes of it.
func drawSliceEvents(t *rapid.T) (events []commit.Event) {
	isStored := map[string]bool{}
	for step := range 40 {
		slice, eventType := newIndependentSlice(step, 1, "1Gi"), watch.Modified
		if step >= drawnSliceCount {
			slice = drawSlice(t, int64(1+step/20))
		}
		if isStored[slice.Name] {
			eventType = drawOne(t, watch.Modified, watch.Modified, watch.Modified, watch.Deleted)
		}
		isStored[slice.Name] = eventType != watch.Deleted
		events = append(events, commit.Event{Kind: commit.ResourceSlices, Type: eventType, Object: slice})
	}
	return events
}

func encodeBody(body action.Body) string {
	return string(action.AppendJSON(nil, &action.Action{Body: body}))
}

// listedPool is what a ledger lists of a pool: "counter NAME", "unit NAME" or "device NAME", and its definition.
type listedPool map[string]string

func (p listedPool) applyBody(body action.Body) {
	pool, isPool := body.(*action.PutPool)
	if !isPool || pool.Incomplete {
		return
	}
	if !pool.Partial {
		clear(p)
	}
	for _, name := range pool.DroppedCounters {
		delete(p, "counter "+name)
	}
	for _, name := range pool.DroppedDevices {
		delete(p, "device "+name)
	}
	for _, limit := range pool.Counters {
		p["counter "+limit.Name] = fmt.Sprint(limit.Value)
	}
	for _, unit := range pool.Units {
		p["unit "+unit.Key] = unit.Value
	}
	for _, device := range pool.Devices {
		p["device "+device.Name] = fmt.Sprint(device)
	}
}

// isWholePool reports whether the newest generation of stored has all its slices.
func isWholePool(stored map[string]commit.Object) bool {
	sliceCounts := map[int64]int{}
	for _, slice := range stored {
		sliceCounts[slice.(*resourcev1.ResourceSlice).Spec.Pool.Generation]++
	}
	return len(stored) > 0 && sliceCounts[slices.Max(slices.Collect(maps.Keys(sliceCounts)))] == drawnSliceCount
}

// A mapper that was loaded from a list merges all slices, so it is the reference for one that patches.
func TestPatchedPoolEqualsMergedPool(t *testing.T) {
	var partialCount int
	rapid.Check(t, func(t *rapid.T) {
		mapper, reference, stored, listed := kubetest.NewMapper(), kubetest.NewMapper(), map[string]commit.Object{}, listedPool{}
		mapper.FinishLoading()
		reference.FinishLoading()
		for _, event := range drawSliceEvents(t) {
			parts := mapper.MapEvent(event)
			require.Equal(t, reference.MapEvent(event), parts, "an agent that has just started sends another action")
			for _, part := range parts {
				for _, change := range kubetest.ListChanges(part.Body) {
					listed.applyBody(change)
					if pool, isPool := change.(*action.PutPool); isPool && pool.Partial {
						partialCount++
					}
				}
			}
			stored[event.Object.GetName()] = event.Object
			if event.Type == watch.Deleted {
				delete(stored, event.Object.GetName())
			}
			reference = mapping.New(adapters.NewDefaultOptions(), commit.Scope{}, mapper.GetHistory())
			for _, slice := range stored {
				reference.LoadObject(commit.ResourceSlices, slice)
			}
			reference.FinishLoading()
			require.Equal(t, encodeBody(&action.Snapshot{Objects: reference.ListObjects()}), encodeBody(&action.Snapshot{Objects: mapper.ListObjects()}))
			expected := listedPool{}
			for _, body := range reference.ListObjects() {
				expected.applyBody(body)
			}
			// An incomplete pool may keep the devices of a missing slice, and an unusable one all.
			if len(expected) > 0 && isWholePool(stored) {
				require.Equal(t, expected, listed)
			}
			for name, definition := range expected {
				require.Equal(t, definition, listed[name], name)
			}
		}
	})
	require.Positive(t, partialCount)
}

func TestRepublishSendsEachDeviceABoundedNumberOfTimes(t *testing.T) {
	const sliceCount = 32
	for name, generation := range map[string]int64{"new generation": 1, "same generation": 0} {
		c := kubetest.NewCluster(t)
		for _, slice := range newLargePool(sliceCount, "1Gi") {
			c.MapPut(slice)
		}
		var deviceCount int
		for _, slice := range setGeneration(newLargePool(sliceCount, "2Gi"), generation) {
			for _, change := range c.MapPut(slice) {
				deviceCount += len(change.(*action.PutPool).Devices)
			}
		}
		require.LessOrEqual(t, deviceCount, 3*sliceCount*devicesPerSlice, name)
	}
}

func TestPatchedPoolKeepsFrozenChargesAndDropsDevices(t *testing.T) {
	c := kubetest.NewCluster(t)
	for _, slice := range newLargePool(8, "60Gi") {
		c.RequirePut(slice)
	}
	c.RequirePut(newAllocation("gpu-3-0"))
	republished := setGeneration(newLargePool(8, "20Gi"), 1)
	republished[3].Spec.Devices = slices.DeleteFunc(republished[3].Spec.Devices, func(device resourcev1.Device) bool { return device.Name == "gpu-3-9" })
	for _, slice := range republished[:6] {
		c.RequirePut(slice)
	}
	c.RequirePut(newAllocation("gpu-3-9"), api.RuleUnknownDevice)
	c.RequirePut(newAllocation("gpu-3-1"))
	c.RequirePut(newAllocation("gpu-3-2"), api.RuleCounterOvercommit)
	c.RequirePut(newAllocation("gpu-7-0"))
	c.RequirePut(newAllocation("gpu-7-1"), api.RuleCounterOvercommit)
}

func TestRepublishWithEqualCostsGivesOneAction(t *testing.T) {
	f := newFixture(t)
	for index := range drawnSliceCount {
		f.putObject(newIndependentSlice(index, 1, "1Gi"))
	}
	require.Nil(t, f.putObject(newIndependentSlice(0, 1, "1Gi")))
	for index := range drawnSliceCount {
		require.Equal(t, index == drawnSliceCount-1, f.putObject(newIndependentSlice(index, 2, "1Gi")) != nil)
	}
}
