package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// Every error of a request wraps one of these.
var (
	// ErrOverloaded means that the request should be sent again after a delay.
	ErrOverloaded = ingest.ErrOverloaded
	// ErrUnavailable means that the request should be sent again, to any node. It may have taken effect.
	ErrUnavailable = errors.New("the node is unavailable")
	// ErrInvalid means that the request can never succeed.
	ErrInvalid = errors.New("invalid request")
	// ErrRejected means that a command has committed without effect, because the state that it expected has changed.
	ErrRejected = errors.New("rejected")
	// ErrUnknownCluster means that the cell has no cluster of that name.
	ErrUnknownCluster = pipeline.ErrUnknownCluster
)

// These come with ErrInvalid, for a request that would exceed Options.MaxClusters or a limit on memory.
var (
	ErrTooManyClusters = ingest.ErrTooManyClusters
	ErrTooLarge        = ingest.ErrTooLarge
)

var (
	errCatchingUp = fmt.Errorf("%w: it is starting or catching up", ErrUnavailable)
	errNoQuorum   = fmt.Errorf("%w: it is not in a quorum", ErrUnavailable)
)

func classifyError(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrOverloaded), errors.Is(err, ErrUnavailable), errors.Is(err, ErrInvalid),
		errors.Is(err, ErrRejected), errors.Is(err, ErrUnknownCluster):
		return err
	case errors.Is(err, replica.ErrOverloaded):
		return fmt.Errorf("%w: %w", ErrOverloaded, err)
	case errors.Is(err, replica.ErrMembershipConflict):
		return fmt.Errorf("%w: %w", ErrRejected, err)
	case errors.Is(err, replica.ErrInvalidMembership), errors.Is(err, replica.ErrEntrySize),
		errors.Is(err, ErrTooManyClusters), errors.Is(err, ErrTooLarge), errors.Is(err, ingest.ErrDeletedEpoch), errors.Is(err, ingest.ErrOtherIdentity):
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	default:
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
}

// operation runs on the loop and calls done exactly once, there.
type operation func(done func(error))

// startOperation runs started on the loop.
func (n *Node) startOperation(started operation, done func(error)) {
	n.Loop.Post(func() { started(func(err error) { done(classifyError(err)) }) })
}

// runOperation runs started on the loop and waits for it. The operation continues if ctx ends first.
func (n *Node) runOperation(ctx context.Context, started operation) error {
	return waitForCallback(ctx, func(done func(error)) { n.startOperation(started, done) })
}

func waitForCallback(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

// WaitForCallback blocks until start has called done, or ctx ends.
func WaitForCallback(ctx context.Context, start func(done func(error))) error {
	return waitForCallback(ctx, start)
}
