package apiserver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	expiredStatus = `{"type":"ERROR","object":{"apiVersion":"v1","kind":"Status","code":410,"reason":"Expired"}}`
	widgetFormat  = `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"w","uid":"w","resourceVersion":"%d"}}`
)

// widgetServer serves a custom kind from revision 5.
type widgetServer struct {
	currentRevision int
	watchBody       string
	listItems       func(revision int) string
}

func (s *widgetServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	revision, err := strconv.Atoi(r.URL.Query().Get("resourceVersion"))
	switch {
	case r.URL.Query().Has("watch"):
		fmt.Fprint(w, s.watchBody)
	case err != nil:
		fmt.Fprintf(w, `{"apiVersion":"meta.k8s.io/v1","kind":"PartialObjectMetadataList","metadata":{"resourceVersion":"%d"}}`, s.currentRevision)
	case strings.Contains(r.Header.Get("Accept"), "PartialObjectMetadataList"):
		fmt.Fprintf(w, `{"apiVersion":"meta.k8s.io/v1","kind":"PartialObjectMetadataList","items":[%s]}`, s.listItems(revision))
	default:
		fmt.Fprintf(w, `{"apiVersion":"example.com/v1","kind":"WidgetList","items":[%s]}`, s.listItems(revision))
	}
}

func newWidgetMerger() (*commit.Kind, *merge.Merger) {
	kind := commit.NewCustomKind("example.com", "widgets")
	kind.Resource.Version = "v1"
	return kind, merge.New([]*commit.Kind{kind}, 5)
}

func (s *widgetServer) runWatch(t *testing.T, kind *commit.Kind, merger *merge.Merger, shared *kindWatch) error {
	server := httptest.NewServer(s)
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	return source.watchKind(t.Context(), kind, merger, shared)
}

func readRevisions(t *testing.T, merger *merge.Merger) (revisions []int64) {
	batch, err := merger.ReadBatch(t.Context())
	require.NoError(t, err)
	for _, event := range batch.Events {
		revisions = append(revisions, event.Revision)
	}
	return revisions
}

func TestBackfillFindsObjectThatIsCreatedAndDeleted(t *testing.T) {
	kind, merger := newWidgetMerger()
	server := widgetServer{currentRevision: 60, watchBody: expiredStatus, listItems: func(revision int) string {
		return map[int]string{41: fmt.Sprintf(widgetFormat, 41)}[revision]
	}}
	require.NoError(t, server.runWatch(t, kind, merger, &kindWatch{}))
	require.Equal(t, []int64{41, 42}, readRevisions(t, merger))
}

func TestBackfillEndsAtTheStartOfTheCacheUnlessThatAdvances(t *testing.T) {
	kind, merger := newWidgetMerger()
	var shared kindWatch
	for _, step := range []struct{ oldestRevision, expectedWatermark int64 }{{20, 20}, {30, 30 + minBackfillMargin}, {1040, 1100}} {
		message := fmt.Sprintf(`"message":"too old resource version: 5 (%d)","code"`, step.oldestRevision)
		server := widgetServer{currentRevision: 1100, watchBody: strings.Replace(expiredStatus, `"code"`, message, 1), listItems: func(int) string { return "" }}
		require.NoError(t, server.runWatch(t, kind, merger, &shared))
		require.Equal(t, step.expectedWatermark, merger.GetWatermark(kind))
	}
}

func TestSharedRevisionOfCustomKindIsLostHistory(t *testing.T) {
	kind, merger := newWidgetMerger()
	deletion := `{"type":"DELETED","object":` + fmt.Sprintf(widgetFormat, 8) + "}"
	server := widgetServer{currentRevision: 9, watchBody: deletion + deletion, listItems: func(int) string { return "" }}
	require.ErrorIs(t, server.runWatch(t, kind, merger, &kindWatch{}), stream.ErrHistoryLost)
}
