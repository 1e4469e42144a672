package main

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/response"
)

func newIncidentReportCommand(connection *clientFlags) *cobra.Command {
	var output outputFlag
	var tenant string
	command := &cobra.Command{
		Use:   "report ID",
		Short: "Show an incident's timeline, the actions that began and ended it, and each tenant's exposure",
		Long: `Show an incident's timeline, the actions that began and ended it, and each tenant's exposure.

The actions are replayed on this machine, which needs the admin role and the node's history of them.
Without either, the report has only the first and the last alert, and says so.`,
		Args: cobra.ExactArgs(1),
		RunE: connection.runWithClient(func(command *cobra.Command, cell *client.Client, arguments []string) error {
			// An unset shell variable must not turn a report for one tenant into that for all.
			if tenant == "" && command.Flags().Changed("tenant") {
				return errors.New("--tenant is empty, expected the name of a tenant")
			}
			report, err := buildReport(command, cell, arguments[0])
			if err == nil && tenant != "" {
				report, err = report.SelectTenant(tenant)
			}
			switch {
			case err != nil:
				return err
			case output.format == formatJSON:
				return writeJSONLines(command.OutOrStdout(), []*response.Report{report})
			}
			return report.WriteText(command.OutOrStdout())
		}),
	}
	output.register(command, formatText, formatJSON)
	command.Flags().StringVar(&tenant, "tenant", "", "write a report to forward to this `tenant`, which names no other")
	return command
}

func buildReport(command *cobra.Command, cell *client.Client, id string) (*response.Report, error) {
	ctx := command.Context()
	incident, err := getClusterIncident(ctx, cell, id)
	if err != nil {
		return nil, err
	}
	builder := response.NewReportBuilder(&incident)
	if builder.GetFirstVersion() == 0 {
		return builder.Finish(), nil
	}
	exported, err := cell.DownloadExport(ctx, incident.Cluster, builder.GetFirstVersion(), math.MaxInt64)
	if err == nil {
		defer exported.Close()
		if err := builder.Replay(exported); err != nil {
			return nil, fmt.Errorf("replay the actions of cluster %s: %w", incident.Cluster, err)
		}
		return builder.Finish(), nil
	}
	if !slices.Contains([]int{http.StatusForbidden, http.StatusNotFound, http.StatusGone}, client.GetStatusCode(err)) {
		return nil, fmt.Errorf("export the actions of cluster %s: %w", incident.Cluster, err)
	}
	command.PrintErrln(display.Escape(fmt.Sprintf("The actions of cluster %s are not available: %v", incident.Cluster, err)))
	var alerts []api.Alert
	for _, alertID := range slices.Compact([]string{incident.FirstAlertID, incident.LastAlertID}) {
		if alertID == "" {
			continue
		}
		alert, err := cell.Alert(ctx, alertID)
		if err != nil {
			return nil, fmt.Errorf("read the alert %s: %w", alertID, err)
		}
		alerts = append(alerts, alert)
	}
	builder.AddAlerts(alerts)
	return builder.Finish(), nil
}
