package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/offline/export"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

func init() { rootCommand.AddCommand(newExportCommand()) }

type exportFlags struct {
	client   clientFlags
	cluster  string
	from, to int64
	window   archiveWindowFlags
}

func newExportCommand() *cobra.Command {
	var f exportFlags
	command := &cobra.Command{
		Use:   "export --cluster NAME ([--from VERSION] [--to VERSION] | --since TIME [--until TIME]) FILE",
		Short: "Write a window of actions with its starting ledger, for 'plimsoll check'",
		Long: `Write a window of one cluster's actions with its starting ledger and configuration, so that
"plimsoll check FILE" reproduces its verdicts. "-" is standard output; .gz and .zst files are compressed.

A window of versions must start within the history that the node keeps (serve --history-age and --history-size).
A window of time is read from the archive, and evaluated on this machine.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if f.window.isSet() {
				return f.writeArchivedExport(command, arguments[0])
			}
			return f.client.runWithClient(f.writeExport)(command, arguments)
		},
	}
	f.client.register(command)
	command.Flags().StringVar(&f.cluster, "cluster", "", "cluster `name`, with its epoch suffix if it has one (required)")
	command.Flags().Int64Var(&f.from, "from", 0, "first `version` (default: the oldest in the node's history)")
	command.Flags().Int64Var(&f.to, "to", 0, "last `version` (default: the newest with a verdict)")
	f.window.register(command)
	command.MarkFlagsMutuallyExclusive("since", "from")
	command.MarkFlagsMutuallyExclusive("since", "to")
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
		return copyLines(file, arguments[0], lines)
	})
}

// copyLines compresses lines as the extension of path says.
func copyLines(file io.Writer, path string, lines io.Reader) error {
	output, err := actionfile.NewWriter(file, path)
	if err != nil {
		return err
	}
	return cmp.Or(output.CopyLines(lines), output.Close())
}

func (f *exportFlags) writeArchivedExport(command *cobra.Command, path string) error {
	if err := action.ValidateCluster(f.cluster); err != nil {
		return fmt.Errorf("--cluster: %w", err)
	}
	return f.window.readArchivedExport(command, &f.client, f.cluster, 0, func(lines io.Reader) error {
		return replaceFile(path, func(file io.Writer) error { return copyLines(file, path, lines) })
	})
}

// readArchivedExport passes read the export of the epoch during the window. Unless fromVersion is 0, the export starts
// at that version, and has as much of the window as the archive has without an interruption.
func (f *archiveWindowFlags) readArchivedExport(command *cobra.Command, flags *clientFlags, epoch string, fromVersion int64, read func(io.Reader) error) error {
	replay, err := f.open(command, flags, epoch)
	if err != nil {
		return err
	}
	defer replay.Store.Close()
	spool, err := createUnnamedFile()
	if err != nil {
		return err
	}
	defer spool.Close()
	newExport := func() *export.Replay {
		if fromVersion > 0 {
			return export.NewReplayFromVersion(epoch, fromVersion, spool)
		}
		return export.NewReplay(epoch, replay.Since, spool)
	}
	if fromVersion > 0 {
		oldestTime, err := replay.FindOldestTime(command.Context())
		if err != nil {
			return err
		}
		if oldestTime.After(replay.Since) && oldestTime.Before(replay.Until) {
			replay.Since = oldestTime
		}
	}
	if fromVersion == 0 && !replay.Until.Equal(archive.EndOfTime) {
		// An action of exactly that time belongs to the next window.
		replay.Until = replay.Until.Add(-time.Nanosecond)
	}
	exported := newExport()
	replay.NewObserver = func(name string) node.ClusterObserver {
		if !action.SelectsCluster(name, epoch) {
			return nil
		}
		// A replay can start again from an older checkpoint.
		_, _ = spool.Seek(0, io.SeekStart)
		_ = spool.Truncate(0)
		exported = newExport()
		return exported
	}
	err = replay.Run(command.Context())
	if missing, isMissing := errors.AsType[*node.MissingWindowError](err); err != nil && (fromVersion == 0 || !isMissing || !missing.From.After(replay.Since)) {
		return err
	}
	lines, pipe := io.Pipe()
	defer lines.Close()
	go func() { pipe.CloseWithError(exported.Write(pipe)) }()
	return read(lines)
}
