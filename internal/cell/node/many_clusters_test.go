package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
)

func formatSmallName(index int) string { return fmt.Sprintf("small-%04d", index) }

// appendToSmallClusters sends version and a heartbeat to each of the first clusterCount small clusters, in one request.
func (c *testCell) appendToSmallClusters(clusterCount int, version int64) {
	var actions []action.Action
	for index := range clusterCount {
		actions = append(actions, buildAction(formatSmallName(index), "acme", version), buildHeartbeat(formatSmallName(index), version))
	}
	require.NoError(c.t, c.submitActions("n1", actions...))
}

func (c *testCell) requireSmallClustersChecked(clusterCount int, version int64) {
	for name, running := range c.nodes {
		c.waitUntilReady(name)
		c.waitUntil(name+" has read the small clusters", func() bool {
			return running.tracker.CountEpochs() >= clusterCount
		})
	}
	c.RunFor(time.Second)
	for name, running := range c.nodes {
		for _, listed := range running.Status().Clusters[:clusterCount] {
			require.Equal(c.t, version, listed.CheckedVersion, "%s on %s", listed.Cluster, name)
		}
		require.False(c.t, running.hasMismatched)
	}
}

// waitForFiles returns a checkpoint of the node name that has step in the files of the first clusterCount small clusters.
func (c *testCell) waitForFiles(name string, clusterCount int, step uint64) (newest *checkpoint.Checkpoint) {
	c.waitUntil(name+" has written the small clusters", func() bool {
		newest = c.nodes[name].checkpoints.Newest()
		return newest != nil && len(newest.Clusters) >= clusterCount &&
			!slices.ContainsFunc(newest.Clusters[:clusterCount], func(listed checkpoint.Cluster) bool { return listed.Step < step })
	})
	return newest
}

func listClusterPaths(source *checkpoint.Checkpoint) (paths []string) {
	for _, listed := range source.Clusters {
		paths = append(paths, listed.GetPath())
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func TestManySmallClustersSharePacksAndSurviveARestartAndACopy(t *testing.T) {
	const clusterCount = maxUnconfirmedCount + 100
	c := startCell(t, 3, truncateEagerly)
	c.appendToSmallClusters(clusterCount, 1)
	c.requireSmallClustersChecked(clusterCount, 1)
	for _, name := range c.names {
		require.LessOrEqual(t, len(listClusterPaths(c.waitForFiles(name, clusterCount, 1))), clusterCount/maxPackedClusters+defaultMinPackedClusters)
	}

	c.machines["n3"].ReplaceDisk(simulated.DiskImage{})
	c.cutAllPower()
	c.waitUntilReady(c.names...)
	c.appendToSmallClusters(clusterCount, 2)
	c.requireSmallClustersChecked(clusterCount, 2)
}

func TestPackIsLinkedUntilItIsSparse(t *testing.T) {
	const clusterCount = 100
	c := startCell(t, 1, truncateEagerly)
	c.appendToSmallClusters(clusterCount, 1)
	first := listClusterPaths(c.waitForFiles("n1", clusterCount, 1))
	require.Len(t, first, 1)

	c.appendToSmallClusters(10, 2)
	require.Subset(t, listClusterPaths(c.waitForFiles("n1", 10, 2)), first)
	c.cutAllPower()
	c.requireSmallClustersChecked(10, 2)

	c.appendToSmallClusters(70, 2)
	c.waitForFiles("n1", 70, 2)
	c.appendToSmallClusters(1, 3)
	c.waitUntil("the sparse pack is gone", func() bool {
		_, isListed := c.nodes["n1"].checkpoints.Newest().FindFile(first[0])
		return !isListed
	})
	c.cutAllPower()
	c.requireSmallClustersChecked(1, 3)
	require.Len(t, c.nodes["n1"].Status().Clusters, clusterCount)
}

func TestDamagedPackIsReplacedFromAPeer(t *testing.T) {
	const clusterCount = 100
	c := startCell(t, 3, truncateEagerly)
	c.appendToSmallClusters(clusterCount, 1)
	c.waitForFiles("n3", clusterCount, 1)
	c.RunFor(5 * time.Second)
	damaged := c.nodes["n3"].checkpoints.Newest()
	require.NotEmpty(t, c.machines["n3"].FlipBit(damaged.Path+"/clusters"))
	failureCount := 0
	for _, listed := range damaged.Clusters {
		if _, err := c.nodes["n3"].loadCluster(damaged, listed, c.nodes["n3"].pipeline.GetClusterOptions()); err != nil {
			require.ErrorIs(t, err, checkpoint.ErrDamaged)
			failureCount++
		}
	}
	require.Equal(t, 1, failureCount)

	c.cutAllPower()
	c.waitUntilReady(c.names...)
	c.appendToSmallClusters(clusterCount, 2)
	c.requireSmallClustersChecked(clusterCount, 2)
}

func TestNoPackIsWrittenBeforeEveryNodeCanReadIt(t *testing.T) {
	const clusterCount = 100
	c := startCell(t, 1, func(options *Options) {
		truncateEagerly(options)
		options.FeatureVersion = feature.Release020
	})
	c.appendToSmallClusters(clusterCount, 1)
	require.Len(t, listClusterPaths(c.waitForFiles("n1", clusterCount, 1)), clusterCount)
}

func TestQuietClustersStayCurrentAndTheirAlertsWaitForNoResultInterval(t *testing.T) {
	const clusterCount = 1200 // The result interval is at its maximum.
	c := startCell(t, 3, useDefaults)
	c.appendToSmallClusters(clusterCount, 1)
	c.requireSmallClustersChecked(clusterCount, 1)
	c.appendToSmallClusters(clusterCount, 2)
	for range 15 {
		c.RunFor(100 * time.Millisecond)
		for name, running := range c.nodes {
			require.Empty(t, running.GetPartialStatus(nil).Clusters, "unchecked on %s", name)
		}
	}
	listed := c.nodes["n2"].GetPartialStatus([]string{formatSmallName(7)}).Clusters
	require.Len(t, listed, 1)
	require.Equal(t, api.StateCurrent, listed[0].State)

	c.appendToSmallClusters(clusterCount, 3)
	violation := buildAction(formatSmallName(clusterCount-1), "acme", 4)
	violation.Body = &action.PutQuota{Tenant: "another-tenant"}
	require.NoError(t, c.submitActions("n1", violation))
	c.RunFor(100 * time.Millisecond)
	require.Len(t, c.readAlerts("n2"), 1)

	c.RunFor(6 * time.Second)
	require.Len(t, c.nodes["n2"].GetPartialStatus(nil).Clusters, clusterCount, "no source has sent a further heartbeat")
}
