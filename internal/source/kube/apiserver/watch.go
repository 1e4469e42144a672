package apiserver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/util/wait"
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
	watchDeadline = 5 * time.Second
	probeInterval = 500 * time.Millisecond
)

// WatchCommits implements commit.Source.
func (s *Source) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return commit.RunProbes(ctx, receiver, probeInterval, func(ctx context.Context) (int64, error) {
			return s.readLowestRevision(ctx, kinds)
		})
	})
	watches := make([]kindWatch, len(kinds))
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		for index, kind := range kinds {
			group.Go(func() error {
				if err := s.watchKind(ctx, kind, receiver, &watches[index]); err != nil && !isTransient(err) {
					return fmt.Errorf("watch %s: %w", kind, err)
				}
				return nil
			})
		}
	}, watchInterval)
	return group.Wait()
}

// kindWatch is the state that the concurrent watches of one kind share.
type kindWatch struct {
	// eventRevision is the revision of the newest event.
	eventRevision atomic.Int64
	// openedCount is the number of watches that have been opened.
	openedCount atomic.Int64
	// refusedCount is the number of watches that were refused since the last bookmark, or the last list of diagnoseRefusal.
	refusedCount atomic.Int64
	// backfillMutex is held while a backfill runs.
	backfillMutex sync.Mutex
	// expiryCount is the number of backfills that have succeeded since the last bookmark.
	expiryCount atomic.Int64
}

// watchKind runs one watch, and backfills the events that no watch can deliver.
func (s *Source) watchKind(ctx context.Context, kind *commit.Kind, receiver commit.Receiver, shared *kindWatch) error {
	err := classifyError(kind, s.watchUntilBookmark(ctx, kind, receiver, shared))
	// The client of a custom kind retries status 429 until watchDeadline.
	if kind.IsCustom && (apierrors.IsTooManyRequests(err) || errors.Is(err, context.DeadlineExceeded)) {
		s.diagnoseRefusal(ctx, kind, receiver.GetWatermark(kind), shared)
	}
	if !isExpired(err) && !errors.Is(err, commit.ErrNotServed) {
		return err
	}
	if !shared.backfillMutex.TryLock() {
		return nil
	}
	if isExpired(err) {
		err = s.backfillExpiredEvents(ctx, kind, receiver, shared, err)
	}
	if errors.Is(err, commit.ErrNotServed) {
		defer shared.backfillMutex.Unlock()
		return s.backfillUnservedEvents(ctx, kind, receiver)
	}
	shared.backfillMutex.Unlock()
	if err == nil {
		// This watch saves the wait for the next one, which repeats any failure.
		if err := s.watchUntilBookmark(ctx, kind, receiver, shared); errors.Is(err, stream.ErrHistoryLost) {
			return err
		}
	}
	return err
}

// isTransient reports whether the next watch can be expected to succeed. The probes detect a lasting outage.
func isTransient(err error) bool {
	return !errors.Is(err, stream.ErrHistoryLost) && !errors.Is(err, stream.ErrUnsupported) && !apierrors.IsNotFound(err) && !apierrors.IsForbidden(err)
}

func (s *Source) readLowestRevision(ctx context.Context, kinds []*commit.Kind) (int64, error) {
	revisions := make([]int64, len(kinds))
	group, ctx := errgroup.WithContext(ctx)
	for index, kind := range kinds {
		group.Go(func() (err error) {
			read := s.readKindRevision
			// The probes keep all caches at about one revision, so one kind shows a restore.
			if kind == commit.Pods {
				read = s.readVerifiedRevision
			}
			revisions[index], err = read(ctx, kind)
			if errors.Is(err, commit.ErrNotServed) {
				// The kind's watermark stays behind, so the other kinds' revision proves nothing about it.
				revisions[index] = math.MaxInt64
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return slices.Min(revisions), nil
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
	s.watchHistory.recordResponse(kind, requestedAt, err)
	if err != nil {
		return err
	}
	defer watcher.Stop()
	sequenceNumber := shared.openedCount.Add(1)
	var previousRevision int64
	var hasBookmark bool
	for event := range watcher.ResultChan() {
		object, isObject := event.Object.(commit.Object)
		if !isObject || event.Type == watch.Error {
			return apierrors.FromObject(event.Object)
		}
		revision, err := commit.ParseRevision(object.GetResourceVersion())
		if err != nil {
			return err
		}
		if event.Type == watch.Bookmark {
			receiver.AddProgress(kind, revision)
			shared.refusedCount.Store(0)
			shared.expiryCount.Store(0)
			hasBookmark = true
		}
		if hasBookmark && shared.openedCount.Load() > sequenceNumber {
			return nil
		}
		if event.Type == watch.Bookmark {
			continue
		}
		if revision == previousRevision {
			return commit.NewSharedRevisionError(revision)
		}
		previousRevision = revision
		raiseRevision(&shared.eventRevision, revision)
		err = receiver.AddEvent(ctx, commit.Event{Kind: kind, Type: event.Type, Revision: revision, Object: object, ReceivedAt: time.Now()})
		if err != nil {
			return err
		}
	}
	return nil
}

// raiseRevision sets highest to revision, unless a concurrent watch has stored a higher one.
func raiseRevision(highest *atomic.Int64, revision int64) {
	for stored := highest.Load(); stored < revision; stored = highest.Load() {
		highest.CompareAndSwap(stored, revision)
	}
}
