package apiserver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
)

// readRevisionsAcrossDefinition returns the revisions that are delivered if a widget is created at 6, and an event of its
// definition at 7 ends the version that the agent reads.
func readRevisionsAcrossDefinition(t *testing.T, eventType watch.EventType) []int64 {
	const definition = `{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":"widgets.example.com"},
		"spec":{"versions":[{"name":"v2","served":true}]},"status":{"conditions":[{"type":"Established","status":"True"}]}}`
	widgets := widgetServer{currentRevision: 8, listItems: func(revision int) string {
		if revision < 6 {
			return ""
		}
		return fmt.Sprintf(widgetFormat, 6)
	}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/customresourcedefinitions"):
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, `{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinitionList","items":[%s]}`, map[watch.EventType]string{watch.Modified: definition}[eventType])
		case strings.Contains(r.URL.Path, "/v2/") && eventType == watch.Modified:
			widgets.ServeHTTP(w, r)
		default:
			http.NotFound(w, r)
		}
	}))
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	kind, _ := newWidgetMerger()
	merger, object := merge.New([]*commit.Kind{kind, commit.Definitions}, 5), &unstructured.Unstructured{}
	require.NoError(t, object.UnmarshalJSON([]byte(definition)))
	require.NoError(t, merger.AddEvent(t.Context(), commit.Event{Kind: commit.Definitions, Type: eventType, Revision: 7, Object: object}))
	require.NoError(t, source.watchKind(t.Context(), kind, merger, &kindWatch{}))
	return readRevisions(t, merger)
}

func TestEventBeforeTheEndOfItsVersionIsDelivered(t *testing.T) {
	require.Equal(t, []int64{6, 7}, readRevisionsAcrossDefinition(t, watch.Modified))
}

// TestOpenBugEventBeforeTheDeletionOfItsDefinitionIsSkipped is an expected failure.
func TestOpenBugEventBeforeTheDeletionOfItsDefinitionIsSkipped(t *testing.T) {
	require.Equal(t, []int64{7}, readRevisionsAcrossDefinition(t, watch.Deleted), "the bug is fixed")
	t.Skip("expected failure: revision 6 is neither delivered nor reported as lost")
}
