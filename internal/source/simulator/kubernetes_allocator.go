package simulator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/dynamic-resource-allocation/cel"
	"k8s.io/dynamic-resource-allocation/structured"

	"github.com/to-harbor/plimsoll/action"
)

const gpuDriverName = "gpu.example.com"

// kubernetesAllocator picks GPU partitions with the library that kube-scheduler uses, from the allocator's view.
type kubernetesAllocator struct{ expressionCache *cel.Cache }

func newKubernetesAllocator() *kubernetesAllocator {
	return &kubernetesAllocator{cel.NewCache(len(partitionProfiles), cel.Features{})}
}

// findDevice panics if the library refuses its input, which only a defect in this file can cause.
func (k *kubernetesAllocator) findDevice(target *pool, request deviceRequest) (device int, isFound bool) {
	devices := target.layout.body.Devices
	state := structured.AllocatedState{AllocatedDevices: sets.New[structured.DeviceID]()}
	for index, holdCount := range target.allocator.holdCounts {
		if holdCount > 0 {
			state.AllocatedDevices.Insert(structured.MakeDeviceID(gpuDriverName, target.node.name, devices[index].Name))
		}
	}
	ctx, features := context.Background(), structured.Features{PartitionableDevices: true}
	library, err := structured.NewAllocator(ctx, features, state, profileClasses{}, buildResourceSlices(target), k.expressionCache)
	if err != nil {
		panic(fmt.Errorf("create the Kubernetes allocator for pool %s: %w", target.name, err))
	}
	resourceClaim := &resourcev1.ResourceClaim{}
	resourceClaim.Spec.Devices.Requests = []resourcev1.DeviceRequest{{Name: "gpu", Exactly: &resourcev1.ExactDeviceRequest{
		DeviceClassName: partitionProfiles[request.profile].name, AllocationMode: resourcev1.DeviceAllocationModeExactCount, Count: 1,
	}}}
	host := &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: target.node.name}}
	results, err := library.Allocate(ctx, host, []*resourcev1.ResourceClaim{resourceClaim})
	if err != nil {
		panic(fmt.Errorf("run the Kubernetes allocator on pool %s: %w", target.name, err))
	}
	if len(results) == 0 {
		return 0, false
	}
	return target.layout.findDeviceIndex(results[0].Devices.Results[0].Device), true
}

func (l *layout) findDeviceIndex(name string) int {
	return slices.IndexFunc(l.body.Devices, func(d action.Device) bool { return d.Name == name })
}

// buildResourceSlices returns one slice with the counters and one with the devices of the observed inventory.
func buildResourceSlices(target *pool) []*resourcev1.ResourceSlice {
	observed := target.allocator.inventory
	body := observed.buildBody(target)
	spec := resourcev1.ResourceSliceSpec{
		Driver: gpuDriverName, NodeName: &body.Node, Pool: resourcev1.ResourcePool{Name: body.Node, ResourceSliceCount: 2},
	}
	counterSlice := &resourcev1.ResourceSlice{ObjectMeta: metav1.ObjectMeta{Name: "counters"}, Spec: spec}
	for amounts := range slices.Chunk(body.Counters, 2) {
		counterSlice.Spec.SharedCounters = append(counterSlice.Spec.SharedCounters, buildCounterSet(amounts))
	}
	deviceSlice := &resourcev1.ResourceSlice{ObjectMeta: metav1.ObjectMeta{Name: "devices"}, Spec: spec}
	for _, definition := range body.Devices {
		profile, consumed := "cordoned", buildCounterSet(definition.Consumes)
		if index := target.layout.findDeviceIndex(definition.Name); observed.isSelectable(index) {
			profile = partitionProfiles[target.layout.devices[index].profile].name
		}
		deviceSlice.Spec.Devices = append(deviceSlice.Spec.Devices, resourcev1.Device{
			Name:             definition.Name,
			Attributes:       map[resourcev1.QualifiedName]resourcev1.DeviceAttribute{"profile": {StringValue: &profile}},
			ConsumesCounters: []resourcev1.DeviceCounterConsumption{{CounterSet: consumed.Name, Counters: consumed.Counters}},
		})
	}
	return []*resourcev1.ResourceSlice{counterSlice, deviceSlice}
}

// buildCounterSet converts the amounts of one GPU, which are named "<set>/<counter>".
func buildCounterSet(amounts action.Amounts) resourcev1.CounterSet {
	set := resourcev1.CounterSet{Counters: map[string]resourcev1.Counter{}}
	for _, amount := range amounts {
		var counterName string
		set.Name, counterName, _ = strings.Cut(amount.Name, "/")
		set.Counters[counterName] = resourcev1.Counter{Value: *resource.NewQuantity(amount.Value, resource.BinarySI)}
	}
	return set
}

// profileClasses is a structured.DeviceClassLister with one class for each partition profile.
type profileClasses struct{}

func (profileClasses) Get(name string) (*resourcev1.DeviceClass, error) {
	return buildDeviceClass(name), nil
}

func (profileClasses) List() ([]*resourcev1.DeviceClass, error) {
	var classes []*resourcev1.DeviceClass
	for _, profile := range partitionProfiles {
		classes = append(classes, buildDeviceClass(profile.name))
	}
	return classes, nil
}

func buildDeviceClass(profile string) *resourcev1.DeviceClass {
	expression := fmt.Sprintf("device.attributes[%q].profile == %q", gpuDriverName, profile)
	class := &resourcev1.DeviceClass{ObjectMeta: metav1.ObjectMeta{Name: profile}}
	class.Spec.Selectors = []resourcev1.DeviceSelector{{CEL: &resourcev1.CELDeviceSelector{Expression: expression}}}
	return class
}
