package fleet

import (
	"cmp"

	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

// MayHaveLeft reports that another cell owns the cluster name, or that this one has lost data and has yet to learn what it owns.
func (o *Ownership) MayHaveLeft(name string) bool {
	s := o.current.Load()
	// A node with missing or wrong flags can lead its cell, and must then page for that cell's clusters.
	cell := cmp.Or(s.Confirmation.Cell, o.cell)
	if observation := o.buildObservation(s); cell == o.cell && observation.Instance.DataLossID != 0 && observation.GetState() == membership.Unconfirmed {
		return true
	}
	move := s.index.FindMove(name)
	return move.Generation > 0 && move.Done && move.To != cell
}
