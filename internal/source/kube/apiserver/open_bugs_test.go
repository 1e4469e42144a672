package apiserver

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// TestOpenBugStaleCacheThatOnlyLacksObjectsIsTrusted is an expected failure. The cache skipped the creation of the only pod,
// and still answers exact lists.
func TestOpenBugStaleCacheThatOnlyLacksObjectsIsTrusted(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("fieldSelector") {
			(&cacheState{cacheRevision: 400, etcdRevision: 400, storedVersion: 300}).ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, `{"apiVersion":"v1","kind":"PodList","metadata":{"resourceVersion":"400"}}`)
	}))
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	stored, err := source.ReadObject(t.Context(), commit.Pods, "web", "a", 400)
	require.NoError(t, err)
	require.NotNil(t, stored)
	require.NoError(t, source.ListObjects(t.Context(), commit.Pods, 400, func(commit.Object) { t.Error("the bug is fixed") }), "the bug is fixed")
	t.Skip("expected failure: the list lacks an object of etcd")
}

// TestOpenBugRestartWithoutEventsIsMissed is an expected failure. The stale server started at revision 300, and its successor at 250.
// The agent sees no event of a Lease either.
func TestOpenBugRestartWithoutEventsIsMissed(t *testing.T) {
	source, state := startCacheServer(t, &cacheState{cacheRevision: 350, etcdRevision: 200, oldestRevision: 300})
	_, err := source.ReadRevision(t.Context())
	require.ErrorIs(t, err, stream.ErrRevisionDecreased)

	state.Store(&cacheState{cacheRevision: 400, etcdRevision: 400, oldestRevision: 250})
	_, err = source.DiscoverScope(t.Context(), []*commit.Kind{commit.Pods})
	require.ErrorIs(t, err, stream.ErrRevisionDecreased, "the bug is fixed")
	t.Skip("expected failure: the agent stays stopped")
}

// TestOpenBugHungConversionWebhookDelaysOtherKinds is an expected failure. The watches of widgets are silent, and their lists hang.
func TestOpenBugHungConversionWebhookDelaysOtherKinds(t *testing.T) {
	t.Parallel()
	f := startDefinitionFixture(t, "v1", func(_ http.ResponseWriter, r *http.Request) bool {
		if !r.URL.Query().Has("resourceVersionMatch") {
			return false
		}
		<-r.Context().Done()
		return true
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	f.merger.AddProgress(commit.Definitions, currentRevision)
	startedAt := time.Now()
	go func() { _ = f.source.WatchCommits(ctx, []*commit.Kind{f.kind}, f.merger) }()
	_, err := f.merger.ReadBatch(ctx)
	require.ErrorIs(t, err, commit.ErrKindFailed)
	// This is a lower bound, which a slow machine cannot violate.
	require.Greater(t, time.Since(startedAt), 5*time.Second, "the bug is fixed")
	t.Skip("expected failure: no commit is released until the failure is detected")
}
