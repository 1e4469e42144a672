package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

func (c *testCell) countDownloads(name string) int {
	return int(testutil.ToFloat64(c.nodes[name].metrics.checkpointDownloads))
}

// requireEqualEvaluation requires that the nodes compute the same results for further actions.
func (c *testCell) requireEqualEvaluation() {
	c.t.Helper()
	c.requireChecked(c.lastVersion)
	for _, running := range c.nodes {
		running.hasMismatched = false
	}
	c.appendActions("n1", time.Second)
	c.requireChecked(c.lastVersion)
	for name, running := range c.nodes {
		require.False(c.t, running.hasMismatched, "on %s", name)
	}
}

func (c *testCell) damageNewestCheckpoint(name string) {
	require.NotEmpty(c.t, c.machines[name].FlipBit(c.nodes[name].checkpoints.Newest().Path+"/"+verdictsDirectoryName))
}

func TestRestartContinuesFromTheLocalCheckpoint(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	for range 3 {
		c.appendActions("n1", 3*time.Second)
		for _, name := range c.names {
			require.Positive(t, c.nodes[name].listTruncatedIndexes()[0])
			c.machines[name].CutPower()
		}
		c.startNodes(c.names...)
		_, err := c.nodes["n1"].Verdicts()
		require.ErrorIs(t, err, ErrUnavailable)
		c.requireEqualEvaluation()
		for _, name := range c.names {
			require.Zero(t, c.countDownloads(name), "on %s", name)
		}
	}
}

func TestNodeCatchesUpFromAPeerCheckpoint(t *testing.T) {
	for name, stopNode := range map[string]func(c *testCell, oldDisk simulated.DiskImage){
		"intact disk": func(c *testCell, _ simulated.DiskImage) { c.machines["n3"].Kill() },
		"old disk":    func(c *testCell, oldDisk simulated.DiskImage) { c.machines["n3"].ReplaceDisk(oldDisk) },
		"empty disk":  func(c *testCell, _ simulated.DiskImage) { c.machines["n3"].ReplaceDisk(simulated.DiskImage{}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, truncateEagerly)
			c.appendActions("n1", 2*time.Second)
			oldDisk := c.machines["n3"].CopyDisk()
			c.appendActions("n1", 2*time.Second)
			stopNode(c, oldDisk)
			c.appendActions("n1", 4*time.Second)
			c.startNodes("n3")
			c.appendActions("n1", 2*time.Second)
			c.requireEqualEvaluation()
			require.Positive(t, c.countDownloads("n3"))
		})
	}
}

func TestPeriodicCheckpointWaitsForAPeersCheckpoint(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	writing, waiting := &c.nodes["n1"].checkpointer, &c.nodes["n2"].checkpointer
	for _, test := range []struct {
		isPeerWriting, expectedDue bool
		age                        time.Duration
	}{
		{isPeerWriting: true, age: DefaultCheckpointInterval},
		{isPeerWriting: true, age: DefaultCheckpointInterval * 3 / 2, expectedDue: true},
		{age: DefaultCheckpointInterval, expectedDue: true},
	} {
		writing.job = nil
		if test.isPeerWriting {
			writing.job = &checkpointJob{}
		}
		waiting.attemptedAt = waiting.Clock.Elapsed()
		c.RunFor(2 * tickInterval)
		waiting.attemptedAt = waiting.Clock.Elapsed() - test.age
		require.Equal(t, test.expectedDue, waiting.isDue(), "%+v", test)
	}
}

func TestStartingNodeDownloadsACurrentCheckpoint(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	for attempt := range 8 {
		c.killNode("n3")
		lastIndex := c.nodes["n1"].log.GetStatus().Groups[0].LastIndex
		c.nodes["n1"].options.CheckpointInterval, c.nodes["n2"].options.CheckpointInterval = time.Second, time.Second
		// The leader keeps its log while it keeps the checkpoint that it has served.
		for c.nodes["n1"].log.GetStatus().Groups[0].FirstIndex <= lastIndex+1 {
			c.appendActions("n1", 4*time.Second)
		}
		c.nodes["n1"].options.CheckpointInterval, c.nodes["n2"].options.CheckpointInterval = time.Hour, time.Hour
		c.appendActions("n1", 4*time.Second)
		recentIndex := c.nodes["n1"].pipeline.GetAppliedIndex()
		// The delay decides whether a peer's report or its Raft messages arrive first.
		c.RunFor(time.Second + time.Duration(attempt)*tickInterval/8)
		c.startNodes("n3")
		c.waitUntil("n3 has a peer's checkpoint", func() bool { return c.countDownloads("n3") == 1 })
		require.GreaterOrEqual(t, c.nodes["n3"].checkpoints.Newest().ListIndexes()[0], recentIndex)
		c.requireEqualEvaluation()
	}
}

func TestLagDecidesBetweenReplayAndDownload(t *testing.T) {
	c := startCell(t, 3, func(options *Options) { options.CheckpointInterval, options.MaxReplayActions = time.Second, 400 })
	for downloadCount, downtime := range []time.Duration{3 * time.Second, 20 * time.Second} {
		c.killNode("n3")
		c.appendActions("n1", downtime)
		c.startNodes("n3")
		c.Schedule(time.Second, c.pauseCluster(testCluster, "n3")) // In virtual time, replay is otherwise instant.
		c.requireEqualEvaluation()
		require.Equal(t, downloadCount, c.countDownloads("n3"))
	}
}

// The node's own log has nearly all that its checkpoint lacks.
func TestShortAbsenceCostsNoDownloadHoweverOldTheCheckpointIs(t *testing.T) {
	c := startCell(t, 3, func(options *Options) { options.CheckpointInterval, options.MaxReplayActions = time.Second, 400 })
	c.appendActions("n1", 10*time.Second)
	c.nodes["n3"].options.CheckpointInterval = time.Hour
	c.appendActions("n1", 20*time.Second)
	c.killNode("n3")
	c.appendActions("n1", time.Second)
	c.startNodes("n3")
	c.Schedule(time.Second, c.pauseCluster(testCluster, "n3")) // In virtual time, replay is otherwise instant.
	c.requireEqualEvaluation()
	require.Zero(t, c.countDownloads("n3"))
}

func TestDamagedCheckpointIsRepairedFromAPeer(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	c.appendActions("n1", 3*time.Second)
	c.RunFor(3 * time.Second)
	c.damageNewestCheckpoint("n3")
	c.startNodes("n3")
	c.requireEqualEvaluation()
	require.Equal(t, 1, c.countDownloads("n3"))
}

func TestDamagedCheckpointOfAPeerIsNotInstalled(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	c.appendActions("n1", 3*time.Second)
	c.machines["n3"].Kill()
	c.RunFor(5 * time.Second) // The peers become idle, so that their next checkpoints link the cluster's file.
	require.NotEmpty(t, c.machines["n2"].FlipBit(c.nodes["n2"].checkpoints.Newest().Path+"/clusters"))
	c.damageNewestCheckpoint("n3")
	for _, name := range c.names {
		c.nodes[name].options.CheckpointInterval = time.Hour
	}
	c.startNodes("n3")
	c.waitUntil("the download has failed", func() bool { return c.nodes["n3"].loader.lastFailedPeer == "n2" })
	require.Zero(t, c.countDownloads("n3"))
	c.waitUntil("the sender has replaced its checkpoint", func() bool {
		newest := c.nodes["n2"].checkpoints.Newest()
		return newest != nil && c.nodes["n2"].loader.storage.isBaseUsable && newest == c.nodes["n2"].loader.storage.base
	})
	c.RunFor(time.Second)
	require.NoError(t, c.nodes["n2"].checkpoints.Verify(c.nodes["n2"].checkpoints.Newest()))
	c.requireEqualEvaluation()
}

func TestSingleNodeFallsBackToAnOlderCheckpoint(t *testing.T) {
	c := startCell(t, 1, func(options *Options) {
		truncateEagerly(options)
		options.History = nil
	})
	c.appendActions("n1", 4*time.Second)
	c.damageNewestCheckpoint("n1")
	c.startNodes("n1")
	c.requireEqualEvaluation()
}

func TestSingleNodeWithoutAnIntactCheckpointStops(t *testing.T) {
	c := startCell(t, 1, truncateEagerly)
	c.appendActions("n1", 4*time.Second)
	c.RunFor(3 * time.Second)
	c.damageNewestCheckpoint("n1")
	c.startNodes("n1")
	require.False(t, c.RunUntil(5*time.Second, c.nodes["n1"].Ready))
	require.ErrorContains(t, c.failures["n1"], "restore a backup")
	clear(c.failures)
}

func TestDownloadThatReplayHasOvertakenIsDiscarded(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	c.appendActions("n1", 3*time.Second)
	running := c.nodes["n3"]
	evaluating := running.pipeline
	running.loader.requestDownload("")
	c.appendActions("n1", 4*time.Second)
	require.Equal(t, 1, c.countDownloads("n3"))
	require.Same(t, evaluating, running.pipeline)
	c.machines["n3"].CutPower()
	c.startNodes("n3")
	c.requireEqualEvaluation()
}
