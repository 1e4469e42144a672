package fleet

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

const (
	// partBytes is the size of one log entry of a transfer.
	partBytes = 512 << 10
	// statePartWindow parts of the state are in flight at once, because the cluster is paused meanwhile. More would
	// delay the other clusters of its log (journal/move-pause.md).
	statePartWindow = 8
	// The concurrent transfers of a node share maxStateParts, because the log makes several copies of a part in flight.
	maxStateParts = 2 * statePartWindow
)

// inboundMove is one attempt at the target's steps.
type inboundMove struct {
	*Mover
	name string
	move api.Move
}

func (m *Mover) runTargetSteps(ctx context.Context, name string, move api.Move) error {
	inbound := &inboundMove{Mover: m, name: name, move: markPending(move)}
	if move.Done {
		return m.execute(ctx, name, move, inbound.commit)
	}
	return m.execute(ctx, name, move, inbound.prepare)
}

// HistoryRequest asks the target of a move that has not begun to copy the cluster's final verdicts.
type HistoryRequest struct {
	Move api.Move `json:"move"`
	// SourceID is the ID of the source cell.
	SourceID uint64 `json:"source_id"`
}

// CopyHistory copies the verdicts that the rest of the move then leaves out, so that its pause does not grow with the
// cluster's history. No query reaches them until then.
func (m *Mover) CopyHistory(ctx context.Context, name string, request HistoryRequest) error {
	move := request.Move
	if err := m.checkMove(ctx, name, move); err != nil {
		return err
	}
	// This cell may still have an earlier move of the cluster as pending, or take itself for the owner. Its former
	// retention could delete the verdicts.
	if err := m.syncSharedConfig(ctx); err != nil {
		return err
	}
	err := m.options.Execute(ctx, fmt.Sprint(name, request), func(ctx context.Context) error {
		store, err := m.node.Verdicts()
		if err != nil {
			return err
		}
		history := verdict.History{Name: name, Generation: move.Generation, SourceID: request.SourceID, Previous: store.GetImport(name)}
		// The record of a move precedes its verdicts. So if there is none, Previous is from before they were complete.
		switch index := m.ownership.Index(); {
		case move.To != m.ownership.cell:
			return fmt.Errorf("%w: cell %s is not the target of the move", ErrInvalid, m.ownership.cell)
		case index.FindMove(name).Generation >= move.Generation:
			return nil // The move has begun, or the source will find that it cannot.
		case index.FindMove(name).To == m.ownership.cell || index.FindRoute(name).Cell == m.ownership.cell:
			return fmt.Errorf("%w: cluster %s is in cell %s or is moving there", ErrUnavailable, name, m.ownership.cell)
		}
		return m.cells.Download(ctx, move.From, buildExportRequest(name, move, ResourceHistory, history.Previous), func(ctx context.Context, input io.Reader) error {
			return verdict.SplitHistory(history, input, partBytes, func(payload []byte) error {
				if err := m.node.Propose(ctx, verdict.TransferMachineName, payload); err != nil {
					return fmt.Errorf("%w: %s", ErrUnavailable, err.Error()) // A retry selects a later generation.
				}
				return nil
			})
		})
	})
	if err != nil {
		return err
	}
	// A store that is down thus refuses the move before the cluster is paused.
	return m.archiveArrival(ctx, name, move, slowArchiveTimeout)
}

func buildExportRequest(name string, move api.Move, resource Resource, progress verdict.ImportProgress) ExportRequest {
	request := ExportRequest{Cluster: name, Generation: move.Generation, Resource: resource}
	if progress.Generation == move.Generation {
		request.Copied = progress.Copied
	}
	return request
}

// prepare leaves the cluster fenced in this cell, with everything that its Unfence needs.
func (i *inboundMove) prepare(ctx context.Context) error {
	instance := i.ownership.buildObservation(i.getState()).Instance
	// The first check keeps a refused move from blocking the cluster here. The second follows the record, after which
	// this cell acknowledges no action of the cluster.
	if isAdopted, err := i.checkAdopted(ctx); err != nil {
		return err
	} else if isAdopted && i.node.GetDataLossID() != 0 && i.getState().isUnknown(i.name) {
		// A node that found the arrival incomplete after the loss of data may have yet to commit its Drop.
		return i.newDiscardedError()
	}
	if err := i.recordMove(ctx, i.name, i.move); err != nil {
		return err
	}
	isAdopted, err := i.checkAdopted(ctx)
	if err == nil && !isAdopted {
		err = i.adoptCluster(ctx)
	}
	if err != nil {
		return err
	}
	if err := i.cells.Download(ctx, i.move.From, ExportRequest{Cluster: i.name, Generation: i.move.Generation, Resource: ResourceLease}, i.copyLease); err != nil {
		return err
	}
	handover, err := i.cells.HandOverIncidents(ctx, i.move.From, i.options.Incidents.NewHandoverRequest(i.name, i.move.Generation))
	if err != nil {
		return err
	}
	if err := incident.Adopt(ctx, i.node, handover); err != nil {
		return err
	}
	if err := i.archiveArrival(ctx, i.name, i.move, archiveTimeout); err != nil {
		return err
	}
	return i.checkPrepared(ctx, instance)
}

// checkPrepared fails unless the instance that began the preparation still is the cell, and has the ledger. The source frees
// its own after a success, and a forced recovery can have discarded any of the earlier steps.
func (i *inboundMove) checkPrepared(ctx context.Context, instance membership.Instance) error {
	if err := i.syncCluster(ctx, i.name); err != nil {
		return err
	}
	isAdopted, err := i.checkAdopted(ctx)
	if err == nil && (!isAdopted || i.ownership.buildObservation(i.getState()).Instance != instance) {
		return i.newDiscardedError()
	}
	return err
}

func (i *inboundMove) newDiscardedError() error {
	return fmt.Errorf("%w: a restore or a forced recovery of cell %s has discarded move %d of cluster %s", ErrUnavailable, i.move.To, i.move.Generation, i.name)
}

// checkAdopted reports whether the Adopt of this move has taken effect. It fails if that would replace a live cluster.
func (i *inboundMove) checkAdopted(ctx context.Context) (bool, error) {
	local, err := i.readCluster(ctx, i.name)
	isAdopted := local.Generation == i.move.Generation
	if i.getState().Moves[i.name].Generation > i.move.Generation {
		return false, fmt.Errorf("%w: move %d of cluster %s has ended", ErrUnavailable, i.move.Generation, i.name)
	}
	if isAdopted && local.IsDropped {
		return false, i.newDiscardedError()
	}
	if !isAdopted && (local.IsLive || local.Generation > i.move.Generation) {
		return false, newOwnHistoryError(i.move.To, i.name)
	}
	return isAdopted, err
}

func (i *inboundMove) adoptCluster(ctx context.Context) error {
	// The source is fenced, so it has evaluated no action under a later configuration than the directory has now.
	if err := i.syncSharedConfig(ctx); err != nil {
		return err
	}
	store, err := i.node.Verdicts()
	if err != nil {
		return err
	}
	if err := i.cells.Download(ctx, i.move.From, buildExportRequest(i.name, i.move, ResourceVerdicts, store.GetImport(i.name)), i.copyVerdicts); err != nil {
		return err
	}
	if progress := store.GetImport(i.name); progress.Generation != i.move.Generation || !progress.IsFinished || progress.IsReset {
		return fmt.Errorf("%w: generation %d has replaced the verdicts of move %d of cluster %s", ErrUnavailable, progress.Generation, i.move.Generation, i.name)
	}
	if err := i.cells.Download(ctx, i.move.From, ExportRequest{Cluster: i.name, Generation: i.move.Generation, Resource: ResourceState}, i.copyState); err != nil {
		return err
	}
	ownership, err := i.node.ProposeLifecycle(ctx, cluster.Lifecycle{Kind: cluster.Adopt, Name: i.name, Generation: i.move.Generation})
	if err == nil && ownership.Generation < i.move.Generation {
		return fmt.Errorf("%w: cell %s has not adopted the state of cluster %s; its nodes log the cause", ErrUnavailable, i.move.To, i.name)
	}
	return err
}

func (i *inboundMove) copyVerdicts(ctx context.Context, input io.Reader) error {
	return verdict.SplitTransfer(i.name, i.move.Generation, i.node.GetFeatureVersion(), input, partBytes, func(payload []byte) error {
		return i.node.Propose(ctx, verdict.TransferMachineName, payload)
	})
}

func (i *inboundMove) copyLease(ctx context.Context, input io.Reader) error {
	return lease.Import(ctx, i.node, i.name, i.move.Generation, input)
}

func (i *inboundMove) copyState(ctx context.Context, input io.Reader) error {
	part := cluster.TransferPart{Name: i.name, Generation: i.move.Generation, AttemptID: i.options.DrawAttemptID()}
	i.stateCopyCount.Add(1)
	defer i.stateCopyCount.Add(-1)
	for !part.IsLast {
		var parts []cluster.TransferPart
		window := max(1, min(statePartWindow, maxStateParts/int(i.stateCopyCount.Load())))
		for ; !part.IsLast && len(parts) < window; part.Index++ {
			var data bytes.Buffer
			data.Grow(partBytes + bytes.MinRead)
			if _, err := data.ReadFrom(io.LimitReader(input, partBytes)); err != nil {
				return err
			}
			part.Data, part.IsLast = data.Bytes(), data.Len() < partBytes
			parts = append(parts, part)
		}
		if err := i.node.ProposeTransferParts(ctx, parts); err != nil {
			return err
		}
	}
	return nil
}

// commit makes this cell the owner. It accepts actions from the entry that publishes the Unfence.
func (i *inboundMove) commit(ctx context.Context) error {
	if recorded := i.getState().Moves[i.name]; !isSameMove(i.move, recorded) && recorded.Generation <= i.move.Generation {
		return fmt.Errorf("%w: cell %s has not prepared move %d of cluster %s", ErrConflict, i.move.To, i.move.Generation, i.name)
	}
	if err := i.recordMove(ctx, i.name, markDone(i.move)); err != nil {
		return err
	}
	return i.finalizeMove(ctx, i.name)
}
