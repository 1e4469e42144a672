//go:build faults

package faults_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/faults/inject"
	"github.com/to-harbor/plimsoll/test/harness"
)

// TestManyClusters pauses a follower while each of 4,000 clusters sends one action a second. The time to catch up must
// follow the missed actions, not the number of clusters times the number of missed entries.
func TestManyClusters(t *testing.T) {
	const clusterCount, pauseDuration = 4000, 10 * time.Second
	clustersPerRequest := 1
	if testing.Short() {
		clustersPerRequest = 20
	}
	requestInterval := time.Second * time.Duration(clustersPerRequest) / clusterCount
	faultPath := harness.WriteFile(t, "faults.json", "{}")
	cell, cellClient := harness.StartCell(t, localcell.Options{Environment: []string{inject.FileVariable + "=" + faultPath}})
	follower := cell.Nodes[2]
	stop, cancel := context.WithCancel(t.Context())
	var requests sync.WaitGroup
	var lastVersion int64
	requests.Go(func() {
		for dueTime := time.Now(); stop.Err() == nil; {
			lastVersion++
			for first := 0; first < clusterCount; first += clustersPerRequest {
				dueTime = dueTime.Add(requestInterval)
				time.Sleep(time.Until(dueTime))
				actions := make([]action.Action, clustersPerRequest)
				for index := range actions {
					actions[index] = newAction(fmt.Sprint("cluster-", first+index), lastVersion, &action.PutQuota{Tenant: "acme"})
				}
				requests.Go(func() { assert.NoError(t, cellClient.Send(t.Context(), actions)) })
			}
		}
	})
	waitUntilChecked := func(node *localcell.Node, version int64) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			status, err := node.Client.Status(t.Context())
			require.NoError(c, err)
			require.Equal(c, clusterCount, len(status.Clusters))
			for _, cluster := range status.Clusters {
				require.GreaterOrEqual(c, cluster.CheckedVersion, version, cluster.Cluster)
				require.NotContains(c, []api.Reason{api.ReasonNoQuorum, api.ReasonCatchingUp}, cluster.Reason)
			}
		}, progressTimeout, 20*pollInterval, "on %s", node.Name)
	}
	defer requests.Wait()
	defer cancel()

	waitUntilChecked(follower, 1)
	harness.PauseNode(t, follower)
	time.Sleep(pauseDuration)
	status, err := cell.Nodes[0].Client.Status(t.Context())
	require.NoError(t, err)
	require.NoError(t, follower.Resume())
	start := time.Now()
	waitUntilChecked(follower, status.Clusters[0].CheckedVersion)
	t.Logf("catch-up: %d clusters, at version %d after %.2f s", clusterCount, status.Clusters[0].CheckedVersion, time.Since(start).Seconds())
	if !testing.Short() {
		assert.LessOrEqual(t, time.Since(start), maxCatchUpTime)
	}
	cancel()
	requests.Wait()
	for _, node := range cell.Nodes {
		waitUntilChecked(node, lastVersion)
	}
}
