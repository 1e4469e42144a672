package fleet

import (
	"errors"
	"net/http"

	"github.com/to-harbor/plimsoll/client"
)

// MayBeTrialRestore reports that this instance was restored, and that the cell may still run elsewhere: the directory has
// refused it, or this node has yet to ask. If the directory does not answer, the instance counts as the real cell.
func (o *Ownership) MayBeTrialRestore() bool {
	confirmed := o.current.Load().Confirmation.Instance
	return o.cell != "" && confirmed != 0 && confirmed != o.getIdentity().Instance && !o.isDirectoryUnavailable.Load()
}

// recordSyncError takes and returns the result of Mover.SyncDirectory.
func (o *Ownership) recordSyncError(err error) error {
	if errors.Is(err, ErrConflict) || client.GetStatusCode(err) == http.StatusConflict || isAccessDenied(err) {
		o.wasRefused.Store(true)
	}
	o.isDirectoryUnavailable.Store(err != nil && !o.wasRefused.Load())
	o.isAccessDenied.Store(isAccessDenied(err))
	return err
}
