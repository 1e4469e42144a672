package apiserver

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// The server answers for none of the kinds until it has a request for each.
func TestDiscoveryProbesAllKindsAtOnce(t *testing.T) {
	kinds := []*commit.Kind{commit.Nodes, commit.NetworkPolicies, commit.RoleBindings, commit.PriorityClasses}
	var pending sync.WaitGroup
	recordRequest := map[string]func(){}
	for _, kind := range kinds {
		pending.Add(1)
		recordRequest[kind.Resource.Resource] = sync.OnceFunc(pending.Done)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if record := recordRequest[r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:]]; record != nil {
			record()
			pending.Wait()
		}
		(&cacheState{cacheRevision: 400, etcdRevision: 400}).ServeHTTP(w, r)
	}))
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	scope, err := source.DiscoverScope(t.Context(), kinds)
	for _, record := range recordRequest {
		record()
	}
	require.NoError(t, err)
	require.Empty(t, scope.Unreadable)
}
