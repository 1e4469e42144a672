package notify

import (
	"errors"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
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
		if err != nil {
			r.finishAttempt(false, err)
			return
		}
		r.resolveLostAlerts(func(hasLostAlerts bool, err error) { r.finishAttempt(isComplete && !hasLostAlerts, err) })
	})
}

func (r *remover) finishAttempt(isComplete bool, err error) {
	r.timer.schedule(r.Clock.Elapsed(), false, refreshInterval)
	isAbandoned := err != nil && !errors.Is(err, errNotDelivering) && r.Cell.GetCellTime().Sub(r.removal.At) > removalLifetime
	if err == nil && isComplete || isAbandoned {
		// After a failed proposal, the next attempt repeats it.
		r.propose(r.removal.NewFinishCommand(), func(error) {})
	}
}

// resolveLostAlerts ends the alerts that a predecessor of the cell has posted, of which the removal has no event.
// hasLostAlerts says that some cannot be ended yet, because their incidents are open or may open again.
func (r *remover) resolveLostAlerts(done func(hasLostAlerts bool, err error)) {
	now, restore := r.Cell.GetCellTime(), incident.ClusterRestore{At: r.Tracker.GetReplacementTime()}
	if restore.IsExpired(now) {
		done(false, nil)
		return
	}
	r.listFiringAlerts(func(listed []postableAlert, date time.Time, err error) {
		if err != nil {
			done(true, err)
			return
		}
		status := r.Cell.Status()
		newestEpochs, hasLostAlerts := status.IndexNewestEpochs(), false
		isSettled := now.Sub(restore.At) >= orphanGracePeriod && status.HasAllClusters() && !status.AwaitsDirectory
		var orphans []postableAlert
		for _, alert := range listed {
			name, _ := action.SplitEpoch(alert.Labels["cluster"])
			newest, isLocal := newestEpochs[name]
			known, isKnown := r.Tracker.Find(alert.Labels["incident"])
			mayStand := isKnown && known.Resolution == "" || isLocal && newest.IsUnchecked()
			switch {
			case !alert.StartsAt.Before(restore.At), isSettled && !isLocal && (name != "" || alert.Annotations[cellLabel] != status.Cell):
			case !isSettled, alert.isRefreshed(date), mayStand && !r.removal.EndsIncidents:
				hasLostAlerts = true
			default:
				orphans = append(orphans, resolveOrphan(alert, now))
			}
		}
		r.postAlerts(orphans, func(err error) { done(hasLostAlerts, err) })
	})
}
