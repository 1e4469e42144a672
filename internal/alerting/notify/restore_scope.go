package notify

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

// reconcilable says that an endpoint may have incidents of a cluster, from before At, that no cell knows.
type reconcilable struct {
	incident.ClusterRestore
	// isAttachment is set if At is only when the cluster first reported here, or another cell started. Nothing says that a cell is lost.
	isAttachment bool
	// hasArrived is set if the cluster has moved here since the restore, so that At is from the clock of another cell.
	hasArrived bool
}

// sharesMessageWith reports whether one opened_before serves both. Any later time does for a cluster that is checked here.
func (r reconcilable) sharesMessageWith(other reconcilable) bool {
	return r.At.Equal(other.At) && r.hasArrived == other.hasArrived || r.isAttachment && other.isAttachment
}

// listReconcilable returns, by the name of a cluster, the restores whose lost incidents can be ended, because whatever
// still stands has paged again. The name "" stands for the incidents about the cell.
func (p *poster) listReconcilable() map[string]reconcilable {
	now, progress, status := p.Cell.GetCellTime(), p.Tracker.GetProgress(&p.endpoint), p.Cell.Status()
	// No source reports to a trial restore, so it has unchecked clusters and no current one.
	hasSources := !slices.ContainsFunc(status.Clusters, func(listed api.ClusterStatus) bool { return listed.IsUnchecked() }) ||
		slices.ContainsFunc(status.Clusters, isChecked)
	isServing := hasSources && status.HasAllClusters() && !status.AwaitsDirectory
	restores, newestEpochs := map[string]reconcilable{}, status.IndexNewestEpochs()
	addRestore := func(name string, restore incident.ClusterRestore) {
		restores[name] = reconcilable{ClusterRestore: restore}
	}
	for name, newest := range newestEpochs {
		restore := incident.ClusterRestore{At: progress.GetClusterRestore(name).At, HasLeft: newest.Retired}
		switch {
		case isChecked(newest) && restore.IsExpired(now):
			restores[name] = reconcilable{ClusterRestore: incident.ClusterRestore{At: p.Tracker.GetAttachmentTime(name)}, isAttachment: true}
		case isChecked(newest) && restore.At.After(progress.RestoredAt):
			restores[name] = reconcilable{ClusterRestore: restore, hasArrived: true}
		case isChecked(newest) || isServing && newest.Retired:
			addRestore(name, restore)
		}
		if !isChecked(newest) {
			continue
		}
		// Both cells of a slow move page, and only the owner can end the page that the other has lost. The limit keeps a
		// clock that is ahead from producing an opened_before that covers a page which opens while the list is in flight.
		if entry, startTime := restores[name], p.Tracker.FindPeerStart(name, now.Add(-reconciliationDelay)); startTime.After(entry.At) {
			entry.At = startTime
			restores[name] = entry
		}
	}
	// A cluster that attached after the backup, and never reports again, is known only once the operator retires it.
	for _, name := range p.settings.RetiredClusters {
		// In a fleet the directory lists such a cluster, and one that is not listed here belongs to another cell.
		if _, isListed := newestEpochs[name]; isServing && !isListed && status.Cell == "" {
			addRestore(name, incident.ClusterRestore{At: progress.GetClusterRestore(name).At, HasLeft: true})
		}
	}
	for name, restore := range progress.ClusterRestores {
		if _, isListed := newestEpochs[name]; isServing && restore.HasLeft && !isListed {
			addRestore(name, restore)
		}
	}
	if isServing && !p.Tracker.AreLimitsUndecided() {
		addRestore("", progress.GetClusterRestore(""))
	}
	maps.DeleteFunc(restores, func(_ string, restore reconcilable) bool { return restore.IsExpired(now) })
	return restores
}

func isChecked(listed api.ClusterStatus) bool {
	return listed.State == api.StateCurrent && !listed.Retired
}
