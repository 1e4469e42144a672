package lease

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// slowProposer applies each command to table after a second.
type slowProposer struct {
	table        *Table
	commandCount atomic.Int64
}

func (p *slowProposer) Propose(ctx context.Context, _ string, payload []byte) error {
	p.commandCount.Add(1)
	select {
	case <-time.After(time.Second):
		return p.table.ApplyCommand(payload, time.Time{})
	case <-ctx.Done():
		return ctx.Err()
	}
}

// newBusyProposer returns a proposer whose table has clusterCount leases of generation 1, and no free slot for a second.
func newBusyProposer(t *testing.T, clusterCount int) *slowProposer {
	proposer := &slowProposer{table: NewTable()}
	for index := range clusterCount {
		_, err := proposer.table.SwapLease(t.Context(), proposer, strconv.Itoa(index), api.Lease{Holder: "first"})
		require.NoError(t, err)
	}
	for range maxOpenBatches {
		go func() { _, _ = proposer.table.SwapLease(t.Context(), proposer, "other", api.Lease{Generation: 1}) }()
		synctest.Wait()
	}
	proposer.commandCount.Store(0)
	return proposer
}

func TestRenewalsShareACommandAndEachGenerationHasOneWinner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clusterCount = 500
		proposer := newBusyProposer(t, clusterCount)
		var swaps sync.WaitGroup
		var winnerCount atomic.Int64
		for _, holder := range []string{"first", "second"} {
			for index := range clusterCount {
				swaps.Go(func() {
					stored, err := proposer.table.SwapLease(t.Context(), proposer, strconv.Itoa(index), api.Lease{Generation: 1, Holder: holder})
					assert.NoError(t, err)
					assert.Equal(t, uint64(2), stored.Generation)
					if stored.Holder == holder {
						winnerCount.Add(1)
					}
				})
			}
			synctest.Wait()
		}
		swaps.Wait()
		require.Equal(t, int64(clusterCount), winnerCount.Load())
		require.Equal(t, int64(2), proposer.commandCount.Load())
	})
}

func TestRenewalOutlivesTheCallerThatProposesIt(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"before the proposal": 500 * time.Millisecond, "during the proposal": 1500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				proposer := newBusyProposer(t, 2)
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				go func() {
					_, err := proposer.table.SwapLease(ctx, proposer, "0", api.Lease{Generation: 1, Holder: "first"})
					assert.ErrorIs(t, err, context.DeadlineExceeded)
				}()
				synctest.Wait()
				stored, err := proposer.table.SwapLease(t.Context(), proposer, "1", api.Lease{Generation: 1, Holder: "first"})
				require.NoError(t, err)
				require.Equal(t, api.Lease{Generation: 2, Holder: "first"}, stored)
			})
		})
	}
}
