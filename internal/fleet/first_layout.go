package fleet

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// If no cell of the file has a copy of the directory, the fleet is new, or those cells have lost their data and an added
// cell still has its own.
//
// Invariant: a cell is added only once the file of each running node of the directory lists it. So empty cells wait for it.

const firstConfirmationHint = "if all run and some were restored, list all cells of the fleet with 'plimsoll cells confirm'"

// fileRevision is the confirmedRevision of rebuildDirectory that stands for the cell map of the file.
const fileRevision = math.MaxUint64

// isNewFleet reports whether the reports of all cells of the file, none of which has a copy, rule out an earlier directory.
// Cells that are all empty count as new.
func isNewFleet(reports []Report) bool {
	hasLostData := func(report Report) bool { return report.HasLostData }
	return slices.ContainsFunc(reports, hasKeptClusters) || !slices.ContainsFunc(reports, hasLostData)
}

func hasKeptClusters(report Report) bool { return !report.HasLostData && len(report.Clusters) > 0 }

// FileReport is the reply to Cells.ProbeFile.
type FileReport struct {
	// FileCells is Ownership.ListFileCells of the node that answers.
	FileCells []string `json:"file_cells,omitzero"`
}

// ListFileCells returns the names of the cells in this node's file as it is now. It is empty if that is unreadable, and
// nil if the node has none.
func (o *Ownership) ListFileCells() []string {
	if o.SeedPath == "" {
		return nil
	}
	names := []string{}
	current, _ := cellmap.ReadFile(o.SeedPath)
	for _, cell := range current.Cells {
		names = append(names, cell.Name)
	}
	return names
}

// checkListedInFiles fails unless the file of this node, and of each other node of this cell that answers, lists the cell name.
func (m *Mover) checkListedInFiles(ctx context.Context, name string) error {
	o := m.ownership
	if o.SeedPath == "" {
		return nil
	}
	current, err := cellmap.ReadFile(o.SeedPath)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrConflict, err)
	}
	refusal := fmt.Errorf("%w: first append cell %s to %s on every node of cell %s, which would otherwise forget it after a loss of its disks; no restart is needed",
		ErrConflict, name, o.SeedPath, o.cell)
	if findCellIndex(&current, name) < 0 {
		return refusal
	}
	for _, server := range o.ListServers(o.cell) {
		report, err := m.cells.ProbeFile(ctx, o.cell, server)
		if client.GetStatusCode(err) == http.StatusServiceUnavailable {
			return err
		}
		if report.FileCells != nil && !slices.Contains(report.FileCells, name) {
			return fmt.Errorf("%w; the file of %s lacks it or is invalid", refusal, server)
		}
	}
	return nil
}

// checkPeerFiles fails if another node of the directory's cell was started with a cell that seed lacks. A new cell forms
// only while all its nodes run, so a server that does not answer is ignored.
func (m *Mover) checkPeerFiles(ctx context.Context, seed *api.CellMap, reports []Report) error {
	if slices.ContainsFunc(reports, hasKeptClusters) {
		return nil
	}
	for _, server := range seed.Cells[0].Servers {
		report, err := m.cells.ProbeServers(ctx, seed.Directory, []string{server})
		if client.GetStatusCode(err) == http.StatusServiceUnavailable {
			return err
		}
		for _, cell := range report.CellMap.Cells {
			if findCellIndex(seed, cell.Name) < 0 {
				return fmt.Errorf("%w: the nodes of cell %s were started with different cell maps: %s lists cell %s", ErrConflict, seed.Directory, server, cell.Name)
			}
		}
	}
	return nil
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
		resolution := api.Move{Generation: stored.Generation + 1, From: copied.To, To: stored.To, Done: true, DeletedEpoch: stored.DeletedEpoch}
		if copied.To == report.Cell || stored.To == joining || findCellIndex(&m.ownership.seed, copied.To) < 0 {
			resolution.From, resolution.To, resolution.DeletedEpoch = stored.To, copied.To, copied.DeletedEpoch
		}
		resolutions[name] = resolution
	}
	return m.proposeMoves(ctx, resolutions)
}
