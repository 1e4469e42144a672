package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// Only a bookmark proves that a watch has delivered everything up to a revision. The watch cache sends one each
// minute, and one 2 s before a watch times out. It keeps due bookmarks in buckets of one second and sends them on a
// timer of 1 to 1.25 s. A short watch in every bucket therefore gets a bookmark at every tick of that timer.
// See journal/kubernetes-ordering.md.
const (
	watchTimeoutSeconds int64 = 3
	watchInterval             = 900 * time.Millisecond
	// watchDeadline ends a watch that the server did not end, which bounds the number of concurrent watches.
	watchDeadline       = 5 * time.Second
	initialErrorTimeout = 50 * time.Millisecond
)

// WatchCommits implements commit.Source.
func (s *Source) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	group, ctx := errgroup.WithContext(ctx)
	watches := make([]kindWatch, len(kinds))
	for index := range watches {
		watches[index].verifiedFailureCount.Store(s.transport.failureCount.Load())
	}
	group.Go(func() error { return s.runProbes(ctx, kinds, watches, receiver) })
	for index, kind := range kinds {
		if kind.IsCustom {
			group.Go(func() error { return s.backfillStalls(ctx, kind, receiver, &watches[index]) })
		}
	}
	// A lost connection ends all watches, and has already cost a timeout, so the next ones start at once.
	connectionLosses, lossLimiter := make(chan struct{}, 1), rate.NewLimiter(rate.Every(watchInterval), 1)
	for ctx.Err() == nil {
		for index, kind := range kinds {
			group.Go(func() error {
				failureCount := s.transport.failureCount.Load()
				err := s.watchKind(ctx, kind, receiver, &watches[index])
				if s.transport.failureCount.Load() != failureCount && lossLimiter.Allow() {
					select {
					case connectionLosses <- struct{}{}:
					default:
					}
					// The regular probe waits for a second before its retry, and no bookmark advances without one.
					_, _ = s.readLowestRevision(ctx, kinds)
				}
				if err != nil && !isTransient(err) {
					return fmt.Errorf("watch %s: %w", kind, err)
				}
				return nil
			})
		}
		select {
		case <-ctx.Done():
		case <-connectionLosses:
		case <-time.After(watchInterval):
		}
	}
	return group.Wait()
}

// kindWatch is the state that the concurrent watches of one kind share.
type kindWatch struct {
	// eventRevision is the revision of the newest event.
	eventRevision atomic.Int64
	// openedCount is the number of watches that have been opened.
	openedCount atomic.Int64
	// contactTime is when a watch was last opened or the history verified, or nil before the first watch.
	contactTime atomic.Pointer[time.Time]
	// verifiedFailureCount is the failoverTransport.failureCount at the last verification of the history.
	verifiedFailureCount atomic.Int64
	// compactedRevision is the last watermark at which etcd could not answer that verification.
	compactedRevision atomic.Int64
	// backfillMutex is held while a backfill runs.
	backfillMutex sync.Mutex
	// backfillStartTime is nil unless a backfill runs.
	backfillStartTime atomic.Pointer[time.Time]
	// backfillMargin is how far the next backfill goes beyond the start of the cache. It grows with each, until a bookmark arrives.
	backfillMargin atomic.Int64
}

func (w *kindWatch) recordVerification(failureCount int64) {
	w.contactTime.Store(new(time.Now()))
	w.verifiedFailureCount.Store(failureCount)
}

// watchKind runs one watch, and backfills the events that no watch can deliver.
func (s *Source) watchKind(ctx context.Context, kind *commit.Kind, receiver commit.Receiver, shared *kindWatch) error {
	err := classifyError(kind, s.watchUntilBookmark(ctx, kind, receiver, shared))
	if errors.Is(err, errContactInterrupted) {
		if err := s.verifyHistory(ctx, kind, receiver, shared); err != nil {
			return err
		}
		err = classifyError(kind, s.watchUntilBookmark(ctx, kind, receiver, shared))
	}
	// A cache that is being filled will lack the history up to now. A conversion webhook can keep it empty, which only a list shows.
	if !isExpired(err) && !errors.Is(err, commit.ErrNotServed) && (!kind.IsCustom || !isInitializing(err)) {
		return err
	}
	watermark, failureCount := receiver.GetWatermark(kind), s.transport.failureCount.Load()
	if err := s.backfillKind(ctx, kind, receiver, shared, err); err != nil {
		return err
	}
	// A backfill begins with the digest.
	if receiver.GetWatermark(kind) > watermark {
		shared.recordVerification(failureCount)
	}
	// This watch saves the wait for the next one, which repeats any failure but a shared revision.
	if err := s.watchUntilBookmark(ctx, kind, receiver, shared); errors.Is(err, stream.ErrHistoryLost) {
		return err
	}
	return nil
}

// isTransient reports whether the next watch can be expected to succeed. The probes detect a lasting outage.
func isTransient(err error) bool {
	return errors.Is(err, commit.ErrNotServed) ||
		!errors.Is(err, stream.ErrHistoryLost) && !errors.Is(err, stream.ErrUnsupported) && !apierrors.IsNotFound(err) && !apierrors.IsForbidden(err)
}

// watchUntilBookmark runs one watch from the watermark of kind. Concurrent watches deliver the same events, and the
// receiver drops the repetitions. After its bookmark a watch continues until a newer one is open, so that no event waits
// for the next watch.
func (s *Source) watchUntilBookmark(ctx context.Context, kind *commit.Kind, receiver commit.Receiver, shared *kindWatch) error {
	ctx, cancel := context.WithTimeout(ctx, watchDeadline)
	defer cancel()
	startRevision := receiver.GetWatermark(kind)
	if startRevision == shared.eventRevision.Load() {
		// An earlier watch may have ended between two events of that revision, so it is read again.
		startRevision--
	}
	requestedAt := time.Now()
	watcher, err := s.openWatch(ctx, kind, startRevision)
	if err != nil {
		return err
	}
	defer watcher.Stop()
	if !kind.IsCustom {
		if !s.isHistoryUnverified(shared) {
			shared.contactTime.Store(new(time.Now()))
		} else if startRevision > shared.compactedRevision.Load() {
			return cmp.Or(readInitialError(watcher), errContactInterrupted)
		}
		_, err := forwardEvents(ctx, kind, watcher, receiver, shared)
		return err
	}
	recordEnd := s.watchHistory.recordOpening(kind, requestedAt)
	isDrained, err := forwardEvents(ctx, kind, watcher, receiver, shared)
	if recordEnd(isDrained && watcher.(*jsonWatch).isComplete.Load()) == evidenceComplete {
		return commit.ErrNotServed
	}
	return err
}

// readInitialError returns the error with which watcher begins at once, or nil. That of a new cache saves a separate verification.
func readInitialError(watcher watch.Interface) error {
	select {
	case event := <-watcher.ResultChan():
		if event.Type == watch.Error {
			return apierrors.FromObject(event.Object)
		}
	case <-time.After(initialErrorTimeout):
	}
	return nil
}

// forwardEvents reports whether it has passed receiver all that watcher delivered until its end.
func forwardEvents(ctx context.Context, kind *commit.Kind, watcher watch.Interface, receiver commit.Receiver, shared *kindWatch) (isDrained bool, err error) {
	sequenceNumber := shared.openedCount.Add(1)
	var previousRevision int64
	var hasBookmark bool
	for event := range watcher.ResultChan() {
		object, isObject := event.Object.(commit.Object)
		if !isObject || event.Type == watch.Error {
			return false, apierrors.FromObject(event.Object)
		}
		revision, err := commit.ParseRevision(object.GetResourceVersion())
		if err != nil {
			return false, err
		}
		if event.Type == watch.Bookmark {
			receiver.AddProgress(kind, revision)
			shared.backfillMargin.Store(0)
			hasBookmark = true
		}
		if hasBookmark && shared.openedCount.Load() > sequenceNumber {
			return false, nil
		}
		if event.Type == watch.Bookmark {
			continue
		}
		if revision == previousRevision {
			return false, commit.NewSharedRevisionError(revision)
		}
		previousRevision = revision
		raiseRevision(&shared.eventRevision, revision)
		err = receiver.AddEvent(ctx, commit.Event{Kind: kind, Type: event.Type, Revision: revision, Object: object, ReceivedAt: time.Now()})
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

// raiseRevision sets highest to revision, unless a concurrent watch has stored a higher one.
func raiseRevision(highest *atomic.Int64, revision int64) {
	for stored := highest.Load(); stored < revision; stored = highest.Load() {
		highest.CompareAndSwap(stored, revision)
	}
}
