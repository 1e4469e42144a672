package apiserver

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// cacheState is an API server with one object, whose watch cache can disagree with etcd.
type cacheState struct {
	cacheRevision, etcdRevision, oldestRevision int
	cachedVersion, storedVersion                int
	// abandonedVersion, unless it is 0, is that of a second object, which only the cache has.
	abandonedVersion int
	// eventRevision, unless it is 0, is that of the only event in the cache's history.
	eventRevision int
	// compactedRevision is the newest revision that etcd has compacted.
	compactedRevision int
	// isCacheEmpty makes a consistent list lack the object.
	isCacheEmpty bool
}

func (c *cacheState) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	const (
		listFormat   = `{"apiVersion":"v1","kind":"PodList","metadata":{"resourceVersion":"%d"},"items":[{"metadata":{"name":"a","uid":"a","resourceVersion":"%d"}}]}`
		statusPrefix = `{"apiVersion":"v1","kind":"Status","status":"Failure",`
	)
	w.Header().Set("Content-Type", "application/json")
	query := r.URL.Query()
	switch revision, _ := strconv.Atoi(query.Get("resourceVersion")); {
	case r.URL.Path == "/version":
		fmt.Fprint(w, `{"gitVersion":"v1.34.3"}`)
	case query.Has("watch") && revision < c.oldestRevision:
		fmt.Fprintf(w, `{"type":"ERROR","object":`+statusPrefix+`"reason":"Expired","code":410,"message":"too old resource version: %d (%d)"}}`, revision, c.oldestRevision)
	case query.Has("watch") && revision < c.eventRevision:
		fmt.Fprintf(w, `{"type":"MODIFIED","object":{"apiVersion":"v1","kind":"Pod","metadata":{"name":"a","uid":"a","resourceVersion":"%d"}}}`, c.eventRevision)
	case query.Has("watch"):
	case c.isCacheEmpty && revision == 0 && !query.Has("fieldSelector"):
		fmt.Fprintf(w, `{"apiVersion":"v1","kind":"PodList","metadata":{"resourceVersion":"%d"}}`, c.cacheRevision)
	case revision != 0 && revision <= c.compactedRevision:
		writeStatus(w, http.StatusGone, "compacted")
	case c.abandonedVersion != 0 && !query.Has("fieldSelector"):
		abandoned := fmt.Sprintf(`"items":[{"metadata":{"name":"abandoned","resourceVersion":"%d"}},`, c.abandonedVersion)
		fmt.Fprint(w, strings.Replace(fmt.Sprintf(listFormat, c.cacheRevision, c.cachedVersion), `"items":[`, abandoned, 1))
	case !query.Has("resourceVersionMatch") || !query.Has("fieldSelector"):
		fmt.Fprintf(w, listFormat, c.cacheRevision, c.cachedVersion)
	case revision > c.etcdRevision:
		w.WriteHeader(http.StatusGatewayTimeout)
		fmt.Fprint(w, statusPrefix+`"reason":"Timeout","code":504,"details":{"causes":[{"reason":"ResourceVersionTooLarge"}]}}`)
	default:
		fmt.Fprintf(w, listFormat, revision, c.storedVersion)
	}
}

func startCacheServer(t *testing.T, initial *cacheState) (*Source, *atomic.Pointer[cacheState]) {
	var state atomic.Pointer[cacheState]
	state.Store(initial)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { state.Load().ServeHTTP(w, r) }))
	t.Cleanup(server.Close)
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	return source, &state
}

func TestCacheAheadOfEtcdIsRefusedUntilAPIServerRestarts(t *testing.T) {
	for _, restartRevision := range []int{250, 400} {
		source, state := startCacheServer(t, &cacheState{cacheRevision: 350, etcdRevision: 200})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		kinds := []*commit.Kind{commit.Pods}
		require.ErrorIs(t, source.WatchCommits(ctx, kinds, merge.New(kinds, 350)), stream.ErrRevisionDecreased)

		state.Store(&cacheState{cacheRevision: max(350, restartRevision), etcdRevision: restartRevision})
		_, err := source.DiscoverScope(ctx, kinds)
		require.ErrorContains(t, err, "restart every API server")

		state.Store(&cacheState{cacheRevision: restartRevision, etcdRevision: restartRevision, oldestRevision: restartRevision})
		_, err = source.DiscoverScope(ctx, kinds)
		require.NoError(t, err)
	}
}

func TestListFromAbandonedHistoryIsRefused(t *testing.T) {
	source, state := startCacheServer(t, &cacheState{cacheRevision: 400, etcdRevision: 400, cachedVersion: 300, storedVersion: 300})
	require.NoError(t, source.ListObjects(t.Context(), commit.Pods, 350, func(commit.Object) {}))
	state.Store(&cacheState{cacheRevision: 400, etcdRevision: 400, cachedVersion: 300, storedVersion: 100})
	require.ErrorIs(t, source.ListObjects(t.Context(), commit.Pods, 350, func(commit.Object) {}), stream.ErrRevisionDecreased)
}

func TestRebuiltCacheIsAcceptedAfterItPassesStaleRevision(t *testing.T) {
	source, state := startCacheServer(t, &cacheState{cacheRevision: 350, etcdRevision: 200})
	_, err := source.ReadRevision(t.Context())
	require.ErrorIs(t, err, stream.ErrRevisionDecreased)

	state.Store(&cacheState{cacheRevision: 400, etcdRevision: 400, oldestRevision: 200})
	_, err = source.DiscoverScope(t.Context(), []*commit.Kind{commit.Pods})
	require.NoError(t, err)
}

func TestStaleCacheThatStartedAfterBackupStaysRefused(t *testing.T) {
	source, state := startCacheServer(t, &cacheState{cacheRevision: 350, etcdRevision: 200, oldestRevision: 300})
	_, err := source.ReadRevision(t.Context())
	require.ErrorIs(t, err, stream.ErrRevisionDecreased)

	state.Store(&cacheState{cacheRevision: 400, etcdRevision: 400, oldestRevision: 300})
	_, err = source.DiscoverScope(t.Context(), []*commit.Kind{commit.Pods})
	require.ErrorContains(t, err, "restart every API server")
}

func TestOlderObjectOfAbandonedHistoryIsRefused(t *testing.T) {
	source, _ := startCacheServer(t, &cacheState{cacheRevision: 400, etcdRevision: 400, cachedVersion: 390, storedVersion: 390, abandonedVersion: 300})
	require.ErrorIs(t, source.ListObjects(t.Context(), commit.Pods, 400, func(commit.Object) {}), stream.ErrRevisionDecreased)
}

// The stale server started at revision 300, after the backup of revision 200. The server that answers later started at 250.
func TestCacheThatStartedBeforeTheStaleRevisionIsJudgedByItsEvents(t *testing.T) {
	for name, test := range map[string]struct {
		staleEventRevision, eventRevision, storedVersion int
		isRebuilt                                        bool
	}{
		"has an event of etcd":       {eventRevision: 260, storedVersion: 260, isRebuilt: true},
		"lacks an abandoned event":   {staleEventRevision: 320, eventRevision: 390, storedVersion: 390, isRebuilt: true},
		"has an abandoned event":     {staleEventRevision: 320, eventRevision: 260, storedVersion: 100},
		"has only an event after it": {eventRevision: 390, storedVersion: 390},
	} {
		t.Run(name, func(t *testing.T) {
			source, state := startCacheServer(t, &cacheState{cacheRevision: 350, etcdRevision: 200, oldestRevision: 300, eventRevision: test.staleEventRevision})
			for range 2 {
				_, err := source.DiscoverScope(t.Context(), []*commit.Kind{commit.Pods})
				require.ErrorIs(t, err, stream.ErrRevisionDecreased)
			}
			state.Store(&cacheState{cacheRevision: 400, etcdRevision: 400, oldestRevision: 250, eventRevision: test.eventRevision, storedVersion: test.storedVersion})
			_, err := source.DiscoverScope(t.Context(), []*commit.Kind{commit.Pods})
			require.Equal(t, test.isRebuilt, err == nil, err)
		})
	}
}

func TestDigestPrecedesTheEventsAfterAPause(t *testing.T) {
	source, _ := startCacheServer(t, &cacheState{cacheRevision: 400, etcdRevision: 400, cachedVersion: 300, eventRevision: 390})
	merger := merge.New([]*commit.Kind{commit.Pods}, 350)
	var shared kindWatch
	shared.contactTime.Store(new(time.Now().Add(-2 * commit.ContactTimeout)))
	for merger.GetWatermark(commit.Pods) == 350 {
		require.NoError(t, source.watchKind(t.Context(), commit.Pods, merger, &shared))
	}
	batch, err := merger.ReadBatch(t.Context())
	require.NoError(t, err)
	require.Contains(t, batch.Digests, commit.Digest{Kind: commit.Pods, Revision: 350, Sum: commit.HashVersion("a", "300")})
}

func TestCachedWriteThatEtcdLacksIsRefused(t *testing.T) {
	source, state := startCacheServer(t, &cacheState{cacheRevision: 400, etcdRevision: 400, storedVersion: 300})
	event := commit.Event{Kind: commit.Pods, Revision: 300, Object: &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: "a", UID: "a", ResourceVersion: "300"}}}
	require.NoError(t, source.VerifyWrite(t.Context(), event))
	state.Store(&cacheState{cacheRevision: 400, etcdRevision: 400, storedVersion: 100})
	require.ErrorIs(t, source.VerifyWrite(t.Context(), event), stream.ErrRevisionDecreased)
}

// The stale server started at revision 300, after the backup of revision 200, and no followed kind has been written since.
func TestLeasesShowTheRestartOfAnIdleAPIServer(t *testing.T) {
	for name, test := range map[string]struct {
		oldestRevision, eventRevision int
		isRebuilt                     bool
	}{
		"new cache": {oldestRevision: 250, eventRevision: 260, isRebuilt: true},
		"stale cache that has dropped its abandoned event": {oldestRevision: 330, eventRevision: 340},
	} {
		t.Run(name, func(t *testing.T) {
			var state atomic.Pointer[cacheState]
			state.Store(&cacheState{cacheRevision: 350, etcdRevision: 200, oldestRevision: 300, eventRevision: 320})
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				served := *state.Load()
				if !strings.HasSuffix(r.URL.Path, "/leases") {
					served.eventRevision, served.oldestRevision = 0, min(served.oldestRevision, 300)
				}
				served.ServeHTTP(w, r)
			}))
			defer server.Close()
			source, err := New(&rest.Config{Host: server.URL})
			require.NoError(t, err)
			for range 2 {
				_, err := source.DiscoverScope(t.Context(), []*commit.Kind{commit.Pods})
				require.ErrorIs(t, err, stream.ErrRevisionDecreased)
			}
			state.Store(&cacheState{cacheRevision: 400, etcdRevision: 400, oldestRevision: test.oldestRevision, eventRevision: test.eventRevision, storedVersion: test.eventRevision})
			_, err = source.DiscoverScope(t.Context(), []*commit.Kind{commit.Pods})
			require.Equal(t, test.isRebuilt, err == nil, err)
		})
	}
}
