package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func init() { rootCommand.AddCommand(newLimitsCommand()) }

func newLimitsCommand() *cobra.Command {
	var flags clientFlags
	var output outputFlag
	command := &cobra.Command{
		Use:   "limits",
		Short: "Show what tenants hold under the limits across clusters",
		Long: `Show what tenants hold under the fleet_limits of the configuration, in all cells.

Exit codes: 0 all within their limits; 1 a limit is exceeded; 3 none is, but one is unchecked.`,
		Args: cobra.NoArgs,
		RunE: flags.runWithClient(func(command *cobra.Command, cell *client.Client, _ []string) error {
			return printLimits(command, cell, output.format == formatJSON)
		}),
	}
	flags.register(command)
	output.register(command, formatText, formatJSON)
	return command
}

func printLimits(command *cobra.Command, cell *client.Client, printsJSON bool) error {
	statuses, err := cell.ListLimits(command.Context())
	if err == nil && len(statuses) == 0 {
		command.PrintErrln("The configuration has no fleet_limits.")
	}
	for index := 0; err == nil && index < len(statuses); index++ {
		if printsJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(statuses[index])
		} else {
			_, err = fmt.Fprintln(command.OutOrStdout(), strings.Join(display.DescribeLimit(&statuses[index]), "\n"))
		}
	}
	hasState := func(state api.LimitState) bool {
		return slices.ContainsFunc(statuses, func(status api.LimitStatus) bool { return status.State == state })
	}
	switch {
	case err != nil:
		return err
	case hasState(api.LimitExceeded):
		return exitViolation
	case hasState(api.LimitUnchecked):
		return exitUnchecked
	}
	return nil
}
