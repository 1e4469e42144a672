package notify

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// departureTimeout lets each request in flight end, and its reply commit.
const departureTimeout = requestTimeout + time.Second

// PrepareRemoval assigns the endpoints of the member name to another, and calls done once name has committed the replies to its
// requests, which it cannot do after its removal. It gives up after departureTimeout, or without quorum. It runs on any node.
func (n *Notifier) PrepareRemoval(name string, done func()) {
	deadline := n.Clock.Elapsed() + departureTimeout
	var poll func()
	poll = func() {
		health := n.Cell.GetHealth()
		isRunning := slices.ContainsFunc(health.Members, func(member api.Member) bool { return member.Name == name && isEligible(member) })
		successor := n.selectSuccessor(name)
		if !isRunning || successor == "" || !n.hasQuorum() || n.Clock.Elapsed() >= deadline || !feature.Version(health.FeatureVersion).Has(feature.DeliveryFailover) {
			done()
			return
		}
		if key, found := n.findEndpointOf(name, health); found {
			report := incident.AssignmentReport{Endpoint: key, Node: n.NodeName, Successor: successor}
			n.propose(report.NewCommand(), func(error) { n.Loop.PostAfter(pollInterval, poll) })
		} else if n.Tracker.HasClaims(name) {
			n.Loop.PostAfter(pollInterval, poll)
		} else {
			done()
		}
	}
	poll()
}

// findEndpointOf returns the assignment key of an endpoint to which the member name delivers.
func (n *Notifier) findEndpointOf(name string, health *api.Health) (key string, found bool) {
	for _, endpoint := range n.Cell.Config().ListEndpoints() {
		key, deliverer := incident.FormatAssignmentKey(&endpoint), health.ControlLeader
		if assignment := n.Tracker.GetAssignment(key); assignment.Node != "" && n.isLeaseLive(assignment.Node, assignment.At) {
			deliverer = assignment.Node
		}
		if deliverer == name {
			return key, true
		}
	}
	return "", false
}
