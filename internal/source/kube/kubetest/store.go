package kubetest

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	// ServerMinorVersion is the Kubernetes version that a Store reports.
	ServerMinorVersion = 37
	storePollInterval  = 500 * time.Millisecond
)

// Store is a commit.Source in memory, with injectable faults.
type Store struct {
	mutex sync.Mutex
	// history holds the event of revision r at index r-1. A revision of another kind has a nil Kind.
	history           []commit.Event
	compactedRevision int64
	stalledKind       *commit.Kind
	scope             commit.Scope
}

// NewStore returns an empty Store at revision 1.
func NewStore() *Store {
	return &Store{history: make([]commit.Event, 1), scope: commit.Scope{Identity: "store", ServerMinorVersion: ServerMinorVersion}}
}

// FindKind returns the kind of object, or nil if no adapter reads it.
func FindKind(object commit.Object) *commit.Kind {
	resource, _ := meta.UnsafeGuessKindToResource(object.GetObjectKind().GroupVersionKind())
	if resource.Resource == "gatewaies" {
		resource.Resource = "gateways"
	}
	_, isUnstructured := object.(*unstructured.Unstructured)
	for _, kind := range adapters.ListKinds() {
		// The plural of MultiNetworkPolicy has a hyphen.
		isNamed := kind.Resource.Group == resource.Group && strings.ReplaceAll(kind.Resource.Resource, "-", "") == resource.Resource
		if reflect.TypeOf(kind.NewObject()) == reflect.TypeOf(object) && (isNamed || !isUnstructured) {
			return kind
		}
	}
	return nil
}

// CommitChange commits watch.Modified or watch.Deleted for a copy of object, and then a revision of another kind.
// If the object does not exist it is added instead, by default with the UID "<name>-<revision>".
func (s *Store) CommitChange(eventType watch.EventType, object commit.Object) commit.Event {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	event := commit.Event{Kind: FindKind(object), Type: eventType, Revision: int64(len(s.history) + 1), Object: object.DeepCopyObject().(commit.Object)}
	event.Object.SetResourceVersion(strconv.FormatInt(event.Revision, 10))
	if existing, found := replayEvents(s.history, event.Kind)[formatKey(object)]; found {
		event.Object.SetUID(existing.GetUID())
	} else {
		event.Type = watch.Added
		event.Object.SetUID(cmp.Or(object.GetUID(), types.UID(object.GetName()+"-"+event.Object.GetResourceVersion())))
	}
	s.history = append(s.history, event, commit.Event{})
	return event
}

// CommitUnfollowed commits count revisions of another kind.
func (s *Store) CommitUnfollowed(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.history = append(s.history, make([]commit.Event, count)...)
}

// CompactHistory makes everything before the current revision unavailable.
func (s *Store) CompactHistory() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.compactedRevision = int64(len(s.history))
}

// RestoreBackup returns the store to revision.
func (s *Store) RestoreBackup(revision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.history = slices.Clone(s.history[:revision])
}

// StallKind suspends the delivery of kind to all watches. nil resumes it.
func (s *Store) StallKind(kind *commit.Kind) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stalledKind = kind
}

// SetScope sets the result of DiscoverScope.
func (s *Store) SetScope(scope commit.Scope) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scope = scope
}

// DiscoverScope implements commit.Source.
func (s *Store) DiscoverScope(context.Context, []*commit.Kind) (commit.Scope, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.scope, nil
}

// ReadRevision implements commit.Source.
func (s *Store) ReadRevision(context.Context) (int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int64(len(s.history)), nil
}

// ListObjects implements commit.Source.
func (s *Store) ListObjects(_ context.Context, kind *commit.Kind, revision int64, visit func(commit.Object)) error {
	before, _, err := s.splitHistory(kind, revision)
	for _, object := range replayEvents(before, kind) {
		visit(object)
	}
	return err
}

// WatchCommits implements commit.Source.
func (s *Store) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return commit.RunProbes(ctx, receiver, storePollInterval, s.ReadRevision) })
	for _, kind := range kinds {
		group.Go(func() error {
			return wait.PollUntilContextCancel(ctx, storePollInterval, true, func(ctx context.Context) (bool, error) {
				return false, s.deliverEvents(ctx, kind, receiver)
			})
		})
	}
	return group.Wait()
}

func (s *Store) deliverEvents(ctx context.Context, kind *commit.Kind, receiver commit.Receiver) error {
	before, after, err := s.splitHistory(kind, receiver.GetWatermark(kind))
	for _, event := range after {
		if !isOfKind(event, kind) {
			continue
		}
		event.Kind = kind
		if err := receiver.AddEvent(ctx, event); err != nil {
			return err
		}
	}
	receiver.AddProgress(kind, int64(len(before)+len(after)))
	return err
}

// splitHistory returns the history up to revision, and the rest of it unless kind is stalled.
func (s *Store) splitHistory(kind *commit.Kind, revision int64) (before, after []commit.Event, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if revision < s.compactedRevision {
		return nil, nil, stream.ErrHistoryLost
	}
	revision = min(revision, int64(len(s.history)))
	if kind == s.stalledKind {
		return s.history[:revision], nil, nil
	}
	return s.history[:revision], s.history[revision:], nil
}

func replayEvents(events []commit.Event, kind *commit.Kind) map[string]commit.Object {
	objects := map[string]commit.Object{}
	for _, event := range events {
		switch {
		case !isOfKind(event, kind):
		case event.Type == watch.Deleted:
			delete(objects, formatKey(event.Object))
		default:
			objects[formatKey(event.Object)] = event.Object
		}
	}
	return objects
}

// isOfKind ignores the version, which the kinds of a watch have and those of the adapters may lack.
func isOfKind(event commit.Event, kind *commit.Kind) bool {
	return event.Kind != nil && event.Kind.StorageName == kind.StorageName
}

func formatKey(object commit.Object) string { return object.GetNamespace() + "/" + object.GetName() }
