package fleet

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// The disks of a node that has just started may be old copies, or its cell may have been replaced. Its sources may have
// restarted too, and then know of neither. So it asks whatever else can know: the archive, and every other cell.

// archiveCheckTimeout bounds the delay of a node's first acknowledgement while the store does not answer.
const archiveCheckTimeout = 3 * time.Second

// NeedsArchiveCheck reports that CheckArchive must precede the next acknowledgement.
func (m *Mover) NeedsArchiveCheck() bool {
	return m.options.DetectSuccessor != nil && !m.hasCheckedArchive.Load()
}

// CheckArchive fails if this instance has been replaced, of which it learns from the later one's timeline. A store that fails
// does not keep the cell from checking its clusters.
func (m *Mover) CheckArchive(ctx context.Context) error {
	if !m.NeedsArchiveCheck() {
		return nil
	}
	// The configuration is loaded only after this read.
	if err := m.node.ConfirmRead(ctx); err != nil {
		return err
	}
	if m.hasArchive() {
		waitContext, cancel := context.WithTimeout(ctx, archiveCheckTimeout)
		defer cancel()
		_ = m.options.Execute(waitContext, "detect a successor", m.options.DetectSuccessor) // The status reports a store that fails.
		if err := m.node.ConfirmRead(ctx); err != nil {
			return err
		}
	}
	if err := m.ownership.checkConfirmed(m.getState()); errors.Is(err, errSuperseded) {
		return err
	}
	m.hasCheckedArchive.Store(true)
	return nil
}

// askOtherCells stands in for the directory until that has answered this process. It merges the terms of the other cells, and
// their records of the clusters that have left this one. Any other record could open a cluster before the directory has it.
func (m *Mover) askOtherCells(ctx context.Context) error {
	s, own := m.getState(), m.ownership.cell
	if m.hasReachedDirectory.Load() || m.isDirectory() || !m.ownership.isRegistered(s) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, firstSyncTimeout)
	defer cancel()
	return errors.Join(m.callCells(s.Cells, func(cell string) error {
		if cell == own || cell == s.Directory || s.getCellState(cell) == api.CellRemoved {
			return nil
		}
		report, err := m.fetchReport(ctx, cell, s.getDigest())
		if err != nil || !report.IsRegistered || report.Authority.Key != s.Authority.Key {
			return err
		}
		departed := selectNewer(report.CellMap.Moves, s.Moves)
		maps.DeleteFunc(departed, func(name string, move api.Move) bool {
			return !move.Done || move.To == own || s.index.FindRoute(name).Cell != own
		})
		return errors.Join(m.mergeTerms(ctx, report.Authority.Key, report.Authority.Terms), m.proposeMoves(ctx, departed))
	})...)
}
