package fleet

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"
)

const moveTimeout = time.Hour

// Executor runs the steps of a move, and waits for them. key is equal for equal steps.
type Executor func(ctx context.Context, key string, steps func(context.Context) error) error

// NewDetachedExecutor returns an Executor whose steps outlive ctx, so that a lost connection does not leave a cluster
// fenced. A repeated request joins the steps that are running.
func NewDetachedExecutor() Executor {
	var running singleflight.Group
	return func(ctx context.Context, key string, steps func(context.Context) error) error {
		results := running.DoChan(key, func() (any, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), moveTimeout)
			defer cancel()
			return nil, steps(ctx)
		})
		select {
		case result := <-results:
			return result.Err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
