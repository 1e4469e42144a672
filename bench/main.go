// Command bench measures a cell under a simulated fleet, and checks every verdict and alert on every node.
// It exits with code 1 if an answer is wrong. See docs/internals/simulator.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

type options struct {
	load               load.Flags
	cell               cellOptions
	disturbanceOptions disturbanceOptions
	configPath         string
	backlogCount       int64
	startAt, endAt     int64
	samplesPath        string
	isFleet            bool
	garbageGiB         int64
	killAfter          time.Duration
	failover           bool
	printJSON          bool
	profileDirectory   string
	senderKind         string
	hedgeDelay         time.Duration
	agentsPerProcess   int
	busyCPUs           []int
}

func parseOptions(arguments []string) (*options, error) {
	o := &options{}
	flags := pflag.NewFlagSet("bench", pflag.ExitOnError)
	o.load.Register(flags, simulator.PresetReference, simulator.ReferenceRate)
	o.cell.register(flags)
	o.disturbanceOptions.register(flags)
	flags.DurationVar(&o.load.Options.Pregenerate, "pregenerate", 0, "how much of the load to generate and encode in memory before the clock starts")
	flags.BoolVar(&o.load.Options.Compress, "compress", false, "compress every request with zstd as it is generated")
	flags.Int64Var(&o.backlogCount, "backlog", 0, "pregenerate about this many actions and release them at once; replaces --rate and --duration")
	flags.Int64Var(&o.startAt, "start-at", 0, "Unix time in seconds at which the load starts, to align several generators")
	flags.Int64Var(&o.endAt, "end-at", 0, "Unix time in seconds at which the load ends; replaces --duration")
	flags.BoolVar(&o.isFleet, "fleet", false, "--server is one cell of a fleet, whose cells can be added and whose clusters can move during the run")
	flags.StringVar(&o.samplesPath, "samples", "", "`file` that gets the due time in Unix seconds, the latency in milliseconds and the node or cell of each alert")
	flags.DurationVar(&o.killAfter, "kill-after", 0, "kill the local cell's control leader this long into the load, and restart it afterwards; implies --failover")
	flags.BoolVar(&o.failover, "failover", false, "time alerts on one feed that moves between nodes, instead of on every node's feed")
	flags.Int64Var(&o.garbageGiB, "garbage-gib", 8, "GiB that the generator allocates between two garbage collections during the load")
	flags.StringVar(&o.configPath, "config", "", "configuration `file` to apply first, such as bench/own-rules.yaml; it must change no verdict")
	flags.StringVar(&o.senderKind, "sender", senderAgents,
		"agents (a Go client for each cluster), relay (mixed batches through a Go client) or http (mixed batches in plain POST requests)")
	flags.DurationVar(&o.hedgeDelay, "hedge-after", 0, "with --sender http, the time after which a request also goes to the next node (default: never)")
	flags.BoolVar(&o.load.Options.SpreadHeartbeats, "spread-heartbeats", false, "with --sender agents, spread the agents' heartbeats over each second (default: all at once)")
	flags.BoolVar(&o.cell.isProfiled, "phases", false, "split the latency into phases, and profile the nodes of the local cell")
	flags.StringVar(&o.profileDirectory, "profile-directory", "", "existing `directory` in which --phases saves each node's CPU profile")
	flags.IntVar(&o.agentsPerProcess, "agents-per-process", 0, "with --sender agents, the number of agents above which further processes run them (default: what the limit on open files allows)")
	busyCoreCount := flags.Int("busy-cores", 0, "number of cores in each of --cpu-sets for which a pinned busy loop competes during the load")
	flags.BoolVar(&o.printJSON, "json", false, "print the result as JSON")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	if err := o.applyPresetDefaults(flags); err != nil {
		return nil, err
	}
	var err error
	if o.busyCPUs, err = listBusyCPUs(o.cell.cpuSets, *busyCoreCount); err != nil {
		return nil, err
	}
	o.load.Options.Relay, o.load.Options.IsolateClusters = o.senderKind != senderAgents, o.backlogCount == 0
	if o.backlogCount > 0 {
		o.load.Options.Duration, o.load.Options.Pregenerate = time.Millisecond, time.Millisecond
		o.load.Options.Rate = float64(o.backlogCount) / time.Millisecond.Seconds()
	}
	o.failover = o.failover || o.killAfter > 0 || o.isFleet
	switch {
	case flags.NArg() > 0:
		return nil, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case o.load.Options.Duration == 0 || o.garbageGiB <= 0:
		return nil, errors.New("--duration and --garbage-gib must be positive")
	case !slices.Contains([]string{senderAgents, senderRelay, senderHTTP}, o.senderKind):
		return nil, fmt.Errorf("--sender is %q, expected agents, relay or http", o.senderKind)
	case o.hedgeDelay < 0 || o.hedgeDelay > 0 && o.senderKind != senderHTTP:
		return nil, errors.New("--hedge-after must be positive, and needs --sender http")
	case o.cell.isProfiled && (o.failover || len(o.cell.servers) > 0 || o.backlogCount > 0):
		return nil, errors.New("--phases needs a local cell, and takes none of --kill-after, --failover and --backlog")
	case o.isFleet && o.load.Options.Relay:
		return nil, errors.New("--fleet needs --sender agents")
	case o.isFleet && (len(o.cell.servers) == 0 || o.disturbanceOptions.kind != "" || o.load.GetLossRate() > 0):
		return nil, errors.New("--fleet needs --server, and takes neither --disturbance nor --loss-rate")
	case o.killAfter > 0 && len(o.cell.servers) > 0:
		return nil, errors.New("--kill-after needs a local cell; with --server use --failover and kill a node yourself")
	}
	return o, o.disturbanceOptions.validate()
}

// presetDefaults has the flags whose default depends on the preset. The whole load of these presets is pregenerated.
var presetDefaults = map[simulator.Preset]map[string]string{
	simulator.PresetBadRelease:   {"rate": "100000", "duration": "30s", "garbage-gib": "16"},
	simulator.PresetManyClusters: {"rate": "100000", "duration": "30s", "garbage-gib": "16", "sender": senderRelay},
}

func (o *options) applyPresetDefaults(flags *pflag.FlagSet) error {
	defaults := presetDefaults[simulator.Preset(o.load.Preset)]
	for name, value := range defaults {
		if !flags.Changed(name) {
			if err := flags.Set(name, value); err != nil {
				return err
			}
		}
	}
	if defaults != nil && !flags.Changed("pregenerate") {
		o.load.Options.Pregenerate = o.load.Options.Duration
	}
	return nil
}

func runCommand(ctx context.Context) error {
	o, err := parseOptions(os.Args[1:])
	if err != nil {
		return err
	}
	measured, err := runBenchmark(ctx, o)
	switch {
	case measured == nil:
		return err
	case o.printJSON:
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(measured))
	default:
		return errors.Join(err, measured.writeText(os.Stdout))
	}
}

func main() {
	serveAgentsIfRequested()
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx)
	stop()
	if err != nil {
		log.Fatal("FAILED: ", err)
	}
}
