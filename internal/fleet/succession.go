package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// A surviving cell takes over the directory by committing a layout that names it. It goes on checking its own clusters, and
// rebuilds the directory as a restored one does: from the copy of every cell, including the temporary instance of the lost one.
//
// Invariant: a successor answers as the directory only after every cell has reported a layout that names it. So no cell
// uses two directories, and of two concurrent successors at most one completes.

// successionRevisions puts the layout of a successor above every edit that the former directory may still make. Each cell
// takes another multiple, so that of two successors one has the later layout.
const successionRevisions = 1_000_000

// lacksSuccession reports whether copied is from before the takeover that has led to the directory of layout.
func lacksSuccession(copied, layout *api.CellMap) bool {
	return copied.Revision > 0 && copied.Revision < layout.Revision && copied.Directory != layout.Directory && len(layout.FormerDirectories) > 0
}

// getDirectoryTerm returns api.CellMap.Term, which must not fall when a cell with an older grant takes over.
func getDirectoryTerm(layout *api.CellMap, terms map[string]uint64) uint64 {
	term := terms[layout.Directory]
	for _, former := range layout.FormerDirectories {
		term = max(term, terms[former])
	}
	return term
}

// takeOverDirectory makes this cell, which name must be, the successor of change.ReplacesDirectory, unless that has one.
func (m *Mover) takeOverDirectory(ctx context.Context, name string, change api.CellChange) error {
	s, lost := m.getState(), change.ReplacesDirectory
	switch {
	case name != m.ownership.cell || name == lost || !reflect.DeepEqual(change, api.CellChange{ReplacesDirectory: lost}):
		return fmt.Errorf("%w: replaces_directory names another cell, applies to the answering cell %s, and has no further field", ErrInvalid, m.ownership.cell)
	case slices.Contains(s.FormerDirectories, lost) && s.Directory != lost:
		m.announceToJoiningCells(ctx)
		return nil
	case s.Directory != lost:
		return fmt.Errorf("%w: the directory is in cell %s, not in cell %.100q", ErrConflict, s.Directory, lost)
	case !m.ownership.isRegistered(s) || s.getCellState(name) != api.CellActive:
		return fmt.Errorf("%w: only an active cell that has kept its data can take over the directory, and cell %s is not one", ErrConflict, name)
	case !m.node.GetFeatureVersion().Has(feature.DirectorySuccession):
		return newSuccessionVersionError(name)
	}
	// Another cell may have a later layout, or know of a successor.
	var mutex sync.Mutex
	newest := cloneLayout(s.CellMap)
	err := errors.Join(m.callCells(s.Cells, func(cell string) error {
		if cell == lost || cell == name || s.getCellState(cell) == api.CellRemoved {
			return nil
		}
		report, err := m.fetchReport(ctx, cell, s.getDigest())
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && report.CellMap.Revision > newest.Revision {
			newest = cloneLayout(report.CellMap)
		}
		// A cell that does not answer can be lost too. The rebuild waits for it.
		if err == nil && report.IsRegistered && report.Authority.Key == "" {
			return newSuccessionVersionError(cell)
		}
		return nil
	})...)
	if err != nil {
		return err
	}
	if newest.Directory == lost {
		newest.Directory, newest.FormerDirectories = name, append(newest.FormerDirectories, lost)
		newest.Revision += successionRevisions * uint64(1+findCellIndex(newest, name))
	}
	if err := m.proposeCommand(ctx, command{Layout: newest}); err != nil {
		return err
	}
	m.announceToJoiningCells(ctx)
	return nil
}

func newSuccessionVersionError(cell string) error {
	return fmt.Errorf("%w: a new directory needs feature version %d: upgrade all nodes of cell %s", ErrConflict, feature.DirectorySuccession, cell)
}

// announceSuccession sends the layout to a cell that still has a former directory.
func (m *Mover) announceSuccession(ctx context.Context, cell string) error {
	return m.cells.SendUpdate(ctx, cell, Update{Sender: m.ownership.getIdentity(), Layout: m.copyLayout()})
}

// buildCompletedSuccession returns the confirmation after the rebuild. Unlike a restored cell, a successor has lost nothing.
func (s *state) buildCompletedSuccession() *confirmation {
	completed := s.Confirmation
	completed.IsRegistered, completed.IsSuccessor, completed.Unknown = true, false, nil
	return &completed
}

// findFormerDirectory returns one that is still in the fleet, or "".
func (s *state) findFormerDirectory() string {
	for _, former := range s.FormerDirectories {
		if former != s.Directory && !isRemovedIn(&s.CellMap, former) {
			return former
		}
	}
	return ""
}

// AwaitsArchive reports whether store, which is that of the directory, has yet to get the alerts of the removed cell, or the record of their loss.
func (o *Ownership) AwaitsArchive(store *verdict.Store, cell string) bool {
	return !store.HasArchive(cell) || store.IsArchivePartial(cell) && o.current.Load().findFormerDirectory() != ""
}

// recoverArchive copies the alerts of the removed cell from a former directory that is still in the fleet, or else records their loss.
func (m *Mover) recoverArchive(ctx context.Context, cell string) error {
	s := m.getState()
	switch source := s.findFormerDirectory(); {
	case source == "":
		return m.node.Propose(ctx, verdict.TransferMachineName, verdict.EncodeArchiveLoss(cell))
	case !m.ownership.isRegistered(s):
		return nil
	default:
		return m.copyArchive(ctx, source, cell)
	}
}

// copyRemovedAlerts copies the alerts of every removed cell from the cell source, if that is a former directory.
func (m *Mover) copyRemovedAlerts(ctx context.Context, source string) error {
	s := m.getState()
	for _, cell := range s.Cells {
		if cell.State != api.CellRemoved || !slices.Contains(s.FormerDirectories, source) {
			continue
		}
		if err := m.copyArchive(ctx, source, cell.Name); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mover) copyArchive(ctx context.Context, source, cell string) error {
	store, err := m.node.Verdicts()
	if err != nil {
		return err
	}
	return m.cells.Download(ctx, source, ExportRequest{Cluster: cell, Resource: ResourceRemovedCell}, func(ctx context.Context, input io.Reader) error {
		return store.ImportArchive(cell, m.node.GetFeatureVersion(), input, partBytes, func(payload []byte) error {
			return m.node.Propose(ctx, verdict.TransferMachineName, payload)
		})
	})
}

func (m *Mover) exportRemovedAlerts(ctx context.Context, cell string, output io.Writer) error {
	if err := m.node.ConfirmRead(ctx); err != nil {
		return err
	}
	store, err := m.node.Verdicts()
	if err != nil {
		return err
	}
	return store.ExportArchive(cell, output)
}
