package merge

import (
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

func newProvingMerger() *Merger {
	m := New(kinds, 0)
	m.EnableProof(nil)
	return m
}

// randomHistory has one entry for each revision from 1. A nil Kind is a write of a kind that is not followed.
type randomHistory struct {
	events []commit.Event
	// summaries holds that of each kind at each revision from 0.
	summaries map[*commit.Kind][]commit.Summary
}

func drawHistory(t *rapid.T) randomHistory {
	history := randomHistory{summaries: map[*commit.Kind][]commit.Summary{}}
	versions := map[*commit.Kind]*[2]int64{}
	for _, kind := range kinds {
		versions[kind], history.summaries[kind] = &[2]int64{}, []commit.Summary{{}}
	}
	for index, kind := range rapid.SliceOfN(rapid.SampledFrom(append([]*commit.Kind{nil}, kinds...)), 1, 20).Draw(t, "kinds") {
		event := commit.Event{Kind: kind, Revision: int64(index + 1)}
		if kind != nil {
			switch version := &versions[kind][rapid.IntRange(0, 1).Draw(t, "object")]; {
			case *version == 0:
				event.Type, *version = watch.Added, event.Revision
			case rapid.Bool().Draw(t, "isDeleted"):
				event.Type, *version = watch.Deleted, 0
			default:
				event.Type, *version = watch.Modified, event.Revision
			}
		}
		history.events = append(history.events, event)
		for kind, objects := range versions {
			summary := commit.Summary{ObjectCount: int(min(objects[0], 1) + min(objects[1], 1)), NewestRevision: max(objects[0], objects[1])}
			history.summaries[kind] = append(history.summaries[kind], summary)
		}
	}
	return history
}

// The steps are any true facts in any order, so they include summaries that skip a hole, and bookmarks at other kinds' revisions.
func TestRevisionProofReleasesOnlyPrefixOfHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history, m := drawHistory(t), newProvingMerger()
		lastRevision := int64(len(history.events))
		var released []commit.Event
		var releasedRevision int64
		checkReleased := func(t *rapid.T) {
			require.NoError(t, m.GetViolation())
			if batch, err := pollBatch(m); err == nil {
				released, releasedRevision = append(released, batch.Events...), batch.Revision
			}
			var expected []commit.Event
			for _, event := range history.events[:releasedRevision] {
				if event.Kind != nil {
					expected = append(expected, event)
				}
			}
			require.Equal(t, expected, released)
		}
		deliverEvents := func(kind *commit.Kind, end int64) {
			for _, event := range history.events[:end] {
				if event.Kind == kind {
					require.NoError(t, m.AddEvent(t.Context(), event))
				}
			}
		}
		drawKind, drawRevision := rapid.SampledFrom(kinds), rapid.Int64Range(1, lastRevision)
		t.Repeat(map[string]func(*rapid.T){
			"":       checkReleased,
			"events": func(t *rapid.T) { deliverEvents(drawKind.Draw(t, "kind"), drawRevision.Draw(t, "end")) },
			"bookmark": func(t *rapid.T) {
				kind, revision := drawKind.Draw(t, "kind"), drawRevision.Draw(t, "revision")
				deliverEvents(kind, revision)
				m.AddProgress(kind, revision)
			},
			"unfollowed": func(t *rapid.T) {
				if revision := drawRevision.Draw(t, "revision"); history.events[revision-1].Kind == nil {
					m.AddUnfollowedEvent("events", revision)
				}
			},
			"summaries": func(t *rapid.T) {
				revision := min(lastRevision, releasedRevision+rapid.Int64Range(1, 3).Draw(t, "distance"))
				for _, kind := range kinds {
					m.AddSummary(kind, revision, history.summaries[kind][revision])
				}
			},
			"discard": func(*rapid.T) { m.DiscardUnfollowedEvents() },
		})
		// Events and summaries suffice, without a bookmark.
		for _, kind := range kinds {
			deliverEvents(kind, lastRevision)
		}
		for _, kind := range kinds {
			for revision, summary := range history.summaries[kind] {
				m.AddSummary(kind, int64(revision), summary)
			}
		}
		checkReleased(t)
		require.Equal(t, lastRevision, releasedRevision)
	})
}

func TestSummaryDoesNotClearLaterHole(t *testing.T) {
	// A node is created at revision 1 and deleted at 2.
	m := newProvingMerger()
	m.AddSummary(commit.Nodes, 1, commit.Summary{ObjectCount: 1, NewestRevision: 1})
	m.AddSummary(commit.Nodes, 2, commit.Summary{})
	require.Less(t, m.queues[commit.Nodes].clearRevision, int64(1))
}

func TestRepeatedUnfollowedRevisionIsAccepted(t *testing.T) {
	m := newProvingMerger()
	for _, resource := range []string{"events", "events", "events.events.k8s.io"} {
		m.AddUnfollowedEvent(resource, 1)
	}
	batch, err := pollBatch(m)
	require.NoError(t, err)
	require.EqualValues(t, 1, batch.Revision)
}

func TestSharedRevisionIsViolationInEitherOrder(t *testing.T) {
	for name, writers := range map[string][]*commit.Kind{
		"unfollowed first": {nil, commit.Pods}, "followed first": {commit.Pods, nil}, "both followed": {commit.Nodes, commit.Pods},
	} {
		m := newProvingMerger()
		for _, kind := range writers {
			// The first write is released before the second arrives.
			_, _ = pollBatch(m)
			if kind == nil {
				m.AddUnfollowedEvent("leases", 1)
			} else {
				require.NoError(t, m.AddEvent(t.Context(), commit.Event{Kind: kind, Revision: 1}))
			}
		}
		_, err := pollBatch(m)
		require.ErrorIs(t, err, stream.ErrHistoryLost, name)
		require.Equal(t, err, m.GetViolation(), name)
	}
}

func TestDiscardedRevisionCanBeReused(t *testing.T) {
	m := newProvingMerger()
	m.AddUnfollowedEvent("leases", 2)
	m.DiscardUnfollowedEvents()
	m.AddUnfollowedEvent("leases", 1)
	require.Less(t, m.queues[commit.Pods].clearRevision, int64(2))
	require.NoError(t, m.AddEvent(t.Context(), commit.Event{Kind: commit.Pods, Revision: 2}))
	require.NoError(t, m.GetViolation())
}

func TestOverwrittenRevisionIsHole(t *testing.T) {
	m := newProvingMerger()
	m.AddUnfollowedEvent("leases", int64(len(m.deliveries))+1)
	require.Less(t, m.queues[commit.Pods].clearRevision, int64(1))
}
