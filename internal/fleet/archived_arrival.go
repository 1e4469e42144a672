package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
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
	// slowArchiveTimeout replaces archiveTimeout while no cluster is paused and no upload has failed.
	slowArchiveTimeout = 2 * time.Minute

	archiveFailureText = "cannot archive"
	cancellationText   = "the move has been cancelled"
)

// ErrUploadPending is the error of MoverOptions.FlushArchive if an upload still runs, and none has failed.
var ErrUploadPending = errors.New("an upload has not finished")

func (m *Mover) hasArchive() bool {
	settings, _ := m.node.GetRevisedConfig()
	return settings.Archive.URL != "" && m.options.FlushArchive != nil
}

// archiveArrival returns once the archive has what this cell has committed of move, or else ErrConflict.
func (m *Mover) archiveArrival(ctx context.Context, name string, move api.Move, timeout time.Duration) error {
	return m.archiveCommits(ctx, move.To, "the arrival of cluster "+name, timeout)
}

// archiveCommits returns once the archive has what this cell, named cell, has committed, or else an ErrConflict that names subject.
// It waits for slow uploads until timeout, and repeats failed ones only for archiveTimeout.
func (m *Mover) archiveCommits(ctx context.Context, cell, subject string, timeout time.Duration) error {
	if !m.hasArchive() {
		return nil
	}
	// A request to the store can ignore its context, as on a volume that hangs. The key is unique, because a flush that is
	// already running can precede the entries of this call.
	waitContext, cancel := context.WithTimeout(ctx, timeout+archiveRequestTimeout)
	defer cancel()
	err, waited := ErrUploadPending, time.Duration(0)
	for ; errors.Is(err, ErrUploadPending) && waited < timeout; waited += archiveTimeout {
		err = m.options.Execute(waitContext, fmt.Sprint("archive ", m.options.DrawAttemptID()), func(ctx context.Context) error {
			return m.options.FlushArchive(ctx, archiveTimeout)
		})
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	if waitContext.Err() != nil {
		waited = timeout
	}
	return fmt.Errorf("%w: cell %s %s %s within %s: %s", ErrConflict, cell, archiveFailureText, subject, waited, err.Error())
}

// isCancelledByArchive reports whether err, the reply to a move, says that the target's archive has exceeded the limit of the pause.
func isCancelledByArchive(err error) bool {
	return client.GetStatusCode(err) == http.StatusConflict && strings.Contains(err.Error(), archiveFailureText) && strings.Contains(err.Error(), cancellationText)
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
