package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/config"
)

func init() { rootCommand.AddCommand(newConfigCommand()) }

func newConfigCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{Use: "config", Short: "Validate, test, apply or print the configuration of a cell"}
	flags.register(command)
	var change client.ConfigChange
	applyCommand := &cobra.Command{
		Use: "apply FILE", Short: "Replace the configuration of the cell, or of its whole fleet, and print the difference", Args: cobra.ExactArgs(1),
		RunE: flags.runWithClient(func(command *cobra.Command, cell *client.Client, arguments []string) error {
			return applyConfig(command, cell, arguments[0], change)
		}),
	}
	applyCommand.Flags().Uint64Var(&change.ExpectedRevision, "revision", 0, "fail unless the configuration still has this `revision`, which 'config get' prints (default: the current one)")
	applyCommand.Flags().BoolVar(&change.AllowDeletion, "allow-deletion", false, "confirm a retention setting that deletes most verdicts or alerts")
	applyCommand.Flags().BoolVar(&change.ForFleet, "fleet", false, "confirm that it replaces the different configurations of a fleet's cells")
	validateCommand := &cobra.Command{
		Use: "validate FILE", Short: "Validate a configuration file without a server", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return validateConfig(command, arguments[0], change.AllowDeletion)
		},
	}
	validateCommand.Flags().AddFlag(applyCommand.Flags().Lookup("allow-deletion"))
	command.AddCommand(
		validateCommand,
		newConfigTestCommand(&flags),
		applyCommand,
		newConfigHistoryCommand(&flags),
		&cobra.Command{Use: "get", Short: "Print the cell's configuration", Args: cobra.NoArgs, RunE: flags.runWithClient(printConfig)},
	)
	return command
}

func validateConfig(command *cobra.Command, path string, allowDeletion bool) error {
	settings, err := config.ReadFile(path)
	if err != nil {
		return err
	}
	if err := verdict.CheckInitialRetention(settings.Retention); err != nil && !allowDeletion {
		return fmt.Errorf("%w: add a unit, or confirm it with --allow-deletion", err)
	}
	command.PrintErrln("The configuration is valid.")
	return nil
}

func applyConfig(command *cobra.Command, cell *client.Client, path string, change client.ConfigChange) error {
	settings, err := config.ReadFile(path)
	if err != nil {
		return err
	}
	current, revision, err := fetchConfig(command.Context(), cell)
	if err != nil {
		return err
	}
	difference, err := config.FormatDifference(current, settings)
	if err != nil {
		return err
	}
	change.ExpectedRevision = cmp.Or(change.ExpectedRevision, revision)
	if err := cell.ApplyConfig(command.Context(), settings, change); err != nil {
		return err
	}
	if _, err := io.WriteString(command.OutOrStdout(), difference); err != nil {
		return err
	}
	command.PrintErrln("The configuration is applied.")
	return nil
}

// fetchConfig reads the revision first: after a change between the two reads, an apply with it fails instead of undoing that.
func fetchConfig(ctx context.Context, cell *client.Client) (settings *config.Config, revision uint64, err error) {
	revision, err = cell.GetConfigRevision(ctx)
	if err == nil {
		err = cell.Call(ctx, http.MethodGet, "/v1/config", nil, &settings)
	}
	return settings, revision, err
}

func printConfig(command *cobra.Command, cell *client.Client, _ []string) error {
	settings, revision, err := fetchConfig(command.Context(), cell)
	if err != nil {
		return err
	}
	command.PrintErrf("# revision %d\n", revision)
	text, err := config.FormatYAML(settings)
	if err == nil {
		_, err = command.OutOrStdout().Write(text)
	}
	return err
}
