//go:build faults

package faults_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/faults/inject"
	"github.com/to-harbor/plimsoll/test/harness"
)

const (
	shardPauseDuration = 2 * time.Second
	sharedTenantCount  = 400
	// Each round binds boundPodCount pods of different tenants to one node, and then unbinds them. The last bind exceeds
	// the node's capacity by one, so its verdict depends on the charges of all the others.
	boundPodCount = 50
	roundInterval = 20 * time.Millisecond
)

// counterLoad makes hundreds of tenants charge one counter of a cluster.
type counterLoad struct {
	cluster  string
	expected []api.Outcome
	// lastVersion is the end of the rounds that are handed to the client.
	lastVersion atomic.Int64
	// isTenantLate holds back the actions of tenant-0.
	isTenantLate atomic.Bool
}

func (l *counterLoad) addAction(actions []action.Action, tenant string, body action.Body, outcome api.Outcome) []action.Action {
	l.expected = append(l.expected, outcome)
	version := int64(len(l.expected))
	return append(actions, action.Action{Cluster: l.cluster, Version: version, PrevVersion: version - 1, Tenant: tenant, Body: body})
}

func (l *counterLoad) buildRound(round int) (actions []action.Action) {
	getTenant := func(pod int) string { return fmt.Sprint("tenant-", (round*boundPodCount+pod)%sharedTenantCount) }
	if round == 0 {
		actions = l.addAction(actions, "", &action.PutNode{Name: "node", Capacity: action.Amounts{{Name: "cpu", Value: boundPodCount - 1}}}, api.OutcomeSafe)
		for index := range sharedTenantCount {
			tenant := fmt.Sprint("tenant-", index)
			actions = l.addAction(actions, "", &action.PutNamespace{Name: tenant, Tenant: tenant}, api.OutcomeSafe)
			actions = l.addAction(actions, tenant, &action.PutPolicy{Namespace: tenant, Name: "deny", AllPods: true}, api.OutcomeSafe)
		}
	}
	for pod := range boundPodCount {
		outcome := api.OutcomeSafe
		if pod == boundPodCount-1 {
			outcome = api.OutcomeViolation
		}
		bind := &action.Bind{Pod: strconv.Itoa(pod), Namespace: getTenant(pod), Node: "node", Requests: action.Amounts{{Name: "cpu", Value: 1}}}
		actions = l.addAction(actions, getTenant(pod), bind, outcome)
	}
	for pod := range boundPodCount {
		actions = l.addAction(actions, getTenant(pod), &action.Unbind{Pod: strconv.Itoa(pod)}, api.OutcomeSafe)
	}
	return actions
}

// run sends rounds in an open loop until stop ends, and returns when all are acknowledged.
func (l *counterLoad) run(stop context.Context, t *testing.T, cellClient *client.Client) {
	var requests sync.WaitGroup
	var late []action.Action
	for round := 0; stop.Err() == nil || len(late) > 0; round++ {
		var sent []action.Action
		if !l.isTenantLate.Load() {
			sent, late = late, nil
		}
		for _, next := range l.buildRound(round) {
			if next.Tenant == "tenant-0" && l.isTenantLate.Load() {
				late = append(late, next)
			} else {
				sent = append(sent, next)
			}
		}
		l.lastVersion.Store(int64(len(l.expected)))
		sent = append(sent, action.Action{Cluster: l.cluster, Version: l.lastVersion.Load(), Body: &action.Heartbeat{}})
		requests.Go(func() { assert.NoError(t, cellClient.Send(t.Context(), sent)) })
		time.Sleep(roundInterval)
	}
	requests.Wait()
}

// shardPauseRun has a cluster that is paused, and a cluster in its log and one in another log that must not notice.
type shardPauseRun struct {
	t                            *testing.T
	cell                         *localcell.Cell
	paused, neighbour, unrelated *counterLoad
}

func (r *shardPauseRun) pauseLedger(isPaused bool, nodes ...*localcell.Node) {
	var faults inject.Faults
	if isPaused {
		faults.PausedLedger = r.paused.cluster
	}
	for _, node := range nodes {
		require.NoError(r.t, faults.WriteFile(getFaultPath(node)))
	}
}

func (r *shardPauseRun) stallLog(isStalled bool) {
	content := ""
	if isStalled {
		content = strconv.Itoa(selectDefaultShard(r.paused.cluster))
	}
	require.NoError(r.t, os.WriteFile(r.cell.Directory+"/stall", []byte(content), 0o600))
}

func selectDefaultShard(cluster string) int {
	return ingest.Routing{ShardCount: ingest.DefaultShardCount}.SelectShard(cluster)
}

// waitForStatus waits until every node has checked load through version and calls it current, or, if reason is not
// empty, until every node calls it unchecked for that reason.
func (r *shardPauseRun) waitForStatus(load *counterLoad, version int64, reason api.Reason) {
	for _, node := range r.cell.Nodes {
		harness.WaitUntil(r.t, func(t *assert.CollectT) {
			status, err := node.Client.ClusterStatus(r.t.Context(), load.cluster)
			require.NoError(t, err)
			require.Len(t, status.Clusters, 1)
			require.Equal(t, reason, status.Clusters[0].Reason, "%s on %s", load.cluster, node.Name)
			require.GreaterOrEqual(t, status.Clusters[0].CheckedVersion, version, "%s on %s", load.cluster, node.Name)
		})
	}
}

// TestShardPause holds each pause for at least 2 s, and until the unaffected clusters have checked all that they were
// sent in that time. So it proves that they do not wait for the pause, without depending on the machine's speed.
func TestShardPause(t *testing.T) {
	for name, test := range map[string]struct {
		setPaused func(r *shardPauseRun, isPaused bool)
		// reason is why the paused cluster is unchecked, or empty if it must not notice either.
		reason     api.Reason
		affectsLog bool
	}{
		"ledger shard of the leader": {setPaused: func(r *shardPauseRun, isPaused bool) { r.pauseLedger(isPaused, r.cell.Nodes[0]) }},
		"ledger shard of every node": {reason: api.ReasonBehind, setPaused: func(r *shardPauseRun, isPaused bool) { r.pauseLedger(isPaused, r.cell.Nodes...) }},
		"actions of one tenant":      {reason: api.ReasonGap, setPaused: func(r *shardPauseRun, isPaused bool) { r.paused.isTenantLate.Store(isPaused) }},
		"action log":                 {reason: api.ReasonBehind, setPaused: (*shardPauseRun).stallLog, affectsLog: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := startShardPauseRun(t)
			loads := []*counterLoad{r.paused, r.neighbour, r.unrelated}
			stop, cancel := context.WithCancel(t.Context())
			defer cancel()
			var sources sync.WaitGroup
			for _, load := range loads {
				cellClient, err := r.cell.NewClient()
				require.NoError(t, err)
				t.Cleanup(cellClient.Close)
				sources.Go(func() { load.run(stop, t, cellClient) })
				r.waitForStatus(load, 1, "")
			}

			test.setPaused(r, true)
			time.Sleep(shardPauseDuration)
			for _, load := range loads {
				if test.reason != "" && (load == r.paused || load == r.neighbour && test.affectsLog) {
					r.waitForStatus(load, 1, test.reason)
				} else {
					r.waitForStatus(load, load.lastVersion.Load(), "")
				}
			}
			test.setPaused(r, false)
			r.waitForStatus(r.paused, r.paused.lastVersion.Load(), "")
			cancel()
			sources.Wait()
			r.requireVerdicts(loads)
		})
	}
}

func startShardPauseRun(t *testing.T) *shardPauseRun {
	cell, err := localcell.New(localcell.Options{Binary: harness.Binary})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cell.Close()) })
	r := &shardPauseRun{t: t, cell: cell, paused: &counterLoad{cluster: "paused"}}
	for index := 0; r.neighbour == nil || r.unrelated == nil; index++ {
		if load := (&counterLoad{cluster: fmt.Sprint("other-", index)}); selectDefaultShard(load.cluster) == selectDefaultShard(r.paused.cluster) {
			r.neighbour = load
		} else {
			r.unrelated = load
		}
	}
	r.pauseLedger(false, cell.Nodes...)
	for _, node := range cell.Nodes {
		node.Environment = append(slices.Clip(node.Environment), inject.FileVariable+"="+getFaultPath(node), "PLIMSOLL_STALL_FILE="+cell.Directory+"/stall")
	}
	require.NoError(t, cell.Start(t.Context()))
	return r
}

func (r *shardPauseRun) requireVerdicts(loads []*counterLoad) {
	for _, node := range r.cell.Nodes {
		for _, load := range loads {
			harness.WaitUntil(r.t, func(t *assert.CollectT) {
				verdicts, err := node.Client.Verdicts(r.t.Context(), load.cluster, 1, load.lastVersion.Load())
				require.NoError(t, err)
				require.Equal(t, len(load.expected), len(verdicts))
				for index, verdict := range verdicts {
					require.Equal(t, load.expected[index], verdict.Verdict, "%v on %s", verdict, node.Name)
				}
			})
		}
		require.NotContains(r.t, node.ReadLogTail(), "differs from the published result")
	}
}
