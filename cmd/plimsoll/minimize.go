package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/offline/minimize"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

func init() { rootCommand.AddCommand(newMinimizeCommand()) }

type minimizeFlags struct {
	alertID    string
	configFile string
	outputFile string
}

func newMinimizeCommand() *cobra.Command {
	var f minimizeFlags
	command := &cobra.Command{
		Use:   "minimize FILE... --alert ID",
		Short: "Shrink a recording to the actions that one alert needs",
		Long: `Shrink a recording to the actions that one alert needs, and its snapshots to the objects that it needs.

The result raises the alert with the same ID, rules and counters. "-" is standard input; .gz and .zst files work. An export is refused.`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.runMinimize,
	}
	command.Flags().StringVar(&f.alertID, "alert", "", "`ID` of the alert, such as eu-1:1042 (required)")
	command.Flags().StringVar(&f.configFile, "config", "", "configuration `file`, as for 'plimsoll check'")
	command.Flags().StringVarP(&f.outputFile, "output", "o", actionfile.StandardStream, "`file` for the result; .gz and .zst are compressed")
	cobra.CheckErr(command.MarkFlagRequired("alert"))
	return command
}

func (f *minimizeFlags) runMinimize(command *cobra.Command, paths []string) error {
	if output, err := os.Stat(f.outputFile); err == nil {
		for _, path := range paths {
			if input, err := os.Stat(path); err == nil && os.SameFile(input, output) {
				return fmt.Errorf("--output %s would replace the recording %s", f.outputFile, path)
			}
		}
	}
	options := minimize.Options{Paths: paths, Stdin: command.InOrStdin(), AlertID: f.alertID}
	if f.configFile != "" {
		settings, err := config.ReadFile(f.configFile)
		if err != nil {
			return err
		}
		options.Config = &settings.Evaluation
	}
	result, err := minimize.Run(command.Context(), options)
	if err != nil {
		return err
	}
	err = replaceFile(f.outputFile, func(output io.Writer) error {
		writer, err := actionfile.NewWriter(output, f.outputFile)
		if err != nil {
			return err
		}
		return errors.Join(writer.Write(result.Actions...), writer.Close())
	})
	if err != nil {
		return err
	}
	command.PrintErrf("Reduced %s to %s.\n", formatRecordingSize(result.Before), formatRecordingSize(result.After))
	return display.WriteAlert(command.ErrOrStderr(), result.Alert)
}

func formatRecordingSize(size minimize.Size) string {
	return english.Plural(size.ActionCount, "action", "") + " with " + english.Plural(size.ChangeCount, "change", "")
}
