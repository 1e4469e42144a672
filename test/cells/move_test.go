package cells_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cellmap"
	"github.com/to-harbor/plimsoll/internal/localcell"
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
	owners := cellmap.NewIndex(fleet.CellMap)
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

		require.Equal(t, owners.FindMove(cluster).Generation+1, move.Generation)
		owners = owners.MergeMoves(map[string]api.Move{cluster: move})
		if round%len(moveFaults) == 0 {
			faultFreeDuration = duration
		}
		time.Sleep(300 * time.Millisecond)
	}
	running.stopAndVerify(t)
}
