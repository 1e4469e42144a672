package main

import (
	"net/http"

	"github.com/spf13/cobra"
	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/config"
)

func init() { rootCommand.AddCommand(newConfigCommand()) }

const configPath = "/v1/config"

func newConfigCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{Use: "config", Short: "Validate, apply or print the configuration of a cell"}
	flags.register(command)
	command.AddCommand(
		&cobra.Command{Use: "validate FILE", Short: "Validate a configuration file without a server", Args: cobra.ExactArgs(1), RunE: validateConfig},
		&cobra.Command{Use: "apply FILE", Short: "Replace the cell's configuration", Args: cobra.ExactArgs(1), RunE: flags.runWithClient(applyConfig)},
		&cobra.Command{Use: "get", Short: "Print the cell's configuration", Args: cobra.NoArgs, RunE: flags.runWithClient(printConfig)},
	)
	return command
}

func validateConfig(command *cobra.Command, arguments []string) error {
	_, err := config.ReadFile(arguments[0])
	if err == nil {
		command.PrintErrln("The configuration is valid.")
	}
	return err
}

func applyConfig(command *cobra.Command, cell *client.Client, arguments []string) error {
	settings, err := config.ReadFile(arguments[0])
	if err != nil {
		return err
	}
	if err = cell.Call(command.Context(), http.MethodPut, configPath, settings, nil); err == nil {
		command.PrintErrln("The configuration is applied.")
	}
	return err
}

func printConfig(command *cobra.Command, cell *client.Client, _ []string) error {
	var settings config.Config
	if err := cell.Call(command.Context(), http.MethodGet, configPath, nil, &settings); err != nil {
		return err
	}
	text, err := yaml.Marshal(settings)
	if err == nil {
		_, err = command.OutOrStdout().Write(text)
	}
	return err
}
