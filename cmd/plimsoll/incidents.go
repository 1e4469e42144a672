package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func init() { rootCommand.AddCommand(newIncidentsCommand()) }

type incidentsFlags struct {
	client          clientFlags
	output          outputFlag
	filter          api.IncidentFilter
	includeResolved bool
}

func newIncidentsCommand() *cobra.Command {
	var f incidentsFlags
	command := &cobra.Command{
		Use:   "incidents",
		Short: "List, report on, acknowledge and close incidents: the breaches that have paged",
		Args:  cobra.NoArgs,
		RunE:  f.client.runWithClient(f.listIncidents),
	}
	f.client.register(command)
	f.output.register(command, formatTable, formatJSON)
	registerIncidentFilter(command, &f.filter, "only those")
	command.Flags().BoolVar(&f.includeResolved, "resolved", false, "also list the most recently resolved incidents")
	command.AddCommand(
		newIncidentReportCommand(&f.client),
		f.newChangeCommand("acknowledge", "Record that you work on an incident", (*client.Client).AcknowledgeIncident),
		f.newChangeCommand("close", "Resolve an incident whether or not it still stands; its next alert pages again", (*client.Client).CloseIncident))
	return command
}

// registerIncidentFilter adds the flags that select incidents, findings and silences. phrase begins their usage.
func registerIncidentFilter(command *cobra.Command, filter *api.IncidentFilter, phrase string) {
	flags := command.Flags()
	flags.StringVar(&filter.Cluster, "cluster", "", phrase+" of this cluster (default: every cluster of the cell)")
	flags.StringVar(&filter.Tenant, "tenant", "", phrase+" that affect this tenant")
	flags.StringVar(&filter.Node, "node", "", phrase+" that involve this node of a cluster")
	flags.StringVar((*string)(&filter.Rule), "rule", "", phrase+" of this rule")
}

type incidentChange func(cell *client.Client, ctx context.Context, id, comment string) (api.Incident, error)

func (f *incidentsFlags) newChangeCommand(name, summary string, change incidentChange) *cobra.Command {
	var comment string
	command := &cobra.Command{
		Use: name + " ID", Short: summary, Args: cobra.ExactArgs(1),
		RunE: f.client.runWithClient(func(command *cobra.Command, cell *client.Client, arguments []string) error {
			changed, err := change(cell, command.Context(), arguments[0], comment)
			if err != nil {
				return err
			}
			return display.WriteIncidentTable(command.OutOrStdout(), []api.Incident{changed})
		}),
	}
	command.Flags().StringVar(&comment, "comment", "", "`text` that is recorded with your token's name")
	return command
}

func (f *incidentsFlags) listIncidents(command *cobra.Command, cell *client.Client, _ []string) error {
	if err := warnIfUnchecked(command, cell, f.filter.Cluster); err != nil {
		return err
	}
	incidents, err := cell.FindIncidents(command.Context(), f.filter, f.includeResolved)
	if err != nil {
		return err
	}
	var incompleteErr error
	if f.includeResolved && f.filter.Cluster != "" {
		former, err := cell.FindFormerIncidents(command.Context(), f.filter)
		if incidents = append(incidents, former...); err != nil {
			command.PrintErrln(display.Escape(fmt.Sprintf("The incidents from before the cluster's last move may be missing: %v", err)))
			incompleteErr = exitUnchecked
		}
	}
	switch {
	case f.output.format == formatJSON:
		err = writeJSONLines(command.OutOrStdout(), incidents)
	case len(incidents) == 0:
		command.PrintErrln("No incidents.")
	default:
		err = display.WriteIncidentTable(command.OutOrStdout(), incidents)
	}
	return cmp.Or(err, incompleteErr)
}
