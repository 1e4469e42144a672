package fleet

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// A cell that was replaced or removed, or has started empty, learns of no later cell. Its feed of the fleet would omit the
// alerts of those without a notice, so a follower's node looks for one in the other cells' maps, with the follower's token.

// isSynchronized reports whether this cell is the directory, or has reached it at the last attempt.
func (o *Ownership) isSynchronized() bool {
	return o.isRegistered(o.current.Load()) && o.syncFailedAt.Load() == nil
}

// checkUnlistedCell fails if watchUnlistedCells has found a cell that this cell's map still lacks.
func (v *View) checkUnlistedCell() error {
	name := v.unlistedCell.Load()
	if name == nil || v.ownership.isSynchronized() || findCellIndex(v.ownership.Index().CellMap(), *name) >= 0 {
		return nil
	}
	return fmt.Errorf("%w: cell %s does not follow the directory, and its cell map lacks cell %s: ask another cell", ErrUnavailable, v.ownership.cell, *name)
}

// watchUnlistedCells returns the first error of checkUnlistedCell, or that of ctx.
func (v *View) watchUnlistedCells(ctx context.Context) error {
	for ticks := time.Tick(availabilityInterval); ; {
		if !v.ownership.isSynchronized() {
			v.findUnlistedCell(ctx)
		}
		if err := v.checkUnlistedCell(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
	}
}

func (v *View) findUnlistedCell(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cellStatusTimeout)
	defer cancel()
	own := v.ownership.Index().CellMap()
	for _, other := range forEachCell(v.listCells(), func(cell string) (other api.CellMap) {
		// The parameter leaves out the records of all other clusters. A failure leaves other empty.
		_ = v.callCell(ctx, cell, http.MethodGet, "/v1/cells?cluster=none", nil, &other)
		return other
	}) {
		index := slices.IndexFunc(other.Cells, func(cell api.Cell) bool { return findCellIndex(own, cell.Name) < 0 })
		if index >= 0 && (other.Revision > own.Revision || other.Term > own.Term) {
			v.unlistedCell.Store(&other.Cells[index].Name)
		}
	}
}
