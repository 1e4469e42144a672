package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// Reconcile synchronizes this cell with the directory, and then brings its clusters and its configuration in line with
// its copy. The second part does not depend on the first.
func (m *Mover) Reconcile(ctx context.Context) error {
	if err := m.node.ConfirmRead(ctx); err != nil {
		return err
	}
	failures := []error{m.confirmUpgradedCell(ctx), m.recordSyncError(m.SyncDirectory(ctx))}
	if !m.ownership.isConfirmed(m.getState()) {
		return errors.Join(failures...)
	}
	s, isListed := m.getState(), m.listLocalClusters()
	unfinished := slices.DeleteFunc(slices.Collect(maps.Keys(s.Moves)), func(name string) bool { return !m.needsFinalization(s, name, isListed[name]) })
	lacksAlerts := false
	for _, name := range slices.Sorted(slices.Values(unfinished)) {
		// A silent cell would delay each restored cluster by a timeout.
		if !lacksAlerts || !s.isUnknown(name) {
			err := m.finalizeMove(ctx, name)
			failures, lacksAlerts = append(failures, err), lacksAlerts || errors.Is(err, errAlertsUnavailable)
		}
	}
	return errors.Join(append(failures, m.recordRecreatedClusters(ctx, isListed), m.applySharedConfig(ctx), m.recordLostArchives(ctx), m.recordAttachments(ctx))...)
}

// recordLostArchives lets the notice about an archive that a restore has discarded expire, as the archive would have.
func (m *Mover) recordLostArchives(ctx context.Context) error {
	for _, cell := range m.ownership.Index().CellMap().Cells {
		if cell.State != api.CellRemoved || !m.isDirectory() {
			continue
		}
		store, err := m.node.Verdicts()
		if err == nil && m.ownership.AwaitsArchive(store, cell.Name) {
			err = m.recoverArchive(ctx, cell.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listLocalClusters returns the names, without epochs, of the clusters that have reported to this cell.
func (m *Mover) listLocalClusters() map[string]bool {
	isListed := map[string]bool{}
	for _, status := range m.node.Status().Clusters {
		if name, _ := action.SplitEpoch(status.Cluster); status.HasReported() {
			isListed[name] = true
		}
	}
	return isListed
}

// needsFinalization reports whether the action log lags behind a finished move of the cluster name.
func (m *Mover) needsFinalization(s *snapshot, name string, isListed bool) bool {
	move := s.Moves[name]
	local, isTracked := s.Local[name]
	isBehind := local.Generation < move.Generation || local.Generation == move.Generation && local.IsFenced && !local.IsDropped
	switch {
	case s.isDroppedByOwner(m.ownership.cell, name):
		return true
	case !move.Done || !isBehind:
		return false
	case move.To == m.ownership.cell || move.From == m.ownership.cell:
		return true
	default: // A restored cell can have a cluster that has moved twice since.
		return (isListed || isTracked) && !local.IsDropped
	}
}

// finalizeMove opens the cluster name if its finished move makes this cell the owner, and otherwise frees it.
func (m *Mover) finalizeMove(ctx context.Context, name string) error {
	if s := m.getState(); s.isDroppedByOwner(m.ownership.cell, name) {
		if err := m.renewDroppedCluster(ctx, s, name); err != nil {
			return err
		}
	}
	s := m.getState()
	if !m.needsFinalization(s, name, false) && !m.needsFinalization(s, name, m.listLocalClusters()[name]) {
		return nil
	}
	move := s.Moves[name]
	finalize := m.releaseCluster
	if move.To == m.ownership.cell {
		finalize = m.openCluster
	}
	local, err := finalize(ctx, name, move)
	if err != nil || !isLater(local, m.getState().Local[name]) {
		return err
	}
	// The entry had no effect, and so no result has told of the ownership. That happens in migrated data.
	return m.proposeCommand(ctx, command{Local: map[string]cluster.Ownership{name: local}})
}

func (m *Mover) openCluster(ctx context.Context, name string, move api.Move) (cluster.Ownership, error) {
	hasEarlierState := false
	if m.getState().Local[name].Generation < move.Generation {
		local, err := m.readCluster(ctx, name)
		if err != nil {
			return cluster.Ownership{}, err
		}
		hasEarlierState = local.IsLive || local.Generation < move.Generation && local.IsFenced && !local.IsDropped
		// This cell was restored from before the cluster arrived. It starts without a ledger, so verdicts that it has from
		// an earlier stay, or from a part of the transfer, would contradict its chain.
		hasNoState := local.IsDropped || !local.IsFenced && !local.IsLive && !move.Cancelled
		if local.Generation < move.Generation && hasNoState {
			if err := m.deleteVerdicts(ctx, name, move.Generation); err != nil {
				return cluster.Ownership{}, err
			}
		}
		if local.Generation < move.Generation && (m.getState().isUnknown(name) || move.Lost && local.IsDropped) {
			if err := m.copyRaisedAlerts(ctx, name); err != nil {
				return cluster.Ownership{}, err
			}
		}
	}
	// A cluster that goes on from the state of a backup can still be in that epoch.
	if !hasEarlierState {
		if err := m.options.Leases.RaiseDeletedEpoch(ctx, m.node, name, move.DeletedEpoch); err != nil {
			return cluster.Ownership{}, err
		}
	}
	return m.node.ProposeLifecycle(ctx, cluster.Lifecycle{Kind: cluster.Unfence, Name: name, Generation: move.Generation})
}

func (m *Mover) releaseCluster(ctx context.Context, name string, move api.Move) (cluster.Ownership, error) {
	if m.getState().Local[name].Generation < move.Generation {
		if _, err := m.node.ProposeLifecycle(ctx, cluster.Lifecycle{Kind: cluster.Fence, Name: name, Generation: move.Generation}); err != nil {
			return cluster.Ownership{}, err
		}
	}
	local, err := m.node.ProposeLifecycle(ctx, cluster.Lifecycle{Kind: cluster.Drop, Name: name, Generation: move.Generation})
	if err == nil && move.Cancelled && move.From == m.ownership.cell {
		// This follows the Drop, because the result of a Fence lists the epochs again.
		err = m.deleteVerdicts(ctx, name, move.Generation)
	}
	return local, err
}

func (m *Mover) deleteVerdicts(ctx context.Context, name string, generation uint64) error {
	return m.node.Propose(ctx, verdict.TransferMachineName, verdict.EncodeReset(name, generation))
}

// ResumeMoves finishes each move from this cell that has been pending since the previous call. If that fails, it cancels
// the move, so that a lost command or a lost target pauses a cluster for seconds only. Calls must not overlap.
func (m *Mover) ResumeMoves(ctx context.Context) error {
	previous := m.lastPending
	m.lastPending = map[string]api.Move{}
	var failures []error
	for _, name := range m.listPendingMoves() {
		move := m.getState().Moves[name]
		m.lastPending[name] = move
		if previous[name] != move || !move.IsPending() {
			continue
		}
		if _, err := m.MoveCluster(ctx, api.MoveRequest{Cluster: name, To: move.To}, getMoveRevision(move)); err != nil && m.getState().Moves[name] == move {
			_, cancelErr := m.CancelMove(ctx, name, getMoveRevision(move))
			failures = append(failures, fmt.Errorf("cancelling the move of cluster %s to cell %s: %w", name, move.To, err), cancelErr)
		}
	}
	return errors.Join(failures...)
}

// listPendingMoves returns the sorted names of the clusters that are leaving this cell.
func (m *Mover) listPendingMoves() (names []string) {
	for name, move := range m.getState().Moves {
		if move.IsPending() && move.From == m.ownership.cell {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
