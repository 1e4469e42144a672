package server

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/node"
)

func (s *testServer) postMove(cluster, to string) reply {
	return s.sendRequest("POST /v1/moves", strings.NewReader(fmt.Sprintf(`{"cluster":%q,"to":%q}`, cluster, to)))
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
		move, err := source.client.MoveCluster(t.Context(), cluster, "c2")
		require.NoError(t, err)
		require.Equal(t, api.Move{Generation: 1, From: "c1", To: "c2", Done: true}, move)
		if !isAtSource && !isAtTarget {
			source.checkActions(t, gapLines)
		}
		source.checkActions(t, formatOvercommit(cluster, 1))
		requireOvercommits(t, target, cluster, 3)
	}
}

// The source drops an action that reaches its log after the seal, so it must not acknowledge it.
func TestActionCommittedAfterTheSealIsNotAcknowledged(t *testing.T) {
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	for cluster, movesBack := range map[string]bool{"moved": false, "moved-back": true} {
		source.checkActions(t, formatOvercommit(cluster, 1))
		source.node.setInterceptor(func(_ string, submit func() error) error {
			source.node.setInterceptor(nil)
			_, err := source.client.MoveCluster(t.Context(), cluster, "c2")
			if err == nil {
				err = submit()
			}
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

func TestUnfinishedMoveReadsUncheckedAndExcludesOtherMoves(t *testing.T) {
	cells := startCells(t, 3)
	source := cells[0]
	source.checkActions(t, formatOvercommit("eu-1", 1)+`{"cluster":"eu-1","version":2,"heartbeat":{}}`)
	cells[1].node.setInterceptor(func(string, func() error) error { return node.ErrUnavailable })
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

	cells[1].checkActions(t, strings.ReplaceAll(formatOvercommit("eu-1", 2), "actor-2", "actor-1"))
	requireReply(t, cells[1].postMove("eu-1", "c1"), http.StatusOK, `"done":true`)
	incidents, err = cells[0].client.Incidents(t.Context(), "eu-1", true)
	require.NoError(t, err)
	require.Len(t, incidents, 1)
	require.Equal(t, "eu-1:2:node-overcommit", incidents[0].ID)
	require.Equal(t, 2, incidents[0].AlertCount)
	requireReply(t, cells[0].sendRequest("POST /v1/moves/eu-1/incidents", strings.NewReader(`{"generation":1}`)), http.StatusConflict, "does not leave")
}
