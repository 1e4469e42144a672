package main

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/faults/history"
	"github.com/to-harbor/plimsoll/test/faults/recorder"
)

type recordFlags struct {
	servers                   []string
	caFile, tokenFile         string
	webhookAddress, preset    string
	hasOperator               bool
	rate, scale               float64
	seed                      uint64
	backlogCount              int
	duration, progressTimeout time.Duration
}

func newRecordCommand() *cobra.Command {
	var f recordFlags
	command := &cobra.Command{
		Use:   "record FILE",
		Short: "Load an empty cell, save the history in FILE, and check it for safety and progress",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := os.Create(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			recorded, err := f.recordHistory(command.Context())
			if err != nil {
				return err
			}
			return errors.Join(gob.NewEncoder(file).Encode(recorded), checkHistory(recorded, history.Expectations{}))
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&f.servers, "server", nil, "comma-separated API `URLs` of all nodes, with their scheme")
	flags.StringVar(&f.caFile, "tls-ca", "", "PEM `file` of the authority that signed the nodes' certificates")
	flags.StringVar(&f.tokenFile, "token-file", "", "`file` that contains an admin token")
	flags.StringVar(&f.webhookAddress, "webhook-listen", "",
		"`HOST:PORT` to which the cell must push every alert; replaces its configuration, and needs the secret "+recorder.WebhookSecretName+" on each node")
	flags.BoolVar(&f.hasOperator, "operator", false, "with --webhook-listen, also create and repair breaches, write the configuration, and read incidents and findings")
	flags.StringVar(&f.preset, "preset", string(simulator.PresetReference), "`name` of the simulator's preset, such as "+string(simulator.PresetGPUCloud))
	flags.Float64Var(&f.rate, "rate", simulator.ReferenceRate, "actions per second")
	flags.Float64Var(&f.scale, "scale", 1, "size of the fleet, relative to the reference fleet")
	flags.Uint64Var(&f.seed, "seed", 1, "seed of the fleet")
	flags.IntVar(&f.backlogCount, "backlog", 36_000_000, "number of further actions that each SIGUSR1 sends, as fast as the cell accepts them")
	flags.DurationVar(&f.duration, "duration", 5*time.Minute, "length of the steady load; SIGINT or SIGTERM ends it early")
	flags.DurationVar(&f.progressTimeout, "progress-timeout", 2*time.Minute, "time for every node to become current, before and after the steady load")
	cobra.CheckErr(command.MarkFlagRequired("server"))
	return command
}

func (f *recordFlags) buildOptions() (options recorder.Options, err error) {
	options.Client.Servers, options.WebhookAddress = f.servers, f.webhookAddress
	if f.caFile != "" {
		if options.Client.TLS, err = security.LoadClientTLS(f.caFile); err != nil {
			return options, err
		}
	}
	if f.tokenFile != "" {
		if options.Client.Token, err = security.ReadSecretFile(f.tokenFile); err != nil {
			return options, err
		}
	}
	options.Fleet, err = recorder.NewFleetConfig(simulator.Preset(f.preset), f.scale)
	options.HasOperator = f.hasOperator
	options.Fleet.Seed = f.seed
	return options, err
}

func (f *recordFlags) recordHistory(ctx context.Context) (*history.History, error) {
	options, err := f.buildOptions()
	if err != nil {
		return nil, err
	}
	running, err := recorder.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	startContext, cancelStart := context.WithTimeout(ctx, f.progressTimeout)
	defer cancelStart()
	if err := errors.Join(running.WaitUntilSent(startContext), running.WaitUntilCurrent(startContext, f.servers...)); err != nil {
		return nil, fmt.Errorf("load the initial state: %w", err)
	}
	f.runSteadyLoad(running)
	finishContext, cancelFinish := context.WithTimeout(ctx, f.progressTimeout)
	defer cancelFinish()
	return running.Finish(finishContext, f.servers), nil
}

func (f *recordFlags) runSteadyLoad(running *recorder.Recorder) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM, syscall.SIGUSR1)
	defer signal.Stop(signals)
	recorder.CollectGarbage()
	running.SetRate(f.rate)
	for end := time.After(f.duration); ; {
		fmt.Printf("Unix time %d: steady load, %d actions so far\n", time.Now().Unix(), running.CountActions())
		select {
		case <-time.After(10 * time.Second):
		case <-end:
			return
		case received := <-signals:
			if received != syscall.SIGUSR1 {
				return
			}
			running.AddBacklog(f.backlogCount)
		}
	}
}
