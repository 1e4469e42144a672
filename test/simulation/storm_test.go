package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// slowObserveWorker starts every task alike late, which keeps their order. So the incidents trail the verdict store.
type slowObserveWorker slowWorker

func (w slowObserveWorker) Submit(task, completion func()) {
	c := w.loop.cell
	if c.observeCount++; c.observeDelay == 0 {
		w.Worker.Submit(task, completion)
		return
	}
	w.loop.PostAfter(c.observeDelay, func() { w.Worker.Submit(task, completion) })
}

// Bursts of hundreds of alerts are paced as storms, are published in two stages, and fill blocks of the feed.
func TestStormsThroughRandomFaults(t *testing.T) {
	const burstCount, burstActionCount = 8, 400
	replicatest.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		c := startCellWith(t, world, 3, drawOptions(world.NewRandom()), func(config *simulator.Config) {
			config.SnapshotRate, config.LossRate = 0, 0
			config.Release = simulator.Release{ErrorProbability: 0.9, EndActionCount: math.Inf(1)}
		})
		c.observeDelay = 30 * time.Millisecond
		world.RunFor(warmUpPeriod)
		c.operator.isRunning = true
		c.operator.applyConfig()
		for range burstCount {
			world.Schedule(simulated.DrawDuration(c.random, 0, faultPeriod), func() { c.source.commitActions(burstActionCount) })
		}
		c.ScheduleFaults(faultPeriod, seed%3 == 0)
		world.RunFor(faultPeriod + simulated.MaxFaultDuration)
		c.requireCompletion()
		require.Positive(t, c.observeCount, "no publication had two stages")
	})
}
