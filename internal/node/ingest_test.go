package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/ingest"
	"github.com/to-harbor/plimsoll/internal/replica"
)

func TestDuplicatesInAnyOrderGetOneVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		size    int
		routing ingest.Routing
	}{
		"one node":            {1, testRouting},
		"one shard":           {3, ingest.Routing{ShardCount: 1, ShardsPerCluster: 1}},
		"five nodes, 16 logs": {5, ingest.Routing{ShardCount: 16, ShardsPerCluster: 16}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, test.size, func(options *Options) { options.Routing = test.routing })
			for _, first := range []int64{61, 31, 1} {
				for _, name := range c.names {
					require.NoError(t, c.submitActions(name, buildActions(first, first+39)...))
				}
			}
			c.requireChecked(100)
		})
	}
}

func TestAcknowledgementWaitsForAMajorityOfDisks(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.machines["n2"].HangDisk(200 * time.Millisecond)
	c.machines["n3"].HangDisk(200 * time.Millisecond)
	startedAt := c.GetElapsed()
	require.NoError(t, c.submitActions("n1", buildActions(1, 30)...))
	require.GreaterOrEqual(t, c.GetElapsed()-startedAt, 200*time.Millisecond)

	for _, name := range c.names {
		c.machines[name].CutPower()
	}
	c.startNodes(c.names...)
	c.requireChecked(30)
}

func TestRequestSurvivesTheLossOfALeader(t *testing.T) {
	c := startCell(t, 3, func(options *Options) { options.Routing.ShardsPerCluster = options.Routing.ShardCount })
	leader, followers := c.findRoles()
	require.NoError(t, c.submitActions(followers[0], buildActions(1, 30)...))
	c.killNode(leader)
	require.NoError(t, c.submitActions(followers[0], buildActions(31, 60)...))
	c.requireChecked(60)
}

func TestOverloadIsRefusedBeforeAcknowledgement(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	actions := buildActions(1, 9)
	for len(actions) < 16<<10 {
		actions = append(actions, actions...)
	}
	var acknowledgedCount, refusedCount int
	for range 80 {
		c.nodes["n1"].SubmitAsync(ingest.NewRequest(actions), func(err error) {
			if err == nil {
				acknowledgedCount++
			} else {
				require.ErrorIs(t, err, ErrOverloaded)
				refusedCount++
			}
		})
	}
	c.waitUntil("every request has ended", func() bool { return acknowledgedCount+refusedCount == 80 })
	require.Equal(t, 2+15, acknowledgedCount, "2 requests are replicated at once, and 15 can wait")
	c.requireChecked(9)
}

func TestLaggingEvaluationRefusesRequests(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	resume := c.suspendEvaluation(c.names...)
	actions := buildActions(1, 10)
	for len(actions) < 64<<10 {
		actions = append(actions, actions...)
	}
	require.NoError(t, c.submitActions("n1", actions...))
	c.RunFor(500 * time.Millisecond)
	for _, name := range c.names {
		c.Schedule(700*time.Millisecond, func() { require.ErrorIs(t, c.nodes[name].CheckOverload(), ErrOverloaded) })
		require.ErrorIs(t, c.submitActions(name, buildActions(11, 20)...), ErrOverloaded)
	}

	resume()
	c.requireChecked(10)
	c.RunFor(time.Second)
	require.NoError(t, c.submitActions("n2", buildActions(11, 20)...))
	c.requireChecked(20)
}

func TestNodeThatLagsBehindTheCellRefusesWithoutQueueing(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	resume := c.suspendEvaluation(followers[0])
	require.NoError(t, c.submitActions(leader, slices.Repeat(buildActions(1, 10), 7000)...))
	c.RunFor(600 * time.Millisecond)
	require.ErrorContains(t, c.submitActions(followers[0], buildActions(11, 20)...), "overloaded: 0 actions wait for admission")
	require.ErrorIs(t, c.nodes[followers[0]].CheckOverload(), ErrOverloaded)
	require.NoError(t, c.submitActions(followers[1], buildActions(11, 20)...))
	resume()
	c.requireChecked(20)
}

func TestFullDiskRefusesWarnsAndRecovers(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	full, others := c.findRoles()
	c.machines[full].SetDiskFull(true)
	c.RunFor(time.Second)
	require.ErrorContains(t, c.submitActions(full, buildActions(1, 1)...), "disk space")
	c.appendActions(others[0], 5*time.Second)
	require.NotEmpty(t, c.nodes[full].Status().Warnings)

	c.machines[others[1]].SetDiskFull(true)
	c.RunFor(time.Second)
	require.Error(t, c.submitActions(others[0], buildActions(1, 1)...), "a majority of the disks is full")
	c.machines[full].SetDiskFull(false)
	c.machines[others[1]].SetDiskFull(false)
	c.requireChecked(c.lastVersion)
}

func TestDrainedNodeStopsWithoutAnElection(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	require.NoError(t, c.runRequest(c.nodes[leader].drain))
	c.killNode(leader)
	stoppedAt := c.GetElapsed()
	require.NoError(t, c.submitActions(followers[0], buildActions(1, 30)...))
	c.requireChecked(30)
	require.Less(t, c.GetElapsed()-stoppedAt, replica.DefaultElectionTimeout/2)
}

func TestLeaderWhoseEvaluationHangsHandsOver(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	c.suspendEvaluation(leader)
	startedAt := c.GetElapsed()
	require.NoError(t, c.submitActions(followers[0], buildActions(1, 30)...))
	c.requireChecked(30)
	require.Less(t, c.GetElapsed()-startedAt, 1500*time.Millisecond)
}
