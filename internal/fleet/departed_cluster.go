package fleet

import (
	"cmp"
	"time"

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

// FindPeerStart returns the newest time before limit at which an instance of another cell got its grant, or zero. The
// predecessor of that instance may have paged for the cluster name, so the result is also zero if no move of it has started.
func (o *Ownership) FindPeerStart(name string, limit time.Time) (newest time.Time) {
	s := o.current.Load()
	if o.cell == "" || s.index.FindMove(name).Generation == 0 {
		return newest
	}
	for cell, term := range s.Authority.Terms {
		// The term of a named cell is the Unix time of its grant in milliseconds, or later.
		if startTime := time.UnixMilli(int64(term)).UTC(); cell != "" && cell != o.cell && startTime.Before(limit) && startTime.After(newest) {
			newest = startTime
		}
	}
	return newest
}
