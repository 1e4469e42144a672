package apiserver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// runBackfillWithWatchAhead backfills revisions 6 to 20. Only a watch that opens before the first list gets events, because the cache
// drops them. The lists wait until the source has read those events and an error, at which it closes that watch.
func runBackfillWithWatchAhead(t *testing.T, events string, listStatus int) (watermark int64, shared *kindWatch, err error) {
	watchEnded := make(chan struct{})
	expired := strings.Replace(expiredStatus, `"code"`, `"message":"too old resource version: 5 (20)","code"`, 1)
	widgets := &widgetServer{currentRevision: 60, watchBody: expired, listItems: func(int) string { return "" }}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch query := r.URL.Query(); {
		case query.Has("watch") && !query.Has("timeoutSeconds") && query.Get("resourceVersion") == "20":
			fmt.Fprint(w, events, expiredStatus)
			w.(http.Flusher).Flush()
			<-r.Context().Done()
			close(watchEnded)
			return
		case query.Has("resourceVersionMatch"):
			select {
			case <-watchEnded:
			case <-time.After(time.Minute):
				t.Error("no watch was opened during the backfill")
			}
			if listStatus != http.StatusOK {
				w.WriteHeader(listStatus)
				return
			}
		}
		widgets.ServeHTTP(w, r)
	}))
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	kind, merger := newWidgetMerger()
	shared = &kindWatch{}
	err = source.watchKind(t.Context(), kind, merger, shared)
	require.Equal(t, err == nil, merger.HasEvent(30))
	return merger.GetWatermark(kind), shared, err
}

func formatWidgetEvent(eventType string, revision int) string {
	return fmt.Sprintf(`{"type":%q,"object":`+widgetFormat+"}", eventType, revision)
}

func TestEventsThatCacheDropsDuringBackfillAreDelivered(t *testing.T) {
	watermark, shared, err := runBackfillWithWatchAhead(t, formatWidgetEvent("ADDED", 30)+formatWidgetEvent("DELETED", 31), http.StatusOK)
	require.NoError(t, err)
	require.EqualValues(t, 31, watermark)
	require.EqualValues(t, 31, shared.eventRevision.Load(), "the next watch must read that revision again, which can have a second event")
}

func TestEventsAfterFailedBackfillAreDiscarded(t *testing.T) {
	watermark, _, err := runBackfillWithWatchAhead(t, formatWidgetEvent("ADDED", 30), http.StatusGone)
	require.ErrorIs(t, err, stream.ErrHistoryLost)
	require.EqualValues(t, 5, watermark)
}

func TestFirstDiscoveryStartsCacheOfCustomKind(t *testing.T) {
	var requestCount atomic.Int64
	f := startDefinitionFixture(t, "v1", func(http.ResponseWriter, *http.Request) bool {
		requestCount.Add(1)
		return false
	})
	require.Eventually(t, func() bool {
		// A slow machine can exceed the timeout of that request.
		f.source.hasDiscoveredScope.Store(false)
		_, err := f.source.DiscoverScope(t.Context(), []*commit.Kind{f.kind})
		return err == nil && requestCount.Load() > 0
	}, time.Minute, time.Millisecond)
	require.True(t, f.source.hasDiscoveredScope.Load())
}

func TestBookmarkArrivesDuringBackfill(t *testing.T) {
	watchEnded := make(chan struct{})
	endWatch := sync.OnceFunc(func() { close(watchEnded) })
	var hasListed atomic.Bool
	expired := strings.Replace(expiredStatus, `"code"`, `"message":"too old resource version: 5 (20)","code"`, 1)
	widgets := &widgetServer{currentRevision: 60, watchBody: expired, listItems: func(int) string { return "" }}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch query := r.URL.Query(); {
		case query.Has("timeoutSeconds") && query.Get("resourceVersion") == "20" && !hasListed.Load():
			fmt.Fprint(w, formatWidgetEvent("BOOKMARK", 45), expiredStatus)
			w.(http.Flusher).Flush()
			<-r.Context().Done()
			endWatch()
			return
		case query.Has("resourceVersionMatch"):
			select {
			case <-watchEnded:
			case <-time.After(10 * time.Second):
			}
			hasListed.Store(true)
		}
		widgets.ServeHTTP(w, r)
	}))
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	kind, merger := newWidgetMerger()
	require.NoError(t, source.watchKind(t.Context(), kind, merger, &kindWatch{}))
	require.EqualValues(t, 45, merger.GetWatermark(kind))
}
