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

const (
	alertDelayLimit = 1500 * time.Millisecond
	warmUpPeriod    = 7 * time.Second
	outagePeriod    = 4 * time.Second
)

// singleFaults each affect the node victim for outagePeriod.
var singleFaults = []struct {
	name   string
	inject func(c *cell, victim string, others []string)
}{
	{"kill", func(c *cell, victim string, _ []string) {
		c.StopNode(victim)
		c.world.Schedule(outagePeriod, func() { c.StartNode(victim) })
	}},
	{"power loss", func(c *cell, victim string, _ []string) {
		c.GetMachine(victim).CutPower()
		c.world.Schedule(outagePeriod, func() { c.StartNode(victim) })
	}},
	{"pause", func(c *cell, victim string, _ []string) { c.GetMachine(victim).Pause(outagePeriod) }},
	{"hung disk", func(c *cell, victim string, _ []string) { c.GetMachine(victim).HangDisk(outagePeriod) }},
	{"partition", func(c *cell, victim string, others []string) {
		c.world.Schedule(outagePeriod, c.world.Partition([]string{victim}, others))
	}},
	{"outgoing messages lost", func(c *cell, victim string, others []string) {
		c.world.Schedule(outagePeriod, c.world.Block([]string{victim}, others))
	}},
	{"incoming messages lost", func(c *cell, victim string, others []string) {
		c.world.Schedule(outagePeriod, c.world.Block(others, []string{victim}))
	}},
	{"one link cut", func(c *cell, victim string, others []string) {
		c.world.Schedule(outagePeriod, c.world.Partition([]string{victim}, others[:1]))
	}},
	{"flapping partition", func(c *cell, victim string, others []string) {
		c.world.Flap([]string{victim}, others, simulated.DrawDuration(c.random, 50*time.Millisecond, time.Second), outagePeriod)
	}},
}

// TestAlertDelayThroughSingleFault measures in virtual time, so it checks the protocol's timers and not the machine.
func TestAlertDelayThroughSingleFault(t *testing.T) {
	replicatest.RunSeeds(t, 2*uint64(len(singleFaults)), func(t *testing.T, seed uint64) {
		fault := singleFaults[seed%uint64(len(singleFaults))]
		// The simulated disk copies a segment for each write into its padding.
		options := node.Options{Routing: ingest.Routing{ShardCount: 4}, Replica: replica.Options{SegmentBytes: 128 << 10}}
		c := startCell(t, simulated.NewWorld(seed), 3+2*int(seed%2), options)
		c.world.RunFor(warmUpPeriod + simulated.DrawDuration(c.random, 0, time.Second))

		// One node leads every log, so its fault is the one that costs an election. Each fault also hits a random node.
		victim := c.processes["n1"].GetLeadership(replica.ControlGroup).Leader
		if seed/uint64(len(singleFaults))%2 == 1 {
			victim = simulated.Pick(c.random, c.GetMembers())
		}
		var delays []time.Duration
		c.checker.observeAlert = func(name string, delay time.Duration) {
			if name != victim {
				delays = append(delays, delay)
			}
		}
		fault.inject(c, victim, slices.DeleteFunc(c.GetMembers(), func(name string) bool { return name == victim }))
		c.world.RunFor(outagePeriod + warmUpPeriod)
		c.requireCompletion()
		t.Logf("%s: longest alert delay %d ms", fault.name, slices.Max(delays).Milliseconds())
		require.LessOrEqual(t, slices.Max(delays), alertDelayLimit)
	})
}
