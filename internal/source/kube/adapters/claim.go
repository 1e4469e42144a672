package adapters

import (
	"cmp"
	"slices"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// claimStates maps "namespace/name" to the ResourceClaim. A deleted claim keeps its UID for the pods that still name it.
var claimStates = NewRetainedIndex("claim states", func(claim claimState) string { return claim.uid }, func(uid string) claimState { return claimState{uid: uid} })

type claimState struct {
	uid         string
	isAllocated bool
}

func init() {
	register(Adapter{Name: "device claims", Rules: deviceRules, Handlers: []Handler{OnObject(commit.ResourceClaims, adaptClaim)}})
}

func adaptClaim(c *Context, claim *resourcev1.ResourceClaim) {
	claimStates.Publish(c, FormatKey(claim.Namespace, claim.Name), claimState{string(claim.UID), claim.Status.Allocation != nil})
	publishClaimUsers(c, claim)
	if claim.Status.Allocation == nil || !areDevicesReadable(c) {
		return
	}
	allocation := &action.Allocate{Claim: string(claim.UID), Namespace: claim.Namespace, Name: claim.Name}
	for _, result := range claim.Status.Allocation.Devices.Results {
		isAdmin := ptr.Deref(result.AdminAccess, false)
		var amounts action.Amounts
		if len(result.ConsumedCapacity) > 0 {
			units, _ := poolUnits.Get(c, formatPoolName(result.Driver, result.Pool))
			amounts = units.convertCharges(normalizeCapacities(result.Driver, result.ConsumedCapacity, func(amount resource.Quantity) resource.Quantity { return amount }))
		}
		allocation.Devices = append(allocation.Devices, action.Entry{
			Pool:    formatPoolName(result.Driver, result.Pool),
			Device:  result.Device,
			Amounts: amounts,
			Admin:   isAdmin,
			// The scheduler counts such a result as taking the whole device, even one that allows several allocations.
			Exclusive: result.ShareID == nil && !isAdmin,
		})
	}
	c.Contribute(Contribution{Body: allocation, Restate: func(_ Contribution, isOwnCommit bool) action.Body {
		// poolUnits also changes when a slice is deleted, which leaves the units of the ledger's pool as they are.
		if !isOwnCommit {
			return nil
		}
		return allocation
	}})
}

// areDevicesReadable reports whether claims are stated. Without the slices, the ledger would freeze their charges from a stale inventory.
func areDevicesReadable(c *Context) bool {
	return c.State.IsReadable(commit.ResourceClaims) && c.State.IsReadable(commit.ResourceSlices)
}

// listClaims returns the UIDs of the claims whose devices pod can use, sorted. A missing claim is listed as
// "namespace/name", which is never live, so that the bind breaks unallocated-claim.
func listClaims(c *Context, pod *corev1.Pod) (claims []string) {
	if !areDevicesReadable(c) {
		return nil
	}
	for _, name := range listClaimNames(c, pod) {
		key := FormatKey(pod.Namespace, name)
		if claim, _ := claimStates.Get(c, key); claim.isAllocated || !isWaitingForClaims(pod) {
			claims = append(claims, cmp.Or(claim.uid, key))
		}
	}
	slices.Sort(claims)
	return slices.Compact(claims)
}

// isWaitingForClaims reports whether the kubelet has admitted pod and has started nothing of it. It admits a pod that
// bypassed the scheduler before its claims are allocated, and then waits for them.
func isWaitingForClaims(pod *corev1.Pod) bool {
	hasStarted := func(status corev1.ContainerStatus) bool {
		return status.State.Running != nil || status.State.Terminated != nil
	}
	return isAdmitted(pod) && pod.Status.Phase != corev1.PodRunning &&
		!slices.ContainsFunc(pod.Status.InitContainerStatuses, hasStarted) && !slices.ContainsFunc(pod.Status.ContainerStatuses, hasStarted)
}
