//go:build faults

package faults_test

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

func addSpareNodes(s *setup) { s.spareCount = 3 }

// changeMembership grows the cell from 3 to 5 nodes, shrinks it to 3, and replaces a dead node under a new name.
func changeMembership(r *run) {
	r.addMember(r.spares[0])
	r.addMember(r.spares[1])
	// The cell survives this only if both new members vote.
	r.injectFault(killFault, "two first members,", r.members[:2]...)

	r.removeMember(r.findNode(roleLeader))
	r.removeMember(r.members[0])

	dead := r.findNode(roleLeader)
	r.killNodes(dead)
	r.members = r.listOtherMembers(dead)
	r.addMember(r.spares[2], dead)
	r.removeMember(dead)
	require.Len(r, r.getStatus(r.members[0]).Members, 3)
	r.injectFault(killFault, "oldest member", r.members[0])
}

func (r *run) addMember(node *localcell.Node, deadMembers ...*localcell.Node) {
	r.expectLatency(history.LatencyLimit{Name: "add member " + node.Name, P99: promisedP99}, 0, func() {
		node.Peers = map[string]string{node.Name: node.PeerAddress}
		for _, member := range slices.Concat(r.members, deadMembers) {
			node.Peers[member.Name] = member.PeerAddress
		}
		r.startNodes(node)
		r.runCommand("members", "add", node.Name+"="+node.PeerAddress)
		r.members = append(r.members, node)
		r.waitUntil(node.Name+" is a voter", func() bool {
			for _, member := range r.getStatus(r.members[0]).Members {
				if member.Name == node.Name {
					return member.Voter
				}
			}
			return false
		})
	})
}

func (r *run) removeMember(node *localcell.Node) {
	r.members = r.listOtherMembers(node)
	r.expectLatency(history.LatencyLimit{Name: "remove member " + node.Name, P99: promisedP99}, 0, func() {
		r.runCommand("members", "remove", node.Name)
		node.Kill()
	})
}

// restoreBackups restores a backup that was taken under load into a second cell, and compares the two cells.
// Then it replaces every disk of the first cell with a backup of the idle cell, and the load continues on that.
func restoreBackups(r *run) {
	r.expectations.HasRestore = true
	underLoadPath, idlePath := filepath.Join(r.cell.Directory, "under-load.backup"), filepath.Join(r.cell.Directory, "idle.backup")
	statusBefore, alertsBefore := r.getStatus(r.members[0]), r.readAlerts(r.members[0])
	r.expectLatency(history.LatencyLimit{Name: "backup", P99: promisedP99}, 0, func() { r.runCommand("backup", underLoadPath) })
	restored := r.createCell(r, r.cellOptions)
	r.restoreCell(restored, underLoadPath)
	violationCount := r.compareVerdicts(restored.Nodes[1], statusBefore)
	require.GreaterOrEqual(r, len(r.readAlerts(restored.Nodes[1])), violationCount, "alert count for the restored violations")
	r.compareAlerts(restored.Nodes[2], alertsBefore)
	restored.Kill()

	r.recorder.SetRate(0)
	time.Sleep(time.Second)
	r.waitUntilHealthy()
	r.runCommand("backup", idlePath)
	r.killNodes(r.members...)
	r.restoreCell(r.cell, idlePath)
	r.recorder.SetRate(r.rate)
	time.Sleep(faultDuration)
}

func (r *run) restoreCell(cell *localcell.Cell, backupPath string) {
	r.eraseDisks(cell.Nodes...)
	for _, node := range cell.Nodes {
		require.NoError(r, os.RemoveAll(node.RuntimeDirectory))
		r.runCommand("restore", "--replace", "standalone", "--data-dir", node.DataDirectory, backupPath)
	}
	require.NoError(r, cell.Start(r.newContext(progressTimeout)))
}

// compareVerdicts requires that restored has a prefix of the original's verdicts, and at least
// what statusBefore calls checked. It returns the number of violations in that prefix.
func (r *run) compareVerdicts(restored *localcell.Node, statusBefore api.Status) (violationCount int) {
	ctx, original := r.newContext(progressTimeout), r.members[0]
	for _, before := range statusBefore.Clusters {
		end := r.getClusterStatus(restored, before.Cluster).CheckedVersion
		require.GreaterOrEqual(r, end, before.CheckedVersion, "checked version of %s after the restore", before.Cluster)
		expected, err := original.Client.Verdicts(ctx, before.Cluster, 1, end)
		require.NoError(r, err)
		actual, err := restored.Client.Verdicts(ctx, before.Cluster, 1, end)
		require.NoError(r, err, "log of the restored node:\n%s", restored.ReadLogTail())
		require.True(r, reflect.DeepEqual(expected, actual), "the restored verdicts of %s differ", before.Cluster)
		for _, verdict := range actual {
			violationCount += min(1, len(verdict.Rules))
		}
	}
	return violationCount
}

// compareAlerts requires that the feed of restored starts with alertsBefore. An alert that was not committed at the
// time of the backup is raised again in a new generation. Only then may it differ, in seq and raised_at.
func (r *run) compareAlerts(restored *localcell.Node, alertsBefore []api.Alert) {
	actual := r.readAlerts(restored)
	require.GreaterOrEqual(r, len(actual), len(alertsBefore), "restored alert count")
	originals := map[string]api.Alert{}
	for _, alert := range r.readAlerts(r.members[0]) {
		originals[alert.ID] = alert
	}
	for index, alert := range actual {
		expected := originals[alert.ID]
		delete(originals, alert.ID)
		if index < len(alertsBefore) {
			expected = alertsBefore[index]
		} else if alert.Generation != expected.Generation {
			expected.Seq, expected.RaisedAt, expected.Generation = uint64(index+1), alert.RaisedAt, alert.Generation
		}
		require.Equal(r, expected, alert, "restored alert %d of %d", index+1, len(actual))
	}
}

func (r *run) readAlerts(node *localcell.Node) []api.Alert {
	alerts, err := node.Client.Alerts(r.newContext(progressTimeout), api.AlertQuery{})
	require.NoError(r, err)
	return alerts
}
