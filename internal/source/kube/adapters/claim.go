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

// absentClaims maps "pod UID/claim name" to the ID that the pod lists while that claim does not exist. The name is empty for
// the claims of its templates.
var absentClaims = newRetainedTextIndex("absent claims")

// startedClaims maps "pod UID/claim name" to the ID of the claim that had this name when the pod's first container started.
var startedClaims = newRetainedTextIndex("claims of started pods")

type claimState struct {
	uid                 string
	exists, isAllocated bool
	creationSeconds     int64
}

func init() {
	register(Adapter{Name: "device claims", Rules: deviceRules, Handlers: []Handler{OnObject(commit.ResourceClaims, adaptClaim)}})
}

func adaptClaim(c *Context, claim *resourcev1.ResourceClaim) {
	claimStates.Publish(c, FormatKey(claim.Namespace, claim.Name), claimState{string(claim.UID), true, claim.Status.Allocation != nil, claim.CreationTimestamp.Unix()})
	publishClaimUsers(c, claim)
	if claim.Status.Allocation == nil || !areDevicesReadable(c) {
		return
	}
	allocation := &action.Allocate{Claim: string(claim.UID), Namespace: claim.Namespace, Name: claim.Name}
	for _, result := range claim.Status.Allocation.Devices.Results {
		isAdmin := ptr.Deref(result.AdminAccess, false)
		var amounts action.Amounts
		if len(result.ConsumedCapacity) > 0 {
			publishOversizedShare(c, &result)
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
	names, lacksGeneratedClaim := listClaimNames(c, pod)
	if !c.State.IsReadable(commit.ResourceClaims) {
		retainClaimIDs(c, pod, names)
		return nil
	}
	for _, name := range names {
		if claim := resolveClaim(c, pod, name); claim.isAllocated {
			claims = append(claims, claim.uid)
			// This ID is never live either.
			if isAllocatedElsewhere(c, pod, claim.uid) {
				claims = append(claims, ShortenName(FormatKey(pod.Namespace, name)+" on node "+pod.Spec.NodeName))
			}
		} else if !isWaitingForClaims(pod) {
			claims = append(claims, identifyUnallocatedClaim(c, pod, name, claim))
		}
	}
	if !isAdmitted(pod) && lacksGeneratedClaim {
		id := FormatKey(pod.Namespace, pod.Name+"-*")
		absentClaims.Publish(c, FormatKey(string(pod.UID), ""), id)
		claims = append(claims, id)
	}
	// This comes last, because a retained value lasts only while it is read.
	if !areDevicesReadable(c) {
		return nil
	}
	slices.Sort(claims)
	return slices.Compact(claims)
}

// retainClaimIDs reads each retained value that listClaims needs for pod once claims are readable again.
func retainClaimIDs(c *Context, pod *corev1.Pod, names []string) {
	for _, name := range names {
		claimStates.Get(c, FormatKey(pod.Namespace, name))
		startedClaims.Get(c, FormatKey(string(pod.UID), name))
		absentClaims.Get(c, FormatKey(string(pod.UID), name))
	}
	if len(pod.Spec.ResourceClaims) > 0 {
		absentClaims.Get(c, FormatKey(string(pod.UID), ""))
	}
}

// resolveClaim returns the claim that name means to pod. A started pod keeps a deleted claim, even if another takes its name.
func resolveClaim(c *Context, pod *corev1.Pod, name string) claimState {
	claim, _ := claimStates.Get(c, FormatKey(pod.Namespace, name))
	if !isAdmitted(pod) || isWaitingForClaims(pod) {
		return claim
	}
	key := FormatKey(string(pod.UID), name)
	if keepsCharges(c) && claim.uid != "" && !claim.exists {
		// Unless it is published, the value is in the history, and so outlasts a creation that no agent observes.
		first, _ := startedClaims.Get(c, key)
		return claimState{uid: cmp.Or(first, claim.uid)}
	}
	if keepsCharges(c) && isCreatedAfterStart(c, pod, name, claim) {
		if first, _ := startedClaims.Get(c, key); first != claim.uid {
			claim = claimState{}
		}
	}
	id := cmp.Or(claim.uid, FormatKey(pod.Namespace, name))
	if first := keepFirstValue(c, startedClaims, key, id); first != id {
		return claimState{uid: first}
	}
	return claim
}

// isCreatedAfterStart reports whether claim shows by itself that it only has the name of the one that pod started with.
// The kubelet's clock may be wrong, but it starts no pod that a claim is not reserved for.
func isCreatedAfterStart(c *Context, pod *corev1.Pod, name string, claim claimState) bool {
	startedEarlier := func(status corev1.ContainerStatus) bool {
		running := status.State.Running
		return running != nil && !running.StartedAt.IsZero() && running.StartedAt.Unix() < claim.creationSeconds
	}
	return claim.exists && claim.creationSeconds > pod.CreationTimestamp.Unix() &&
		(slices.ContainsFunc(pod.Status.ContainerStatuses, startedEarlier) || slices.ContainsFunc(pod.Status.InitContainerStatuses, startedEarlier)) &&
		!slices.ContainsFunc(podClaims.List(c, FormatKey(pod.Namespace, string(pod.UID))), func(own podClaim) bool { return own.name == name })
}

// identifyUnallocatedClaim returns the ID under which pod lists the claim name. A claim that is created after the binding
// keeps the ID of the absent one until it is allocated, because a new ID would break unallocated-claim again.
func identifyUnallocatedClaim(c *Context, pod *corev1.Pod, name string, claim claimState) string {
	key := FormatKey(string(pod.UID), name)
	if !claim.exists {
		id := cmp.Or(claim.uid, FormatKey(pod.Namespace, name))
		absentClaims.Publish(c, key, id)
		return id
	}
	if slices.ContainsFunc(podClaims.List(c, FormatKey(pod.Namespace, string(pod.UID))), func(generated podClaim) bool { return generated.name == name }) {
		if id, found := absentClaims.Get(c, FormatKey(string(pod.UID), "")); found {
			return id
		}
	}
	id, _ := absentClaims.Get(c, key)
	return cmp.Or(id, claim.uid)
}

// isWaitingForClaims reports whether the kubelet has admitted pod and has started nothing of it. It admits a pod that
// bypassed the scheduler before its claims are allocated, and then waits for them.
func isWaitingForClaims(pod *corev1.Pod) bool {
	hasStarted := func(status corev1.ContainerStatus) bool {
		return status.State.Running != nil || status.State.Terminated != nil || status.LastTerminationState.Terminated != nil
	}
	return isAdmitted(pod) && pod.Status.Phase != corev1.PodRunning &&
		!slices.ContainsFunc(pod.Status.InitContainerStatuses, hasStarted) && !slices.ContainsFunc(pod.Status.ContainerStatuses, hasStarted)
}
