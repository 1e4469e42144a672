package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/display"
)

func init() { rootCommand.AddCommand(newFindingsCommand()) }

type findingsFlags struct {
	client  clientFlags
	output  outputFlag
	cluster string
}

func newFindingsCommand() *cobra.Command {
	var f findingsFlags
	command := &cobra.Command{
		Use:   "findings",
		Short: "List what is wrong now",
		Long: `List the conditions that hold now, by subject, and each counter on which the published inventory
and the ledger disagree (inventory-drift).`,
		Args: cobra.NoArgs,
		RunE: f.client.runWithClient(f.listFindings),
	}
	f.client.register(command)
	f.output.register(command, formatText, formatTable, formatJSON)
	command.Flags().StringVar(&f.cluster, "cluster", "", "only this cluster (default: every cluster of the cell)")
	return command
}

func (f *findingsFlags) listFindings(command *cobra.Command, cell *client.Client, _ []string) error {
	if err := warnIfUnchecked(command, cell, f.cluster); err != nil {
		return err
	}
	findings, err := cell.Findings(command.Context(), f.cluster)
	if err != nil {
		return err
	}
	if len(findings) == 0 && f.output.format != formatJSON {
		command.PrintErrln("No findings.")
		return nil
	}
	return printFindings(command, f.output.format, findings)
}

func printFindings(command *cobra.Command, format string, findings []api.Finding) error {
	switch output := command.OutOrStdout(); format {
	case formatTable:
		return display.WriteFindingTable(output, findings)
	case formatJSON:
		return writeJSONLines(output, findings)
	default:
		return display.WriteFindings(output, findings)
	}
}

// warnIfUnchecked keeps an empty list from reading as all-clear for a cluster that is not being checked.
func warnIfUnchecked(command *cobra.Command, cell *client.Client, selectedCluster string) error {
	status, err := cell.ClusterStatus(command.Context(), selectedCluster)
	if err != nil {
		return err
	}
	if len(status.Clusters) == 0 && selectedCluster != "" {
		return fmt.Errorf("the cell has no cluster named %q", selectedCluster)
	}
	for _, cluster := range status.Clusters {
		if cluster.IsUnchecked() {
			command.PrintErrln(display.Escape(fmt.Sprintf("Cluster %s is unchecked (%s) after version %d.",
				cluster.Cluster, cluster.Reason, cluster.CheckedVersion)))
		}
	}
	return nil
}
