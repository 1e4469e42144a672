package main

import (
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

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
			// GET /v1/cells can wait for this confirmation.
			var report fleet.Report
			if err := operator.Call(command.Context(), http.MethodGet, "/v1/directory", nil, &report); err != nil {
				return err
			}
			cellMap := report.CellMap
			change := api.CellChange{ConfirmedCells: arguments, DrainedCells: drainedCells}
			if err := operator.ChangeCell(command.Context(), cellMap.Directory, change); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The directory in cell %s is complete.\n", cellMap.Directory)
			return nil
		}),
	}
	command.Flags().StringSliceVar(&drainedCells, "drained", nil, "cells that were drained and switched off after the backup")
	flags.register(command)
	return command
}
