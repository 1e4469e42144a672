package fleet

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/incident"
)

const (
	// chunkBytes is the size of one control entry. Only one is in flight, so an import does not crowd out results.
	chunkBytes   = 512 << 10
	chunkTimeout = 30 * time.Second
)

// ExportCluster writes the state of a cluster that this cell has sealed at generation.
func (m *Mover) ExportCluster(ctx context.Context, cluster string, generation uint64, output io.Writer) error {
	if err := m.syncCluster(ctx, cluster); err != nil {
		return err
	}
	var transfer *evaluator.Transfer
	var prepareErr error
	err := m.node.WithEvaluator(ctx, func(state *evaluator.Evaluator) {
		if move := state.MoveState(cluster); move.Generation == generation && move.Sealed && !move.Dropped {
			transfer, prepareErr = state.PrepareTransfer(cluster)
		} else {
			prepareErr = fmt.Errorf("%w: cluster %s has no sealed state of generation %d", ErrConflict, cluster, generation)
		}
	})
	if err != nil {
		return err
	}
	if prepareErr != nil {
		return prepareErr
	}
	store, err := m.node.Verdicts()
	if err != nil {
		return err
	}
	return store.WriteTransfer(transfer, output)
}

// HandOverIncidents returns the open incidents of a cluster whose state the target of its move has imported.
func (m *Mover) HandOverIncidents(ctx context.Context, request incident.HandoverRequest) (incident.Handover, error) {
	if err := m.syncCluster(ctx, request.Cluster); err != nil {
		return incident.Handover{}, err
	}
	if move := m.ownership.Index().FindMove(request.Cluster); move.Generation != request.Generation || move.From != m.ownership.cell {
		return incident.Handover{}, fmt.Errorf("%w: cluster %s does not leave this cell at generation %d", ErrConflict, request.Cluster, request.Generation)
	}
	return m.incidents.HandOver(ctx, m.node, request)
}

// runTargetSteps adopts the incidents after the import, when the source has raised its last alert, and before it
// takes ownership, when this cell can raise its first.
func (m *Mover) runTargetSteps(ctx context.Context, cluster string, move api.Move, source *client.Client) error {
	if m.isFinished(cluster, move) {
		return nil
	}
	if err := m.ensureImported(ctx, cluster, move, source); err != nil {
		return err
	}
	var handover incident.Handover
	request := m.incidents.NewHandoverRequest(cluster, move.Generation)
	if err := source.Call(ctx, http.MethodPost, "/v1/moves/"+cluster+"/incidents", request, &handover); err != nil {
		return wrapCellError(move.From, err)
	}
	if err := incident.Adopt(ctx, m.node, handover); err != nil {
		return err
	}
	return m.recordMove(ctx, cluster, markDone(move))
}

// ensureImported returns nil only after the evaluator confirms the import. It trusts the evaluator over the
// outcome of its own transfer, because another node can run the same import concurrently.
func (m *Mover) ensureImported(ctx context.Context, cluster string, move api.Move, source *client.Client) error {
	isImported, err := m.isImported(ctx, cluster, move)
	var transferErr error
	if err == nil && !isImported {
		transferErr = m.importCluster(ctx, cluster, move, source)
		isImported, err = m.isImported(ctx, cluster, move)
	}
	switch {
	case err != nil:
		return err
	case isImported:
		return nil
	case transferErr != nil:
		return transferErr
	default:
		return fmt.Errorf("%w: cell %s refused the state of cluster %s; its nodes log the cause", ErrConflict, move.To, cluster)
	}
}

func (m *Mover) isImported(ctx context.Context, cluster string, move api.Move) (bool, error) {
	if err := m.node.SyncControl(ctx); err != nil {
		return false, err
	}
	var generation uint64
	if err := m.node.WithEvaluator(ctx, func(state *evaluator.Evaluator) { generation = state.MoveState(cluster).Generation }); err != nil {
		return false, err
	}
	return generation >= move.Generation, nil
}

// importCluster copies the source's export into this cell's control log.
func (m *Mover) importCluster(ctx context.Context, cluster string, move api.Move, source *client.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(chunkTimeout, cancel)
	defer timeout.Stop()
	export, err := source.Download(ctx, "", fmt.Sprintf("/v1/moves/%s/state?generation=%d", cluster, move.Generation))
	if err != nil {
		return wrapCellError(move.From, err)
	}
	defer export.Close()
	command := evaluator.Command{Kind: evaluator.CommandImportChunk, Name: cluster, Generation: move.Generation, TransferID: rand.Uint64()}
	for ; command.Kind == evaluator.CommandImportChunk && !m.isFinished(cluster, move); command.Index++ {
		timeout.Reset(chunkTimeout)
		if command.Data, err = io.ReadAll(io.LimitReader(export, chunkBytes)); err != nil {
			return wrapCellError(move.From, err)
		}
		if len(command.Data) == 0 {
			command.Kind = evaluator.CommandFinishImport
		}
		if err := m.node.ProposeEvaluatorCommand(ctx, command.Encode()); err != nil {
			return err
		}
	}
	return nil
}
