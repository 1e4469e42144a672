package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/upload"
)

func init() { rootCommand.AddCommand(newSendCommand()) }

type sendFlags struct {
	client    clientFlags
	rate      float64
	encoding  string
	compress  bool
	heartbeat bool
	timeout   time.Duration
}

func newSendCommand() *cobra.Command {
	var f sendFlags
	command := &cobra.Command{
		Use:   "send FILE...",
		Short: "Send recorded actions to a cell",
		Long: `Send recorded actions to a cell, with retries, until all are acknowledged.

FILE holds JSON lines; .gz and .zst are decompressed, and - is standard input. Files are validated
before anything is sent. A pipe is sent as it arrives. Sending an action twice is harmless.`,
		Example: "  plimsoll send --server 127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403 actions.jsonl.gz",
		Args:    cobra.MinimumNArgs(1),
		RunE:    f.sendFiles,
	}
	f.client.register(command)
	flags := command.Flags()
	flags.Float64Var(&f.rate, "rate", 0, "send at most `N` actions per second (default: no limit)")
	flags.StringVar(&f.encoding, "encoding", string(client.EncodingBinary), "encoding of the requests: binary or json")
	flags.BoolVar(&f.compress, "compress", false, "compress the requests with zstd, for slow links")
	flags.BoolVar(&f.heartbeat, "heartbeat", false, "afterwards, announce until interrupted that the input is each cluster's whole history")
	flags.DurationVar(&f.timeout, "timeout", 0, "fail if not every action is acknowledged after this time (default: no timeout)")
	return command
}

func (f *sendFlags) sendFiles(command *cobra.Command, paths []string) error {
	if !(f.rate >= 0) || f.timeout < 0 {
		return fmt.Errorf("--rate (%g) and --timeout (%s) must not be negative", f.rate, f.timeout)
	}
	options, err := f.client.buildOptions()
	if err != nil {
		return err
	}
	options.Encoding, options.Compress = client.Encoding(f.encoding), f.compress
	cell, err := client.New(options)
	if err != nil {
		return err
	}
	sender := cell.NewSender(client.SenderOptions{})
	defer sender.Close()

	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	if f.timeout > 0 {
		time.AfterFunc(f.timeout, func() { cancel(fmt.Errorf("--timeout of %s", f.timeout)) })
	}
	startTime := time.Now()
	report, err := upload.SendFiles(ctx, sender, paths, command.InOrStdin(), f.rate)
	if err != nil {
		return err
	}
	if report.ActionCount == 0 && !f.heartbeat && !sender.HasDeliveredHeartbeat() {
		return errors.New("the input has only heartbeats, and no heartbeat was acknowledged before it expired; check --server and the cell's quorum")
	}
	fmt.Fprintf(command.OutOrStdout(), "%d actions acknowledged in %s\n", report.ActionCount, time.Since(startTime).Round(time.Millisecond))
	if !f.heartbeat {
		return nil
	}
	return upload.SendHeartbeats(command.Context(), sender, report.NewestVersions)
}
