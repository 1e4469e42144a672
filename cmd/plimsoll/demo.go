package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/cell/demo"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

func init() { rootCommand.AddCommand(newDemoCommand()) }

func newDemoCommand() *cobra.Command {
	var options load.Options
	var seed uint64
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a three-node cell and a buggy simulated fleet, and print the alerts",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return err
			}
			config, err := simulator.NewConfig(simulator.PresetDemo)
			if err != nil {
				return err
			}
			config.Seed = seed
			fleet, err := simulator.NewFleet(config)
			if err != nil {
				return err
			}
			return demo.Run(catchTerminationSignals(command.Context()), command.OutOrStdout(), fleet, options)
		},
	}
	command.Flags().DurationVar(&options.Duration, "duration", 0, "stop after this time and compare the alerts with the ground truth (default: run until interrupted)")
	command.Flags().Float64Var(&options.Rate, "rate", 1000, "actions per second")
	command.Flags().Uint64Var(&seed, "seed", 1, "seed of the simulated fleet")
	return command
}

// catchTerminationSignals keeps signals from ending the process, so that a command can remove its local
// cell even after a hangup, a repeated interrupt or a closed output pipe.
func catchTerminationSignals(parent context.Context) context.Context {
	signal.Ignore(syscall.SIGPIPE)
	ctx, _ := signal.NotifyContext(parent, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	return ctx
}
