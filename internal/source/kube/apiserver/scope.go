package apiserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/util/version"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	discoveryTimeout = 30 * time.Second
	// undefinedVersion is a version that no custom kind has. The API server authorizes a request before it routes it,
	// so a request for this version shows the permission, whether or not the kind is defined.
	undefinedVersion      = "v0"
	cacheStartConcurrency = 16
)

// DiscoverScope implements commit.Source.
func (s *Source) DiscoverScope(ctx context.Context, kinds []*commit.Kind) (commit.Scope, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	if err := s.verifyCacheRebuilt(ctx, kinds); err != nil {
		return commit.Scope{}, err
	}
	if !s.hasDiscoveredScope.Load() {
		s.startCustomCaches(ctx, kinds)
	}
	scope := commit.Scope{Unreadable: map[string]string{}}
	var err error
	if scope.ServerMinorVersion, err = s.readMinorVersion(ctx); err != nil {
		return commit.Scope{}, err
	}
	kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind *commit.Kind) bool { return !scope.HasKind(kind) })
	if err := s.probeKinds(ctx, kinds, scope.Unreadable); err != nil {
		return commit.Scope{}, err
	}
	if scope.Identity, err = s.readIdentity(ctx); err != nil {
		return commit.Scope{}, err
	}
	if s.isCountCheckDue() {
		// The next comparison repeats one that fails for another cause.
		readable := slices.DeleteFunc(kinds, func(kind *commit.Kind) bool { return !scope.IsReadable(kind) })
		if mismatch, isStale := errors.AsType[*countMismatchError](s.compareCounts(ctx, readable)); isStale {
			return commit.Scope{}, s.recordStaleCache(ctx, mismatch.kind, mismatch.revision)
		}
	}
	s.hasDiscoveredScope.Store(true)
	return scope, nil
}

// probeKinds adds the reasons of the unreadable kinds to reasons. It probes all kinds at once between two readings of pods, so the
// number of consecutive round trips does not depend on the number of kinds.
func (s *Source) probeKinds(ctx context.Context, kinds []*commit.Kind, reasons map[string]string) error {
	var first, last sequenceCheck
	if _, err := s.probeKind(ctx, commit.Pods, &first); err != nil {
		return err
	}
	type probeResult struct {
		sequence sequenceCheck
		reason   string
		err      error
	}
	results := slices.Repeat([]probeResult{{sequence: first}}, len(kinds))
	var group sync.WaitGroup
	for index, kind := range kinds {
		result := &results[index]
		group.Go(func() { result.reason, result.err = s.probeKind(ctx, kind, &result.sequence) })
	}
	group.Wait()
	for index, result := range results {
		if result.err != nil {
			return result.err
		}
		if result.reason != "" {
			reasons[kinds[index].String()] = result.reason
		}
		if result.sequence.revision >= last.revision {
			last = result.sequence
		}
	}
	// This closes the cycle that sequenceCheck needs.
	revision, err := s.readKindRevision(ctx, commit.Pods)
	if err != nil {
		return err
	}
	return last.addReading(commit.Pods, revision)
}

// probeKind adds the revision of a built-in kind to sequence. It returns a reason if kind cannot be listed and watched, or an
// error if kind is also required.
func (s *Source) probeKind(ctx context.Context, kind *commit.Kind, sequence *sequenceCheck) (reason string, err error) {
	if reason, err = s.findUnreadableReason(ctx, kind, sequence); reason != "" && kind.IsRequired() {
		return "", fmt.Errorf("%s: list and watch of namespaces, nodes and pods are required", reason)
	}
	return reason, err
}

// startCustomCaches requests each custom kind that is defined. Its watch cache begins at its first request, so after a restart of
// the API server every revision until then needs a backfill. Later requests report the failures.
func (s *Source) startCustomCaches(ctx context.Context, kinds []*commit.Kind) {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(cacheStartConcurrency)
	for _, kind := range kinds {
		if !kind.IsCustom {
			continue
		}
		group.Go(func() error {
			definition, found, _ := s.readDefinition(ctx, kind)
			if !found {
				return nil
			}
			if resolved := commit.ParseDefinition(definition).ResolveKind(kind); resolved != nil {
				ctx, cancel := context.WithTimeout(ctx, customProbeTimeout)
				defer cancel()
				_, _ = s.readKindRevision(ctx, resolved)
			}
			return nil
		})
	}
	_ = group.Wait()
}

func (s *Source) readMinorVersion(ctx context.Context) (int, error) {
	var info struct {
		GitVersion string `json:"gitVersion"`
	}
	if err := s.readJSON(ctx, "/version", &info); err != nil {
		return 0, err
	}
	parsed, err := version.ParseGeneric(info.GitVersion)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", stream.ErrUnsupported, err)
	}
	return int(parsed.Minor()), nil
}

func (s *Source) findUnreadableReason(ctx context.Context, kind *commit.Kind, sequence *sequenceCheck) (reason string, err error) {
	if kind.IsCustom {
		undefined := *kind
		undefined.Resource.Version = undefinedVersion
		kind = &undefined
	}
	revision, err := s.readVerifiedRevision(ctx, kind)
	switch {
	case apierrors.IsForbidden(err):
		return fmt.Sprintf("the credentials do not permit listing %s", kind), nil
	case apierrors.IsNotFound(err) && kind.IsCustom:
	case apierrors.IsNotFound(err):
		return commit.FormatUnservedKind(kind), nil
	case err != nil:
		return "", err
	default:
		if err := sequence.addReading(kind, revision); err != nil {
			return "", err
		}
	}
	// Any other failure of this watch is left to those that follow the commits.
	watcher, err := s.openWatch(ctx, kind, revision)
	if apierrors.IsForbidden(err) {
		return fmt.Sprintf("the credentials do not permit watching %s", kind), nil
	}
	if err == nil {
		watcher.Stop()
	}
	return s.probeFailedKind(ctx, kind, sequence.revision), nil
}

func (s *Source) readIdentity(ctx context.Context) (string, error) {
	options := metav1.ListOptions{FieldSelector: fields.OneTermEqualSelector("metadata.name", metav1.NamespaceSystem).String()}
	list, err := s.metadataClient.Resource(commit.Namespaces.Resource).List(ctx, options)
	if err != nil {
		return "", fmt.Errorf("read the namespace %s: %w", metav1.NamespaceSystem, err)
	}
	if len(list.Items) == 0 {
		return "", fmt.Errorf("the API server has not created the namespace %s yet", metav1.NamespaceSystem)
	}
	return string(list.Items[0].UID), nil
}

// sequenceCheck verifies that kinds share one revision sequence. Consecutive consistent reads of one store never
// decrease. Reads that cycle through two stores with different revisions decrease at least once.
type sequenceCheck struct {
	kind     *commit.Kind
	revision int64
}

func (c *sequenceCheck) addReading(kind *commit.Kind, revision int64) error {
	if revision < c.revision {
		return fmt.Errorf("%w: %s (revision %d) and %s (revision %d) do not share one revision sequence, so their commits "+
			"cannot be ordered; the API server probably stores them in different etcd clusters (--etcd-servers-overrides)",
			stream.ErrUnsupported, c.kind, c.revision, kind, revision)
	}
	c.kind, c.revision = kind, revision
	return nil
}
