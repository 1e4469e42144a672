package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/revision"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

const layoutSubject = "the cell map"

// ChangeCell adds a cell, replaces its servers, takes it one step through a drain, creates the directory, or confirms the layout of a
// restored one. Another cell passes the change to the directory.
func (m *Mover) ChangeCell(ctx context.Context, name string, change api.CellChange, expectedRevision uint64) error {
	if err := cellmap.ValidateName(name); err != nil {
		return fmt.Errorf("%w: cell %w", ErrInvalid, err)
	}
	if err := m.confirmFleetRead(ctx); err != nil {
		return err
	}
	if change.ReplacesDirectory != "" {
		return m.takeOverDirectory(ctx, name, change)
	}
	isConfirmation := len(change.ConfirmedCells)+len(change.DrainedCells) > 0 || change.Initializes
	switch hasServers, hasState := len(change.Servers) > 0, change.State != api.CellActive; {
	case isConfirmation && (hasServers || hasState || name != m.getDirectory()):
		return fmt.Errorf("%w: initializes, confirmed_cells and drained_cells apply to the directory's cell %s, without servers or a state", ErrInvalid, m.getDirectory())
	case !isConfirmation && hasServers == hasState:
		return fmt.Errorf("%w: a change has either servers or a state", ErrInvalid)
	}
	if !m.isDirectory() {
		return m.syncAfter(ctx, m.cells.ChangeCell(ctx, m.getDirectory(), name, change, expectedRevision))
	}
	if change.Initializes {
		return m.InitializeFleet(ctx)
	}
	if isConfirmation {
		return m.confirmLayout(ctx, change)
	}
	// A restored directory must be able to learn the addresses of the cells, and its own, before it can reach them.
	if len(change.Servers) > 0 && !m.ownership.isRegistered(m.getState()) && m.getState().Revision > 0 {
		return m.editRestoredLayout(ctx, name, change, expectedRevision)
	}
	err := m.editLayout(ctx, expectedRevision, func(layout *api.CellMap) error {
		index := findCellIndex(layout, name)
		if len(change.Servers) > 0 {
			return m.setServers(ctx, layout, index, name, change)
		}
		if index < 0 {
			return fmt.Errorf("%w: the cell map has no cell %q", ErrNotFound, name)
		}
		return m.setCellState(ctx, layout, &layout.Cells[index], change.State)
	})
	if err == nil && change.State == api.CellRemoved {
		return m.checkRemovalCopied(ctx, name)
	}
	if err == nil && len(change.Servers) > 0 && name != m.ownership.cell {
		err = m.acceptEmptyReplacement(ctx, name, change.Servers)
	}
	if err == nil && len(change.Servers) > 0 && m.getState().Instances[name] == 0 {
		return m.announceAddedCell(ctx, name)
	}
	return err
}

// editRestoredLayout adds a cell, or replaces its servers, in the newest layout that a reachable cell has.
func (m *Mover) editRestoredLayout(ctx context.Context, name string, change api.CellChange, expectedRevision uint64) error {
	// The reachable cells may have a later layout. The rebuild fails because of the others.
	if !m.getState().Confirmation.IsSuccessor {
		_ = m.rebuildDirectory(ctx, 0)
	}
	s := m.getState()
	if err := revision.Check(layoutSubject, s.Revision, expectedRevision); err != nil {
		return err
	}
	directoryServers := m.ownership.ListServers(m.ownership.cell)
	if err := m.checkOriginalStopped(ctx, slices.Concat(directoryServers, s.RestoredServers.listFormerServers())); err != nil {
		return err
	}
	// The cell at the new servers may have a later layout too, whose revision the edit must not reuse.
	report, err := m.cells.ProbeServers(ctx, name, change.Servers)
	if err != nil {
		return err
	}
	edit := command{ReplacedRevision: s.Revision, RestoredServers: s.RestoredServers}
	if report.CellMap.Directory == s.Directory && report.identity != m.ownership.getIdentity() {
		edit = s.buildLayoutMerge(&report.CellMap)
	}
	layout := cmp.Or(edit.Layout, cloneLayout(s.CellMap))
	if err := m.setServers(ctx, layout, findCellIndex(layout, name), name, change); err != nil {
		return err
	}
	edit.Layout, edit.RestoredServers = layout, edit.RestoredServers.addCell(name, layout.Revision, directoryServers)
	layout.Revision++
	if err := m.proposeCommand(ctx, edit); err != nil {
		return err
	}
	// A merge can follow the edit at once, and keeps its servers.
	if cell, _ := m.ownership.Index().FindCell(name); !slices.Equal(cell.Servers, change.Servers) {
		return &revision.MismatchError{Subject: layoutSubject, Current: m.getState().Revision, Expected: expectedRevision}
	}
	return nil
}

// setServers accepts only servers at which the cell answers. One that never does could be neither drained nor left out of a plan.
func (m *Mover) setServers(ctx context.Context, layout *api.CellMap, index int, name string, change api.CellChange) error {
	isAdded := index < 0
	if isAdded {
		index = len(layout.Cells)
		layout.Cells = append(layout.Cells, api.Cell{Name: name, Shared: !change.Dedicated})
	}
	cell := &layout.Cells[index]
	if cell.State == api.CellRemoved {
		return fmt.Errorf("%w: cell %s has been removed, and its name still identifies its alerts; choose another", ErrConflict, name)
	}
	if change.Dedicated && (cell.Default || cell.Shared) {
		return fmt.Errorf("%w: cell %s is listed already and takes unpinned clusters; only a new cell can be dedicated", ErrConflict, name)
	}
	cell.Servers = change.Servers
	cell.State = api.CellActive
	if err := cellmap.ValidateCells(layout.Cells); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	report, err := m.cells.ProbeServers(ctx, name, change.Servers)
	if err == nil && (report.Cell != name || report.CellMap.Directory != layout.Directory && !lacksSuccession(&report.CellMap, layout)) {
		return fmt.Errorf("%w: the servers belong to cell %q with the directory in %q, expected %q and %q: check --cell, and list %[5]q first in "+
			"their cell map", ErrInvalid, report.Cell, report.CellMap.Directory, name, layout.Directory)
	}
	if err == nil && isAdded {
		return cmp.Or(m.getState().checkJoiningClusters(report), m.checkJoiningConfig(ctx, report))
	}
	return err
}

// setCellState only ever advances a drain, so that its steps can be repeated.
func (m *Mover) setCellState(ctx context.Context, layout *api.CellMap, cell *api.Cell, next api.CellState) error {
	steps := []api.CellState{api.CellActive, api.CellDraining, api.CellClosed, api.CellRemoved}
	distance := slices.Index(steps, next) - slices.Index(steps, cell.State)
	switch {
	case !slices.Contains(steps, next):
		return fmt.Errorf("%w: state is %.100q: expected one of %q", ErrInvalid, next, steps[1:])
	case distance <= 0:
		return nil
	case distance > 1:
		return fmt.Errorf("%w: cell %s must be %s before it is %s", ErrConflict, cell.Name, steps[slices.Index(steps, next)-1], next)
	case cell.Name == layout.Directory:
		return fmt.Errorf("%w: cell %s keeps the directory and cannot be drained; replace its nodes instead", ErrConflict, cell.Name)
	}
	for _, pattern := range slices.Sorted(maps.Keys(layout.Pins)) {
		if layout.Pins[pattern] == cell.Name {
			return fmt.Errorf("%w: %s is pinned to cell %s; pin it elsewhere or unpin it first", ErrConflict, pattern, cell.Name)
		}
	}
	cell.State = next
	// The removal of a cell with its own configuration would drop its expected clusters, its fleet limits and its retention.
	if err := m.ensureSharedConfig(ctx); err != nil {
		return err
	}
	if next != api.CellRemoved {
		return nil
	}
	if err := m.archiveCell(ctx, cell.Name); err != nil {
		return err
	}
	// An earlier instance of the cell can return after the removal, and must then learn of the term of the last one.
	report, err := m.fetchReport(ctx, cell.Name, m.getState().getDigest())
	if err != nil {
		return err
	}
	if err := errors.Join(m.mergeTerms(ctx, report.Authority.Key, report.Authority.Terms), m.copyRemovedAlerts(ctx, cell.Name)); err != nil {
		return err
	}
	// After the removal, no other cell has those alerts.
	return m.archiveCommits(ctx, m.ownership.cell, "the alerts of cell "+cell.Name, slowArchiveTimeout)
}

// archiveCell copies the alerts of a closed cell to this one, once that cell can raise and must deliver no further one.
func (m *Mover) archiveCell(ctx context.Context, cell string) error {
	load, err := m.cells.GetLoad(ctx, cell)
	switch {
	case err != nil:
		return err
	case !load.IsClosed:
		return fmt.Errorf("%w: cell %s has yet to learn that it is closed", ErrUnavailable, cell)
	case len(load.LedgerBytes) > 0:
		return fmt.Errorf("%w: cell %s still has cluster %s", ErrConflict, cell, slices.Min(slices.Collect(maps.Keys(load.LedgerBytes))))
	case len(load.ExpectedClusters) > 0:
		return fmt.Errorf("%w: cell %s has yet to resolve its incident of the expected cluster %s", ErrUnavailable, cell, load.ExpectedClusters[0])
	case load.OpenIncidentID != "":
		return fmt.Errorf("%w: cell %s has the open incident %s, which no other cell can resolve; wait for its resolution or run "+
			"'plimsoll incidents close' at that cell, and repeat the drain", ErrConflict, cell, load.OpenIncidentID)
	case load.ArchiveLag != "":
		return fmt.Errorf("%w: cell %s has yet to archive its last actions: %s", ErrUnavailable, cell, load.ArchiveLag)
	case load.HasUndelivered:
		return fmt.Errorf("%w: cell %s has notifications that a receiver has yet to accept", ErrUnavailable, cell)
	}
	return m.copyAlerts(ctx, cell, load.LastAlertSeq)
}

// SetPin adds, replaces or removes a pin. It moves no cluster.
func (m *Mover) SetPin(ctx context.Context, pin api.Pin, expectedRevision uint64) error {
	if err := cellmap.ValidatePattern(pin.Pattern); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := m.confirmFleetRead(ctx); err != nil {
		return err
	}
	if !m.isDirectory() {
		return m.syncAfter(ctx, m.cells.SetPin(ctx, m.getDirectory(), pin, expectedRevision))
	}
	err := m.editLayout(ctx, expectedRevision, func(layout *api.CellMap) error {
		if pin.Cell == "" {
			delete(layout.Pins, pin.Pattern)
			return nil
		}
		layout.Pins[pin.Pattern] = pin.Cell
		return m.checkTarget(pin.Cell)
	})
	if err == nil {
		// A cell that lacks the pin would refuse a cluster that only the pin admits, or take the pin for a change during a move.
		m.cells.RequestSync(ctx, slices.Sorted(maps.Keys(m.getState().Instances)))
	}
	return err
}

// syncAfter lets this cell's next answer show a change that the directory has committed. That change stands either way.
func (m *Mover) syncAfter(ctx context.Context, changeErr error) error {
	if changeErr == nil {
		_ = m.SyncDirectory(ctx)
	}
	return changeErr
}

// editLayout commits the result of edit in place of expectedRevision. An edit that changes nothing takes a revision too,
// so that an earlier one cannot apply after it.
func (m *Mover) editLayout(ctx context.Context, expectedRevision uint64, edit func(*api.CellMap) error) error {
	if err := m.checkDirectory(ctx); err != nil {
		return err
	}
	edited := m.copyLayout()
	if err := revision.Check(layoutSubject, edited.Revision, expectedRevision); err != nil {
		return err
	}
	if err := edit(edited); err != nil {
		return err
	}
	edited.Revision++
	if err := m.proposeCommand(ctx, command{Layout: edited, IsEdit: true}); err != nil {
		return err
	}
	// Of two edits of one revision the first stands.
	if current := m.copyLayout(); !reflect.DeepEqual(current, edited) {
		return &revision.MismatchError{Subject: layoutSubject, Current: current.Revision, Expected: expectedRevision}
	}
	return nil
}

func (m *Mover) copyLayout() *api.CellMap { return cloneLayout(m.getState().CellMap) }

// cloneLayout returns a copy without moves, whose cells and pins can be modified.
func cloneLayout(original api.CellMap) *api.CellMap {
	layout := &api.CellMap{Revision: original.Revision, Directory: original.Directory, Balancing: original.Balancing, Cells: slices.Clone(original.Cells), Pins: map[string]string{}}
	maps.Copy(layout.Pins, original.Pins)
	layout.FormerDirectories = slices.Clone(original.FormerDirectories)
	return layout
}
