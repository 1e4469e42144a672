package eviction

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/response"
)

// The API server tells admission webhooks of a dry run only if the query has it.
func TestDryRunOfAnEvictionIsInTheQuery(t *testing.T) {
	requests := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests <- r.Method + " " + r.URL.RequestURI()
		w.WriteHeader(http.StatusCreated)
	}))
	defer server.Close()
	executor := Executor{Client: coreclient.NewForConfigOrDie(&rest.Config{Host: server.URL})}
	plan := &response.Plan{Evictions: []response.Pod{{UID: "1", Namespace: "web", Name: "p"}}}
	for query, dryRun := range map[string][]string{"?dryRun=All": {metav1.DryRunAll}, "": nil} {
		require.NoError(t, executor.runSteps(t.Context(), plan, dryRun, func(string) {}))
		require.Equal(t, "POST /api/v1/namespaces/web/pods/p/eviction"+query, <-requests)
	}
}
