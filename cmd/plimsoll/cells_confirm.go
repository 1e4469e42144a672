package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

func newInitializeFleetCommand() *cobra.Command {
	const timeout, retryInterval = 30 * time.Second, 200 * time.Millisecond
	return newFleetCommand(&cobra.Command{
		Use:   "init",
		Short: "Create the directory of a new fleet from its cell map file",
		Long: `Create the directory of a new fleet from its cell map file. It waits 30 s for every cell of the file, and
has no effect if one of them has a directory. Never run it for a fleet that has lost data, or at each start:
a cell that the file omits may own clusters.`,
		Args: cobra.NoArgs,
	}, func(command *cobra.Command, operator *client.Client, _ []string) error {
		err := operator.InitializeFleet(command.Context())
		for deadline := time.Now().Add(timeout); err != nil && client.IsRetryable(err) && command.Context().Err() == nil && time.Now().Before(deadline); {
			time.Sleep(retryInterval)
			err = operator.InitializeFleet(command.Context())
		}
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "The fleet has a directory. 'plimsoll status --fleet' shows when every cell is current.")
		}
		return err
	})
}

func newConfirmCellsCommand() *cobra.Command {
	var flags clientFlags
	var drainedCells []string
	command := &cobra.Command{
		Use:   "confirm CELL...",
		Short: "Tell a restored directory which cells the fleet has",
		Long: `Tell a restored directory which cells the fleet has now, including those that were added after
its backup. It waits for this only if no other cell has kept its data.`,
		Args: cobra.MinimumNArgs(1),
		RunE: flags.runWithClient(func(command *cobra.Command, operator *client.Client, arguments []string) error {
			directory, err := operator.FindDirectory(command.Context())
			if err != nil {
				return err
			}
			change := api.CellChange{ConfirmedCells: arguments, DrainedCells: drainedCells}
			if err := operator.ChangeCell(command.Context(), directory, change); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The directory in cell %s is complete.\n", directory)
			return nil
		}),
	}
	command.Flags().StringSliceVar(&drainedCells, "drained", nil, "cells that were drained and switched off after the backup")
	flags.register(command)
	return command
}
