package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// If etcd is restored under a running API server, its watch caches keep the abandoned history and skip the new commits up to
// their own revision. They also answer consistent lists. This file detects that state with reads that only etcd can answer.

const (
	// A sample has the 2*sampleDensity newest objects of a kind, and then about 0.7*sampleDensity for each doubling of their number.
	sampleDensity     = 16
	sampleConcurrency = 8
	// maxSampleCandidates bounds the memory of a list. At this number the candidates are reduced to their sample.
	maxSampleCandidates = 16384
)

var errNotStored = errors.New("etcd does not have the cached object")

// staleCacheError reports that the watch cache of kind has reached revision in a history that etcd does not have.
type staleCacheError struct {
	kind     *commit.Kind
	revision int64
	// rebuiltRevision is a revision before which the stale caches have history. A cache without that history is a new one.
	rebuiltRevision int64
	// restoredRevision is etcd's revision at the detection, if that is below revision. Otherwise it is revision.
	restoredRevision int64
	// abandonedRevisions maps a *commit.Kind to the revision of an event after restoredRevision that a cache had and etcd has not.
	abandonedRevisions sync.Map
}

func (e *staleCacheError) Error() string {
	return fmt.Sprintf("the API server's cache of %s at revision %d does not match etcd, which was probably restored from a backup; "+
		"restart every API server", e.kind, e.revision)
}

func (e *staleCacheError) Unwrap() error { return stream.ErrRevisionDecreased }

func (s *Source) recordStaleCache(ctx context.Context, kind *commit.Kind, revision int64) error {
	// Concurrent callers of DiscoverScope must fail during the search too.
	s.staleCache.Store(&staleCacheError{kind: kind, revision: revision, rebuiltRevision: revision, restoredRevision: revision})
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commit.ContactTimeout+watchDeadline)
	defer cancel()
	stale := &staleCacheError{kind: kind, revision: revision, rebuiltRevision: revision, restoredRevision: s.findStoreRevision(ctx, kind, revision)}
	// No later cache has history before restoredRevision. A kind that is rarely written has its history since the start of the API server.
	for _, probed := range []*commit.Kind{commit.PriorityClasses, commit.Namespaces} {
		if stale.restoredRevision == 1 || stale.restoredRevision == stale.rebuiltRevision {
			break
		}
		if _, err := s.readFirstEvent(ctx, probed, stale.restoredRevision-1); err == nil && ctx.Err() == nil {
			stale.rebuiltRevision = stale.restoredRevision
		}
	}
	s.staleCache.Store(stale)
	return stale
}

// findStoreRevision returns etcd's revision if it is known to be below staleRevision, and otherwise staleRevision.
func (s *Source) findStoreRevision(ctx context.Context, kind *commit.Kind, staleRevision int64) int64 {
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
	return reached
}

// listStoredObject lists one object as it was at revision. The watch cache serves no exact list of a single name.
func (s *Source) listStoredObject(ctx context.Context, kind *commit.Kind, namespace, name string, revision int64) (*metav1.PartialObjectMetadataList, error) {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	return s.metadataClient.Resource(kind.Resource).Namespace(namespace).List(ctx, listRequest{name: name, revision: revision}.getOptions())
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
	switch _, err := s.listStoredObject(ctx, kind, getProbeNamespace(kind), probeNamespace, revision); {
	case isFutureRevision(err):
		return 0, s.recordStaleCache(ctx, kind, revision)
	case err != nil && !isExpired(err):
		return 0, fmt.Errorf("read one of %s at revision %d: %w", kind, revision, err)
	default:
		return revision, nil
	}
}

// objectVersion identifies one state of an object.
type objectVersion struct {
	namespace, name string
	uid             types.UID
	revision        int64
}

func getObjectVersion(object commit.Object) objectVersion {
	revision, _ := commit.ParseRevision(object.GetResourceVersion())
	return objectVersion{object.GetNamespace(), object.GetName(), object.GetUID(), revision}
}

// compareWithStore returns errNotStored unless etcd has cached at revision.
func (s *Source) compareWithStore(ctx context.Context, kind *commit.Kind, cached objectVersion, revision int64) error {
	switch list, err := s.listStoredObject(ctx, kind, cached.namespace, cached.name, revision); {
	case isFutureRevision(err), err == nil && (len(list.Items) != 1 || getObjectVersion(&list.Items[0]) != cached):
		return errNotStored
	case err != nil:
		return fmt.Errorf("read one of %s at revision %d: %w", kind, revision, err)
	default:
		return nil
	}
}

// VerifyWrite implements commit.CachedSource.
func (s *Source) VerifyWrite(ctx context.Context, event commit.Event) error {
	if len(event.Object.GetName()) > maxURLValueBytes {
		return nil
	}
	return s.verifySample(ctx, event.Kind, []objectVersion{getObjectVersion(event.Object)}, event.Revision)
}

// selectSample returns the newest of candidates, and others of every age. It overwrites candidates.
func selectSample(candidates []objectVersion) []objectVersion {
	slices.SortFunc(candidates, func(a, b objectVersion) int { return cmp.Compare(b.revision, a.revision) })
	sample := candidates[:0]
	for index := 0; index < len(candidates); index += max(1, index/sampleDensity) {
		sample = append(sample, candidates[index])
	}
	return sample
}

// verifySample compares the newest objects of a list at revision with etcd, and others of every age. This detects a restore
// after etcd has passed the cache's revision. No request makes the API server list from etcd, and each object costs one.
func (s *Source) verifySample(ctx context.Context, kind *commit.Kind, listed []objectVersion, revision int64) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(sampleConcurrency)
	for _, cached := range selectSample(listed) {
		group.Go(func() error { return s.compareWithStore(groupContext, kind, cached, revision) })
	}
	switch err := group.Wait(); {
	case errors.Is(err, errNotStored):
		return s.recordStaleCache(ctx, kind, revision)
	case isExpired(err):
		return nil
	default:
		return err
	}
}
