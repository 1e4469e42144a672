package apiserver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// newFixedSource returns a Source whose server answers each path with a fixed body.
func newFixedSource(t *testing.T, bodies map[string]string) *Source {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if bodies[r.URL.Path] == "" {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, bodies[r.URL.Path])
	}))
	t.Cleanup(server.Close)
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	return source
}

func TestBookmarkIsNotReportedAsWrite(t *testing.T) {
	const format = `{"type":%q,"object":{"apiVersion":"meta.k8s.io/v1","kind":"PartialObjectMetadata","metadata":{"resourceVersion":%q}}}`
	source := newFixedSource(t, map[string]string{"/api/v1/events": fmt.Sprintf(format, "BOOKMARK", "7") + fmt.Sprintf(format, "DELETED", "8")})
	var revisions []int64
	resource := schema.GroupVersionResource{Version: "v1", Resource: "events"}
	require.NoError(t, source.WatchRevisions(t.Context(), resource, 5, func() {}, func(revision int64) { revisions = append(revisions, revision) }))
	require.Equal(t, []int64{8}, revisions)
}

func TestAggregatedMirrorIsNotLocal(t *testing.T) {
	const resources = `{"resources":[{"name":"policies","verbs":["watch"]},{"name":"policies/status","verbs":["watch"]},{"name":"reviews","verbs":["create"]}]}`
	source := newFixedSource(t, map[string]string{
		"/apis/apiregistration.k8s.io/v1/apiservices": `{"items":[{"spec":{"group":"local","version":"v1beta1","versionPriority":9}},
			{"spec":{"group":"local","version":"v1","versionPriority":15}},{"spec":{"group":"deleted","version":"v1"}},
			{"spec":{"group":"mirror","version":"v1","service":{"name":"mirror"}}}]}`,
		"/apis/local/v1beta1": resources, "/apis/local/v1": resources, "/apis/mirror/v1": resources,
	})
	versions, err := source.ListLocalResources(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[schema.GroupResource]string{{Group: "local", Resource: "policies"}: "v1"}, versions)
}

func TestHealthReportWithoutEtcdCheckProvesNothing(t *testing.T) {
	_, err := newFixedSource(t, map[string]string{"/livez": "ok"}).CountStoreOverrides(t.Context())
	require.ErrorContains(t, err, "does not show the API server's stores")
}

func TestSummaryOfOtherRevisionIsRefused(t *testing.T) {
	source := newFixedSource(t, map[string]string{"/api/v1/nodes": `{"apiVersion":"meta.k8s.io/v1","kind":"PartialObjectMetadataList",
		"metadata":{"resourceVersion":"9"},"items":[{"metadata":{"resourceVersion":"6"}},{"metadata":{"resourceVersion":"4"}}]}`})
	summary, err := source.ReadSummary(t.Context(), commit.Nodes, 9)
	require.NoError(t, err)
	require.Equal(t, commit.Summary{ObjectCount: 2, NewestRevision: 6}, summary)
	_, err = source.ReadSummary(t.Context(), commit.Nodes, 8)
	require.ErrorContains(t, err, `has revision "9"`)
}
