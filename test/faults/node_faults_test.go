//go:build faults

package faults_test

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/faults/history"
	"github.com/to-harbor/plimsoll/test/faults/inject"
)

const faultDuration = 4 * time.Second

// nodeFault is a fault that hits a minority of the nodes.
type nodeFault struct {
	name string
	// maxDelay, if set, bounds every alert when the fault hits one node. The promised p99 always applies.
	maxDelay time.Duration
	// injectAndRepair returns when the fault has ended and nodes are running.
	injectAndRepair func(r *run, nodes []*localcell.Node)
}

func (r *run) injectFault(fault nodeFault, target string, nodes ...*localcell.Node) {
	limit := history.LatencyLimit{Name: fmt.Sprintf("%s, %s %s", fault.name, target, nodes[0].Name), P99: promisedP99}
	if len(nodes) == 1 {
		limit.Max = fault.maxDelay
	}
	r.expectLatency(limit, len(nodes), func() {
		fault.injectAndRepair(r, nodes)
		r.waitUntilHealthy()
		r.waitUntilRepaired(nodes...)
	})
}

func injectIntoRoles(roles []role, faults []nodeFault) func(*run) {
	return func(r *run) {
		for _, fault := range faults {
			for _, target := range roles {
				r.injectFault(fault, string(target), r.findNode(target))
			}
		}
	}
}

func injectIntoEachRole(faults ...nodeFault) func(*run) {
	return injectIntoRoles([]role{roleFollower, roleSuccessor, roleLeader}, faults)
}

func injectIntoLeaderAndSuccessor(faults ...nodeFault) func(*run) {
	return injectIntoRoles([]role{roleSuccessor, roleLeader}, faults)
}

var killFault = nodeFault{"kill", maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
	r.killNodes(nodes...)
	time.Sleep(faultDuration)
	r.startNodes(nodes...)
}}

var restartFault = nodeFault{"graceful restart", maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
	for _, node := range nodes {
		require.NoError(r, node.Stop(r.newContext(progressTimeout)), "%s did not exit cleanly on SIGTERM", node.Name)
	}
	r.startNodes(nodes...)
}}

// powerLossFault also silences the network, because a machine without power closes no connection.
var powerLossFault = nodeFault{"power loss", maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
	partition := time.AfterFunc(90*time.Millisecond, func() { r.network.partitionNodes(nodes, r.members) })
	defer partition.Stop()
	r.cutPower(nodes...)
	time.Sleep(faultDuration)
	r.network.unblockTraffic(r.members)
	r.startNodes(nodes...)
}}

func newPauseFault(duration time.Duration) nodeFault {
	return nodeFault{fmt.Sprint("pause for ", duration), maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
		r.pauseNodes(func() { time.Sleep(duration) }, nodes...)
	}}
}

var symmetricPartitionFault = nodeFault{"symmetric partition", maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
	r.network.partitionNodes(nodes, r.listOtherMembers(nodes...))
	r.holdPartition(nodes)
}}

var inboundPartitionFault = nodeFault{"inbound partition", maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
	r.network.blockTraffic(r.members, nodes)
	r.holdPartition(nodes)
}}

var outboundPartitionFault = nodeFault{"outbound partition", maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
	r.network.blockTraffic(nodes, r.members)
	r.holdPartition(nodes)
}}

func (r *run) holdPartition(isolated []*localcell.Node) {
	r.expectUnchecked("partition of "+isolated[0].Name, faultDuration, isolated...)
	r.network.unblockTraffic(r.members)
}

// flappingPartitionFault has periods below, within and above the election timeout.
var flappingPartitionFault = nodeFault{"flapping partition", maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
	for _, milliseconds := range []time.Duration{100, 200, 300, 450, 700, 1500, 450, 200} {
		r.network.partitionNodes(nodes, r.members)
		time.Sleep(milliseconds * time.Millisecond)
		r.network.unblockTraffic(r.members)
		time.Sleep(milliseconds * time.Millisecond)
	}
}}

// brokenLinkFault separates nodes from one peer only, so both ends still reach a majority.
var brokenLinkFault = nodeFault{"broken link", maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
	r.network.partitionNodes(nodes, r.listOtherMembers(nodes...)[:1])
	time.Sleep(faultDuration)
	r.network.unblockTraffic(r.members)
}}

var hungDiskFault = newPlatformFault("hung disk", inject.Faults{IsDiskHung: true})

func newSlowDiskFault(syncDelay time.Duration) nodeFault {
	return newPlatformFault(fmt.Sprint("syncs of ", syncDelay), inject.Faults{SyncDelay: syncDelay})
}

func newClockFault(offset time.Duration) nodeFault {
	return newPlatformFault(fmt.Sprint("clock jump by ", offset), inject.Faults{ClockOffset: offset})
}

// fullDiskFault lets a node exit on a failed write, and then restarts it as a supervisor would.
var fullDiskFault = nodeFault{name: "full disk", injectAndRepair: func(r *run, nodes []*localcell.Node) {
	newPlatformFault("", inject.Faults{IsDiskFull: true}).injectAndRepair(r, nodes)
	r.startNodes(nodes...)
}}

func newPlatformFault(name string, faults inject.Faults) nodeFault {
	return nodeFault{name: name, injectAndRepair: func(r *run, nodes []*localcell.Node) {
		r.setFaults(faults, nodes...)
		time.Sleep(faultDuration)
		r.setFaults(inject.Faults{}, nodes...)
	}}
}

func restartEachNode(r *run) {
	limit := history.LatencyLimit{Name: "rolling restart", Max: maxSingleFaultDelay}
	r.expectLatency(limit, 1, func() {
		for _, node := range r.members {
			restartFault.injectAndRepair(r, []*localcell.Node{node})
			require.NoError(r, node.WaitUntilReady(r.newContext(progressTimeout)))
		}
	})
}

func failTwoNodes(r *run) {
	for _, fault := range []nodeFault{killFault, symmetricPartitionFault, powerLossFault, emptyDiskFault} {
		r.injectFault(fault, "leader and successor", r.findNode(roleLeader), r.findNode(roleSuccessor))
	}
}
