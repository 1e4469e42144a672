package apiserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// No sample shows an object that a stale cache lacks, and a watch of that cache omits the object's deletion. A consistent list comes
// from the cache. An exact one comes from etcd before Kubernetes 1.34, and in later versions once the API server's own periodic
// comparison has found the cache inconsistent. So their counts differ. See journal/bugs/stale-cache-that-lacks-objects.md.

const (
	countCheckInterval = time.Minute
	// countCheckAttempts is the number of comparisons that must fail, because a mistake would stop the agent.
	countCheckAttempts = 3
)

// countMismatchError reports that the cache of kind has another number of objects at revision than etcd.
type countMismatchError struct {
	kind     *commit.Kind
	revision int64
}

func (e *countMismatchError) Error() string {
	return fmt.Sprintf("the cache of %s and etcd have different numbers of objects at revision %d", e.kind, e.revision)
}

// isCountCheckDue returns true at most once per countCheckInterval.
func (s *Source) isCountCheckDue() bool {
	checkedAt := s.countCheckTime.Load()
	return (checkedAt == nil || time.Since(*checkedAt) >= countCheckInterval) && s.countCheckTime.CompareAndSwap(checkedAt, new(time.Now()))
}

// compareCounts returns nil if the cache of each built-in kind that can be listed has as many objects as an exact list.
func (s *Source) compareCounts(ctx context.Context, kinds []*commit.Kind) error {
	var group errgroup.Group
	for _, kind := range slices.DeleteFunc(slices.Clone(kinds), func(kind *commit.Kind) bool { return kind.IsCustom }) {
		group.Go(func() error {
			if err := s.compareKindCounts(ctx, kind); !apierrors.IsForbidden(err) && !apierrors.IsNotFound(err) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *Source) compareKindCounts(ctx context.Context, kind *commit.Kind) error {
	countContext, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	for attempt := 1; ; attempt++ {
		cached, err := s.metadataClient.Resource(kind.Resource).List(countContext, metav1.ListOptions{Limit: 1})
		if err != nil {
			return err
		}
		cachedCount, isCounted := getListCount(cached)
		revision, err := commit.ParseRevision(cached.ResourceVersion)
		if err != nil || !isCounted {
			return err
		}
		var storedCount int
		if attempt < countCheckAttempts {
			storedCount, err = s.CountObjects(countContext, kind, revision)
		} else {
			// The API does not guarantee that remainingItemCount is exact.
			err = s.ListMetadata(ctx, kind, "", revision, func(metav1.Object) { storedCount++ })
		}
		if err != nil || storedCount == cachedCount {
			return err
		}
		if attempt == countCheckAttempts {
			return &countMismatchError{kind, revision}
		}
	}
}
