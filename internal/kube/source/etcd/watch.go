package etcd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/kube/commit"
)

const (
	probeInterval = 250 * time.Millisecond
	// progressInterval is the minimum time between progress requests. etcd ignores a request while any watch of the
	// stream is catching up, so requests repeat for as long as there is demand.
	progressInterval = 5 * time.Millisecond
)

// WatchCommits implements commit.Source. All watches share one gRPC stream, so one progress request covers them.
func (s *Source) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	watcher := clientv3.NewWatcher(s.client)
	defer watcher.Close()
	// Without WithRequireLeader, a watch on a partitioned member would stay open and silent.
	group, ctx := errgroup.WithContext(clientv3.WithRequireLeader(ctx))
	for _, kind := range kinds {
		group.Go(func() error {
			return fmt.Errorf("watch %s: %w", kind, s.watchKind(ctx, watcher, kind, receiver))
		})
	}
	group.Go(func() error { return commit.RunProbes(ctx, receiver, probeInterval, s.ReadRevision) })
	group.Go(func() error { return requestProgress(ctx, watcher, receiver) })
	return group.Wait()
}

func requestProgress(ctx context.Context, watcher clientv3.Watcher, receiver commit.Receiver) error {
	limiter := rate.NewLimiter(rate.Every(progressInterval), 1)
	for {
		if err := limiter.Wait(ctx); err != nil {
			return err
		}
		if err := receiver.WaitForDemand(ctx); err != nil {
			return err
		}
		if err := watcher.RequestProgress(ctx); err != nil {
			return fmt.Errorf("request watch progress: %w", err)
		}
	}
}

func (s *Source) watchKind(ctx context.Context, watcher clientv3.Watcher, kind *commit.Kind, receiver commit.Receiver) error {
	lastRevision := receiver.GetWatermark(kind)
	for response := range watcher.Watch(ctx, s.getKeyPrefix(kind), clientv3.WithPrefix(), clientv3.WithRev(lastRevision+1)) {
		if err := response.Err(); err != nil {
			return classifyError(err)
		}
		if response.IsProgressNotify() {
			receiver.AddProgress(kind, response.Header.Revision)
		}
		// etcd sends all events of a revision in one response. None of them may be added if there are several.
		for index := 1; index < len(response.Events); index++ {
			if revision := response.Events[index].Kv.ModRevision; revision == response.Events[index-1].Kv.ModRevision {
				return commit.NewSharedRevisionError(revision)
			}
		}
		for _, change := range response.Events {
			event, err := s.convertEvent(kind, change)
			if err != nil {
				return err
			}
			if err := receiver.AddEvent(ctx, event); err != nil {
				return err
			}
		}
	}
	return cmp.Or(ctx.Err(), io.ErrUnexpectedEOF)
}

func (s *Source) convertEvent(kind *commit.Kind, change *clientv3.Event) (event commit.Event, err error) {
	event = commit.Event{Kind: kind, Type: watch.Modified, Revision: change.Kv.ModRevision, ReceivedAt: time.Now()}
	if change.Type == clientv3.EventTypeDelete {
		event.Type = watch.Deleted
		event.Object = newDeletedObject(kind, strings.TrimPrefix(string(change.Kv.Key), s.getKeyPrefix(kind)))
		return event, nil
	}
	if change.IsCreate() {
		event.Type = watch.Added
	}
	event.Object, err = decodeObject(kind, change.Kv)
	return event, err
}
