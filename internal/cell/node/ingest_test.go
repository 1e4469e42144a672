package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

func TestDuplicatesInAnyOrderGetOneVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		size    int
		routing ingest.Routing
	}{
		"one node":            {1, testRouting},
		"one shard":           {3, ingest.Routing{ShardCount: 1}},
		"five nodes, 16 logs": {5, ingest.Routing{ShardCount: 16}},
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
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	require.NoError(t, c.submitActions(followers[0], buildActions(1, 30)...))
	c.killNode(leader)
	require.NoError(t, c.submitActions(followers[0], buildActions(31, 60)...))
	c.requireChecked(60)
}

func TestOverloadIsRefusedBeforeAcknowledgement(t *testing.T) {
	const requestCount = 40
	c := startCell(t, 3, func(options *Options) { options.MemoryLimitBytes = 1 << 40 })
	actions := slices.Repeat(buildActions(1, 9), 2000)
	var acknowledgedCount, refusedCount int
	for range requestCount {
		c.nodes["n1"].SubmitAsync(ingest.NewRequest(actions), func(err error) {
			if err == nil {
				acknowledgedCount++
			} else {
				require.ErrorIs(t, err, ErrOverloaded)
				refusedCount++
			}
		})
	}
	require.NoError(t, c.submitActions("n1", buildAction(findNeighbour(), "tenant", 1)))
	require.Less(t, acknowledgedCount, 5, "another cluster of the log takes turns with the queue")
	c.waitUntil("every request has ended", func() bool { return acknowledgedCount+refusedCount == requestCount })
	require.InDelta(t, 18, acknowledgedCount, 1, "a request weighs 3.6 MiB, and 64 MiB can wait")
	c.requireChecked(9)
}

// repeatActions returns duplicates with different times, so that the leader drops no block of them as a copy.
func repeatActions(actions []action.Action, count int) []action.Action {
	repeated := slices.Repeat(actions, count)
	for index := range repeated {
		repeated[index].Time += int64(index)
	}
	return repeated
}

// findNeighbour returns a cluster in the log of testCluster.
func findNeighbour() string {
	return findName("cluster-", func(name string) bool { return testRouting.SelectShard(name) == testRouting.SelectShard(testCluster) })
}

func TestBacklogRefusesOnlyItsCluster(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	resume := c.pauseCluster(testCluster, c.names...)
	require.NoError(t, c.submitActions("n1", repeatActions(buildActions(1, 10), 6400)...))
	c.RunFor(500 * time.Millisecond)
	for index, name := range c.names {
		require.ErrorContains(t, c.submitActions(name, buildActions(11, 20)...), "overloaded: cluster eu-1 has")
		require.NoError(t, c.nodes[name].CheckOverload())
		require.NoError(t, c.submitActions(name, buildAction(findNeighbour(), "tenant", int64(index+1))))
	}
	c.RunFor(100 * time.Millisecond)
	require.EqualValues(t, 3, c.getClusterStatus("n1", findNeighbour()).CheckedVersion)

	resume()
	c.requireChecked(10)
	c.RunFor(time.Second)
	require.NoError(t, c.submitActions("n2", buildActions(11, 20)...))
	c.requireChecked(20)
}

func TestNodeThatLagsInAClusterLeavesItToItsPeers(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	resume := c.pauseCluster(testCluster, followers[0])
	require.NoError(t, c.submitActions(leader, repeatActions(buildActions(1, 10), 7000)...))
	c.RunFor(600 * time.Millisecond)
	require.ErrorIs(t, c.submitActions(followers[0], buildActions(11, 20)...), ErrOverloaded)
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

func TestFollowersPublishForALeaderWhoseEvaluationHangs(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	c.pauseCluster(testCluster, leader)
	startedAt := c.GetElapsed()
	require.NoError(t, c.submitActions(followers[0], buildActions(1, 30)...))
	c.requireChecked(30)
	require.Less(t, c.GetElapsed()-startedAt, 75*time.Millisecond)
	require.True(t, c.nodes[leader].IsControlLeader())
}

func TestAlertTakesTwoCommitsAndNoTimer(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, _ := c.findRoles()
	countEntries := func() (count uint64) {
		for _, group := range c.nodes[leader].log.GetStatus().Groups {
			count += group.LastIndex
		}
		return count
	}
	entryCount, startedAt := countEntries(), c.GetElapsed()
	require.NoError(t, c.submitActions(leader, buildActions(1, 10)...))
	c.waitUntil("the alert is published", func() bool { return len(c.readAlerts(leader)) == 1 })
	require.Less(t, c.GetElapsed()-startedAt, 15*time.Millisecond)
	c.RunFor(time.Second)
	require.Equal(t, entryCount+2, countEntries(), "no follower has proposed the result again")
}

func TestStepWithoutACommittedResultIsComputedAgainAfterACrash(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	c.appendActions("n1", 2*time.Second)
	for _, running := range c.nodes {
		running.log.SetStalled(replica.ControlGroup, true)
	}
	require.NoError(t, c.submitActions("n1", buildActions(c.lastVersion+1, c.lastVersion+1000)...))
	c.RunFor(15 * time.Second)
	for _, name := range c.names {
		c.machines[name].CutPower()
	}
	c.startNodes(c.names...)
	c.requireChecked(c.lastVersion + 1000)
}

func TestResultWhoseProposalTimedOutIsProposedAgain(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	c.pauseCluster(testCluster, followers...)
	resumeLeader := c.pauseCluster(testCluster, leader)
	require.NoError(t, c.submitActions(leader, buildActions(1, 10)...))
	heal := c.Partition([]string{leader}, followers)
	resumeLeader()
	c.RunFor(5 * time.Second)
	heal()
	c.requireChecked(10)
}

func TestQueuedRequestOutlastsTheLossOfThePipeline(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	receiver := c.nodes["n1"]
	err := c.runRequest(func(done func(error)) {
		receiver.Loop.Post(func() {
			receiver.admission.submit(ingest.NewRequest(buildActions(1, 10)), done)
			receiver.loader.handleFailure(errors.New("injected"))
		})
	})
	require.NoError(t, err)
	c.requireChecked(10)
}

func TestCopyDoesNotWaitForABodyOnANodeWithoutQuorum(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	key := ingest.NewBodyKey([]byte("body"), "token")
	c.nodes[followers[0]].OpenBody(key)
	c.RunFor(time.Second)
	require.True(t, c.nodes[leader].OpenBody(key).YieldToOriginal())
	c.Block([]string{leader, followers[1]}, followers[:1])
	c.RunFor(3 * time.Second)
	require.False(t, c.nodes[followers[1]].OpenBody(key).YieldToOriginal())
}
