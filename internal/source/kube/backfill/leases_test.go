package backfill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
)

type sharingStore struct {
	*historyStore
	isShared bool
}

func (s sharingStore) SharesRevisions(context.Context, *commit.Kind) bool { return s.isShared }

func TestWritesOfLeasesSaveCountsAndHideNoEvent(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			random, store := rand.New(rand.NewPCG(seed, 0)), newHistoryStore()
			store.states[commit.Leases] = slices.Clone(store.states[commit.Pods])
			const revisionCount = minWindowRevisions + 500
			for range revisionCount {
				if random.IntN(20) == 0 {
					store.commitChange(testKinds[random.IntN(len(testKinds))], fmt.Sprint(random.IntN(3)), true)
				} else {
					store.commitChange(commit.Leases, fmt.Sprint(random.IntN(10)), random.IntN(2000) == 0)
				}
			}
			store.onRequest = func(*commit.Kind, int64) error {
				time.Sleep(time.Millisecond)
				return nil
			}
			isShared := seed > 0
			backfiller, merger := New(sharingStore{store, isShared}), merge.New(testKinds, 1)
			require.NoError(t, deliverAllKinds(t.Context(), backfiller, store, merger))
			batch, err := merger.ReadBatch(t.Context())
			require.NoError(t, err)
			expected := slices.DeleteFunc(store.events, func(event commit.Event) bool { return event.Kind == commit.Leases })
			require.Equal(t, formatEvents(expected, 0), formatEvents(batch.Events, 0), "seed %d", seed)
			countRequests := testutil.ToFloat64(backfiller.requestCount.WithLabelValues(countRequest))
			require.Equal(t, isShared, countRequests < revisionCount, "seed %d has %v counts", seed, countRequests)
		})
	}
}

// TestOpenBugTransientThatSharesRevisionsIsMissed is an expected failure. Two direct transactions of etcd each change a
// claim that stays, and a pod that exists only between them.
func TestOpenBugTransientThatSharesRevisionsIsMissed(t *testing.T) {
	store, merger := newHistoryStore(), merge.New(testKinds, 1)
	for range 2 {
		store.commitChange(commit.ResourceClaims, "claim", false)
		store.changeObject(commit.Pods, "web", "transient", true)
	}
	store.addHole()
	for _, kind := range []*commit.Kind{commit.ResourceClaims, commit.Pods} {
		require.NoError(t, New(store).DeliverEvents(t.Context(), newRequest(store, kind, merger)), "the bug is fixed")
	}
	require.Len(t, merger.ListQueuedEvents(), 2, "the bug is fixed")
	t.Skip("expected failure: the pod has no event and no lost window")
}
