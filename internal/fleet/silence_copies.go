package fleet

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// silenceCopyInterval is the time between two calls of Mover.expireSilenceCopies.
const silenceCopyInterval = time.Second

// expireSilenceCopies ends each copy of a silence whose original an operator has expired in another cell.
func (m *Mover) expireSilenceCopies(ctx context.Context) error {
	if !m.options.Incidents.HasSilenceCopies(m.node.GetCellTime()) {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(m.getState().Cells), func(cell api.Cell) bool {
		return cell.Name == m.ownership.cell || cell.State == api.CellRemoved
	})
	return errors.Join(m.callCells(others, func(cell string) error {
		originals, err := m.cells.ListSilences(ctx, cell)
		if err != nil {
			return err
		}
		return m.options.Incidents.ExpireSilenceCopies(ctx, m.node, originals)
	})...)
}

// ListSilences implements Cells.
func (v *View) ListSilences(ctx context.Context, cell string) ([]api.Silence, error) {
	cellClient, err := v.getClient(cell)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	silences, err := cellClient.Silences(ctx, true)
	return silences, wrapCellError(cell, err)
}
