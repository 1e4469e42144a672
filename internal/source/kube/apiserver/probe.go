package apiserver

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	probeInterval = 500 * time.Millisecond
	// customProbeTimeout keeps a hung conversion webhook from delaying the probes of the other kinds.
	customProbeTimeout = time.Second
	// longBackfillDuration is the time after which a backfill suspends the probes of its kind. They only advance a cache whose
	// bookmarks are of no use yet, and compete with the backfill on a slow API server.
	longBackfillDuration = 2 * time.Second
)

func (s *Source) runProbes(ctx context.Context, kinds []*commit.Kind, watches []kindWatch, receiver commit.Receiver) error {
	return commit.RunProbes(ctx, receiver, probeInterval, func(ctx context.Context) (int64, error) {
		if stale := s.staleCache.Load(); stale != nil {
			return 0, stale
		}
		lowestWatermark := int64(math.MaxInt64)
		probedKinds := []*commit.Kind{commit.Pods}
		for index, kind := range kinds {
			lowestWatermark = min(lowestWatermark, receiver.GetWatermark(kind))
			if startTime := watches[index].backfillStartTime.Load(); startTime == nil || time.Since(*startTime) < longBackfillDuration {
				probedKinds = append(probedKinds, kind)
			}
		}
		if _, isBounded := receiver.(commit.BoundedReceiver); !isBounded {
			s.failedKinds.followedRevision.Store(lowestWatermark)
		}
		return s.readLowestRevision(ctx, probedKinds)
	})
}

// readLowestRevision advances the watch cache of each kind, and returns a revision that their next bookmarks will have reached.
func (s *Source) readLowestRevision(ctx context.Context, kinds []*commit.Kind) (int64, error) {
	revisions := slices.Repeat([]int64{math.MaxInt64}, len(kinds))
	var podRevision int64
	group, ctx := errgroup.WithContext(ctx)
	// The probes keep all caches at about one revision, so one kind shows a restore.
	group.Go(func() (err error) {
		podRevision, err = s.readVerifiedRevision(ctx, commit.Pods)
		return err
	})
	for index, kind := range kinds {
		group.Go(func() (err error) {
			if kind.IsCustom {
				revisions[index] = s.probeCustomKind(ctx, kind)
			} else if kind != commit.Pods {
				revisions[index], err = s.readKindRevision(ctx, kind)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return min(podRevision, slices.Min(revisions)), nil
}

// probeCustomKind returns the current revision, or math.MaxInt64 after a failure, which the watches of kind handle. Its watermark
// stays behind meanwhile, so the other kinds' revision proves nothing about it.
func (s *Source) probeCustomKind(ctx context.Context, kind *commit.Kind) int64 {
	ctx, cancel := context.WithTimeout(ctx, customProbeTimeout)
	defer cancel()
	revision, err := s.readKindRevision(ctx, kind)
	if errors.Is(err, commit.ErrNotServed) {
		s.watchHistory.recordRemoval(kind)
	}
	if err != nil {
		return math.MaxInt64
	}
	return revision
}
