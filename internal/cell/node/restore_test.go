package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

func (c *testCell) writeArchive(name string) []byte {
	var archive bytes.Buffer
	require.NoError(c.t, c.nodes[name].checkpoints.WriteArchive(&archive, c.takeBackup(name)))
	return archive.Bytes()
}

// restoreNodes stops the cell, restores archive on the named nodes, and starts every node.
func (c *testCell) restoreNodes(archive []byte, names ...string) {
	for _, name := range c.names {
		c.killNode(name)
	}
	for _, name := range names {
		c.machines[name].ReplaceDisk(simulated.DiskImage{})
		_, err := RestoreBackup(c.machines[name].Start().Disk, "data", bytes.NewReader(archive), RestoreOptions{})
		require.NoError(c.t, err)
	}
	c.startNodes(c.names...)
}

func TestNodeLeftOutOfRestoreKeepsCellFromForming(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	archive, backupVersion := c.writeArchive("n1"), c.lastVersion
	// In the second pass, the cell that is replaced was restored from the same backup.
	for range 2 {
		c.appendActions("n1", time.Second)
		c.restoreNodes(archive, "n1")
		c.RunFor(5 * time.Second)
		require.Equal(t, []api.Wait{{Node: "n1", Reason: "formation", Peers: []string{"n2", "n3"}}}, c.nodes["n1"].Status().Waits)

		c.restoreNodes(archive, "n2", "n3")
		c.lastVersion = backupVersion
		c.requireChecked(backupVersion)
	}
}

func TestCarriedInputAlertsInANewGeneration(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	firstGeneration := c.readAlerts("n1")[0].Generation
	c.pauseCluster(testCluster, c.names...)
	c.appendActions("n1", time.Second)
	c.restoreNodes(c.writeArchive("n1"), c.names...)
	c.requireChecked(c.lastVersion)
	for _, alert := range c.readAlerts("n1") {
		require.Equal(t, alert.Version > c.lastVersion/2, alert.Generation != firstGeneration, alert.ID)
	}
}

func TestRestoredNodeReadsItsLogsWithoutQuorum(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	c.restoreNodes(c.writeArchive("n1"), c.names...)
	c.waitUntilReady(c.names...)
	c.pauseCluster(testCluster, c.names...)
	c.appendActions("n1", time.Second)
	c.appendToNeighbor(0, time.Second) // Its entries store the commit index.
	for _, name := range c.names {
		c.killNode(name)
	}
	c.startNodes("n1")
	c.RunFor(2 * time.Second)
	require.Equal(t, c.lastVersion, *c.getClusterStatus("n1", testCluster).UncheckedUpToVersion)
}

func TestUnfinishedRestoreStartsNoEmptyCell(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	c.appendActions("n1", time.Second)
	archive, options, machine := c.writeArchive("n1"), c.nodes["n1"].options, c.machines["n1"]
	c.killNode("n1")
	machine.ReplaceDisk(simulated.DiskImage{})
	_, err := RestoreBackup(machine.Start().Disk, "data", bytes.NewReader(archive[:len(archive)/2]), RestoreOptions{})
	require.Error(t, err)
	_, err = Open(machine.Start(), options)
	require.ErrorContains(t, err, "has not finished")

	_, err = RestoreBackup(machine.Start().Disk, "data", bytes.NewReader(archive), RestoreOptions{})
	require.NoError(t, err)
	c.startNodes("n1")
	c.requireChecked(c.lastVersion)
}

func TestCellFormedFromEmptyDisksRefusesOldCursor(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	oldAlert := c.readAlerts("n1")[0]
	for _, name := range c.names {
		c.killNode(name)
		c.machines[name].ReplaceDisk(simulated.DiskImage{})
	}
	c.startNodes(c.names...)
	c.waitUntilReady(c.names...)
	c.lastVersion = 0
	c.appendActions("n1", time.Second)
	c.requireChecked(c.lastVersion)
	newAlert := c.readAlerts("n1")[0]
	c.killNode("n2")
	c.startNodes("n2")
	c.requireChecked(c.lastVersion)
	for _, name := range c.names {
		store, err := c.nodes[name].Verdicts()
		require.NoError(t, err)
		require.True(t, store.IsCursorLost(oldAlert.Seq, oldAlert.Generation), name)
		require.True(t, store.IsCursorLost(oldAlert.Seq, 0), "%s accepts a cursor of release 0.1.0", name)
		require.False(t, store.IsCursorLost(newAlert.Seq, newAlert.Generation), name)
		require.False(t, store.IsCursorLost(0, 0), name)
	}
}
