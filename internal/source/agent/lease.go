package agent

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

const (
	// renewInterval applies in a cell without feature.FastTakeover. With it, a standby's polls commit nothing, so
	// fastRenewInterval gives two agents the same number of commands.
	renewInterval     = time.Second
	fastRenewInterval = renewInterval / 2
	// leaseValidity is how long after the start of a renewal the holder may start a send.
	leaseValidity = 3 * time.Second
)

var errLeaseLost = errors.New("another agent holds the lease")

// lease is a held api.Lease.
type lease struct {
	calls  *cellCaller
	stalls *stallDetector
	holder string
	// deletedEpoch is that of api.Lease. A deletion ends the lease, so it does not change.
	deletedEpoch int
	// inherited is the record that the lease had when this agent took it.
	inherited leaseRecord
	// isFirst reports that no agent has held the lease before.
	isFirst bool
	// inheritedValidUntil is the time until which the former holder may start a send. It is zero if the lease was free.
	inheritedValidUntil time.Time
	// cursor is what the next renewal stores.
	cursor    atomic.Pointer[cursor]
	renewedAt atomic.Pointer[time.Time]
	// firstAcknowledgedAt is nil until the cell has acknowledged a batch of this holder.
	firstAcknowledgedAt atomic.Pointer[time.Time]
	// restoredCursor is nil, or the cursor of a restored cell that this holder has replaced with its own.
	restoredCursor atomic.Pointer[cursor]

	// mutex serializes swaps and guards generation.
	mutex      sync.Mutex
	generation uint64
}

// newLease returns the lease that the cell has just stored as acquired.
func newLease(calls *cellCaller, stalls *stallDetector, acquired api.Lease, inheritedValidUntil time.Time) *lease {
	l := &lease{
		calls: calls, stalls: stalls, holder: acquired.Holder, deletedEpoch: acquired.DeletedEpoch, inherited: decodeLeaseRecord(acquired.Cursor),
		isFirst: acquired.Generation == 1, inheritedValidUntil: inheritedValidUntil, generation: acquired.Generation,
	}
	l.cursor.Store(&l.inherited.cursor)
	// The first send waits for a renewal, which ends inherited.UsedVersion.
	l.renewedAt.Store(&time.Time{})
	return l
}

func (l *lease) isValid() bool { return time.Since(*l.renewedAt.Load()) < leaseValidity }

// renew stores record with the cursor. It returns errLeaseLost if another agent took the lease.
func (l *lease) renew(ctx context.Context, record leaseRecord) error {
	return l.storeHolder(ctx, l.holder, l.calls.monitor.formatNote(), record)
}

// release stores record with the cursor, and lets a standby take over without waiting.
func (l *lease) release(ctx context.Context, record leaseRecord) error {
	return l.storeHolder(ctx, "", "", record)
}

// canContinueAfterRestore reports whether current is from a cell that was restored from its archive, and the client supplies
// what that lacks. The chain then continues from the outbox. canResendChain reports whether it supplies even the first snapshot.
func (l *lease) canContinueAfterRestore(current api.Lease, canResendChain func() (bool, error)) (bool, error) {
	record := decodeLeaseRecord(current.Cursor)
	switch {
	case !l.calls.canResend():
		return false, nil
	case current.Generation < l.generation && current.Holder == l.holder:
		return true, nil
	case record.hasChain() || current.DeletedEpoch != l.deletedEpoch || l.firstAcknowledgedAt.Load() == nil:
		return false, nil
	default:
		// The archive ends before the cluster's first snapshot. An agent that has taken the lease since has sent nothing. It can
		// do so between two swaps of this holder, so the generation is not compared.
		return canResendChain()
	}
}

func (l *lease) storeHolder(ctx context.Context, holder, note string, record leaseRecord) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record.cursor = *l.cursor.Load()
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	// The cell is asked once. Another agent that renews the lease during each such request would otherwise fail every swap.
	canResendChain := sync.OnceValues(func() (bool, error) { return l.calls.canResendSince(ctx, *l.firstAcknowledgedAt.Load()) })
	for {
		startedAt := time.Now()
		current, err := l.calls.swapLease(ctx, api.Lease{Generation: l.generation, Holder: holder, Cursor: string(encoded), Note: note})
		if err != nil {
			return err
		}
		if canContinue, err := l.canContinueAfterRestore(current, canResendChain); err != nil {
			return err
		} else if canContinue {
			if restored := decodeLeaseRecord(current.Cursor); restored.hasChain() {
				l.restoredCursor.Store(&restored.cursor)
			}
			l.stalls.recordRestore()
			l.generation = current.Generation
			continue
		}
		// The generation also differs if the cell was restored from a backup. Its cursor is then the one to resume from.
		if current.Generation != l.generation+1 || (current.Holder != holder && current.Holder != l.holder) {
			return errLeaseLost
		}
		l.generation++
		// Other values come from an earlier swap whose reply was lost.
		if current.Holder == holder && current.Cursor == string(encoded) {
			l.renewedAt.Store(&startedAt)
			return nil
		}
	}
}
