package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// isUnknown reports whether the cell had no lifecycle entry for the present record of the cluster name at its confirmation.
func (s *state) isUnknown(name string) bool {
	unknown, found := s.Confirmation.Unknown[name]
	return found && isSameMove(unknown, s.Moves[name])
}

// mayBeLost reports that the cluster name, if its owner has no input of it, was lost in a restore and not deleted.
func (s *state) mayBeLost(name string) bool {
	if move := s.Moves[name]; move.Lost {
		return s.Local[name].Generation <= move.Generation
	}
	return s.isUnknown(name) && !s.wasDeleted(name)
}

// wasDeleted reports that no record says that the cluster name has had input since its last deletion.
func (s *state) wasDeleted(name string) bool {
	// A deletion takes a later generation than the move's.
	return s.Moves[name].Deleted || s.Local[name].Generation > s.Moves[name].Generation
}

// recordRecreatedClusters creates a record for each deleted cluster that has input again, from which a restored cell
// learns that its deletion is not final. It finds only input that was acknowledged without publishRecreation.
func (m *Mover) recordRecreatedClusters(ctx context.Context, isListed map[string]bool) error {
	s, own := m.getState(), m.ownership.cell
	names := slices.DeleteFunc(slices.Collect(maps.Keys(isListed)), func(name string) bool {
		return !s.wasDeleted(name) || !s.Moves[name].Done || s.Moves[name].To != own || !s.isUnfenced(name) || !m.ownership.isRegistered(s)
	})
	for _, name := range slices.Sorted(slices.Values(names)) {
		// The status can still list an epoch whose deletion s has.
		local, err := m.readCluster(ctx, name)
		if err == nil && local.IsLive && local.Ownership == s.Local[name] {
			err = m.swapMove(ctx, name, s.Moves[name], m.buildRecreation(s, name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// buildRecreation takes the deletion's generation if that is free, and then needs no Unfence.
func (m *Mover) buildRecreation(s *snapshot, name string) api.Move {
	return api.Move{
		Generation: max(s.Local[name].Generation, s.Moves[name].Generation+1), From: m.ownership.cell, To: m.ownership.cell,
		Done: true, Recreated: true, DeletedEpoch: m.options.Leases.GetDeletedEpoch(name),
	}
}

func (s *state) findLostCandidates(cell string) (names []string) {
	for name, move := range s.Moves {
		if (move.To == cell || move.IsPending() && move.From == cell) && s.mayBeLost(name) {
			names = append(names, name)
		}
	}
	return names
}

// includeLostClusters adds each cluster that this cell owns, but lacks since a restore of this cell or of an earlier owner.
// A backup does not show a later deletion, or later input of a deleted cluster, so the warning names both explanations.
func (o *Ownership) includeLostClusters(s *snapshot, status *api.Status) {
	node, candidates, clusters := o.node.Load(), s.listLostCandidates(), status.Clusters
	if len(candidates) == 0 || node == nil {
		return
	}
	var silentNames []string
	settings, _ := (*node).GetRevisedConfig()
	listed, listedCount := (&api.Status{Clusters: clusters}).IndexNewestEpochs(), len(clusters)
	for _, name := range candidates {
		if _, isListed := listed[name]; !isListed {
			lost := api.ClusterStatus{Cluster: name, Retired: slices.Contains(settings.RetiredClusters, name)}
			markUnchecked(&lost, api.ReasonSourceSilent)
			clusters = append(clusters, lost)
			if !lost.Retired {
				silentNames = append(silentNames, name)
			}
		}
	}
	if len(clusters) > listedCount {
		slices.SortFunc(clusters, func(a, b api.ClusterStatus) int { return strings.Compare(a.Cluster, b.Cluster) })
	}
	status.Clusters = clusters
	if len(silentNames) > 0 {
		slices.Sort(silentNames)
		status.Warnings = append(slices.Clip(status.Warnings), fmt.Sprintf("a restore has lost what became of %s, which no source has reported since: "+
			"such a cluster is either unchecked or was deleted; list a deleted one in retired_clusters", display.JoinFirst(silentNames, maxWarnedClusters)))
	}
}

const maxWarnedClusters = 10

// FindLostCluster describes the cluster name, of which the node has no epoch, if includeLostClusters lists it.
func (o *Ownership) FindLostCluster(name string) (api.Cluster, bool) {
	s := o.current.Load()
	return api.Cluster{Name: name, Generation: s.Moves[name].Generation, Epochs: []string{name}}, slices.Contains(s.listLostCandidates(), name)
}

// DeleteLostCluster commits the deletion of a cluster from FindLostCluster. It cannot refuse the unknown epochs afterwards,
// so it fails for a cluster that can have alerts in a feed. One whose newest record is Deleted has only those of refused epochs.
func (m *Mover) DeleteLostCluster(ctx context.Context, lost api.Cluster) error {
	if lost.Generation > 0 && !m.getState().Moves[lost.Name].Deleted {
		return fmt.Errorf("%w: a restore has lost the epochs of cluster %s, so its alerts could repeat after a deletion; "+
			"add it to retired_clusters, or let its source report first", ErrConflict, lost.Name)
	}
	_, err := m.node.ProposeLifecycle(ctx, cluster.Lifecycle{Kind: cluster.Delete, Name: lost.Name, Generation: lost.Generation + 1})
	return err
}

// markLostClusters keeps the next snapshot of each cluster of moves that this cell lacks from counting as its attachment,
// unless it has the recorded version of that.
func (m *Mover) markLostClusters(ctx context.Context, moves map[string]api.Move) error {
	return forEachBatch(moves, func(batch map[string]api.Move) error {
		generations, known := map[string]uint64{}, attachments{}
		for name, move := range batch {
			generations[name] = move.Generation
			if attachment, isKnown := m.getState().Attachments[name]; isKnown {
				known[name] = attachment
			}
		}
		return incident.ProposeLostClusters(ctx, m.node, generations, known)
	})
}
