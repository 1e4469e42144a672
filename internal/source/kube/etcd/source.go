// Package etcd implements commit.Source by reading the API server's etcd directly.
// It never writes, and reads only the key ranges of the followed kinds, and the Leases of kube-system.
package etcd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"path"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	// DefaultPrefix is the default of the API server's --etcd-prefix.
	DefaultPrefix   = "/registry"
	listPageTimeout = time.Minute
)

// Options configures a Source.
type Options struct {
	Endpoints []string
	// TLS is nil for the defaults of the endpoints' scheme.
	TLS *tls.Config
	// Prefix is the API server's --etcd-prefix.
	Prefix string
	// APIServer supplies the scope, which etcd cannot: a kind that is stored elsewhere just has no keys.
	APIServer commit.Source
}

// Source implements commit.Source.
type Source struct {
	options Options
	members *memberSet
}

// New returns a Source. It does not wait for a connection.
func New(options Options) (*Source, error) {
	members, err := newMemberSet(options, getSystemNamespaceKey(options.Prefix))
	if err != nil {
		return nil, err
	}
	return &Source{options: options, members: members}, nil
}

func getSystemNamespaceKey(storePrefix string) string {
	return FormatKeyPrefix(storePrefix, commit.Namespaces) + "kube-system"
}

// MarkStoredObjects implements commit.StoredObjectSource.
func (*Source) MarkStoredObjects() {}

// CountConnections increases before another connection answers a request. The etcd client resumes its watches on that without an error.
func (s *Source) CountConnections() int64 { return s.members.connectionCount.Load() }

// Close closes the connections.
func (s *Source) Close() error { return s.members.close() }

// ReadRevision implements commit.Source.
func (s *Source) ReadRevision(ctx context.Context) (int64, error) {
	response, err := s.readSystemNamespace(ctx)
	if err != nil {
		return 0, err
	}
	return response.Header.Revision, nil
}

func (s *Source) readSystemNamespace(ctx context.Context) (*clientv3.GetResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	response, err := s.members.readKeys(ctx, getSystemNamespaceKey(s.options.Prefix))
	if err != nil {
		return nil, fmt.Errorf("read the revision of etcd at %v: %w", s.options.Endpoints, err)
	}
	return response, nil
}

// ListObjects implements commit.Source.
func (s *Source) ListObjects(ctx context.Context, kind *commit.Kind, revision int64, visit func(commit.Object)) error {
	return s.listPrefix(ctx, kind, s.getKeyPrefix(kind), revision, visit)
}

// ReadLeaseDigest implements commit.LeaseSource.
func (s *Source) ReadLeaseDigest(ctx context.Context, revision int64) (digest uint64, err error) {
	err = s.listPrefix(ctx, commit.Leases, FormatLeasePrefix(s.options.Prefix), revision, func(lease commit.Object) { digest += commit.HashLease(lease) })
	// Leases that are encrypted at rest are unsupported.
	if errors.Is(err, rpctypes.ErrPermissionDenied) || errors.Is(err, stream.ErrHistoryLost) || errors.Is(err, stream.ErrUnsupported) {
		return 0, nil
	}
	return digest, err
}

// FormatLeasePrefix returns the prefix of the keys that ReadLeaseDigest reads.
func FormatLeasePrefix(storePrefix string) string {
	return FormatKeyPrefix(storePrefix, commit.Leases) + "kube-system/"
}

func (s *Source) listPrefix(ctx context.Context, kind *commit.Kind, startKey string, revision int64, visit func(commit.Object)) error {
	endKey := clientv3.GetPrefixRangeEnd(startKey)
	for sizer := commit.NewPageSizer(kind.GetPageSize()); ; {
		pageContext, cancel := context.WithTimeout(ctx, listPageTimeout)
		page, err := s.members.readKeys(pageContext, startKey, clientv3.WithRange(endKey), clientv3.WithRev(revision), clientv3.WithLimit(sizer.Limit))
		cancel()
		if status.Code(err) == codes.ResourceExhausted && sizer.ReduceLimit() {
			continue
		}
		if err != nil {
			return fmt.Errorf("list %s at revision %d: %w", kind, revision, classifyError(err))
		}
		var byteCount int
		for _, entry := range page.Kvs {
			byteCount += len(entry.Value)
			object, err := decodeObject(kind, entry)
			if err != nil {
				return err
			}
			visit(object)
			startKey = string(entry.Key) + "\x00"
		}
		if !page.More {
			return nil
		}
		sizer.RecordPage(byteCount)
	}
}

func (s *Source) getKeyPrefix(kind *commit.Kind) string {
	return FormatKeyPrefix(s.options.Prefix, kind)
}

// FormatKeyPrefix returns the prefix of the keys of kind. storePrefix is the API server's --etcd-prefix.
func FormatKeyPrefix(storePrefix string, kind *commit.Kind) string {
	return path.Join("/", storePrefix, kind.StorageName) + "/"
}

// classifyError marks a compacted revision as stream.ErrHistoryLost.
func classifyError(err error) error {
	if errors.Is(err, rpctypes.ErrCompacted) {
		return fmt.Errorf("%w: %w", stream.ErrHistoryLost, err)
	}
	return err
}
