package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cellmap"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/incident"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

const (
	moveTimeout         = time.Hour
	announcementTimeout = 2 * time.Second
)

// Node is the part of *node.Node that a move uses.
type Node interface {
	SyncControl(ctx context.Context) error
	SyncVerdicts(ctx context.Context) error
	Propose(ctx context.Context, extensionName string, payload []byte) error
	ProposeEvaluatorCommand(ctx context.Context, payload []byte) error
	WithEvaluator(ctx context.Context, task func(*evaluator.Evaluator)) error
	Verdicts() (*verdict.Store, error)
}

// Mover runs this cell's side of cluster moves. Every step is an idempotent entry in a control log, so any node
// can resume a move by running all steps again. journal/cells.md has the argument for its safety.
type Mover struct {
	node      Node
	ownership *Ownership
	view      *View
	incidents *incident.Tracker
	running   singleflight.Group
}

// NewMover returns the mover of the cell of node.
func NewMover(node Node, view *View, incidents *incident.Tracker) *Mover {
	return &Mover{node: node, ownership: view.ownership, view: view, incidents: incidents}
}

// MoveCluster moves a cluster of this cell to another cell, or resumes that move. The move goes on if ctx ends.
func (m *Mover) MoveCluster(ctx context.Context, request api.MoveRequest) (api.Move, error) {
	if err := m.syncCluster(ctx, request.Cluster); err != nil {
		return api.Move{}, err
	}
	target, err := m.view.getClient(request.To)
	if err != nil {
		return api.Move{}, err
	}
	index := m.ownership.Index()
	move, route := index.FindMove(request.Cluster), index.FindRoute(request.Cluster)
	switch isMoving := route.MovingCluster != ""; {
	case isMoving && move.To != request.To:
		return move, fmt.Errorf("%w: finish the move of cluster %s to cell %s first", ErrConflict, request.Cluster, move.To)
	case isMoving:
	case route.Cell == "":
		return move, fmt.Errorf("%w: %s", ErrNoOwner, request.Cluster)
	case route.Cell != m.ownership.cell:
		return move, &MisdirectedError{Cluster: request.Cluster, Route: route, Index: index}
	case route.Cell == request.To:
		return api.Move{Generation: move.Generation, From: move.From, To: request.To, Done: true}, nil
	default:
		move = api.Move{Generation: move.Generation + 1, From: route.Cell, To: request.To}
	}
	if status := m.view.fetchReport(ctx, move.To).status; status.State != api.StateCurrent {
		return move, fmt.Errorf("%w: cell %s is not ready (%s) %s", ErrUnavailable, move.To, status.Reason, status.Error)
	}
	err = m.runDetached(ctx, request.Cluster, move, func(ctx context.Context) error {
		return m.runSourceSteps(ctx, request.Cluster, move, target)
	})
	return markDone(move), err
}

func (m *Mover) runSourceSteps(ctx context.Context, cluster string, move api.Move, target *client.Client) error {
	// The fence: from this entry on, no node acknowledges an action of the cluster.
	if err := m.recordMove(ctx, cluster, move); err != nil {
		return err
	}
	if recorded := m.ownership.Index().FindMove(cluster); markDone(recorded) != markDone(move) {
		return fmt.Errorf("%w: another request moves cluster %s to cell %s", ErrConflict, cluster, recorded.To)
	}
	// Every acknowledged action was committed before the fence, so it is in a cut before the seal.
	if err := m.node.SyncVerdicts(ctx); err != nil {
		return err
	}
	command := evaluator.Command{Kind: evaluator.CommandSeal, Name: cluster, Generation: move.Generation}
	if err := m.node.ProposeEvaluatorCommand(ctx, command.Encode()); err != nil {
		return err
	}
	if err := sendMove(ctx, target, cluster, move); err != nil {
		return wrapCellError(move.To, err)
	}
	command.Kind = evaluator.CommandDrop
	if err := m.node.ProposeEvaluatorCommand(ctx, command.Encode()); err != nil {
		return err
	}
	if err := m.recordMove(ctx, cluster, markDone(move)); err != nil {
		return err
	}
	m.announceMove(ctx, cluster, markDone(move))
	return nil
}

// announceMove tells the other cells. One that misses it redirects to the source, which redirects again.
func (m *Mover) announceMove(ctx context.Context, cluster string, move api.Move) {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	forEachCell(m.view, func(cell string) error {
		cellClient, err := m.view.getClient(cell)
		if err != nil || cell == move.From || cell == move.To {
			return err
		}
		return sendMove(ctx, cellClient, cluster, move)
	})
}

// AcceptMove handles another cell's move: it imports the cluster if this cell is the target, and otherwise
// records the new owner. The import goes on if ctx ends.
func (m *Mover) AcceptMove(ctx context.Context, cluster string, move api.Move) error {
	if err := m.syncCluster(ctx, cluster); err != nil {
		return err
	}
	source, sourceErr := m.view.getClient(move.From)
	_, targetErr := m.view.getClient(move.To)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	switch index := m.ownership.Index(); {
	case move.To == m.ownership.cell && move.From != move.To:
		return m.runDetached(ctx, cluster, move, func(ctx context.Context) error {
			return m.runTargetSteps(ctx, cluster, move, source)
		})
	case m.isFinished(cluster, move):
		return nil
	case !move.Done || move.Generation == 0 || move.From == move.To || index.FindRoute(cluster).Cell == m.ownership.cell:
		return fmt.Errorf("%w: cell %s records only finished moves between other cells", ErrConflict, m.ownership.cell)
	default:
		return m.recordMove(ctx, cluster, move)
	}
}

// syncCluster validates cluster and brings the ownership up to date.
func (m *Mover) syncCluster(ctx context.Context, cluster string) error {
	if err := cellmap.ValidateName(cluster); err != nil {
		return fmt.Errorf("%w: cluster (without an epoch): %w", ErrInvalid, err)
	}
	return m.node.SyncControl(ctx)
}

func (m *Mover) isFinished(cluster string, move api.Move) bool {
	return !markDone(move).Supersedes(m.ownership.Index().FindMove(cluster))
}

func (m *Mover) recordMove(ctx context.Context, cluster string, move api.Move) error {
	return m.node.Propose(ctx, ExtensionName, encodeMoves(map[string]api.Move{cluster: move}))
}

// runDetached waits for steps, which outlive ctx so that a lost connection does not leave the cluster fenced.
// A repeated request joins the steps that are running.
func (m *Mover) runDetached(ctx context.Context, cluster string, move api.Move, steps func(context.Context) error) error {
	results := m.running.DoChan(fmt.Sprint(cluster, move), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), moveTimeout)
		defer cancel()
		return nil, steps(ctx)
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func sendMove(ctx context.Context, cell *client.Client, cluster string, move api.Move) error {
	return cell.Call(ctx, http.MethodPut, "/v1/moves/"+cluster, move, nil)
}

func markDone(move api.Move) api.Move {
	move.Done = true
	return move
}

func wrapCellError(cell string, err error) error {
	if client.IsRetryable(err) {
		return fmt.Errorf("%w: cell %s: %w", ErrUnavailable, cell, err)
	}
	return fmt.Errorf("cell %s: %w", cell, err)
}
