package apiserver

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
)

// startLoadBalancer serves each HTTP/2 connection with the handler that backend had when it was accepted.
func startLoadBalancer(t *testing.T, backend *atomic.Pointer[http.HandlerFunc]) (*Source, *httptest.Server) {
	type backendKey struct{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Context().Value(backendKey{}).(*http.HandlerFunc).ServeHTTP(w, r)
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, backendKey{}, backend.Load())
	}
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	source, err := New(&rest.Config{Host: server.URL, TLSClientConfig: rest.TLSClientConfig{Insecure: true}})
	require.NoError(t, err)
	return source, server
}

func TestConnectionToServerWithoutEtcdIsReplaced(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"requests hang": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"requests fail": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			healthy := http.HandlerFunc((&cacheState{cacheRevision: 5, etcdRevision: 5}).ServeHTTP)
			var backend atomic.Pointer[http.HandlerFunc]
			backend.Store(new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				backend.Store(&healthy)
				fail(w, r)
			})))
			source, _ := startLoadBalancer(t, &backend)
			require.Eventually(t, func() bool {
				_, err := source.ReadRevision(t.Context())
				return err == nil
			}, time.Minute, 50*time.Millisecond)
		})
	}
}

func TestConnectionIsKeptIfNoOtherServerAnswers(t *testing.T) {
	t.Parallel()
	var backend atomic.Pointer[http.HandlerFunc]
	backend.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) })))
	source, _ := startLoadBalancer(t, &backend)
	source.transport.checkConnections()
	require.Zero(t, source.transport.activeIndex.Load())
}

func TestDigestPrecedesTheEventsOfANewConnection(t *testing.T) {
	var backend atomic.Pointer[http.HandlerFunc]
	backend.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	})))
	source, server := startLoadBalancer(t, &backend)
	merger := merge.New([]*commit.Kind{commit.Pods}, 350)
	var shared kindWatch
	_ = source.watchKind(t.Context(), commit.Pods, merger, &shared) // client-go does not report every cut.
	backend.Store(new(http.HandlerFunc((&cacheState{cacheRevision: 400, etcdRevision: 400, cachedVersion: 300, eventRevision: 390}).ServeHTTP)))
	server.CloseClientConnections()
	require.Eventually(t, func() bool {
		_ = source.watchKind(t.Context(), commit.Pods, merger, &shared)
		return merger.GetWatermark(commit.Pods) > 350
	}, time.Minute, time.Millisecond)
	batch, err := merger.ReadBatch(t.Context())
	require.NoError(t, err)
	require.Contains(t, batch.Digests, commit.Digest{Kind: commit.Pods, Revision: 350, Sum: commit.HashVersion("a", "300")})
}

func TestDigestAtCompactedWatermarkIsRepeatedAtTheNext(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if query := r.URL.Query(); !query.Has("watch") && query.Get("resourceVersion") == "350" {
			w.WriteHeader(http.StatusGone)
			return
		}
		(&cacheState{cacheRevision: 400, etcdRevision: 400, cachedVersion: 300, eventRevision: 390}).ServeHTTP(w, r)
	}))
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	merger := merge.New([]*commit.Kind{commit.Pods}, 350)
	var shared kindWatch
	shared.contactTime.Store(new(time.Now().Add(-2 * commit.ContactTimeout)))
	for range 2 {
		require.NoError(t, source.watchKind(t.Context(), commit.Pods, merger, &shared))
	}
	batch, err := merger.ReadBatch(t.Context())
	require.NoError(t, err)
	require.Equal(t, []commit.Digest{{Kind: commit.Pods, Revision: 390, Sum: commit.HashVersion("a", "300")}}, batch.Digests)
}
