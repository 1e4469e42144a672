package apiserver

import (
	"context"
	"sync"

	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
)

// aheadWatch buffers the events that follow the end of a running backfill. A watch cache drops events after 75 s, or sooner if it
// is full. Without this buffer a slow backfill would be followed by another, and would have to outrun the cluster's writes.
type aheadWatch struct {
	kind          *commit.Kind
	startRevision int64
	// buffer bounds the number of events. The watch blocks at that bound, and the events up to it stay valid.
	buffer *merge.Merger
	cancel context.CancelFunc
	group  sync.WaitGroup
}

func newAheadWatch(kind *commit.Kind, startRevision int64) *aheadWatch {
	return &aheadWatch{kind: kind, startRevision: startRevision, buffer: merge.New([]*commit.Kind{kind}, startRevision), cancel: func() {}}
}

// start buffers the events after w.startRevision until stop is called.
func (w *aheadWatch) start(ctx context.Context, source *Source) {
	ctx, w.cancel = context.WithCancel(ctx)
	failureCount := source.transport.failureCount.Load()
	startWatch := func(timeoutSeconds *int64) {
		w.group.Go(func() {
			// The regular watches continue after the last buffered event, and report any failure that persists.
			watcher, err := source.openWatchWithTimeout(ctx, w.kind, w.startRevision, timeoutSeconds)
			if err != nil {
				return
			}
			defer watcher.Stop()
			// Another connection can reach a store with another history.
			if source.transport.failureCount.Load() == failureCount {
				_, _ = forwardEvents(ctx, w.kind, watcher, w.buffer, &kindWatch{})
			}
		})
	}
	startWatch(nil)
	// Only a short watch gets a bookmark. Without these, the wait for the first one would follow the backfill.
	w.group.Go(func() {
		whileProbed, cancel := context.WithTimeout(ctx, longBackfillDuration)
		defer cancel()
		wait.UntilWithContext(whileProbed, func(context.Context) { startWatch(new(watchTimeoutSeconds)) }, watchInterval)
	})
}

func (w *aheadWatch) stop() {
	w.cancel()
	w.group.Wait()
}

// deliverEvents stops w, and passes receiver the buffered events if they continue its watermark.
func (w *aheadWatch) deliverEvents(ctx context.Context, receiver commit.Receiver, shared *kindWatch) error {
	w.stop()
	if receiver.GetWatermark(w.kind) < w.startRevision {
		return nil
	}
	for _, event := range w.buffer.ListQueuedEvents() {
		raiseRevision(&shared.eventRevision, event.Revision)
		if err := receiver.AddEvent(ctx, event); err != nil {
			return err
		}
	}
	receiver.AddProgress(w.kind, w.buffer.GetWatermark(w.kind))
	return nil
}
