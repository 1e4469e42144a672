package kube_test

import (
	"context"
	"errors"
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

// defaultingStore is a commit.DefaultingSource that loads the newest defaults after the first call of VerifySchema.
type defaultingStore struct {
	*kubetest.Store
	loaded, newest commit.Defaults
	isCurrent      bool
}

func (s *defaultingStore) ListObjects(ctx context.Context, kind *commit.Kind, revision int64, visit func(commit.Object)) error {
	return s.Store.ListObjects(ctx, kind, revision, func(object commit.Object) { visit(s.loaded.ApplyDefaults(object)) })
}

func (s *defaultingStore) VerifySchema(context.Context, *commit.Kind, int64) error {
	if s.isCurrent {
		return nil
	}
	s.loaded, s.isCurrent = s.newest, true
	return commit.ErrNotServed
}

func (s *defaultingStore) ReadDefaults(context.Context, *commit.Kind) (commit.Defaults, error) {
	return s.newest, nil
}

// newDefaultingStore returns a store with one queue that states no capability.
func newDefaultingStore(t *testing.T) *defaultingStore {
	store := &defaultingStore{Store: kubetest.NewStore()}
	store.CommitChange(watch.Modified, kubetest.ParseObject(t, `{apiVersion: scheduling.volcano.sh/v1beta1, kind: Queue, metadata: {name: default}, spec: {}}`))
	return store
}

func (s *defaultingStore) commitDefinition(t *testing.T, unreadDefault int, capability string) (revision int64) {
	definition := kubetest.ParseObject(t, fmt.Sprintf(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: queues.scheduling.volcano.sh},
			spec: {versions: [{name: v1beta1, served: true, storage: true, schema: {openAPIV3Schema: {properties: {spec: {properties: {
			unread: {default: %d}, capability: {default: {}, properties: {cpu: {%s}}}}}}}}}]}, status: {conditions: [{type: Established, status: "True"}]}}`, unreadDefault, capability))
	s.newest = commit.ParseDefaults(definition)
	return s.CommitChange(watch.Modified, definition).Revision
}

// loadState returns the state at revision, from a server that has loaded the newest defaults.
func (s *defaultingStore) loadState(t *testing.T, revision int64) stream.State {
	s.loaded = s.newest
	connection, err := kube.Source{Store: s, Options: adapters.NewDefaultOptions()}.Connect(t.Context())
	require.NoError(t, err)
	state, err := connection.LoadState(t.Context(), revision, stream.History{})
	require.NoError(t, err)
	return state
}

var errCommitReceived = errors.New("received the first commit")

// firstCommitReceiver stores the parts of one commit, and then returns errCommitReceived.
type firstCommitReceiver struct{ parts []action.Action }

func (r *firstCommitReceiver) AddCommit(_ int64, parts []action.Action) error {
	r.parts = parts
	return errCommitReceived
}

func (*firstCommitReceiver) AddProgress(int64, time.Time) error { return nil }

// followChangeOfDefaults commits a definition of queues with each of capabilities as its default, and returns the CPU limit
// that the second commit gives a queue that stores none.
func followChangeOfDefaults(t *testing.T, capabilities ...string) (limit int64, err error) {
	store := newDefaultingStore(t)
	state := store.loadState(t, store.commitDefinition(t, 0, capabilities[0]))
	for index := 1; index < len(capabilities); index++ {
		store.commitDefinition(t, index, capabilities[index])
	}
	var receiver firstCommitReceiver
	if err := state.FollowCommits(t.Context(), &receiver); !errors.Is(err, errCommitReceived) {
		return 0, err
	}
	require.Len(t, receiver.parts, 1)
	limit, _ = receiver.parts[0].Body.(*action.PutCounter).Limits.Get("cpu")
	return limit, nil
}

func TestChangedDefaultIsReadOnceTheServerHasLoadedIt(t *testing.T) {
	limit, err := followChangeOfDefaults(t, "default: 1", "default: 2")
	require.NoError(t, err)
	require.EqualValues(t, 2000, limit)
}

func TestLaterDefaultIsNotAppliedAtAnEarlierCommit(t *testing.T) {
	_, err := followChangeOfDefaults(t, "default: 1", "default: 2", "default: 3")
	require.ErrorIs(t, err, stream.ErrHistoryLost)
}

func TestLaterDefaultsThatChangeNoLimitLoseNoHistory(t *testing.T) {
	for _, later := range []string{"default: 2", ""} {
		limit, err := followChangeOfDefaults(t, "default: 1", "default: 2", later)
		require.NoError(t, err, later)
		require.EqualValues(t, 2000, limit, later)
	}
}

// A served queue does not show whether its limit of 2 is stored, or is the later default.
func TestEarlierRevisionIsNotLoadedWithALaterDefault(t *testing.T) {
	for capability, expected := range map[string]error{"default: 2": stream.ErrHistoryLost, "default: 1": nil} {
		store := newDefaultingStore(t)
		revision := store.commitDefinition(t, 0, "default: 1")
		store.commitDefinition(t, 1, capability)
		store.loaded = store.newest
		source := kube.Source{Store: store, Options: adapters.NewDefaultOptions()}
		connection, err := source.Connect(t.Context())
		require.NoError(t, err)
		_, err = connection.LoadState(t.Context(), revision, stream.History{})
		require.ErrorIs(t, err, expected, capability)
	}
}

// listingReceiver passes each event on as a backfill derives it, with the newest defaults.
type listingReceiver struct {
	commit.Receiver
	defaults commit.Defaults
}

func (r listingReceiver) AddEvent(ctx context.Context, event commit.Event) error {
	if event.Kind.IsCustom {
		event.Object, event.IsListed = r.defaults.ApplyDefaults(event.Object), true
	}
	return r.Receiver.AddEvent(ctx, event)
}

func (s *defaultingStore) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	return s.Store.WatchCommits(ctx, kinds, listingReceiver{receiver, s.newest})
}

func TestBackfilledWriteIsNotJudgedWithALaterDefault(t *testing.T) {
	for capability, expected := range map[string]error{"default: 2": stream.ErrHistoryLost, "": errCommitReceived} {
		store := newDefaultingStore(t)
		state := store.loadState(t, store.commitDefinition(t, 0, ""))
		store.CommitChange(watch.Modified, kubetest.ParseObject(t, `{apiVersion: scheduling.volcano.sh/v1beta1, kind: Queue, metadata: {name: second}, spec: {}}`))
		store.commitDefinition(t, 1, capability)
		require.ErrorIs(t, state.FollowCommits(t.Context(), &firstCommitReceiver{}), expected, capability)
	}
}
