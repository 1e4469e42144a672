package agent

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

const (
	heartbeatInterval = time.Second
	statusInterval    = time.Second
	// maxProofAge is the age up to which a freshness proof justifies a heartbeat. With the API server source, the
	// newest proof of a healthy agent is up to 2.4 s old: two probe intervals, a cache refresh and a bookmark period.
	maxProofAge = 2500 * time.Millisecond
	// stalledProofAge is the age from which the holder prefers a standby that is ahead.
	stalledProofAge = 3 * time.Second
	// offerDuration is how long a snapshot that ends a lost window waits for a standby that has those commits.
	offerDuration = 2 * time.Second
	// reconnectionTimeout extends that wait after an outage of the cell, or a takeover from a silent holder. The agent that
	// has them may still be cut off.
	reconnectionTimeout = 30 * time.Second
)

var errSourceUnreachable = errors.New("the cluster is unreachable")

// session delivers to a cell for as long as it holds the lease.
type session struct {
	calls    *cellCaller
	lease    *lease
	follower *follower
	history  deliveryHistory
	// startEpoch is the cluster name, with its epoch, in which the session continues the chain.
	startEpoch string
	// canRenewFast reports that the cell has feature.FastTakeover.
	canRenewFast atomic.Bool
	// isOffering reports that delivery waits in offerLease.
	isOffering atomic.Bool
}

// openSession determines where the chain continues. The follower of the standby goes on if it can continue there.
func (a *cellAgent) openSession(ctx context.Context, held *lease) (*session, error) {
	s := &session{calls: a.calls, lease: held}
	var status epochStatus
	err := a.calls.retryCall(ctx, func(ctx context.Context) (err error) {
		status, err = s.readStatus(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	start := held.inherited.cursor
	name, cursorEpoch := action.SplitEpoch(start.Cluster)
	switch _, newestEpoch := action.SplitEpoch(status.Cluster); {
	case name == a.options.Cluster && cursorEpoch >= newestEpoch:
	case name == a.options.Cluster && status.evaluated.Cluster == start.Cluster:
		// A batch of a later epoch has reached a restored cell, which lacks the start of that epoch.
		start = newReplayCursor(status.Cluster, start, start.findReplayRevision(&status.evaluated))
	default:
		start = cursor{Cluster: status.Cluster}
	}
	if _, epoch := action.SplitEpoch(start.Cluster); epoch <= held.deletedEpoch {
		start = cursor{Cluster: fmt.Sprintf("%s@%d", a.options.Cluster, held.deletedEpoch+1)}
	}
	if a.follower == nil || a.follower.outbox.alignWithCursor(start) < standingLevel && !a.follower.outbox.isBasedOn(start) ||
		// An epoch that was started during an outage would repeat the alerts that the former holder has raised since its last renewal.
		status.Cluster == start.Cluster && a.follower.outbox.startsEpochBefore(start.Cluster, status.CheckedVersion) && a.canReadCommitsAfter(status.CheckedVersion) {
		a.replaceFollower(newOutbox(a.options, start))
	}
	s.follower, s.startEpoch = a.follower, start.Cluster
	s.history.recordCursor(start)
	return s, nil
}

// readStatus returns the status of the cluster's newest epoch, and updates s.canRenewFast.
func (s *session) readStatus(ctx context.Context) (epochStatus, error) {
	status, version, err := s.calls.readNewestEpoch(ctx)
	if err == nil {
		s.canRenewFast.Store(version.Has(feature.FastTakeover))
	}
	return status, err
}

// run stops the follower before it returns.
func (s *session) run(ctx context.Context) error {
	err := runPipeline(ctx, s.follower, s.sendPacedChunk, s.promoteFollower, s.renewPeriodically,
		s.calls.newPeriodicTask(heartbeatInterval, s.sendHeartbeat),
		s.calls.newPeriodicTask(statusInterval, s.pollSnapshotRequest),
		s.watchSourceContact)
	if errors.Is(err, errLeaseLost) {
		return err
	}
	var usedVersion int64
	if final := *s.lease.cursor.Load(); final.Cluster == s.follower.cursor.Cluster {
		if s.follower.isHolder() {
			usedVersion = max(final.Version, s.follower.ownVersion, s.follower.foreignVersion)
		}
		if errors.Is(err, errActionsLost) {
			final = s.history.rewindCursor(final, s.lease.restoredCursor.Load())
			s.lease.cursor.Store(&final)
		}
	}
	if err := s.lease.release(context.WithoutCancel(ctx), leaseRecord{UsedVersion: usedVersion, RenewsFast: s.canRenewFast.Load()}); err != nil {
		s.calls.logger.Warn("could not release the lease", "error", err)
	}
	return err
}

// promoteFollower permits snapshots once it knows which versions former holders can have used. Delivery does not wait for
// that: an action that continues their chain equals theirs.
func (s *session) promoteFollower(ctx context.Context) error {
	if err := sleepUntil(ctx, s.lease.inheritedValidUntil, 0); err != nil {
		return err
	}
	var status epochStatus
	err := s.calls.retryCall(ctx, func(ctx context.Context) (err error) {
		status, err = s.readStatus(ctx)
		return err
	})
	if err != nil {
		return err
	}
	var known formerVersions
	if status.Cluster == s.startEpoch {
		known = formerVersions{evaluatedVersion: status.CheckedVersion, foreignVersion: status.CheckedVersion}
		if status.UncheckedUpToVersion != nil {
			known.foreignVersion = max(known.foreignVersion, *status.UncheckedUpToVersion)
		}
	}
	if inherited := s.lease.inherited; inherited.UsedVersion > 0 && inherited.Cluster == s.startEpoch {
		known.foreignVersion = max(known.foreignVersion, inherited.UsedVersion)
		known.receivedVersion = known.foreignVersion
	} else if known.receivedVersion = known.foreignVersion; !s.lease.isFirst {
		// A request of an earlier holder can still commit. Its versions are at most the store's present revision, so
		// above that a snapshot can neither share a version with it nor be followed by it.
		err = pollUntil(ctx, retryInterval, func(ctx context.Context) (bool, error) {
			revision, err := s.follower.options.Source.ReadRevision(ctx)
			known.foreignVersion = max(known.foreignVersion, revision)
			s.follower.isSourceUnreachable.Store(err != nil)
			return err == nil, nil
		})
	}
	if err == nil {
		known.epoch = s.startEpoch
		s.follower.promote(known)
	}
	return err
}

// renewPeriodically retries a failed renewal at once, so that the holder is not silent after an election in the cell.
func (s *session) renewPeriodically(ctx context.Context) error {
	for {
		startedAt, interval := time.Now(), renewInterval
		if err := s.calls.retryCall(ctx, s.renewLease); err != nil {
			return err
		}
		if s.canRenewFast.Load() {
			interval = fastRenewInterval
		}
		if err := sleepUntil(ctx, startedAt.Add(interval), 0); err != nil {
			return err
		}
	}
}

func (s *session) renewLease(ctx context.Context) error {
	queue := s.follower.outbox
	record := leaseRecord{RenewsFast: s.canRenewFast.Load(), KeepsActions: s.calls.canResend()}
	switch {
	case s.isOffering.Load():
		record.HolderState = holderLosingWindow
	case queue.getProofAge() > stalledProofAge && !s.follower.isLoadingSnapshot.Load() && queue.getQueuedBytes() == 0:
		// A successor would have to load the same snapshot, so that is no stall.
		record.HolderState = holderStalled
	default:
		record.HolderState = s.lease.stalls.getHolderState()
	}
	// sendChunk sets the lease's cursor before a chunk counts as delivered.
	deliveredCount := queue.getDeliveredCount()
	err := s.lease.renew(ctx, record)
	if err == nil {
		queue.discardDelivered(deliveredCount)
		s.lease.stalls.recordRenewal()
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
	if next.endsLostWindow {
		if err := s.offerLease(ctx); err != nil {
			return err
		}
	}
	// A successor that resumed from a cursor before this snapshot would link the next action to another prev_version.
	// So the stored cursor must demand a snapshot before any part is sent.
	if next.isSnapshot {
		if err := s.waitForFormerHolder(ctx); err != nil {
			return err
		}
		if err := s.calls.waitForResend(ctx); err != nil {
			return err
		}
		s.lease.cursor.Store(&next.cursor)
	}
	if len(next.body) > 0 {
		if next.isSnapshot || !s.lease.isValid() {
			if err := s.calls.retryCall(ctx, s.renewLease); err != nil {
				return err
			}
		}
		batch := client.Batch{Body: next.body, Cluster: next.cursor.Cluster, LeaseHolder: s.lease.holder, SkipsActions: next.isSnapshot}
		s.lease.stalls.recordSendStart(next.isSnapshot)
		err := s.calls.sendBatch(ctx, batch)
		s.lease.stalls.recordSendEnd(err == nil)
		if err != nil {
			return err
		}
		s.lease.firstAcknowledgedAt.CompareAndSwap(nil, new(time.Now()))
	}
	s.lease.cursor.Store(&next.cursor)
	s.history.recordCursor(next.cursor)
	return nil
}

// waitForFormerHolder delays the first snapshot after a restore, or an outage of a cell with an archive. A restore
// may have lost the lease of a holder that can send the whole chain again, and that holder takes a lease without a chain back.
func (s *session) waitForFormerHolder(ctx context.Context) error {
	if s.lease.inherited.hasChain() || s.lease.cursor.Load().SnapshotVersion != 0 {
		return nil
	}
	// pollSnapshotRequest keeps the status fresh.
	startedAt, message := time.Now(), rate.Sometimes{First: 1}
	return pollUntil(ctx, callRetryInterval, func(context.Context) (bool, error) {
		contactTime := s.calls.delayedContactTime.Load()
		followsOutage := contactTime != nil && time.Since(*contactTime) < reconnectionTimeout && s.calls.hasArchive.Load()
		if !followsOutage && !s.calls.isRecentlyRestored.Load() || time.Since(startedAt) >= reconnectionTimeout {
			return true, nil
		}
		message.Do(func() {
			s.calls.logger.Info("the cell may have been restored; waiting for an agent that has earlier commits", "cluster", s.startEpoch)
		})
		return false, nil
	})
}

// offerLease gives an agent that has the commits after the lease's cursor the time to take over, since a lost window is final.
func (s *session) offerLease(ctx context.Context) error {
	if stored := s.lease.cursor.Load(); stored.Fingerprint == 0 || stored.Cluster != s.startEpoch {
		return nil
	}
	s.isOffering.Store(true)
	defer s.isOffering.Store(false)
	if err := s.calls.retryCall(ctx, s.renewLease); err != nil {
		return err
	}
	s.calls.logger.Info("commits are missing; waiting for another agent that has them", "cluster", s.startEpoch)
	afterOutage := time.Until(time.Unix(0, s.calls.reconnectionTime.Load()).Add(reconnectionTimeout))
	return sleepUntil(ctx, s.lease.inheritedValidUntil.Add(reconnectionTimeout), max(offerDuration, afterOutage))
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
	status, err := s.readStatus(ctx)
	if err != nil {
		return err
	}
	if status.NeedsSnapshot {
		s.follower.snapshotRequest.Store(&status.ClusterStatus)
	}
	return s.history.verifyStatus(&status, acknowledged)
}
