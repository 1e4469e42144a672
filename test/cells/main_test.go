// Package cells_test tests deployments of several cells on real processes.
package cells_test

import (
	"cmp"
	"context"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
	"github.com/to-harbor/plimsoll/test/harness"
)

// movedClusterCount is the number of simulated clusters that move, again and again.
const movedClusterCount = 2

var (
	cellCount = flag.Int("cells", 2, "number of three-node cells in the tests under load")
	moveCount = flag.Int("moves", 5, "number of moves under load")
	loadRate  = flag.Float64("rate", 500, "actions per second")
	preset    = flag.String("preset", string(simulator.PresetDemo), "simulated fleet")
	seed      = flag.Uint64("seed", 1, "seed of the fleet and the faults")
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// startFleet returns a fleet that ends with the test, and a client that knows only its first cell.
func startFleet(t testing.TB, cells []api.Cell, options localcell.Options) (*localcell.Fleet, *client.Client) {
	options.Binary = cmp.Or(options.Binary, harness.Binary)
	fleet, err := localcell.StartFleet(t.Context(), cells, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		for i := 0; t.Failed() && i < len(cells); i++ {
			for _, node := range fleet.Cells[i].Nodes {
				t.Logf("log of node %s of cell %s:\n%s", node.Name, cells[i].Name, node.ReadLogTail())
			}
		}
		require.NoError(t, fleet.Close())
	})
	return fleet, newClient(t, fleet.Cells[0])
}

func newClient(t testing.TB, cell *localcell.Cell) *client.Client {
	cellClient, err := cell.NewClient()
	require.NoError(t, err)
	t.Cleanup(cellClient.Close)
	return cellClient
}

// fetchOwners returns the cell map once it has an owner for every cluster of running.
func fetchOwners(t *testing.T, operator *client.Client, running *workload) (owners *cellmap.Index) {
	harness.WaitUntil(t, func(c *assert.CollectT) {
		cellMap, err := operator.CellMap(t.Context())
		require.NoError(c, err)
		for _, cluster := range running.simulation.Clusters {
			require.Contains(c, cellMap.Moves, cluster.Name)
		}
		owners = cellmap.NewIndex(cellMap)
	})
	return owners
}

// workload is a running simulation with a follower of the fleet's alerts.
type workload struct {
	simulation *simulator.Fleet
	client     *client.Client
	stopLoad   context.CancelFunc
	loadErrors chan error

	mutex  sync.Mutex
	alerts []api.Alert
}

func startWorkload(t *testing.T, fleetClient *client.Client, omittedBugs ...simulator.Bug) *workload {
	config, err := simulator.NewConfig(simulator.Preset(*preset))
	require.NoError(t, err)
	config.Seed, config.Bugs = *seed, simulator.NewBugRates(1 / *loadRate)
	for _, bug := range omittedBugs {
		delete(config.Bugs, bug)
	}
	w := &workload{client: fleetClient, loadErrors: make(chan error, 1)}
	w.simulation, err = simulator.NewFleet(config)
	require.NoError(t, err)
	// The jitter leaves actions waiting behind a gap at every fence.
	options := load.Options{Rate: *loadRate, BatchInterval: 25 * time.Millisecond, Delivery: simulator.DeliveryOptions{Jitter: 100 * time.Millisecond}}
	require.NoError(t, load.Populate(t.Context(), fleetClient, w.simulation, options))
	var loadContext context.Context
	loadContext, w.stopLoad = context.WithCancel(t.Context())
	go func() {
		_, err := load.Run(loadContext, fleetClient, w.simulation, options)
		w.loadErrors <- err
	}()
	followErrors := make(chan error)
	go func() {
		followErrors <- fleetClient.FollowFleetAlerts(t.Context(), "", api.AlertQuery{}, w.recordAlert)
	}()
	t.Cleanup(func() { require.ErrorIs(t, <-followErrors, context.Canceled) })
	return w
}

func (w *workload) recordAlert(line api.FleetAlert) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if line.Alert != nil {
		w.alerts = append(w.alerts, *line.Alert)
	}
	return nil
}

// logSlowestAlerts logs the longest time from a commit to its alert, for the clusters that move and the others.
func (w *workload) logSlowestAlerts(t *testing.T) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	slowest := map[bool]time.Duration{}
	for _, alert := range w.alerts {
		isMoved := slices.ContainsFunc(w.simulation.Clusters[:movedClusterCount], func(c *simulator.Cluster) bool { return c.Name == alert.Cluster })
		slowest[isMoved] = max(slowest[isMoved], alert.RaisedAt.Sub(alert.Time))
	}
	t.Logf("slowest alert: %v in a moved cluster, %v in another", slowest[true], slowest[false])
}

// stopAndVerify requires every verdict and the followed alerts to match the simulator's ground truth.
func (w *workload) stopAndVerify(t *testing.T) {
	w.stopLoad()
	require.NoError(t, <-w.loadErrors)
	require.NoError(t, load.WaitUntilChecked(t.Context(), w.client, w.simulation))
	require.NoError(t, load.VerifyVerdicts(t.Context(), w.client, w.simulation))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		comparison := w.simulation.CompareAlerts(w.alerts)
		require.NoError(c, comparison.Err())
		require.Positive(c, comparison.Expected)
		t.Log(comparison)
	})
	w.logSlowestAlerts(t)

	status, err := w.client.FleetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Clusters, len(w.simulation.Clusters), "each cluster must have one owner")
	for _, cluster := range status.Clusters {
		require.False(t, cluster.Retired || cluster.NeedsSnapshot || len(cluster.SourceFaults) > 0, "%+v", cluster)
	}
}
