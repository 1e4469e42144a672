package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	probeInterval = 250 * time.Millisecond
	// progressInterval is the minimum time between the progress requests of one kind. etcd ignores a request while
	// the watch is catching up, so requests repeat for as long as there is demand.
	progressInterval = 10 * time.Millisecond
	// blockTimeout is how long the receiver may block before the watch is closed. The etcd client buffers without
	// a bound what its caller does not read.
	blockTimeout = time.Second
)

var errReceiverBlocked = errors.New("the receiver is blocked")

// WatchCommits implements commit.Source.
func (s *Source) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	// Without WithRequireLeader, a watch on a partitioned member would stay open and silent.
	group, ctx := errgroup.WithContext(clientv3.WithRequireLeader(ctx))
	for _, kind := range kinds {
		group.Go(func() error {
			for {
				err := s.members.runRequest(ctx, func(ctx context.Context, client *clientv3.Client) error {
					return s.watchKind(ctx, client, kind, receiver)
				})
				if !errors.Is(err, errReceiverBlocked) {
					return fmt.Errorf("watch %s: %w", kind, err)
				}
			}
		})
	}
	group.Go(func() error { return commit.RunProbes(ctx, receiver, probeInterval, s.ReadRevision) })
	return group.Wait()
}

// watchKind watches kind from its watermark, on a gRPC stream of its own. A progress notification goes to every
// watch of its stream, including one that was created after etcd computed it, for which it would be a false proof.
func (s *Source) watchKind(ctx context.Context, client *clientv3.Client, kind *commit.Kind, receiver commit.Receiver) error {
	watcher := clientv3.NewWatcher(client)
	defer watcher.Close()
	var requester sync.WaitGroup
	defer requester.Wait()
	watchContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	responses := watcher.Watch(watchContext, s.getKeyPrefix(kind), clientv3.WithPrefix(), clientv3.WithRev(receiver.GetWatermark(kind)+1))
	requester.Go(func() { cancel(requestProgress(watchContext, watcher, kind, receiver)) })
	for response := range responses {
		timer := time.AfterFunc(blockTimeout, func() { cancel(errReceiverBlocked) })
		err := s.forwardResponse(ctx, kind, &response, receiver)
		timer.Stop()
		if err != nil || watchContext.Err() != nil {
			return cmp.Or(context.Cause(watchContext), err)
		}
	}
	return cmp.Or(context.Cause(watchContext), io.ErrUnexpectedEOF)
}

func requestProgress(ctx context.Context, watcher clientv3.Watcher, kind *commit.Kind, receiver commit.Receiver) error {
	limiter := rate.NewLimiter(rate.Every(progressInterval), 1)
	for {
		if err := receiver.WaitForDemand(ctx, kind); err != nil {
			return err
		}
		if err := limiter.Wait(ctx); err != nil {
			return err
		}
		if err := watcher.RequestProgress(ctx); err != nil {
			return fmt.Errorf("request watch progress: %w", err)
		}
	}
}

func (s *Source) forwardResponse(ctx context.Context, kind *commit.Kind, response *clientv3.WatchResponse, receiver commit.Receiver) error {
	if err := response.Err(); err != nil {
		return classifyError(err)
	}
	if response.IsProgressNotify() {
		receiver.AddProgress(kind, response.Header.Revision)
	}
	for index, change := range response.Events {
		// etcd sends all events of a revision in one response.
		if index+1 < len(response.Events) && response.Events[index+1].Kv.ModRevision == change.Kv.ModRevision {
			return commit.NewSharedRevisionError(change.Kv.ModRevision)
		}
		event, err := s.convertEvent(kind, change)
		if err != nil {
			return err
		}
		if err := receiver.AddEvent(ctx, event); err != nil {
			return err
		}
	}
	return nil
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
