package apiserver

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	// maxReconstructionCost bounds the objects that one reconstruction lists. Each list also costs listCost.
	maxReconstructionCost = 500_000
	listCost              = 100
	// listsPerStep is the number of lists between two attempts to watch.
	listsPerStep = 16
)

// listing is the objects of one kind at one revision.
type listing struct {
	revision int64
	objects  map[types.UID]commit.Object
}

// reconstruction derives the events of a custom kind from lists at exact revisions.
//
// The API server starts the watch cache of a custom kind at its first request, and again whenever the definition changes.
// A watch cannot begin before that, although etcd still has the history. Two lists do not show an object that was both created
// and deleted between them, so there is one at every revision that is not that of another kind's event.
type reconstruction struct {
	source *Source
	kind   *commit.Kind
	// listedKind is kind in a version that is served.
	listedKind *commit.Kind
	receiver   commit.Receiver
	cost       int
}

// reconstructEvents passes receiver the events of kind after its watermark, until a watch can start there.
func (s *Source) reconstructEvents(ctx context.Context, kind *commit.Kind, receiver commit.Receiver, shared *kindWatch) error {
	r := &reconstruction{source: s, kind: kind, listedKind: kind, receiver: receiver}
	for {
		shared.eventRevision.Store(0)
		if isDone, err := r.runStep(ctx); isDone || err != nil {
			return err
		}
		if err := classifyError(kind, s.watchUntilBookmark(ctx, kind, receiver, shared)); !isExpired(err) {
			return err
		}
	}
}

// reconstructUnservedEvents is reconstructEvents for a kind whose version is not served. It lists another version, because events
// that precede the definition's commit may be undelivered. If there is none, it reports the kind's removal.
func (s *Source) reconstructUnservedEvents(ctx context.Context, kind *commit.Kind, receiver commit.Receiver) error {
	r := &reconstruction{source: s, kind: kind, receiver: receiver}
	definition, found, err := s.readDefinition(ctx, kind)
	if err != nil {
		return err
	}
	if found {
		r.listedKind = commit.ParseDefinition(definition).ResolveKind(kind)
	}
	if r.listedKind == nil {
		return receiver.AddRemoval(kind, s.watchHistory.wasWatchedAtRemoval(kind))
	}
	for isDone := false; !isDone && err == nil; {
		isDone, err = r.runStep(ctx)
	}
	// The server has not loaded that definition yet, or it has changed again. The next watch repeats this.
	if errors.Is(err, commit.ErrNotServed) {
		return nil
	}
	return err
}

// runStep advances the watermark by up to listsPerStep lists, and reports whether no further step is needed.
func (r *reconstruction) runStep(ctx context.Context) (isDone bool, err error) {
	earlier, err := r.readListing(ctx, r.receiver.GetWatermark(r.kind))
	if err != nil {
		return false, err
	}
	currentRevision, err := r.source.readKindRevision(ctx, r.listedKind)
	if err != nil {
		return false, err
	}
	for revision, listCount := earlier.revision+1, 0; revision <= currentRevision; revision++ {
		// The last list shows an event that shares a skipped revision.
		if revision < currentRevision && r.receiver.HasEvent(revision) {
			continue
		}
		later, err := r.readListing(ctx, revision)
		if err != nil {
			return false, err
		}
		// A concurrent watch has started, so a skipped revision may be one of this kind.
		if r.receiver.GetWatermark(r.kind) > earlier.revision {
			return true, nil
		}
		if err := r.addDifference(ctx, earlier, later); err != nil {
			return false, err
		}
		r.receiver.AddProgress(r.kind, revision)
		earlier = later
		listCount++
		if listCount == listsPerStep {
			return false, nil
		}
	}
	return true, nil
}

func (r *reconstruction) readListing(ctx context.Context, revision int64) (listing, error) {
	if r.cost > maxReconstructionCost {
		return listing{}, fmt.Errorf("%w: too many commits occurred while the watch cache of %s restarted", stream.ErrHistoryLost, r.kind)
	}
	result := listing{revision: revision, objects: map[types.UID]commit.Object{}}
	err := r.source.ListObjects(ctx, r.listedKind, revision, func(object commit.Object) { result.objects[object.GetUID()] = object })
	r.cost += listCost + len(result.objects)
	return result, err
}

// addDifference adds the event of later.revision, if it has one. The revisions between the listings are those of other kinds.
func (r *reconstruction) addDifference(ctx context.Context, earlier, later listing) error {
	events := listDifferences(r.kind, earlier, later)
	if len(events) == 0 {
		return nil
	}
	isOwnRevision := events[0].Type == watch.Deleted || events[0].Object.GetResourceVersion() == strconv.FormatInt(later.revision, 10)
	if len(events) > 1 || !isOwnRevision {
		return fmt.Errorf("%w: a revision from %d to %d changed more than one object", stream.ErrHistoryLost, earlier.revision+1, later.revision)
	}
	return r.receiver.AddEvent(ctx, events[0])
}

// listDifferences returns an event at later.revision for each object in which the listings differ.
func listDifferences(kind *commit.Kind, earlier, later listing) (events []commit.Event) {
	addEvent := func(eventType watch.EventType, object commit.Object) {
		events = append(events, commit.Event{Kind: kind, Type: eventType, Revision: later.revision, Object: object, ReceivedAt: time.Now()})
	}
	for uid, object := range earlier.objects {
		if later.objects[uid] == nil {
			addEvent(watch.Deleted, object)
		}
	}
	for uid, object := range later.objects {
		if previous := earlier.objects[uid]; previous == nil {
			addEvent(watch.Added, object)
		} else if previous.GetResourceVersion() != object.GetResourceVersion() {
			addEvent(watch.Modified, object)
		}
	}
	return events
}
