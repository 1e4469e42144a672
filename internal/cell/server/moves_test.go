package server

import (
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func (s *testServer) postMove(cluster, to string) reply {
	return s.sendWrite("POST /v1/moves", fmt.Sprintf(`{"cluster":%q,"to":%q}`, cluster, to))
}

// requireOvercommits requires the verdicts of formatOvercommit from 1 to count at the owner, and one alert for each
// in the fleet.
func requireOvercommits(t *testing.T, owner *testServer, cluster string, count int) {
	t.Helper()
	var expectedVerdicts []api.Verdict
	var expectedIDs, alertIDs []string
	for n := 1; n <= count; n++ {
		expectedIDs = append(expectedIDs, fmt.Sprint(cluster, ":", 2*n))
		expectedVerdicts = append(expectedVerdicts,
			api.Verdict{ID: fmt.Sprint(cluster, ":", 2*n-1), Verdict: api.OutcomeSafe},
			api.Verdict{ID: expectedIDs[n-1], Verdict: api.OutcomeViolation, Rules: []api.Rule{api.RuleNodeOvercommit}})
	}
	require.NoError(t, owner.node.Node.SyncVerdicts(t.Context()))
	verdicts, err := owner.client.Verdicts(t.Context(), cluster, 0, math.MaxInt64)
	require.NoError(t, err)
	require.Equal(t, expectedVerdicts, verdicts)
	query := api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: cluster}}
	require.NoError(t, owner.client.ScanFleetAlerts(t.Context(), "", query, func(line api.FleetAlert) error {
		require.Empty(t, line.Unavailable)
		alertIDs = append(alertIDs, line.ID)
		return nil
	}))
	require.Equal(t, expectedIDs, alertIDs)
}

// At a crash, one call to a node fails, before or after it takes effect, and so do all later calls.
func TestMoveResumesAfterCrashAtEveryStep(t *testing.T) {
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	for crashPoint := int64(1); ; crashPoint++ {
		cluster := fmt.Sprint("crash-", crashPoint)
		source.checkActions(t, formatOvercommit(cluster, 1)+formatOvercommit(cluster, 3))
		var pointCount atomic.Int64
		for _, cell := range cells {
			cell.node.setInterceptor(func(_ string, call func() error) error {
				if pointCount.Add(1) >= crashPoint {
					return node.ErrUnavailable
				}
				if err := call(); pointCount.Add(1) < crashPoint {
					return err
				}
				return node.ErrUnavailable
			})
		}
		firstAttempt := source.postMove(cluster, "c2")
		source.node.setInterceptor(nil)
		target.node.setInterceptor(nil)
		if pointCount.Load() < crashPoint {
			requireReply(t, firstAttempt, http.StatusOK, `"done":true`)
			require.Greater(t, crashPoint, int64(20))
			return
		}
		requireReply(t, firstAttempt, http.StatusServiceUnavailable, "")

		gapLines := formatOvercommit(cluster, 2)
		isAtSource, isAtTarget := source.postActions(gapLines).code == http.StatusOK, target.postActions(gapLines).code == http.StatusOK
		require.False(t, isAtSource && isAtTarget, "both cells own %s", cluster)
		// A client that has learned of the decision asks the target.
		move, err := cells[crashPoint/2%2].client.MoveCluster(t.Context(), cluster, "c2")
		require.NoError(t, err)
		requireReply(t, source.sendRequest("GET /v1/moves/"+cluster, nil), http.StatusOK, `"is_dropped":true`)
		require.Equal(t, api.Move{Generation: 1, From: "c1", To: "c2", Done: true}, move)
		if !isAtSource && !isAtTarget {
			source.checkActions(t, gapLines)
		}
		source.checkActions(t, formatOvercommit(cluster, 1))
		requireOvercommits(t, target, cluster, 3)
	}
}

// The source drops an action that reaches its log after the fence, so it must not acknowledge it.
func TestActionCommittedAfterTheFenceIsNotAcknowledged(t *testing.T) {
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	for cluster, movesBack := range map[string]bool{"moved": false, "moved-back": true} {
		source.checkActions(t, formatOvercommit(cluster, 1))
		source.node.setInterceptor(func(string, func() error) error {
			// Submit succeeds without effect, as for an action that was admitted before the fence and committed after it.
			source.node.setInterceptor(nil)
			_, err := source.client.MoveCluster(t.Context(), cluster, "c2")
			if err == nil && movesBack {
				_, err = target.client.MoveCluster(t.Context(), cluster, "c1")
			}
			return err
		})
		owner, actual := target, source.postActions(formatOvercommit(cluster, 2))
		if movesBack {
			owner = source
			requireReply(t, actual, http.StatusServiceUnavailable, "moved away and back")
		} else {
			requireReply(t, actual, http.StatusTemporaryRedirect, "owned by cell c2")
		}
		source.checkActions(t, formatOvercommit(cluster, 2))
		requireOvercommits(t, owner, cluster, 2)
	}
}

func TestLeaseMovesWithItsCluster(t *testing.T) {
	cells := startCells(t, 2)
	source := cells[0]
	source.checkActions(t, formatOvercommit("eu-1", 1))
	held := api.Lease{Holder: "agent"}
	for _, destination := range []string{"c2", "c1", "c2"} {
		held.Cursor = "before the move to " + destination
		stored, err := source.client.SwapLease(t.Context(), "eu-1", held)
		require.NoError(t, err)
		held.Generation++
		require.Equal(t, held, stored)
		_, err = source.client.MoveCluster(t.Context(), "eu-1", destination)
		require.NoError(t, err)
		stored, err = source.client.SwapLease(t.Context(), "eu-1", api.Lease{Holder: "standby"})
		require.NoError(t, err)
		require.Equal(t, held, stored, "in %s", destination)
	}
}

// The target lacks such a swap, so its sender must not rely on it.
func TestLeaseSwapCommittedAfterTheMoveIsNotAcknowledged(t *testing.T) {
	source := startCells(t, 2)[0]
	source.checkActions(t, formatOvercommit("eu-1", 1))
	source.node.setInterceptor(func(_ string, call func() error) error {
		source.node.setInterceptor(nil)
		if _, err := source.client.MoveCluster(t.Context(), "eu-1", "c2"); err != nil {
			return err
		}
		return call()
	})
	requireReply(t, source.sendRequest("POST /v1/leases/eu-1", strings.NewReader(`{"holder":"agent"}`)), http.StatusTemporaryRedirect, "owned by cell c2")
}

func TestUnfinishedMoveReadsUncheckedAndExcludesOtherMoves(t *testing.T) {
	cells := startCells(t, 3)
	source := cells[0]
	source.checkActions(t, formatOvercommit("eu-1", 1)+`{"cluster":"eu-1","version":2,"heartbeat":{}}`)
	cells[1].failLifecycle(cluster.Adopt)
	requireReply(t, source.postMove("eu-1", "c2"), http.StatusServiceUnavailable, "cell c2")

	requireReply(t, source.sendRequest("GET /v1/status", nil), http.StatusOK, `"state":"unchecked","reason":"moving"`)
	requireReply(t, source.sendRequest("GET /v1/verdicts?cluster=eu-1", nil), http.StatusOK, "eu-1:2")
	requireReply(t, source.postActions(formatOvercommit("eu-1", 2)), http.StatusServiceUnavailable, "moving")
	requireReply(t, source.postActions(formatOvercommit("eu-1", 2)+formatOvercommit("eu-2", 1)), http.StatusMisdirectedRequest, "split")
	requireReply(t, source.postMove("eu-1", "c3"), http.StatusConflict, "to cell c2 first")
	requireReply(t, source.postMove("eu-2", "c9"), http.StatusBadRequest, "no cell")
	requireReply(t, source.postMove("eu-2@2", "c3"), http.StatusBadRequest, "without an epoch")

	cells[2].Close()
	requireReply(t, source.postMove("eu-2", "c3"), http.StatusServiceUnavailable, "cell c3 is not ready")
	requireReply(t, source.postActions(formatOvercommit("eu-2", 1)), http.StatusOK, "")
}

func TestTargetContinuesTheOpenIncidentsOfAMovedCluster(t *testing.T) {
	cells := startCells(t, 2)
	cells[0].checkActions(t, formatOvercommit("eu-1", 1)+formatOvercommit("eu-2", 1))
	requireReply(t, cells[0].postMove("eu-1", "c2"), http.StatusOK, `"done":true`)
	incidents, err := cells[1].client.Incidents(t.Context(), "", false)
	require.NoError(t, err)
	require.Len(t, incidents, 1)
	require.Equal(t, "eu-1:2:node-overcommit", incidents[0].ID)

	cells[1].checkActions(t, strings.NewReplacer("actor-2", "actor-1", "node-2", "node-1").Replace(formatOvercommit("eu-1", 2)))
	requireReply(t, cells[1].postMove("eu-1", "c1"), http.StatusOK, `"done":true`)
	incidents, err = cells[0].client.Incidents(t.Context(), "eu-1", true)
	require.NoError(t, err)
	require.Len(t, incidents, 1)
	require.Equal(t, "eu-1:2:node-overcommit", incidents[0].ID)
	require.Equal(t, 2, incidents[0].AlertCount)
	requireReply(t, cells[0].sendRequest("POST /v1/moves/eu-1/incidents", strings.NewReader(`{"generation":1}`)), http.StatusConflict, "does not leave")
}

// failLifecycle makes each Lifecycle of kind fail on s before it takes effect.
func (s *testServer) failLifecycle(kind cluster.LifecycleKind) {
	s.node.setInterceptor(func(method string, call func() error) error {
		if method == fmt.Sprint("ProposeLifecycle ", kind) {
			return node.ErrUnavailable
		}
		return call()
	})
}

func TestGapOutlastsAMoveThatIsStuckAfterTheAdoption(t *testing.T) {
	const gapTimeout = 2 * time.Second
	cells := startCellsWithGapTimeout(t, 2, gapTimeout)
	source, target := cells[0], cells[1]
	source.checkActions(t, formatOvercommit("eu-1", 1)+formatOvercommit("eu-1", 3))
	target.failLifecycle(cluster.Unfence)
	requireReply(t, source.postMove("eu-1", "c2"), http.StatusServiceUnavailable, "cell c2")
	time.Sleep(gapTimeout + time.Second)
	requireReply(t, target.sendRequest("GET /v1/status", nil), http.StatusOK, `"state":"unchecked","reason":"moving"`)
	requireReply(t, target.sendRequest("GET /v1/verdicts?cluster=eu-1", nil), http.StatusServiceUnavailable, "moving to this cell")
	requireReply(t, target.postActions(formatOvercommit("eu-1", 2)), http.StatusServiceUnavailable, "moving")

	target.node.setInterceptor(nil)
	requireReply(t, target.postMove("eu-1", "c2"), http.StatusOK, `"done":true`)
	source.checkActions(t, formatOvercommit("eu-1", 2))
	requireOvercommits(t, target, "eu-1", 3)
}

func TestMovedClusterWithAnOpenGapIsNeverCurrent(t *testing.T) {
	const heartbeat = `{"cluster":"eu-1","version":6,"heartbeat":{}}`
	cells := startCells(t, 2)
	cells[0].checkActions(t, formatOvercommit("eu-1", 1)+formatOvercommit("eu-1", 3)+heartbeat)
	for _, index := range []int{1, 0} {
		target := cells[index]
		requireReply(t, cells[1-index].postMove("eu-1", fmt.Sprint("c", index+1)), http.StatusOK, `"done":true`)
		for range 3 {
			requireReply(t, target.sendRequest("GET /v1/status", nil), http.StatusOK, `"state":"unchecked"`)
			target.checkActions(t, heartbeat)
		}
	}
}

// The source is still draining a filled gap when the move begins. Its last alerts must join the incident that moves.
func TestMoveDuringADrainKeepsOneIncident(t *testing.T) {
	const lastVersion = 40_000
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	var waiting strings.Builder
	for version := 5; version < lastVersion; version++ {
		fmt.Fprintf(&waiting, `{"cluster":"eu-1","version":%d,"put_node":{"name":"other","capacity":{"cpu":%[1]d}}}`+"\n", version)
	}
	fmt.Fprintf(&waiting, `{"cluster":"eu-1","version":%d,"actor":"actor-1","bind":{"pod":"q","namespace":"n","node":"node-1","requests":{"cpu":2}}}`, lastVersion)
	source.checkActions(t, formatOvercommit("eu-1", 1)+waiting.String())
	requireReply(t, source.postActions(`{"cluster":"eu-1","version":4,"prev_version":2,"put_node":{"name":"other"}}`), http.StatusOK, "")
	requireReply(t, source.postMove("eu-1", "c2"), http.StatusOK, `"done":true`)

	incidents, err := target.client.Incidents(t.Context(), "eu-1", true)
	require.NoError(t, err)
	require.Len(t, incidents, 1)
	require.Equal(t, 2, incidents[0].AlertCount)
	require.Empty(t, source.handler.options.Incidents.List(api.IncidentFilter{}, false))
}

func TestMoveSkipsTheGenerationsOfDeletions(t *testing.T) {
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	source.checkActions(t, formatOvercommit("eu-1", 2))
	require.NoError(t, source.node.DeleteCluster(t.Context(), "eu-1", 0))
	source.checkActions(t, formatOvercommit("eu-1@2", 1))
	// The target has a history of its own, as after a careless edit of the cell map.
	for generation := range uint64(2) {
		actions, err := action.ParseJSONLines([]byte(formatOvercommit(fmt.Sprint("eu-1@", generation+1), 3)))
		require.NoError(t, err)
		require.NoError(t, target.node.Submit(t.Context(), ingest.NewRequest(actions)))
		require.NoError(t, target.node.Node.SyncVerdicts(t.Context()))
		requireReply(t, source.postMove("eu-1", "c2"), http.StatusConflict, "has its own history")
		requireReply(t, source.postActions(formatOvercommit("eu-1@2", 1)), http.StatusOK, "")
		require.NoError(t, target.node.DeleteCluster(t.Context(), "eu-1", generation))
	}
	requireReply(t, source.postMove("eu-1", "c2"), http.StatusOK, `"generation":3`)
	requireOvercommits(t, target, "eu-1@2", 1)
	requireReply(t, target.postActions(formatOvercommit("eu-1@2", 2)), http.StatusOK, "")
	requireReply(t, target.postActions(formatOvercommit("eu-1", 2)), http.StatusBadRequest, "send to eu-1@2")
}

func TestLargeLedgerMovesInSeveralParts(t *testing.T) {
	const podCount = 30_000
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	formatBind := func(index int) string {
		return fmt.Sprintf(`{"cluster":"eu-1","version":%d,"bind":{"pod":"%.20x","namespace":"n","node":"node","requests":{"cpu":1}}}`+"\n",
			index+2, sha256.Sum256(fmt.Append(nil, index)))
	}
	var lines strings.Builder
	fmt.Fprintf(&lines, `{"cluster":"eu-1","version":1,"put_node":{"name":"node","capacity":{"cpu":%d}}}`+"\n", podCount)
	for index := range podCount {
		lines.WriteString(formatBind(index))
	}
	source.checkActions(t, lines.String())
	startTime := time.Now()
	requireReply(t, source.postMove("eu-1", "c2"), http.StatusOK, `"done":true`)
	t.Logf("moved %d pods in %d parts in %v", podCount, target.node.statePartCount.Load(), time.Since(startTime))
	require.Greater(t, target.node.statePartCount.Load(), int64(1))

	// This bind exceeds the capacity only if every charge has moved.
	target.checkActions(t, formatBind(podCount))
	requireReply(t, target.sendRequest(fmt.Sprint("GET /v1/window?cluster=eu-1&from=1&to=", podCount+1), nil), http.StatusOK, "clear")
	requireReply(t, target.sendRequest(fmt.Sprint("GET /v1/alerts/eu-1:", podCount+2), nil), http.StatusOK, "node-overcommit")
}

// blockCall holds the first call of each method in blocked, from when it closes reached until released is closed.
func (s *testServer) blockCall(t *testing.T, blocked map[string]*blockedCall) {
	s.node.setInterceptor(func(method string, call func() error) error {
		if b := blocked[method]; b != nil && b.isTaken.CompareAndSwap(false, true) {
			close(b.reached)
			select {
			case <-b.released:
			case <-t.Context().Done():
			}
		}
		return call()
	})
}

type blockedCall struct {
	isTaken           atomic.Bool
	reached, released chan struct{}
}

func newBlockedCall() *blockedCall {
	return &blockedCall{reached: make(chan struct{}), released: make(chan struct{})}
}

// A deletion in c3 gives the slower request the higher generation. It must not replace a move that is decided.
func TestConcurrentMovesWithDifferentGenerationsLeaveOneOwner(t *testing.T) {
	cells := startCells(t, 3)
	cells[0].checkActions(t, formatOvercommit("eu-1", 1))
	_, err := cells[2].node.Node.ProposeLifecycle(t.Context(), cluster.Lifecycle{Kind: cluster.Delete, Name: "eu-1", Generation: 1})
	require.NoError(t, err)
	record, drop, adopt := newBlockedCall(), newBlockedCall(), newBlockedCall()
	cells[0].blockCall(t, map[string]*blockedCall{"Propose " + fleet.MachineName: record, fmt.Sprint("ProposeLifecycle ", cluster.Drop): drop})
	cells[2].blockCall(t, map[string]*blockedCall{fmt.Sprint("ProposeLifecycle ", cluster.Adopt): adopt})
	slowReplies, fastReplies := make(chan reply, 1), make(chan reply, 1)
	go func() { slowReplies <- cells[0].postMove("eu-1", "c3") }()
	<-record.reached
	go func() { fastReplies <- cells[0].postMove("eu-1", "c2") }()
	<-drop.reached
	close(record.released)
	select {
	case <-adopt.reached:
	case refusal := <-slowReplies:
		slowReplies <- refusal
	}
	close(drop.released)
	requireReply(t, <-fastReplies, http.StatusOK, `"done":true`)
	close(adopt.released)
	<-slowReplies

	requireReply(t, cells[1].postActions(formatOvercommit("eu-1", 2)), http.StatusOK, "")
	requireReply(t, cells[2].postActions(formatOvercommit("eu-1", 2)), http.StatusTemporaryRedirect, "")
}

func TestCancelledMoveLeavesTheClusterInItsCell(t *testing.T) {
	cells := startCells(t, 3)
	source, target := cells[1], cells[2]
	cells[0].checkActions(t, formatOvercommit("eu-1", 1)+formatOvercommit("eu-1", 3))
	requireReply(t, cells[0].postMove("eu-1", "c2"), http.StatusOK, `"done":true`)
	adopt := newBlockedCall()
	target.blockCall(t, map[string]*blockedCall{fmt.Sprint("ProposeLifecycle ", cluster.Adopt): adopt})
	replies := make(chan reply, 1)
	go func() { replies <- source.postMove("eu-1", "c3") }()
	<-adopt.reached
	for range 2 {
		requireReply(t, source.sendWrite("DELETE /v1/moves/eu-1", ""), http.StatusOK, `"cancelled":true`)
	}
	source.checkActions(t, formatOvercommit("eu-1", 2))
	close(adopt.released)
	requireReply(t, <-replies, http.StatusConflict, "has been cancelled")

	reconcileCells(t, source, target)
	requireReply(t, target.sendRequest("GET /v1/moves/eu-1", nil), http.StatusOK, `"is_dropped":true`)
	requireReply(t, target.sendRequest("GET /v1/alerts?cluster=eu-1", nil), http.StatusTemporaryRedirect, "owned by cell c2")
	requireOvercommits(t, source, "eu-1", 3)
	requireReply(t, source.postMove("eu-1", "c3"), http.StatusOK, `"generation":4`)
	requireOvercommits(t, target, "eu-1", 3)
	requireReply(t, source.sendWrite("DELETE /v1/moves/eu-1", ""), http.StatusConflict, "is not moving")
}

func TestCancelledMoveBackKeepsTheAlertsOfTheFormerOwner(t *testing.T) {
	cells := startCells(t, 2)
	cells[0].checkActions(t, formatOvercommit("eu-1", 1))
	requireReply(t, cells[0].postMove("eu-1", "c2"), http.StatusOK, `"done":true`)
	cells[0].failLifecycle(cluster.Adopt)
	requireReply(t, cells[1].postMove("eu-1", "c1"), http.StatusServiceUnavailable, "cell c1")
	requireReply(t, cells[1].sendWrite("DELETE /v1/moves/eu-1", ""), http.StatusOK, `"cancelled":true`)
	reconcileCells(t, cells[1], cells[0])
	requireOvercommits(t, cells[1], "eu-1", 1)
	requireReply(t, cells[1].sendRequest("GET /v1/fleet/alerts/eu-1:2", nil), http.StatusOK, "node-overcommit")
}

func TestCellFinishesOrCancelsAnAbandonedMove(t *testing.T) {
	cells := startCells(t, 3)
	source := cells[0]
	for index, name := range []string{"finished", "cancelled"} {
		source.checkActions(t, formatOvercommit(name, 1))
		cells[index+1].failLifecycle(cluster.Adopt)
		requireReply(t, source.postMove(name, fmt.Sprint("c", index+2)), http.StatusServiceUnavailable, "")
	}
	cells[1].node.setInterceptor(nil)
	cells[2].Close()
	require.NoError(t, source.handler.mover.ResumeMoves(t.Context()))
	require.ErrorContains(t, source.handler.mover.ResumeMoves(t.Context()), "cancelling the move of cluster cancelled")
	requireReply(t, cells[1].postActions(formatOvercommit("finished", 2)), http.StatusOK, "")
	requireReply(t, source.postActions(formatOvercommit("cancelled", 2)), http.StatusOK, "")
}

func TestHistoryIsCopiedBeforeTheFence(t *testing.T) {
	const historyLength, recentLength = 200_000, 3000
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	sendVersions := func(first, last int) {
		var actions []action.Action
		for version := int64(first); version <= int64(last); version++ {
			actions = append(actions, action.Action{Cluster: "eu-1", Version: version, PrevVersion: version - 1, Body: &action.PutNode{Name: "node"}})
		}
		require.NoError(t, source.client.Send(t.Context(), actions))
		require.NoError(t, source.node.Node.SyncVerdicts(t.Context()))
	}
	sendVersions(1, historyLength)
	// The source accepts actions during the copy, and they seal further blocks.
	part := newBlockedCall()
	target.blockCall(t, map[string]*blockedCall{"Propose " + verdict.TransferMachineName: part})
	replies := make(chan reply, 1)
	go func() { replies <- source.postMove("eu-1", "c2") }()
	<-part.reached
	sendVersions(historyLength+1, historyLength+recentLength)
	earlyBytes := target.node.transferredBytes.Load()
	close(part.released)
	requireReply(t, <-replies, http.StatusOK, `"done":true`)

	require.Less(t, target.node.transferredBytes.Load()-earlyBytes, earlyBytes/4)
	verdicts, err := target.client.Verdicts(t.Context(), "eu-1", 0, math.MaxInt64)
	require.NoError(t, err)
	require.Len(t, verdicts, historyLength+recentLength)
}
