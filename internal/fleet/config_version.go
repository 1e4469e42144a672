package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
)

// checkConfigVersion fails unless every cell can apply document. One that cannot would go on with its former configuration, and
// the directory could not take the document back. A feature version never falls, so the result holds at the commit.
func (m *Mover) checkConfigVersion(ctx context.Context, document []byte) error {
	settings, err := config.Read(bytes.NewReader(document))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	s, required := m.getState(), m.node.FindFleetConfigVersion(settings)
	if required <= feature.Release020 { // That is the first release with a directory.
		return nil
	}
	current, _ := m.node.GetRevisedConfig()
	// A cell that is down must not block a change that needs no more than what it has been given already.
	isRaised := s.Config.Revision == 0 || required > m.node.FindFleetConfigVersion(current)
	return errors.Join(m.callCells(s.Cells, func(cell string) error {
		// Only a cell with feature.Grants has a term.
		if s.getCellState(cell) == api.CellRemoved || s.Authority.Terms[cell] > 0 && required <= feature.Version(feature.Grants) {
			return nil
		}
		version := m.node.GetFeatureVersion()
		if cell != m.ownership.cell {
			load, err := m.cells.GetLoad(ctx, cell)
			if err != nil && isRaised {
				return fmt.Errorf("%w: the configuration needs feature version %d, and that of cell %s is unknown: %s", ErrUnavailable, required, cell, err.Error())
			}
			if err != nil {
				return nil
			}
			version = max(load.FeatureVersion, feature.Release020)
		}
		if version < required {
			return fmt.Errorf("%w: the configuration needs feature version %d, and cell %s has %d: upgrade all its nodes first", ErrConflict, required, cell, version)
		}
		return nil
	})...)
}
