package fleet

import (
	"context"
	"net/http"
	"time"

	"github.com/to-harbor/plimsoll/client"
)

const (
	followerSyncInterval = 2 * time.Second
	// maxSyncLag is how long synchronizations may fail before the status says so.
	maxSyncLag = 5 * time.Second
)

// syncAsFollower keeps the cell's copy of the directory up to date if the leader cannot, as when the cell map does not list
// the leader's host yet.
func (m *Mover) syncAsFollower(ctx context.Context) {
	if !m.node.IsControlLeader() && !m.isDirectory() && m.ownership.isRegistered(m.getState()) {
		_ = m.recordSyncError(m.SyncDirectory(ctx)) // The leader logs the failures that all nodes share.
	}
}

// recordSyncError takes and returns the result of SyncDirectory.
func (m *Mover) recordSyncError(err error) error {
	m.ownership.isAccessDenied.Store(isAccessDenied(err))
	if err == nil {
		m.ownership.syncFailedAt.Store(nil)
	} else {
		m.ownership.syncFailedAt.CompareAndSwap(nil, new(time.Now()))
		m.ownership.reloadDirectoryServers()
	}
	return err
}

func isAccessDenied(err error) bool {
	code := client.GetStatusCode(err)
	return code == http.StatusUnauthorized || code == http.StatusForbidden
}
