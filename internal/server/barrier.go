package server

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

// sharedBarrier lets concurrent requests share one linearizable read.
type sharedBarrier struct {
	running    singleflight.Group
	startCount atomic.Uint64
}

// wait returns the result of a call of read that started after wait was called.
func (b *sharedBarrier) wait(ctx context.Context, read func(context.Context) error) error {
	for earlierCount := b.startCount.Load(); ; {
		results := b.running.DoChan("", func() (any, error) {
			number := b.startCount.Add(1)
			ctx, cancel := context.WithTimeout(context.Background(), commitTimeout)
			defer cancel()
			return number, read(ctx)
		})
		select {
		case <-ctx.Done():
			return ctx.Err()
		case result := <-results:
			if result.Val.(uint64) > earlierCount {
				return result.Err
			}
		}
	}
}
