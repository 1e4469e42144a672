package apiserver

import (
	"context"
	"errors"
	"slices"
	"sync"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// historyEvidence says which history a watch cache has between a restore and the revision at which it was found stale.
type historyEvidence int

const (
	historyUnknown historyEvidence = iota
	historyAbandoned
	historyRestored
)

// verifyCacheRebuilt returns the recorded staleCacheError until the API server has restarted. A cache does not
// repair itself when etcd passes its revision.
func (s *Source) verifyCacheRebuilt(ctx context.Context, kinds []*commit.Kind) error {
	stale := s.staleCache.Load()
	if stale == nil {
		return nil
	}
	revision, err := s.readKindRevision(ctx, stale.kind)
	if err != nil {
		return err
	}
	kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind *commit.Kind) bool { return kind.IsCustom })
	if revision >= stale.revision && s.hasHistoryBefore(ctx, kinds, stale.rebuiltRevision) && !s.hasRestoredHistory(ctx, kinds, stale) {
		return stale
	}
	s.staleCache.CompareAndSwap(stale, nil)
	s.countCheckTime.Store(nil) // Another API server can be stale too.
	return nil
}

// hasHistoryBefore reports whether the cache of any kind may have history before revision. A busy kind loses that without a restart.
func (s *Source) hasHistoryBefore(ctx context.Context, kinds []*commit.Kind, revision int64) bool {
	return slices.ContainsFunc(kinds, func(kind *commit.Kind) bool {
		_, err := s.readFirstEvent(ctx, kind, revision-1)
		return !isExpired(err) && !apierrors.IsForbidden(err) && !apierrors.IsNotFound(err)
	})
}

// hasRestoredHistory recognizes a new cache that started before the stale revision. An earlier start alone proves nothing, because
// that of a second stale API server can be earlier too.
func (s *Source) hasRestoredHistory(ctx context.Context, kinds []*commit.Kind, stale *staleCacheError) bool {
	// An idle cluster writes no followed kind.
	kinds = append(slices.Clip(kinds), commit.Leases)
	evidence := make([]historyEvidence, len(kinds))
	var group sync.WaitGroup
	for index, kind := range kinds {
		group.Go(func() { evidence[index] = s.readHistoryEvidence(ctx, kind, stale) })
	}
	group.Wait()
	return slices.Contains(evidence, historyRestored) && !slices.Contains(evidence, historyAbandoned)
}

// readHistoryEvidence compares the first cached event after the restore with etcd. A stale cache has skipped all of etcd's
// events up to its revision, and has every abandoned one since its start.
func (s *Source) readHistoryEvidence(ctx context.Context, kind *commit.Kind, stale *staleCacheError) historyEvidence {
	startRevision := stale.restoredRevision
	event, err := s.readFirstEvent(ctx, kind, startRevision)
	if oldestRevision, found := parseOldestRevision(err); found {
		startRevision = oldestRevision
		event, _ = s.readFirstEvent(ctx, kind, startRevision)
	}
	object, isObject := event.Object.(commit.Object)
	if !isObject {
		return historyUnknown
	}
	cached := getObjectVersion(object)
	if cached.revision <= stale.revision && (event.Type == watch.Added || event.Type == watch.Modified) {
		switch err := s.compareWithStore(ctx, kind, cached, cached.revision); {
		case err == nil:
			// No probe has advanced the cache of Leases, so a stale one can have events of etcd after its abandoned ones.
			if abandoned, found := stale.abandonedRevisions.Load(kind); kind == commit.Leases && found && startRevision >= abandoned.(int64) {
				return historyUnknown
			}
			return historyRestored
		case errors.Is(err, errNotStored):
			stale.abandonedRevisions.Store(kind, cached.revision)
			return historyAbandoned
		}
	}
	if abandoned, found := stale.abandonedRevisions.Load(kind); found && startRevision < abandoned.(int64) && abandoned.(int64) < cached.revision {
		return historyRestored
	}
	return historyUnknown
}

// readFirstEvent returns the event or the error with which a watch after startRevision begins. It may return neither.
func (s *Source) readFirstEvent(ctx context.Context, kind *commit.Kind, startRevision int64) (watch.Event, error) {
	ctx, cancel := context.WithTimeout(ctx, watchDeadline)
	defer cancel()
	watcher, err := s.openWatch(ctx, kind, startRevision)
	if err != nil {
		return watch.Event{}, err
	}
	defer watcher.Stop()
	event := <-watcher.ResultChan()
	if event.Type == watch.Error {
		return watch.Event{}, apierrors.FromObject(event.Object)
	}
	return event, nil
}
