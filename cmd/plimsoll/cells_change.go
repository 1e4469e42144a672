package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

// newFleetCommand completes command with the client's flags, and with run.
func newFleetCommand(command *cobra.Command, run func(*cobra.Command, *client.Client, []string) error) *cobra.Command {
	var flags clientFlags
	command.RunE = flags.runWithClient(run)
	flags.register(command)
	return command
}

func newAddCellCommand() *cobra.Command {
	var change api.CellChange
	command := newFleetCommand(&cobra.Command{
		Use:   "add CELL URL[,URL...]",
		Short: "Add a cell to the fleet, replace its servers, or undo an unfinished drain",
		Args:  cobra.ExactArgs(2),
	}, func(command *cobra.Command, operator *client.Client, arguments []string) error {
		change.Servers = strings.Split(arguments[1], ",")
		if err := operator.ChangeCell(command.Context(), arguments[0], change); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Cell %s is in the directory. 'plimsoll status --fleet' shows when it is current.\n", arguments[0])
		return nil
	})
	command.Flags().BoolVar(&change.Dedicated, "dedicated", false, "give a new cell only the clusters that are pinned or moved to it")
	return command
}

func newDrainCellCommand() *cobra.Command {
	return newFleetCommand(&cobra.Command{
		Use:   "drain CELL",
		Short: "Move all clusters and alerts off a cell, so that it can be switched off",
		Args:  cobra.ExactArgs(1),
	}, func(command *cobra.Command, operator *client.Client, arguments []string) error {
		if err := fleet.DrainCell(command.Context(), operator, arguments[0], newMovePrinter(command)); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Cell %s is removed, and can be switched off.\n", arguments[0])
		return nil
	})
}

func newRebalanceCommand() *cobra.Command {
	var isDryRun bool
	command := newFleetCommand(&cobra.Command{
		Use:   "rebalance",
		Short: "Show a plan, then move clusters to their pins and off overloaded cells",
		Args:  cobra.NoArgs,
	}, func(command *cobra.Command, operator *client.Client, _ []string) error {
		plan, err := operator.GetPlan(command.Context())
		if err != nil {
			return err
		}
		if err := display.WriteTable(command.OutOrStdout(), display.FormatPlan(plan)); err != nil || isDryRun {
			return err
		}
		return fleet.RunMoves(command.Context(), operator, plan.Moves, newMovePrinter(command))
	})
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only show the plan")
	return command
}

func newBalancingCommand() *cobra.Command {
	return newFleetCommand(&cobra.Command{
		Use:       "balancing on|off",
		Short:     "Switch the automatic moves off overloaded cells on or off",
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}, func(command *cobra.Command, operator *client.Client, arguments []string) error {
		return operator.SetBalancing(command.Context(), api.Balancing{Enabled: arguments[0] == "on"})
	})
}

func newMovePrinter(command *cobra.Command) func(api.PlannedMove) {
	return func(move api.PlannedMove) {
		fmt.Fprintf(command.OutOrStdout(), "Cell %s owns cluster %s.\n", move.To, move.Cluster)
	}
}

func newPinCommand() *cobra.Command {
	return newFleetCommand(&cobra.Command{
		Use:   "pin CLUSTER|PREFIX* CELL",
		Short: "Make a cell the one in which clusters belong; 'rebalance' moves those that exist",
		Args:  cobra.ExactArgs(2),
	}, func(command *cobra.Command, operator *client.Client, arguments []string) error {
		return operator.SetPin(command.Context(), api.Pin{Pattern: arguments[0], Cell: arguments[1]})
	})
}

func newUnpinCommand() *cobra.Command {
	return newFleetCommand(&cobra.Command{
		Use:   "unpin CLUSTER|PREFIX*",
		Short: "Remove a pin",
		Args:  cobra.ExactArgs(1),
	}, func(command *cobra.Command, operator *client.Client, arguments []string) error {
		return operator.SetPin(command.Context(), api.Pin{Pattern: arguments[0]})
	})
}

func newCancelMoveCommand() *cobra.Command {
	return newFleetCommand(&cobra.Command{
		Use:   "cancel CLUSTER",
		Short: "Cancel the move of a cluster, unless it is decided",
		Args:  cobra.ExactArgs(1),
	}, func(command *cobra.Command, operator *client.Client, arguments []string) error {
		move, err := operator.CancelMove(command.Context(), arguments[0])
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Cluster %s stays in cell %s.\n", arguments[0], move.To)
		}
		return err
	})
}
