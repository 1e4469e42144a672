package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// RunAndVerify sends the initial state and the load of fleet to cell, and returns an error unless every verdict and
// alert matches the ground truth. It writes its progress to output.
func RunAndVerify(ctx context.Context, output io.Writer, cell *client.Client, fleet *simulator.Fleet, options Options) error {
	if err := CheckClustersAreNew(ctx, cell, fleet); err != nil {
		return err
	}
	if err := Populate(ctx, cell, fleet, options); err != nil {
		return err
	}
	report, err := Run(ctx, cell, fleet, options)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Sent the initial state, then %d actions in %v.\n", report.ActionCount, report.Elapsed.Round(time.Millisecond))
	// The first interrupt ends only the load.
	return verifySimulation(context.WithoutCancel(ctx), output, cell, fleet)
}

func verifySimulation(ctx context.Context, output io.Writer, cell *client.Client, fleet *simulator.Fleet) error {
	if err := WaitUntilChecked(ctx, cell, fleet); err != nil {
		return err
	}
	alerts, err := fetchSimulatedAlerts(ctx, cell, fleet)
	if err != nil {
		return err
	}
	comparison := fleet.CompareAlerts(alerts)
	fmt.Fprintf(output, "%s.\n", comparison)
	if err := errors.Join(comparison.Err(), VerifyVerdicts(ctx, cell, fleet)); err != nil {
		return err
	}
	fmt.Fprintln(output, "Every verdict matches the ground truth.")
	return nil
}

// fetchSimulatedAlerts returns the alerts of the fleet's clusters, from every cell if there are several.
func fetchSimulatedAlerts(ctx context.Context, cell *client.Client, fleet *simulator.Fleet) (alerts []api.Alert, err error) {
	addAlert := func(alert api.Alert) error {
		alerts = append(alerts, alert)
		return nil
	}
	addFleetLine := func(line api.FleetAlert) error {
		if line.Alert == nil {
			return fmt.Errorf("the alerts of cell %s are unavailable: %s", line.Cell, line.Unavailable)
		}
		return addAlert(*line.Alert)
	}
	cellMap, err := cell.CellMap(ctx)
	for i := 0; i < len(fleet.Clusters) && err == nil; i++ {
		query := api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: fleet.Clusters[i].Name}}
		if len(cellMap.Cells) == 0 {
			err = cell.ScanAlerts(ctx, query, addAlert)
		} else {
			err = cell.ScanFleetAlerts(ctx, "", query, addFleetLine)
		}
	}
	return alerts, err
}
