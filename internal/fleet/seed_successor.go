package fleet

import (
	"context"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// A cell that has yet to join knows the directory only from its file. It cannot take the layout of a successor, because a
// cell with a layout no longer reports the clusters that it brings along. So it records only where the directory is now.

// seedSuccessor is the cell that has taken over the directory, as of the layout of Revision.
type seedSuccessor struct {
	Revision uint64   `json:"revision"`
	Name     string   `json:"name"`
	Servers  []string `json:"servers"`
}

// applyTo returns seed with s as its directory. s can be nil.
func (s *seedSuccessor) applyTo(seed api.CellMap) api.CellMap {
	if s == nil || len(seed.Cells) == 0 {
		return seed
	}
	seed.Directory, seed.Cells = s.Name, slices.Clone(seed.Cells)
	if index := findCellIndex(&seed, s.Name); index >= 0 {
		seed.Cells[index].Servers = s.Servers
	} else {
		seed.Cells = append(seed.Cells, api.Cell{Name: s.Name, Servers: s.Servers})
	}
	return seed
}

// awaitsFormerDirectory reports whether cell, whose cell map is known, has no layout and looks for a former directory of layout.
func awaitsFormerDirectory(cell string, known, layout *api.CellMap) bool {
	return known.Revision == 0 && known.Directory != cell && known.Directory != layout.Directory && layout.Directory != cell &&
		slices.Contains(layout.FormerDirectories, known.Directory)
}

func (m *Mover) recordSeedSuccessor(ctx context.Context, layout *api.CellMap) error {
	if !m.node.GetFeatureVersion().Has(feature.SeedSuccession) {
		return nil
	}
	return m.proposeCommand(ctx, command{SeedSuccessor: &seedSuccessor{layout.Revision, layout.Directory, listServers(layout, layout.Directory)}})
}

// announceToJoiningCells names this cell to those that wait for a former directory. They trust its certificate only
// afterwards, so ctx has the operator's token. The rebuild reports the cells that do not answer.
func (m *Mover) announceToJoiningCells(ctx context.Context) {
	s := m.getState()
	if s.Directory != m.ownership.cell {
		return
	}
	m.callCells(s.Cells, func(cell string) error {
		if cell == s.Directory || slices.Contains(s.FormerDirectories, cell) || s.getCellState(cell) == api.CellRemoved {
			return nil
		}
		report, err := m.fetchReport(ctx, cell, s.getDigest())
		if err != nil || !awaitsFormerDirectory(cell, &report.CellMap, &s.CellMap) {
			return err
		}
		return m.announceSuccession(ctx, cell)
	})
}
