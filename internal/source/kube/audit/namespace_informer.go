package audit

import (
	"context"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/metadata"
	"k8s.io/client-go/tools/cache"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// relistingSource lists the present namespaces before each watch. After a restore of etcd, the API server accepts a watch from a
// revision of the abandoned history, which then never delivers the differences.
type relistingSource struct {
	client   metadata.ResourceInterface
	isListed bool
}

func newNamespaceInformer(client metadata.Interface) cache.SharedIndexInformer {
	source := &relistingSource{client: client.Resource(commit.Namespaces.Resource)}
	listWatch := &cache.ListWatch{ListWithContextFunc: source.listNamespaces, WatchFuncWithContext: source.watchNamespaces}
	return cache.NewSharedIndexInformer(cache.ToListWatcherWithWatchListSemantics(listWatch, source), &metav1.PartialObjectMetadata{}, 0, nil)
}

// IsWatchListSemanticsUnSupported keeps the informer from replacing the list with a watch.
func (*relistingSource) IsWatchListSemanticsUnSupported() bool { return true }

func (s *relistingSource) listNamespaces(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
	s.isListed, options.ResourceVersion, options.ResourceVersionMatch = true, "", ""
	return s.client.List(ctx, options)
}

func (s *relistingSource) watchNamespaces(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
	if !s.isListed {
		return nil, apierrors.NewResourceExpired("the store may have been restored since the last watch")
	}
	s.isListed = false
	return s.client.Watch(ctx, options)
}
