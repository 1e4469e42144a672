package kube

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/kube/recording"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	// backlogBytesPerPod bounds the backlog in proportion to the time that a load or a snapshot takes. Below minBacklogPodCount there is none.
	backlogBytesPerPod = 400
	minBacklogPodCount = 10_000
)

// watchSession runs the watches of the kinds that exist at one revision.
type watchSession struct {
	merger  *merge.Merger
	backlog *recording.Backlog
	cancel  context.CancelFunc
	// done is closed after the backlog.
	done chan struct{}
	// hasDroppedEvents reports that the events of the merger may not continue those of the backlog. It is valid once done is closed.
	hasDroppedEvents bool
}

// startWatches sets s.watches to a session that starts after s.revision.
func (s *state) startWatches(ctx context.Context) {
	kinds := s.listFollowedKinds()
	w := &watchSession{merger: merge.New(kinds, s.revision), backlog: recording.NewBacklog(), done: make(chan struct{})}
	ctx, w.cancel = context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	objectCounts := map[*commit.Kind]int{}
	for _, kind := range kinds {
		objectCounts[kind] = len(s.objectHashes[kind.StorageName])
	}
	w.merger.SetObjectCounts(objectCounts)
	if prover := s.connection.Prover; prover != nil {
		group.Go(prover.AttachMerger(ctx, w.merger, objectCounts, s.connection.scope))
	}
	w.merger.RestoreCustomEvents(s.unappliedEvents)
	s.watches, s.unappliedEvents = w, nil
	// The goroutines do not refer to s, so that they keep no abandoned state in memory.
	store, connectionCount := s.connection.Store, s.connectionCount
	group.Go(func() error { return store.WatchCommits(ctx, kinds, w.merger) })
	group.Go(func() error { return w.forwardBatches(ctx, store, connectionCount) })
	go func() {
		defer close(w.done)
		w.backlog.Close(group.Wait())
	}()
}

// forwardBatches returns errReconnected once the connection count of store exceeds connectionCount.
func (w *watchSession) forwardBatches(ctx context.Context, store commit.Source, connectionCount int64) error {
	for {
		// This returns after a failure of the watches, and the merger then releases what is proven complete.
		w.backlog.WaitForSpace(ctx)
		batch, err := w.merger.ReadBatch(ctx)
		if countConnections(store) != connectionCount {
			w.hasDroppedEvents = true
			return errReconnected
		}
		if err != nil {
			w.hasDroppedEvents = errors.Is(err, stream.ErrHistoryLost)
			return err
		}
		w.backlog.AddBatch(batch)
	}
}

// resizeBacklog adapts the backlog to the number of pods.
func (s *state) resizeBacklog() {
	if podCount := s.countPods(); podCount >= minBacklogPodCount {
		s.watches.backlog.SetMaxBytes(podCount * backlogBytesPerPod)
	}
}

// watchDuringLoad follows each pod of a load. A watch cache has at most 102,400 events, which is 20 s at 5,000 writes a second,
// and a large cluster takes longer to load. The revision proof needs the final number of pods at its start.
func (s *state) watchDuringLoad(ctx context.Context) {
	if s.watches == nil && s.connection.Prover == nil && s.countPods() >= minBacklogPodCount {
		s.startWatches(ctx)
	}
	if s.watches != nil {
		s.resizeBacklog()
	}
}

func (s *state) countPods() int { return len(s.objectHashes[commit.Pods.StorageName]) }

// followKinds applies the commits of the kinds that exist at s.revision.
func (s *state) followKinds(ctx context.Context, receiver stream.Receiver) error {
	if s.watches == nil {
		if err := s.verifyAfterReconnection(ctx); err != nil {
			return err
		}
		s.startWatches(ctx)
	}
	w := s.watches
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		s.takeSamples(groupContext, s.connectionCount)
		return nil
	})
	group.Go(func() error {
		err := s.connection.watchScope(groupContext)
		s.isScopeChanged.Store(errors.Is(err, errScopeChanged))
		select {
		case <-groupContext.Done():
		case <-time.After(unusedVersionTimeout):
		}
		return err
	})
	group.Go(func() error {
		for {
			s.resizeBacklog()
			// A failure of the watches follows the batches that are proven complete.
			batch, err := w.backlog.RemoveBatch(groupContext)
			if err == nil {
				err = s.applyBatch(ctx, batch, receiver)
			}
			if err != nil {
				return err
			}
		}
	})
	err := group.Wait()
	w.cancel()
	<-w.done
	s.watches = nil
	// A violation takes precedence, because a restart of the watches for any other cause would hide it.
	if violation := w.merger.GetViolation(); violation != nil {
		s.connection.Prover.Disable(violation)
		return violation
	}
	if errors.Is(err, errKindsChanged) {
		for batch, err := w.backlog.RemoveBatch(ctx); err == nil; batch, err = w.backlog.RemoveBatch(ctx) {
			s.unappliedEvents = append(s.unappliedEvents, slices.DeleteFunc(batch.Events, func(event commit.Event) bool { return !event.Kind.IsCustom })...)
		}
		if !w.hasDroppedEvents {
			s.unappliedEvents = append(s.unappliedEvents, w.merger.ListQueuedEvents()...)
		}
	}
	return err
}
