package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// CheckCellMap fails if index, which is from Index, is the file's cell map and could separate a cluster of this cell from
// its ledger. No reply may have such a map, because a client routes all its clusters by it.
func (o *Ownership) CheckCellMap(index *cellmap.Index) error {
	status, isSeed := o.getSeedStatus(index)
	if !isSeed {
		return nil
	}
	isMisrouted := func(listed api.ClusterStatus) bool {
		return listed.HasReported() && index.FindMove(listed.Cluster) == api.Move{} && index.FindRoute(listed.Cluster).Cell != o.cell
	}
	if slices.ContainsFunc(status.Clusters, isMisrouted) {
		return o.newSeedError("a cluster of cell " + o.cell + " that its --cell-map file does not list")
	}
	if !status.Ready {
		return fmt.Errorf("%w: the node is catching up or has no quorum, and has only the cell map of its file", ErrUnavailable)
	}
	return nil
}

// checkSeedRoutes fails if the file's cell map could separate one of clusters from its ledger. It applies until this cell
// has a copy of the directory.
func (o *Ownership) checkSeedRoutes(index *cellmap.Index, clusters ...string) error {
	status, isSeed := o.getSeedStatus(index)
	if !isSeed {
		return nil
	}
	isLocal, isRedirected := map[string]bool{}, false
	for _, listed := range status.Clusters {
		if name, _ := action.SplitEpoch(listed.Cluster); listed.HasReported() {
			isLocal[name] = true
		}
	}
	for _, epoch := range clusters {
		switch name, _ := action.SplitEpoch(epoch); {
		case index.FindRoute(name).Cell != o.cell:
			isRedirected = true
		case !isLocal[name] && index.FindMove(name) == api.Move{}:
			return o.newSeedError("cluster " + name)
		}
	}
	if isRedirected {
		return o.CheckCellMap(index)
	}
	return nil
}

// getSeedStatus returns the node's status if index is the cell map of the file.
func (o *Ownership) getSeedStatus(index *cellmap.Index) (status api.Status, isSeed bool) {
	node := o.node.Load()
	if o.cell == "" || index.CellMap().Revision > 0 || node == nil {
		return api.Status{}, false
	}
	return (*node).Status(), true
}

func (o *Ownership) newSeedError(subject string) error {
	return fmt.Errorf("%w: %s waits for the directory in cell %s, which finds the cell that has its ledger", ErrUnavailable, subject, o.Index().CellMap().Directory)
}

// CheckListedCells fails if this cell knows only the cells of its file, the directory may list others, and an answer for the
// fleet would not name this cell as unavailable. It also fails if the fleet is known to have a further cell.
func (v *View) CheckListedCells(ctx context.Context) error {
	if err := v.checkUnlistedCell(); err != nil {
		return err
	}
	cellMap := v.ownership.Index().CellMap()
	if cellMap.Revision > 0 || cellMap.Directory == v.ownership.cell || !v.ownership.isConfirmed(v.ownership.current.Load()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, cellStatusTimeout)
	defer cancel()
	// Until the directory exists, as during an upgrade, all cells have the same file.
	var directoryMap api.CellMap
	if err := v.callCell(ctx, cellMap.Directory, http.MethodGet, "/v1/cells", nil, &directoryMap); err != nil {
		return fmt.Errorf("%w: cell %s knows only the cells of its file, and cannot read the directory: %s", ErrUnavailable, v.ownership.cell, err.Error())
	}
	if directoryMap.Revision > 0 {
		return fmt.Errorf("%w: cell %s has yet to join the fleet, so its cell map may lack a cell: ask cell %s", ErrUnavailable, v.ownership.cell, cellMap.Directory)
	}
	return nil
}

// listJoiningClusters returns the sorted names of the clusters of which this cell has acknowledged input, and apart from
// them those that have had none since their deletion.
func (m *Mover) listJoiningClusters(ctx context.Context) (kept, deleted []string, err error) {
	if err := m.node.SyncInput(ctx); err != nil {
		return nil, nil, err
	}
	local, err := m.listKeptClusters(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(local)) {
		if local[name].DeletedEpoch > 0 {
			state, err := m.readCluster(ctx, name)
			if err != nil {
				return nil, nil, err
			}
			if !state.IsLive && !state.IsFenced {
				deleted = append(deleted, name)
				continue
			}
		}
		kept = append(kept, name)
	}
	return kept, deleted, nil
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
	for _, name := range slices.Concat(report.Clusters, report.DeletedClusters) {
		assignments[name] = api.Move{From: report.Cell, To: report.Cell, Done: true}
	}
	return m.proposeMoves(ctx, selectNewer(assignments, m.getState().Moves))
}

// announceAddedCell tells each reachable cell of the cell added. If that has clusters, it fails until no cell can take those for new.
func (m *Mover) announceAddedCell(ctx context.Context, added string) error {
	s := m.getState()
	report, err := m.fetchReport(ctx, added, s.getDigest())
	if err == nil {
		err = m.assignJoiningClusters(ctx, report)
	}
	if err != nil {
		return err
	}
	m.cells.RequestSync(ctx, slices.Sorted(maps.Keys(s.Instances)))
	if len(report.Clusters) == 0 {
		return nil
	}
	return m.checkAddedCell(ctx, report)
}

// checkAddedCell fails until every cell has the added cell, which sent report, as the owner of its clusters.
func (m *Mover) checkAddedCell(ctx context.Context, report Report) error {
	s := m.getState()
	owned := slices.DeleteFunc(slices.Concat(report.Clusters, report.DeletedClusters), func(name string) bool { return s.Moves[name].To != report.Cell })
	return cmp.Or(s.checkJoiningClusters(report), m.checkListedByWitnesses(ctx, report.Cell, owned))
}
