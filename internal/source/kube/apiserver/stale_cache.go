package apiserver

import (
	"context"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// If etcd is restored under a running API server, its watch caches keep the abandoned history and skip the new commits up to
// their own revision. They also answer consistent lists. This file detects that state with reads that only etcd can answer.

// staleCacheError reports that the watch cache of kind has reached revision in a history that etcd does not have.
type staleCacheError struct {
	kind     *commit.Kind
	revision int64
	// rebuiltRevision is a revision before which the stale caches have history. A cache without that history is a new one.
	rebuiltRevision int64
}

func (e *staleCacheError) Error() string {
	return fmt.Sprintf("the API server's cache of %s at revision %d does not match etcd, which was probably restored from a backup; "+
		"restart every API server", e.kind, e.revision)
}

func (e *staleCacheError) Unwrap() error { return stream.ErrRevisionDecreased }

func (s *Source) recordStaleCache(ctx context.Context, kind *commit.Kind, revision int64) error {
	// Concurrent callers of DiscoverScope must fail during the search too.
	s.staleCache.Store(&staleCacheError{kind, revision, revision})
	stale := &staleCacheError{kind, revision, s.findRebuiltRevision(ctx, kind, revision)}
	s.staleCache.Store(stale)
	return stale
}

// findRebuiltRevision returns etcd's revision, before which no later cache has history, if it is below staleRevision and the
// stale caches have history before it. Otherwise it returns staleRevision.
func (s *Source) findRebuiltRevision(ctx context.Context, kind *commit.Kind, staleRevision int64) int64 {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commit.ContactTimeout+watchDeadline)
	defer cancel()
	reached, limit := int64(1), staleRevision
	for reached < limit {
		middle := limit - (limit-reached)/2
		switch _, err := s.listStoredObject(ctx, kind, getProbeNamespace(kind), probeNamespace, middle); {
		case isFutureRevision(err):
			limit = middle - 1
		case err == nil || isExpired(err):
			reached = middle
		default:
			return staleRevision
		}
	}
	// A kind that is rarely written has its history since the start of the API server.
	for _, probed := range []*commit.Kind{commit.PriorityClasses, commit.Namespaces} {
		if reached > 1 && reached < staleRevision && s.readFirstEvent(ctx, probed, reached-1) == nil && ctx.Err() == nil {
			return reached
		}
	}
	return staleRevision
}

// listStoredObject lists one object as it was at revision. The watch cache serves no exact list of a single name.
func (s *Source) listStoredObject(ctx context.Context, kind *commit.Kind, namespace, name string, revision int64) (*metav1.PartialObjectMetadataList, error) {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	return s.metadataClient.Resource(kind.Resource).Namespace(namespace).List(ctx, listRequest{name: name, revision: revision}.getOptions())
}

// readStoredObject is listStoredObject, and records a stale cache if etcd has not reached revision.
func (s *Source) readStoredObject(ctx context.Context, kind *commit.Kind, namespace, name string, revision int64) ([]metav1.PartialObjectMetadata, error) {
	list, err := s.listStoredObject(ctx, kind, namespace, name, revision)
	switch {
	case isFutureRevision(err):
		return nil, s.recordStaleCache(ctx, kind, revision)
	case err != nil:
		return nil, fmt.Errorf("read one of %s at revision %d: %w", kind, revision, err)
	default:
		return list.Items, nil
	}
}

// isFutureRevision reports that etcd has not reached the requested revision. Older API servers pass etcd's error on without a cause.
func isFutureRevision(err error) bool {
	return apierrors.HasStatusCause(err, metav1.CauseTypeResourceVersionTooLarge) ||
		err != nil && strings.Contains(err.Error(), rpctypes.ErrFutureRev.Error())
}

// readVerifiedRevision is readKindRevision, and fails unless etcd has reached the result.
func (s *Source) readVerifiedRevision(ctx context.Context, kind *commit.Kind) (int64, error) {
	revision, err := s.readKindRevision(ctx, kind)
	if err != nil {
		return 0, err
	}
	if _, err := s.readStoredObject(ctx, kind, getProbeNamespace(kind), probeNamespace, revision); err != nil && !isExpired(err) {
		return 0, err
	}
	return revision, nil
}

// verifyObject fails unless etcd has object at revision. This detects a restore after etcd has passed the cache's revision.
func (s *Source) verifyObject(ctx context.Context, kind *commit.Kind, object commit.Object, revision int64) error {
	stored, err := s.readStoredObject(ctx, kind, object.GetNamespace(), object.GetName(), revision)
	switch {
	case isExpired(err):
		return nil
	case err == nil && (len(stored) != 1 || stored[0].UID != object.GetUID() || stored[0].ResourceVersion != object.GetResourceVersion()):
		return s.recordStaleCache(ctx, kind, revision)
	default:
		return err
	}
}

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
	// A new cache is either below the stale revision or has no history before rebuiltRevision. A busy kind loses that history anyway.
	for _, kind := range kinds {
		if revision < stale.revision || kind.IsCustom {
			continue
		}
		if err := s.readFirstEvent(ctx, kind, stale.rebuiltRevision-1); !isExpired(err) && !apierrors.IsForbidden(err) && !apierrors.IsNotFound(err) {
			return stale
		}
	}
	s.staleCache.CompareAndSwap(stale, nil)
	return nil
}

// readFirstEvent returns the error with which a watch after startRevision begins, or nil.
func (s *Source) readFirstEvent(ctx context.Context, kind *commit.Kind, startRevision int64) error {
	ctx, cancel := context.WithTimeout(ctx, watchDeadline)
	defer cancel()
	watcher, err := s.openWatch(ctx, kind, startRevision)
	if err != nil {
		return err
	}
	defer watcher.Stop()
	if event := <-watcher.ResultChan(); event.Type == watch.Error {
		return apierrors.FromObject(event.Object)
	}
	return nil
}
