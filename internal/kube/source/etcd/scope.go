package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"k8s.io/apimachinery/pkg/util/version"

	"github.com/to-harbor/plimsoll/internal/kube/commit"
)

// DiscoverScope implements commit.Source.
func (s *Source) DiscoverScope(ctx context.Context) (commit.Scope, error) {
	scope, err := s.options.APIServer.DiscoverScope(ctx)
	if err != nil {
		return commit.Scope{}, err
	}
	if err := s.verifyEndpointVersions(ctx); err != nil {
		return commit.Scope{}, err
	}
	return scope, s.verifySameStore(ctx)
}

// verifyEndpointVersions checks every reachable endpoint, and fails if none is reachable.
func (s *Source) verifyEndpointVersions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	results := make([]error, len(s.options.Endpoints))
	var group sync.WaitGroup
	for index, endpoint := range s.options.Endpoints {
		group.Go(func() {
			status, err := s.client.Status(ctx, endpoint)
			if err == nil {
				err = verifyVersion(status.Version)
			} else if errors.Is(err, context.DeadlineExceeded) {
				// The etcd client reports a refused connection and a failed TLS handshake only as a timeout.
				err = fmt.Errorf("no connection; check the address, the CA file and the client certificate: %w", err)
			}
			if err != nil {
				results[index] = fmt.Errorf("etcd at %s: %w", endpoint, err)
			}
		})
	}
	group.Wait()
	err := errors.Join(results...)
	if slices.Contains(results, nil) && !errors.Is(err, commit.ErrUnsupported) {
		return nil
	}
	return err
}

// verifyVersion refuses a server that can send a progress notification before the events that it covers.
// The API server applies the same thresholds (k8s.io/apiserver/pkg/storage/feature).
func verifyVersion(serverVersion string) error {
	parsed, err := version.ParseSemantic(serverVersion)
	if err != nil {
		return fmt.Errorf("%w: %w", commit.ErrUnsupported, err)
	}
	minimum := version.MustParseSemantic("3.5.13")
	if parsed.Minor() < 5 {
		minimum = version.MustParseSemantic("3.4.31")
	}
	if parsed.LessThan(minimum) {
		return fmt.Errorf("%w: the progress notifications of etcd %s can overtake events; version %s or later is required",
			commit.ErrUnsupported, serverVersion, minimum)
	}
	return nil
}

// verifySameStore checks that the endpoints and the prefix are those of the API server: the revision of etcd must
// be between two revisions that the API server reports before and after it.
func (s *Source) verifySameStore(ctx context.Context) error {
	before, err := s.options.APIServer.ReadRevision(ctx)
	if err != nil {
		return err
	}
	response, err := s.readSystemNamespace(ctx)
	if err != nil {
		return err
	}
	after, err := s.options.APIServer.ReadRevision(ctx)
	if err != nil {
		return err
	}
	if revision := response.Header.Revision; revision < before || revision > after {
		return fmt.Errorf("%w: etcd at %v has revision %d and the API server has revision %d, so it is not the store of this API server",
			commit.ErrUnsupported, s.options.Endpoints, revision, after)
	}
	if response.Count == 0 {
		return fmt.Errorf("%w: etcd has no namespace kube-system under the prefix %q; use the API server's --etcd-prefix",
			commit.ErrUnsupported, s.options.Prefix)
	}
	return nil
}
