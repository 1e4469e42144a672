package fleet

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// If no cell of the file has a copy of the directory, the fleet is new, or those cells have lost their data and an added
// cell still has its own.

const firstConfirmationHint = "if the fleet is new, or all its cells were restored, list all cells of the fleet with 'plimsoll cells confirm'"

// fileRevision is the confirmedRevision of rebuildDirectory that stands for the cell map of the file.
const fileRevision = math.MaxUint64

// isNewFleet reports whether the reports of all cells of the file, none of which has a copy, rule out an earlier directory.
// Empty cells do not, because they may have lost their disks.
func isNewFleet(reports []Report) bool {
	return slices.ContainsFunc(reports, func(report Report) bool { return !report.HasLostData && len(report.Clusters) > 0 })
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

// resolveSecondOwners supersedes each record that report has with another owner in the same generation, as after a fleet
// was wrongly taken for new. The cell of report and each added cell keep their clusters, because they have the earlier history.
// The cell joining, which has yet to register, yields.
func (m *Mover) resolveSecondOwners(ctx context.Context, report Report, joining string) error {
	s, resolutions := m.getState(), map[string]api.Move{}
	for name, copied := range report.CellMap.Moves {
		stored := s.Moves[name]
		if !stored.Done || !copied.Done || stored.Generation != copied.Generation || stored.To == copied.To {
			continue
		}
		resolution := api.Move{Generation: stored.Generation + 1, From: copied.To, To: stored.To, Done: true}
		if copied.To == report.Cell || stored.To == joining || findCellIndex(&m.ownership.seed, copied.To) < 0 {
			resolution.From, resolution.To = stored.To, copied.To
		}
		resolutions[name] = resolution
	}
	return m.proposeMoves(ctx, resolutions)
}
