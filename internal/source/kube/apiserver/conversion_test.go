package apiserver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

func TestKindIsUnreadableWhileItsConversionWebhookFails(t *testing.T) {
	var isRepaired atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isRepaired.Load() || !strings.HasPrefix(r.URL.Path, "/apis/example.com/v1/") {
			(&cacheState{cacheRevision: 5, etcdRevision: 5}).ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusInternalServerError)
		fmt.Fprint(w, `{"apiVersion":"v1","kind":"Status","status":"Failure","code":500,"message":"conversion webhook for example.com/v1beta1, Kind=Queue failed"}`)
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
	scope, err = source.DiscoverScope(t.Context(), []*commit.Kind{kind})
	require.NoError(t, err)
	require.Empty(t, scope.Unreadable)
}
