package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"k8s.io/apimachinery/pkg/util/version"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// DiscoverScope implements commit.Source.
func (s *Source) DiscoverScope(ctx context.Context, kinds []*commit.Kind) (commit.Scope, error) {
	scope, err := s.options.APIServer.DiscoverScope(ctx, kinds)
	if err != nil {
		return commit.Scope{}, err
	}
	if err := s.verifyEndpointVersions(ctx); err != nil {
		return commit.Scope{}, err
	}
	kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind *commit.Kind) bool { return !scope.HasKind(kind) })
	if err := s.markDeniedKinds(ctx, kinds, scope.Unreadable); err != nil {
		return commit.Scope{}, err
	}
	return scope, s.verifySameStore(ctx, scope.Identity)
}

// markDeniedKinds adds to unreadable the kinds whose keys the etcd user may not read, as after an upgrade that follows more kinds.
func (s *Source) markDeniedKinds(ctx context.Context, kinds []*commit.Kind, unreadable map[string]string) error {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	for _, kind := range kinds {
		// The prefix as a single key costs nothing, whereas etcd counts every key of a range.
		_, err := s.members.readKeys(ctx, s.getKeyPrefix(kind), clientv3.WithSerializable())
		reason := fmt.Sprintf("the etcd user may not read the keys under %s", s.getKeyPrefix(kind))
		switch {
		case err == nil:
		case !errors.Is(err, rpctypes.ErrPermissionDenied):
			return fmt.Errorf("read %s from etcd at %v: %w", s.getKeyPrefix(kind), s.options.Endpoints, err)
		case kind.IsRequired():
			return fmt.Errorf("%s: namespaces, nodes and pods are required", reason)
		default:
			unreadable[kind.String()] = cmp.Or(unreadable[kind.String()], reason)
		}
	}
	return nil
}

// verifyEndpointVersions checks every endpoint that answers within memberTimeout of the first, and fails if none answers.
func (s *Source) verifyEndpointVersions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	results := make([]error, len(s.options.Endpoints))
	var group sync.WaitGroup
	for index, m := range s.members.members {
		group.Go(func() {
			status, err := m.client.Status(ctx, m.endpoint)
			if err == nil {
				time.AfterFunc(memberTimeout, cancel)
				err = verifyVersion(status.Version)
			} else if errors.Is(err, context.DeadlineExceeded) {
				// The etcd client reports a refused connection and a failed TLS handshake only as a timeout.
				err = fmt.Errorf("no connection; check the address, the CA file and the client certificate: %w", err)
			}
			if err != nil {
				results[index] = fmt.Errorf("etcd at %s: %w", m.endpoint, err)
			}
		})
	}
	group.Wait()
	err := errors.Join(results...)
	if slices.Contains(results, nil) && !errors.Is(err, stream.ErrUnsupported) {
		return nil
	}
	return err
}

// verifyVersion refuses a server that can send a progress notification before the events that it covers (before 3.4.31 and
// 3.5.13), or omit a deletion at the revision of a compaction (before 3.4.36 and 3.5.18).
func verifyVersion(serverVersion string) error {
	parsed, err := version.ParseSemantic(serverVersion)
	if err != nil {
		return fmt.Errorf("%w: %w", stream.ErrUnsupported, err)
	}
	minimum := version.MustParseSemantic("3.5.18")
	if parsed.Minor() < 5 {
		minimum = version.MustParseSemantic("3.4.36")
	}
	if parsed.LessThan(minimum) {
		return fmt.Errorf("%w: the watches of etcd %s can omit events without an error; version %s or later is required",
			stream.ErrUnsupported, serverVersion, minimum)
	}
	return nil
}

// verifySameStore checks that the endpoints and the prefix are those of the API server: the revision of etcd must
// be between two revisions that the API server reports before and after it, and its kube-system must have the UID identity.
func (s *Source) verifySameStore(ctx context.Context, identity string) error {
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
			stream.ErrUnsupported, s.options.Endpoints, revision, after)
	}
	if len(response.Kvs) == 0 {
		return fmt.Errorf("%w: etcd has no namespace kube-system under the prefix %q; use the API server's --etcd-prefix",
			stream.ErrUnsupported, s.options.Prefix)
	}
	namespace, err := decodeObject(commit.Namespaces, response.Kvs[0])
	if err == nil && string(namespace.GetUID()) != identity {
		return fmt.Errorf("%w: the prefix %q belongs to another cluster: its kube-system has the UID %s, and the API server's has %s; "+
			"use the API server's --etcd-prefix", stream.ErrUnsupported, s.options.Prefix, namespace.GetUID(), identity)
	}
	return err
}
