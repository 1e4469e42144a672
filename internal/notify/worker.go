package notify

import (
	"context"
	"errors"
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
	// deliverWindow delivers the positions above after and up to last.
	deliverWindow(ctx context.Context, after, last uint64) error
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

func (w *worker) run(ctx context.Context) {
	retryDelay := backoff.NewExponentialBackOff()
	retryDelay.InitialInterval, retryDelay.MaxInterval = minRetryDelay, maxRetryDelay
	for ctx.Err() == nil {
		changed := w.notifier.Tracker.Changed()
		if err := w.deliverDue(ctx); err != nil && ctx.Err() == nil {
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
	return errors.Join(w.deliverNextWindow(ctx), w.refreshEndpoint(ctx), w.endOutage(ctx))
}

func (w *worker) deliverNextWindow(ctx context.Context) error {
	position, last := w.notifier.Tracker.GetCursor(w.endpoint.Key)
	if last = min(last, position+windowLength); last <= position {
		return nil
	}
	if err := w.protocol.deliverWindow(ctx, position, last); err != nil {
		return err
	}
	return incident.CommitCursor(ctx, w.notifier.Cell, w.endpoint.Key, last)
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
