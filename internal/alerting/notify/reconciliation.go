package notify

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// reconciliationDelay is how long a cluster must have been current before its open incidents are listed. It exceeds
// every rule's delay, so that a breach which still stands has its new page before its former one ends.
const reconciliationDelay = 3 * refreshInterval

// maxReconciledClusters bounds the size of a message. The other clusters wait for the next refresh.
const maxReconciledClusters = 1024

// cellKeyPrefix precedes the cell's name in the key of the incidents without a cluster. No cluster's name has a colon.
const cellKeyPrefix = "cell:"

// reconciliation is what this node has told one webhook since a restore. A webhook cannot be asked for the incidents
// that the cell has lost, so it is told which are open. Another leader tells it again, which is harmless.
type reconciliation struct {
	// currentSince holds, by the name of a cluster, the monotonic time since which each refresh has found it reconcilable.
	currentSince map[string]time.Duration
	// acceptedRestores holds the time of the restore in the last accepted list of each cluster.
	acceptedRestores map[string]time.Time
	// nextSampleTime is the monotonic time at which a node that does not deliver updates currentSince.
	nextSampleTime time.Duration
}

// prepareRefresh keeps currentSince up to date on a follower. Otherwise each change of leader would restart reconciliationDelay.
func (w *webhook) prepareRefresh() {
	if now := w.Clock.Elapsed(); now >= w.reconciliation.nextSampleTime && w.endpoint.Webhook.GetMode() == config.WebhookIncidents {
		w.reconciliation.nextSampleTime = now + refreshInterval
		w.reconciliation.listDueClusters(w.listReconcilable(), now)
	}
}

// reconcileIncidents sends one message, which covers clusters of one restore.
func (w *webhook) reconcileIncidents(done func(error)) {
	restores := w.listReconcilable()
	// Outside a fleet, another cell may check such a cluster by now, and the list would close that cell's incidents.
	if len(restores) > 0 && w.Cell.Status().Cell == "" {
		maps.DeleteFunc(restores, func(_ string, restore reconcilable) bool { return restore.HasLeft })
	}
	names := w.reconciliation.listDueClusters(restores, w.Clock.Elapsed())
	if len(names) == 0 {
		done(nil)
		return
	}
	data := api.NotificationData{Node: w.NodeName, Instance: w.formatInstance(), OpenIncidents: map[string][]string{}}
	for _, name := range names {
		key := name
		if name == "" {
			data.Cell, data.NodesWithoutQuorum = w.Cell.Status().Cell, w.listNodesWithoutQuorum()
			key = cellKeyPrefix + data.Cell
		}
		data.OpenIncidents[key] = append(w.Tracker.ListPagedIDs(&w.endpoint, name), restores[name].MovedIDs...)
		// A running cell can have a cluster of the same name as a new one, or one that has left. Unnamed cells share a key.
		if !restores[name].isAttachment && !restores[name].HasLeft && key != cellKeyPrefix {
			data.OwnedKeys = append(data.OwnedKeys, key)
		}
		if restores[name].At.After(data.OpenedBefore) {
			data.OpenedBefore = restores[name].At
		}
	}
	now := w.Cell.GetCellTime().UTC()
	// This cell may have paged for the cluster before the lost cell had it. Such a page has this instance, and a time from
	// this cell's clock, which can be ahead of the restore's. It precedes the period for which the cluster has been current.
	if currentSince := now.Add(-reconciliationDelay); restores[names[0]].hasArrived && currentSince.After(data.OpenedBefore) {
		data.OpenedBefore = currentSince
	}
	w.sendMessage(api.NotificationIncidentsReconciled, fmt.Sprintf("%s:%d", w.NodeName, now.UnixMilli()), now, data, func(err error) {
		if err == nil {
			for _, name := range names {
				w.reconciliation.acceptedRestores[name] = restores[name].At
			}
		}
		done(err)
	})
}

// listDueClusters records that restores are reconcilable at now, and returns the clusters of the next message.
func (r *reconciliation) listDueClusters(restores map[string]reconcilable, now time.Duration) (names []string) {
	if r.acceptedRestores == nil {
		r.acceptedRestores = map[string]time.Time{}
	}
	previous := r.currentSince
	r.currentSince = map[string]time.Duration{}
	for _, name := range slices.Sorted(maps.Keys(restores)) {
		since, wasCurrent := previous[name]
		if !wasCurrent {
			since = now
		}
		r.currentSince[name] = since
		restoredAt := restores[name].At
		fitsMessage := len(names) == 0 || len(names) < maxReconciledClusters && restores[name].sharesMessageWith(restores[names[0]])
		if now-since >= reconciliationDelay && !r.acceptedRestores[name].Equal(restoredAt) && fitsMessage {
			names = append(names, name)
		}
	}
	return names
}
