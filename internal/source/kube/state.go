package kube

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// errKindsChanged ends the watches after a commit that changes which kinds are followed.
var errKindsChanged = errors.New("a definition changed the followed kinds")

// objectSink is the part of *mapping.Mapper that gets the objects and events of a state.
type objectSink interface {
	LoadObject(kind *commit.Kind, object commit.Object)
	RemoveKind(kind *commit.Kind)
	RestateDependents()
	AreEquivalent(kind *commit.Kind, first, second commit.Object) bool
	MapEvent(event commit.Event) []action.Action
}

// state implements stream.State.
type state struct {
	// Mapper is nil in the state of a recorder. Otherwise it is the sink.
	*mapping.Mapper
	sink       objectSink
	connection *connection
	revision   int64
	// customKinds holds the custom kinds that are established at revision, by name.
	customKinds map[string]*commit.Kind
	// objectHashes maps the name of a kind and a hash of an object's key to a hash of its UID and resourceVersion.
	objectHashes map[string]map[xxh3.Uint128]uint64
	// digest is the sum of the values of objectHashes.
	digest  uint64
	witness stream.Witness
	// sample is nil until takeSamples has read one, at a verifiedRevision. That is the end of the last batch that was applied.
	sample           atomic.Pointer[stream.Witness]
	verifiedRevision atomic.Int64
	// actionRevision is the newest revision that may have given an action.
	actionRevision int64
	// completeAt is the latest time at which the store is proven to have been at most at revision, or zero.
	completeAt time.Time
	// isScopeChanged ends the watches once the version after actionRevision is unused, so that a snapshot can have it.
	isScopeChanged atomic.Bool
	// connectionCount is the result of countConnections up to which the history is verified.
	connectionCount int64
	// watches is nil unless they are running.
	watches *watchSession
	// unappliedEvents holds what the watches had delivered beyond revision when errKindsChanged ended them.
	unappliedEvents []commit.Event
}

func (c *connection) newState(revision int64) *state {
	return &state{
		connection: c, revision: revision, actionRevision: revision, witness: stream.Witness{Revision: revision},
		customKinds: map[string]*commit.Kind{}, objectHashes: map[string]map[xxh3.Uint128]uint64{}, connectionCount: countConnections(c.Store),
	}
}

func (c *connection) loadState(ctx context.Context, revision int64, history stream.History) (*state, error) {
	s := c.newState(revision)
	s.Mapper = mapping.New(c.Options, c.scope, history)
	s.sink = s.Mapper
	if err := s.loadKinds(ctx); err != nil {
		return nil, err
	}
	s.FinishLoading()
	if err := s.verifyLoadedKinds(ctx); err != nil {
		return nil, err
	}
	return s, nil
}

// loadKinds adds the objects of every kind.
func (s *state) loadKinds(ctx context.Context) error {
	// Pods read most other kinds, so they are evaluated only once if they come last.
	for _, kind := range slices.DeleteFunc(s.connection.listKinds(false), func(kind *commit.Kind) bool { return kind == commit.Pods }) {
		if err := s.loadKind(ctx, kind); err != nil {
			return err
		}
	}
	for _, kind := range append(slices.Collect(maps.Values(s.customKinds)), commit.Pods) {
		if err := s.loadKind(ctx, kind); err != nil {
			return err
		}
	}
	return nil
}

// loadKind adds the objects that kind has at s.revision.
func (s *state) loadKind(ctx context.Context, kind *commit.Kind) error {
	visit := func(object commit.Object) {
		s.updateDigest(kind, object, false)
		s.sink.LoadObject(kind, s.applyDefaults(kind, object))
		switch kind {
		case commit.Definitions:
			s.setCustomKind(object.GetName(), s.resolveKind(object))
		case commit.Pods:
			s.watchDuringLoad(ctx)
		}
	}
	return retryUntilServed(ctx, func(ctx context.Context) error { return s.listAhead(ctx, kind, visit) })
}

// retryUntilServed repeats request while it returns commit.ErrNotServed, for at most servingTimeout.
func retryUntilServed(ctx context.Context, request func(context.Context) error) error {
	startedAt := time.Now()
	return wait.PollUntilContextCancel(ctx, servingPollInterval, true, func(ctx context.Context) (bool, error) {
		err := request(ctx)
		switch {
		case !errors.Is(err, commit.ErrNotServed):
			return true, err
		case time.Since(startedAt) > servingTimeout:
			// The definition was deleted after the requested revision.
			return false, fmt.Errorf("%w: %w", stream.ErrHistoryLost, err)
		default:
			return false, nil
		}
	})
}

// listAhead is Store.ListObjects at s.revision. It requests the next page while visit gets the objects of the last.
func (s *state) listAhead(ctx context.Context, kind *commit.Kind, visit func(commit.Object)) (err error) {
	type sizedObject struct {
		object    commit.Object
		byteCount int64
	}
	objects, buffered := make(chan sizedObject, kind.GetPageSize()), semaphore.NewWeighted(commit.MaxPageBytes)
	go func() {
		defer close(objects)
		err = s.connection.Store.ListObjects(ctx, kind, s.revision, func(object commit.Object) {
			byteCount := int64(min(commit.EstimateSize(object), commit.MaxPageBytes))
			// The loop below always drains objects, so this needs no cancellation.
			_ = buffered.Acquire(context.WithoutCancel(ctx), byteCount)
			objects <- sizedObject{object, byteCount}
		})
	}()
	for next := range objects {
		visit(next.object)
		buffered.Release(next.byteCount)
	}
	return err
}

// resolveKind returns the kind that definition makes readable, or nil.
func (s *state) resolveKind(definition commit.Object) *commit.Kind {
	for _, kind := range s.connection.listKinds(true) {
		if kind.String() == definition.GetName() {
			resolved := commit.ParseDefinition(definition).ResolveKind(kind)
			if resolved != nil {
				resolved.Defaults = commit.ParseDefaults(definition)
			}
			return resolved
		}
	}
	return nil
}

// applyDefaults also covers an API server that has not yet seen the newest definition.
func (s *state) applyDefaults(kind *commit.Kind, object commit.Object) commit.Object {
	if _, isStored := s.connection.Store.(commit.StoredObjectSource); isStored || kind.Defaults == nil {
		return kind.Defaults.ApplyDefaults(object)
	}
	return kind.Defaults.SelectForServedObjects().ApplyDefaults(object)
}

func (s *state) setCustomKind(name string, kind *commit.Kind) {
	if kind == nil {
		delete(s.customKinds, name)
	} else {
		s.customKinds[name] = kind
	}
}

func (s *state) FollowCommits(ctx context.Context, receiver stream.Receiver) error {
	for {
		if err := s.followKinds(ctx, receiver); !errors.Is(err, errKindsChanged) && !errors.Is(err, errReconnected) {
			return err
		}
		if s.isRecordingEnded() {
			return errRecordingEnded
		}
	}
}

// listFollowedKinds returns the readable kinds that exist at s.revision.
func (s *state) listFollowedKinds() []*commit.Kind {
	return slices.AppendSeq(s.connection.listKinds(false), maps.Values(s.customKinds))
}

func (s *state) applyBatch(ctx context.Context, batch merge.Batch, receiver stream.Receiver) (err error) {
	if batch.FollowsInterruption {
		// No probe fails if the store is restored while the agent is paused.
		if err := s.verifyWitness(ctx); err != nil {
			return err
		}
	}
	newestDefaults := map[*commit.Kind]*commit.Defaults{}
	for index, event := range batch.Events {
		if batch.Digests, err = s.verifyDigests(batch.Digests, event.Revision); err != nil {
			return err
		}
		if err := s.verifyListedEvent(ctx, event, newestDefaults); err != nil {
			return err
		}
		s.revision = event.Revision
		s.updateDigest(event.Kind, event.Object, event.Type == watch.Deleted)
		if isWitness(event) {
			s.witness = newWitness(event)
		}
		areKindsChanged, err := s.applyDefinition(ctx, event)
		if err != nil {
			return err
		}
		event.Object = s.applyDefaults(event.Kind, event.Object)
		parts := s.sink.MapEvent(event)
		s.markReplayed(parts, event.ReceivedAt)
		if len(parts) > 0 {
			s.actionRevision = event.Revision
		}
		if err := receiver.AddCommit(event.Revision, parts); err != nil {
			return err
		}
		// The order of the later events is not proven for the new set of kinds.
		if areKindsChanged {
			s.unappliedEvents = batch.Events[index+1:]
			return errKindsChanged
		}
	}
	if _, err := s.verifyDigests(batch.Digests, batch.Revision+1); err != nil {
		return err
	}
	s.revision = batch.Revision
	s.verifiedRevision.Store(batch.Revision)
	if batch.CompleteAt.After(s.completeAt) {
		s.completeAt = batch.CompleteAt
	}
	err = receiver.AddProgress(batch.Revision, batch.CompleteAt)
	if err == nil && s.isRecordingEnded() {
		return errRecordingEnded
	}
	if err == nil && s.isScopeChanged.Load() && s.revision > s.actionRevision {
		return errScopeChanged
	}
	return err
}

// applyDefinition replaces the objects of the kind that event defines, if it starts or ends that kind or changes the
// version in which it is read, or its defaults. The differences become part of the event's action.
func (s *state) applyDefinition(ctx context.Context, event commit.Event) (isChanged bool, err error) {
	if event.Kind != commit.Definitions {
		return false, nil
	}
	var current *commit.Kind
	if event.Type != watch.Deleted {
		current = s.resolveKind(event.Object)
	}
	previous := s.customKinds[event.Object.GetName()]
	hasNewDefaults := previous != nil && current != nil && !reflect.DeepEqual(previous.Defaults, current.Defaults)
	if previous == current || previous != nil && current != nil && previous.Resource == current.Resource && !hasNewDefaults {
		return false, nil
	}
	s.setCustomKind(event.Object.GetName(), current)
	if previous != nil {
		s.sink.RemoveKind(previous)
		if hasNewDefaults {
			// An API server applies its present defaults to earlier revisions too, so the load may have shown what was never sent.
			s.sink.RestateDependents()
		}
		s.digest -= s.computeKindDigest(previous)
		delete(s.objectHashes, previous.StorageName)
	}
	if current == nil {
		return true, nil
	}
	if hasNewDefaults {
		return true, s.loadKindWithNewDefaults(ctx, current)
	}
	return true, s.loadKindAtPastRevision(ctx, current)
}
