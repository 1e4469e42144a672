package agent

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/api"
)

const (
	// fastPollInterval separates the polls from shortly before the next renewal of a holder that renews fast is due.
	fastPollInterval = 100 * time.Millisecond
	// fastTakeoverPollCount such polls without a renewal make it 300 ms overdue. Each poll is a linearizable read and waits for
	// an election in the cell, so the holder has as long after one.
	fastTakeoverPollCount = 5
	// takeoverTimeout applies instead to a standby that has yet to catch up, and to a holder that does not renew fast.
	takeoverTimeout = 5 * time.Second
	// obstacleRetryInterval separates the attempts of a follower with an obstacle to start from a later cursor.
	obstacleRetryInterval = 15 * time.Second
)

// leaseObserver measures the silence of a lease's holder.
type leaseObserver struct {
	lease api.Lease
	// changedAt is when a poll first returned lease. A failed poll restarts the measurement, because the holder may
	// have been unable to renew for the same cause.
	changedAt      time.Time
	unchangedCount int
	// missingSince is when a poll first returned a lease without the chain of lease. A failed poll restarts it too.
	missingSince time.Time
}

// shouldWaitForHolder reports whether current is from a restore that has lost the whole chain, which the holder of o.lease can
// send again. A snapshot of this agent would skip the commits that the holder has buffered.
func (o *leaseObserver) shouldWaitForHolder(current api.Lease, record leaseRecord) bool {
	if record.hasChain() || current.Generation >= o.lease.Generation || current.DeletedEpoch != o.lease.DeletedEpoch ||
		!decodeLeaseRecord(o.lease.Cursor).KeepsActions {
		return false
	}
	if o.missingSince.IsZero() {
		o.missingSince = time.Now()
	}
	return time.Since(o.missingSince) < reconnectionTimeout
}

func (o *leaseObserver) recordPoll(current api.Lease) {
	o.unchangedCount++
	if current != o.lease || o.changedAt.IsZero() {
		*o = leaseObserver{lease: current, changedAt: time.Now()}
	}
}

// getPollDelay returns the time from the start of the last poll to that of the next.
func (o *leaseObserver) getPollDelay(record leaseRecord) time.Duration {
	switch {
	case !record.RenewsFast:
		return renewInterval
	case o.unchangedCount == 0 || o.unchangedCount >= 2*fastTakeoverPollCount:
		return fastRenewInterval - fastPollInterval
	default:
		return fastPollInterval
	}
}

// isTakeoverDue decides for a standby with position, whose proof that it has read every commit has proofAge.
func (o *leaseObserver) isTakeoverDue(record leaseRecord, position standing, proofAge time.Duration) bool {
	switch {
	case time.Since(o.changedAt) >= takeoverTimeout, record.HolderState == holderStalledInSnapshot:
		return true
	case o.lease.Holder == "":
		// To take it now, a standby that is about to reach the cursor would have to load the cluster again.
		return position != standingBehind
	case position < standingLevel:
		return false
	case record.RenewsFast && o.unchangedCount >= fastTakeoverPollCount:
		return true
	default:
		return position == standingAhead && (record.HolderState == holderLosingWindow || record.HolderState == holderStalled && proofAge <= maxProofAge)
	}
}

// standBy follows the stored chain, and takes the lease once it is free, or its holder is silent or cannot continue. It
// fails if the lease is that of a cluster with another identity.
func (a *cellAgent) standBy(ctx context.Context, identity string) (*lease, error) {
	hostname, _ := os.Hostname()
	holder := url.PathEscape(hostname) + "/" + rand.Text()
	var observer leaseObserver
	var validUntil time.Time
	standbyLog := rate.Sometimes{Interval: 10 * time.Minute}
	for {
		startedAt := time.Now()
		// Generation 0 matches only a lease that was never held. For any other, this is a linearizable read.
		current, err := a.calls.swapLease(ctx, api.Lease{Holder: holder})
		record := decodeLeaseRecord(current.Cursor)
		if err := verifyIdentity(a.options.Cluster, record.Identity, identity); err != nil {
			return nil, err
		}
		isWaiting := err == nil && observer.shouldWaitForHolder(current, record)
		if err == nil && !isWaiting && current.Holder != holder {
			observer.recordPoll(current)
			position, alignErr := a.alignFollower(record.cursor)
			if alignErr != nil {
				return nil, alignErr
			}
			if !observer.isTakeoverDue(record, position, a.follower.outbox.getProofAge()) {
				standbyLog.Do(func() {
					a.options.Logger.Info("standing by", "cluster", a.options.Cluster, "lease_holder", current.Holder)
				})
			} else {
				if validUntil = (time.Time{}); current.Holder != "" {
					validUntil = observer.changedAt.Add(leaseValidity)
				}
				current, err = a.calls.swapLease(ctx, api.Lease{Generation: current.Generation, Holder: holder, Cursor: current.Cursor})
			}
		}
		if err == nil && !isWaiting && current.Holder == holder {
			a.options.Logger.Info("took the lease", "cluster", a.options.Cluster, "former_holder", observer.lease.Holder, "former_holder_state", record.HolderState)
			return newLease(a.calls, &a.stalls, current, validUntil), nil
		}
		delay := observer.getPollDelay(record)
		if err != nil {
			observer.changedAt, observer.missingSince = time.Time{}, time.Time{}
			delay = fastRenewInterval
		}
		if err = a.calls.filterRetryable(ctx, err); err == nil {
			err = sleepUntil(ctx, startedAt.Add(delay), fastPollInterval)
		}
		if err != nil {
			return nil, fmt.Errorf("acquire the lease of cluster %s: %w", a.options.Cluster, err)
		}
	}
}

// alignFollower makes a.follower continue the chain of stored. It returns standingBehind only for a follower that is on its way
// from an earlier cursor. It fails if the follower has.
func (a *cellAgent) alignFollower(stored cursor) (standing, error) {
	if a.follower == nil {
		a.replaceFollower(newOutbox(a.options, stored))
	}
	f := a.follower
	position, cause := f.outbox.alignWithCursor(stored), f.getObstacle()
	// A rolling update waits for this before it stops another agent.
	a.options.Monitor.isStandbyReady.Store(cause == obstacleMapping || position != standingDiverged && f.outbox.getProofAge() <= stalledProofAge)
	switch {
	case position >= standingLevel || position == standingBehind && cause == obstacleNone && !f.outbox.isBasedOn(stored):
		return position, f.getError()
	case f.outbox.isBasedOn(stored):
	case position == standingDiverged || time.Since(f.startedAt) >= obstacleRetryInterval:
		a.replaceFollower(newOutbox(a.options, stored))
	}
	return standingDiverged, f.getError()
}
