package ledger

import (
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// newConflictCondition returns device-conflict for a device.
func (s *state) newConflictCondition(poolIndex, deviceIndex uint32) condition {
	held := s.pools.Get(poolIndex).devices.Get(deviceIndex)
	problem := " has " + formatCount(int(held.exclusiveCount), "exclusive hold")
	if shareCount := int(held.holdCount - held.exclusiveCount); shareCount > 0 {
		problem += " and " + formatCount(shareCount, "share")
	}
	return s.newDeviceCondition(api.RuleDeviceConflict, poolIndex, deviceIndex, problem)
}

// newDeviceCondition returns a condition of a held device. Its holders are the oldest holds.
func (s *state) newDeviceCondition(rule api.Rule, poolIndex, deviceIndex uint32, problem string) condition {
	scope := counterScope{deviceCounter, poolIndex, deviceIndex}
	return condition{rule, s.getScopeSubject(scope), func(evidence *api.Evidence) {
		target := s.pools.Get(poolIndex)
		held := target.devices.Get(deviceIndex)
		evidence.Summary, evidence.Node, evidence.HolderCount = s.formatScope(scope)+problem, target.node, int(held.holdCount)
		for slot := range target.iterateEntries(held) {
			if evidence.Holders = append(evidence.Holders, s.describeEntry(poolIndex, slot)); len(evidence.Holders) == maxHolders {
				break
			}
		}
		evidence.Republishes = selectRepublishes(s.iterateRepublishes(scope, ""))
	}}
}

// newPendingCondition returns unknown-device for a pending entry.
func (s *state) newPendingCondition(poolIndex, slot uint32) condition {
	claim := s.describeEntry(poolIndex, slot)
	subject := getObjectSubject(claim)
	subject.Pool, subject.Device = s.pools.Name(poolIndex), claim.Device
	return condition{api.RuleUnknownDevice, subject, func(evidence *api.Evidence) {
		target := s.pools.Get(poolIndex)
		problem := " of the unknown pool " + evidence.Subject.Pool
		if target.isKnown {
			problem = ", which " + evidence.Subject.Pool + " does not list"
		}
		evidence.Summary, evidence.Node = formatObject(claim)+" names "+claim.Device+problem, target.node
	}}
}

// newAdminCondition returns tenant-admin-access for a claim.
func (s *state) newAdminCondition(handle store.Handle) condition {
	claim := s.describeObject(claimKind, handle)
	return condition{api.RuleTenantAdminAccess, getObjectSubject(claim), func(evidence *api.Evidence) {
		evidence.Summary = formatObject(claim) + " of " + formatTenant(claim.Tenant) + " has admin access to a device"
	}}
}

// newListingCondition returns unallocated-claim or foreign-claim for a pod and a claim that it lists.
func (s *state) newListingCondition(rule api.Rule, podHandle, claimHandle store.Handle) condition {
	pod, claim := s.describeObject(podKind, podHandle), s.describeObject(claimKind, claimHandle)
	subject := getObjectSubject(pod)
	subject.Claim = claim.Claim
	return condition{rule, subject, func(evidence *api.Evidence) {
		if rule == api.RuleUnallocatedClaim {
			evidence.Summary = formatObject(pod) + " lists " + formatObject(claim) + ", which is not allocated"
			return
		}
		evidence.Tenants = []string{claim.Tenant}
		evidence.Summary = formatObject(pod) + " of " + formatTenant(pod.Tenant) + " lists " + formatObject(claim) + " of " + formatTenant(claim.Tenant)
	}}
}

// reportReleaseInUse reports the release of a claim that still has its listings. Its holders are the pods.
func (r *router) reportReleaseInUse(handle store.Handle) {
	claim, pods := r.describeObject(claimKind, handle), &r.objects[podKind]
	var firstPods []store.Handle
	podCount := 0
	for next := r.getObject(claimKind, handle).firstListing; next != 0; podCount++ {
		current := &r.listings.Get(next).Header
		next = current.nextOfClaim
		firstPods = insertBounded(firstPods, current.pod, maxHolders, func(a, b store.Handle) int {
			return strings.Compare(pods.Get(a).Key(), pods.Get(b).Key())
		})
	}
	r.report(condition{api.RuleReleaseInUse, getObjectSubject(claim), func(evidence *api.Evidence) {
		evidence.Summary = formatObject(claim) + " released while in use by " + formatCount(podCount, "pod")
		evidence.HolderCount = podCount
		for _, pod := range firstPods {
			evidence.Holders = append(evidence.Holders, r.describeObject(podKind, pod))
		}
	}}, cause{change: "released " + formatObjectName(claim)})
}

// reportDroppedEntry reports that an allocate dropped an entry of a claim that a pod lists.
func (r *reporter) reportDroppedEntry(handle store.Handle, deviceName string) {
	claim := r.describeObject(claimKind, handle)
	r.report(condition{api.RuleReleaseInUse, getObjectSubject(claim), func(evidence *api.Evidence) {
		evidence.Summary = formatObject(claim) + " lost a device while in use by a pod"
	}}, cause{change: "removed " + deviceName + " from " + formatObjectName(claim)})
}
