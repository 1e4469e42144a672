package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

// startCellWithNewerCheckpointOnN1 returns a cell in which n2 has every action in its log, and no checkpoint.
func startCellWithNewerCheckpointOnN1(t *testing.T, stoppedNames ...string) *testCell {
	c := startCell(t, 3, func(options *Options) {
		options.MaxReplayActions, options.BlockEntryCount, options.CheckpointInterval = 400, 16, time.Hour
		if options.Name == "n1" {
			options.CheckpointInterval = time.Second
		}
	})
	for _, name := range stoppedNames {
		c.killNode(name)
	}
	c.appendBatch(3000)
	c.appendActions("n1", 3*time.Second)
	c.requireChecked(c.lastVersion)
	c.isFetchBlocked = true
	return c
}

func TestRestartKeepsTheSecondCopyOfTheHistory(t *testing.T) {
	for name, restartNodes := range map[string]func(*testing.T) *testCell{
		"third node is down": func(t *testing.T) *testCell {
			c := startCellWithNewerCheckpointOnN1(t, "n3")
			c.killNode("n2")
			c.startNodes("n2")
			return c
		},
		"two nodes restart": func(t *testing.T) *testCell {
			c := startCellWithNewerCheckpointOnN1(t)
			c.killNode("n2")
			c.killNode("n3")
			c.startNodes("n2", "n3")
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := restartNodes(t)
			c.RunFor(3 * time.Second)
			c.machines["n1"].ReplaceDisk(simulated.DiskImage{})
			c.isFetchBlocked = false
			c.startNodes("n1")
			if c.nodes["n3"] == nil {
				c.startNodes("n3")
			}
			c.requireEqualEvaluation()
		})
	}
}

func TestOptionalDownloadIsDiscardedIfAPeerStopsServing(t *testing.T) {
	c := startCellWithNewerCheckpointOnN1(t)
	c.killNode("n2")
	c.startNodes("n2")
	c.waitUntil("n2 downloads", func() bool { return c.nodes["n2"].loader.isDownloading })
	c.nodes["n2"].loader.retryAt = c.nodes["n2"].Clock.Elapsed() + 3*time.Second // This delays the installation.
	c.RunFor(time.Second)
	require.NotNil(t, c.nodes["n2"].loader.downloaded)
	c.killNode("n3")
	c.waitUntilServing("n2")
	c.requireChecked(c.lastVersion)
}

func TestOpenBugDuplicateOfLostHistoryStopsItsCluster(t *testing.T) {
	c := startCellWithHistory(t)
	for _, name := range []string{"n3", "n2"} {
		c.replaceDiskWithoutFetch(name)
	}
	c.machines["n1"].ReplaceDisk(simulated.DiskImage{})
	c.startNodes("n1")
	c.waitUntilReady(c.names...)
	c.isFetchBlocked = false
	c.appendActions("n1", time.Second)
	c.RunFor(time.Second)
	require.Equal(t, c.lastVersion, c.getClusterStatus("n1", testCluster).CheckedVersion)

	require.NoError(t, c.submitActions("n1", buildActions(100, 100)...))
	c.appendBatch(1)
	c.RunFor(20 * time.Second)
	require.Less(t, c.getClusterStatus("n1", testCluster).CheckedVersion, c.lastVersion, "the bug is fixed: remove its known issue")
	t.Skip("expected failure")
}
