package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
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
