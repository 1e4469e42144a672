package proof

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/test/bubble"
)

// fakeStore has nodeCount nodes that never change.
type fakeStore struct {
	nodeCount int
	listError error

	mutex         sync.Mutex
	overrideCount int
	listCount     int
	// watches maps the name of each watched resource to the function that ends its watch.
	watches map[string]context.CancelFunc
}

func (s *fakeStore) ReadRevision(context.Context) (int64, error) { return 1, nil }

func (s *fakeStore) ReadSummary(context.Context, *commit.Kind, int64) (commit.Summary, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listCount++
	return commit.Summary{ObjectCount: s.nodeCount, NewestRevision: 1}, s.listError
}

func (s *fakeStore) WatchRevisions(ctx context.Context, resource schema.GroupVersionResource, _ int64, onOpen func(), _ func(int64)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	name := resource.GroupResource().String()
	s.mutex.Lock()
	s.watches[name] = cancel
	s.mutex.Unlock()
	onOpen()
	<-ctx.Done()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.watches, name)
	return nil
}

func (s *fakeStore) CountStoreOverrides(context.Context) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.overrideCount, nil
}

func (s *fakeStore) ListLocalResources(context.Context) (map[schema.GroupResource]string, error) {
	versions := map[schema.GroupResource]string{}
	for _, name := range []string{"pods", "nodes", "secrets", "events", "events.events.k8s.io", "leases.coordination.k8s.io"} {
		versions[schema.ParseGroupResource(name)] = "v1"
	}
	return versions, nil
}

func (s *fakeStore) listWatches() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.watches))
}

// startProver follows pods and nodes from revision 1.
func startProver(t *testing.T, store *fakeStore, minorVersion int, separateResources ...string) (*Prover, *merge.Merger) {
	store.watches = map[string]context.CancelFunc{}
	prover, merger := New(store, separateResources, slog.New(slog.DiscardHandler)), merge.New([]*commit.Kind{commit.Pods, commit.Nodes}, 1)
	task := prover.AttachMerger(t.Context(), merger, map[*commit.Kind]int{commit.Pods: 1, commit.Nodes: store.nodeCount}, commit.Scope{ServerMinorVersion: minorVersion})
	var group sync.WaitGroup
	group.Go(func() { _ = task() })
	t.Cleanup(group.Wait)
	synctest.Wait()
	return prover, merger
}

func TestSecretsFollowedAndSeparateKindsAreNotWatched(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store := &fakeStore{}
		startProver(t, store, 34)
		require.Equal(t, []string{"events", "events.events.k8s.io", "leases.coordination.k8s.io"}, store.listWatches())
		store = &fakeStore{overrideCount: 1}
		startProver(t, store, 34, "events")
		require.Equal(t, []string{"leases.coordination.k8s.io"}, store.listWatches())
	})
}

func TestStoresAreCheckedBeforeWatchIsReopened(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store := &fakeStore{}
		prover, _ := startProver(t, store, 34)
		restartWatch := func(overrideCount int) {
			time.Sleep(5 * time.Second)
			store.mutex.Lock()
			store.overrideCount = overrideCount
			store.watches["events"]()
			store.mutex.Unlock()
			synctest.Wait()
		}
		restartWatch(0)
		require.Len(t, store.listWatches(), 3)
		restartWatch(1)
		require.Empty(t, store.listWatches())
		require.Contains(t, prover.FormatStatus(), "bookmarks only (separate-store)")
	})
}

func TestHolesAreListedOrWaitForBookmark(t *testing.T) {
	for expectedStatus, test := range map[string]struct {
		store             *fakeStore
		minorVersion      int
		expectedListCount int
		isCleared         bool
	}{
		"nodes: 20 listed":   {&fakeStore{nodeCount: 10}, 34, 20, true},
		"nodes: 1 too-large": {&fakeStore{nodeCount: maxListCost + 1}, 34, 0, false},
		// The burst and one second pay for 7 lists.
		" over-budget":         {&fakeStore{nodeCount: maxListCost}, 34, 7, false},
		"nodes: 1 list-failed": {&fakeStore{listError: errors.New("timeout")}, 34, 1, false},
		"(separate-store)":     {&fakeStore{overrideCount: 1}, 34, 0, false},
		"(server-version)":     {&fakeStore{}, 33, 0, false},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			prover, merger := startProver(t, test.store, test.minorVersion)
			// Revisions 2 to 21 are holes.
			require.NoError(t, merger.AddEvent(t.Context(), commit.Event{Kind: commit.Pods, Type: watch.Modified, Revision: 22}))
			time.Sleep(time.Second)
			synctest.Wait()
			require.Contains(t, prover.FormatStatus(), expectedStatus)
			reason := strings.Trim(expectedStatus[strings.LastIndex(expectedStatus, " ")+1:], "()")
			require.Equal(t, !test.isCleared, strings.Contains(prover.FormatNote(), "("+reason+")"), prover.FormatNote())
			require.Equal(t, test.expectedListCount, test.store.listCount, expectedStatus)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			require.Equal(t, test.isCleared, merger.WaitUntilClear(ctx, commit.Nodes, 22), expectedStatus)
			merger.AddProgress(commit.Nodes, 22)
			batch, err := merger.ReadBatch(t.Context())
			require.NoError(t, err)
			require.Len(t, batch.Events, 1)
		})
	}
}
