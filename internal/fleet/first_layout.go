package fleet

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// If no cell of the file has a copy of the directory, the fleet is new, or those cells have lost their data and a cell that
// the file omits still has its own. Nothing in the cells tells the two apart, so the operator does.

const firstConfirmationHint = "for a new fleet, run 'plimsoll cells init' once all cells run; after a loss of data, start every cell that " +
	"has kept its data, or if none has, list all cells with 'plimsoll cells confirm'"

// The values of confirmedRevision in rebuildDirectory that stand for the cell map of the file.
const (
	fileRevision     = math.MaxUint64     // 'cells confirm'
	newFleetRevision = math.MaxUint64 - 1 // 'cells init'
)

// InitializeFleet creates the directory from the file of this node, which must be in the directory's cell. It has no
// effect if one of the file's cells has a directory already.
func (m *Mover) InitializeFleet(ctx context.Context) error {
	if err := m.confirmFleetRead(ctx); err != nil {
		return err
	}
	if m.getState().Revision > 0 {
		return m.SyncDirectory(ctx)
	}
	if err := m.rebuildDirectory(ctx, newFleetRevision); err != nil {
		return err
	}
	// Until a cell has joined, 'config apply' fails in the directory, and changes only that cell's configuration there.
	m.cells.RequestSync(ctx, slices.Sorted(maps.Keys(m.getState().Instances)))
	return nil
}

// checkFirstLayout fails unless the file may seed the directory. reports are those of its cells, starting with this one.
func checkFirstLayout(reports []Report, confirmedRevision uint64) error {
	restoredIndex := slices.IndexFunc(reports, func(report Report) bool { return report.HasLostData })
	switch own := reports[0]; {
	case confirmedRevision == fileRevision:
		return nil
	case !own.HasLostData && len(own.Clusters)+len(own.DeletedClusters) > 0:
		// The complete control log of this cell shows that it has never kept a directory. It was a single cell, or ran release 0.1.0.
		return nil
	case confirmedRevision != newFleetRevision:
		return fmt.Errorf("%w: cell %s has no directory; %s", ErrUnavailable, own.Cell, firstConfirmationHint)
	case restoredIndex >= 0:
		return fmt.Errorf("%w: cell %s was restored, so the fleet may not be new; list all its cells with 'plimsoll cells confirm'", ErrConflict, reports[restoredIndex].Cell)
	default:
		return nil
	}
}

// confirmFirstLayout seeds the directory from the file, if change names exactly its cells.
func (m *Mover) confirmFirstLayout(ctx context.Context, change api.CellChange) error {
	if len(change.DrainedCells) > 0 {
		return fmt.Errorf("%w: the directory has only the cell map of its file; remove the drained cells from that", ErrConflict)
	}
	if err := checkConfirmedCells(&m.ownership.seed, change); err != nil {
		return err
	}
	return m.rebuildDirectory(ctx, fileRevision)
}

// resolveSecondOwners supersedes each record that report has with another owner in the same generation, as after a
// mistaken 'cells init'. The cell of report and each added cell keep their clusters, because they have the earlier history.
// The cell joining, which has yet to register, yields.
func (m *Mover) resolveSecondOwners(ctx context.Context, report Report, joining string) error {
	s, resolutions := m.getState(), map[string]api.Move{}
	for name, copied := range report.CellMap.Moves {
		stored := s.Moves[name]
		if !stored.Done || !copied.Done || stored.Generation != copied.Generation || stored.To == copied.To {
			continue
		}
		resolution := api.Move{Generation: stored.Generation + 1, From: copied.To, To: stored.To, Done: true, DeletedEpoch: stored.DeletedEpoch}
		if copied.To == report.Cell || stored.To == joining || findCellIndex(&m.ownership.seed, copied.To) < 0 {
			resolution.From, resolution.To, resolution.DeletedEpoch = stored.To, copied.To, copied.DeletedEpoch
		}
		resolutions[name] = resolution
	}
	return m.proposeMoves(ctx, resolutions)
}
