package main

import (
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/offline/check"
)

const (
	checkProgressInterval = 2 * time.Second
	formatJUnit           = "junit"
)

func init() { rootCommand.AddCommand(newCheckCommand()) }

type checkFlags struct {
	options    check.Options
	output     outputFlag
	configFile string
}

func newCheckCommand() *cobra.Command {
	var f checkFlags
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check recorded actions without a server",
		Long: `Check recorded actions, in any order, without a server. "-" is standard input; .gz and .zst files work.

Exit codes: 0 all safe or ignored; 1 a violation; 2 bad or empty input; 3 no violation, but something is unchecked.`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.runCheck,
	}
	f.output.register(command, formatText, formatJSON, formatJUnit)
	command.Flags().BoolVar(&f.options.Filter.IgnoreInitial, "ignore-initial", false, "ignore the violations of each cluster's first snapshot")
	command.Flags().StringArrayVar(&f.options.Filter.Actors, "actor", nil, "ignore the violations that only actors other than this `name` caused; repeatable")
	command.Flags().BoolVar(&f.options.IncludeSafe, "all", false, "also list the safe actions")
	command.Flags().StringVar(&f.configFile, "config", "", "configuration `file`, as for 'plimsoll config apply'")
	command.Flags().IntVar(&f.options.Shards, "ledger-shards", 0, "shards of each cluster's ledger (0: the default); verdicts do not depend on it")
	return command
}

func (f *checkFlags) runCheck(command *cobra.Command, paths []string) error {
	if f.configFile != "" {
		settings, err := config.ReadFile(f.configFile)
		if err != nil {
			return err
		}
		f.options.Config = &settings.Evaluation
	}
	f.options.Paths, f.options.Stdin = paths, command.InOrStdin()
	lastProgress := time.Now()
	f.options.ReportProgress = func(readCount, verdictCount int) {
		if time.Since(lastProgress) >= checkProgressInterval {
			lastProgress = time.Now()
			command.PrintErrf("%s read, %s checked\n", humanize.Comma(int64(readCount)), humanize.Comma(int64(verdictCount)))
		}
	}
	report, err := check.Run(command.Context(), f.options)
	if err != nil {
		return err
	}
	writeReport := map[string]func(io.Writer) error{formatText: report.WriteText, formatJSON: report.WriteJSON, formatJUnit: report.WriteJUnit}[f.output.format]
	switch err := writeReport(command.OutOrStdout()); {
	case err != nil:
		return err
	case report.ViolationCount > 0:
		return exitViolation
	case !report.IsComplete():
		return exitUnchecked
	}
	return nil
}
