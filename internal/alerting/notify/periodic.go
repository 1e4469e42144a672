package notify

import (
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

// refreshInterval is the period of the watchdog, and of everything that Alertmanager could have forgotten.
const refreshInterval = 30 * time.Second

// periodicSender holds the state of the requests that have no position: refreshes and reports of outages.
type periodicSender struct {
	isInFlight   bool
	refreshTimer retryTimer
	outageTimer  retryTimer
	// hasSentEnd is false until this process has ended an outage. Alertmanager needs no start, and so gets one in any case.
	hasSentEnd bool
}

func (s *sender) sendPeriodicRequests() {
	periodic := &s.periodic
	if !s.isDelivering() {
		s.resetTimer(&periodic.refreshTimer)
		s.protocol.prepareRefresh()
	}
	if s.isRemoved || s.isDraining {
		return
	}
	current := s.recordOutage()
	if periodic.isInFlight || s.isPaused() || s.protocol.isBusy() {
		return
	}
	now := s.Clock.Elapsed()
	unended, isUnended := s.findUnendedOutage()
	// The end of an outage waits only for a retry, not for the next refresh.
	isEndDue := s.outageStart.IsZero() && (isUnended || !periodic.hasSentEnd && !s.isSuppressed()) &&
		(periodic.outageTimer.delay == 0 || now >= periodic.outageTimer.dueTime)
	switch {
	case current != nil && now >= periodic.outageTimer.dueTime:
		s.sendOutageStart(*current, s.beginPeriodicRequest(&periodic.outageTimer, refreshInterval))
	case s.isDelivering() && now >= periodic.refreshTimer.dueTime && s.confirmCommit():
		s.protocol.sendRefresh(s.beginPeriodicRequest(&periodic.refreshTimer, refreshInterval))
	case isEndDue:
		s.sendOutageEnd(unended, s.beginPeriodicRequest(&periodic.outageTimer, 0))
	}
}

func (s *sender) formatDestination() string {
	if s.endpoint.Webhook == nil {
		return incident.FormatDestination(s.endpoint.URL)
	}
	return incident.FormatDestination(string(s.endpoint.Webhook.GetMode()) + " " + s.endpoint.URL)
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
