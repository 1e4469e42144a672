package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestCopyOfACheckpointDoesNotVoteForAWrongResult(t *testing.T) {
	for name, test := range map[string]struct{ size, copyCount int }{
		"the copy would make a majority":   {3, 1},
		"the copy would make a tie":        {4, 1},
		"no peer would evaluate the steps": {3, 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := startDivergentCell(t, test.size, truncateEagerly)
			leader, followers := c.findRoles()
			resume := c.publishMissedAlert(leader, followers)
			c.RunFor(10 * time.Second) // The leader writes several checkpoints.
			for _, follower := range followers[:test.copyCount] {
				c.testCell.machines[follower].ReplaceDisk(simulated.DiskImage{})
				c.startNodes(follower)
				c.waitUntil(follower+" has copied a checkpoint", func() bool { return c.countDownloads(follower) > 0 })
				c.waitUntilReady(follower)
			}
			resume()

			c.waitUntil("the missed violation reads unchecked", func() bool {
				return !slices.ContainsFunc(c.names, func(name string) bool {
					return !c.nodes[name].Ready() || c.getWindow(name, 20, 20) != api.WindowUnchecked
				})
			})
			c.RunFor(3 * time.Second)
			require.NoError(t, c.submitActions(leader, append(buildActions(21, 30), buildHeartbeat(testCluster, 30))...))
			c.RunFor(time.Second)
			c.requireReason("", testCluster, c.names...)
			for _, name := range c.names {
				require.Equal(t, api.WindowViolations, c.getWindow(name, 21, 30), "on %s", name)
			}
		})
	}
}

func TestFencedClusterIsReadOnlyAfterAMajorityHasVerifiedIt(t *testing.T) {
	c := startDivergentCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	resume := c.publishMissedAlert(leader, followers)
	require.NoError(t, c.runRequest(func(done func(error)) {
		fence := cluster.Lifecycle{Kind: cluster.Fence, Name: testCluster, Generation: 1}
		c.nodes[leader].ProposeLifecycleAsync(fence, func(_ cluster.Ownership, err error) { done(err) })
	}))
	readState := func() error {
		return c.runRequest(func(done func(error)) { c.nodes[leader].WithClusterAsync(testCluster, func(*cluster.Cluster) {}, done) })
	}
	require.ErrorIs(t, readState(), ErrUnavailable)
	resume()
	require.NoError(t, readState())
	require.Equal(t, api.WindowUnchecked, c.getWindow(leader, 20, 20))
}

// n2 has lost its state and has truncated its log beyond the files of n1, whose later steps only n2 can confirm.
func TestPeerThatTheMajorityLacksGetsACheckpointThatContinuesIntoItsLog(t *testing.T) {
	c := startCell(t, 3, func(options *Options) {
		if options.Name != "n1" {
			truncateEagerly(options)
		}
	})
	c.appendActions("n1", 5*time.Second)
	// The last report of n3 must not be an answer to a checkpoint of n2, which would confirm the steps for n1 too.
	c.waitUntil("n3 confirms no step", func() bool { return len(c.nodes["n1"].peers.getReport("n3").Steps.Verified) == 0 })
	require.Positive(t, c.nodes["n2"].listTruncatedIndexes()[testRouting.SelectShard(testCluster)])
	c.killNode("n3")
	for _, lost := range c.nodes["n2"].checkpoints.List() {
		require.NoError(t, c.nodes["n2"].checkpoints.Delete(lost))
	}
	c.killNode("n2")
	c.startNodes("n2")
	c.waitUntilReady("n1", "n2")
	c.requireEqualEvaluation()
	require.Equal(t, 1, c.countDownloads("n2"))
	require.Len(t, c.nodes["n1"].checkpoints.List(), 1, "a second checkpoint carries only maxCarriedBytes")
}

// With n3 down, the files of n1 cannot get ahead of n2, however much input n1 has read.
func TestLaggingNodeDoesNotCopyFilesThatWaitForItsConfirmation(t *testing.T) {
	c := startCell(t, 3, func(options *Options) {
		options.CheckpointInterval = time.Second
		options.MaxReplayActions = 50
		options.CatchUpBytesPerSecond = 1 << 40
	})
	c.appendActions("n1", 3*time.Second)
	c.killNode("n3")
	resume := c.pauseCluster(testCluster, "n2")
	c.appendActions("n1", 10*time.Second)
	require.Zero(t, c.countDownloads("n2"))
	resume()
	c.requireEqualEvaluation()
}
