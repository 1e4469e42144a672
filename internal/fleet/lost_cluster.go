package fleet

import (
	"context"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// isUnknown reports whether the cell had no lifecycle entry for the present record of the cluster name at its confirmation.
func (s *state) isUnknown(name string) bool {
	unknown, found := s.Confirmation.Unknown[name]
	return found && isSameMove(unknown, s.Moves[name])
}

// mayBeLost reports that the cluster name, if its owner has no input of it, was lost in a restore and not deleted.
func (s *state) mayBeLost(name string) bool {
	move := s.Moves[name]
	// A deletion takes a later generation than the move's.
	return (move.Lost || s.isUnknown(name)) && s.Local[name].Generation <= move.Generation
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
func (o *Ownership) includeLostClusters(s *snapshot, clusters []api.ClusterStatus) []api.ClusterStatus {
	node, candidates := o.node.Load(), s.listLostCandidates()
	if len(candidates) == 0 || node == nil {
		return clusters
	}
	settings, _ := (*node).GetRevisedConfig()
	listed, listedCount := (&api.Status{Clusters: clusters}).IndexNewestEpochs(), len(clusters)
	for _, name := range candidates {
		if _, isListed := listed[name]; !isListed {
			lost := api.ClusterStatus{Cluster: name, Retired: slices.Contains(settings.RetiredClusters, name)}
			markUnchecked(&lost, api.ReasonSourceSilent)
			clusters = append(clusters, lost)
		}
	}
	if len(clusters) > listedCount {
		slices.SortFunc(clusters, func(a, b api.ClusterStatus) int { return strings.Compare(a.Cluster, b.Cluster) })
	}
	return clusters
}

// FindLostCluster describes the cluster name, of which the node has no epoch, if includeLostClusters lists it.
func (o *Ownership) FindLostCluster(name string) (api.Cluster, bool) {
	s := o.current.Load()
	return api.Cluster{Name: name, Generation: s.Moves[name].Generation, Epochs: []string{name}}, slices.Contains(s.listLostCandidates(), name)
}

// DeleteLostCluster commits the deletion of a cluster from FindLostCluster that has no entry in the action log.
func (m *Mover) DeleteLostCluster(ctx context.Context, lost api.Cluster) error {
	_, err := m.node.ProposeLifecycle(ctx, cluster.Lifecycle{Kind: cluster.Delete, Name: lost.Name, Generation: lost.Generation + 1})
	return err
}
