package main

import (
	"net/http"

	"github.com/spf13/cobra"
	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/internal/config"
)

func init() { rootCommand.AddCommand(newConfigCommand()) }

type configFlags struct{ client clientFlags }

func newConfigCommand() *cobra.Command {
	var f configFlags
	command := &cobra.Command{Use: "config", Short: "Validate, apply or print the configuration of a cell"}
	f.client.register(command)
	command.AddCommand(
		&cobra.Command{Use: "validate FILE", Short: "Validate a configuration file without a server", Args: cobra.ExactArgs(1), RunE: validateConfig},
		&cobra.Command{Use: "apply FILE", Short: "Replace the cell's configuration", Args: cobra.ExactArgs(1), RunE: f.applyConfig},
		&cobra.Command{Use: "get", Short: "Print the cell's configuration", Args: cobra.NoArgs, RunE: f.printConfig},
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

func (f *configFlags) applyConfig(command *cobra.Command, arguments []string) error {
	settings, err := config.ReadFile(arguments[0])
	if err != nil {
		return err
	}
	if _, err = f.callEndpoint(command, http.MethodPut, settings); err == nil {
		command.PrintErrln("The configuration is applied.")
	}
	return err
}

func (f *configFlags) printConfig(command *cobra.Command, _ []string) error {
	settings, err := f.callEndpoint(command, http.MethodGet, nil)
	if err != nil {
		return err
	}
	text, err := yaml.Marshal(settings)
	if err == nil {
		_, err = command.OutOrStdout().Write(text)
	}
	return err
}

func (f *configFlags) callEndpoint(command *cobra.Command, method string, input any) (*config.Config, error) {
	cell, err := f.client.newClient()
	if err != nil {
		return nil, err
	}
	settings := new(config.Config)
	return settings, cell.Call(command.Context(), method, "/v1/config", input, settings)
}
