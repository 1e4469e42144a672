//go:build faults

package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/faults/history"
	"github.com/to-harbor/plimsoll/test/faults/inject"
)

// stallFileVariable names a file. While that holds the number of a action log, the log is stalled on the node.
const stallFileVariable = "PLIMSOLL_STALL_FILE"

func getStallPath(cell *localcell.Cell) string { return filepath.Join(cell.Directory, "stalled-shard") }

// stallShards stalls each action log of the busiest cluster in turn, on all nodes. Hundreds of tenants of that
// cluster share the nearly full counters of its network links.
func stallShards(r *run) {
	for _, shard := range r.getClusterStatus(r.members[0], r.recorder.Sources()[0].Name()).Shards {
		affected := history.LatencyLimit{Name: fmt.Sprint("stall of shard ", shard, ", its clusters"), Max: maxStalledShardDelay}
		unaffected := history.LatencyLimit{Name: fmt.Sprint("stall of shard ", shard, ", other clusters"), P99: undisturbedP99}
		for _, cluster := range r.getStatus(r.members[0]).Clusters {
			if slices.Contains(cluster.Shards, shard) {
				affected.Clusters = append(affected.Clusters, cluster.Cluster)
			} else {
				unaffected.Clusters = append(unaffected.Clusters, cluster.Cluster)
			}
		}
		affected.Start, affected.FeedCount = r.recorder.Now(), len(r.members)
		unaffected.Start, unaffected.FeedCount = affected.Start, affected.FeedCount

		require.NoError(r, os.WriteFile(getStallPath(r.cell), []byte(strconv.Itoa(shard)), 0o600))
		stallEnd := time.After(2 * time.Second)
		time.Sleep(history.NoQuorumDelay)
		state := r.getClusterStatus(r.members[0], r.recorder.Sources()[0].Name()).State
		<-stallEnd
		require.NoError(r, os.WriteFile(getStallPath(r.cell), nil, 0o600))
		require.Equal(r, api.StateUnchecked, state, "state of a cluster whose shard is stalled")
		r.waitUntilHealthy()
		r.addLatencyLimits(affected, unaffected)
	}
}

func loseQuorum(r *run) {
	splitMembers := func(survivor role) (minority, majority []*localcell.Node) {
		majority = r.listOtherMembers(r.findNode(survivor))[:len(r.members)/2+1]
		return r.listOtherMembers(majority...), majority
	}

	minority, majority := splitMembers(roleFollower)
	r.killNodes(majority...)
	r.expectUnchecked("majority killed", faultDuration, minority...)
	// A plain restart needs no particular peer, so one node restores the quorum.
	r.startNodes(majority[0])
	r.waitUntilCurrent(r.listOtherMembers(majority[1:]...)...)
	r.startNodes(majority...)
	r.waitUntilHealthy()

	minority, majority = splitMembers(roleLeader)
	r.pauseNodes(func() { r.expectUnchecked("majority paused", faultDuration, minority...) }, majority...)
	r.waitUntilHealthy()

	r.network.partitionNodes(r.members, r.members)
	r.holdPartition(r.members)
}

func cutCellPower(r *run) {
	for range 3 {
		r.restartCellAfterPowerCut()
		time.Sleep(faultDuration)
	}
}

// restartCellAfterPowerCut logs the time to the first verdict of an action that was committed after the cut.
func (r *run) restartCellAfterPowerCut() {
	r.cutPower(r.members...)
	start := time.Now()
	versions := r.recorder.GetLastVersions()
	r.startNodes(r.members...)
	ctx := r.newContext(progressTimeout)
	r.waitUntil("a node has a new verdict", func() bool {
		return slices.ContainsFunc(r.members, func(node *localcell.Node) bool {
			status, err := node.Client.Status(ctx)
			return err == nil && status.Ready && slices.ContainsFunc(status.Clusters, func(cluster api.ClusterStatus) bool {
				return cluster.CheckedVersion > versions[cluster.Cluster]
			})
		})
	})
	firstVerdictTime := time.Since(start)
	r.waitUntilHealthy()
	r.t.Logf("power cut: first new verdict after %.2f s, every node current after %.2f s", firstVerdictTime.Seconds(), time.Since(start).Seconds())
}

// jumpClocks moves wall clocks past the gap timeout and past every retention period. No gap may be declared
// lost and nothing may expire, and a clock that runs backwards must not keep a silent source current.
func jumpClocks(r *run) {
	const year = 365 * 24 * time.Hour
	injectIntoRoles([]role{roleLeader}, []nodeFault{newClockFault(year), newClockFault(-year)})(r)
	if !testing.Short() {
		injectIntoLeaderAndSuccessor(newClockFault(time.Hour), newClockFault(-time.Hour))(r)
	}

	source := r.recorder.Sources()[0]
	source.OpenGap()
	time.Sleep(time.Second)
	newClockFault(time.Hour).injectAndRepair(r, r.members)
	require.False(r, r.getClusterStatus(r.members[0], source.Name()).NeedsSnapshot, "a clock jump made the gap time out")
	source.FillGap()
	r.waitUntilHealthy()

	const silenceLimit = 5*time.Second + history.NoQuorumDelay
	r.recorder.SetSilent(true)
	time.Sleep(time.Second)
	r.setFaults(inject.Faults{ClockOffset: -time.Hour}, r.members...)
	r.expectUncheckedAfter(silenceLimit-time.Second, "silent sources", silenceLimit+time.Second, r.members)
	r.recorder.SetSilent(false)
}
