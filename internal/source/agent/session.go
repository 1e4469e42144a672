package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

const (
	heartbeatInterval = time.Second
	statusInterval    = time.Second
	// maxProofAge is the age up to which a freshness proof justifies a heartbeat. With the API server source, the
	// newest proof of a healthy agent is up to 2.4 s old: two probe intervals, a cache refresh and a bookmark period.
	maxProofAge = 2500 * time.Millisecond
)

var errSourceUnreachable = errors.New("the cluster is unreachable")

// session delivers to a cell for as long as it holds the lease.
type session struct {
	calls    *cellCaller
	lease    *lease
	follower *follower
	history  deliveryHistory
}

// openSession acquires the lease and determines where the chain continues.
func openSession(ctx context.Context, options Options, cell Cell) (*session, error) {
	identity, err := waitForSource(ctx, options)
	if err != nil {
		return nil, err
	}
	calls := &cellCaller{cell: cell, cluster: options.Cluster, logger: options.Logger, monitor: options.Monitor, retryWarning: rate.Sometimes{Interval: warningInterval}}
	held, err := acquireLease(ctx, calls, identity)
	if err != nil {
		return nil, err
	}
	var status api.ClusterStatus
	err = calls.retryCall(ctx, func(ctx context.Context) (err error) {
		status, err = calls.readNewestEpoch(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	start := *held.cursor.Load()
	// UsedVersion ends with the first renewal, which precedes the first send.
	renewed := start
	renewed.UsedVersion = 0
	held.cursor.Store(&renewed)
	name, cursorEpoch := action.SplitEpoch(start.Cluster)
	if _, newestEpoch := action.SplitEpoch(status.Cluster); name != options.Cluster || cursorEpoch < newestEpoch {
		start = cursor{Cluster: status.Cluster}
	}
	if _, epoch := action.SplitEpoch(start.Cluster); epoch <= held.deletedEpoch {
		start = cursor{Cluster: fmt.Sprintf("%s@%d", options.Cluster, held.deletedEpoch+1)}
	}
	var foreignVersion int64
	if status.Cluster == start.Cluster {
		foreignVersion = status.CheckedVersion
		if status.UncheckedUpToVersion != nil {
			foreignVersion = max(foreignVersion, *status.UncheckedUpToVersion)
		}
	}
	if start.UsedVersion > 0 {
		foreignVersion = max(foreignVersion, start.UsedVersion)
		start.UsedVersion = 0
	} else if held.generation > 1 {
		// A request of an earlier holder can still commit. Its versions are at most the store's present revision, so
		// above that a snapshot can neither share a version with it nor be followed by it.
		revision, err := options.Source.ReadRevision(ctx)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errSourceUnreachable, errors.Join(err, held.release(ctx)))
		}
		foreignVersion = max(foreignVersion, revision)
	}
	opened := &session{calls: calls, lease: held, follower: newFollower(options, start, foreignVersion)}
	opened.history.recordCursor(start)
	return opened, nil
}

func (s *session) run(ctx context.Context) error {
	err := runPipeline(ctx, s.follower, s.sendPacedChunk,
		s.calls.newPeriodicTask(renewInterval, s.lease.renew),
		s.calls.newPeriodicTask(heartbeatInterval, s.sendHeartbeat),
		s.calls.newPeriodicTask(statusInterval, s.pollSnapshotRequest),
		s.watchSourceContact)
	if !errors.Is(err, errLeaseLost) {
		if final := *s.lease.cursor.Load(); final.Cluster == s.follower.cursor.Cluster {
			final.UsedVersion = max(final.Version, s.follower.ownVersion, s.follower.foreignVersion)
			if errors.Is(err, errActionsLost) {
				final = s.history.rewindCursor(final)
			}
			s.lease.cursor.Store(&final)
		}
		if err := s.lease.release(context.WithoutCancel(ctx)); err != nil {
			s.calls.logger.Warn("could not release the lease", "error", err)
		}
	}
	return err
}

// watchSourceContact ends the session if the source is unreachable and nothing is left to send, so that a standby
// that can reach it takes over while the history is still available.
func (s *session) watchSourceContact(ctx context.Context) error {
	return runPeriodically(ctx, retryInterval, func(context.Context) error {
		if s.follower.isSourceUnreachable.Load() && s.follower.outbox.getQueuedBytes() == 0 {
			return errSourceUnreachable
		}
		return nil
	})
}

// sendPacedChunk keeps the batch interval that a busy cell asks for. The outbox merges the commits of that time.
func (s *session) sendPacedChunk(ctx context.Context, next chunk) error {
	startTime := time.Now()
	err := s.sendChunk(ctx, next)
	if err == nil && len(next.body) > 0 && s.follower.outbox.getQueuedBytes() < maxPacedBytes {
		time.Sleep(s.calls.cell.GetBatchInterval(next.cursor.Cluster) - time.Since(startTime))
	}
	return err
}

func (s *session) sendChunk(ctx context.Context, next chunk) error {
	// A successor that resumed from a cursor before this snapshot would link the next action to another prev_version.
	// So the stored cursor must demand a snapshot before any part is sent.
	if next.isSnapshot {
		s.lease.cursor.Store(&next.cursor)
	}
	if len(next.body) > 0 {
		if next.isSnapshot || !s.lease.isValid() {
			if err := s.calls.retryCall(ctx, s.lease.renew); err != nil {
				return err
			}
		}
		if err := s.calls.cell.SendBatch(ctx, client.Batch{Body: next.body, Cluster: next.cursor.Cluster, LeaseHolder: s.lease.holder}); err != nil {
			return err
		}
	}
	s.lease.cursor.Store(&next.cursor)
	s.history.recordCursor(next.cursor)
	return nil
}

// sendHeartbeat sends a heartbeat if every commit older than maxProofAge is proven to be acknowledged.
func (s *session) sendHeartbeat(ctx context.Context) error {
	// The timeout keeps a pause or retries from delivering the heartbeat after its proof is stale.
	ctx, cancel := context.WithTimeout(ctx, heartbeatInterval)
	defer cancel()
	delivered := s.follower.outbox.getDeliveredProgress()
	now := time.Now()
	if now.Sub(delivered.completeAt) > maxProofAge {
		return nil
	}
	heartbeat := action.Action{
		Cluster: delivered.cursor.Cluster, Version: delivered.cursor.Version, Time: now.UnixNano(),
		Body: &action.Heartbeat{Identity: delivered.cursor.Identity},
	}
	return s.calls.cell.SendBatch(ctx, client.Batch{Body: action.AppendBinary(nil, &heartbeat), Cluster: heartbeat.Cluster, LeaseHolder: s.lease.holder})
}

func (s *session) pollSnapshotRequest(ctx context.Context) error {
	acknowledged := s.follower.outbox.getDeliveredProgress().cursor
	status, err := s.calls.readNewestEpoch(ctx)
	if err != nil {
		return err
	}
	if status.NeedsSnapshot {
		s.follower.snapshotRequest.Store(&status)
	}
	return s.history.verifyStatus(&status, acknowledged)
}
