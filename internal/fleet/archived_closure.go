package fleet

import (
	"context"
	"fmt"
	"time"
)

// closureWaitTimeout keeps a load within the timeout of its callers.
const closureWaitTimeout = 500 * time.Millisecond

// closureUpload is the result of archiveClosure's last upload, at revision of the cell map.
type closureUpload struct {
	revision uint64
	err      error
}

// archiveClosure fails until the archive has all actions of this cell, which is closed at revision of the cell map and has no
// cluster. Its nodes are switched off after the removal. The upload outlives the call, and a later call gets its result.
func (m *Mover) archiveClosure(ctx context.Context, revision uint64) error {
	getResult := func() error {
		if last := m.lastClosureUpload.Load(); last != nil && last.revision == revision {
			return last.err
		}
		return ErrUploadPending
	}
	if !m.hasArchive() || getResult() == nil {
		return nil
	}
	waitContext, cancel := context.WithTimeout(ctx, closureWaitTimeout)
	defer cancel()
	_ = m.options.Execute(waitContext, fmt.Sprint("archive the closure ", revision), func(ctx context.Context) error {
		m.lastClosureUpload.Store(&closureUpload{revision, m.options.FlushArchive(ctx, archiveTimeout)})
		return nil
	})
	return getResult()
}
