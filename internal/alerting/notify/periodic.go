package notify

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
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
	// labels are the configured labels under which an Alertmanager knows it.
	labels map[string]string
}

// periodicSender holds the state of the requests that have no position: refreshes and reports of outages.
type periodicSender struct {
	isInFlight   bool
	refreshTimer retryTimer
	outageTimer  retryTimer
	// hasSentEnd is false until this process has ended an outage. Alertmanager needs no start, and so gets one in any case.
	hasSentEnd bool
}

func (n *Notifier) updateOutage() {
	n.wasMember = n.wasMember || n.hasQuorum() && n.isMember()
	switch {
	case !n.cannotCommit() && n.hasQuorum() || n.isBehindLeader():
		n.outageStart = time.Time{}
	case n.outageStart.IsZero():
		n.outageStart = n.Cell.GetCellTime().UTC()
		n.outageElapsed = n.Clock.Elapsed()
	}
}

func (n *Notifier) isMember() bool {
	return slices.ContainsFunc(n.Cell.GetHealth().Members, func(member api.Member) bool { return member.Name == n.NodeName })
}

// isBehindLeader reports that this node is only catching up with another. If that one cannot deliver, it reports so itself.
func (n *Notifier) isBehindLeader() bool {
	return n.Cell.HasControlQuorum() && !n.Cell.IsControlLeader() && len(n.Cell.GetHealth().Waits) == 0
}

// findReportableOutage returns nil unless the node has lacked quorum for long, or waits for a node that only an
// operator can bring back.
func (n *Notifier) findReportableOutage() *outage {
	if n.outageStart.IsZero() || n.isSuppressed() && !n.wasRealCell {
		return nil
	}
	// A removed member never has quorum again, whatever the state of the cell.
	if n.wasMember && !n.isMember() {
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
		s.resetTimer(&periodic.refreshTimer)
	}
	if periodic.isInFlight || s.isRemoved || s.isDraining || s.isPaused() || s.protocol.isBusy() {
		return
	}
	now := s.Clock.Elapsed()
	unended, isUnended := s.findUnendedOutage()
	// The end of an outage waits only for a retry, not for the next refresh.
	isEndDue := s.outageStart.IsZero() && (isUnended || !periodic.hasSentEnd && !s.isSuppressed()) &&
		(periodic.outageTimer.delay == 0 || now >= periodic.outageTimer.dueTime)
	switch current := s.findReportableOutage(); {
	case current != nil && now >= periodic.outageTimer.dueTime:
		current.labels = s.getLabels()
		s.setReported(reportedOutage{s.formatDestination(), current.start, current.labels}, true)
		s.protocol.sendOutage(*current, s.beginPeriodicRequest(&periodic.outageTimer, refreshInterval))
	case s.isDelivering() && now >= periodic.refreshTimer.dueTime && s.confirmCommit():
		s.protocol.sendRefresh(s.beginPeriodicRequest(&periodic.refreshTimer, refreshInterval))
	case isEndDue:
		finish := s.beginPeriodicRequest(&periodic.outageTimer, 0)
		s.protocol.sendOutage(outage{start: unended.Start, isEnded: true, labels: unended.Labels}, func(err error) {
			if err == nil {
				periodic.hasSentEnd = true
				s.setReported(unended, false)
			}
			finish(err)
		})
	}
}

func (s *sender) formatDestination() string {
	if s.endpoint.Webhook == nil {
		return incident.FormatDestination(s.endpoint.URL)
	}
	return incident.FormatDestination(string(s.endpoint.Webhook.GetMode()) + " " + s.endpoint.URL)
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

func (s *sender) getLabels() map[string]string {
	if s.endpoint.Alertmanager == nil {
		return nil
	}
	return s.endpoint.Alertmanager.Labels
}

// beginPeriodicRequest returns the completion of a request that repeats after interval.
func (s *sender) beginPeriodicRequest(timer *retryTimer, interval time.Duration) func(error) {
	s.periodic.isInFlight = true
	return func(err error) {
		s.periodic.isInFlight = false
		if err != nil {
			s.scheduleRetry(timer)
		} else {
			timer.schedule(s.Clock.Elapsed(), false, interval)
		}
	}
}
