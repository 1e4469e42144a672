//go:build faults

package faults_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/faults/inject"
)

// role selects the node that a fault hits. Every log prefers the same leader: the healthy voter with the lowest name.
type role string

const (
	roleLeader role = "leader"
	// roleSuccessor is the follower that takes over if the leader fails, and roleFollower the last one to do so.
	roleSuccessor role = "successor"
	roleFollower  role = "follower"
)

const pollInterval = 10 * time.Millisecond

func (r *run) getStatus(node *localcell.Node) api.Status {
	status, err := node.Client.Status(r.newContext(progressTimeout))
	require.NoError(r, err)
	return status
}

func (r *run) getClusterStatus(node *localcell.Node, cluster string) api.ClusterStatus {
	clusters := r.getStatus(node).Clusters
	index := slices.IndexFunc(clusters, func(status api.ClusterStatus) bool { return status.Cluster == cluster })
	require.NotEqual(r, -1, index, "%s does not list cluster %s", node.Name, cluster)
	return clusters[index]
}

func (r *run) waitUntil(description string, condition func() bool) {
	for deadline := time.Now().Add(progressTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(r, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (r *run) findNode(selected role) *localcell.Node {
	var status api.Status
	r.waitUntil("a control leader is known", func() bool {
		status = r.getStatus(r.members[0])
		return slices.ContainsFunc(r.members, func(node *localcell.Node) bool { return node.Name == status.ControlLeader })
	})
	leader := r.members[slices.IndexFunc(r.members, func(node *localcell.Node) bool { return node.Name == status.ControlLeader })]
	followers := r.listOtherMembers(leader)
	return map[role]*localcell.Node{roleLeader: leader, roleSuccessor: followers[0], roleFollower: followers[len(followers)-1]}[selected]
}

func (r *run) listOtherMembers(excluded ...*localcell.Node) []*localcell.Node {
	return slices.DeleteFunc(slices.Clone(r.members), func(node *localcell.Node) bool { return slices.Contains(excluded, node) })
}

func listURLs(nodes []*localcell.Node) []string { return (&localcell.Cell{Nodes: nodes}).URLs() }

func getFaultPath(node *localcell.Node) string { return node.DataDirectory + "-faults.json" }

func (r *run) setFaults(faults inject.Faults, nodes ...*localcell.Node) {
	for _, node := range nodes {
		require.NoError(r, faults.WriteFile(getFaultPath(node)))
	}
}

func (r *run) startNodes(nodes ...*localcell.Node) {
	for _, node := range nodes {
		require.NoError(r, node.Start())
	}
}

func (r *run) killNodes(nodes ...*localcell.Node) {
	for _, node := range nodes {
		require.True(r, node.IsRunning(), "%s exited by itself:\n%s", node.Name, node.ReadLogTail())
		node.Kill()
	}
}

// pauseNodes keeps nodes paused while whilePaused runs.
func (r *run) pauseNodes(whilePaused func(), nodes ...*localcell.Node) {
	for _, node := range nodes {
		require.NoError(r, node.Pause())
	}
	whilePaused()
	for _, node := range nodes {
		require.NoError(r, node.Resume())
	}
}

// cutPower ends nodes, and discards their unsynced writes and their volatile files. Their syncs stop completing
// shortly before, so that there are many unsynced writes to lose.
func (r *run) cutPower(nodes ...*localcell.Node) {
	r.setFaults(inject.Faults{SyncDelay: time.Hour}, nodes...)
	time.Sleep(100 * time.Millisecond)
	r.setFaults(inject.Faults{IsPowerLost: true}, nodes...)
	for _, node := range nodes {
		r.waitUntil(node.Name+" has lost power", func() bool { return !node.IsRunning() })
		require.NotContains(r, node.ReadLogTail(), "fault injection:")
		require.NoError(r, os.RemoveAll(node.RuntimeDirectory))
	}
	r.setFaults(inject.Faults{}, nodes...)
}

// runCommand runs a plimsoll command as an operator of the cell would.
func (r *run) runCommand(arguments ...string) {
	command := exec.CommandContext(r.newContext(progressTimeout), r.cellOptions.Binary, arguments...)
	command.Env = append(os.Environ(), "PLIMSOLL_SERVER="+strings.Join(listURLs(r.members), ","))
	if credentials := r.cell.Credentials; credentials != nil {
		command.Env = append(command.Env, "PLIMSOLL_TOKEN="+credentials.AdminToken, "PLIMSOLL_TLS_CA="+credentials.AuthorityFile)
	}
	output, err := command.CombinedOutput()
	require.NoError(r, err, "plimsoll %v: %s", arguments, output)
}

// countLogMessages counts message in the logs of all runs of all nodes.
func (r *run) countLogMessages(message string) (count int) {
	for _, node := range r.cell.Nodes {
		content, _ := os.ReadFile(node.LogPath) // A node that has never run has no log.
		count += strings.Count(string(content), message)
	}
	return count
}
