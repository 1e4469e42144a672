package main

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

func init() { rootCommand.AddCommand(newBackupCommand(), newRestoreCommand()) }

func newBackupCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a running cell's ledgers, verdicts, alerts and configuration",
		Args:  cobra.ExactArgs(1),
		RunE:  flags.runWithClient(saveBackup),
	}
	flags.register(command)
	return command
}

// saveBackup replaces the file only with an archive that is complete and matches its checksums.
func saveBackup(command *cobra.Command, cell *client.Client, arguments []string) error {
	var manifest *checkpoint.Manifest
	err := replaceFile(arguments[0], func(output io.Writer) error {
		archive, err := cell.DownloadBackup(command.Context())
		if err != nil {
			return err
		}
		defer archive.Close()
		if manifest, err = checkpoint.VerifyArchive(io.TeeReader(archive, output)); err == nil {
			_, err = io.Copy(output, archive)
		}
		return err
	})
	if err == nil {
		totalBytes, _ := manifest.CountBytes()
		command.PrintErrf("Saved the state of %s (%d bytes).\n", manifest.CreatedAt.Format(time.RFC3339), totalBytes)
	}
	return err
}

func newRestoreCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use:   "restore --data-dir DIR FILE",
		Short: "Fill a new data directory from a backup",
		Long:  "Fill a new data directory from a backup. Restore the same file on every node of the new cell, then start them.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			// A read of a pipe cannot be cancelled. No node starts from an unfinished restore, so a signal may end the process.
			signal.Reset(os.Interrupt, syscall.SIGTERM)
			archive := os.Stdin
			if arguments[0] != actionfile.StandardStream {
				if archive, err = os.Open(arguments[0]); err != nil {
					return err
				}
				defer archive.Close()
			}
			restored, err := node.RestoreBackup(vfs.Default, dataDirectory, archive)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Restored the state of %s. Start the node with --shards %d.\n",
				restored.CreatedAt.Format(time.RFC3339), len(restored.Positions.Groups)-1)
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "empty `directory` to fill (required)")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}
