package notify

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

// removalLifetime is how long a removed Alertmanager that does not answer is tried.
const removalLifetime = 24 * time.Hour

// remover ends the alerts on an Alertmanager that the configuration no longer lists, where they would fire for years.
type remover struct {
	alertmanager
	removal incident.Removal
	timer   retryTimer
}

func (n *Notifier) advanceRemovals() {
	if !n.canDeliver() {
		return
	}
	removals := n.Tracker.ListRemovals()
	n.removers = slices.DeleteFunc(n.removers, func(running *remover) bool {
		return !slices.ContainsFunc(removals, func(removal incident.Removal) bool { return removal.ID == running.removal.ID })
	})
	for _, removal := range removals {
		if !slices.ContainsFunc(n.removers, func(running *remover) bool { return running.removal.ID == removal.ID }) {
			n.removers = append(n.removers, &remover{alertmanager: alertmanager{poster: &poster{Notifier: n, endpoint: removal.Endpoint}}, removal: removal})
		}
	}
	for _, running := range n.removers {
		running.advance()
	}
}

func (r *remover) advance() {
	r.refreshAssignment(false)
	// A request of the former sender that arrived after the resolution would reopen its alerts.
	hasSender := slices.ContainsFunc(r.senders, func(old *sender) bool { return old.isRemoved && old.endpoint.URL == r.endpoint.URL })
	if !r.isDelivering() || hasSender || r.isBusy() || r.isPaused() || r.Clock.Elapsed() < r.timer.dueTime {
		return
	}
	events, isComplete := r.Tracker.ListRemovalEvents(&r.removal)
	r.postAlerts(r.convertEvents(events), func(err error) {
		r.timer.schedule(r.Clock.Elapsed(), false, refreshInterval)
		if err == nil && isComplete || err != nil && r.Cell.GetCellTime().Sub(r.removal.At) > removalLifetime {
			// After a failed proposal, the next attempt repeats it.
			r.propose(r.removal.NewFinishCommand(), func(error) {})
		}
	})
}
