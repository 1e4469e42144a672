package load

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// Flags holds the command-line flags that describe a fleet and its load.
type Flags struct {
	Options Options
	Preset  string
	// overrides holds the values that replace the preset's. A zero count keeps the preset's count.
	overrides simulator.Config
	bugs      []string
	// releaseDelay and releaseDuration place the preset's faulty release, if it has one.
	releaseDelay, releaseDuration time.Duration
}

// Register adds the flags to flags.
func (f *Flags) Register(flags *pflag.FlagSet, defaultPreset simulator.Preset, defaultRate float64) {
	flags.StringVar(&f.Preset, "preset", string(defaultPreset), fmt.Sprintf("fleet, one of %v", simulator.Presets))
	flags.Uint64Var(&f.overrides.Seed, "seed", 0, "seed of the simulation (default: random)")
	flags.Float64Var(&f.overrides.Scale, "scale", 1, "factor on the number of clusters, nodes and tenants")
	flags.IntVar(&f.overrides.ClusterCount, "clusters", 0, "number of clusters (default: the preset's)")
	flags.IntVar(&f.overrides.NodeCount, "nodes", 0, "number of simulated nodes in all clusters (default: the preset's)")
	flags.IntVar(&f.overrides.TenantCount, "tenants", 0, "number of tenants (default: the preset's)")
	flags.IntVar(&f.overrides.PodsPerNode, "pods-per-node", 0, "mean number of pods on a node without GPUs (default: the preset's)")
	flags.StringVar(&f.overrides.ClusterPrefix, "cluster-prefix", "sim-", "prefix of cluster and tenant names")
	flags.StringVar((*string)(&f.overrides.Allocator), "allocator", string(simulator.AllocatorBuiltin), "device allocator: builtin or kubernetes")
	flags.StringSliceVar(&f.bugs, "bugs", nil,
		fmt.Sprintf("none, or `NAME=RATE`,... in triggers per action, with all or a name from %v (default: the preset's)", simulator.Bugs))
	flags.Float64Var(&f.overrides.LossRate, "loss-rate", 0, "fraction of actions that are lost; a snapshot follows each loss")
	flags.Float64Var(&f.overrides.SnapshotRate, "snapshot-rate", 0, "snapshots per action that follow no loss")
	flags.DurationVar(&f.releaseDelay, "release-after", 8*time.Second, "time from the start of the load to the faulty release of bad-release")
	flags.DurationVar(&f.releaseDuration, "release-duration", 12*time.Second, "time until that release is rolled back")

	flags.Float64Var(&f.Options.Rate, "rate", defaultRate, "actions per second")
	flags.DurationVar(&f.Options.Duration, "duration", time.Minute, "length of the load after the initial state; 0 runs until interrupted")
	flags.StringVar((*string)(&f.Options.Encoding), "encoding", string(client.EncodingBinary), "encoding of requests: binary or json")
	flags.DurationVar(&f.Options.BatchInterval, "batch-interval", DefaultBatchInterval, "least time between two requests of one cluster")
	flags.DurationVar(&f.Options.Delivery.Delay, "delay", 0, "delay of every action")
	flags.DurationVar(&f.Options.Delivery.Jitter, "jitter", 0, "largest further random delay of an action, which reorders actions")
	flags.Float64Var(&f.Options.Delivery.DuplicateRate, "duplicate-rate", 0, "fraction of actions that are delivered twice")
}

// GetClusterPrefix returns the value of --cluster-prefix.
func (f *Flags) GetClusterPrefix() string { return f.overrides.ClusterPrefix }

// GetLossRate returns the value of --loss-rate.
func (f *Flags) GetLossRate() float64 { return f.overrides.LossRate }

// GetReleaseOffsets returns the times from the start of the load to the start and to the end of the faulty release.
func (f *Flags) GetReleaseOffsets() (start, end time.Duration) {
	return f.releaseDelay, f.releaseDelay + f.releaseDuration
}

// BuildFleet validates the flags and returns the fleet that they describe, with its seed.
func (f *Flags) BuildFleet() (fleet *simulator.Fleet, seed uint64, err error) {
	config, err := simulator.NewConfig(simulator.Preset(f.Preset))
	if err := cmp.Or(err, f.Options.Validate()); err != nil {
		return nil, 0, err
	}
	config.Seed = cmp.Or(f.overrides.Seed, 1+uint64(rand.Uint32()))
	config.ClusterCount = cmp.Or(f.overrides.ClusterCount, config.ClusterCount)
	config.NodeCount = cmp.Or(f.overrides.NodeCount, config.NodeCount)
	config.TenantCount = cmp.Or(f.overrides.TenantCount, config.TenantCount)
	config.PodsPerNode = cmp.Or(f.overrides.PodsPerNode, config.PodsPerNode)
	config.Scale, config.ClusterPrefix, config.Allocator = f.overrides.Scale, f.overrides.ClusterPrefix, f.overrides.Allocator
	config.LossRate, config.SnapshotRate = f.overrides.LossRate, f.overrides.SnapshotRate
	config.Release.StartActionCount = f.releaseDelay.Seconds() * f.Options.Rate
	config.Release.EndActionCount = (f.releaseDelay + f.releaseDuration).Seconds() * f.Options.Rate
	if f.bugs != nil {
		if config.Bugs, err = parseBugRates(f.bugs); err != nil {
			return nil, 0, err
		}
	}
	fleet, err = simulator.NewFleet(config)
	return fleet, config.Seed, err
}

func parseBugRates(settings []string) (map[simulator.Bug]float64, error) {
	rates := map[simulator.Bug]float64{}
	for _, setting := range settings {
		name, rateText, _ := strings.Cut(setting, "=")
		switch rate, err := strconv.ParseFloat(rateText, 64); {
		case setting == "none":
			clear(rates)
		case err != nil:
			return nil, fmt.Errorf("--bugs has %q, expected none or NAME=RATE, such as %s=0.001", setting, simulator.BugDeviceDropped)
		case name == "all":
			maps.Copy(rates, simulator.NewBugRates(rate))
		default:
			rates[simulator.Bug(name)] = rate
		}
	}
	return rates, nil
}
