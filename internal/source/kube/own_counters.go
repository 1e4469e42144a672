package kube

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/config"
)

const counterFetchTimeout = 2 * time.Second

// CounterFeed follows the own counters that a cell has for one cluster. It is safe for concurrent use.
type CounterFeed struct {
	Cell    *client.Client
	Cluster string
	// last is nil until the cell has answered.
	last atomic.Pointer[[]config.OwnCounter]
}

// fetchCounters returns the last answer while the cell is unavailable, so that the agent goes on buffering actions.
// Before the first it fails, because a snapshot without the counters would drop their charges.
func (f *CounterFeed) fetchCounters(ctx context.Context) ([]config.OwnCounter, error) {
	ctx, cancel := context.WithTimeout(ctx, counterFetchTimeout)
	defer cancel()
	var fetched []config.OwnCounter
	err := f.Cell.GetOwnCounters(ctx, f.Cluster, &fetched)
	switch last := f.last.Load(); {
	case err == nil:
		f.last.Store(&fetched)
		return fetched, nil
	case last != nil:
		return *last, nil
	case client.IsRetryable(err) || client.IsRedirect(err):
		return nil, fmt.Errorf("read the own counters from the cell: %w", err)
	default:
		// A cell of release 0.1.0 has none. The request for the lease reports a wrong token.
		return nil, nil
	}
}
