package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

// The source of a move frees the cluster's ledger at the decision, and no source of actions can send that again. So in a fleet
// with an archive, the target has prepared a move only once its archive has all of it.

const (
	// archiveTimeout ends the attempts to archive a move. archiveRequestTimeout is the further wait for the last attempt.
	archiveTimeout        = 8 * time.Second
	archiveRequestTimeout = 2 * time.Second
)

func (m *Mover) hasArchive() bool {
	settings, _ := m.node.GetRevisedConfig()
	return settings.Archive.URL != "" && m.options.FlushArchive != nil
}

// archiveArrival returns once the archive has what this cell has committed of move, or else ErrConflict.
func (m *Mover) archiveArrival(ctx context.Context, name string, move api.Move) error {
	return m.archiveCommits(ctx, move.To, "the arrival of cluster "+name)
}

// archiveCommits returns once the archive has what this cell, named cell, has committed, or else an ErrConflict that names subject.
func (m *Mover) archiveCommits(ctx context.Context, cell, subject string) error {
	if !m.hasArchive() {
		return nil
	}
	// A request to the store can ignore its context, as on a volume that hangs. The key is unique, because a flush that is
	// already running can precede the entries of this call.
	waitContext, cancel := context.WithTimeout(ctx, archiveTimeout+archiveRequestTimeout)
	defer cancel()
	err := m.options.Execute(waitContext, fmt.Sprint("archive ", m.options.DrawAttemptID()), func(ctx context.Context) error {
		return m.options.FlushArchive(ctx, archiveTimeout)
	})
	if err == nil || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: cell %s cannot archive %s within %s: %s", ErrConflict, cell, subject, archiveTimeout, err.Error())
}

// cancelRefusedMove takes the failure of the target's preparation. A retry would extend the pause by archiveTimeout.
func (m *Mover) cancelRefusedMove(ctx context.Context, name string, move api.Move, failure error) error {
	if !m.hasArchive() || client.GetStatusCode(failure) != http.StatusConflict && !errors.Is(failure, ErrConflict) {
		return failure
	}
	if err := m.swapMove(ctx, name, move, buildCancellation(move)); err != nil {
		return err
	}
	return fmt.Errorf("%w: %s", ErrConflict, failure.Error())
}
