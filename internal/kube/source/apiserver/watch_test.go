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

	"github.com/to-harbor/plimsoll/internal/kube/commit"
	"github.com/to-harbor/plimsoll/internal/kube/merge"
)

func TestSharedRevisionIsDetectedIfWatchEndsWithinIt(t *testing.T) {
	const deletion = `{"type":"DELETED","object":{"apiVersion":"v1","kind":"Pod","metadata":{"name":%q,"resourceVersion":"8"}}}`
	var watchCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if !r.URL.Query().Has("watch") {
			fmt.Fprint(w, `{"apiVersion":"v1","kind":"PodList","metadata":{"resourceVersion":"8"}}`)
		} else if r.URL.Query().Get("resourceVersion") != "8" {
			fmt.Fprintf(w, deletion, "first")
			if watchCount.Add(1) > 1 {
				fmt.Fprintf(w, deletion, "second")
			}
		}
	}))
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	kinds := []*commit.Kind{commit.Pods}
	require.ErrorIs(t, source.WatchCommits(ctx, kinds, merge.New(kinds, 5)), commit.ErrHistoryLost)
}
