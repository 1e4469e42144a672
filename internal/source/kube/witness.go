package kube

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// The digest of the objects misses a restore after which both histories have only short-lived objects. Each of those was written
// once, so the newest write differs. See journal/bugs/restores.md.

var errRevisionReached = errors.New("the watches have reached the revision of the state")

// isWitness excludes custom kinds, because a second watch of one could mark it as failed.
func isWitness(event commit.Event) bool { return event.Type != watch.Deleted && !event.Kind.IsCustom }

func newWitness(event commit.Event) stream.Witness {
	return stream.Witness{Revision: event.Revision, Hash: commit.HashVersion(event.Object.GetUID(), event.Object.GetResourceVersion()) | 1}
}

func (s *state) GetWitness() stream.Witness { return s.witness }

func (s *state) AdoptWitness(ctx context.Context, witness, sample stream.Witness) error {
	s.sample.Store(&sample)
	if witness == (stream.Witness{}) {
		return nil
	}
	s.witness = witness
	return s.verifyWitness(ctx)
}

// verifyWitness reads the commits from s.witness up to s.revision again, as far as the store still has them.
func (s *state) verifyWitness(ctx context.Context) error {
	startRevision := s.witness.Revision
	if s.witness.Hash != 0 {
		startRevision--
	}
	err := s.verifyWritesAfter(ctx, startRevision)
	if errors.Is(err, stream.ErrHistoryLost) {
		err = s.verifyWritesAfter(ctx, s.findOldestRevision(ctx, startRevision+1))
	}
	if err == nil || errors.Is(err, stream.ErrHistoryLost) {
		return s.connection.VerifySample(ctx, s.GetSample())
	}
	return err
}

// findOldestRevision returns the first revision from minRevision on that is not compacted, and at most s.revision.
func (s *state) findOldestRevision(ctx context.Context, minRevision int64) int64 {
	return minRevision + int64(sort.Search(int(s.revision-minRevision), func(offset int) bool {
		err := s.connection.Store.ListObjects(ctx, commit.Namespaces, minRevision+int64(offset), func(commit.Object) {})
		return !errors.Is(err, stream.ErrHistoryLost)
	}))
}

// verifyWritesAfter returns stream.ErrHistoryDiverged unless s.witness is the only write that can be one after startRevision.
func (s *state) verifyWritesAfter(ctx context.Context, startRevision int64) error {
	if startRevision >= s.revision {
		return nil
	}
	isMissing := startRevision < s.witness.Revision
	err := s.readEvents(ctx, startRevision, func(event commit.Event) error {
		if !isWitness(event) {
			return nil
		}
		if cache, isCached := s.connection.Store.(commit.CachedSource); isCached {
			if err := cache.VerifyWrite(ctx, event); err != nil {
				return err
			}
		}
		if newWitness(event) != s.witness {
			return fmt.Errorf("%w: its write of %s at revision %d was not observed", stream.ErrHistoryDiverged, event.Kind, event.Revision)
		}
		isMissing = false
		return nil
	})
	if err == nil && isMissing {
		return fmt.Errorf("%w: it lacks the write that was observed at revision %d", stream.ErrHistoryDiverged, s.witness.Revision)
	}
	return err
}

// readEvents calls visit for each event of a built-in kind after startRevision, up to s.revision.
func (s *state) readEvents(ctx context.Context, startRevision int64, visit func(commit.Event) error) error {
	kinds := s.connection.listKinds(false)
	merger := merge.New(kinds, startRevision)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return s.connection.Store.WatchCommits(ctx, kinds, commit.BoundedReceiver{Receiver: merger, EndRevision: s.revision})
	})
	group.Go(func() error {
		for {
			batch, err := merger.ReadBatch(ctx)
			for _, event := range batch.Events {
				if err == nil && event.Revision <= s.revision {
					err = visit(event)
				}
			}
			if err != nil {
				return err
			}
			if batch.Revision >= s.revision {
				return errRevisionReached
			}
		}
	})
	if err := group.Wait(); !errors.Is(err, errRevisionReached) {
		return err
	}
	return nil
}
