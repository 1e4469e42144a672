package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

// standaloneCellName stands in --replace for a cell whose backup has no name.
const standaloneCellName = archive.StandaloneCellName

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
		backup, err := cell.DownloadBackup(command.Context())
		if err != nil {
			return err
		}
		defer backup.Close()
		if manifest, err = checkpoint.VerifyArchive(io.TeeReader(backup, output)); err == nil {
			_, err = io.Copy(output, backup)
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
	var dataDirectory, replacedCell string
	var isTrial bool
	var archived archiveRestoreFlags
	command := &cobra.Command{
		Use:   "restore (--replace CELL | --trial) --data-dir DIR (FILE | --from URL)",
		Short: "Fill a new data directory from a backup or an archive",
		Long: `Fill a new data directory from a backup or an archive. Restore the same state, with the same flags, on every
node of the new cell, then start them. The new cell either replaces the one that was backed up, or is a trial.`,
		Example: `  plimsoll restore --replace standalone --data-dir data cell.tar
  plimsoll restore --replace europe --data-dir data europe.tar
  plimsoll restore --trial --data-dir trial europe.tar
  plimsoll restore --replace europe --data-dir data --from s3://plimsoll/archive`,
		Args: archived.checkArguments,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if isTrial == (replacedCell != "") {
				return fmt.Errorf("pass either --replace CELL, which takes over from that cell (--replace %s outside a fleet), "+
					"or --trial, which never pages and never joins a fleet", standaloneCellName)
			}
			// A read of a pipe cannot be cancelled. No node starts from an unfinished restore, so a signal may end the process.
			signal.Reset(os.Interrupt, syscall.SIGTERM)
			if archived.url != "" {
				return archived.restore(command, dataDirectory, replacedCell, buildRestoreOptions(isTrial, replacedCell).RestoreMode)
			}
			backup := os.Stdin
			if arguments[0] != actionfile.StandardStream {
				if backup, err = os.Open(arguments[0]); err != nil {
					return err
				}
				defer backup.Close()
			}
			restored, err := node.RestoreBackup(vfs.Default, dataDirectory, backup, buildRestoreOptions(isTrial, replacedCell))
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Restored the state of %s. Start the node with --shards %d.\n",
				restored.CreatedAt.Format(time.RFC3339), len(restored.Positions.Groups)-1)
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "empty `directory` to fill (required)")
	command.Flags().StringVar(&replacedCell, "replace", "", "name of the `cell` that the backup is from and that the new cell replaces; "+standaloneCellName+" outside a fleet")
	command.Flags().BoolVar(&isTrial, "trial", false, "make a copy that never pages and never joins a fleet")
	archived.register(command)
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}

func buildRestoreOptions(isTrial bool, replacedCell string) (options node.RestoreOptions) {
	if options.IsTrial = isTrial; isTrial {
		return options
	}
	if replacedCell != standaloneCellName {
		options.ReplacedCell = replacedCell
	}
	options.CheckMachines = func(snapshots map[string][]byte) error {
		name, err := fleet.ReadCellName(snapshots[fleet.MachineName])
		switch {
		case err != nil || cmp.Or(name, standaloneCellName) == replacedCell:
			return err
		case name == "":
			return fmt.Errorf("--replace is %q, but the backup names no cell: it is from a single cell, from before its cell joined a fleet, "+
				"or from release 0.1.0; if it is the right one, pass --replace %s", replacedCell, standaloneCellName)
		default:
			return fmt.Errorf("--replace is %q, but the backup is from cell %s", replacedCell, name)
		}
	}
	return options
}
