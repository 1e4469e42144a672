package simulator

import "github.com/to-harbor/plimsoll/action"

// allocator gives devices to claims. Like Kubernetes' allocator, it records no charges: it computes usage from the
// inventory that is published now, so a republish that drops or discounts a held device resurrects capacity.
type allocator struct {
	*Cluster
	podEvents *watch[podEvent]
	// leaderIndex is the index in allocatorNames of the active replica.
	leaderIndex int
	kubernetes  *kubernetesAllocator
}

// poolView is what the allocator knows about a pool.
type poolView struct {
	inventory inventory
	claims    []*claim
	// holdCounts, by device, and unitUsage sum the claims that are counted.
	holdCounts []int32
	unitUsage  []resources
	isQueued   bool
}

// claimView is what the allocator knows about a claim.
type claimView struct {
	// index is the claim's index in poolView.claims.
	index     int
	isCounted bool
}

type poolEvent struct {
	pool      *pool
	inventory inventory
}

var allocatorNames = []string{"device-allocator-0", "device-allocator-1"}

func startAllocator(c *Cluster) *watch[poolEvent] {
	a := &allocator{Cluster: c}
	if c.config.Allocator == AllocatorKubernetes {
		a.kubernetes = newKubernetesAllocator()
	}
	a.podEvents = c.watchPods(allocatorLag, a.observeClaim, claimCreated, claimAllocated, claimReleased)
	c.runAtRate(c.config.Bugs[BugFailover], a.failOver)
	return newWatch(c, allocatorLag, a.observeInventory)
}

func (a *allocator) observeInventory(event poolEvent) {
	view := &event.pool.allocator
	setAllCounted(view.claims, false)
	view.inventory = event.inventory
	setAllCounted(view.claims, true)
	a.offerPool(event.pool)
}

func (a *allocator) observeClaim(event podEvent) {
	switch event.kind {
	case claimCreated:
		placement := &event.pod.class.allocator
		placement.pendingPods.push(event.pod)
		placement.placePods(a.Cluster, a.tryAllocate)
	case claimAllocated:
		event.pod.claim.setCounted(true)
	default:
		a.removeClaim(event.pod.claim)
	}
}

func (a *allocator) removeClaim(released *claim) {
	view := &released.pool.allocator
	released.setCounted(false)
	view.claims[len(view.claims)-1].allocator.index = released.allocator.index
	view.claims = removeUnordered(view.claims, released.allocator.index)
	if released.pool.layout.kind == sharedGPU && a.triggerBug(BugForgottenShares) {
		for _, other := range view.claims {
			if other.device == released.device {
				other.setCounted(false)
			}
		}
		a.timer.send(func() { setAllCounted(view.claims, true) })
	}
	a.offerPool(released.pool)
}

// failOver activates the standby replica, which counts an allocation only once its watch delivers it.
func (a *allocator) failOver() {
	a.leaderIndex = 1 - a.leaderIndex
	for _, pending := range a.podEvents.pending.listItems() {
		if subject := pending.event.pod; pending.event.kind == claimAllocated {
			subject.claim.setCounted(false)
			subject.class.allocator.addCandidate(subject.claim.pool)
		}
	}
}

func (a *allocator) offerPool(target *pool) {
	target.class.allocator.addCandidate(target)
	target.class.allocator.placePods(a.Cluster, a.tryAllocate)
}

func (a *allocator) tryAllocate(subject *pod, target *pool) bool {
	allocated, findDevice := subject.claim, findFirstFit
	if a.kubernetes != nil && target.layout.kind == partitionedGPU {
		findDevice = a.kubernetes.findDevice
	}
	device, isFound := findDevice(target, allocated.request)
	if !isFound && target.layout.kind.isShareable() && a.triggerReleaseError() {
		device = a.random.IntN(len(target.layout.devices))
		isFound = target.allocator.inventory.isSelectable(device)
	}
	if !isFound {
		return false
	}
	allocated.uid, allocated.pool, allocated.device = a.random.generateUID(), target, device
	allocated.allocator.index = len(target.allocator.claims)
	target.allocator.claims = append(target.allocator.claims, allocated)
	allocated.setCounted(true)
	target.holdCounts[device]++

	entry := action.Entry{Pool: target.name, Device: target.layout.body.Devices[device].Name}
	if kind := target.layout.kind; kind.isShareable() {
		entry.Amounts = kind.toAmounts("", allocated.request.share)
	}
	a.store.putObject(&allocated.index, writer{allocatorNames[a.leaderIndex], subject.namespace.tenant.name}, &action.Allocate{
		Claim: allocated.uid, Namespace: subject.namespace.name, Name: a.random.generateName(subject.template.namePrefix),
		Devices: []action.Entry{entry},
	})
	a.publishEvent(claimAllocated, subject)
	return true
}

// findFirstFit returns the first device of target that satisfies request in the allocator's view.
func findFirstFit(target *pool, request deviceRequest) (device int, isFound bool) {
	view, l := &target.allocator, target.layout
	capacity, isShareable := view.inventory.getUnitCapacity(l), l.kind.isShareable()
	for index := range l.devices {
		info := &l.devices[index]
		if info.profile != request.profile || view.holdCounts[index] > 0 && !isShareable || !view.inventory.isSelectable(index) {
			continue
		}
		if view.unitUsage[info.unit].add(view.inventory.getCost(l, index)).add(request.share).fitsIn(capacity) {
			return index, true
		}
	}
	return 0, false
}

// setCounted adds the claim to the allocator's view of its pool, or removes it, at the cost that is published now.
func (c *claim) setCounted(isCounted bool) {
	if c.allocator.isCounted == isCounted {
		return
	}
	c.allocator.isCounted = isCounted
	view := &c.pool.allocator
	cost := view.inventory.getCost(c.pool.layout, c.device).add(c.request.share)
	usage := &view.unitUsage[c.pool.layout.devices[c.device].unit]
	if isCounted {
		view.holdCounts[c.device]++
		*usage = usage.add(cost)
	} else {
		view.holdCounts[c.device]--
		*usage = usage.subtract(cost)
	}
}

func setAllCounted(claims []*claim, isCounted bool) {
	for _, each := range claims {
		each.setCounted(isCounted)
	}
}
