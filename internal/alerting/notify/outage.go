package notify

import (
	"errors"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// outage is a period in which this node has no quorum, or leads and cannot commit. It cannot be committed, so each node reports its own.
type outage struct {
	// start is zero for an outage that an earlier process may have reported.
	start time.Time
	// waits lists the nodes that refuse to vote until others return.
	waits   []api.Wait
	isEnded bool
	// labels are the configured labels under which an Alertmanager knows it.
	labels map[string]string
}

func (n *Notifier) updateOutage() {
	// A removed member never has quorum again, whatever the state of the cell, and a drained cell checks nothing.
	isRetired := n.Cell.GetHealth().Removed || n.IsDrained != nil && n.IsDrained()
	switch {
	case !n.cannotCommit() && n.hasQuorum() || n.isBehindLeader() || isRetired:
		n.outageStart = time.Time{}
	case n.outageStart.IsZero():
		n.outageStart = n.Cell.GetCellTime().UTC()
		n.outageElapsed = n.Clock.Elapsed()
	}
}

// isBehindLeader reports that this node is only catching up with another. If that one cannot deliver, it reports so itself.
func (n *Notifier) isBehindLeader() bool {
	return n.Cell.HasControlQuorum() && !n.Cell.IsControlLeader() && len(n.Cell.GetHealth().Waits) == 0
}

// listNodesWithoutQuorum returns the members whose outage may go on. The result is not nil.
func (n *Notifier) listNodesWithoutQuorum() []string {
	names := []string{}
	for _, member := range n.Cell.GetHealth().Members {
		if !isEligible(member) {
			names = append(names, member.Name)
		}
	}
	return names
}

// findReportableOutage returns nil unless the node has lacked quorum for long, or waits for a node that only an
// operator can bring back.
func (n *Notifier) findReportableOutage() *outage {
	if n.outageStart.IsZero() || n.isSuppressed() {
		return nil
	}
	waits := slices.DeleteFunc(slices.Clone(n.Cell.GetHealth().Waits), func(wait api.Wait) bool { return wait.Reason == "formation" })
	if len(waits) == 0 && n.Clock.Elapsed()-n.outageElapsed < n.settings.Incidents.GetUncheckedAfter() {
		return nil
	}
	return &outage{start: n.outageStart, waits: waits}
}

// recordOutage returns the record of the outage that the endpoint is to be told of now, or nil. It is recorded even while
// no request can start, so that the endpoint gets it afterwards.
func (s *sender) recordOutage() *reportedOutage {
	current := s.findReportableOutage()
	if current == nil {
		return nil
	}
	record := reportedOutage{Destination: s.formatDestination(), Start: current.start, Labels: s.getLabels(), Waits: current.waits, IsStartPending: true}
	if index := s.findOutageIndex(&record); index >= 0 {
		record.IsStartPending = s.reportedOutages[index].IsStartPending
	} else {
		s.storeOutage(record)
	}
	return &record
}

// findUnendedOutage returns the newest one, so that an end which is always refused holds back no later one.
func (s *sender) findUnendedOutage() (reportedOutage, bool) {
	if len(s.reportedOutages) > 0 {
		destination := s.formatDestination()
		for _, reported := range slices.Backward(s.reportedOutages) {
			if reported.Destination == destination {
				return reported, true
			}
		}
	}
	return reportedOutage{Labels: s.getLabels()}, false
}

// sendOutageStart repeats an accepted start only to an Alertmanager, which can forget it.
func (s *sender) sendOutageStart(record reportedOutage, done func(error)) {
	if !record.IsStartPending && s.endpoint.Webhook != nil {
		done(nil)
		return
	}
	s.protocol.sendOutage(outage{start: record.Start, waits: record.Waits, labels: record.Labels}, func(err error) {
		if err == nil && record.IsStartPending {
			record.IsStartPending = false
			s.storeOutage(record)
		}
		done(err)
	})
}

// sendOutageEnd first sends a start that the endpoint has never accepted, since it would otherwise not page.
func (s *sender) sendOutageEnd(record reportedOutage, done func(error)) {
	sendEnd := func() {
		s.protocol.sendOutage(outage{start: record.Start, isEnded: true, labels: record.Labels}, func(err error) {
			if err == nil {
				s.periodic.hasSentEnd = true
				s.removeOutage(&record)
			}
			done(err)
		})
	}
	if !record.IsStartPending {
		sendEnd()
		return
	}
	s.sendOutageStart(record, func(err error) {
		switch {
		case err == nil && s.endpoint.Alertmanager != nil:
			s.Loop.PostAfter(firingDelay, sendEnd)
		case err == nil, errors.Is(err, errRefused) && !s.isPaused() && s.endpoint.Webhook != nil:
			// A webhook may have acted on the start, and refuse its repeats. One that is down refuses the end too.
			sendEnd()
		default:
			done(err)
		}
	})
}
