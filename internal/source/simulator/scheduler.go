package simulator

import "github.com/to-harbor/plimsoll/action"

// scheduler binds pods to nodes. It counts its own bindings at once and others' removals late, which is safe.
type scheduler struct {
	*Cluster
	// previousClaimUID is the claim that the scheduler resolved last.
	previousClaimUID string
	// favoredNode is the node that a faulty Release scores highest, or nil.
	favoredNode *node
}

// nodeView is what the scheduler knows about a node.
type nodeView struct {
	capacity resources
	// confirmedUsage comes from the watch. assumedUsage is from bindings that the watch has not yet delivered.
	confirmedUsage, assumedUsage resources
	isQueued                     bool
}

// nodeEvent announces the schedulable capacity of a node, which is zero while it is cordoned.
type nodeEvent struct {
	node     *node
	capacity resources
}

const (
	resizeRate          = 0.005
	releaseOvercommit   = 3
	maxFavoredNodePicks = 16
)

func startScheduler(c *Cluster) *watch[nodeEvent] {
	s := &scheduler{Cluster: c}
	nodeEvents := newWatch(c, 1, s.observeNode)
	c.watchPods(schedulerLag, s.observePod, podCreated, claimAllocated, podBound, podUnbound)
	c.runAtRate(resizeRate, s.resizePod)
	return nodeEvents
}

func (s *scheduler) observeNode(event nodeEvent) {
	event.node.scheduler.capacity = event.capacity
	s.offerNode(event.node)
}

func (s *scheduler) observePod(event podEvent) {
	switch subject := event.pod; {
	case event.kind == podBound:
		view := &subject.node.scheduler
		view.assumedUsage = view.assumedUsage.subtract(subject.getRequests())
		view.confirmedUsage = view.confirmedUsage.add(subject.getRequests())
		subject.isConfirmed = true
	case event.kind == podUnbound:
		view := &subject.node.scheduler
		view.confirmedUsage = view.confirmedUsage.subtract(subject.getRequests())
		s.offerNode(subject.node)
	case subject.claim == nil || subject.claim.pool.node == nil:
		if subject.class.nodes.tenant == nil && s.triggerReleaseError() && s.tryBindToFavoredNode(subject) {
			return
		}
		placement := &subject.class.nodes.scheduler
		placement.pendingPods.push(subject)
		placement.placePods(s.Cluster, s.tryBind)
	case !s.tryBind(subject, subject.claim.pool.node):
		s.publishEvent(podRejected, subject)
	}
}

func (s *scheduler) offerNode(target *node) {
	placement := &target.group.scheduler
	if target.group.tenant != nil && target.scheduler.confirmedUsage.pods > 0 && s.triggerBug(BugIgnoredDedication) {
		placement = &s.topology.classes[noDevice].nodes.scheduler
	}
	placement.addCandidate(target)
	placement.placePods(s.Cluster, s.tryBind)
}

func (s *scheduler) tryBind(subject *pod, target *node) bool {
	view, requests := &target.scheduler, subject.getRequests()
	usage := view.confirmedUsage.add(requests)
	if !usage.fitsIn(view.capacity) || !usage.add(view.assumedUsage).fitsIn(view.capacity) && !s.triggerBug(BugStaleCache) {
		return false
	}
	s.bindPod(subject, target)
	return true
}

// tryBindToFavoredNode ignores the node's capacity. It favors another node once this one has releaseOvercommit times its capacity.
func (s *scheduler) tryBindToFavoredNode(subject *pod) bool {
	for range maxFavoredNodePicks {
		if target := s.favoredNode; target != nil && target.group == subject.class.nodes {
			view := &target.scheduler
			if view.confirmedUsage.add(view.assumedUsage).add(subject.getRequests()).fitsIn(view.capacity.scale(releaseOvercommit)) {
				s.bindPod(subject, target)
				return true
			}
		}
		s.favoredNode = pickItem(s.random, s.topology.nodes)
	}
	return false
}

func (s *scheduler) bindPod(subject *pod, target *node) {
	target.scheduler.assumedUsage = target.scheduler.assumedUsage.add(subject.getRequests())
	subject.node = target
	subject.binding = &action.Bind{
		Pod: s.random.generateUID(), Namespace: subject.namespace.name, Name: s.random.generateName(subject.template.namePrefix),
		Node: target.name, Requests: subject.template.amounts, Claims: s.resolveClaims(subject),
	}
	s.store.putObject(&subject.index, writer{"kube-scheduler", subject.namespace.tenant.name}, subject.binding)
	s.startPod(subject)
}

func (s *scheduler) resolveClaims(subject *pod) []string {
	if subject.claim == nil {
		return nil
	}
	if s.previousClaimUID == "" || !s.triggerBug(BugClaimNameCollision) {
		s.previousClaimUID = subject.claim.uid
	}
	return []string{s.previousClaimUID}
}

// resizePod lowers the CPU request of a running pod in place.
func (s *scheduler) resizePod() {
	host := s.pickNode()
	if len(host.runningPods) == 0 {
		return
	}
	subject := pickItem(s.random, host.runningPods)
	if !subject.isConfirmed || subject.isResized {
		return
	}
	subject.isResized = true
	host.scheduler.confirmedUsage = host.scheduler.confirmedUsage.subtract(subject.template.requests).add(subject.getRequests())
	resized := *subject.binding
	resized.Requests = subject.getRequests().toNodeAmounts()
	s.store.putObject(&subject.index, writer{"vertical-autoscaler", subject.namespace.tenant.name}, &resized)
}
