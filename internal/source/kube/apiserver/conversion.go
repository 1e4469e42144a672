package apiserver

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	// conversionProbeTimeout is how long DiscoverScope waits for the list of one kind.
	conversionProbeTimeout = 2 * time.Second
	// refusalsPerDiagnosis avoids a list while a watch cache fills as usual.
	refusalsPerDiagnosis = 5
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
	// A hung webhook takes longer than discoveryTimeout, and a large list can too. A later call uses the result of either.
	done := s.conversionProbes.DoChan(kind.String(), func() (any, error) {
		err := s.ListObjects(context.WithoutCancel(ctx), failed.(*commit.Kind), revision, func(commit.Object) {})
		if err == nil || errors.Is(err, commit.ErrNotServed) {
			s.unconvertibleKinds.Delete(kind.String())
		}
		return nil, err
	})
	select {
	case <-done:
	case <-time.After(conversionProbeTimeout):
	}
	if _, found := s.unconvertibleKinds.Load(kind.String()); found {
		return commit.FormatConversionFailure(kind)
	}
	return ""
}

// diagnoseRefusal follows a watch that the API server refused with status 429. A conversion webhook can keep the watch cache
// from filling, which only a list shows. ListObjects records that for DiscoverScope.
func (s *Source) diagnoseRefusal(ctx context.Context, kind *commit.Kind, revision int64, shared *kindWatch) {
	if shared.refusedCount.Add(1) == refusalsPerDiagnosis {
		_ = s.ListObjects(ctx, kind, revision, func(commit.Object) {})
		shared.refusedCount.Store(0)
	}
}
