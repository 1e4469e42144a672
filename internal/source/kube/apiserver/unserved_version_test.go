package apiserver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// readRevisionsAcrossDefinition returns the revisions that are delivered if a widget is created at 6, and an event of its
// definition at 7 ends the version that the agent reads. A list at unconvertibleRevision fails, and prepare runs before the watch.
func readRevisionsAcrossDefinition(t *testing.T, eventType watch.EventType, unconvertibleRevision int, prepare func(*Source, *commit.Kind, *merge.Merger)) ([]int64, error) {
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
		case strings.Contains(r.URL.Path, "/v2/") && r.URL.Query().Get("resourceVersion") == fmt.Sprint(unconvertibleRevision):
			writeStatus(w, http.StatusInternalServerError, conversionMessage)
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
	prepare(source, kind, merger)
	require.NoError(t, merger.AddEvent(t.Context(), commit.Event{Kind: commit.Definitions, Type: eventType, Revision: 7, Object: object}))
	if err := source.watchKind(t.Context(), kind, merger, &kindWatch{}); err != nil {
		return nil, err
	}
	return readRevisions(t, merger), nil
}

// recordWatchAt returns a function that records a watch at offset from now. One in the future is open however slowly the test runs.
func recordWatchAt(offset time.Duration) func(*Source, *commit.Kind, *merge.Merger) {
	return func(source *Source, kind *commit.Kind, _ *merge.Merger) {
		source.watchHistory.recordResponse(kind, time.Now().Add(offset), nil)
	}
}

func TestEventBeforeTheEndOfItsVersionIsDelivered(t *testing.T) {
	revisions, err := readRevisionsAcrossDefinition(t, watch.Modified, 0, recordWatchAt(-time.Hour))
	require.NoError(t, err)
	require.Equal(t, []int64{6, 7}, revisions)
}

// TestOpenBugEndOfVersionWaitsForTheConversionWebhook is an expected failure. A fix must lose nothing if the webhook recovers soon.
func TestOpenBugEndOfVersionWaitsForTheConversionWebhook(t *testing.T) {
	_, err := readRevisionsAcrossDefinition(t, watch.Modified, 5, recordWatchAt(time.Hour))
	require.True(t, isConversionFailure(err) && isTransient(err), "the bug is fixed")
	t.Skip("expected failure: the list is retried, and the commits of all kinds wait")
}

func TestUnwatchedDeletionOfDefinitionLosesHistory(t *testing.T) {
	_, err := readRevisionsAcrossDefinition(t, watch.Deleted, 0, recordWatchAt(-3*time.Second))
	require.ErrorIs(t, err, stream.ErrHistoryLost)
}

func TestUnwatchedDeletionOfDefinitionLosesNothingIfEveryRevisionIsDelivered(t *testing.T) {
	revisions, err := readRevisionsAcrossDefinition(t, watch.Deleted, 0, func(_ *Source, _ *commit.Kind, merger *merge.Merger) {
		require.NoError(t, merger.AddEvent(t.Context(), commit.Event{Kind: commit.Definitions, Type: watch.Added, Revision: 6, Object: &unstructured.Unstructured{}}))
	})
	require.NoError(t, err)
	require.Equal(t, []int64{6, 7}, revisions)
}

// TestOpenBugEventBeforeTheDeletionOfItsDefinitionIsSkipped is an expected failure. The watch ended before it delivered the event.
func TestOpenBugEventBeforeTheDeletionOfItsDefinitionIsSkipped(t *testing.T) {
	revisions, err := readRevisionsAcrossDefinition(t, watch.Deleted, 0, recordWatchAt(time.Hour))
	require.NoError(t, err, "the bug is fixed")
	require.Equal(t, []int64{7}, revisions, "the bug is fixed")
	t.Skip("expected failure: revision 6 is neither delivered nor reported as lost")
}
