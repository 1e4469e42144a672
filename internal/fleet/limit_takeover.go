package fleet

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// IsLimitStandby reports whether this cell may page for the fleet's limits in place of the directory's cell. A cell that
// is being drained may not, since it cannot be removed while it has an open incident.
func (o *Ownership) IsLimitStandby() bool {
	s, node := o.current.Load(), o.node.Load()
	return o.HasSharedConfig() && s.Directory != o.cell && o.isRegistered(s) && s.getCellState(o.cell) == api.CellActive &&
		node != nil && (*node).GetFeatureVersion().Has(feature.LimitTakeover)
}

// IsDirectorySilent reports whether this node's last synchronization has failed. A directory that refuses its credentials is running.
func (o *Ownership) IsDirectorySilent() bool {
	return o.syncFailedAt.Load() != nil && !o.isAccessDenied.Load()
}
