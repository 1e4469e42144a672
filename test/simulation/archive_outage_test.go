package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

func (c *archivedCell) findLeader() string {
	members := c.GetRunning()
	if index := slices.IndexFunc(members, func(name string) bool { return c.services[name].Node.IsControlLeader() }); index >= 0 {
		return members[index]
	}
	return ""
}

func TestFollowerUploadsTheLogsThatTheLeaderLacks(t *testing.T) {
	t.Parallel()
	c := startArchivingCell(t, 1)
	since := c.getTrueTime().Add(time.Second)
	c.world.RunFor(2 * time.Second)
	alertCount, leader := len(c.checker.alerts), c.findLeader()
	c.isStoreDown = true
	c.world.RunFor(20 * time.Second)
	c.StopNode(leader)
	c.GetMachine(leader).ReplaceDisk(simulated.DiskImage{})
	c.StartNode(leader)
	c.waitForStatus(2*time.Minute, "led by the new disk", func(status api.Status) bool { return status.Phase == api.PhaseServing && c.findLeader() == leader })
	c.isStoreDown = false
	until := c.finishArchive()
	c.requireEachViolationOnce(c.checker.alerts[alertCount:], since, until, time.Minute)
}

func TestArchiveCatchesUpAfterLongOutage(t *testing.T) {
	t.Parallel()
	c := startArchivingCell(t, 1)
	since := c.getTrueTime().Add(time.Second)
	c.world.RunFor(2 * time.Second)
	alertCount := len(c.checker.alerts)
	c.isStoreDown = true
	c.world.RunFor(10 * time.Second)
	// The hold is measured in the cell's time.
	c.jumpClocks(time.Hour)
	c.world.RunFor(30 * time.Second)
	c.isStoreDown = false
	c.source.isStopping = true
	c.world.RunFor(40 * time.Second)
	until := c.getArchivedTime().Add(-5 * time.Second)
	require.Greater(t, until.Sub(since), time.Hour)
	c.requireEachViolationOnce(c.checker.alerts[alertCount:], since, until, 2*time.Hour)
}

// checkIndexDuring writes the index while faults run, and then requires each violation once. It calls endFaults in between.
func (c *archivedCell) checkIndexDuring(period time.Duration, startFaults, endFaults func()) {
	since := c.getTrueTime().Truncate(time.Second).Add(time.Second)
	c.world.RunFor(2 * time.Second)
	alertCount := len(c.checker.alerts)
	startFaults()
	c.scheduleStoreFaults(faultPeriod)
	for end := c.world.GetElapsed() + faultPeriod + simulated.MaxFaultDuration; c.world.GetElapsed() < end; c.writeIndexDuringFaults(period) {
		c.world.RunFor(simulated.DrawDuration(c.random, 0, 5*time.Second))
	}
	c.isStoreDown, c.storeFaultRate = false, 0
	endFaults()
	until := c.finishArchive()
	require.NoError(c.t, c.writeIndex(period))
	c.requireEachViolationOnce(c.checker.alerts[alertCount:], since, until, 2*period)
}

// Several nodes upload attempts of one segment, and some arrive after the index of their time is written.
func TestIndexHasEachViolationOnceDespiteLateUploads(t *testing.T) {
	replicatest.RunSeeds(t, 1, func(t *testing.T, seed uint64) {
		c := startArchivingCell(t, seed)
		c.checkIndexDuring(3*time.Second, func() { c.flushPeriodically(new(int)) }, func() {})
	})
}

// The faults make each clock jump by up to an hour, many times.
func TestIndexHasEachViolationOnceThroughFaults(t *testing.T) {
	replicatest.RunSeeds(t, 1, func(t *testing.T, seed uint64) {
		c := startArchivingCell(t, seed)
		c.checkIndexDuring(time.Hour, func() { c.ScheduleFaults(faultPeriod, false) }, func() {
			// No earlier time is later than the end.
			c.jumpClocks(10 * time.Hour)
			c.world.RunFor(5 * time.Second)
		})
	})
}
