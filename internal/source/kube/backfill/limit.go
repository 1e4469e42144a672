package backfill

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// The limits of all backfills together. A slow API server lowers the rate further, because requests wait for each other.
const (
	maxRequestsPerSecond = 2000
	maxConcurrentWeight  = 16
	// A read by name has the weight 1. etcd counts by scanning its index, so a count has 1 more for every objectsPerCountWeight
	// objects, up to the weight of a list.
	listWeight            = 4
	objectsPerCountWeight = 5000
)

const countRequest = "count"

// limitedStore admits counts, and other requests, each in the order of their arrival, so that a large kind starves no other.
type limitedStore struct {
	store   Store
	limiter *rate.Limiter
	weights *semaphore.Weighted
	// countWeights queues the counts before weights. A trace makes its requests one after another, and each would otherwise wait
	// for the pending counts of every kind, while the watch cache of its own kind drops history.
	countWeights *semaphore.Weighted
	requestCount *prometheus.CounterVec
}

func newLimitedStore(store Store, requestCount *prometheus.CounterVec) *limitedStore {
	return &limitedStore{
		store: store, limiter: rate.NewLimiter(maxRequestsPerSecond, maxRequestsPerSecond), requestCount: requestCount,
		weights: semaphore.NewWeighted(maxConcurrentWeight), countWeights: semaphore.NewWeighted(maxConcurrentWeight),
	}
}

func (s *limitedStore) runRequest(ctx context.Context, requestType string, weight int64, request func() error) error {
	if requestType == countRequest {
		if err := s.countWeights.Acquire(ctx, weight); err != nil {
			return err
		}
		defer s.countWeights.Release(weight)
	}
	if err := s.weights.Acquire(ctx, weight); err != nil {
		return err
	}
	defer s.weights.Release(weight)
	if err := s.limiter.Wait(ctx); err != nil {
		return err
	}
	s.requestCount.WithLabelValues(requestType).Inc()
	return request()
}

func (s *limitedStore) listMetadata(ctx context.Context, kind *commit.Kind, namespace string, revision int64, visit func(metav1.Object)) error {
	return s.runRequest(ctx, "list", listWeight, func() error { return s.store.ListMetadata(ctx, kind, namespace, revision, visit) })
}

func (s *limitedStore) countObjects(ctx context.Context, kind *commit.Kind, revision int64, estimate int) (count int, err error) {
	err = s.runRequest(ctx, countRequest, min(listWeight, 1+int64(estimate/objectsPerCountWeight)), func() (err error) {
		count, err = s.store.CountObjects(ctx, kind, revision)
		return err
	})
	return count, err
}

func (s *limitedStore) readObject(ctx context.Context, kind *commit.Kind, id identity, revision int64) (object commit.Object, err error) {
	err = s.runRequest(ctx, "read", 1, func() (err error) {
		object, err = s.store.ReadObject(ctx, kind, id.namespace, id.name, revision)
		return err
	})
	return object, err
}
