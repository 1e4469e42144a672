package backfill

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// A transient object exists at neither end of a window. Its creation is a hole, and at the first such hole the count exceeds
// that of the known events. No hole may be skipped or bisected, because a creation and a deletion cancel in a count.

// holesPerStep is the number of holes that are counted concurrently, before their events are delivered.
const holesPerStep = 64

// deliverEvents passes the receiver all events of a window whose ends have been traced.
func (w *window) deliverEvents(ctx context.Context) error {
	liveObjects := liveSet{start: w.start, changes: map[identity]bool{}, count: len(w.start.revisions)}
	for w.deliveredRevision < w.end.revision {
		// The events of other kinds explain most revisions, and each saves a count.
		tracedRevision, err := w.registry.waitUntilTraced(ctx, w.Receiver, w.deliveredRevision+1)
		if err != nil {
			return err
		}
		holes, lastRevision := w.listHoles(min(tracedRevision, w.end.revision))
		// A busy cluster that has few holes needs no trace.
		if len(holes) == holesPerStep {
			w.traceLeases(ctx)
			holes, lastRevision = w.listHoles(min(tracedRevision, w.end.revision))
		}
		// An event that a watch of this kind has delivered would hide a transient object, and has raised the watermark.
		if w.isOvertaken() {
			return errOvertaken
		}
		counts, err := w.countObjects(ctx, holes)
		if err != nil {
			return err
		}
		events, err := w.collectEvents(ctx, lastRevision, counts, &liveObjects)
		if err != nil {
			return err
		}
		for _, event := range events {
			if err := w.Receiver.AddEvent(ctx, event); err != nil {
				return err
			}
			w.deliveredRevision = event.Revision
		}
		w.Receiver.AddProgress(w.Kind, lastRevision)
		w.deliveredRevision = lastRevision
	}
	return nil
}

// listHoles returns all holes after deliveredRevision up to lastRevision, which is at most limit.
func (w *window) listHoles(limit int64) (holes []int64, lastRevision int64) {
	for lastRevision = w.deliveredRevision; lastRevision < limit && len(holes) < holesPerStep; {
		lastRevision++
		// The listing at the end shows every object there.
		if lastRevision < w.end.revision && !w.leaseWrites.contains(lastRevision) && !w.Receiver.HasEvent(lastRevision) && !w.registry.hasEvent(w.Receiver, lastRevision) {
			holes = append(holes, lastRevision)
		}
	}
	return holes, lastRevision
}

// countObjects returns the number of objects at each of holes, and at the end.
func (w *window) countObjects(ctx context.Context, holes []int64) (map[int64]int, error) {
	results := make([]int, len(holes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentWeight)
	for index, hole := range holes {
		group.Go(func() (err error) {
			results[index], err = w.store.countObjects(ctx, w.ListedKind, hole, len(w.start.revisions))
			return err
		})
	}
	err := group.Wait()
	counts := map[int64]int{w.end.revision: len(w.end.revisions)}
	for index, hole := range holes {
		counts[hole] = results[index]
	}
	return counts, err
}

// collectEvents returns the events after deliveredRevision up to lastRevision, and applies them to liveObjects.
func (w *window) collectEvents(ctx context.Context, lastRevision int64, counts map[int64]int, liveObjects *liveSet) (events []commit.Event, err error) {
	for revision := w.deliveredRevision + 1; revision <= lastRevision; revision++ {
		count, isCounted := counts[revision]
		if _, found := w.getEvent(revision); !found && isCounted && count > liveObjects.count {
			if err := w.traceTransients(ctx, revision, liveObjects); err != nil {
				return nil, err
			}
		}
		if event, found := w.getEvent(revision); found {
			liveObjects.applyEvent(event)
			events = append(events, event)
		}
		if isCounted && count != liveObjects.count {
			return nil, newContradictionError(w.Kind, revision)
		}
	}
	return events, nil
}

// traceTransients derives the events of the object that was created at revision. liveObjects is that of the revision before.
func (w *window) traceTransients(ctx context.Context, revision int64, liveObjects *liveSet) error {
	// Short-lived objects tend to share a namespace, whose list is cheaper than that of the kind.
	namespaces := []string{""}
	if w.transientNamespace != "" {
		namespaces = []string{w.transientNamespace, ""}
	}
	for _, namespace := range namespaces {
		present, err := w.readListing(ctx, namespace, revision)
		if err != nil {
			return err
		}
		presentRevisions := map[identity]int64{}
		for id := range present.revisions {
			if !liveObjects.contains(id) {
				presentRevisions[id], w.transientNamespace = revision, id.namespace
			}
		}
		if len(presentRevisions) > 0 {
			return w.traceObjects(ctx, presentRevisions)
		}
	}
	return nil
}

// liveSet is the objects that exist after some events of a window.
type liveSet struct {
	start listing
	// changes holds true for an object that was added, and false for one that was deleted.
	changes map[identity]bool
	count   int
}

func (s *liveSet) contains(id identity) bool {
	if exists, isChanged := s.changes[id]; isChanged {
		return exists
	}
	return s.start.revisions[id] != 0
}

func (s *liveSet) applyEvent(event commit.Event) {
	if event.Type == watch.Added {
		s.changes[getIdentity(event.Object)] = true
		s.count++
	}
	if event.Type == watch.Deleted {
		s.changes[getIdentity(event.Object)] = false
		s.count--
	}
}

// newContradictionError reports reads that no sequence of writes explains, if each has a revision of its own.
func newContradictionError(kind *commit.Kind, revision int64) error {
	return fmt.Errorf("%w: the lists of %s contradict each other at revision %d", stream.ErrHistoryLost, kind, revision)
}
