package fleet

import (
	"context"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// A move brings a cluster's ledger through the action log, and its verdicts, lease and incidents through the control log.
// A backup can end between those steps, and ends later in the action logs than in the control log. A ledger without the
// rest would make past violations read clear, and standing ones have no incident. So the cluster counts as one that arrived
// after the backup.

// dropIncompleteArrivals frees such ledgers. It precedes the confirmation, so none has an action that this instance has acknowledged.
func (m *Mover) dropIncompleteArrivals(ctx context.Context) error {
	if m.node.GetDataLossID() == 0 || len(m.getState().listMovedClusters()) == 0 {
		return nil
	}
	if err := m.node.SyncVerdicts(ctx); err != nil {
		return err
	}
	if err := m.openCommittedArrivals(ctx); err != nil {
		return err
	}
	s := m.getState()
	incomplete := m.options.Incidents.ListIncompleteArrivals(func(name string) uint64 { return s.Moves[name].Generation })
	// Another node may have confirmed the cell meanwhile, and the list then has moves that are in progress.
	if m.ownership.isConfirmed(m.getState()) {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(incomplete)) {
		generation := incomplete[name].Generation
		if !incomplete[name].IsFenced {
			generation++
		}
		for _, kind := range []cluster.LifecycleKind{cluster.Fence, cluster.Drop} {
			if _, err := m.node.ProposeLifecycle(ctx, cluster.Lifecycle{Kind: kind, Name: name, Generation: generation}); err != nil {
				return err
			}
		}
	}
	return nil
}

// openCommittedArrivals unfences each prepared arrival whose cluster has a later, cancelled move off this cell. That record
// has replaced the arrival's own, so no finalization would install the verdicts, the lease and the incidents. The cluster then
// goes on like any other that the restored state has from before its newest record.
func (m *Mover) openCommittedArrivals(ctx context.Context) error {
	s := m.getState()
	for _, name := range slices.Sorted(maps.Keys(s.Moves)) {
		move := s.Moves[name]
		if !move.Cancelled || move.To != m.ownership.cell {
			continue
		}
		if generation := m.options.Incidents.FindPreparedArrival(name); generation > 0 && generation < move.Generation {
			if _, err := m.node.ProposeLifecycle(ctx, cluster.Lifecycle{Kind: cluster.Unfence, Name: name, Generation: generation}); err != nil {
				return err
			}
		}
	}
	return m.node.SyncVerdicts(ctx)
}

// isDroppedByOwner reports that cell owns the cluster name under a generation at which no Unfence can take effect.
func (s *state) isDroppedByOwner(cell, name string) bool {
	move, local := s.Moves[name], s.Local[name]
	return move.Done && move.To == cell && local.IsDropped && local.Generation >= move.Generation
}

// renewDroppedCluster gives a cluster for which isDroppedByOwner holds a later record, under which it opens without a ledger.
func (m *Mover) renewDroppedCluster(ctx context.Context, s *snapshot, name string) error {
	move := s.Moves[name]
	renewed := api.Move{
		Generation: s.Local[name].Generation + 1, From: move.From, To: move.To, Done: true,
		Lost: true, Deleted: move.Deleted, DeletedEpoch: move.DeletedEpoch,
	}
	if err := m.markLostClusters(ctx, map[string]api.Move{name: renewed}); err != nil {
		return err
	}
	return m.swapMove(ctx, name, move, renewed)
}
