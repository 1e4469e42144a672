package apiserver

import (
	"context"
	"errors"
	"strings"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// isConversionFailure reports the API server's error for a webhook that failed. It has no reason or cause of its own.
func isConversionFailure(err error) bool {
	return err != nil && strings.Contains(err.Error(), "conversion webhook for ")
}

// probeConversion returns a reason if a list of kind has failed in its conversion webhook, and still fails. Only the objects
// that are stored in another version need that webhook, so it lists all.
func (s *Source) probeConversion(ctx context.Context, kind *commit.Kind, revision int64) (reason string) {
	failed, found := s.unconvertibleKinds.Load(kind.String())
	if !found {
		return ""
	}
	if err := s.ListObjects(ctx, failed.(*commit.Kind), revision, func(commit.Object) {}); err != nil && !errors.Is(err, commit.ErrNotServed) {
		return commit.FormatConversionFailure(kind)
	}
	s.unconvertibleKinds.Delete(kind.String())
	return ""
}
