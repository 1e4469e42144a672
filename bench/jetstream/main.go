// Command jetstream sends the benchmark's load through NATS JetStream, as a peer that stores and delivers as a cell
// does, and checks nothing. It is a module of its own, so that Plimsoll does not depend on NATS. See journal/studies/earlier-figures.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

type options struct {
	load         load.Flags
	directory    string
	cpuSets      []string
	streamCount  int
	backlogCount int64
	// alertBytes is the input for which the consumer publishes one alert.
	alertBytes int
}

func parseOptions(arguments []string) (*options, error) {
	o := &options{}
	flags := pflag.NewFlagSet("jetstream", pflag.ExitOnError)
	o.load.Register(flags, simulator.PresetReference, simulator.ReferenceRate)
	flags.StringVar(&o.directory, "directory", "", "where the servers keep their data (default: the temporary directory)")
	flags.StringSliceVar(&o.cpuSets, "cpu-sets", nil, "one taskset CPU range for each of the three servers")
	flags.IntVar(&o.streamCount, "streams", 6, "number of streams of actions")
	flags.IntVar(&o.alertBytes, "alert-bytes", 50_000, "bytes of actions for each alert that the consumer publishes")
	flags.BoolVar(&o.load.Options.Relay, "relay", false, "send mixed batches instead of each cluster's own")
	flags.BoolVar(&o.load.Options.Compress, "compress", false, "compress a backlog with zstd")
	flags.Int64Var(&o.backlogCount, "backlog", 0, "release about this many actions at once; replaces --rate and --duration")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	if o.backlogCount > 0 {
		o.load.Options.Duration, o.load.Options.Rate = time.Millisecond, float64(o.backlogCount)/time.Millisecond.Seconds()
	}
	o.load.Options.Pregenerate, o.load.Options.DiscardState = o.load.Options.Duration, true
	switch {
	case len(o.cpuSets) != 0 && len(o.cpuSets) != serverCount:
		return nil, fmt.Errorf("--cpu-sets has %d ranges, expected %d", len(o.cpuSets), serverCount)
	case o.streamCount <= 0 || o.alertBytes <= 0 || o.load.Options.Duration <= 0:
		return nil, errors.New("--streams, --alert-bytes and --duration must be positive")
	case o.backlogCount == 0 && (o.load.Options.Compress || o.load.Options.Encoding != client.EncodingBinary):
		return nil, errors.New("--compress and --encoding json need --backlog")
	}
	return o, nil
}

type result struct {
	actionCount int64
	// elapsed runs until the consumer has the last batch.
	elapsed    time.Duration
	cpuSeconds float64
	// latencies is sorted.
	latencies []time.Duration
}

// discardingSender takes the initial state, which a broker does not need.
type discardingSender struct{}

func (discardingSender) SendBatch(context.Context, client.Batch) error { return nil }

func runBenchmark(ctx context.Context, o *options) (measured result, err error) {
	fleet, _, err := o.load.BuildFleet()
	if err != nil {
		return measured, err
	}
	if err := load.Populate(ctx, discardingSender{}, fleet, load.Options{}); err != nil {
		return measured, err
	}
	servers, err := startServers(o.directory, o.cpuSets)
	defer func() { err = errors.Join(err, servers.close()) }()
	if err != nil {
		return measured, err
	}
	path := &pipeline{options: o}
	defer path.close()
	if err := path.connect(ctx, servers, fleet); err != nil {
		return measured, err
	}
	var startSeconds float64
	var startErr error
	loadOptions := o.load.Options
	loadOptions.OnPregenerated = func() {
		runtime.GC()
		startSeconds, startErr = servers.readCPUSeconds()
	}
	report, err := load.Run(ctx, path, fleet, loadOptions)
	if err == nil {
		err = path.waitUntilDelivered(ctx)
	}
	measured.actionCount, measured.elapsed = report.ActionCount, time.Since(report.Start)
	endSeconds, endErr := servers.readCPUSeconds()
	measured.cpuSeconds, measured.latencies = endSeconds-startSeconds, path.listLatencies(report.TimeShift)
	slices.Sort(measured.latencies)
	return measured, errors.Join(err, startErr, endErr)
}

func (r *result) printSummary() {
	if count := len(r.latencies); count > 0 {
		getPercentile := func(percent int) float64 { return r.latencies[(percent*count+99)/100-1].Seconds() * 1000 }
		fmt.Printf("commit to alert: %d samples, p50 %.1f ms, p99 %.1f ms\n", count, getPercentile(50), getPercentile(99))
	}
	fmt.Printf("delivered: %.0f actions/s; %.2f cores on all servers\n", float64(r.actionCount)/r.elapsed.Seconds(), r.cpuSeconds/r.elapsed.Seconds())
}

func runCommand(ctx context.Context) error {
	if path := os.Getenv(serverConfigVariable); path != "" {
		return runServer(path)
	}
	o, err := parseOptions(os.Args[1:])
	if err != nil {
		return err
	}
	measured, err := runBenchmark(ctx, o)
	if err == nil {
		measured.printSummary()
	}
	return err
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx)
	stop()
	if err != nil {
		log.Fatal("FAILED: ", err)
	}
}
