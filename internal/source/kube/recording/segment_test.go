package recording

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/equality"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// listVersions returns the resourceVersion of each pod by its name.
func listVersions(t *testing.T, source commit.Source, revision int64) map[string]string {
	versions := map[string]string{}
	require.NoError(t, source.ListObjects(t.Context(), commit.Pods, revision, func(object commit.Object) {
		require.NotContains(t, versions, object.GetName())
		versions[object.GetName()] = object.GetResourceVersion()
	}))
	return versions
}

func TestReaderEqualsStore(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 0)), kubetest.NewStore()
	commitChange := func() commit.Event {
		pod := kubetest.NewPod("prod", fmt.Sprint("web-", random.IntN(20)), "1")
		// The log gets several blocks.
		pod.Annotations = map[string]string{"padding": strings.Repeat("x", blockBytes/50)}
		return store.CommitChange([]watch.EventType{watch.Modified, watch.Modified, watch.Deleted}[random.IntN(3)], pod)
	}
	var startRevision int64
	for range 30 {
		startRevision = commitChange().Revision
	}
	segment := NewSegment(startRevision)
	require.NoError(t, store.ListObjects(t.Context(), commit.Pods, startRevision, func(object commit.Object) { segment.AddObject(commit.Pods, startRevision, object) }))
	var events []commit.Event
	for index := range 200 {
		events = append(events, commitChange())
		events[index].ReceivedAt = time.Unix(0, int64(index+1))
		segment.AddEvent(events[index])
	}
	require.Less(t, segment.CountBytes(), 2*blockBytes)

	reader := Reader{Segment: segment, EndRevision: events[189].Revision}
	for revision := startRevision; revision <= reader.EndRevision; revision += 7 {
		require.Equal(t, listVersions(t, store, revision), listVersions(t, reader, revision))
	}
	require.ErrorIs(t, reader.ListObjects(t.Context(), commit.Pods, startRevision-1, nil), stream.ErrHistoryLost)
	require.ErrorIs(t, reader.ListObjects(t.Context(), commit.Pods, reader.EndRevision+1, nil), stream.ErrHistoryLost)

	kinds := []*commit.Kind{commit.Pods}
	merger := merge.New(kinds, events[9].Revision)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, reader.deliverEvents(t.Context(), commit.Pods, merger))
	require.ErrorIs(t, reader.WatchCommits(ctx, kinds, merger), context.Canceled)
	batch, err := merger.ReadBatch(t.Context())
	require.NoError(t, err)
	require.Len(t, batch.Events, 180)
	for index, event := range batch.Events {
		expected := events[10+index]
		if expected.Type == watch.Deleted {
			require.Equal(t, expected.Object.GetName(), event.Object.GetName())
			expected.Object, event.Object = nil, nil
		}
		require.True(t, equality.Semantic.DeepEqual(expected.Object, event.Object))
		require.Equal(t, []any{expected.Type, expected.Revision, expected.ReceivedAt}, []any{event.Type, event.Revision, event.ReceivedAt})
	}
}

func TestRemovedKindHasOnlyLaterObjects(t *testing.T) {
	segment := NewSegment(1)
	segment.AddObject(commit.Pods, 1, kubetest.NewPod("prod", "listed", "1"))
	segment.AddEvent(commit.Event{Kind: commit.Pods, Type: watch.Added, Revision: 2, Object: kubetest.NewPod("prod", "added", "1")})
	segment.RemoveKind(commit.Pods, 3)
	segment.AddObject(commit.Pods, 3, kubetest.NewPod("prod", "added", "1"))
	reader := Reader{Segment: segment, EndRevision: 3}
	require.Equal(t, map[string]string{"listed": "", "added": ""}, listVersions(t, reader, 2))
	require.Equal(t, map[string]string{"added": ""}, listVersions(t, reader, 3))
}
