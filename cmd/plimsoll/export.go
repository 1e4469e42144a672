package main

import (
	"cmp"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

func init() { rootCommand.AddCommand(newExportCommand()) }

type exportFlags struct {
	client   clientFlags
	cluster  string
	from, to int64
}

func newExportCommand() *cobra.Command {
	var f exportFlags
	command := &cobra.Command{
		Use:   "export --cluster NAME [--from VERSION] [--to VERSION] FILE",
		Short: "Write a window of actions with its starting ledger, for 'plimsoll check'",
		Long: `Write a window of one cluster's actions with its starting ledger and configuration, so that
"plimsoll check FILE" reproduces its verdicts. "-" is standard output; .gz and .zst files are compressed.

The window must start within the history that the node keeps (serve --history-age and --history-size).`,
		Args: cobra.ExactArgs(1),
		RunE: f.client.runWithClient(f.writeExport),
	}
	f.client.register(command)
	command.Flags().StringVar(&f.cluster, "cluster", "", "cluster `name`, with its epoch suffix if it has one (required)")
	command.Flags().Int64Var(&f.from, "from", 0, "first `version` (default: the oldest in the node's history)")
	command.Flags().Int64Var(&f.to, "to", 0, "last `version` (default: the newest with a verdict)")
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	return command
}

func (f *exportFlags) writeExport(command *cobra.Command, cell *client.Client, arguments []string) error {
	if f.to == 0 {
		f.to = math.MaxInt64
	}
	return replaceFile(arguments[0], func(file io.Writer) error {
		lines, err := cell.DownloadExport(command.Context(), f.cluster, f.from, f.to)
		if err != nil {
			return err
		}
		defer lines.Close()
		output, err := actionfile.NewWriter(file, arguments[0])
		if err != nil {
			return err
		}
		return cmp.Or(output.CopyLines(lines), output.Close())
	})
}
