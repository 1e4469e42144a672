package simulator

import "github.com/to-harbor/plimsoll/action"

// startClaimController releases each claim once its pod is gone.
func startClaimController(c *Cluster) {
	c.watchPods(claimControllerLag, func(event podEvent) {
		held := event.pod.claim
		if held == nil || held.index == 0 {
			return
		}
		isPodGone := event.kind == podUnbound || event.kind == podRejected
		if !isPodGone && !c.triggerBug(BugEarlyRelease) && (event.kind != podTerminating || !c.triggerReleaseError()) {
			return
		}
		held.pool.holdCounts[held.device]--
		author := writer{"resource-claim-controller", event.pod.namespace.tenant.name}
		c.store.deleteObject(&held.index, author, &action.Release{Claim: held.uid})
		c.publishEvent(claimReleased, event.pod)
	}, claimAllocated, podTerminating, podUnbound, podRejected)
}
