// Package apiserver implements commit.Source with list and watch requests to the Kubernetes API server.
// It never writes, and reads only the kinds that its caller names.
package apiserver

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/metadata"
	_ "k8s.io/client-go/plugin/pkg/client/auth/oidc" // Registers the kubeconfig's auth-provider "oidc".
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/backfill"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// probeNamespace need not exist. A list of it is empty and costs the same in a cluster of any size.
const probeNamespace = "plimsoll-revision-probe"

// Source implements commit.Source.
type Source struct {
	transport failoverTransport
	// protobufClient reads the kinds that have a Go type, and jsonClient the others.
	protobufClient *rest.RESTClient
	jsonClient     dynamic.Interface
	metadataClient metadata.Interface
	// staleCache is set from the detection of a restored etcd until the API server has restarted.
	staleCache   atomic.Pointer[staleCacheError]
	failedKinds  failedKinds
	watchHistory watchHistory
	backfiller   *backfill.Backfiller
	// hasDiscoveredScope is set by the first successful DiscoverScope. From then on, the watches start the caches of a new API server.
	hasDiscoveredScope atomic.Bool
	// countCheckTime is the start of the last comparison of counts, or nil.
	countCheckTime atomic.Pointer[time.Time]
}

// New returns a Source that connects with config.
func New(config *rest.Config) (*Source, error) {
	config = rest.CopyConfig(config)
	config.UserAgent = "plimsoll-agent"
	// The request rate is fixed by the intervals of this package. A rate limiter would only delay the proofs.
	config.QPS = -1
	// The warning about a deprecated version of a custom resource would be logged for every watch.
	config.WarningHandler = rest.NoWarnings{}
	source := &Source{watchHistory: watchHistory{newestWatches: map[*commit.Kind]*watchRecord{}}}
	var err error
	for index := range source.transport.pools {
		if source.transport.pools[index], err = newConnectionPool(config, source.transport.checkSilence); err != nil {
			return nil, err
		}
	}
	httpClient := &http.Client{Transport: limitingTransport{&source.transport}, Timeout: config.Timeout}
	source.backfiller = backfill.New(source)
	if source.jsonClient, err = dynamic.NewForConfigAndClient(config, httpClient); err != nil {
		return nil, err
	}
	if source.metadataClient, err = metadata.NewForConfigAndClient(config, httpClient); err != nil {
		return nil, err
	}
	config.ContentType = runtime.ContentTypeProtobuf
	config.NegotiatedSerializer = scheme.Codecs.WithoutConversion()
	source.protobufClient, err = rest.UnversionedRESTClientForConfigAndClient(config, httpClient)
	return source, err
}

// GetMetadataClient returns a client that shares the connections of s.
func (s *Source) GetMetadataClient() metadata.Interface { return s.metadataClient }

// GetBackfiller returns what reports the progress of the backfills.
func (s *Source) GetBackfiller() *backfill.Backfiller { return s.backfiller }

// ReadRevision implements commit.Source.
func (s *Source) ReadRevision(ctx context.Context) (int64, error) {
	return s.readVerifiedRevision(ctx, commit.Pods)
}

// readKindRevision makes a consistent list of kind. As a side effect, the API server advances its watch cache of
// kind to the current revision, so that the next bookmark carries at least that revision.
func (s *Source) readKindRevision(ctx context.Context, kind *commit.Kind) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	list, err := s.metadataClient.Resource(kind.Resource).Namespace(getProbeNamespace(kind)).List(ctx, metav1.ListOptions{Limit: 1})
	if err != nil {
		return 0, fmt.Errorf("list %s: %w", kind, classifyError(kind, err))
	}
	return commit.ParseRevision(list.ResourceVersion)
}

func getProbeNamespace(kind *commit.Kind) string {
	if kind.Namespaced {
		return probeNamespace
	}
	return ""
}

func (s *Source) openWatch(ctx context.Context, kind *commit.Kind, startRevision int64) (watch.Interface, error) {
	return s.openWatchWithTimeout(ctx, kind, startRevision, new(watchTimeoutSeconds))
}

// openWatchWithTimeout uses the API server's default of at least 30 minutes if timeoutSeconds is nil.
func (s *Source) openWatchWithTimeout(ctx context.Context, kind *commit.Kind, startRevision int64, timeoutSeconds *int64) (watch.Interface, error) {
	options := metav1.ListOptions{
		Watch:               true,
		AllowWatchBookmarks: true,
		ResourceVersion:     strconv.FormatInt(startRevision, 10),
		TimeoutSeconds:      timeoutSeconds,
	}
	request := s.newProtobufRequest(kind, options).MaxRetries(0)
	if kind.IsUnstructured() {
		return openJSONWatch(ctx, request)
	}
	return request.Watch(ctx)
}

func (s *Source) newProtobufRequest(kind *commit.Kind, options metav1.ListOptions) *rest.Request {
	version := kind.Resource.GroupVersion()
	return s.protobufClient.Get().AbsPath(dynamic.LegacyAPIPathResolverFunc(version.WithKind("")), version.String()).
		Resource(kind.Resource.Resource).SpecificallyVersionedParams(&options, scheme.ParameterCodec, metav1.Unversioned)
}

// classifyError marks status 410 as stream.ErrHistoryLost, and status 404 of a custom kind as commit.ErrNotServed.
func classifyError(kind *commit.Kind, err error) error {
	switch {
	case isExpired(err):
		return fmt.Errorf("%w: %w", stream.ErrHistoryLost, err)
	case kind.IsCustom && apierrors.IsNotFound(err):
		return fmt.Errorf("%w: %w", commit.ErrNotServed, err)
	default:
		return err
	}
}

// isInitializing reports a watch cache that is being filled. Only its message tells that from other causes of status 429.
func isInitializing(err error) bool {
	return apierrors.IsTooManyRequests(err) && strings.Contains(err.Error(), "storage is (re)initializing")
}

// isExpired reports status 410.
func isExpired(err error) bool { return apierrors.IsResourceExpired(err) || apierrors.IsGone(err) }
