package notify

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// refreshInterval is the period of the watchdog, and of everything that Alertmanager could have forgotten.
const refreshInterval = 30 * time.Second

// outage is a period in which this node has no quorum, or leads and cannot commit. It cannot be committed, so each node reports its own.
type outage struct {
	// start is zero for an outage that an earlier process may have reported.
	start time.Time
	// waits lists the nodes that refuse to vote until others return.
	waits   []api.Wait
	isEnded bool
}

// periodicSender holds the state of the requests that have no position: refreshes and reports of outages.
type periodicSender struct {
	isInFlight   bool
	refreshTimer retryTimer
	outageTimer  retryTimer
	// unendedOutage is an outage of which the endpoint may know the start but not the end.
	unendedOutage *outage
}

func (n *Notifier) updateOutage() {
	switch {
	case !n.cannotCommit() && n.hasQuorum() || n.isBehindLeader():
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

// findReportableOutage returns nil unless the node has lacked quorum for long, or waits for a node that only an
// operator can bring back.
func (n *Notifier) findReportableOutage() *outage {
	if n.outageStart.IsZero() {
		return nil
	}
	waits := slices.DeleteFunc(slices.Clone(n.Cell.GetHealth().Waits), func(wait api.Wait) bool { return wait.Reason == "formation" })
	if len(waits) == 0 && n.Clock.Elapsed()-n.outageElapsed < n.settings.Incidents.GetUncheckedAfter() {
		return nil
	}
	return &outage{start: n.outageStart, waits: waits}
}

func (s *sender) sendPeriodicRequests() {
	periodic := &s.periodic
	if !s.isDelivering() {
		periodic.refreshTimer = retryTimer{}
	}
	if periodic.isInFlight || s.isRemoved || s.isDraining || s.isPaused() || s.protocol.isBusy() {
		return
	}
	now := s.Clock.Elapsed()
	// The end of an outage waits only for a retry, not for the next refresh.
	isEndDue := s.outageStart.IsZero() && periodic.unendedOutage != nil && (periodic.outageTimer.delay == 0 || now >= periodic.outageTimer.dueTime)
	switch current := s.findReportableOutage(); {
	case current != nil && now >= periodic.outageTimer.dueTime:
		periodic.unendedOutage = current
		s.protocol.sendOutage(*current, s.beginPeriodicRequest(&periodic.outageTimer, refreshInterval))
	case s.isDelivering() && now >= periodic.refreshTimer.dueTime && s.confirmCommit():
		s.protocol.sendRefresh(s.beginPeriodicRequest(&periodic.refreshTimer, refreshInterval))
	case isEndDue:
		finish := s.beginPeriodicRequest(&periodic.outageTimer, 0)
		s.protocol.sendOutage(outage{start: periodic.unendedOutage.start, isEnded: true}, func(err error) {
			if err == nil {
				periodic.unendedOutage = nil
			}
			finish(err)
		})
	}
}

// beginPeriodicRequest returns the completion of a request that repeats after interval.
func (s *sender) beginPeriodicRequest(timer *retryTimer, interval time.Duration) func(error) {
	s.periodic.isInFlight = true
	return func(err error) {
		s.periodic.isInFlight = false
		timer.schedule(s.Clock.Elapsed(), err != nil, interval)
	}
}
