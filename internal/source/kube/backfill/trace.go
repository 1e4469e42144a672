package backfill

import (
	"context"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// The search for the deletion of a transient object takes steps, in revisions, that grow until it has passed the deletion.
const (
	firstDeletionStep  = 4
	deletionStepFactor = 4
)

// identity distinguishes an object from an earlier or later one with its name.
type identity struct {
	namespace, name string
	uid             types.UID
}

func getIdentity(object metav1.Object) identity {
	return identity{object.GetNamespace(), object.GetName(), object.GetUID()}
}

// listing is the objects of one kind at one revision.
type listing struct {
	revision int64
	// revisions holds the resourceVersion of each object.
	revisions map[identity]int64
}

func (j *job) readListing(ctx context.Context, namespace string, revision int64) (listing, error) {
	result := listing{revision: revision, revisions: map[identity]int64{}}
	var parseError error
	err := j.store.listMetadata(ctx, j.ListedKind, namespace, revision, func(object metav1.Object) {
		if parseError == nil {
			result.revisions[getIdentity(object)], parseError = commit.ParseRevision(object.GetResourceVersion())
		}
	})
	if err != nil {
		return result, err
	}
	return result, parseError
}

func (l listing) computeDigest() (sum uint64) {
	for id, revision := range l.revisions {
		sum += commit.HashVersion(id.uid, strconv.FormatInt(revision, 10))
	}
	return sum
}

// window is the history of one kind after start, up to end.
type window struct {
	*job
	start, end listing
	mutex      sync.Mutex
	// events holds the events that have been derived, by revision.
	events map[int64]commit.Event
}

func (w *window) getEvent(revision int64) (event commit.Event, found bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	event, found = w.events[revision]
	return event, found
}

func (w *window) addEvent(eventType watch.EventType, revision int64, object commit.Object) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, found := w.events[revision]; found {
		return commit.NewSharedRevisionError(revision)
	}
	w.events[revision] = commit.Event{Kind: w.Kind, Type: eventType, Revision: revision, Object: object, ReceivedAt: time.Now(), IsListed: true}
	return nil
}

// traceEnds derives every event of the objects that exist at the start or at the end.
func (w *window) traceEnds(ctx context.Context) error {
	presentRevisions := map[identity]int64{}
	for id := range w.start.revisions {
		if w.end.revisions[id] == 0 {
			presentRevisions[id] = w.start.revision
		}
	}
	for id, revision := range w.end.revisions {
		if revision != w.start.revisions[id] {
			presentRevisions[id] = w.end.revision
		}
	}
	return w.traceObjects(ctx, presentRevisions)
}

// traceObjects derives every event of each object, which exists at its revision in presentRevisions.
func (w *window) traceObjects(ctx context.Context, presentRevisions map[identity]int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentWeight)
	for id, presentRevision := range presentRevisions {
		group.Go(func() error {
			last, err := w.traceDeletion(ctx, id, presentRevision)
			if err != nil {
				return err
			}
			return w.traceWrites(ctx, id, last)
		})
	}
	return group.Wait()
}

// traceDeletion returns the last state of an object that exists at presentRevision. Unless that is the end, the object
// does not exist at the end, and a bisection finds its deletion.
func (w *window) traceDeletion(ctx context.Context, id identity, presentRevision int64) (last commit.Object, err error) {
	absentRevision := w.end.revision
	step := absentRevision - presentRevision
	if presentRevision > w.start.revision {
		// Transient objects are traced one after another, and most are short-lived, so the search begins near the creation.
		step = firstDeletionStep
	}
	for absentRevision-presentRevision > 1 {
		middle := min(presentRevision+step, (presentRevision+absentRevision)/2)
		switch object, err := w.readObject(ctx, id, middle); {
		case err != nil:
			return nil, err
		case object == nil:
			absentRevision = middle
		default:
			last, presentRevision, step = object, middle, min(deletionStepFactor*step, absentRevision)
		}
	}
	if last == nil {
		if last, err = w.readObject(ctx, id, presentRevision); err != nil {
			return nil, err
		}
	}
	if last == nil {
		return nil, newContradictionError(w.Kind, presentRevision)
	}
	if presentRevision < w.end.revision {
		err = w.addEvent(watch.Deleted, absentRevision, last)
	}
	return last, err
}

// traceWrites derives the write that gave object, and each earlier one: the revision before a write shows the previous state.
func (w *window) traceWrites(ctx context.Context, id identity, object commit.Object) error {
	for {
		revision, err := commit.ParseRevision(object.GetResourceVersion())
		if err != nil || revision == w.start.revisions[id] {
			return err
		}
		if revision <= w.start.revision {
			return newContradictionError(w.Kind, revision)
		}
		previous, err := w.readObject(ctx, id, revision-1)
		if err != nil {
			return err
		}
		if previous == nil {
			return w.addEvent(watch.Added, revision, object)
		}
		if err := w.addEvent(watch.Modified, revision, object); err != nil {
			return err
		}
		object = previous
	}
}

// readObject returns nil unless the object exists at revision.
func (w *window) readObject(ctx context.Context, id identity, revision int64) (commit.Object, error) {
	object, err := w.store.readObject(ctx, w.ListedKind, id, revision)
	if err != nil || object == nil || object.GetUID() != id.uid {
		return nil, err
	}
	return object, nil
}
