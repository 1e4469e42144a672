package cells_test

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
	"github.com/to-harbor/plimsoll/test/harness"
)

var (
	balancingRate     = flag.Float64("balancing-rate", 160_000, "actions per second in BenchmarkBalancing")
	balancingFirstCPU = flag.Int("balancing-first-cpu", 0, "the first of the eight CPUs of the cells in BenchmarkBalancing")
)

func TestBalancingIsOnInANewFleetAndIsSwitchedThroughAnyCell(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	const notice = "Automatic balancing is on"
	require.Contains(t, runCommand(t, fleet.Cells[0], 0, "cells", "list"), notice)
	runCommand(t, fleet.Cells[1], 0, "cells", "balancing", "off")
	runCommand(t, fleet.Cells[0], 0, "cells", "pin", "asia-*", "america")
	require.NotContains(t, runCommand(t, fleet.Cells[0], 0, "cells", "list"), notice)
	runCommand(t, fleet.Cells[0], 0, "cells", "balancing", "on")
	runCommand(t, fleet.Cells[0], 0, "cells", "unpin", "asia-*")
	require.Contains(t, runCommand(t, fleet.Cells[0], 0, "cells", "list"), notice)
	require.Contains(t, runCommand(t, fleet.Cells[0], 2, "cells", "balancing", "auto"), `invalid argument "auto"`)
}

// BenchmarkBalancing loads four cells of one node with two CPUs each. After 20 s, six busy processes compete for each of the second
// cell. It logs each cell's clusters and utilization, and the longest wait for an acknowledgement. Run it with -benchtime 1x.
func BenchmarkBalancing(b *testing.B) {
	const logInterval, competitionStart, duration = 5 * time.Second, 20 * time.Second, 85 * time.Second
	ctx := b.Context()
	fleet, operator := startFleet(b, localcell.NewDefaultCells(4), localcell.Options{NodeCount: 1})
	for index, cell := range fleet.Cells {
		cell.Kill()
		firstCPU := *balancingFirstCPU + 2*index
		cell.Nodes[0].Command = []string{"taskset", "--cpu-list", fmt.Sprint(firstCPU, "-", firstCPU+1), harness.Binary}
		require.NoError(b, cell.Start(ctx))
	}
	config, err := simulator.NewConfig(simulator.PresetReference)
	require.NoError(b, err)
	config.ClusterCount, config.NodeCount, config.TenantCount = 160, 6000, 1500
	simulation, err := simulator.NewFleet(config)
	require.NoError(b, err)
	sender := &pauseRecorder{Client: newClient(b, fleet.Cells[0])}
	require.NoError(b, load.Populate(ctx, sender, simulation, load.Options{}))

	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var source errgroup.Group
	source.Go(func() error {
		_, err := load.Run(loadContext, sender, simulation, load.Options{Rate: *balancingRate})
		return err
	})
	for elapsed := logInterval; elapsed <= duration; elapsed += logInterval {
		time.Sleep(logInterval)
		line := fmt.Sprintf("%v: longest wait %v;", elapsed, sender.takeLongest().Round(time.Millisecond))
		for _, cell := range fleet.Cells {
			status, err := cell.Nodes[0].Client.Status(ctx)
			require.NoError(b, err)
			line += fmt.Sprintf(" %d clusters at %.2f;", len(status.Clusters), status.Members[0].Utilization)
		}
		b.Log(line)
		for index := 0; index < 12 && elapsed == competitionStart; index++ {
			busy := exec.CommandContext(loadContext, "taskset", "--cpu-list", fmt.Sprint(*balancingFirstCPU+2+index%2), "sha256sum", "/dev/zero")
			require.NoError(b, busy.Start())
			source.Go(func() error {
				_ = busy.Wait() // It is killed.
				return nil
			})
		}
	}
	stopLoad()
	require.NoError(b, source.Wait())
	verifySimulation(b, operator, simulation)
}
