package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// sendHistory has the target of move copy the final verdicts and alerts of the cluster name. The pause copies those that are added
// during the last round, so the rounds go on while they are long, unless they keep getting longer. One longer round proves nothing:
// the first can be the end of an earlier request's copy.
func (m *Mover) sendHistory(ctx context.Context, name string, move api.Move) error {
	const maxRoundCount, maxGrowthCount, maxLastRoundDuration = 20, 3, 500 * time.Millisecond
	previousDuration, growthCount := time.Duration(math.MaxInt64), 0
	for roundCount := 1; ; roundCount++ {
		startTime := m.options.GetTime()
		err := m.cells.CopyHistory(ctx, name, HistoryRequest{Move: move, SourceID: m.node.GetCellID()})
		duration := m.options.GetTime().Sub(startTime)
		if duration >= previousDuration {
			growthCount++
		}
		if err != nil || duration <= maxLastRoundDuration || growthCount == maxGrowthCount || roundCount == maxRoundCount {
			return err
		}
		previousDuration = duration
	}
}

// checkPinUnchanged fails if the cluster of request has been pinned to another cell than its target since it had the pin expected.
func (m *Mover) checkPinUnchanged(ctx context.Context, request api.MoveRequest, expected string) error {
	if err := m.SyncDirectory(ctx); err != nil {
		return err
	}
	if pinned := m.ownership.Index().FindPin(request.Cluster); pinned != expected && pinned != "" && pinned != request.To {
		return fmt.Errorf("%w: cluster %s has been pinned to cell %s during its move to cell %s", ErrConflict, request.Cluster, pinned, request.To)
	}
	return nil
}

func (m *Mover) runSourceSteps(ctx context.Context, name string, move api.Move) error {
	move = markPending(move)
	decided := markDone(move)
	return m.execute(ctx, name, move, func(ctx context.Context) error {
		var err error
		if m.getState().Moves[name] == move {
			// Another node may have decided meanwhile, and have dropped what the target was copying for this one.
			if err = m.decideMove(ctx, name, move); err != nil && m.node.ConfirmRead(ctx) != nil {
				return err
			}
		}
		switch recorded := m.getState().Moves[name]; recorded {
		case decided:
		case move:
			return cmp.Or(err, ErrUnavailable)
		case buildCancellation(move):
			if errors.Is(err, ErrConflict) {
				return fmt.Errorf("%w; %s", err, cancellationText)
			}
			return fmt.Errorf("%w: the move of cluster %s to cell %s has been cancelled", ErrConflict, name, move.To)
		default:
			return fmt.Errorf("%w: another request has assigned or is moving cluster %s to cell %s", ErrUnavailable, name, recorded.To)
		}
		if err := m.publishMoves(ctx, map[string]api.Move{name: decided}); err != nil {
			return err
		}
		// The Drop precedes the target's commit, so that no step is left once the cluster is checked again.
		if err := m.finalizeMove(ctx, name); err != nil {
			return err
		}
		return m.cells.AcceptMove(ctx, move.To, name, decided)
	})
}

// decideMove records move as done once the target has prepared it, unless it has been cancelled.
func (m *Mover) decideMove(ctx context.Context, name string, move api.Move) error {
	if err := m.publishMoves(ctx, map[string]api.Move{name: move}); err != nil {
		return err
	}
	// After the Fence, every acknowledged action has its published result, or waits in the chain behind a gap.
	ownership, err := m.node.ProposeLifecycle(ctx, cluster.Lifecycle{Kind: cluster.Fence, Name: name, Generation: move.Generation})
	if err != nil {
		return err
	}
	if ownership.Generation != move.Generation || !ownership.IsFenced {
		return fmt.Errorf("%w: cluster %s has reached generation %d during move %d", ErrUnavailable, name, ownership.Generation, move.Generation)
	}
	if err := m.cells.AcceptMove(ctx, move.To, name, move); err != nil {
		return m.cancelRefusedMove(ctx, name, move, err)
	}
	// Concurrent moves have not seen each other in their first check.
	if err := m.checkEligibility(ctx, name, move.To); errors.Is(err, ErrConflict) {
		return cmp.Or(m.swapMove(ctx, name, move, buildCancellation(move)), err)
	} else if err != nil {
		return err
	}
	// After the decision the cluster waits for the directory, which may have failed during the transfer.
	if err := m.publishMoves(ctx, map[string]api.Move{name: move}); err != nil {
		return err
	}
	return m.swapMove(ctx, name, move, markDone(move))
}

// withFencedCluster runs task on a cluster that leaves this cell at generation.
func (m *Mover) withFencedCluster(ctx context.Context, name string, generation uint64, task func(*cluster.Cluster) error) error {
	if err := m.syncCluster(ctx, name); err != nil {
		return err
	}
	refusal := fmt.Errorf("%w: cluster %s does not leave this cell at generation %d", ErrConflict, name, generation)
	if move := m.ownership.Index().FindMove(name); move.Generation != generation || move.From != m.ownership.cell {
		return refusal
	}
	return m.node.WithCluster(ctx, name, func(state *cluster.Cluster) error {
		if state.Ownership() != (cluster.Ownership{Generation: generation, IsFenced: true}) {
			return refusal
		}
		return task(state)
	})
}

func (m *Mover) checkFenced(ctx context.Context, name string, generation uint64) error {
	return m.withFencedCluster(ctx, name, generation, func(*cluster.Cluster) error { return nil })
}

// Export writes a part of a cluster that leaves this cell.
func (m *Mover) Export(ctx context.Context, request ExportRequest, output io.Writer) (err error) {
	if err := m.node.CheckHistory(); err != nil {
		return err
	}
	name := request.Cluster
	export := (*verdict.Store).ExportCluster
	switch request.Resource {
	case ResourceState:
		return m.exportState(ctx, name, request.Generation, output)
	case ResourceAlerts:
		return m.exportMovedAlerts(ctx, request, output)
	case ResourceRemovedCell:
		return m.exportRemovedAlerts(ctx, name, output)
	case ResourceLease:
		if err := m.checkFenced(ctx, name, request.Generation); err != nil {
			return err
		}
		return m.options.Leases.Export(name, output)
	case ResourceHistory:
		export = (*verdict.Store).ExportHistory
		if err = m.syncCluster(ctx, name); err == nil && m.ownership.Index().FindRoute(name).Cell != m.ownership.cell {
			err = fmt.Errorf("%w: cluster %s has left cell %s", ErrUnavailable, name, m.ownership.cell)
		}
	default:
		err = m.checkFenced(ctx, name, request.Generation)
	}
	if err != nil {
		return err
	}
	store, err := m.node.Verdicts()
	if err != nil {
		return err
	}
	return export(store, name, m.ownership.cell, request.Copied, output)
}

func (m *Mover) exportState(ctx context.Context, name string, generation uint64, output io.Writer) error {
	var frozen *cluster.Frozen
	err := m.withFencedCluster(ctx, name, generation, func(state *cluster.Cluster) (err error) {
		frozen, err = state.Freeze()
		return err
	})
	if err != nil {
		return err
	}
	return frozen.WriteTransfer(output)
}

// HandOverIncidents returns the open incidents of a cluster that leaves this cell.
func (m *Mover) HandOverIncidents(ctx context.Context, request incident.HandoverRequest) (incident.Handover, error) {
	if err := m.checkFenced(ctx, request.Cluster, request.Generation); err != nil {
		return incident.Handover{}, err
	}
	return m.options.Incidents.HandOver(ctx, m.node, request)
}
