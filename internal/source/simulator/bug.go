package simulator

// Bug is the name of a controller defect.
type Bug string

// The bugs.
const (
	// BugStaleCache makes the scheduler or quota admission decide on a view that lacks its own recent writes.
	BugStaleCache Bug = "stale-cache"
	// BugFailover replaces the allocator with a standby that has not yet observed the latest allocations.
	BugFailover Bug = "failover"
	// BugDeviceDropped makes a driver republish its inventory without a device that is held.
	BugDeviceDropped Bug = "device-dropped"
	// BugCostLowered makes a driver republish a held partition at a lower cost.
	BugCostLowered Bug = "cost-lowered"
	// BugCapacityDoubled makes a driver count the capacity of each GPU twice.
	BugCapacityDoubled Bug = "capacity-doubled"
	// BugAbruptRestart makes a driver withdraw its devices without waiting until the allocator has observed that.
	BugAbruptRestart Bug = "abrupt-restart"
	// BugForgottenShares makes the allocator treat a device as free when one of its shares is released.
	BugForgottenShares Bug = "forgotten-shares"
	// BugEarlyRelease makes the claim controller release the claim of a pod that is terminating or not yet bound.
	BugEarlyRelease Bug = "early-release"
	// BugClaimNameCollision makes the scheduler resolve a claim through a cache whose key lacks the namespace.
	BugClaimNameCollision Bug = "claim-name-collision"
	// BugIgnoredDedication makes the scheduler treat a dedicated node as a general one.
	BugIgnoredDedication Bug = "ignored-dedication"
	// BugCapacityDip makes a restarting kubelet report half of its node's memory.
	BugCapacityDip Bug = "capacity-dip"
	// BugOperatorCrash stops the tenant operator between creating a namespace and creating its policies.
	BugOperatorCrash Bug = "operator-crash"
	// BugCopiedLabel makes the tenant operator keep the project label of the namespace that it reconciled before.
	BugCopiedLabel Bug = "copied-label"
	// BugWrongTenant makes the tenant operator write to the namespace that it reconciled before.
	BugWrongTenant Bug = "wrong-tenant"
	// BugForgottenCard makes the fractional-GPU scheduler count a card as empty.
	BugForgottenCard Bug = "forgotten-card"
	// BugForgottenBorrowing makes the queue controller drop the usage of a queue.
	BugForgottenBorrowing Bug = "forgotten-borrowing"
	// BugRenamedDevice makes a driver give a held GPU the name of an idle one.
	BugRenamedDevice Bug = "renamed-device"
)

// gpuJobBugs lists the bugs of the controllers that run only if Config.GPUJobRate is above 0.
var gpuJobBugs = []Bug{BugForgottenCard, BugForgottenBorrowing, BugRenamedDevice}

// Bugs lists every bug.
var Bugs = []Bug{
	BugStaleCache, BugFailover, BugDeviceDropped, BugCostLowered, BugCapacityDoubled, BugAbruptRestart,
	BugForgottenShares, BugEarlyRelease, BugClaimNameCollision, BugIgnoredDedication, BugCapacityDip,
	BugOperatorCrash, BugCopiedLabel, BugWrongTenant, BugForgottenCard, BugForgottenBorrowing, BugRenamedDevice,
}

// NewBugRates returns a value for Config.Bugs that triggers every bug at rate.
func NewBugRates(rate float64) map[Bug]float64 {
	rates := make(map[Bug]float64, len(Bugs))
	for _, bug := range Bugs {
		rates[bug] = rate
	}
	return rates
}

// triggerBug reports whether bug occurs now. A controller calls it where the bug can have an effect.
func (c *Cluster) triggerBug(bug Bug) bool {
	process := c.bugs[bug]
	return process != nil && c.isDue(process)
}
