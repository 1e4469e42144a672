package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// A restored directory cannot tell from its backup whether a cell was added later. It serves only once a witness or the
// operator has shown that its layout is complete.
//
// Invariant: an added cell registers only after every cell that can be a witness lists it.

const confirmationHint = "if no other cell has kept its data, list all cells of the fleet with 'plimsoll cells confirm'"

// isWitness reports whether the layout in report, which is from cell, lists every cell that has ever registered.
func (s *state) isWitness(cell string, report Report) bool {
	return cell != s.Directory && report.IsRegistered && !s.isClosed(cell)
}

// checkListedByWitnesses fails until every cell that can be a witness lists the cell added, and has it as the owner of clusters.
func (m *Mover) checkListedByWitnesses(ctx context.Context, added string, clusters []string) error {
	s := m.getState()
	for _, cell := range s.Cells {
		if cell.Name == added || cell.Name == s.Directory || s.Instances[cell.Name] == 0 || cell.State == api.CellRemoved {
			continue
		}
		report, err := m.fetchReport(ctx, cell.Name, &Digest{})
		if err == nil {
			// A cell that has missed the addition may have assigned one of clusters, and acknowledged its actions.
			err = m.resolveSecondOwners(ctx, report, added)
		}
		isMissing := func(name string) bool { return report.CellMap.Moves[name].To != added }
		if err != nil || findCellIndex(&report.CellMap, added) < 0 || slices.ContainsFunc(clusters, isMissing) {
			return errors.Join(fmt.Errorf("%w: cell %s has yet to learn of the added cell %s", ErrUnavailable, cell.Name, added), err)
		}
	}
	return nil
}

// checkRemovalCopied fails until a cell that can be a witness, if the fleet has one, lists the cell removed as such. The operator
// then stops its nodes, and a successor of the directory that has it as closed would wait for them.
func (m *Mover) checkRemovalCopied(ctx context.Context, removed string) error {
	s := m.getState()
	witnesses := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Instances)), func(cell string) bool { return cell == s.Directory || s.isClosed(cell) })
	m.cells.RequestSync(ctx, witnesses)
	var failures []error
	for _, cell := range witnesses {
		report, err := m.fetchReport(ctx, cell, s.getDigest())
		if err == nil && isRemovedIn(&report.CellMap, removed) {
			return nil
		}
		failures = append(failures, fmt.Errorf("%w: cell %s has yet to learn that cell %s is removed", ErrUnavailable, cell, removed))
	}
	return errors.Join(failures...)
}

func findCellIndex(layout *api.CellMap, name string) int {
	return slices.IndexFunc(layout.Cells, func(cell api.Cell) bool { return cell.Name == name })
}

func isRemovedIn(layout *api.CellMap, name string) bool {
	index := findCellIndex(layout, name)
	return index >= 0 && layout.Cells[index].State == api.CellRemoved
}

// recoverLayout returns the layout that replaces current, which is the directory's, or nil if it lacks nothing of copied.
func recoverLayout(current, copied *api.CellMap) *api.CellMap {
	if copied.Revision > current.Revision {
		return cloneLayout(*copied)
	}
	if copied.Revision == 0 || !slices.ContainsFunc(copied.Cells, func(cell api.Cell) bool { return findCellIndex(current, cell.Name) < 0 }) {
		return nil
	}
	// No edit deletes a cell from the list, so edits since the restore have reused the revision of copied.
	return mergeLayouts(current, copied, func(string) bool { return true })
}

// mergeLayouts returns copied with the added and removed cells of current, and with its servers of each cell that keepsServers.
func mergeLayouts(current, copied *api.CellMap, keepsServers func(cell string) bool) *api.CellMap {
	merged := cloneLayout(*copied)
	merged.Revision = max(current.Revision, copied.Revision) + 1
	if lacksSuccession(copied, current) {
		merged.Directory, merged.FormerDirectories = current.Directory, current.FormerDirectories
	}
	for _, cell := range current.Cells {
		switch index := findCellIndex(merged, cell.Name); {
		case index < 0:
			merged.Cells = append(merged.Cells, cell)
		case cell.State == api.CellRemoved:
			merged.Cells[index] = cell
		case keepsServers(cell.Name):
			merged.Cells[index].Servers = cell.Servers
		}
	}
	return merged
}

// offerLayout fails, and sends this cell's layout, if the directory's report lacks a part of s. s must be older than report.
func (m *Mover) offerLayout(ctx context.Context, s *snapshot, report Report) error {
	if recoverLayout(&report.CellMap, &s.CellMap) == nil || isRemovedIn(&report.CellMap, m.ownership.cell) {
		return nil
	}
	return errors.Join(fmt.Errorf("%w: the directory in cell %s has lost revision %d of the cell map", ErrUnavailable, report.Cell, s.Revision),
		m.cells.SendUpdate(ctx, report.Cell, Update{Sender: m.ownership.getIdentity(), Layout: cloneLayout(s.CellMap)}))
}

// checkLayoutSender fails unless sender, which offers layout, answers at the servers of its cell, as a trial restore does not.
// Those are the servers in layout, unless the directory is complete and the cell answers at the servers that it lists.
func (m *Mover) checkLayoutSender(ctx context.Context, sender identity, layout *api.CellMap) error {
	s := m.getState()
	report, err := Report{}, fmt.Errorf("%w: the offered cell map has no cell %.100q", ErrInvalid, sender.Cell)
	if cell, isListed := s.index.FindCell(sender.Cell); isListed && m.ownership.isRegistered(s) {
		// After a rollback of its disks the directory can list silent addresses, and the sender waits for directoryTimeout.
		probeContext, cancel := context.WithTimeout(ctx, directoryTimeout/2)
		defer cancel()
		report, err = m.cells.ProbeServers(probeContext, sender.Cell, cell.Servers)
	}
	if index := findCellIndex(layout, sender.Cell); index >= 0 && (err != nil || report.Cell != sender.Cell) {
		report, err = m.cells.ProbeServers(ctx, sender.Cell, layout.Cells[index].Servers)
	}
	if err == nil && report.identity != sender {
		return newOtherInstanceError(sender.Cell)
	}
	return err
}

// confirmLayout completes the rebuild of the directory, if change names exactly the cells of its layout.
func (m *Mover) confirmLayout(ctx context.Context, change api.CellChange) error {
	// The reachable cells may have a later layout. A conflict means that this instance is not the directory.
	if err := m.SyncDirectory(ctx); errors.Is(err, ErrConflict) {
		return err
	}
	if err := m.node.ConfirmRead(ctx); err != nil {
		return err
	}
	s := m.getState()
	if s.Revision == 0 {
		return m.confirmFirstLayout(ctx, change)
	}
	if err := checkConfirmedCells(&s.CellMap, change); err != nil {
		return err
	}
	if err := m.checkArchivedCells(ctx, s, change); err != nil {
		return err
	}
	drained := slices.DeleteFunc(slices.Clone(change.DrainedCells), func(name string) bool {
		return findCellIndex(&s.CellMap, name) < 0 || s.getCellState(name) == api.CellRemoved
	})
	switch isRegistered := m.ownership.isRegistered(s); {
	case isRegistered && len(drained) > 0:
		return fmt.Errorf("%w: the directory is complete, and cell %s is not drained; run 'plimsoll cells drain'", ErrConflict, drained[0])
	case isRegistered:
		return nil
	case len(drained) == 0:
		return m.rebuildDirectory(ctx, s.Revision)
	}
	if err := m.removeDrainedCells(ctx, cloneLayout(s.CellMap), drained); err != nil {
		return err
	}
	return m.rebuildDirectory(ctx, s.Revision+1)
}

// checkArchivedCells fails if the archive shows that the operator has omitted a cell which was added after the backup of s.
// Another cell would take its clusters for new.
func (m *Mover) checkArchivedCells(ctx context.Context, s *snapshot, change api.CellChange) error {
	if !m.hasArchive() || m.ownership.isRegistered(s) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, archiveCheckTimeout)
	defer cancel()
	names, err := m.options.ListArchivedCells(ctx, s.Authority.IssueToken("", 0).FleetID)
	if err != nil { // The store can have been lost together with the fleet.
		m.options.Logger.Warn("cannot compare the confirmed cells with those in the archive", "error", err)
	}
	for _, name := range names {
		if findCellIndex(&s.CellMap, name) < 0 && !slices.Contains(change.DrainedCells, name) {
			return fmt.Errorf("%w: the archive also has cell %s of this fleet; start or restore that cell and list it, or pass it in --drained "+
				"if it was drained after the backup", ErrConflict, name)
		}
	}
	return nil
}

func checkConfirmedCells(layout *api.CellMap, change api.CellChange) error {
	for _, name := range change.ConfirmedCells {
		switch index := findCellIndex(layout, name); {
		case index < 0:
			return fmt.Errorf("%w: the cell map has no cell %.100q; start that cell, or run 'plimsoll cells add'", ErrConflict, name)
		case layout.Cells[index].State == api.CellRemoved || slices.Contains(change.DrainedCells, name):
			return fmt.Errorf("%w: cell %s is drained, so it is not one of the fleet's cells", ErrConflict, name)
		}
	}
	if !slices.Contains(change.ConfirmedCells, layout.Directory) {
		return fmt.Errorf("%w: the fleet's cells must include cell %s, which keeps the directory", ErrInvalid, layout.Directory)
	}
	for _, cell := range layout.Cells {
		if cell.State != api.CellRemoved && !slices.Contains(change.ConfirmedCells, cell.Name) && !slices.Contains(change.DrainedCells, cell.Name) {
			return fmt.Errorf("%w: the cell map also has cell %s; list it, or pass it in --drained if it was drained after the backup", ErrConflict, cell.Name)
		}
	}
	return nil
}

// removeDrainedCells repeats the drains that a restore has lost. The directory's cell takes the clusters that no remaining
// cell has a later record of.
func (m *Mover) removeDrainedCells(ctx context.Context, layout *api.CellMap, drained []string) error {
	for index, cell := range layout.Cells {
		if cell.State == api.CellRemoved {
			continue
		}
		report, err := m.fetchReport(ctx, cell.Name, &Digest{})
		switch isDrained := slices.Contains(drained, cell.Name); {
		case isDrained && err == nil:
			err = fmt.Errorf("%w: cell %s still answers; list it as one of the fleet's cells, and drain it afterwards", ErrConflict, cell.Name)
		case isDrained:
			layout.Cells[index].State, err = api.CellRemoved, ctx.Err()
		case err == nil:
			err = m.mergeReport(ctx, report)
		}
		if err != nil {
			return err
		}
	}
	s, moves := m.getState(), map[string]api.Move{}
	if s.Revision != layout.Revision {
		return fmt.Errorf("%w: the cell map has changed during the confirmation", ErrUnavailable)
	}
	for name, move := range s.Moves {
		if owner := s.index.FindRoute(name).Cell; slices.Contains(drained, owner) {
			// A deleted cluster counts as lost too, because owner may have had a later epoch.
			moves[name] = api.Move{
				Generation: max(move.Generation, s.Local[name].Generation) + 1, From: owner, To: s.Directory, Done: true,
				Lost: move.Deleted, Deleted: move.Deleted, DeletedEpoch: move.DeletedEpoch,
			}
		}
	}
	if err := m.proposeMoves(ctx, moves); err != nil {
		return err
	}
	maps.DeleteFunc(layout.Pins, func(_, cell string) bool { return slices.Contains(drained, cell) })
	layout.Revision++
	return m.proposeCommand(ctx, command{Layout: layout})
}
