package notify

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/incident"
)

const (
	// maxProofAge is how stale a node's state may be for it to deliver, and to count as having quorum.
	maxProofAge     = time.Second
	refreshInterval = 30 * time.Second
	// windowLength is the number of positions that are delivered between two commits of a cursor.
	windowLength  = 256
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// protocol is the way in which one kind of endpoint is notified. Any call may be repeated.
type protocol interface {
	// deliverWindow delivers sorted positions, and returns those that need no further attempt, also with an error.
	// Two calls for different positions may run concurrently.
	deliverWindow(ctx context.Context, positions []uint64) (accepted []uint64, err error)
	// sendRefresh sends what the leader repeats every refreshInterval.
	sendRefresh(ctx context.Context) error
	// sendOutage reports a change in this node's quorum.
	sendOutage(ctx context.Context, reported outage) error
}

// outage is a period in which this node has no quorum. It cannot be committed, so each node reports its own.
type outage struct {
	// start is zero for an outage that an earlier process may have reported.
	start   time.Time
	isEnded bool
}

// worker serves one endpoint.
type worker struct {
	notifier *Notifier
	endpoint config.Endpoint
	protocol protocol
	stop     context.CancelFunc

	// lastAttempted is the highest position of a finished first attempt, and lastRetried that of the newest retry.
	lastAttempted atomic.Uint64
	lastRetried   uint64

	lastRefresh time.Time
	// noticedOutage is when this node was first seen without quorum, and zero while it has quorum.
	noticedOutage time.Time
	// unendedOutage is an outage of which the endpoint may know the start but not the end.
	unendedOutage     *outage
	lastOutageRefresh time.Time
}

func newWorker(notifier *Notifier, endpoint config.Endpoint, stop context.CancelFunc) *worker {
	w := &worker{notifier: notifier, endpoint: endpoint, stop: stop, unendedOutage: &outage{}}
	if destination := (poster{notifier, endpoint}); endpoint.Webhook != nil {
		w.protocol = &webhook{poster: destination}
	} else {
		w.protocol = &alertmanager{destination}
	}
	return w
}

// run retries in a goroutine of its own, so that a message which is always refused delays no later one.
func (w *worker) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { w.repeatStep(ctx, w.retryNextWindow) })
	w.repeatStep(ctx, w.deliverDue)
}

// repeatStep calls step at each change of the incidents, and with a growing delay after an error, until ctx ends.
func (w *worker) repeatStep(ctx context.Context, step func(context.Context) error) {
	retryDelay := backoff.NewExponentialBackOff()
	retryDelay.InitialInterval, retryDelay.MaxInterval = minRetryDelay, maxRetryDelay
	for ctx.Err() == nil {
		changed := w.notifier.Tracker.Changed()
		if err := step(ctx); err != nil && ctx.Err() == nil {
			w.notifier.Logger.Warn("delivery failed and will be retried", "endpoint", w.endpoint.Key, "error", err)
			waitForChange(ctx, nil, retryDelay.NextBackOff())
			continue
		}
		retryDelay.Reset()
		waitForChange(ctx, changed, pollInterval)
	}
}

func (w *worker) deliverDue(ctx context.Context) error {
	if w.notifier.Cell.ControlProofAge() > maxProofAge {
		return w.reportOutage(ctx)
	}
	w.noticedOutage = time.Time{}
	if !w.notifier.Cell.IsControlLeader() {
		w.lastRefresh = time.Time{}
		return w.endOutage(ctx)
	}
	w.attemptNextWindow(ctx)
	return errors.Join(w.refreshEndpoint(ctx), w.endOutage(ctx))
}

func (w *worker) isDelivering() bool {
	return w.notifier.Cell.ControlProofAge() <= maxProofAge && w.notifier.Cell.IsControlLeader()
}

// attemptNextWindow sends positions for the first time. It leaves those that fail to retryNextWindow.
func (w *worker) attemptNextWindow(ctx context.Context) {
	progress := w.notifier.Tracker.GetProgress(w.endpoint.Key)
	after := max(progress.HighestAccepted, w.lastAttempted.Load())
	if positions := w.notifier.Tracker.ListPending(w.endpoint.Key, after, progress.LastDeliverable, windowLength); len(positions) > 0 {
		if err := w.deliverPositions(ctx, positions); err != nil {
			w.notifier.Logger.Debug("first delivery attempt failed", "endpoint", w.endpoint.Key, "error", err)
		}
		w.lastAttempted.Store(slices.Max(positions))
	}
}

// retryNextWindow cycles through the positions whose first attempt has failed.
func (w *worker) retryNextWindow(ctx context.Context) error {
	if !w.isDelivering() {
		return nil
	}
	last := max(w.notifier.Tracker.GetProgress(w.endpoint.Key).HighestAccepted, w.lastAttempted.Load())
	for _, after := range []uint64{w.lastRetried, 0} {
		if positions := w.notifier.Tracker.ListPending(w.endpoint.Key, after, last, windowLength); len(positions) > 0 {
			if w.lastRetried = 0; len(positions) == windowLength {
				w.lastRetried = slices.Max(positions)
			}
			return w.deliverPositions(ctx, positions)
		}
	}
	return nil
}

// deliverPositions sends positions and commits the accepted ones, unless this node stops delivering first.
func (w *worker) deliverPositions(ctx context.Context, positions []uint64) error {
	accepted, err := w.protocol.deliverWindow(ctx, positions)
	for len(accepted) > 0 {
		commitErr := incident.CommitAccepted(ctx, w.notifier.Cell, w.endpoint.Key, accepted)
		if commitErr == nil || ctx.Err() != nil || !w.isDelivering() {
			return errors.Join(err, commitErr)
		}
		waitForChange(ctx, nil, pollInterval)
	}
	return err
}

// excludePositions returns the positions that are not in excluded.
func excludePositions(positions, excluded []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(positions), func(position uint64) bool { return slices.Contains(excluded, position) })
}

func (w *worker) refreshEndpoint(ctx context.Context) error {
	return repeatPeriodically(&w.lastRefresh, func() error { return w.protocol.sendRefresh(ctx) })
}

func (w *worker) reportOutage(ctx context.Context) error {
	if w.noticedOutage.IsZero() {
		w.noticedOutage = time.Now()
	}
	if time.Since(w.noticedOutage) < w.notifier.Cell.Config().Incidents.GetUncheckedAfter() {
		return nil
	}
	w.unendedOutage = &outage{start: w.noticedOutage.UTC()}
	return repeatPeriodically(&w.lastOutageRefresh, func() error { return w.protocol.sendOutage(ctx, *w.unendedOutage) })
}

func (w *worker) endOutage(ctx context.Context) error {
	if w.unendedOutage == nil {
		return nil
	}
	w.lastOutageRefresh = time.Time{}
	if err := w.protocol.sendOutage(ctx, outage{start: w.unendedOutage.start, isEnded: true}); err != nil {
		return err
	}
	w.unendedOutage = nil
	return nil
}

// repeatPeriodically calls send unless it has succeeded, at *lastSuccess, within refreshInterval.
func repeatPeriodically(lastSuccess *time.Time, send func() error) error {
	if time.Since(*lastSuccess) < refreshInterval {
		return nil
	}
	if err := send(); err != nil {
		return err
	}
	*lastSuccess = time.Now()
	return nil
}
