// Package agent follows a stream.Source and delivers its actions to a cell or a file.
//
// The agent keeps no local state. It resumes from the cursor in the cluster's lease, which the cell stores, and
// only the holder of that lease sends. See journal/kubernetes-determinism.md.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	// DefaultBufferBytes is the default of Options.BufferBytes.
	DefaultBufferBytes = 256 << 20
	// drainTimeout is how long a stopping agent tries to deliver the commits that preceded the stop.
	drainTimeout = 15 * time.Second
	// unusedVersionTimeout is how long it then follows commits to leave a version for the snapshot of a successor with other flags.
	unusedVersionTimeout = time.Second
	// warningInterval is the minimum time between two warnings about one lasting condition.
	warningInterval = 30 * time.Second
)

// Options configures an agent. Every field is required.
type Options struct {
	// Cluster is the cluster name, without an epoch.
	Cluster string
	Source  stream.Source
	// BufferBytes bounds the encoded actions that wait for delivery. At the bound the agent stops reading.
	BufferBytes int
	Logger      *slog.Logger
	Monitor     *Monitor
}

// SendToCell sends the cluster's actions to cell until ctx ends. It stands by while another agent holds the lease.
func SendToCell(ctx context.Context, options Options, cell Cell) error {
	for {
		session, err := openSession(ctx, options, cell)
		if ctx.Err() != nil {
			return nil
		}
		if err == nil {
			err = session.run(ctx)
		}
		switch {
		case errors.Is(err, errLeaseLost):
			options.Logger.Warn("lost the lease; discarding the buffered actions", "cluster", options.Cluster)
		case errors.Is(err, errActionsLost):
			options.Logger.Warn("the cell lacks actions that it acknowledged; resuming before them", "cluster", options.Cluster)
		case errors.Is(err, errSourceUnreachable):
			options.Logger.Warn("released the lease, because the cluster is unreachable", "cluster", options.Cluster)
		default:
			return err
		}
	}
}

// waitForSource blocks until the source is reachable, and returns its identity.
func waitForSource(ctx context.Context, options Options) (identity string, err error) {
	warning := rate.Sometimes{Interval: warningInterval}
	err = pollUntil(ctx, retryInterval, func(ctx context.Context) (bool, error) {
		connection, err := options.Source.Connect(ctx)
		if err == nil {
			identity = connection.GetIdentity()
			_, err = options.Source.ReadRevision(ctx)
		}
		if err == nil || errors.Is(err, stream.ErrUnsupported) {
			return true, err
		}
		message := "the cluster is unreachable; retrying"
		if errors.Is(err, stream.ErrCellUnavailable) {
			message = "the cell is unavailable; retrying"
		}
		warning.Do(func() { options.Logger.Warn(message, "error", err) })
		return false, nil
	})
	return identity, err
}

// RecordToFile writes a snapshot and every later action to writer until ctx ends.
// If it returns nil, the recording includes every commit that preceded the end of ctx.
func RecordToFile(ctx context.Context, options Options, writer *actionfile.Writer) error {
	return runPipeline(ctx, newFollower(options, cursor{Cluster: options.Cluster}, 0), func(_ context.Context, next chunk) error {
		actions, err := action.ParseBinary(next.body)
		if err != nil || len(actions) == 0 {
			return err
		}
		return errors.Join(writer.Write(actions...), writer.Flush())
	})
}

// runPipeline runs the follower, the delivery of its chunks and tasks, until one fails or ctx ends. After the end
// of ctx they continue until every earlier commit is delivered.
func runPipeline(ctx context.Context, f *follower, deliver func(context.Context, chunk) error, tasks ...func(context.Context) error) error {
	f.options.Monitor.outbox.Store(f.outbox)
	defer f.options.Monitor.outbox.Store(nil)
	defer f.options.Monitor.setCoverage(nil)
	group, groupContext := errgroup.WithContext(context.WithoutCancel(ctx))
	for _, task := range tasks {
		group.Go(func() error { return task(groupContext) })
	}
	followerContext, stopFollower := context.WithCancel(groupContext)
	defer stopFollower()
	followerDone := make(chan struct{})
	group.Go(func() error {
		defer close(followerDone)
		if err := f.run(followerContext); followerContext.Err() == nil {
			return err
		}
		return nil
	})
	group.Go(func() error { return f.outbox.deliverChunks(groupContext, deliver) })
	errDrained := errors.New("drained")
	group.Go(func() error {
		select {
		case <-groupContext.Done():
			return nil
		case <-ctx.Done():
		}
		drainContext, cancel := context.WithTimeout(groupContext, drainTimeout)
		defer cancel()
		if err := f.outbox.waitForDelivery(drainContext, time.Now()); err != nil {
			return fmt.Errorf("stopped before the last commits were delivered: no success within %s", drainTimeout)
		}
		// With the later commits delivered too, a successor knows where the chain ends. It can do without that.
		f.isStopping.Store(true)
		timer := time.AfterFunc(unusedVersionTimeout, stopFollower)
		<-followerDone
		timer.Stop()
		_ = f.outbox.waitUntilEmpty(drainContext)
		return errDrained
	})
	if err := group.Wait(); !errors.Is(err, errDrained) {
		return err
	}
	return nil
}
