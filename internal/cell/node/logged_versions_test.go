package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// restartWithoutQuorum returns as soon as n1 would serve its API.
func (c *testCell) restartWithoutQuorum() {
	for _, name := range c.names {
		c.killNode(name)
	}
	c.startNodes("n1")
	c.waitUntil("n1 has read its log", func() bool {
		select {
		case <-c.nodes["n1"].logged.finished:
			return true
		default:
			return false
		}
	})
}

func TestEveryStatusAfterARestartHasTheVersionsOnDisk(t *testing.T) {
	for name, testCase := range map[string]struct {
		configure    func(*Options)
		firstVersion int64
		isPaused     bool
	}{
		"in the log":                   {useDefaults, 11, false},
		"behind a gap in a checkpoint": {truncateEagerly, 12, false},
		"in carried input":             {truncateEagerly, 11, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, testCase.configure)
			require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
			c.RunFor(3 * time.Second)
			if testCase.isPaused {
				c.pauseCluster(testCluster, c.names...)
			}
			require.NoError(t, c.submitActions("n1", buildActions(testCase.firstVersion, 20)...))
			c.appendToNeighbor(0, 15*time.Second)
			c.restartWithoutQuorum()
			isOutdated := func() bool { return *c.getClusterStatus("n1", testCluster).UncheckedUpToVersion != 20 }
			require.False(t, isOutdated() || c.RunUntil(3*time.Second, isOutdated))
		})
	}
}

func TestRestartWithoutQuorumOmitsADeletedCluster(t *testing.T) {
	// Only a later entry stores the commit index of the deletion's result.
	for name, laterInput := range map[string]time.Duration{"idle cell": 0, "later entries": time.Second} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, useDefaults)
			c.appendActions("n1", time.Second)
			c.proposeLifecycle("n1", cluster.Delete, 1)
			c.RunFor(time.Second)
			c.appendToNeighbor(0, laterInput)
			c.restartWithoutQuorum()
			c.RunFor(2 * time.Second)
			require.Zero(t, c.getClusterStatus("n1", testCluster))
			require.Empty(t, c.nodes["n1"].GetClusterStatus(testCluster).Clusters)
		})
	}
}

func TestRestartWithoutQuorumListsTheEpochAfterADeletion(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	c.proposeLifecycle("n1", cluster.Delete, 1)
	c.RunFor(time.Second)
	require.NoError(t, c.submitActions("n1", buildAction(testCluster+"@2", "tenant", 1)))
	c.restartWithoutQuorum()
	c.RunFor(2 * time.Second)
	require.EqualValues(t, 1, *c.getClusterStatus("n1", testCluster+"@2").UncheckedUpToVersion)
}

func TestNoStatusAfterARestartListsADeletedCluster(t *testing.T) {
	for name, interval := range map[string]time.Duration{"in the log": time.Hour, "in a checkpoint": time.Second} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, func(options *Options) { options.CheckpointInterval = interval })
			c.appendActions("n1", 3*time.Second)
			c.nodes["n1"].options.CheckpointInterval = time.Hour
			c.RunFor(3 * time.Second)
			c.proposeLifecycle("n1", cluster.Delete, 1)
			c.RunFor(100 * time.Millisecond)
			c.restartWithoutQuorum()
			isListed := func() bool { return len(c.nodes["n1"].Status().Clusters) > 0 }
			require.False(t, isListed() || c.RunUntil(3*time.Second, isListed))
		})
	}
}

func TestRestartListsAClusterWhoseDeletionHadNoEffect(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	stale := cluster.Input{Lifecycle: &cluster.Lifecycle{Kind: cluster.Delete, Name: testCluster, Generation: 5}}
	c.nodes["n1"].log.Propose(testRouting.SelectShard(testCluster), stale.Encode(), func(_ uint64, err error) { require.NoError(t, err) })
	c.appendToNeighbor(0, time.Second)
	c.restartWithoutQuorum()
	require.Equal(t, c.lastVersion, *c.getClusterStatus("n1", testCluster).UncheckedUpToVersion)
}
