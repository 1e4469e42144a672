package backfill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

var testKinds = []*commit.Kind{commit.Pods, commit.ResourceClaims, commit.RoleBindings}

// historyStore implements Store for a fixed history.
type historyStore struct {
	events []commit.Event
	// states holds the objects of each revision, by namespace and name. Revisions share a map until its kind changes.
	states map[*commit.Kind][]map[[2]string]commit.Object
	// onRequest runs at the start of each request, and can fail it.
	onRequest func(kind *commit.Kind, revision int64) error
}

func newHistoryStore() *historyStore {
	store := &historyStore{states: map[*commit.Kind][]map[[2]string]commit.Object{}, onRequest: func(*commit.Kind, int64) error { return nil }}
	for _, kind := range testKinds {
		store.states[kind] = []map[[2]string]commit.Object{{}, {}}
	}
	return store
}

func (s *historyStore) getRevision() int64 { return int64(len(s.states[commit.Pods]) - 1) }

// addHole commits a revision that changes no object of testKinds.
func (s *historyStore) addHole() {
	for kind, states := range s.states {
		s.states[kind] = append(states, states[len(states)-1])
	}
}

// changeObject makes the newest revision create an absent object, and otherwise update or delete it.
func (s *historyStore) changeObject(kind *commit.Kind, namespace, name string, isDeletion bool) {
	revision, key := s.getRevision(), [2]string{namespace, name}
	objects := maps.Clone(s.states[kind][revision])
	object := &metav1.PartialObjectMetadata{ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: name, ResourceVersion: strconv.FormatInt(revision, 10)}}
	event := commit.Event{Kind: kind, Revision: revision, Object: object}
	switch existing := objects[key]; {
	case existing == nil:
		event.Type, object.UID, objects[key] = watch.Added, types.UID(object.ResourceVersion), object
	case isDeletion:
		event.Type, event.Object = watch.Deleted, existing
		delete(objects, key)
	default:
		event.Type, object.UID, objects[key] = watch.Modified, existing.GetUID(), object
	}
	s.states[kind][revision], s.events = objects, append(s.events, event)
}

func (s *historyStore) commitChange(kind *commit.Kind, name string, isDeletion bool) {
	s.addHole()
	s.changeObject(kind, "web", name, isDeletion)
}

func (s *historyStore) ListMetadata(_ context.Context, kind *commit.Kind, namespace string, revision int64, visit func(metav1.Object)) error {
	if err := s.onRequest(kind, revision); err != nil {
		return err
	}
	for key, object := range s.states[kind][revision] {
		if namespace == "" || key[0] == namespace {
			visit(object)
		}
	}
	return nil
}

func (s *historyStore) CountObjects(_ context.Context, kind *commit.Kind, revision int64) (int, error) {
	return len(s.states[kind][revision]), s.onRequest(kind, revision)
}

func (s *historyStore) ReadObject(_ context.Context, kind *commit.Kind, namespace, name string, revision int64) (commit.Object, error) {
	return s.states[kind][revision][[2]string{namespace, name}], s.onRequest(kind, revision)
}

func newRandomStore(random *rand.Rand, revisionCount int) *historyStore {
	store := newHistoryStore()
	nameCount, holeFraction, deletionFraction := 1+random.IntN(12), random.Float64()/2, random.Float64()
	for range revisionCount {
		store.addHole()
		if random.Float64() >= holeFraction {
			// The first kind is the busiest.
			kind := testKinds[random.IntN(1+random.IntN(len(testKinds)))]
			store.changeObject(kind, fmt.Sprint("namespace-", random.IntN(2)), fmt.Sprint(random.IntN(nameCount)), random.Float64() < deletionFraction)
		}
	}
	return store
}

func formatEvents(events []commit.Event, afterRevision int64) (lines []string) {
	for _, event := range events {
		if event.Revision > afterRevision {
			lines = append(lines, fmt.Sprintln(event.Revision, event.Kind, event.Type, getIdentity(event.Object), event.Object.GetResourceVersion()))
		}
	}
	return lines
}

func newRequest(store *historyStore, kind *commit.Kind, merger *merge.Merger) Request {
	return Request{Kind: kind, ListedKind: kind, EndRevision: store.getRevision(), Receiver: merger}
}

// deliverAllKinds runs concurrent backfills, and repeats one that has failed or was overtaken.
func deliverAllKinds(ctx context.Context, backfiller *Backfiller, store *historyStore, merger *merge.Merger) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, kind := range testKinds {
		group.Go(func() error {
			for merger.GetWatermark(kind) < store.getRevision() {
				if err := backfiller.DeliverEvents(ctx, newRequest(store, kind, merger)); errors.Is(err, stream.ErrHistoryLost) || ctx.Err() != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func TestDerivedEventsEqualRandomHistory(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			revisionCount := 1 + random.IntN(300)
			if seed%20 == 0 {
				revisionCount = 2*minWindowRevisions + 100
			}
			store := newRandomStore(random, revisionCount)
			startRevision := 1 + random.Int64N(min(100, store.getRevision()-1))
			merger := merge.New(testKinds, startRevision)
			var mutex sync.Mutex
			faultCount := random.IntN(6)
			store.onRequest = func(kind *commit.Kind, _ int64) error {
				mutex.Lock()
				defer mutex.Unlock()
				if faultCount == 0 || random.IntN(50) != 0 {
					return nil
				}
				if faultCount--; random.IntN(2) == 0 {
					return errors.New("connection reset")
				}
				// A watch reaches an API server that has the history, and is cut off after one event.
				for _, event := range store.events {
					if event.Kind == kind && event.Revision > merger.GetWatermark(kind) {
						return merger.AddEvent(t.Context(), event)
					}
				}
				return nil
			}
			require.NoError(t, deliverAllKinds(t.Context(), New(store), store, merger), "seed %d", seed)
			batch, err := merger.ReadBatch(t.Context())
			require.NoError(t, err)
			require.Equal(t, formatEvents(store.events, startRevision), formatEvents(batch.Events, 0), "seed %d", seed)
		})
	}
}

func TestTransientIsNotHiddenByItsCreationFromAWatch(t *testing.T) {
	store := newHistoryStore()
	store.commitChange(commit.Pods, "transient", false)
	store.commitChange(commit.Pods, "transient", true)
	store.addHole()
	merger := merge.New(testKinds, 1)
	store.onRequest = func(*commit.Kind, int64) error { return merger.AddEvent(t.Context(), store.events[0]) }
	for range 2 {
		require.NoError(t, New(store).DeliverEvents(t.Context(), newRequest(store, commit.Pods, merger)))
	}
	require.Equal(t, formatEvents(store.events, 0), formatEvents(merger.ListQueuedEvents(), 0))
}

func TestCompactionKeepsEarlierWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newRandomStore(rand.New(rand.NewPCG(1, 0)), 2*minWindowRevisions)
		store.onRequest = func(_ *commit.Kind, revision int64) error {
			if revision > 1+minWindowRevisions {
				return stream.ErrHistoryLost
			}
			return nil
		}
		merger := merge.New(testKinds, 1)
		require.ErrorIs(t, New(store).DeliverEvents(t.Context(), newRequest(store, commit.Pods, merger)), stream.ErrHistoryLost)
		require.EqualValues(t, 1+minWindowRevisions, merger.GetWatermark(commit.Pods))
	})
}

func TestRevisionWithTwoEventsIsLostHistory(t *testing.T) {
	for _, isTransient := range []bool{false, true} {
		store := newHistoryStore()
		store.commitChange(commit.Pods, "first", false)
		store.commitChange(commit.Pods, "second", false)
		store.commitChange(commit.Pods, "first", isTransient)
		store.changeObject(commit.Pods, "web", "second", isTransient)
		store.addHole()
		require.ErrorIs(t, deliverAllKinds(t.Context(), New(store), store, merge.New(testKinds, 1)), stream.ErrHistoryLost)
	}
}

func TestLoadIsBoundedAndProgressIsReported(t *testing.T) {
	for _, latency := range []time.Duration{0, 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			store := newRandomStore(rand.New(rand.NewPCG(2, 0)), 3000)
			backfiller := New(store)
			var requestCount, concurrentCount atomic.Int64
			store.onRequest = func(*commit.Kind, int64) error {
				if requestCount.Add(1) == 1 {
					assert.Regexp(t, `^backfill: 3000 of 3000 revisions of \S+ remain$`, backfiller.FormatNote())
				}
				assert.LessOrEqual(t, concurrentCount.Add(1), int64(maxConcurrentWeight))
				time.Sleep(latency)
				concurrentCount.Add(-1)
				return nil
			}
			startedAt := time.Now()
			require.NoError(t, deliverAllKinds(t.Context(), backfiller, store, merge.New(testKinds, 1)))
			require.Greater(t, requestCount.Load(), int64(2*maxRequestsPerSecond))
			require.LessOrEqual(t, float64(requestCount.Load()), maxRequestsPerSecond*(1.01+time.Since(startedAt).Seconds()))
			require.Empty(t, backfiller.FormatNote())
		})
	}
}

func TestEventsOfAnotherKindSaveCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newHistoryStore()
		for range 3 * minWindowRevisions {
			store.commitChange(commit.Pods, "busy", false)
		}
		var claimRequestCount atomic.Int64
		store.onRequest = func(kind *commit.Kind, _ int64) error {
			if kind == commit.ResourceClaims {
				claimRequestCount.Add(1)
			}
			time.Sleep(time.Millisecond)
			return nil
		}
		require.NoError(t, deliverAllKinds(t.Context(), New(store), store, merge.New(testKinds, 1)))
		require.EqualValues(t, 4, claimRequestCount.Load(), "expected one list at each end of three windows")
	})
}

func TestShortLivedObjectTakesFewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newHistoryStore()
		store.commitChange(commit.Pods, "transient", false)
		store.commitChange(commit.Pods, "transient", true)
		for range minWindowRevisions - 2 {
			store.addHole()
		}
		backfiller, merger := New(store), merge.New(testKinds, 1)
		require.NoError(t, backfiller.DeliverEvents(t.Context(), newRequest(store, commit.Pods, merger)))
		require.Equal(t, formatEvents(store.events, 0), formatEvents(merger.ListQueuedEvents(), 0))
		require.EqualValues(t, 5, testutil.ToFloat64(backfiller.requestCount.WithLabelValues("read")))
	})
}
