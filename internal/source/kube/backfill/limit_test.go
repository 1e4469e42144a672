package backfill

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadPrecedesQueuedCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newLimitedStore(nil, newRegistry().requestCount)
		var startedCount atomic.Int64
		var group sync.WaitGroup
		defer group.Wait()
		for range 20 * maxConcurrentWeight {
			group.Go(func() {
				assert.NoError(t, store.runRequest(t.Context(), countRequest, 1, func() error {
					startedCount.Add(1)
					time.Sleep(time.Second)
					return nil
				}))
			})
		}
		synctest.Wait()
		require.NoError(t, store.runRequest(t.Context(), "read", 1, func() error { return nil }))
		require.LessOrEqual(t, startedCount.Load(), int64(2*maxConcurrentWeight))
	})
}
