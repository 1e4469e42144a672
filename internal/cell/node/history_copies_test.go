package node

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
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

// replaceAllDisksWithoutFetch loses the sealed history.
func (c *testCell) replaceAllDisksWithoutFetch() {
	for _, name := range []string{"n3", "n2"} {
		c.replaceDiskWithoutFetch(name)
	}
	c.machines["n1"].ReplaceDisk(simulated.DiskImage{})
	c.startNodes("n1")
	c.waitUntilReady(c.names...)
	c.isFetchBlocked = false
}

func TestDuplicateOfLostHistoryDoesNotStopItsCluster(t *testing.T) {
	for name, prepare := range map[string]func(*testCell){"lost digest": func(*testCell) {}, "expired digest": (*testCell).expireDigests} {
		t.Run(name, func(t *testing.T) {
			c := startCellWithHistory(t)
			prepare(c)
			c.replaceAllDisksWithoutFetch()
			require.NoError(t, c.submitActions("n1", buildActions(100, 100)[0], buildAction(testCluster, "conflicting", 201), buildHeartbeat(testCluster, 300)))
			c.appendBatch(1)
			c.RunFor(3 * time.Second)
			// A node that replays the duplicate comes to the same result.
			c.machines["n2"].CutPower()
			c.startNodes("n2")
			c.waitUntilReady("n2")
			c.appendActions("n1", 3*time.Second)
			c.RunFor(time.Second)
			for _, name := range c.names {
				require.Equal(t, c.lastVersion, c.getClusterStatus(name, testCluster).CheckedVersion)
				require.False(t, c.nodes[name].hasMismatched)
				store, err := c.nodes[name].Verdicts()
				require.NoError(t, err)
				if result, err := store.Window(testCluster, 201, 201); !kv.IsLost(err) {
					require.NoError(t, err)
					require.Equal(t, api.WindowUnchecked, result)
				}
			}
		})
	}
}

func TestHistoryOfAStoppedNodeIsNotLost(t *testing.T) {
	c := startCellWithHistory(t)
	for _, name := range []string{"n3", "n2"} {
		c.replaceDiskWithoutFetch(name)
	}
	c.killNode("n1")
	c.isFetchBlocked = false
	c.RunFor(3 * time.Second)
	require.NoError(t, c.submitActions("n2", buildAction(testCluster, "conflicting", 201)))
	c.RunFor(5 * time.Second)
	c.startNodes("n1")
	c.requireEqualEvaluation()
	require.Equal(t, []api.SourceFault{{Version: 201, Kind: api.FaultConflictingDuplicate}}, c.getClusterStatus("n2", testCluster).SourceFaults)
}

func TestReplacementOfEachDiskOnceAllAreReadyKeepsTheHistory(t *testing.T) {
	c := startCellWithHistory(t)
	isAnyAtRisk := func() bool {
		return slices.ContainsFunc(c.names, func(name string) bool { return c.nodes[name].IsHistoryAtRisk() })
	}
	c.replaceDiskWithoutFetch("n3")
	require.False(t, isAnyAtRisk(), "a majority has the history")
	c.replaceDiskWithoutFetch("n2")
	c.RunFor(time.Minute)
	require.True(t, c.nodes["n2"].IsHistoryAtRisk() && c.nodes["n3"].IsHistoryAtRisk())
	require.False(t, c.nodes["n1"].IsHistoryAtRisk())

	c.isFetchBlocked = false
	c.waitUntil("the history is safe", func() bool { return !isAnyAtRisk() })
	c.machines["n1"].ReplaceDisk(simulated.DiskImage{})
	c.startNodes("n1")
	c.requireEqualEvaluation()
}

func TestNodesAreReadyWhileNoneHasTheHistory(t *testing.T) {
	c := startCellWithHistory(t)
	c.replaceAllDisksWithoutFetch()
	c.RunFor(3 * time.Second)
	for _, name := range c.names {
		require.False(t, c.nodes[name].IsHistoryAtRisk())
	}
}

func TestCellThatHasLostHistoryCanBeBackedUp(t *testing.T) {
	lost := startCellWithHistory(t)
	lost.replaceAllDisksWithoutFetch()
	lost.appendActions("n1", 3*time.Second)
	var backup bytes.Buffer
	require.NoError(t, lost.runRequest(func(done func(error)) {
		lost.nodes["n1"].TakeBackupAsync(t.Context(), func(written *checkpoint.Checkpoint, err error) {
			if err == nil {
				err = lost.nodes["n1"].WriteArchive(&backup, written)
			}
			done(err)
		})
	}))
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			c := startCell(t, nodeCount, useDefaults)
			c.restoreNodes(backup.Bytes(), c.names...)
			c.waitUntilReady(c.names...)
			c.lastVersion = lost.lastVersion
			require.NoError(t, c.submitActions("n1", buildActions(100, 100)...))
			c.appendBatch(violationPeriod)
			c.RunFor(5 * time.Second)
			require.Equal(t, c.lastVersion, c.getClusterStatus("n1", testCluster).CheckedVersion)
			store, err := c.nodes["n1"].Verdicts()
			require.NoError(t, err)
			_, err = store.FindAlert(testCluster, violationPeriod)
			require.True(t, kv.IsLost(err), "%v", err)
			_, err = store.FindAlert(testCluster, c.lastVersion/violationPeriod*violationPeriod)
			require.NoError(t, err)
		})
	}
}

func TestOpenBugLostHistoryBlocksMoves(t *testing.T) {
	c := startCellWithHistory(t)
	c.replaceAllDisksWithoutFetch()
	c.RunFor(3 * time.Second)
	store, err := c.nodes["n1"].Verdicts()
	require.NoError(t, err)
	_, err = store.FindAlert(testCluster, violationPeriod)
	require.True(t, kv.IsLost(err), "the bug is fixed: remove its known issue: %v", err)
	require.ErrorIs(t, c.nodes["n1"].CheckHistory(), ErrUnavailable)
	t.Skip("expected failure")
}
