package main

import (
	"encoding/json"
	"slices"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/display"
)

func init() { rootCommand.AddCommand(newStatusCommand()) }

type statusFlags struct {
	client      clientFlags
	output      outputFlag
	fleet       bool
	setExitCode bool
}

func newStatusCommand() *cobra.Command {
	var f statusFlags
	command := &cobra.Command{
		Use:   "status",
		Short: "Show how far each cluster is checked",
		Args:  cobra.NoArgs,
		RunE: f.client.runWithClient(func(command *cobra.Command, cell *client.Client, _ []string) error {
			printStatus := f.printCellStatus
			if f.fleet {
				printStatus = f.printFleetStatus
			}
			isCurrent, err := printStatus(command, cell)
			if err == nil && f.setExitCode && !isCurrent {
				return exitUnchecked
			}
			return err
		}),
	}
	f.client.register(command)
	f.output.register(command, formatTable, formatText, formatJSON)
	command.Flags().BoolVar(&f.fleet, "fleet", false, "show every cell of the cell map")
	command.Flags().BoolVar(&f.setExitCode, "exit-code", false, "exit with 3 unless every cluster is current or retired")
	return command
}

func (f *statusFlags) printCellStatus(command *cobra.Command, cell *client.Client) (isCurrent bool, err error) {
	status, err := cell.Status(command.Context())
	if err != nil {
		return false, err
	}
	isCurrent = status.Ready && !slices.ContainsFunc(status.Clusters, api.ClusterStatus.IsUnchecked)
	if f.output.format == formatJSON {
		return isCurrent, json.NewEncoder(command.OutOrStdout()).Encode(status)
	}
	return isCurrent, display.WriteStatus(command.OutOrStdout(), &status)
}

func (f *statusFlags) printFleetStatus(command *cobra.Command, cell *client.Client) (isCurrent bool, err error) {
	status, err := cell.FleetStatus(command.Context())
	if err != nil {
		return false, err
	}
	isCurrent = status.State == api.StateCurrent
	if f.output.format == formatJSON {
		return isCurrent, json.NewEncoder(command.OutOrStdout()).Encode(status)
	}
	return isCurrent, display.WriteFleetStatus(command.OutOrStdout(), &status)
}
