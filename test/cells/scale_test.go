package cells_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
	"github.com/to-harbor/plimsoll/test/harness"
)

var historyCount = flag.Float64("history", 20e6, "number of actions before the moves of BenchmarkMovePause")

// The records of 1,200 clusters exceed a frame of a stream.
func TestStreamIsRedirectedInALargeFleet(t *testing.T) {
	const clusterCount = 1200
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	buildHeartbeats := func(from, to int) (heartbeats []action.Action) {
		for index := from; index < to; index++ {
			heartbeats = append(heartbeats, action.Action{Cluster: fmt.Sprint("us-", index), Body: &action.Heartbeat{}})
		}
		return heartbeats
	}
	var sources errgroup.Group
	for from := 0; from < clusterCount; from += 100 {
		sources.Go(func() error { return operator.Send(t.Context(), buildHeartbeats(from, from+100)) })
	}
	require.NoError(t, sources.Wait())
	harness.WaitUntil(t, func(c *assert.CollectT) {
		cellMap, err := newClient(t, fleet.Cells[2]).CellMap(t.Context())
		require.NoError(c, err)
		require.Len(c, cellMap.Moves, clusterCount)
	})
	require.Less(t, len(postViolation(t, fleet.Cells[0], "us-1:1")), 1000, "a redirect has only the records of its request")

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, redirectedCount := range []int{1, clusterCount} {
		sender := newClient(t, fleet.Cells[0])
		sendViolations(t, sender, "eu-1:1") // Later batches use a stream.
		require.NoError(t, sender.Send(ctx, buildHeartbeats(0, redirectedCount)))
	}
}

// pauseRecorder keeps the longest time that a batch has waited for its acknowledgement.
type pauseRecorder struct {
	*client.Client
	mutex   sync.Mutex
	longest time.Duration
}

func (r *pauseRecorder) SendBatch(ctx context.Context, batch client.Batch) error {
	startTime := time.Now()
	err := r.Client.SendBatch(ctx, batch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.longest = max(r.longest, time.Since(startTime))
	return err
}

func (r *pauseRecorder) takeLongest() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	longest := r.longest
	r.longest = 0
	return longest
}

// BenchmarkMovePause moves a cluster of 100,000 objects under load. In the last two moves, the first node of each cell has
// just lost its disk. Run it with -benchtime 1x.
func BenchmarkMovePause(b *testing.B) {
	for _, actionCount := range []float64{1, *historyCount} {
		b.Run(fmt.Sprintf("history=%.0f", actionCount), func(b *testing.B) { measureMovePauses(b, actionCount) })
	}
}

func measureMovePauses(b *testing.B, historyCount float64) {
	ctx := b.Context()
	fleet, operator := startFleet(b, localcell.NewDefaultCells(2), localcell.Options{Secure: true})
	config, err := simulator.NewConfig(simulator.PresetReference)
	require.NoError(b, err)
	config.ClusterCount, config.NodeCount, config.TenantCount = 1, 950, 240
	simulation, err := simulator.NewFleet(config)
	require.NoError(b, err)
	name, sender := simulation.Clusters[0].Name, &pauseRecorder{Client: newClient(b, fleet.Cells[0])}
	moveCluster(b, operator, name, "c1")
	require.NoError(b, load.Populate(ctx, sender, simulation, load.Options{}))
	_, err = load.Run(ctx, sender, simulation, load.Options{Rate: historyCount, Duration: time.Second})
	require.NoError(b, err)
	require.NoError(b, load.WaitUntilChecked(ctx, operator, simulation))

	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var source errgroup.Group
	source.Go(func() error {
		_, err := load.Run(loadContext, sender, simulation, load.Options{Rate: 2000})
		return err
	})
	var pauses []time.Duration
	for round, target := range []string{"c2", "c1", "c2", "c1", "c2", "c1"} {
		time.Sleep(time.Second)
		if round >= 4 {
			replaceFirstDisks(b, fleet)
		}
		sender.takeLongest()
		startTime := time.Now()
		moveCluster(b, operator, name, target)
		duration := time.Since(startTime)
		time.Sleep(time.Second)
		pauses = append(pauses, sender.takeLongest())
		b.Logf("move of %v with a pause of %v", duration.Round(time.Millisecond), pauses[round].Round(time.Millisecond))
	}
	stopLoad()
	require.NoError(b, source.Wait())
	verifySimulation(b, operator, simulation)
	b.ReportMetric(float64(slices.Max(pauses).Milliseconds()), "pause-ms")
}

// verifySimulation compares every verdict and alert of the fleet with the ground truth.
func verifySimulation(b *testing.B, operator *client.Client, simulation *simulator.Fleet) {
	ctx := b.Context()
	require.NoError(b, load.WaitUntilChecked(ctx, operator, simulation))
	require.NoError(b, load.VerifyVerdicts(ctx, operator, simulation))
	var alerts []api.Alert
	require.NoError(b, operator.ScanFleetAlerts(ctx, "", api.AlertQuery{}, func(line api.FleetAlert) error {
		require.Empty(b, line.Unavailable)
		alerts = append(alerts, *line.Alert)
		return nil
	}))
	require.NoError(b, simulation.CompareAlerts(alerts).Err())
}

// replaceFirstDisks returns once the nodes are ready, which is before they have the older verdicts.
func replaceFirstDisks(b *testing.B, fleet *localcell.Fleet) {
	var restarts errgroup.Group
	for _, cell := range fleet.Cells {
		cell.Nodes[0].Kill()
		require.NoError(b, os.RemoveAll(cell.Nodes[0].DataDirectory))
		restarts.Go(func() error { return cell.Start(b.Context()) })
	}
	require.NoError(b, restarts.Wait())
}
