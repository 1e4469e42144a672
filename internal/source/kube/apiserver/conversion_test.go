package apiserver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const conversionMessage = "conversion webhook for example.com/v1beta1, Kind=Queue failed"

func writeStatus(w http.ResponseWriter, code int, message string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	fmt.Fprintf(w, `{"apiVersion":"v1","kind":"Status","status":"Failure","code":%d,"message":%q}`, code, message)
}

func TestKindIsUnreadableWhileItsConversionWebhookFails(t *testing.T) {
	var isRepaired atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isRepaired.Load() || !strings.HasPrefix(r.URL.Path, "/apis/example.com/v1/") {
			(&cacheState{cacheRevision: 5, etcdRevision: 5}).ServeHTTP(w, r)
			return
		}
		writeStatus(w, http.StatusInternalServerError, conversionMessage)
	}))
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	kind := commit.NewCustomKind("example.com", "queues")
	kind.Resource.Version = "v1"
	require.Error(t, source.ListObjects(t.Context(), kind, 5, func(commit.Object) {}))
	scope, err := source.DiscoverScope(t.Context(), []*commit.Kind{kind})
	require.NoError(t, err)
	require.Contains(t, scope.Unreadable, kind.String())

	isRepaired.Store(true)
	// Only a call that has waited for conversionProbeTimeout may leave the result of its list to the next one.
	for hasTimedOut, callCount := true, 0; hasTimedOut && callCount < 30; callCount++ {
		startTime := time.Now()
		scope, err = source.DiscoverScope(t.Context(), []*commit.Kind{kind})
		require.NoError(t, err)
		hasTimedOut = time.Since(startTime) >= conversionProbeTimeout
	}
	require.Empty(t, scope.Unreadable)
}

func TestHungConversionWebhookDoesNotFailTheDiscovery(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/apis/example.com/v1/") {
			<-t.Context().Done()
		}
		(&cacheState{cacheRevision: 5, etcdRevision: 5}).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	kind, _ := newWidgetMerger()
	source.unconvertibleKinds.Store(kind.String(), kind)
	scope, err := source.DiscoverScope(t.Context(), []*commit.Kind{kind})
	require.NoError(t, err)
	require.Contains(t, scope.Unreadable, kind.String())
}

func TestEmptyWatchCacheIsRecordedOnlyIfItsConversionWebhookFails(t *testing.T) {
	for _, listMessage := range []string{conversionMessage, "etcdserver: request timed out"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("watch") {
				writeStatus(w, http.StatusTooManyRequests, "storage is (re)initializing")
			} else {
				writeStatus(w, http.StatusInternalServerError, listMessage)
			}
		}))
		t.Cleanup(server.Close)
		source, err := New(&rest.Config{Host: server.URL})
		require.NoError(t, err)
		kind, merger := newWidgetMerger()
		var shared kindWatch
		for range 10 {
			require.True(t, isTransient(source.watchKind(t.Context(), kind, merger, &shared)), "a brief failure must not end the watches")
		}
		_, isRecorded := source.unconvertibleKinds.Load(kind.String())
		require.Equal(t, listMessage == conversionMessage, isRecorded, listMessage)
	}
}
