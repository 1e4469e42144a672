package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/source/actionfile"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

func init() { rootCommand.AddCommand(newSimulateCommand()) }

type simulateFlags struct {
	load         load.Flags
	client       clientFlags
	outputPath   string
	expectedPath string
}

func newSimulateCommand() *cobra.Command {
	var flags simulateFlags
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run a simulated fleet with buggy controllers into a file or a cell",
		Long: `Run a simulated fleet with buggy controllers.

With --server it sends the actions in real time, then compares every verdict and alert with its
own ground truth and fails if one differs. Otherwise it writes them at once, in virtual time.`,
		Example: `  plimsoll simulate --bugs device-dropped=0.001 --allocator kubernetes | plimsoll check -
  plimsoll simulate --seed 7 --output trace.jsonl.zst --expected verdicts.jsonl
  plimsoll simulate --server 127.0.0.1:7420 --preset reference --rate 30000 --jitter 200ms`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runSimulation(command) },
	}
	flags.load.Register(command.Flags(), simulator.PresetDemo, 1000)
	flags.client.register(command)
	command.Flag("server").Usage = "comma-separated API `URLs` of the cell that receives the actions ($PLIMSOLL_SERVER is ignored)"
	command.Flag("server").DefValue = "[]"
	command.Flags().StringVar(&flags.outputPath, "output", "", "`file` that receives the actions; .gz and .zst are compressed (default: standard output)")
	command.Flags().StringVar(&flags.expectedPath, "expected", "", "`file` that receives the expected output of check --all --output json")
	command.MarkFlagsMutuallyExclusive("server", "output")
	return command
}

func (f *simulateFlags) runSimulation(command *cobra.Command) error {
	fleet, seed, err := f.load.BuildFleet()
	if err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "Simulating %d clusters with --seed %d.\n", len(fleet.Clusters), seed)
	// PLIMSOLL_SERVER alone must not send simulated violations to a cell that pages people.
	if command.Flags().Changed("server") {
		err = f.sendToCell(command.Context(), command.OutOrStdout(), fleet)
	} else {
		err = f.writeRecording(command.Context(), fleet)
	}
	if f.expectedPath == "" {
		return err
	}
	return errors.Join(err, f.writeExpectedVerdicts(fleet))
}

func (f *simulateFlags) writeRecording(ctx context.Context, fleet *simulator.Fleet) error {
	writer, err := actionfile.Create(cmp.Or(f.outputPath, actionfile.StandardStream))
	if err != nil {
		return err
	}
	return errors.Join(load.Record(ctx, fleet, f.load.Options, writer.Write), writer.Close())
}

func (f *simulateFlags) writeExpectedVerdicts(fleet *simulator.Fleet) error {
	file, err := os.Create(f.expectedPath)
	if err != nil {
		return err
	}
	return errors.Join(load.WriteExpectedVerdicts(file, fleet), file.Close())
}

func (f *simulateFlags) sendToCell(ctx context.Context, output io.Writer, fleet *simulator.Fleet) error {
	cell, err := f.client.newClient()
	if err != nil {
		return err
	}
	defer cell.Close()
	return load.RunAndVerify(ctx, output, cell, fleet, f.load.Options)
}
