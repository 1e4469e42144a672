package node

import (
	"bytes"
	"io"
	"io/fs"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// neighborCluster shares the action log of testCluster.
var neighborCluster = findName("neighbor-", func(name string) bool { return testRouting.SelectShard(name) == testRouting.SelectShard(testCluster) })

// appendToNeighbor sends neighborCluster one safe action every 100 ms for duration, and returns the last version.
func (c *testCell) appendToNeighbor(lastVersion int64, duration time.Duration) int64 {
	for range duration / (100 * time.Millisecond) {
		lastVersion++
		safe := action.Action{Cluster: neighborCluster, Version: lastVersion, PrevVersion: lastVersion - 1, Body: &action.PutQuota{Tenant: "acme"}}
		require.NoError(c.t, c.submitActions("n1", safe))
		c.RunFor(100 * time.Millisecond)
	}
	return lastVersion
}

func (c *testCell) requireNeighborChecked(version int64) {
	for name := range c.nodes {
		c.waitUntil(name+" has checked the neighbor", func() bool { return c.getClusterStatus(name, neighborCluster).CheckedVersion == version })
	}
}

func (c *testCell) cutAllPower() {
	for _, name := range c.names {
		c.machines[name].CutPower()
	}
	c.startNodes(c.names...)
}

func (c *testCell) takeBackup(name string) (written *checkpoint.Checkpoint) {
	require.NoError(c.t, c.runRequest(func(done func(error)) {
		c.nodes[name].checkpointer.takeBackup(func(result *checkpoint.Checkpoint, err error) {
			written = result
			done(err)
		})
	}))
	return written
}

// createCounter counts the files that a node creates under each base name.
type createCounter map[string]int

func (counts createCounter) countCreations(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpCreate {
		counts[path.Base(operation.Path)]++
	}
	return nil
}

// restartWithInjector restarts a node on a disk that passes each operation to inject first.
func (c *testCell) restartWithInjector(name string, inject errorfs.InjectorFunc) {
	options := c.nodes[name].options
	options.Cluster.ApplyWork = nil
	host := c.machines[name].Start()
	host.Disk = errorfs.Wrap(host.Disk, inject)
	started, err := Open(host, options)
	require.NoError(c.t, err)
	c.nodes[name] = started
}

func TestIdleClusterIsNotWrittenAndPinsNoLog(t *testing.T) {
	c := startCell(t, 1, truncateEagerly)
	c.appendActions("n1", time.Second)
	c.RunFor(4 * time.Second)
	counts := createCounter{}
	c.restartWithInjector("n1", counts.countCreations)
	c.waitUntilReady("n1")
	idle, _ := c.nodes["n1"].checkpoints.Newest().FindCluster(testCluster)

	neighborVersion := c.appendToNeighbor(0, 8*time.Second)
	require.Zero(t, counts[path.Base(checkpoint.GetClusterPath(testCluster))])
	require.Greater(t, counts[path.Base(checkpoint.GetClusterPath(neighborCluster))], 2)
	require.Greater(t, c.nodes["n1"].listTruncatedIndexes()[idle.Group], idle.CoveredIndex)
	c.cutAllPower()
	c.requireEqualEvaluation()
	c.requireNeighborChecked(neighborVersion)
}

func TestStuckClusterPinsNoLog(t *testing.T) {
	for name, activeTime := range map[string]time.Duration{"with a file": 3 * time.Second, "in its first step": 0} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, truncateEagerly)
			c.appendActions("n1", activeTime)
			c.pauseCluster(testCluster, c.names...)
			c.appendActions("n1", 2*time.Second)
			group := testRouting.SelectShard(testCluster)
			lastIndex := c.nodes["n1"].log.GetCommitIndex(group)
			neighborVersion := c.appendToNeighbor(0, 15*time.Second)
			for _, running := range c.nodes {
				require.Greater(t, running.listTruncatedIndexes()[group], lastIndex)
			}

			// One node has to get the carried input from a peer.
			c.machines["n3"].ReplaceDisk(simulated.DiskImage{})
			c.cutAllPower()
			c.requireEqualEvaluation()
			c.requireNeighborChecked(neighborVersion)
			c.RunFor(5 * time.Second)
			_, isCarried := c.nodes["n1"].checkpoints.Newest().FindFile(getCarriedInputPath(group))
			require.False(t, isCarried, "the input is in the cluster's file again")
		})
	}
}

// The node that takes the backup is behind the published results in one case, and all nodes are behind the log in the other.
func TestBackupCarriesWhatItsClustersLack(t *testing.T) {
	for name, pausedNodes := range map[string][]string{"published": {"n2"}, "acknowledged": {"n1", "n2", "n3"}} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, truncateEagerly)
			c.appendActions("n1", 3*time.Second)
			c.pauseCluster(testCluster, pausedNodes...)
			c.appendActions("n1", time.Second)
			neighborVersion := c.appendToNeighbor(0, time.Second)
			var archive bytes.Buffer
			require.NoError(t, c.nodes["n2"].checkpoints.WriteArchive(&archive, c.takeBackup("n2")))

			for _, name := range c.names {
				c.machines[name].CutPower()
				c.machines[name].ReplaceDisk(simulated.DiskImage{})
				_, err := RestoreBackup(c.machines[name].Start().Disk, "data", bytes.NewReader(archive.Bytes()), RestoreOptions{})
				require.NoError(t, err)
			}
			c.startNodes(c.names...)
			c.requireEqualEvaluation()
			c.requireNeighborChecked(c.appendToNeighbor(neighborVersion, 3*time.Second))
			c.cutAllPower()
			c.requireEqualEvaluation()
		})
	}
}

func TestDamagedClusterFileIsWrittenAgainFromMemory(t *testing.T) {
	c := startCell(t, 1, truncateEagerly)
	c.appendActions("n1", 3*time.Second)
	c.RunFor(4 * time.Second)
	running := c.nodes["n1"]
	require.NotEmpty(t, c.machines["n1"].FlipBit(running.checkpoints.Newest().Path+"/clusters"))
	c.appendToNeighbor(0, 3*time.Second)
	require.ErrorIs(t, running.checkpoints.WriteArchive(io.Discard, c.takeBackup("n1")), checkpoint.ErrDamaged, "the file is still shared")

	running.checkpointer.nextScrubAt = 0
	c.RunFor(time.Second)
	require.NoError(t, running.checkpoints.Verify(running.checkpoints.Newest()))
	c.cutAllPower()
	c.requireEqualEvaluation()
}

func TestLackOfFileDescriptorsCondemnsNoCheckpoint(t *testing.T) {
	c := startCell(t, 1, truncateEagerly)
	c.appendActions("n1", 4*time.Second)
	isExhausted := false
	c.restartWithInjector("n1", func(operation errorfs.Op) error {
		if isExhausted && operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, checkpointsDirectoryName) {
			return &fs.PathError{Op: "open", Path: operation.Path, Err: syscall.EMFILE}
		}
		return nil
	})
	isExhausted = true
	require.False(t, c.RunUntil(10*time.Second, c.nodes["n1"].Ready))
	require.ErrorIs(t, c.nodes["n1"].loader.lastFailure, syscall.EMFILE)
	isExhausted = false
	c.requireEqualEvaluation()
}

func TestClusterThatDivergesAgainIsTakenFromAPeer(t *testing.T) {
	var c *testCell
	isFaulty := false
	c = startCell(t, 3, func(options *Options) {
		truncateEagerly(options)
		name := options.Name
		options.Cluster.ApplyWork = func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
			output, err := work.ApplyTo(target)
			if isFaulty && name == "n3" && c.countDownloads(name) == 0 {
				output.Alerts = nil
			}
			return output, err
		}
	})
	c.appendActions("n1", 3*time.Second)
	isFaulty = true
	c.appendActions("n1", 3*time.Second)
	c.requireEqualEvaluation()
	require.Equal(t, 1, c.countDownloads("n3"))
}
