package apiserver

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A custom kind fails if its conversion webhook does, or if its definition ends before its events have been delivered. Any kind
// that is not required fails if its pages cannot be read. It is then in Scope.Unreadable, so that the other kinds continue, until it can be listed at the revision that they have reached.

const (
	// recoveryProbeTimeout is how long DiscoverScope waits for the list of one failed kind.
	recoveryProbeTimeout = 500 * time.Millisecond
	// A conversion webhook counts as hung if a request of a backfill, for at most conversionPageSize objects, takes conversionTimeout.
	// The API server would wait for 30 s.
	conversionTimeout  = 3 * time.Second
	conversionPageSize = 250
)

var errConversionTimeout = fmt.Errorf("the conversion webhook has not answered within %s", conversionTimeout)

// kindFailure is the newest failure of one kind.
type kindFailure struct {
	// reason is the value of Scope.Unreadable.
	reason   string
	revision int64
}

// failedKinds is safe for concurrent use.
type failedKinds struct {
	// failures maps Kind.String() to a kindFailure.
	failures sync.Map
	probes   singleflight.Group
	// followedRevision is the lowest watermark of the newest call of WatchCommits.
	followedRevision atomic.Int64
}

// recordFailure returns cause as a commit.ErrKindFailed.
func (f *failedKinds) recordFailure(kind *commit.Kind, revision int64, reason string, cause error) error {
	f.failures.Store(kind.String(), kindFailure{reason, revision})
	return fmt.Errorf("%w: %s: %s", commit.ErrKindFailed, reason, cause.Error())
}

// isConversionFailure reports errConversionTimeout, or the API server's error for a webhook, which has no reason or cause of its own.
func isConversionFailure(err error) bool {
	return err != nil && (errors.Is(err, errConversionTimeout) || strings.Contains(err.Error(), "conversion webhook for "))
}

// limitConversionTime returns a context that ends with errConversionTimeout. An API server that is slow for another cause is awaited.
func (s *Source) limitConversionTime(ctx context.Context, kind *commit.Kind) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(conversionTimeout, func() {
		if definition, found, _ := s.readDefinition(ctx, kind); found && commit.ParseDefinition(definition).HasConversionWebhook() {
			cancel(errConversionTimeout)
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// classifyUnservedKind returns cause, a commit.ErrNotServed at revision, if the API server is about to serve kind. If the definition
// has ended its version instead, nothing can list that revision any more, and the kind has failed.
func (s *Source) classifyUnservedKind(ctx context.Context, kind *commit.Kind, revision int64, cause error) error {
	switch definition, found, err := s.readDefinition(ctx, kind); {
	case err != nil:
		return err
	case found && commit.ParseDefinition(definition).Serves(kind.Resource.Version):
		return cause
	default:
		return s.failedKinds.recordFailure(kind, revision, commit.FormatEndedKind(kind), cause)
	}
}

// probeFailedKind returns a reason if kind has failed, and has not recovered.
func (s *Source) probeFailedKind(ctx context.Context, kind *commit.Kind, currentRevision int64) (reason string) {
	failure, found := s.failedKinds.failures.Load(kind.String())
	if !found {
		return ""
	}
	// The agent loads the kind at its cursor, where it can fail although it is readable now. A restored store can be behind both.
	revision := min(currentRevision, max(failure.(kindFailure).revision, s.failedKinds.followedRevision.Load()))
	// A hung webhook takes longer than discoveryTimeout, and a large list can too. A later call uses the result of either.
	done := s.failedKinds.probes.DoChan(kind.String(), func() (any, error) {
		// After a compaction the agent continues at a later revision, where a failure is recorded again.
		if err := s.listDefinedKind(context.WithoutCancel(ctx), kind, revision); err == nil || isExpired(err) {
			s.failedKinds.failures.CompareAndDelete(kind.String(), failure)
		}
		return nil, nil
	})
	select {
	case <-done:
	case <-time.After(recoveryProbeTimeout):
	}
	if failure, found = s.failedKinds.failures.Load(kind.String()); found {
		return failure.(kindFailure).reason
	}
	return ""
}

// listDefinedKind makes the list of kind that a load at revision would, if any. Only the objects that are stored in another
// version need a conversion webhook, so it lists all.
func (s *Source) listDefinedKind(ctx context.Context, kind *commit.Kind, revision int64) error {
	if !kind.IsCustom {
		return s.ListObjects(ctx, kind, revision, func(commit.Object) {})
	}
	definition, err := s.ReadObject(ctx, commit.Definitions, "", kind.String(), revision)
	if definition == nil {
		return err
	}
	if kind = commit.ParseDefinition(definition).ResolveKind(kind); kind == nil {
		return nil
	}
	return s.ListObjects(ctx, kind, revision, func(commit.Object) {})
}
