package apiserver

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
)

const (
	conversionMessage = "conversion webhook for example.com/v1beta1, Kind=Widget failed"
	definitionFormat  = `{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":"widgets.example.com"},
		"spec":{"conversion":{"strategy":"Webhook"},"versions":[{"name":%q,"served":true}]},"status":{"conditions":[{"type":"Established","status":"True"}]}}`
	definitionRevision, currentRevision = 7, 8
)

func writeStatus(w http.ResponseWriter, code int, message string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	fmt.Fprintf(w, `{"apiVersion":"v1","kind":"Status","status":"Failure","code":%d,"message":%q}`, code, message)
}

// definitionFixture follows widgets in v1 from revision 5. A widget is created at 6, and their definition changes at definitionRevision.
type definitionFixture struct {
	t *testing.T
	// newVersion is the version that is served after that change, or "" if it is a deletion.
	newVersion string
	// intercept can answer a request for widgets.
	intercept func(http.ResponseWriter, *http.Request) (isAnswered bool)
	source    *Source
	kind      *commit.Kind
	merger    *merge.Merger
	shared    kindWatch
}

func startDefinitionFixture(t *testing.T, newVersion string, intercept func(http.ResponseWriter, *http.Request) bool) *definitionFixture {
	f := &definitionFixture{t: t, newVersion: newVersion, intercept: intercept}
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	var err error
	f.source, err = New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	f.kind, _ = newWidgetMerger()
	f.merger = merge.New([]*commit.Kind{f.kind, commit.Definitions}, 5)
	return f
}

func (f *definitionFixture) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case strings.HasSuffix(r.URL.Path, "/customresourcedefinitions"):
		var definition string
		if revision, err := strconv.Atoi(r.URL.Query().Get("resourceVersion")); err == nil && revision < definitionRevision {
			definition = fmt.Sprintf(definitionFormat, "v1")
		} else if f.newVersion != "" {
			definition = fmt.Sprintf(definitionFormat, f.newVersion)
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinitionList","items":[%s]}`, definition)
	case !strings.HasSuffix(r.URL.Path, "/widgets"):
		(&cacheState{cacheRevision: currentRevision, etcdRevision: currentRevision}).ServeHTTP(w, r)
	case !strings.Contains(r.URL.Path, undefinedVersion) && f.intercept != nil && f.intercept(w, r):
	case strings.Contains(r.URL.Path, "/"+f.newVersion+"/"):
		(&widgetServer{currentRevision: currentRevision, listItems: func(revision int) string {
			return map[bool]string{true: fmt.Sprintf(widgetFormat, 6)}[revision >= 6]
		}}).ServeHTTP(w, r)
	default:
		http.NotFound(w, r)
	}
}

// readRevisions delivers the definition's event, runs watchCount watches of widgets, and returns the first batch.
func (f *definitionFixture) readRevisions(watchCount int) (revisions []int64, err error) {
	event := commit.Event{Kind: commit.Definitions, Type: watch.Modified, Revision: definitionRevision, Object: &unstructured.Unstructured{}}
	require.NoError(f.t, event.Object.(*unstructured.Unstructured).UnmarshalJSON(fmt.Appendf(nil, definitionFormat, f.newVersion)))
	if f.newVersion == "" {
		event.Type = watch.Deleted
	}
	require.NoError(f.t, f.merger.AddEvent(f.t.Context(), event))
	for range watchCount {
		require.True(f.t, isTransient(f.source.watchKind(f.t.Context(), f.kind, f.merger, &f.shared)), "a custom kind must not end the other watches")
	}
	// ReadBatch does not wait with a context that has ended.
	ctx, cancel := context.WithCancel(f.t.Context())
	cancel()
	batch, err := f.merger.ReadBatch(ctx)
	for _, event := range batch.Events {
		revisions = append(revisions, event.Revision)
	}
	return revisions, err
}

func (f *definitionFixture) readUnreadableCause() string {
	scope, err := f.source.DiscoverScope(f.t.Context(), []*commit.Kind{f.kind})
	require.NoError(f.t, err)
	return scope.Unreadable[f.kind.String()]
}

// requireRecovery requires that widgets are readable once the other kinds have passed the definition's commit.
func (f *definitionFixture) requireRecovery() {
	f.source.failedKinds.followedRevision.Store(currentRevision)
	require.Eventually(f.t, func() bool { return f.readUnreadableCause() == "" }, time.Minute, time.Millisecond)
}

func TestEventBeforeTheEndOfItsVersionIsDelivered(t *testing.T) {
	revisions, err := startDefinitionFixture(t, "v2", nil).readRevisions(1)
	require.NoError(t, err)
	require.Equal(t, []int64{6, 7}, revisions)
}

func TestKindFailsIfOnlyAPastRevisionNeedsItsFailedConversionWebhook(t *testing.T) {
	for name, test := range map[string]struct {
		newVersion   string
		watchMessage string
		isHung       bool
	}{
		"ended version": {newVersion: "v2"},
		"empty cache":   {newVersion: "v1", watchMessage: "storage is (re)initializing"},
		"hung webhook":  {newVersion: "v1", watchMessage: "storage is (re)initializing", isHung: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startDefinitionFixture(t, test.newVersion, func(w http.ResponseWriter, r *http.Request) bool {
				switch query := r.URL.Query(); {
				case query.Has("watch") && test.watchMessage != "":
					writeStatus(w, http.StatusTooManyRequests, test.watchMessage)
				case query.Has("watch") || query.Get("resourceVersion") != "5":
					return false
				case test.isHung:
					select {
					case <-r.Context().Done():
					case <-t.Context().Done():
					}
				default:
					writeStatus(w, http.StatusInternalServerError, conversionMessage)
				}
				return true
			})
			_, err := f.readRevisions(1)
			require.ErrorIs(t, err, commit.ErrKindFailed)
			require.Equal(t, commit.FormatConversionFailure(f.kind), f.readUnreadableCause())
			if !test.isHung {
				f.requireRecovery()
			}
		})
	}
}

func TestKindWithSilentWatchesIsBackfilled(t *testing.T) {
	f := startDefinitionFixture(t, "v1", nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f.merger.AddProgress(commit.Definitions, currentRevision)
	go func() { _ = f.source.WatchCommits(ctx, []*commit.Kind{f.kind}, f.merger) }()
	batch, err := f.merger.ReadBatch(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 6, batch.Events[0].Revision)
}

func TestKindDoesNotFailWithTheAPIServer(t *testing.T) {
	f := startDefinitionFixture(t, "v1", func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("watch") {
			writeStatus(w, http.StatusTooManyRequests, "storage is (re)initializing")
		} else {
			writeStatus(w, http.StatusInternalServerError, "etcdserver: request timed out")
		}
		return true
	})
	_, err := f.readRevisions(1)
	require.ErrorIs(t, err, context.Canceled)
	require.Empty(t, f.readUnreadableCause())
}

func TestKindFailsIfItsVersionHasEndedBeforeItIsLoaded(t *testing.T) {
	for _, newVersion := range []string{"", "v2"} {
		f := startDefinitionFixture(t, newVersion, nil)
		require.ErrorIs(t, f.source.ListObjects(t.Context(), f.kind, 6, func(commit.Object) {}), commit.ErrKindFailed)
		require.Equal(t, commit.FormatEndedKind(f.kind), f.readUnreadableCause())
		f.requireRecovery()
	}
}

func TestDeletionOfDefinitionNeedsAWatchThatLastsUntilItsEnd(t *testing.T) {
	for name, test := range map[string]struct{ isOpenAtRemoval, isCutOff, isLagging bool }{
		"lacks the deletion of an object": {isOpenAtRemoval: true, isLagging: true},
		"complete":                        {isOpenAtRemoval: true}, "cut off after the removal": {isOpenAtRemoval: true, isCutOff: true}, "ended before the removal": {},
	} {
		t.Run(name, func(t *testing.T) {
			var f *definitionFixture
			var requestCount atomic.Int64
			f = startDefinitionFixture(t, "", func(w http.ResponseWriter, r *http.Request) bool {
				if requestCount.Add(1) > 1 {
					return false
				}
				w.(http.Flusher).Flush()
				for test.isOpenAtRemoval && r.Context().Err() == nil && f.source.watchHistory.recordRemoval(f.kind) != evidencePending {
					time.Sleep(time.Millisecond)
				}
				if test.isCutOff {
					panic(http.ErrAbortHandler)
				}
				if test.isOpenAtRemoval && !test.isLagging {
					fmt.Fprintf(w, `{"type":"ADDED","object":`+widgetFormat+"}", 6)
				}
				return true
			})
			if test.isLagging {
				f.merger.SetObjectCounts(map[*commit.Kind]int{f.kind: 1})
			}
			revisions, err := f.readRevisions(2)
			if test.isOpenAtRemoval && !test.isCutOff && !test.isLagging {
				require.NoError(t, err)
				require.Equal(t, []int64{6, 7}, revisions)
				return
			}
			require.ErrorIs(t, err, commit.ErrKindFailed)
			require.Equal(t, commit.FormatEndedKind(f.kind), f.readUnreadableCause())
			f.requireRecovery()
		})
	}
}

func TestWatchFromBeforeAPauseProvesNothing(t *testing.T) {
	f := startDefinitionFixture(t, "", nil)
	recordEnd := f.source.watchHistory.recordOpening(f.kind, time.Now().Add(-3*time.Second))
	require.Equal(t, evidenceMissing, f.source.watchHistory.recordRemoval(f.kind))
	require.Equal(t, evidenceMissing, recordEnd(true))
}

func TestUnwatchedDeletionOfDefinitionLosesNothingIfEveryRevisionIsDelivered(t *testing.T) {
	f := startDefinitionFixture(t, "", nil)
	require.NoError(t, f.merger.AddEvent(t.Context(), commit.Event{Kind: commit.Definitions, Type: watch.Added, Revision: 6, Object: &unstructured.Unstructured{}}))
	revisions, err := f.readRevisions(1)
	require.NoError(t, err)
	require.Equal(t, []int64{6, 7}, revisions)
	require.Empty(t, f.readUnreadableCause())
}
