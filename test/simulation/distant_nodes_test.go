package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

// distantNetwork has a round trip of 80 ms with 20 ms of jitter, and loses 1% of its packets. A message has a few of them.
var distantNetwork = simulated.NetworkConditions{
	MinDelay: 40 * time.Millisecond, MaxDelay: 60 * time.Millisecond, RetransmissionRate: 0.02, RetransmissionDelay: 150 * time.Millisecond,
}

func TestAlertDelayThroughFailoverOfDistantNodes(t *testing.T) {
	replicatest.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		options := node.Options{Routing: ingest.Routing{ShardCount: 4}, Replica: replica.Options{SegmentBytes: 128 << 10}}
		c := startCell(t, simulated.NewWorld(seed), 3, options)
		c.world.Network = distantNetwork
		c.world.RunFor(2*warmUpPeriod + simulated.DrawDuration(c.random, 0, time.Second))
		var victim string
		require.True(t, c.world.RunUntil(warmUpPeriod, func() bool {
			victim = c.processes["n1"].GetLeadership(replica.ControlGroup).Leader
			return victim != ""
		}))
		var delays []time.Duration
		c.checker.observeAlert = func(name string, delay time.Duration) {
			if name != victim {
				delays = append(delays, delay)
			}
		}
		c.StopNode(victim)
		c.world.RunFor(2 * warmUpPeriod)
		t.Logf("longest alert delay %d ms", slices.Max(delays).Milliseconds())
		require.Less(t, slices.Max(delays), 3*time.Second)
		c.StartNode(victim)
		c.requireCompletion()
	})
}
