package fleet

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

const (
	removalRetryInterval = 500 * time.Millisecond
	// removalTimeout covers the last notifications of a drained cell, and a failover in it or in the directory.
	removalTimeout = 30 * time.Second
)

// A cell takes part in moves of at most slotsPerCell slots at a time. A small move mostly waits for commits, and takes one
// slot. Large ones compete for cores, which lengthens the pause of each (journal/growing-a-fleet.md).
const (
	slotsPerCell = 12
	slotBytes    = 6 << 20
)

func countSlots(move api.PlannedMove) int {
	return int(min(1+move.MemoryBytes/slotBytes, slotsPerCell))
}

// RunMoves makes the planned moves, in their order as far as slotsPerCell allows. It calls report after each, one call at a
// time. After an error it starts no further move, and waits for those that have begun.
func RunMoves(ctx context.Context, operator *client.Client, moves []api.PlannedMove, report func(api.PlannedMove)) (err error) {
	type outcome struct {
		api.PlannedMove
		err error
	}
	outcomes, slotsByCell, runningCount := make(chan outcome), map[string]int{}, 0
	countMove := func(move api.PlannedMove, change int) {
		slotsByCell[move.From] += change * countSlots(move)
		slotsByCell[move.To] += change * countSlots(move)
		runningCount += change
	}
	canStart := func(move api.PlannedMove) bool {
		return max(slotsByCell[move.From], slotsByCell[move.To])+countSlots(move) <= slotsPerCell
	}
	for waiting := slices.Clone(moves); ; {
		if index := slices.IndexFunc(waiting, canStart); index >= 0 && err == nil {
			move := waiting[index]
			waiting = slices.Delete(waiting, index, index+1)
			countMove(move, 1)
			go func() { outcomes <- outcome{move, runMove(ctx, operator, move)} }()
			continue
		}
		if runningCount == 0 {
			return err
		}
		ended := <-outcomes
		countMove(ended.PlannedMove, -1)
		err = cmp.Or(err, ended.err)
		if ended.err == nil {
			report(ended.PlannedMove)
		}
	}
}

// MoveCluster is client.Client.MoveCluster. It starts the move again if a slow archive has cancelled it. Each attempt waits for
// the archive before it pauses the cluster, so a store that is down refuses the second.
func MoveCluster(ctx context.Context, operator *client.Client, cluster, to string) (api.Move, error) {
	const maxAttempts = 5
	for attemptCount := 1; ; attemptCount++ {
		if move, err := operator.MoveCluster(ctx, cluster, to); !isCancelledByArchive(err) || attemptCount == maxAttempts {
			return move, err
		}
	}
}

func runMove(ctx context.Context, operator *client.Client, move api.PlannedMove) error {
	if move.Refusal != "" {
		return fmt.Errorf("no cell can take cluster %s of cell %s: %s", move.Cluster, move.From, move.Refusal)
	}
	if move.To == "" {
		return fmt.Errorf("no cell can take cluster %s of cell %s: add a cell, or pin the cluster", move.Cluster, move.From)
	}
	if _, err := MoveCluster(ctx, operator, move.Cluster, move.To); err != nil {
		return fmt.Errorf("move cluster %s to cell %s: %w", move.Cluster, move.To, err)
	}
	return nil
}

// emptyCell makes the planned moves off cell.
func emptyCell(ctx context.Context, operator *client.Client, cell string, report func(api.PlannedMove)) error {
	plan, err := operator.GetPlan(ctx)
	if err != nil {
		return err
	}
	return RunMoves(ctx, operator, slices.DeleteFunc(plan.Moves, func(move api.PlannedMove) bool { return move.From != cell }), report)
}

// closeCell is the part of DrainCell after which cell acknowledges no action.
func closeCell(ctx context.Context, operator *client.Client, cell string, report func(api.PlannedMove)) error {
	if err := operator.ChangeCell(ctx, cell, api.CellChange{State: api.CellDraining}); err != nil {
		return err
	}
	if err := emptyCell(ctx, operator, cell, report); err != nil {
		return err
	}
	return operator.ChangeCell(ctx, cell, api.CellChange{State: api.CellClosed})
}

// DrainCell moves every cluster off cell and removes it from the fleet. It resumes a drain that was interrupted.
func DrainCell(ctx context.Context, operator *client.Client, cell string, report func(api.PlannedMove)) error {
	if err := closeCell(ctx, operator, cell, report); err != nil {
		return err
	}
	// The cell can have kept a new cluster until it was closed.
	for startTime := time.Now(); ; {
		err := emptyCell(ctx, operator, cell, report)
		if err == nil {
			err = operator.ChangeCell(ctx, cell, api.CellChange{State: api.CellRemoved})
		}
		timeout := removalTimeout
		if err != nil && strings.Contains(err.Error(), ErrUploadPending.Error()) {
			timeout = slowArchiveTimeout
		}
		if err == nil || time.Since(startTime) > timeout || !client.IsRetryable(err) && client.GetStatusCode(err) != http.StatusConflict {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(removalRetryInterval):
		}
	}
}
