package main

import (
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/display"
)

func init() { rootCommand.AddCommand(newExplainCommand()) }

func newExplainCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     "explain ID",
		Short:   "Show what led to an alert, and whether its condition still holds",
		Example: "  plimsoll explain eu-1:1042",
		Args:    cobra.ExactArgs(1),
		RunE:    flags.runWithClient(explainAlert),
	}
	flags.register(command)
	return command
}

func explainAlert(command *cobra.Command, cell *client.Client, arguments []string) (err error) {
	ctx := command.Context()
	var explanation display.Explanation
	if explanation.Alert, err = cell.Alert(ctx, arguments[0]); err != nil {
		return err
	}
	status, err := cell.ClusterStatus(ctx, explanation.Alert.Cluster)
	if err != nil {
		return err
	}
	for _, cluster := range status.Clusters {
		if cluster.Cluster == explanation.Alert.Cluster {
			explanation.Cluster = cluster
		}
	}
	if explanation.Findings, err = cell.Findings(ctx, explanation.Alert.Cluster); err != nil {
		return err
	}
	if explanation.Incidents, err = cell.Incidents(ctx, explanation.Alert.Cluster, true); err != nil {
		return err
	}
	return display.WriteExplanation(command.OutOrStdout(), &explanation)
}
