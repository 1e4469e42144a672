package fleet

import (
	"context"
	"fmt"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// checkSeedRoutes fails if the file's cell map could separate one of clusters from its ledger. It applies until this cell
// has a copy of the directory.
func (o *Ownership) checkSeedRoutes(s *snapshot, clusters []string) error {
	node := o.node.Load()
	if s.Revision > 0 || node == nil {
		return nil
	}
	isLocal, hasMisroutedCluster := map[string]bool{}, false
	for _, status := range (*node).Status().Clusters {
		if name, _ := action.SplitEpoch(status.Cluster); status.HasReported() {
			isLocal[name] = true
			hasMisroutedCluster = hasMisroutedCluster || !status.Retired && s.Moves[name] == api.Move{} && s.index.FindRoute(name).Cell != o.cell
		}
	}
	for _, epoch := range clusters {
		name, _ := action.SplitEpoch(epoch)
		isRoutedHere := s.index.FindRoute(name).Cell == o.cell
		// A client routes all its clusters by the cell map of any redirect.
		if isRoutedHere && !isLocal[name] && s.Moves[name] == (api.Move{}) || !isRoutedHere && hasMisroutedCluster {
			return fmt.Errorf("%w: cluster %s waits for the directory in cell %s, which finds the cell that has its ledger", ErrUnavailable, name, o.seed.Directory)
		}
	}
	return nil
}

// checkJoiningClusters fails if a cluster of the added cell, which sent report, has another owner in the fleet.
func (s *snapshot) checkJoiningClusters(report Report) error {
	for _, name := range report.Clusters {
		if move, isAssigned := s.Moves[name]; isAssigned && move.To != report.Cell {
			return fmt.Errorf("%w: cell %s has its own history of cluster %s, which cell %s owns", ErrConflict, report.Cell, name, move.To)
		}
	}
	return nil
}

// assignJoiningClusters keeps each cluster of report that has no record in the cell that has its ledger.
func (m *Mover) assignJoiningClusters(ctx context.Context, report Report) error {
	assignments := map[string]api.Move{}
	for _, name := range report.Clusters {
		assignments[name] = api.Move{From: report.Cell, To: report.Cell, Done: true}
	}
	return m.proposeMoves(ctx, selectNewer(assignments, m.getState().Moves))
}
