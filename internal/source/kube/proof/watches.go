package proof

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
)

const (
	// admissionInterval is the time until a new kind or permission is noticed.
	admissionInterval = time.Minute
	// retryInterval is the minimum time between two admissions.
	retryInterval = time.Second
	// minWatchDuration is how long a watch must last to be reopened before the next periodic admission.
	minWatchDuration = 2 * time.Second
)

var secrets = schema.GroupResource{Resource: "secrets"}

// watchSet watches the metadata of the admitted kinds: those that are not followed, and provably share the store.
// Every watch is opened directly after an admission, because an API server that has restarted may use other stores.
type watchSet struct {
	prover   *Prover
	merger   *merge.Merger
	followed map[schema.GroupResource]bool
	// ended requests an early admission.
	ended chan struct{}
	group sync.WaitGroup
	// running maps a schema.GroupResource to the context.CancelFunc of its watch.
	running sync.Map
}

// runAdmissions returns once ctx and every watch have ended.
func (w *watchSet) runAdmissions(ctx context.Context) {
	defer w.group.Wait()
	for limiter := rate.NewLimiter(rate.Every(retryInterval), 1); limiter.Wait(ctx) == nil; {
		interval := admissionInterval
		versions, revision, reason, err := w.admitResources(ctx)
		if ctx.Err() != nil {
			return
		}
		if reason == reasonDiscovery && !apierrors.IsForbidden(err) {
			interval = retryInterval
		}
		w.updateWatches(ctx, versions, revision)
		w.prover.setFallback(reason, err)
		select {
		case <-ctx.Done():
		case <-w.ended:
		case <-time.After(interval):
		}
	}
}

// admitResources returns the version of each admitted resource and the current revision, or why none is admitted.
func (w *watchSet) admitResources(ctx context.Context) (versions map[schema.GroupResource]string, revision int64, reason string, err error) {
	store, separateResources := w.prover.store, w.prover.separateResources
	if versions, err = store.ListLocalResources(ctx); err != nil {
		return nil, 0, reasonDiscovery, err
	}
	overrideCount, err := store.CountStoreOverrides(ctx)
	if err != nil {
		return nil, 0, reasonDiscovery, err
	}
	// Revisions cannot show which store a kind is in: those of two stores can be equal.
	if overrideCount > len(separateResources) {
		return nil, 0, reasonSeparateStore, fmt.Errorf("the API server has %d --etcd-servers-overrides, and --separate-resource names %d resources",
			overrideCount, len(separateResources))
	}
	// The group is ignored, because two groups serve events.
	maps.DeleteFunc(versions, func(resource schema.GroupResource, _ string) bool {
		return resource == secrets || w.followed[resource] || slices.Contains(separateResources, resource.Resource)
	})
	if revision, err = store.ReadRevision(ctx); err != nil {
		return nil, 0, reasonDiscovery, err
	}
	return versions, revision, "", nil
}

func (w *watchSet) updateWatches(ctx context.Context, versions map[schema.GroupResource]string, revision int64) {
	for resource, cancel := range w.running.Range {
		if versions[resource.(schema.GroupResource)] == "" {
			cancel.(context.CancelFunc)()
		}
	}
	w.prover.retainUnwatched(versions)
	for resource, version := range versions {
		if _, isRunning := w.running.Load(resource); isRunning {
			continue
		}
		watchContext, cancel := context.WithCancel(ctx)
		w.running.Store(resource, cancel)
		w.group.Go(func() {
			defer cancel()
			w.watchResource(watchContext, resource.WithVersion(version), revision)
		})
	}
}

func (w *watchSet) watchResource(ctx context.Context, resource schema.GroupVersionResource, revision int64) {
	name, startedAt := resource.GroupResource(), time.Now()
	var wasOpened bool
	onOpen := func() {
		wasOpened = true
		w.prover.recordWatchStart(name)
	}
	err := w.prover.store.WatchRevisions(ctx, resource, revision, onOpen, func(revision int64) { w.merger.AddUnfollowedEvent(name.String(), revision) })
	if ctx.Err() != nil {
		err = nil
	}
	w.prover.recordWatchEnd(name, wasOpened, err)
	if wasOpened {
		w.merger.DiscardUnfollowedEvents()
	}
	w.running.Delete(name)
	// The first request for a custom kind starts its watch cache, which then lacks revision.
	if ctx.Err() == nil && (time.Since(startedAt) > minWatchDuration || apierrors.IsResourceExpired(err)) {
		select {
		case w.ended <- struct{}{}:
		default:
		}
	}
}
