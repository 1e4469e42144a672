package fleet

import (
	"context"
	"net/http"
	"time"

	"github.com/to-harbor/plimsoll/client"
)

const followerSyncInterval = 2 * time.Second

// syncAsFollower keeps the cell's copy of the directory up to date if the leader cannot, as when the cell map does not list
// the leader's host yet. In a restored cell that is not confirmed, it finds out whether this node may report a lost quorum.
func (m *Mover) syncAsFollower(ctx context.Context) {
	isRestored := m.ownership.isUnconfirmedRestore
	// The second call sees the state that ConfirmRead has waited for.
	if !m.node.IsControlLeader() && isRestored() && m.node.ConfirmRead(ctx) == nil && isRestored() && m.ownership.getIdentity().Instance != 0 {
		m.collectTrialEvidence(ctx, nil)
	}
	if !m.node.IsControlLeader() && !m.isDirectory() && m.ownership.isRegistered(m.getState()) {
		_ = m.recordSyncError(ctx, m.SyncDirectory(ctx)) // The leader logs the failures that all nodes share.
	}
}

func isAccessDenied(err error) bool {
	code := client.GetStatusCode(err)
	return code == http.StatusUnauthorized || code == http.StatusForbidden
}
