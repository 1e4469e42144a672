package notify

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// reconciliationDelay is how long a cluster must have been current before its open incidents are listed. It exceeds
// every rule's delay: an incident that reopened later would repeat a webhook-id that the receiver has just closed.
const reconciliationDelay = 3 * refreshInterval

// maxReconciledClusters bounds the size of a message. The other clusters wait for the next refresh.
const maxReconciledClusters = 1024

// reconciliation is what this node has told one webhook since a restore. A webhook cannot be asked for the incidents
// that the cell has lost, so it is told which are open. Another leader tells it again, which is harmless.
type reconciliation struct {
	restoredAt time.Time
	// currentSince holds, by the name of a cluster, the monotonic time since which each refresh has found it current.
	currentSince map[string]time.Duration
	isAccepted   map[string]bool
}

// reconcileIncidents waits for a cluster to be current, for the same reasons as resolveOrphans.
func (w *webhook) reconcileIncidents(done func(error)) {
	restoredAt := w.Tracker.GetProgress(&w.endpoint).RestoredAt
	if w.Cell.GetCellTime().Sub(restoredAt) > orphanSearchPeriod {
		done(nil)
		return
	}
	if !restoredAt.Equal(w.reconciliation.restoredAt) {
		w.reconciliation = reconciliation{restoredAt: restoredAt, isAccepted: map[string]bool{}}
	}
	status := w.Cell.Status()
	names := w.reconciliation.listDueClusters(&status, w.Clock.Elapsed())
	if len(names) == 0 {
		done(nil)
		return
	}
	data := api.NotificationData{Node: w.NodeName, OpenedBefore: restoredAt, OpenIncidents: map[string][]string{}}
	for _, name := range names {
		data.OpenIncidents[name] = w.Tracker.ListOpenIDs(name)
	}
	now, isAccepted := w.Cell.GetCellTime().UTC(), w.reconciliation.isAccepted
	w.sendMessage(api.NotificationIncidentsReconciled, fmt.Sprintf("%s:%d", w.NodeName, now.UnixMilli()), now, data, func(err error) {
		for _, name := range names {
			isAccepted[name] = err == nil
		}
		done(err)
	})
}

// listDueClusters records which clusters are current at now, and returns those that are to be reconciled.
func (r *reconciliation) listDueClusters(status *api.Status, now time.Duration) (names []string) {
	previous := r.currentSince
	r.currentSince = map[string]time.Duration{}
	for name, newest := range status.IndexNewestEpochs() {
		if newest.State == api.StateCurrent && !newest.Retired {
			r.currentSince[name] = now
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.currentSince)) {
		if since, wasCurrent := previous[name]; wasCurrent {
			r.currentSince[name] = since
		}
		if now-r.currentSince[name] >= reconciliationDelay && !r.isAccepted[name] && len(names) < maxReconciledClusters {
			names = append(names, name)
		}
	}
	return names
}
