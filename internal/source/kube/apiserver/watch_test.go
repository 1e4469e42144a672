package apiserver

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const deletionFormat = `{"type":"DELETED","object":{"apiVersion":"v1","kind":"Pod","metadata":{"name":%q,"resourceVersion":"8"}}}`

func TestSharedRevisionIsDetectedIfWatchEndsWithinIt(t *testing.T) {
	var watchCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if !r.URL.Query().Has("watch") {
			fmt.Fprint(w, `{"apiVersion":"v1","kind":"PodList","metadata":{"resourceVersion":"8"}}`)
		} else if r.URL.Query().Get("resourceVersion") != "8" {
			fmt.Fprintf(w, deletionFormat, "first")
			if watchCount.Add(1) > 1 {
				fmt.Fprintf(w, deletionFormat, "second")
			}
		}
	}))
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	kinds := []*commit.Kind{commit.Pods}
	require.ErrorIs(t, source.WatchCommits(ctx, kinds, merge.New(kinds, 5)), stream.ErrHistoryLost)
}

func TestLaggingWatchDoesNotLowerEventRevision(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, deletionFormat, "first")
	}))
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	var shared kindWatch
	shared.eventRevision.Store(9)
	merger := merge.New([]*commit.Kind{commit.Pods}, 5)
	require.NoError(t, source.watchUntilBookmark(t.Context(), commit.Pods, merger, &shared))
	require.EqualValues(t, 8, merger.GetWatermark(commit.Pods))
	require.EqualValues(t, 9, shared.eventRevision.Load())
}
