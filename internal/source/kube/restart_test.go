package kube_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// unservedStore delivers the events of custom kinds only to its first watch, as if their definitions were deleted afterwards.
type unservedStore struct {
	*kubetest.Store
	events []commit.Event
	// firstProgress is the revision that the first watch proves.
	firstProgress int64
	isRestarted   bool
}

func (s *unservedStore) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	for _, kind := range kinds {
		for _, event := range s.events {
			if event.Kind.String() != kind.String() || kind.IsCustom && s.isRestarted {
				continue
			}
			event.Kind = kind
			if err := receiver.AddEvent(ctx, event); err != nil {
				return err
			}
		}
	}
	progress := s.firstProgress
	if s.isRestarted {
		progress = s.events[len(s.events)-1].Revision
	}
	for _, kind := range kinds {
		receiver.AddProgress(kind, progress)
	}
	s.isRestarted = true
	<-ctx.Done()
	return ctx.Err()
}

// revisionReceiver stores the revisions of commits, and returns errCommitReceived at the first progress.
type revisionReceiver struct{ revisions []int64 }

func (r *revisionReceiver) AddCommit(revision int64, _ []action.Action) error {
	r.revisions = append(r.revisions, revision)
	return nil
}

func (*revisionReceiver) AddProgress(int64, time.Time) error { return errCommitReceived }

func newVolcanoDefinition(t *testing.T, plural string) commit.Object {
	return kubetest.ParseObject(t, fmt.Sprintf(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: %s.scheduling.volcano.sh},
			spec: {versions: [{name: v1beta1, served: true, storage: true}]}, status: {conditions: [{type: Established, status: "True"}]}}`, plural))
}

func TestDeliveredEventOutlastsTheDeletionOfAnotherDefinition(t *testing.T) {
	for name, progressIndex := range map[string]int{"queued": 0, "released": 1} {
		t.Run(name, func(t *testing.T) {
			store := &unservedStore{Store: kubetest.NewStore()}
			store.CommitChange(watch.Modified, newVolcanoDefinition(t, "queues"))
			revision := store.CommitChange(watch.Modified, newVolcanoDefinition(t, "podgroups")).Revision
			store.events = []commit.Event{
				store.CommitChange(watch.Deleted, newVolcanoDefinition(t, "podgroups")),
				store.CommitChange(watch.Modified, kubetest.ParseObject(t, `{apiVersion: scheduling.volcano.sh/v1beta1, kind: Queue, metadata: {name: default}}`)),
			}
			store.firstProgress = store.events[progressIndex].Revision
			connection, err := kube.Source{Store: store, Options: adapters.NewDefaultOptions()}.Connect(t.Context())
			require.NoError(t, err)
			state, err := connection.LoadState(t.Context(), revision, stream.History{})
			require.NoError(t, err)
			var receiver revisionReceiver
			require.ErrorIs(t, state.FollowCommits(t.Context(), &receiver), errCommitReceived)
			require.Equal(t, []int64{store.events[0].Revision, store.events[1].Revision}, receiver.revisions)
		})
	}
}
