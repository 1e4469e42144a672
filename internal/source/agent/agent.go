// Package agent follows a stream.Source and delivers its actions to a cell or a file.
//
// The agent needs no local state. It resumes from the cursor in the cluster's lease, which the cell stores, and
// only the holder of that lease sends. See journal/kubernetes-determinism.md.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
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
	// BufferBytes bounds the encoded actions that wait for delivery. At the bound the agent stops reading. It separately bounds
	// the commits that the agent records during an outage of the cell.
	BufferBytes int
	Logger      *slog.Logger
	Monitor     *Monitor
}

// cellAgent alternates between standing by and sending.
type cellAgent struct {
	options  Options
	calls    *cellCaller
	recorder stream.Recorder
	// follower is nil until the lease was read.
	follower *follower
	stalls   stallDetector
	// isRecordingFull reports that the recorder has stopped at its size.
	isRecordingFull atomic.Bool
}

// SendToCell sends the cluster's actions to cell until ctx ends. It stands by while another agent holds the lease.
func SendToCell(ctx context.Context, options Options, cell Cell) error {
	a := &cellAgent{options: options, recorder: options.Source.NewRecorder(options.BufferBytes), calls: &cellCaller{
		cell: cell, cluster: options.Cluster, logger: options.Logger, monitor: options.Monitor, retryWarning: rate.Sometimes{Interval: warningInterval},
	}}
	defer a.stopFollower()
	var recording sync.WaitGroup
	defer recording.Wait()
	recordingContext, stopRecording := context.WithCancel(ctx)
	defer stopRecording()
	recording.Go(func() { a.recordOutages(recordingContext) })
	for {
		switch err := a.serveCluster(ctx); {
		case errors.Is(err, errActionsLost):
			options.Logger.Warn("the cell lacks actions that it acknowledged; resuming before them", "cluster", options.Cluster)
			a.stopFollower()
		case errors.Is(err, errSourceUnreachable):
			options.Logger.Warn("released the lease, because the cluster is unreachable", "cluster", options.Cluster)
			// The cluster can return during an outage of the cell, in which the cursor in the lease cannot be read.
			a.resumeAsStandby()
		default:
			return err
		}
	}
}

// serveCluster returns nil once ctx has ended, and otherwise the error for which it has released the lease or cannot stand by.
func (a *cellAgent) serveCluster(ctx context.Context) error {
	identity, err := a.waitForSource(ctx)
	for err == nil {
		var held *lease
		var opened *session
		if held, err = a.standBy(ctx, identity); err == nil {
			opened, err = a.openSession(ctx, held)
		}
		if err != nil {
			break
		}
		a.options.Monitor.isStandbyReady.Store(false)
		if err := opened.run(ctx); !errors.Is(err, errLeaseLost) {
			return err
		}
		// The new holder may lack the buffered actions, or fail before it has sent them.
		a.options.Logger.Warn("lost the lease; standing by with the buffered actions", "cluster", a.options.Cluster)
		a.resumeAsStandby()
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// resumeAsStandby continues after the buffered actions of a session that has ended.
func (a *cellAgent) resumeAsStandby() {
	a.follower.outbox.resetDelivery()
	a.replaceFollower(a.follower.outbox)
}

// replaceFollower starts a follower that appends to queue.
func (a *cellAgent) replaceFollower(queue *outbox) {
	a.stopFollower()
	a.follower = startFollower(a.options, a.recorder, queue)
}

func (a *cellAgent) stopFollower() {
	if a.follower != nil {
		a.follower.stop()
		a.follower = nil
	}
}

// waitForSource blocks until the source is reachable, and returns its identity.
func (a *cellAgent) waitForSource(ctx context.Context) (identity string, err error) {
	options, warning := a.options, rate.Sometimes{Interval: warningInterval}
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
			a.calls.hasFailedCall.Store(true)
		}
		warning.Do(func() { options.Logger.Warn(message, "error", err) })
		return false, nil
	})
	return identity, err
}

// RecordToFile writes a snapshot and every later action to writer until ctx ends.
// If it returns nil, the recording includes every commit that preceded the end of ctx.
func RecordToFile(ctx context.Context, options Options, writer *actionfile.Writer) error {
	f := startFollower(options, options.Source.NewRecorder(0), newOutbox(options, cursor{Cluster: options.Cluster}))
	f.promote(formerVersions{})
	return runPipeline(ctx, f, func(_ context.Context, next chunk) error {
		f.outbox.discardDelivered(f.outbox.getDeliveredCount())
		actions, err := action.ParseBinary(next.body)
		if err != nil || len(actions) == 0 {
			return err
		}
		return errors.Join(writer.Write(actions...), writer.Flush())
	})
}

// runPipeline runs the delivery of the chunks of f and tasks, until one of the three fails or ctx ends. After the end
// of ctx they continue until every earlier commit is delivered. It stops f.
func runPipeline(ctx context.Context, f *follower, deliver func(context.Context, chunk) error, tasks ...func(context.Context) error) error {
	f.options.Monitor.outbox.Store(f.outbox)
	defer f.options.Monitor.outbox.Store(nil)
	defer f.options.Monitor.setCoverage(nil)
	group, groupContext := errgroup.WithContext(context.WithoutCancel(ctx))
	for _, task := range tasks {
		group.Go(func() error { return task(groupContext) })
	}
	defer f.stop() // It precedes the reset of the coverage.
	group.Go(func() error {
		select {
		case <-groupContext.Done():
		case <-f.done:
		}
		return f.getError()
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
		timer := time.AfterFunc(unusedVersionTimeout, f.cancel)
		<-f.done
		timer.Stop()
		_ = f.outbox.waitUntilEmpty(drainContext)
		return errDrained
	})
	if err := group.Wait(); !errors.Is(err, errDrained) {
		return err
	}
	return nil
}
