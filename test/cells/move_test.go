package cells_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// moveFaults are injected in turn, each at a random time of one move.
var moveFaults = []struct {
	name   string
	inject func(source, target *localcell.Cell)
}{
	{"no fault", func(_, _ *localcell.Cell) {}},
	{"source node killed", func(source, _ *localcell.Cell) { source.Nodes[0].Kill() }},
	{"target node killed", func(_, target *localcell.Cell) { target.Nodes[0].Kill() }},
	{"source cell killed", func(source, _ *localcell.Cell) { source.Kill() }},
	{"target cell killed", func(_, target *localcell.Cell) { target.Kill() }},
}

func TestMovesUnderLoadAndCrashes(t *testing.T) {
	definitions := localcell.NewDefaultCells(*cellCount)
	fleet, operator := startFleet(t, definitions, localcell.Options{Secure: true})
	running := startWorkload(t, newClient(t, fleet.Cells[0]))
	random := rand.New(rand.NewPCG(*seed, 0))
	owners := fetchOwners(t, operator, running)
	faultFreeDuration := time.Millisecond
	for round := range *moveCount {
		cluster, fault := running.simulation.Clusters[random.IntN(movedClusterCount)].Name, moveFaults[round%len(moveFaults)]
		sourceIndex := slices.IndexFunc(definitions, func(cell api.Cell) bool { return cell.Name == owners.FindRoute(cluster).Cell })
		targetIndex := (sourceIndex + 1 + random.IntN(len(definitions)-1)) % len(definitions)
		source, target := fleet.Cells[sourceIndex], fleet.Cells[targetIndex]

		var move api.Move
		var duration time.Duration
		moveErrors := make(chan error, 1)
		go func() {
			startTime := time.Now()
			var err error
			move, err = operator.MoveCluster(t.Context(), cluster, definitions[targetIndex].Name)
			duration = time.Since(startTime)
			moveErrors <- err
		}()
		time.Sleep(time.Duration(random.Int64N(int64(faultFreeDuration))))
		fault.inject(source, target)
		require.NoError(t, source.Start(t.Context()))
		require.NoError(t, target.Start(t.Context()))
		require.NoError(t, <-moveErrors)
		t.Logf("%s: moved %s in %v: %+v", fault.name, cluster, duration.Round(time.Millisecond), move)

		// A source that is restarted before its target can cancel a move, which takes a generation. The request then begins another.
		require.Greater(t, move.Generation, owners.FindMove(cluster).Generation)
		skippedGenerationCount := move.Generation - owners.FindMove(cluster).Generation - 1
		require.Zero(t, skippedGenerationCount%2, "a cancelled move and its cancellation take two generations")
		require.Equal(t, api.Move{Generation: move.Generation, From: definitions[sourceIndex].Name, To: definitions[targetIndex].Name, Done: true}, move)
		owners = owners.MergeMoves(map[string]api.Move{cluster: move})
		if round%len(moveFaults) == 0 {
			require.Zero(t, skippedGenerationCount, "a move was cancelled without a fault")
			faultFreeDuration = duration
		}
		time.Sleep(300 * time.Millisecond)
	}
	running.stopAndVerify(t)
}

func TestMovedClusterWithAnOpenGapIsNeverCurrent(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	lines := formatViolations("eu-1:1", "eu-1:3") + `{"cluster":"eu-1","version":3,"heartbeat":{}}`
	require.NoError(t, operator.SendBatch(t.Context(), client.Batch{Body: []byte(lines), Encoding: client.EncodingJSON}))
	waitForFleetAlerts(t, operator, "", api.AlertQuery{}, "eu-1:1")
	var move errgroup.Group
	move.Go(func() error {
		_, err := operator.MoveCluster(t.Context(), "eu-1", regions[1].Name)
		return err
	})
	isListed := false
	for end := time.Now().Add(harness.WaitTimeout); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		require.NoError(t, operator.Send(t.Context(), []action.Action{{Cluster: "eu-1", Version: 1, Body: &action.Heartbeat{}}}))
		status, err := fleet.Cells[1].Nodes[0].Client.Status(t.Context())
		require.NoError(t, err)
		for _, listed := range status.Clusters {
			require.Equal(t, api.StateUnchecked, listed.State)
			if !isListed {
				isListed = true
				end = time.Now().Add(2 * time.Second)
			}
		}
	}
	require.NoError(t, move.Wait())
	require.True(t, isListed)
}

// A node that is paused or cut off accepts connections, and never answers.
func TestMoveGoesAroundSilentNodes(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{})
	sendViolations(t, operator, "us-1:1")
	for _, cell := range fleet.Cells {
		harness.PauseNode(t, cell.Nodes[0])
	}
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	_, err := newClient(t, fleet.Cells[1]).MoveCluster(ctx, "us-1", "spare")
	require.NoError(t, err)
	sendViolations(t, operator, "us-1:2")
	waitForFleetAlerts(t, operator, "", api.AlertQuery{}, "us-1:1", "us-1:2")
}
