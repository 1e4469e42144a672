package agent

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/api"
)

const (
	renewInterval = time.Second
	// leaseValidity is how long after the start of a renewal the holder may start a send.
	leaseValidity = 3 * time.Second
	// takeoverPollCount is the number of consecutive polls, renewInterval apart, that must show no renewal before a
	// standby takes the lease. A failed poll restarts the count: after an outage of the cell the holder, which has
	// the buffered actions, gets the time to renew.
	takeoverPollCount = 5
)

var errLeaseLost = errors.New("another agent holds the lease")

// lease is a held api.Lease.
type lease struct {
	calls  *cellCaller
	holder string
	// deletedEpoch is that of api.Lease. A deletion ends the lease, so it does not change.
	deletedEpoch int
	// cursor is what the next renewal stores.
	cursor    atomic.Pointer[cursor]
	renewedAt atomic.Pointer[time.Time]

	// mutex serializes swaps and guards generation.
	mutex      sync.Mutex
	generation uint64
}

// acquireLease blocks until the cluster's lease is free or no longer renewed, and takes it. It fails if the lease
// is that of a cluster with another identity.
func acquireLease(ctx context.Context, calls *cellCaller, identity string) (*lease, error) {
	hostname, _ := os.Hostname()
	l := &lease{calls: calls, holder: url.PathEscape(hostname) + "/" + rand.Text()}
	var observed api.Lease
	var unchangedCount int
	standbyLog := rate.Sometimes{Interval: 10 * time.Minute}
	err := pollUntil(ctx, renewInterval, func(ctx context.Context) (bool, error) {
		// Generation 0 matches only a lease that was never held. For any other, this is a linearizable read.
		current, err := calls.swapLease(ctx, api.Lease{Holder: l.holder})
		if err := verifyIdentity(calls.cluster, decodeCursor(current.Cursor).Identity, identity); err != nil {
			return false, err
		}
		unchangedCount++
		if err != nil || current != observed {
			unchangedCount = 0
		}
		if err == nil && (current.Holder == "" || unchangedCount >= takeoverPollCount) {
			current, err = calls.swapLease(ctx, api.Lease{Generation: current.Generation, Holder: l.holder, Cursor: current.Cursor})
		}
		observed = current
		if err != nil {
			return false, calls.filterRetryable(ctx, err)
		}
		if current.Holder != l.holder {
			standbyLog.Do(func() { calls.logger.Info("standing by", "cluster", calls.cluster, "lease_holder", current.Holder) })
		}
		return current.Holder == l.holder, nil
	})
	if err != nil {
		return nil, fmt.Errorf("acquire the lease of cluster %s: %w", calls.cluster, err)
	}
	l.generation = observed.Generation
	l.deletedEpoch = observed.DeletedEpoch
	l.cursor.Store(decodeCursor(observed.Cursor))
	l.renewedAt.Store(&time.Time{})
	return l, nil
}

// decodeCursor returns the zero cursor, which leads to a snapshot, if encoded is empty or from another kind of source.
func decodeCursor(encoded string) *cursor {
	var decoded cursor
	if err := json.Unmarshal([]byte(encoded), &decoded); err != nil {
		return &cursor{}
	}
	return &decoded
}

func (l *lease) isValid() bool { return time.Since(*l.renewedAt.Load()) < leaseValidity }

// renew stores the cursor. It returns errLeaseLost if another agent took the lease.
func (l *lease) renew(ctx context.Context) error {
	return l.storeHolder(ctx, l.holder, l.calls.monitor.formatNote())
}

// release stores the cursor and lets a standby take over without waiting.
func (l *lease) release(ctx context.Context) error { return l.storeHolder(ctx, "", "") }

func (l *lease) storeHolder(ctx context.Context, holder, note string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	encoded, err := json.Marshal(l.cursor.Load())
	if err != nil {
		return err
	}
	for {
		startedAt := time.Now()
		current, err := l.calls.swapLease(ctx, api.Lease{Generation: l.generation, Holder: holder, Cursor: string(encoded), Note: note})
		if err != nil {
			return err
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
