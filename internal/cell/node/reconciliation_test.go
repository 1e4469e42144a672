package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

func (c *testCell) restartWithEmptyDisk(name string) {
	c.killNode(name)
	c.machines[name].ReplaceDisk(simulated.DiskImage{})
	c.startNodes(name)
}

func (c *testCell) listAlertIDs(name string) (ids []string) {
	for _, alert := range c.readAlerts(name) {
		ids = append(ids, alert.ID)
	}
	return ids
}

// recoverFromN3 gives up the disks of n1 and n2.
func (c *testCell) recoverFromN3() {
	c.killNode("n2")
	c.restartWithEmptyDisk("n1")
	c.RunFor(2 * time.Second)
	require.NoError(c.t, c.nodes["n1"].log.ForceRecovery())
	c.Network.IsDropped = nil
	c.waitUntilReady("n1", "n3")
}

func TestForcedRecoveryWithResultsBeyondTheActionLogs(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	c.dropActionLogEntries("n3")
	c.appendActions("n1", time.Second)
	var newCluster []action.Action
	for version := range int64(2 * violationPeriod) {
		newCluster = append(newCluster, buildAction("new", "tenant", version+1))
	}
	require.NoError(t, c.submitActions("n1", newCluster[:violationPeriod]...))
	c.RunFor(200 * time.Millisecond)
	expected := append(c.listAlertIDs("n1"), "eu-1:150", "new:20")
	c.recoverFromN3()

	require.EqualValues(t, 70, c.getClusterStatus("n3", testCluster).CheckedVersion)
	require.Zero(t, c.getClusterStatus("n3", "new").CheckedVersion)
	require.NoError(t, c.submitActions("n3", buildActions(71, 150)...))
	c.RunFor(time.Second)
	require.NoError(t, c.submitActions("n3", newCluster...))
	c.restartWithEmptyDisk("n2") // It replays the lost results and the new input together.
	c.waitUntilReady(c.names...)
	c.RunFor(time.Second)
	for _, name := range c.names {
		require.Equal(t, expected, c.listAlertIDs(name))
		require.False(t, c.nodes[name].hasMismatched)
		require.Contains(t, strings.Join(c.nodes[name].Status().Warnings, "\n"), "may be lost")
	}
}

func (c *testCell) dropActionLogEntries(recipient string) {
	c.Network.IsDropped = func(_, to string, lane platform.Lane, _ int) bool {
		return to == recipient && lane == platform.LaneEntries
	}
}

// The paused cluster keeps the checkpoint's position below its neighbor's file.
func TestForcedRecoveryWithACheckpointBeyondTheActionLogs(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	c.killNode("n3")
	c.appendActions("n1", 4*time.Second)
	for _, running := range c.nodes {
		running.options.CheckpointInterval = time.Hour
	}
	c.RunFor(time.Second)
	c.pauseCluster(testCluster, "n1", "n2")
	c.appendActions("n1", 200*time.Millisecond)
	neighborVersion := c.appendToNeighbor(0, 2*time.Second)
	c.dropActionLogEntries("n3")
	c.startNodes("n3")
	c.waitUntil("n3 has loaded a checkpoint", func() bool { return c.getClusterStatus("n3", neighborCluster).CheckedVersion == neighborVersion })
	c.recoverFromN3()
	c.requireNeighborChecked(c.appendToNeighbor(neighborVersion, time.Second))
}

func TestForcedRecoveryEndsACoverageGapThatItLoses(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	require.NoError(t, c.submitActions("n1", buildActions(1, 20)...))
	c.requireChecked(20)
	c.dropActionLogEntries("n3")
	gaps := []action.CoverageGap{{Reason: "no permission", Rules: []string{"device-conflict"}}}
	require.NoError(t, c.submitActions("n1", action.Action{Cluster: testCluster, Version: 21, PrevVersion: 20, Body: &action.PutCoverage{Gaps: gaps}}))
	c.RunFor(200 * time.Millisecond)
	c.recoverFromN3()
	require.NoError(t, c.submitActions("n3", buildActions(21, 25)...))
	c.RunFor(time.Second)
	require.Equal(t, api.WindowClear, c.getWindow("n3", 22, 25))
}
