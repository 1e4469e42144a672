package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func init() { rootCommand.AddCommand(newCellsCommand()) }

func newCellsCommand() *cobra.Command {
	command := &cobra.Command{Use: "cells", Short: "Work with a deployment of several cells"}
	command.AddCommand(newInitializeFleetCommand(), newListCellsCommand(), newAddCellCommand(), newDrainCellCommand(), newFailoverCommand(), newConfirmCellsCommand(), newRebalanceCommand(),
		newBalancingCommand(), newPinCommand(), newUnpinCommand(), newMoveClusterCommand(), newCancelMoveCommand(), newStartCellsCommand())
	return command
}

func newListCellsCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "list",
		Short: "Show the cells, the pins and the owner of each cluster",
		Args:  cobra.NoArgs,
		RunE: flags.runWithClient(func(command *cobra.Command, cell *client.Client, _ []string) error {
			cellMap, err := cell.CellMap(command.Context())
			if err != nil {
				return err
			}
			if cellMap.Revision > 0 {
				if current, err := cell.FetchDirectoryMap(command.Context()); err == nil && current.Revision > 0 {
					cellMap = current
				} else {
					command.PrintErrf("The directory in cell %s does not answer at its listed servers. This copy may be outdated.\n", cellMap.Directory)
				}
			}
			return display.WriteTable(command.OutOrStdout(), display.FormatCellMap(cellMap))
		}),
	}
	flags.register(command)
	return command
}

func newMoveClusterCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "move CLUSTER CELL",
		Short: "Move a cluster, with its ledger and verdicts, to another cell",
		Long: `Move a cluster, with its ledger and verdicts, to another cell. Its sources retry meanwhile and
then go to the new cell by themselves. A move that is interrupted is finished or cancelled by its cell.`,
		Args: cobra.ExactArgs(2),
		RunE: flags.runWithClient(func(command *cobra.Command, cell *client.Client, arguments []string) error {
			if _, err := fleet.MoveCluster(command.Context(), cell, arguments[0], arguments[1]); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Cell %s owns cluster %s.\n", arguments[1], arguments[0])
			if status, err := cell.ClusterStatus(command.Context(), arguments[0]); err == nil && status.HasAllClusters() && len(status.Clusters) == 0 {
				command.PrintErrln("No cluster of that name has sent anything yet.")
			}
			return nil
		}),
	}
	flags.register(command)
	return command
}

func newStartCellsCommand() *cobra.Command {
	var cellCount int
	var options localcell.Options
	command := &cobra.Command{
		Use:   "start",
		Short: "Run several temporary cells on this machine until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			const maxProcessCount = 200
			if cellCount < 1 || options.NodeCount < 1 || cellCount > maxProcessCount/options.NodeCount {
				return fmt.Errorf("--cells (%d) and --nodes (%d) must be positive, and their product at most %d", cellCount, options.NodeCount, maxProcessCount)
			}
			ctx := catchTerminationSignals(command.Context())
			fleet, err := localcell.StartFleet(ctx, localcell.NewDefaultCells(cellCount), options)
			if err != nil {
				return err
			}
			defer fleet.Close()
			rows := append(display.FormatCellMap(fleet.CellMap), nil,
				[]string{"Try: plimsoll status --fleet " + strings.Join(fleet.Cells[0].ClientArguments(), " ")},
				[]string{"Press Ctrl-C to stop the cells and remove " + fleet.Directory})
			if err := display.WriteTable(command.OutOrStdout(), rows); err != nil {
				return err
			}
			<-ctx.Done()
			return nil
		},
	}
	command.Flags().IntVar(&cellCount, "cells", 2, "number of cells")
	command.Flags().IntVar(&options.NodeCount, "nodes", 3, "number of nodes in each cell")
	command.Flags().BoolVar(&options.Secure, "secure", false, "turn on TLS and tokens")
	return command
}
