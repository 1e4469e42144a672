package kube

import (
	"context"
	"fmt"
	"reflect"

	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// loadKindWithNewDefaults is loadKind for the commit that changes the defaults of kind. An API server fills in those of the
// schema that it has loaded, which can be an earlier or a later one.
func (s *state) loadKindWithNewDefaults(ctx context.Context, kind *commit.Kind) error {
	source, isDefaulting := s.connection.Store.(commit.DefaultingSource)
	if !isDefaulting {
		return s.loadKind(ctx, kind)
	}
	if err := retryUntilServed(ctx, func(ctx context.Context) error { return source.VerifySchema(ctx, kind, s.revision) }); err != nil {
		return err
	}
	return s.loadKindAtPastRevision(ctx, kind)
}

// loadKindAtPastRevision is loadKind for a kind whose defaults can have changed after s.revision.
func (s *state) loadKindAtPastRevision(ctx context.Context, kind *commit.Kind) error {
	if err := s.loadKind(ctx, kind); err != nil {
		return err
	}
	return s.verifyLoadedKind(ctx, kind)
}

func (s *state) verifyLoadedKinds(ctx context.Context) error {
	for _, kind := range s.customKinds {
		if err := s.verifyLoadedKind(ctx, kind); err != nil {
			return err
		}
	}
	return nil
}

// verifyLoadedKind returns stream.ErrHistoryLost if an object of kind can have been loaded with a default from after s.revision.
func (s *state) verifyLoadedKind(ctx context.Context, kind *commit.Kind) error {
	newest, isChanged, err := s.readNewestDefaults(ctx, kind)
	if !isChanged {
		return err
	}
	var isAffected bool
	err = s.listAhead(ctx, kind, func(served commit.Object) { isAffected = isAffected || s.isAffectedByDefaults(kind, served, newest) })
	if err == nil && isAffected {
		return newChangedDefaultsError(kind, s.revision)
	}
	return err
}

// verifyListedEvent returns stream.ErrHistoryLost if event can have a default from after its revision. newestDefaults caches the
// changed defaults of each kind, or nil for unchanged ones, and must have been empty when event was read.
func (s *state) verifyListedEvent(ctx context.Context, event commit.Event, newestDefaults map[*commit.Kind]*commit.Defaults) error {
	if !event.IsListed || event.Type == watch.Deleted {
		return nil
	}
	if _, found := newestDefaults[event.Kind]; !found {
		newest, isChanged, err := s.readNewestDefaults(ctx, event.Kind)
		if err != nil {
			return err
		}
		if newestDefaults[event.Kind] = nil; isChanged {
			newestDefaults[event.Kind] = &newest
		}
	}
	if newest := newestDefaults[event.Kind]; newest != nil && s.isAffectedByDefaults(event.Kind, event.Object, *newest) {
		return newChangedDefaultsError(event.Kind, event.Revision)
	}
	return nil
}

// readNewestDefaults sets isChanged if the store fills in other defaults than those of kind.
func (s *state) readNewestDefaults(ctx context.Context, kind *commit.Kind) (newest commit.Defaults, isChanged bool, err error) {
	source, isDefaulting := s.connection.Store.(commit.DefaultingSource)
	if !isDefaulting || !kind.IsCustom {
		return nil, false, nil
	}
	newest, err = source.ReadDefaults(ctx, kind)
	return newest, err == nil && !reflect.DeepEqual(newest, kind.Defaults), err
}

// isAffectedByDefaults reports whether the mapping of served depends on a value that the API server may have taken from newest.
// A served object does not show whether such a value is stored.
func (s *state) isAffectedByDefaults(kind *commit.Kind, served commit.Object, newest commit.Defaults) bool {
	return !s.sink.AreEquivalent(kind, s.applyDefaults(kind, served), kind.Defaults.ApplyDefaults(newest.RemoveDefaults(served)))
}

func newChangedDefaultsError(kind *commit.Kind, revision int64) error {
	return fmt.Errorf("%w: the API server no longer serves %s with the defaults of revision %d", stream.ErrHistoryLost, kind, revision)
}
