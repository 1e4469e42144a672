package adapters

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// Every claim outlives its pods for a moment. The agent has no clock, so it states that, and the ledger times it.

// claimConsumers has the UID of each unfinished pod that can use a claim.
var claimConsumers = NewIndex[struct{}]("claim consumers")

func init() {
	register(Adapter{Name: "stranded allocations", Gate: feature.StrandedAllocations, Handlers: []Handler{
		OnObject(commit.Pods, func(c *Context, pod *corev1.Pod) {
			if !isFinished(pod) && mayUseClaim(pod) {
				claimConsumers.Publish(c, string(pod.UID), struct{}{})
			}
		}),
		OnObject(commit.ResourceClaims, adaptStrandedClaim),
	}})
}

func mayUseClaim(pod *corev1.Pod) bool {
	for _, containers := range [][]corev1.Container{pod.Spec.InitContainers, pod.Spec.Containers} {
		for index := range containers {
			for name := range containers[index].Resources.Requests {
				if isExtendedResource(name) {
					return true
				}
			}
		}
	}
	return len(pod.Spec.ResourceClaims) > 0
}

// hasOutlivedPods reports whether claim was allocated for pods, and all of them have finished or are removed.
func hasOutlivedPods(c *Context, claim *resourcev1.ResourceClaim) bool {
	var pods []types.UID
	for _, consumer := range claim.Status.ReservedFor {
		if consumer.APIGroup != "" || consumer.Resource != "pods" {
			return false
		}
		pods = append(pods, consumer.UID)
	}
	if owner := metav1.GetControllerOfNoCopy(claim); owner != nil && owner.Kind == "Pod" {
		pods = append(pods, owner.UID)
	}
	// The scheduler adds this finalizer, and allocates only together with a reservation.
	wasReserved := len(pods) > 0 || slices.Contains(claim.Finalizers, resourcev1.Finalizer)
	return wasReserved && !slices.ContainsFunc(pods, func(uid types.UID) bool { return claimConsumers.Has(c, string(uid)) })
}

func adaptStrandedClaim(c *Context, claim *resourcev1.ResourceClaim) {
	if claim.Status.Allocation == nil || !hasOutlivedPods(c, claim) {
		return
	}
	if amount := formatAllocatedAmount(claim.Status.Allocation.Devices.Results); amount != "" {
		holder := newObjectHolder(claim, "claim", "stranded")
		holder.Name = ShortenName(amount)
		holder.Charges = []action.Charge{{Family: action.FamilyStranded, Counter: ShortenName(c.Subject)}}
		c.Emit(holder)
	}
}

// formatAllocatedAmount returns "2 devices of POOL, 1 share of POOL (memory 20Gi)". Admin access takes nothing.
func formatAllocatedAmount(results []resourcev1.DeviceRequestAllocationResult) string {
	type group struct {
		noun, pool string
		count      int
		capacities corev1.ResourceList
	}
	var groups []group
	for _, result := range results {
		if ptr.Deref(result.AdminAccess, false) {
			continue
		}
		added := group{noun: "device", pool: formatPoolName(result.Driver, result.Pool), capacities: corev1.ResourceList{}}
		if result.ShareID != nil {
			added.noun = "share"
		}
		index := slices.IndexFunc(groups, func(other group) bool { return other.noun == added.noun && other.pool == added.pool })
		if index < 0 {
			index, groups = len(groups), append(groups, added)
		}
		groups[index].count++
		for name, amount := range result.ConsumedCapacity {
			total := groups[index].capacities[corev1.ResourceName(name)]
			total.Add(amount)
			groups[index].capacities[corev1.ResourceName(name)] = total
		}
	}
	var texts []string
	for _, each := range groups {
		if each.count > 1 {
			each.noun += "s"
		}
		text := fmt.Sprintf("%d %s of %s", each.count, each.noun, each.pool)
		for _, name := range slices.Sorted(maps.Keys(each.capacities)) {
			text += fmt.Sprintf(" (%s %s)", name, new(each.capacities[name]))
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ", ")
}
