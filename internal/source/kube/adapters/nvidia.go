package adapters

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// NVIDIA's device plug-in and its DRA driver can both publish the GPUs of one node, and neither knows what the other has
// handed out. On such a node, both kinds of allocation charge one counter, in millionths of a GPU.

const (
	nvidiaDriver   = "gpu.nvidia.com"
	nvidiaResource = corev1.ResourceName("nvidia.com/gpu")
	// nvidiaCountLabel is the number of physical GPUs, as GPU feature discovery reports it.
	nvidiaCountLabel = "nvidia.com/gpu.count"
	millionthsPerGPU = 1_000_000
)

var (
	// nvidiaDriverGPUs maps a node to the UUID, or else the name, of each whole GPU that the DRA driver lists there.
	nvidiaDriverGPUs = NewIndex[string]("NVIDIA driver GPUs")
	// nvidiaPools maps a node to the pool of each of the driver's slices there.
	nvidiaPools = NewIndex[resourcev1.ResourcePool]("NVIDIA pools")
	// nvidiaDeviceNodes maps "pool/device" of each of those GPUs to its node, and of the driver's other devices to "".
	nvidiaDeviceNodes = NewIndex[string]("NVIDIA device nodes")
	// nvidiaClaimedNodes has each node of which a claim holds a whole GPU, listed or not.
	nvidiaClaimedNodes = NewIndex[struct{}]("nodes with claimed NVIDIA GPUs")
	// nvidiaDeviceClaims maps "pool/device" to the claims that hold it, so that a shared GPU is charged once.
	nvidiaDeviceClaims = NewIndex[types.NamespacedName]("NVIDIA device claims")
	// nvidiaUnitCosts maps each node on which both publish to the millionths of a GPU that one nvidia.com/gpu is.
	nvidiaUnitCosts = NewIndex[int64]("NVIDIA unit costs")
	// nvidiaPluginUnits maps a node to the amount of nvidia.com/gpu that each of its pods has from the device plug-in.
	nvidiaPluginUnits = NewIndex[int64]("NVIDIA plug-in units")
	// nvidiaReplicaNodes has each node with a pod whose status shows a replica of a GPU.
	nvidiaReplicaNodes = NewIndex[struct{}]("nodes with NVIDIA replicas")
	// nvidiaUnitCounts maps the UID of a node without the label of replicas to its capacity of nvidia.com/gpu, in decimal.
	nvidiaUnitCounts = newRetainedTextIndex("NVIDIA unit counts")
)

// nvidiaWholeGPU matches "pool/device" of a whole GPU as the driver names it. The pool is named after its node.
var nvidiaWholeGPU = regexp.MustCompile(`^(.+)/gpu-\d+$`)

func init() {
	register(Adapter{Name: "GPUs of both NVIDIA's device plug-in and its DRA driver", PartialRules: []api.Rule{api.RuleCounterOvercommit}, Handlers: []Handler{
		OnObject(commit.ResourceSlices, publishNVIDIADevices),
		OnObject(commit.ResourceClaims, publishNVIDIAClaim),
		OnObject(commit.Nodes, adaptNVIDIANode),
		OnObject(commit.Pods, chargeNVIDIAPod),
		OnIndexKey(nvidiaDeviceClaims, chargeNVIDIADevice),
	}})
}

func publishNVIDIADevices(c *Context, slice *resourcev1.ResourceSlice) {
	if slice.Spec.Driver != nvidiaDriver || slice.Spec.NodeName == nil {
		return
	}
	nvidiaPools.Publish(c, *slice.Spec.NodeName, slice.Spec.Pool)
	for index := range slice.Spec.Devices {
		device, node := &slice.Spec.Devices[index], ""
		if getStringAttribute(nvidiaDriver, device, "type") == "gpu" {
			node = *slice.Spec.NodeName
			nvidiaDriverGPUs.Publish(c, node, cmp.Or(getStringAttribute(nvidiaDriver, device, "uuid"), device.Name))
		}
		nvidiaDeviceNodes.Publish(c, FormatKey(slice.Spec.Pool.Name, device.Name), node)
	}
}

func publishNVIDIAClaim(c *Context, claim *resourcev1.ResourceClaim) {
	if claim.Status.Allocation == nil {
		return
	}
	for _, result := range claim.Status.Allocation.Devices.Results {
		if result.Driver == nvidiaDriver && !ptr.Deref(result.AdminAccess, false) {
			nvidiaDeviceClaims.Publish(c, FormatKey(result.Pool, result.Device), types.NamespacedName{Namespace: claim.Namespace, Name: claim.Name})
		}
	}
}

func adaptNVIDIANode(c *Context, node *corev1.Node) {
	// While the kubelet restarts, the capacity is 0 and the slices are gone, but the allocations stand.
	capacity, isListed := node.Status.Capacity[nvidiaResource]
	unitCount := quantity.ConvertToUnit(capacity, action.UnitCount)
	replicaCount, _ := strconv.ParseInt(node.Labels["nvidia.com/gpu.replicas"], 10, 16)
	var isMigrating bool
	if c.Options.FeatureVersion.Has(feature.DevicePluginMigration) {
		isMigrating = unitCount == 0 && nvidiaPluginUnits.Has(c, node.Name)
		if replicaCount == 0 && (unitCount > 0 || isMigrating) {
			unitCount = recallUnitCount(c, node, unitCount)
		}
	}
	if !isListed && !isMigrating || !nvidiaDriverGPUs.Has(c, node.Name) && !nvidiaClaimedNodes.Has(c, node.Name) {
		return
	}
	// An unparsable label counts as 0. Without any label, the two are taken to publish the same GPUs.
	labelledCount, _ := strconv.ParseInt(node.Labels[nvidiaCountLabel], 10, 16)
	driverCount := int64(sets.New(nvidiaDriverGPUs.List(c, node.Name)...).Len())
	if c.Options.FeatureVersion.Has(feature.DevicePluginMigration) && labelledCount == 0 && !hasAllNVIDIASlices(c, node.Name) {
		c.AddObjectGap("counter-overcommit does not add the GPUs of NVIDIA's device plug-in to those of DRA on a node without the label " + nvidiaCountLabel + " whose driver's slices are missing")
		return
	}
	gpuCount := max(labelledCount, driverCount)
	if gpuCount == 0 {
		return
	}
	// With time-slicing, nvidia.com/gpu counts replicas. Without a capacity, only the label says how many.
	if unitCount == 0 && replicaCount == 0 && (!isMigrating || !mayHoldWholeGPUs(c, node.Name, gpuCount)) {
		return
	}
	unitCost := millionthsPerGPU / max(1, replicaCount)
	if unitCount > 0 {
		unitCost = min(unitCost, gpuCount*millionthsPerGPU/unitCount)
	}
	nvidiaUnitCosts.Publish(c, node.Name, unitCost)
	c.Emit(&action.PutCounter{
		Family: action.FamilyDevice, Name: formatNVIDIACounter(node.Name), UID: string(node.UID),
		Limits: action.Amounts{{Name: string(nvidiaResource), Value: gpuCount * millionthsPerGPU}},
		Units:  action.Units{{Key: string(nvidiaResource), Value: action.UnitMicro}},
	})
}

// hasAllNVIDIASlices reports whether node has slices, and as many of each pool as any of them states. The driver writes them
// one at a time, and the kubelet deletes them when it restarts.
func hasAllNVIDIASlices(c *Context, node string) bool {
	storedCounts, expectedCounts := map[string]int64{}, map[string]int64{}
	for _, pool := range nvidiaPools.List(c, node) {
		storedCounts[pool.Name]++
		expectedCounts[pool.Name] = max(expectedCounts[pool.Name], pool.ResourceSliceCount)
	}
	for name, expectedCount := range expectedCounts {
		if storedCounts[name] < expectedCount {
			return false
		}
	}
	return len(storedCounts) > 0
}

// recallUnitCount returns unitCount, or if that is 0, the last capacity of node that was not, or else 0.
func recallUnitCount(c *Context, node *corev1.Node, unitCount int64) int64 {
	if unitCount > 0 {
		nvidiaUnitCounts.Publish(c, string(node.UID), strconv.FormatInt(unitCount, 10))
		return unitCount
	}
	retained, _ := nvidiaUnitCounts.Get(c, string(node.UID))
	unitCount, _ = strconv.ParseInt(retained, 10, 64)
	return unitCount
}

// mayHoldWholeGPUs reports whether the units of an absent device plug-in, whose capacity was never seen, fit gpuCount as
// whole GPUs. Otherwise they are replicas of an unknown size, which is a gap.
func mayHoldWholeGPUs(c *Context, node string, gpuCount int64) bool {
	var heldCount int64
	for _, unitCount := range nvidiaPluginUnits.List(c, node) {
		heldCount += unitCount
	}
	areReplicas := heldCount > gpuCount || nvidiaReplicaNodes.Has(c, node)
	if areReplicas {
		c.AddObjectGap("counter-overcommit does not add time-sliced GPUs of an absent device plug-in to those of DRA without the label nvidia.com/gpu.replicas")
	}
	return !areReplicas
}

// holdsReplica reports whether the kubelet lists a GPU of pod as "UUID::N".
func holdsReplica(pod *corev1.Pod) bool {
	for _, status := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
		for _, allocated := range status.AllocatedResourcesStatus {
			if allocated.Name == nvidiaResource && len(allocated.Resources) > 0 && strings.Contains(string(allocated.Resources[0].ResourceID), "::") {
				return true
			}
		}
	}
	return false
}

func chargeNVIDIAPod(c *Context, pod *corev1.Pod) {
	if !isCharged(pod) || !mayRequest(pod, nvidiaResource) {
		return
	}
	unitCount := min(math.MaxInt32, quantity.ConvertToUnit(computePodRequests(pod)[nvidiaResource], action.UnitCount))
	if unitCount == 0 || isServedByClaim(c, pod, nvidiaResource) {
		return
	}
	nvidiaPluginUnits.Publish(c, pod.Spec.NodeName, unitCount)
	if c.Options.FeatureVersion.Has(feature.ReplicaDeviceIDs) && holdsReplica(pod) {
		nvidiaReplicaNodes.Publish(c, pod.Spec.NodeName, struct{}{})
	}
	if unitCost, found := nvidiaUnitCosts.Get(c, pod.Spec.NodeName); found {
		holder := newPodHolder(pod, "nvidia")
		holder.Charges = newNVIDIACharges(pod.Spec.NodeName, unitCount*unitCost)
		c.Emit(holder)
	}
}

func chargeNVIDIADevice(c *Context, device string, claims []types.NamespacedName) {
	node, isListed := nvidiaDeviceNodes.Get(c, device)
	// A GPU stays held when a republish drops or renames it.
	if match := nvidiaWholeGPU.FindStringSubmatch(device); !isListed && match != nil {
		node = match[1]
	}
	if node == "" {
		return
	}
	nvidiaClaimedNodes.Publish(c, node, struct{}{})
	if nvidiaUnitCosts.Has(c, node) {
		c.Emit(&action.PutCharges{
			Holder:    ShortenName("nvidia/" + device + "/" + claims[0].String()),
			Namespace: claims[0].Namespace, Name: "claim " + claims[0].Name,
			Charges: newNVIDIACharges(node, millionthsPerGPU),
		})
	}
}

func newNVIDIACharges(node string, millionths int64) []action.Charge {
	return []action.Charge{{Family: action.FamilyDevice, Counter: formatNVIDIACounter(node), Amounts: action.Amounts{{Name: string(nvidiaResource), Value: millionths}}}}
}

func formatNVIDIACounter(node string) string { return "nvidia/" + node }
