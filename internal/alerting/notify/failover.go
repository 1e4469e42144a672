package notify

import (
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

const (
	// failoverDelay is how long a node's requests must fail before it assigns the endpoint to the next node. It lets
	// a few retries pass over a single error.
	failoverDelay = time.Second
	// maxErrorBytes bounds an error in the control log.
	maxErrorBytes = 256
)

// failover is what one node knows of its ability to deliver to one endpoint.
type failover struct {
	// assignment is the committed one, as of the last call of refreshAssignment.
	assignment incident.Assignment
	// lastError is that of the last reply, and hasReply says that there was one, while this node has been delivering.
	lastError error
	hasReply  bool
	// All requests have failed from failingSince to lastReplyTime, which are monotonic times, if lastError is set.
	failingSince, lastReplyTime time.Duration
	// firstRetryTime is the monotonic time until which resetTimer delays this node's retries. An earlier failure does not
	// count, because nodes that each give the endpoint away before their retries would never send any.
	firstRetryTime time.Duration
	// isCommitting says that a report is in flight, and isFailingOver that this assigns the endpoint to the next node.
	isCommitting, isFailingOver bool
	retryTimer                  retryTimer
}

// recordReply takes the monotonic times at which a request began and ended.
func (f *failover) recordReply(startTime, endTime time.Duration, err error) {
	if f.lastError == nil {
		f.failingSince = max(startTime, f.lastReplyTime)
	}
	f.lastError, f.hasReply, f.lastReplyTime = err, true, endTime
}

// scheduleRetry continues the backoff of the nodes that have failed before this one.
func (p *poster) scheduleRetry(timer *retryTimer) {
	if len(p.failover.assignment.Errors) > 0 {
		timer.delay = maxRetryDelay
	}
	timer.schedule(p.Clock.Elapsed(), true, 0)
}

// resetTimer prepares timer for the next time that this node delivers. A node that has failed already waits then, so
// the nodes take turns at a receiver that is down no faster than one node would retry.
func (p *poster) resetTimer(timer *retryTimer) {
	*timer = retryTimer{}
	if p.failover.assignment.Errors[p.NodeName] != "" {
		p.scheduleRetry(timer)
	}
	p.failover.firstRetryTime = timer.dueTime
}

// isDelivering reports whether this node is to send the endpoint's notifications. That is the assigned node while it
// runs and renews its assignment, and otherwise the control leader.
func (p *poster) isDelivering() bool {
	assignment := &p.failover.assignment
	switch {
	case !p.canDeliver() || p.failover.isFailingOver:
		return false
	case assignment.Node != "" && p.isLeaseLive(assignment.Node, assignment.At):
		return assignment.Node == p.NodeName
	default:
		return p.Cell.IsControlLeader()
	}
}

// isLeaseLive reports whether a claim or an assignment that node has renewed at the cell time renewedAt still holds.
func (n *Notifier) isLeaseLive(node string, renewedAt time.Time) bool {
	return n.Cell.GetCellTime().Sub(renewedAt).Abs() < claimLifetime &&
		slices.ContainsFunc(n.Cell.GetHealth().Members, func(member api.Member) bool { return member.Name == node && isEligible(member) })
}

// isEligible reports whether member can deliver, as far as its reports show.
func isEligible(member api.Member) bool { return member.IsCaughtUp() && !member.CutOff }

// refreshAssignment reads the endpoint's assignment, and proposes the change that this node's replies call for.
// hasUntriedRequests says that further requests are due or in flight, which the endpoint may accept.
func (p *poster) refreshAssignment(hasUntriedRequests bool) {
	key, state := incident.FormatAssignmentKey(&p.endpoint), &p.failover
	state.assignment = p.Tracker.GetAssignment(key)
	if !p.isDelivering() {
		state.lastError, state.hasReply = nil, false
	}
	if state.isCommitting || !p.hasQuorum() || p.Clock.Elapsed() < state.retryTimer.dueTime ||
		!feature.Version(p.Cell.GetHealth().FeatureVersion).Has(feature.DeliveryFailover) {
		return
	}
	report, isDue := p.buildAssignmentReport(hasUntriedRequests)
	if !isDue {
		return
	}
	report.Endpoint, report.Node = key, p.NodeName
	state.isCommitting, state.isFailingOver = true, report.Error != ""
	p.propose(report.NewCommand(), func(err error) {
		state.isCommitting, state.isFailingOver = false, false
		// The interval also spaces the reports on an endpoint that the tracker no longer has.
		state.retryTimer.schedule(p.Clock.Elapsed(), err != nil, minRetryDelay)
		state.assignment = p.Tracker.GetAssignment(key)
		p.scheduleAdvance()
	})
}

func (p *poster) buildAssignmentReport(hasUntriedRequests bool) (report incident.AssignmentReport, isDue bool) {
	state := &p.failover
	isAssigned := state.assignment.Node == p.NodeName
	if isAssigned && !p.isDraining {
		report.Successor = p.NodeName
	}
	var delay time.Duration // After another node has failed, one attempt at each message suffices.
	if len(state.assignment.Errors) == 0 || hasUntriedRequests {
		delay = failoverDelay
	}
	switch {
	case !p.isDelivering():
		// A node that stops returns the endpoint to the leader, which would otherwise wait until it has seen the stop.
		return report, isAssigned && p.isDraining
	case state.lastError != nil && state.lastReplyTime-max(state.failingSince, state.firstRetryTime) >= delay && !p.isPaused():
		message := state.lastError.Error()
		report.Error, report.Successor = strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], ""), p.selectSuccessor(p.NodeName)
		return report, true
	case state.hasReply && state.lastError == nil && len(state.assignment.Errors) > 0:
		report.IsAccepted = true
		return report, true
	default:
		return report, isAssigned && p.Cell.GetCellTime().Sub(state.assignment.At).Abs() > claimRenewalInterval
	}
}

// selectSuccessor returns the caught-up member after name in the cyclic order of names, or "" if there is no other.
func (n *Notifier) selectSuccessor(name string) string {
	var names []string
	for _, member := range n.Cell.GetHealth().Members {
		if isEligible(member) && member.Name != name {
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	index, _ := slices.BinarySearch(names, name)
	return names[index%len(names)]
}
