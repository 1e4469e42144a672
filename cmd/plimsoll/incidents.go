package main

import (
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/display"
)

func init() { rootCommand.AddCommand(newIncidentsCommand()) }

type incidentsFlags struct {
	client          clientFlags
	output          outputFlag
	cluster         string
	includeResolved bool
}

func newIncidentsCommand() *cobra.Command {
	var f incidentsFlags
	command := &cobra.Command{
		Use:   "incidents",
		Short: "List the open incidents: alerts grouped by cluster, rule and actor",
		Args:  cobra.NoArgs,
		RunE:  f.client.runWithClient(f.listIncidents),
	}
	f.client.register(command)
	f.output.register(command, formatTable, formatJSON)
	command.Flags().StringVar(&f.cluster, "cluster", "", "only this cluster (default: every cluster of the cell)")
	command.Flags().BoolVar(&f.includeResolved, "resolved", false, "also list the most recently resolved incidents")
	return command
}

func (f *incidentsFlags) listIncidents(command *cobra.Command, cell *client.Client, _ []string) error {
	if err := warnIfUnchecked(command, cell, f.cluster); err != nil {
		return err
	}
	incidents, err := cell.Incidents(command.Context(), f.cluster, f.includeResolved)
	switch {
	case err != nil:
		return err
	case f.output.format == formatJSON:
		return writeJSONLines(command.OutOrStdout(), incidents)
	case len(incidents) == 0:
		command.PrintErrln("No incidents.")
		return nil
	}
	return display.WriteIncidentTable(command.OutOrStdout(), incidents)
}
