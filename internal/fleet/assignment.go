package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Invariant, once a cell has a key: it acknowledges the first action of a new cluster, or of a deleted one, only after the
// directory has a record of that. So no two cells take one cluster for new, and a restore omits none.

// firstSyncTimeout bounds the delay of a node's first acknowledgement while the fleet is unreachable.
const firstSyncTimeout = 2 * TermInterval

// needsRecord reports that epoch recreates a deleted cluster of this cell, and that the directory may not know.
func (o *Ownership) needsRecord(s *snapshot, epoch string) bool {
	name, number := action.SplitEpoch(epoch)
	if s.Authority.Key == "" || s.Revision == 0 {
		return false
	}
	return s.Unpublished[name] || s.wasDeleted(name) && number > o.leases.Load().GetDeletedEpoch(name)
}

// CanAssign reports whether the cluster name has no owner, and this cell as its home could give it one.
func (o *Ownership) CanAssign(name string) bool {
	s := o.current.Load()
	return o.isRegistered(s) && s.isUnassigned(name) && s.index.FindRoute(name).Cell == o.cell
}

// prepareClusters resolves each cause of ErrUnassigned but a new cluster.
func (m *Mover) prepareClusters(ctx context.Context, clusters []string) error {
	if err := m.runFirstSync(ctx); err != nil {
		return err
	}
	for _, epoch := range clusters {
		if s := m.getState(); s.index.FindRoute(epoch).Cell == m.ownership.cell && s.index.FindMove(epoch).Done && m.ownership.needsRecord(s, epoch) {
			name, _ := action.SplitEpoch(epoch)
			if err := m.publishRecreation(ctx, name); err != nil {
				return m.newAssignmentError(name, err)
			}
		}
	}
	return nil
}

// runFirstSync asks the fleet before the first acknowledgement of this process, because the cell's disks may be old copies,
// or it may have been replaced. If nobody answers, it fails for firstSyncTimeout, in which a replacement's token arrives.
// After that the cell checks its clusters alone.
func (m *Mover) runFirstSync(ctx context.Context) error {
	o := m.ownership
	if !o.awaitsFirstSync.Load() {
		return nil
	}
	if err := m.node.ConfirmRead(ctx); err != nil {
		return err
	}
	o.firstSyncAt.CompareAndSwap(nil, new(m.node.GetCellTime()))
	// An instance that is not registered has nobody to ask, or learns everything from its registration.
	if o.isRegistered(m.getState()) && !m.askFleet(ctx) {
		if m.node.GetCellTime().Sub(*o.firstSyncAt.Load()).Abs() < firstSyncTimeout {
			return fmt.Errorf("%w: the node has just started, and no other cell has answered it", ErrUnavailable)
		}
		_ = m.askOtherCells(ctx) // A task repeats it.
	}
	o.awaitsFirstSync.Store(false)
	return nil
}

// askFleet merges the terms and the finished moves of the directory, or in the directory those of every cell.
func (m *Mover) askFleet(ctx context.Context) (hasAnswer bool) {
	ctx, cancel := context.WithTimeout(ctx, firstSyncTimeout)
	defer cancel()
	if !m.isDirectory() {
		return m.SyncDirectory(ctx) == nil
	}
	var isAnswered atomic.Bool
	err := m.visitReports(ctx, func(cell string, report Report, err error) error {
		termsErr := m.detectSuccessor(ctx, report)
		if err != nil || report.Instance != m.getState().Instances[cell] {
			return termsErr
		}
		isAnswered.Store(true)
		// The directory can refuse a pending move, which its source publishes itself.
		maps.DeleteFunc(report.CellMap.Moves, func(_ string, move api.Move) bool { return !move.Done })
		return errors.Join(termsErr, m.proposeMoves(ctx, selectNewer(report.CellMap.Moves, m.getState().Moves)))
	})
	return err == nil && isAnswered.Load()
}

// publishRecreation records that the deleted cluster name has input again. Only its owner may create that record, so it
// commits it first, and refuses the cluster until the directory has it.
func (m *Mover) publishRecreation(ctx context.Context, name string) error {
	if err := m.SyncDirectory(ctx); err != nil {
		return err
	}
	if s := m.getState(); s.wasDeleted(name) && s.Moves[name].Done && s.Moves[name].To == m.ownership.cell {
		err := m.proposeCommand(ctx, command{
			Moves: map[string]api.Move{name: m.buildRecreation(s, name)}, Expected: map[string]api.Move{name: s.Moves[name]}, Unpublished: map[string]bool{name: true},
		})
		if err != nil {
			return err
		}
	}
	if err := m.publishMoves(ctx, map[string]api.Move{name: m.getState().Moves[name]}); err != nil {
		return err
	}
	if err := m.proposeCommand(ctx, command{Unpublished: map[string]bool{name: false}}); err != nil {
		return err
	}
	return m.finalizeMove(ctx, name)
}

// commitAssignments offers assignments to the directory, and returns once this cell has the records that stand.
func (m *Mover) commitAssignments(ctx context.Context, assignments map[string]api.Move) error {
	names := slices.Sorted(maps.Keys(assignments))
	var err error
	switch {
	case m.getState().Authority.Key == "":
		err = m.assignWithoutDirectory(ctx, assignments)
	case m.isDirectory() && m.getState().Confirmation.IsSuccessor:
		err = m.checkDirectory(ctx)
	case m.isDirectory():
		err = m.proposeMoves(ctx, assignments)
	default:
		if err = m.publishMoves(ctx, assignments); err == nil {
			err = m.SyncDirectory(ctx)
		}
	}
	if err != nil {
		return m.newAssignmentError(names[0], err)
	}
	isTarget := map[string]bool{}
	for _, name := range names {
		isTarget[m.getState().Moves[name].To] = true
	}
	delete(isTarget, m.ownership.cell)
	m.cells.RequestSync(ctx, slices.Sorted(maps.Keys(isTarget))) // This only saves the client a retry.
	return nil
}

// assignWithoutDirectory is the assignment of release 0.2.0, whose nodes can be members until feature.Grants is active.
func (m *Mover) assignWithoutDirectory(ctx context.Context, assignments map[string]api.Move) error {
	expected, departed := map[string]api.Move{}, map[string]api.Move{}
	for name := range assignments {
		expected[name] = api.Move{}
	}
	if err := m.proposeCommand(ctx, command{Moves: assignments, Expected: expected}); err != nil {
		return err
	}
	// Another node may have been first. An assignment to this cell is published later.
	for name := range assignments {
		if move := m.getState().Moves[name]; move.Generation == 0 && move.Done && move.To != m.ownership.cell {
			departed[name] = move
		}
	}
	return m.publishMoves(ctx, departed)
}

// newAssignmentError has only the text of cause, whose status code could make a source give up.
func (m *Mover) newAssignmentError(name string, cause error) error {
	return fmt.Errorf("%w: the new cluster %s waits for the directory in cell %s: %s", ErrUnavailable, name, m.getDirectory(), cause.Error())
}
