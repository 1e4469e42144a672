package simulator

import "github.com/to-harbor/plimsoll/action"

// The types of this file are the objects of a cluster. A field named after a controller is that controller's
// private view of the object.

type node struct {
	name     string
	index    objectIndex
	group    *nodeGroup
	capacity resources
	// runningPods lists the bound pods that are not terminating.
	runningPods []*pod
	isChanging  bool
	scheduler   nodeView
}

// nodeGroup is a set of interchangeable nodes. A non-nil tenant means that they are dedicated.
type nodeGroup struct {
	tenant    *tenant
	scheduler placementQueue[*node]
}

type pool struct {
	name   string
	index  objectIndex
	layout *layout
	// node is nil for a cluster-wide pool.
	node  *node
	class *workloadClass
	// holdCounts is the number of allocated claims of each device.
	holdCounts []int32
	isChanging bool
	allocator  poolView
}

// workloadClass is a population of podCount pods that need the same kind of node and device.
type workloadClass struct {
	nodes     *nodeGroup
	device    deviceKind
	podCount  int
	allocator placementQueue[*pool]
}

type tenant struct {
	name       string
	namespaces []*namespace
	quota      resources
	quotaIndex objectIndex
	admission  quotaView
}

type namespace struct {
	name   string
	index  objectIndex
	tenant *tenant
	// policies starts with the policy that selects all pods.
	policies []policy
}

type policy struct {
	name  string
	index objectIndex
}

type pod struct {
	class     *workloadClass
	namespace *namespace
	template  *podTemplate
	claim     *claim
	node      *node
	binding   *action.Bind
	index     objectIndex
	// isConfirmed reports that the scheduler has observed the binding.
	isConfirmed bool
	isResized   bool
	// isRemoved reports that the workload controller has observed the end of the pod.
	isRemoved bool
}

// getRequests returns what the pod is granted now.
func (p *pod) getRequests() resources {
	requests := p.template.requests
	if p.isResized {
		requests.compute /= 2
	}
	return requests
}

type claim struct {
	uid       string
	index     objectIndex
	request   deviceRequest
	pool      *pool
	device    int
	allocator claimView
}
