// Package apiserver implements commit.Source with list and watch requests to the Kubernetes API server.
// It never writes, and reads only commit.AllKinds and the discovery documents.
package apiserver

import (
	"context"
	"fmt"
	"strconv"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/discovery"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/kube/commit"
)

const (
	listPageSize    = 2000
	listPageTimeout = time.Minute
	// probeNamespace need not exist. A list of it is empty and costs the same in a cluster of any size.
	probeNamespace = "plimsoll-revision-probe"
)

// Source implements commit.Source.
type Source struct {
	discovery *discovery.DiscoveryClient
	clients   map[*commit.Kind]*rest.RESTClient
}

// New returns a Source that connects with config.
func New(config *rest.Config) (*Source, error) {
	config = rest.CopyConfig(config)
	config.UserAgent = "plimsoll-agent"
	// The request rate is fixed by the intervals of this package. A rate limiter would only delay the proofs.
	config.QPS = -1
	httpClient, err := rest.HTTPClientFor(config)
	if err != nil {
		return nil, err
	}
	source := &Source{clients: map[*commit.Kind]*rest.RESTClient{}}
	if source.discovery, err = discovery.NewDiscoveryClientForConfigAndClient(config, httpClient); err != nil {
		return nil, err
	}
	config.ContentType = runtime.ContentTypeProtobuf
	config.NegotiatedSerializer = scheme.Codecs.WithoutConversion()
	for _, kind := range commit.AllKinds {
		config.GroupVersion = new(kind.Resource.GroupVersion())
		config.APIPath = dynamic.LegacyAPIPathResolverFunc(config.GroupVersion.WithKind(""))
		if source.clients[kind], err = rest.RESTClientForConfigAndClient(config, httpClient); err != nil {
			return nil, err
		}
	}
	return source, nil
}

// ReadRevision implements commit.Source.
func (s *Source) ReadRevision(ctx context.Context) (int64, error) {
	return s.readKindRevision(ctx, commit.Pods)
}

// readKindRevision makes a consistent list of kind. As a side effect, the API server advances its watch cache of
// kind to the current revision, so that the next bookmark carries at least that revision.
func (s *Source) readKindRevision(ctx context.Context, kind *commit.Kind) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	request := s.newRequest(kind, &metav1.ListOptions{Limit: 1}).NamespaceIfScoped(probeNamespace, kind.Namespaced)
	_, metadata, err := readList(ctx, request)
	if err != nil {
		return 0, fmt.Errorf("list %s: %w", kind, err)
	}
	return commit.ParseRevision(metadata.GetResourceVersion())
}

// ListObjects implements commit.Source.
func (s *Source) ListObjects(ctx context.Context, kind *commit.Kind, revision int64, visit func(commit.Object)) error {
	options := metav1.ListOptions{
		Limit:                listPageSize,
		ResourceVersion:      strconv.FormatInt(revision, 10),
		ResourceVersionMatch: metav1.ResourceVersionMatchExact,
	}
	for {
		page, metadata, err := readList(ctx, s.newRequest(kind, &options).Timeout(listPageTimeout))
		if err != nil {
			return fmt.Errorf("list %s at revision %d: %w", kind, revision, classifyError(err))
		}
		err = meta.EachListItem(page, func(item runtime.Object) error {
			visit(item.(commit.Object))
			return nil
		})
		if err != nil || metadata.GetContinue() == "" {
			return err
		}
		options = metav1.ListOptions{Limit: listPageSize, Continue: metadata.GetContinue()}
	}
}

func (s *Source) newRequest(kind *commit.Kind, options *metav1.ListOptions) *rest.Request {
	return s.clients[kind].Get().Resource(kind.Resource.Resource).VersionedParams(options, scheme.ParameterCodec)
}

func readList(ctx context.Context, request *rest.Request) (runtime.Object, metav1.ListInterface, error) {
	list, err := request.Do(ctx).Get()
	if err != nil {
		return nil, nil, err
	}
	metadata, err := meta.ListAccessor(list)
	return list, metadata, err
}

// classifyError marks status 410 as commit.ErrHistoryLost.
func classifyError(err error) error {
	if apierrors.IsResourceExpired(err) || apierrors.IsGone(err) {
		return fmt.Errorf("%w: %w", commit.ErrHistoryLost, err)
	}
	return err
}
