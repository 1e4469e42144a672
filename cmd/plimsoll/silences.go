package main

import (
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func init() { rootCommand.AddCommand(newSilencesCommand()) }

type silencesFlags struct {
	client       clientFlags
	output       outputFlag
	includeEnded bool
	request      api.SilenceRequest
}

func newSilencesCommand() *cobra.Command {
	var f silencesFlags
	command := &cobra.Command{
		Use: "silences", Short: "List, add and expire silences, which hold back pages", Args: cobra.NoArgs,
		RunE: f.client.runWithClient(f.listSilences),
	}
	addCommand := &cobra.Command{
		Use: "add", Short: "Hold back the pages of matching incidents; those that outlast the silence page then", Args: cobra.NoArgs,
		Example: `  plimsoll silences add --cluster eu-1 --node gpu-17 --for 2h --comment "driver upgrade"`,
		RunE: f.client.runWithClient(func(command *cobra.Command, cell *client.Client, _ []string) error {
			// A silence for a misspelled cluster would hold back nothing.
			if _, err := getKnownClusterStatus(command, cell, f.request.Cluster); err != nil {
				return err
			}
			created, err := cell.AddSilence(command.Context(), f.request)
			if err != nil {
				return err
			}
			if created.Warning != "" {
				command.PrintErrln("Warning:", created.Warning)
			}
			return f.printSilences(command, created)
		}),
	}
	expireCommand := &cobra.Command{
		Use: "expire ID", Short: "End a silence now", Args: cobra.ExactArgs(1),
		RunE: f.client.runWithClient(func(command *cobra.Command, cell *client.Client, arguments []string) error {
			ended, err := cell.ExpireSilence(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return f.printSilences(command, ended)
		}),
	}
	command.AddCommand(addCommand, expireCommand)
	f.client.register(command)
	for _, printing := range []*cobra.Command{command, addCommand, expireCommand} {
		f.output.register(printing, formatTable, formatJSON)
	}
	command.Flags().BoolVar(&f.includeEnded, "ended", false, "also list the silences that have ended")
	registerIncidentFilter(addCommand, &f.request.IncidentFilter, "silence the incidents")
	addCommand.Flags().StringVar(&f.request.Duration, "for", "1h", "`duration` of the silence, up to 30d")
	addCommand.Flags().StringVar(&f.request.Comment, "comment", "", "`text` that says why")
	addCommand.MarkFlagsOneRequired("cluster", "tenant", "node", "rule")
	cobra.CheckErr(addCommand.MarkFlagRequired("comment"))
	return command
}

func (f *silencesFlags) listSilences(command *cobra.Command, cell *client.Client, _ []string) error {
	silences, err := cell.Silences(command.Context(), f.includeEnded)
	if err != nil {
		return err
	}
	if len(silences) == 0 && f.output.format != formatJSON {
		command.PrintErrln("No silences.")
		return nil
	}
	return f.printSilences(command, silences...)
}

func (f *silencesFlags) printSilences(command *cobra.Command, silences ...api.Silence) error {
	if f.output.format == formatJSON {
		return writeJSONLines(command.OutOrStdout(), silences)
	}
	return display.WriteSilenceTable(command.OutOrStdout(), silences)
}
