package kube_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// digestStore delivers two events of nodes, and between them the digest of one object.
type digestStore struct {
	*kubetest.Store
	events []commit.Event
	stored commit.Object
}

func (s *digestStore) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	for _, event := range s.events {
		if err := receiver.AddEvent(ctx, event); err != nil {
			return err
		}
		receiver.AddDigest(commit.Digest{Kind: commit.Nodes, Revision: s.events[0].Revision, Sum: commit.HashVersion(s.stored.GetUID(), s.stored.GetResourceVersion())})
	}
	for _, kind := range kinds {
		receiver.AddProgress(kind, s.events[1].Revision)
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestEventsOfAnotherHistoryAreNotApplied(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		store := &digestStore{Store: kubetest.NewStore()}
		for _, name := range []string{"first", "second"} {
			store.events = append(store.events, store.CommitChange(watch.Modified, kubetest.NewNode(name, "8")))
		}
		store.stored = store.events[0].Object.DeepCopyObject().(commit.Object)
		expectedRevisions, expectedError := []int64{2, 4}, errCommitReceived.Error()
		if isRestored {
			store.stored.SetUID("other")
			expectedRevisions, expectedError = []int64{2}, "the store has other objects than its watches delivered: nodes at revision 2"
		}
		connection, err := kube.Source{Store: store, Options: adapters.NewDefaultOptions()}.Connect(t.Context())
		require.NoError(t, err)
		state, err := connection.LoadState(t.Context(), 1, stream.History{})
		require.NoError(t, err)
		var receiver revisionReceiver
		require.EqualError(t, state.FollowCommits(t.Context(), &receiver), expectedError)
		require.Equal(t, expectedRevisions, receiver.revisions)
	}
}
