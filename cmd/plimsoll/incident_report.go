package main

import (
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/response"
)

func newIncidentReportCommand(connection *clientFlags) *cobra.Command {
	var output outputFlag
	var tenant string
	command := &cobra.Command{
		Use:   "report ID",
		Short: "Show an incident's timeline, the actions that began and ended it, and each tenant's exposure",
		Long: `Show an incident's timeline, the actions that began and ended it, and each tenant's exposure.

The actions are replayed on this machine, which needs the admin role. They come from the history of the cluster's
present and former cells, or from the archive. For actions that none has, the report uses the alerts, and says so.`,
		Args: cobra.ExactArgs(1),
		RunE: connection.runWithClient(func(command *cobra.Command, cell *client.Client, arguments []string) error {
			report, err := buildReport(command, connection, cell, arguments[0])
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
