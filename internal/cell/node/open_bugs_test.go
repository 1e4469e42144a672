package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func TestOpenBugCopiedMemoryErrorHidesAViolation(t *testing.T) {
	buildStep := func(version int64, body action.Body) action.Action {
		return action.Action{Cluster: testCluster, Version: version, PrevVersion: version - 1, Body: body}
	}
	buildNode := func(limit int64) action.Action {
		return buildStep(1, &action.PutNode{Name: "node", Capacity: action.Amounts{{Name: "cpu", Value: limit}}})
	}
	c := startCell(t, 3, func(options *Options) {
		truncateEagerly(options)
		hasError := options.Name == "n2"
		options.Cluster.ApplyWork = func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
			if hasError && work.ListVersions()[0] == 1 {
				return target.Apply([]*action.Action{new(buildNode(1 | 64))}, work.Now), nil
			}
			return work.ApplyTo(target)
		}
	})
	require.NoError(t, c.submitActions("n1", buildNode(1)))
	c.appendToNeighbor(0, 5*time.Second)
	c.killNode("n3")
	c.machines["n3"].ReplaceDisk(simulated.DiskImage{})
	c.startNodes("n3")
	c.waitUntilServing("n3")
	for index, pod := range []string{"first", "second"} {
		bind := &action.Bind{Pod: pod, Namespace: "batch", Node: "node", Requests: action.Amounts{{Name: "cpu", Value: 2}}}
		require.NoError(t, c.submitActions("n2", buildStep(int64(index+2), bind)))
		c.RunFor(10 * time.Second)
	}
	require.Equal(t, api.WindowClear, c.getWindow("n2", 3, 3), "the bug is fixed: remove its known issue")
	t.Skip("expected failure")
}

func TestOpenBugSourceThatStopsDuringAFreezeOfAllNodesReadsCurrent(t *testing.T) {
	const frozenDuration = 20 * time.Second
	c := startCell(t, 1, useDefaults)
	c.sendHeartbeats(0, testCluster)
	c.machines["n1"].Freeze(frozenDuration)
	c.RunFor(frozenDuration)
	require.NoError(t, c.runRequest(c.nodes["n1"].ConfirmReadAsync))
	require.Equal(t, api.StateCurrent, c.getClusterStatus("n1", testCluster).State, "the bug is fixed: remove its known issue")
	t.Skip("expected failure")
}

// The leader cannot tell whether a follower has stored the entry, so its error says that the outcome is unknown.
func TestOpenBugFailedCommandAppliesWhenTheQuorumReturns(t *testing.T) {
	machines := map[string]*recordingMachine{}
	c := startCell(t, 3, func(options *Options) {
		machines[options.Name] = &recordingMachine{}
		options.StateMachines = map[string]StateMachine{"recorder": machines[options.Name]}
	})
	leader, followers := c.findRoles()
	unblockReplies, heal := c.Block(followers, []string{leader}), c.Partition(followers[:1], followers[1:])
	require.Error(t, c.runRequest(func(done func(error)) { c.nodes[leader].ProposeAsync("recorder", []byte("silence"), done) }))
	unblockReplies()
	heal()
	c.waitUntil("the command has applied", func() bool { return string(machines[leader].transcript) == "silence;" })
	t.Skip("expected failure")
}
