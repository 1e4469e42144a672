package kube

import (
	"context"
	"fmt"
	"reflect"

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
	if err := s.loadKind(ctx, kind); err != nil {
		return err
	}
	newest, err := source.ReadDefaults(ctx, kind)
	if err != nil || reflect.DeepEqual(newest, kind.Defaults) {
		return err
	}
	return s.verifyUnaffectedByDefaults(ctx, kind, newest)
}

// verifyUnaffectedByDefaults returns stream.ErrHistoryLost if the mapping of an object of kind depends on a value that the API
// server may have taken from newest. A served object does not show whether such a value is stored.
func (s *state) verifyUnaffectedByDefaults(ctx context.Context, kind *commit.Kind, newest commit.Defaults) error {
	var isAffected bool
	err := s.listAhead(ctx, kind, func(served commit.Object) {
		isAffected = isAffected || !s.sink.AreEquivalent(kind, s.applyDefaults(kind, served), kind.Defaults.ApplyDefaults(newest.RemoveDefaults(served)))
	})
	if err == nil && isAffected {
		return fmt.Errorf("%w: the API server no longer serves %s with the defaults of revision %d", stream.ErrHistoryLost, kind, s.revision)
	}
	return err
}
