package notify

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

// listReconcilable returns, by the name of a cluster, the restores whose lost incidents can be ended, because whatever
// still stands has paged again. The name "" stands for the incidents about the cell.
func (p *poster) listReconcilable() map[string]incident.ClusterRestore {
	now, progress := p.Cell.GetCellTime(), p.Tracker.GetProgress(&p.endpoint)
	if len(progress.ClusterRestores) == 0 && progress.GetClusterRestore("").IsExpired(now) {
		return nil
	}
	status := p.Cell.Status()
	// No source reports to a trial restore, so it has unchecked clusters and no current one.
	hasSources := !slices.ContainsFunc(status.Clusters, func(listed api.ClusterStatus) bool { return listed.IsUnchecked() }) ||
		slices.ContainsFunc(status.Clusters, isChecked)
	isServing := hasSources && status.HasAllClusters() && !status.AwaitsDirectory
	restores, newestEpochs := map[string]incident.ClusterRestore{}, status.IndexNewestEpochs()
	for name, newest := range newestEpochs {
		if isChecked(newest) || isServing && newest.Retired {
			restores[name] = incident.ClusterRestore{At: progress.GetClusterRestore(name).At, HasLeft: newest.Retired}
		}
	}
	for name, restore := range progress.ClusterRestores {
		if _, isListed := newestEpochs[name]; isServing && restore.HasLeft && !isListed {
			restores[name] = restore
		}
	}
	if isServing && !p.Tracker.AreLimitsUndecided() {
		restores[""] = progress.GetClusterRestore("")
	}
	maps.DeleteFunc(restores, func(_ string, restore incident.ClusterRestore) bool { return restore.IsExpired(now) })
	return restores
}

func isChecked(listed api.ClusterStatus) bool {
	return listed.State == api.StateCurrent && !listed.Retired
}
