package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// divergentCell can make one node miss the next alert, as a flipped bit in its memory would.
type divergentCell struct {
	*testCell
	faultyNode string
	machines   map[string]*recordingMachine
}

func startDivergentCell(t *testing.T, size int, configure func(*Options)) *divergentCell {
	c := &divergentCell{machines: map[string]*recordingMachine{}}
	c.testCell = startCell(t, size, func(options *Options) {
		configure(options)
		name := options.Name
		c.machines[name] = &recordingMachine{}
		options.StateMachines = map[string]StateMachine{"recorder": c.machines[name]}
		options.Cluster.ApplyWork = func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
			output, err := work.ApplyTo(target)
			if name == c.faultyNode && len(output.Alerts) > 0 {
				c.faultyNode = ""
				output.Alerts = nil
			}
			return output, err
		}
	})
	require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
	c.RunFor(3 * time.Second)
	return c
}

func (c *testCell) getWindow(name string, from, to int64) api.WindowResult {
	result, err := c.nodes[name].store.Load().Window(testCluster, from, to)
	require.NoError(c.t, err)
	return result
}

// publishMissedAlert makes leader publish versions 11 to 20 as safe. followers do not evaluate them until resume.
func (c *divergentCell) publishMissedAlert(leader string, followers []string) (resume func()) {
	resume = c.pauseCluster(testCluster, followers...)
	c.faultyNode = leader
	require.NoError(c.t, c.submitActions(leader, buildActions(11, 20)...))
	c.waitUntil("the wrong result is published", func() bool { return c.getClusterStatus(leader, testCluster).CheckedVersion == 20 })
	return resume
}

func TestDivergentFollowerReloadsTheCluster(t *testing.T) {
	c := startDivergentCell(t, 3, truncateEagerly)
	_, followers := c.findRoles()
	c.faultyNode = followers[0]
	c.lastVersion = 10
	c.appendActions("n1", 2*time.Second)
	require.True(t, c.nodes[followers[0]].hasMismatched)
	c.requireEqualEvaluation()
	c.sendHeartbeats(c.lastVersion, testCluster)
	require.NotContains(t, string(c.machines["n1"].transcript), "dispute")
	require.Zero(t, c.countDownloads(followers[0]), "the cluster's own file is enough")
}

func TestResultOfADivergentLeaderIsDisputed(t *testing.T) {
	for name, test := range map[string]struct {
		configure      func(*Options)
		isFollowerDown bool
		window         string
	}{
		"all nodes": {useDefaults, false, "11-20"},
		"the wrong state is due for a checkpoint": {truncateEagerly, false, "11-20"},
		// A node that has reloaded can vouch only for its file, and this one has none.
		"one node down": {useDefaults, true, "1-20"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startDivergentCell(t, 3, test.configure)
			leader, followers := c.findRoles()
			resume := c.publishMissedAlert(leader, followers)
			c.RunFor(2 * time.Second)
			resume()
			running := c.names
			if test.isFollowerDown {
				c.killNode(followers[1])
				running = []string{leader, followers[0]}
				c.RunFor(time.Second)
				c.requireReason(api.ReasonDisputed, testCluster, running...)
			}

			c.waitUntil("the window is unchecked", func() bool {
				return !slices.ContainsFunc(running, func(name string) bool {
					return !c.nodes[name].Ready() || c.getWindow(name, 11, 20) != api.WindowUnchecked
				})
			})
			c.RunFor(3 * time.Second)
			require.NoError(t, c.submitActions(leader, append(buildActions(21, 30), buildHeartbeat(testCluster, 30))...))
			c.RunFor(time.Second)
			c.requireReason("", testCluster, running...)
			for _, name := range running {
				require.Equal(t, "critical 1;dispute eu-1 "+test.window+";critical 2;", string(c.machines[name].transcript))
				require.Equal(t, api.WindowViolations, c.getWindow(name, 21, 30))
			}
		})
	}
}

// With steps of one action, a part of a correction has 64 actions.
func TestLargeDisputeIsPublishedInParts(t *testing.T) {
	c := startDivergentCell(t, 3, func(options *Options) { options.Cluster.StepActionCount = 1 })
	leader, followers := c.findRoles()
	resume := c.publishMissedAlert(leader, followers)
	require.NoError(t, c.submitActions(leader, buildActions(21, 300)...))
	c.RunFor(time.Second)
	resume()
	c.RunFor(5 * time.Second)
	require.NoError(t, c.submitActions(leader, append(buildActions(301, 310), buildHeartbeat(testCluster, 310))...))
	c.RunFor(time.Second)
	c.requireReason("", testCluster, c.names...)
	for _, name := range c.names {
		require.Len(t, c.getClusterStatus(name, testCluster).DisputedWindows, 1, "on %s", name)
		require.GreaterOrEqual(t, strings.Count(string(c.machines[name].transcript), "dispute"), 5, "on %s", name)
		require.EqualValues(t, 1, c.nodes[name].pipeline.GetState().DisputeCount, "on %s", name)
		require.Equal(t, api.WindowUnchecked, c.getWindow(name, 20, 20), "on %s", name)
		require.Equal(t, api.WindowViolations, c.getWindow(name, 301, 310), "on %s", name)
	}
}

// The error changes no result until a checkpoint holds it, so reloading the cluster does not help.
func TestNodeWithALatentErrorCopiesAPeersState(t *testing.T) {
	faultyNode := ""
	putNode := func(version int64, capacity int64) action.Action {
		body := &action.PutNode{Name: "node-1", Capacity: action.Amounts{{Name: "cpu", Value: capacity}}}
		return action.Action{Cluster: testCluster, Version: version, PrevVersion: version - 1, Body: body}
	}
	c := startCell(t, 3, func(options *Options) {
		truncateEagerly(options)
		name := options.Name
		options.Cluster.ApplyWork = func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
			if name == faultyNode {
				faultyNode = ""
				return target.Apply([]*action.Action{new(putNode(1, 3))}, work.Now), nil
			}
			return work.ApplyTo(target)
		}
	})
	leader, followers := c.findRoles()
	faultyNode = followers[0]
	require.NoError(t, c.submitActions(leader, putNode(1, 1)))
	c.RunFor(5 * time.Second)
	require.False(t, c.nodes[followers[0]].hasMismatched)

	bind := &action.Bind{Pod: "pod-1", Namespace: "default", Node: "node-1", Requests: action.Amounts{{Name: "cpu", Value: 2}}}
	require.NoError(t, c.submitActions(leader, action.Action{Cluster: testCluster, Version: 2, PrevVersion: 1, Body: bind}))
	c.waitUntil("the node has copied a checkpoint", func() bool { return c.countDownloads(followers[0]) > 0 })
	c.RunFor(3 * time.Second)
	c.sendHeartbeats(2, testCluster)
	c.requireReason("", testCluster, c.names...)
	require.Equal(t, api.WindowViolations, c.getWindow(followers[0], 2, 2))
}

// publishWrongResult makes the leader publish that its ledger has failed at actions, and waits for the dispute.
func publishWrongResult(t *testing.T, actions ...action.Action) *testCell {
	faultyNode := ""
	c := startCell(t, 3, func(options *Options) {
		name := options.Name
		options.Cluster.ApplyWork = func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
			if name == faultyNode {
				faultyNode = ""
				panic("injected")
			}
			return work.ApplyTo(target)
		}
	})
	require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
	c.RunFor(3 * time.Second)
	leader, followers := c.findRoles()
	resume := c.pauseCluster(testCluster, followers...)
	faultyNode = leader
	require.NoError(t, c.submitActions(leader, actions...))
	c.RunFor(time.Second)
	resume()
	c.waitUntil("the result is disputed", func() bool { return len(c.getClusterStatus(followers[0], testCluster).DisputedWindows) > 0 })
	c.RunFor(5 * time.Second)
	return c
}

func TestDisputeRestoresTheStatusOfTheMajority(t *testing.T) {
	coverage := []action.CoverageGap{{Reason: "not observed"}}
	overcommit := []action.Body{
		// This repairs the cross-tenant write of buildActions.
		&action.PutQuota{Tenant: "another-tenant", Limits: action.Amounts{{Name: "cpu", Value: 1}}},
		&action.PutNode{Name: "node-1", Capacity: action.Amounts{{Name: "cpu", Value: 1}}},
		&action.Bind{Pod: "pod-1", Namespace: "default", Node: "node-1", Requests: action.Amounts{{Name: "cpu", Value: 2}}},
	}
	snapshot := action.Action{Cluster: testCluster, Version: 11, PrevVersion: 10, Body: &action.Snapshot{Parts: 1, Objects: overcommit, Coverage: coverage}}
	c := publishWrongResult(t, snapshot)
	for _, name := range c.names {
		status := c.getClusterStatus(name, testCluster)
		require.Equal(t, coverage, status.Coverage, "on %s", name)
		require.Len(t, status.Findings, 1, "on %s", name)
		require.False(t, status.EvaluationFailed, "on %s", name)
	}
}
