package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// The kinds of disturbance.
const (
	disturbanceSnapshot = "snapshot"
	disturbanceStorm    = "storm"
	disturbanceGap      = "gap"
	disturbanceOverload = "overload"
)

const (
	disturbanceBodyBytes = 256 << 10
	// disturbanceRequestCount is the number of requests in flight.
	disturbanceRequestCount = 16
	statusSampleInterval    = 100 * time.Millisecond
)

// disturbanceDefaults has the preset and the size of the disturbing cluster, by kind.
var disturbanceDefaults = map[string]struct {
	preset                 simulator.Preset
	nodeCount, actionCount int
}{
	disturbanceSnapshot: {simulator.PresetReference, 15_000, 0},
	disturbanceStorm:    {simulator.PresetAlertStorm, 3000, 500_000},
	// The largest cluster of the reference fleet commits this many actions in one gap timeout.
	disturbanceGap: {simulator.PresetReference, 3000, 11_500_000},
}

type disturbanceOptions struct {
	kind                   string
	delay                  time.Duration
	nodeCount, actionCount int
	overload               overloadOptions
}

func (o *disturbanceOptions) register(flags *pflag.FlagSet) {
	flags.StringVar(&o.kind, "disturbance", "", "what one further cluster does during the load: snapshot, storm or gap; or overload, by a further fleet")
	o.overload.register(flags)
	flags.DurationVar(&o.delay, "disturbance-after", 5*time.Second, "time from the start of the load to the disturbance")
	flags.IntVar(&o.nodeCount, "disturbance-nodes", 0, "simulated nodes of that cluster (default 15,000 for a snapshot, otherwise 3,000)")
	flags.IntVar(&o.actionCount, "disturbance-actions", 0, "actions of the storm (default 500,000) or behind the gap (default 11,500,000)")
}

func (o *disturbanceOptions) validate() error {
	if _, isKnown := disturbanceDefaults[o.kind]; o.kind != "" && o.kind != disturbanceOverload && !isKnown {
		return fmt.Errorf("--disturbance is %q, expected snapshot, storm, gap or overload", o.kind)
	}
	if o.delay < 0 || o.actionCount < 0 {
		return errors.New("--disturbance-after and --disturbance-actions must not be negative")
	}
	return o.overload.validate()
}

// disturbance is one cluster that gives the cell a burst of work, while the other clusters are timed.
type disturbance struct {
	fleet *simulator.Fleet
	// batches start the burst.
	batches []client.Batch
	// start and end are the times of its first request and of its last verdict.
	start, end time.Time
	// statusCount counts the states of the other clusters that were read meanwhile.
	statusCount, uncheckedCount int
	// These describe an overload. requestCount includes hedges and retries.
	actionCount, requestCount int64
}

// disturbanceResult describes the other clusters from the start of a disturbance to its last verdict.
type disturbanceResult struct {
	Kind           string  `json:"kind"`
	Seconds        float64 `json:"seconds"`
	Latency        latency `json:"latency"`
	StatusCount    int     `json:"statuses"`
	UncheckedCount int     `json:"statuses_not_current"`
	// These describe an overload.
	CheckedRate      float64 `json:"checked_per_second,omitempty"`
	RequestsPerBatch float64 `json:"requests_per_batch,omitempty"`
}

// prepareDisturbance sends the cluster's initial state, and the actions behind a gap. It encodes the rest.
func (b *benchmark) prepareDisturbance(ctx context.Context, seed uint64) (*disturbance, error) {
	if b.disturbanceOptions.kind == disturbanceOverload {
		return b.prepareOverload(ctx, seed)
	}
	o, defaults := b.disturbanceOptions, disturbanceDefaults[b.disturbanceOptions.kind]
	config, err := simulator.NewConfig(defaults.preset)
	if err != nil {
		return nil, err
	}
	config.Seed = seed
	config.ClusterPrefix = b.load.GetClusterPrefix() + "large-"
	config.ClusterCount = 1
	config.NodeCount = cmp.Or(o.nodeCount, defaults.nodeCount)
	config.TenantCount = min(config.TenantCount, config.NodeCount)
	d := new(disturbance)
	if d.fleet, err = simulator.NewFleet(config); err != nil {
		return nil, err
	}
	log.Print("preparing the disturbance")
	if err := b.loadInitialState(ctx, d.fleet); err != nil {
		return nil, err
	}
	source := d.fleet.Clusters[0]
	remainingCount := cmp.Or(o.actionCount, defaults.actionCount)
	isComplete := func(*simulator.Commit) bool { remainingCount--; return remainingCount <= 0 }
	if o.kind == disturbanceSnapshot {
		source.RequestSnapshot()
		isComplete = func(last *simulator.Commit) bool { return last.Action.IsSnapshot() && source.CanStop() }
	}
	d.batches = encodeBatches(source, isComplete)
	if o.kind == disturbanceGap {
		err = sendBatches(ctx, b.target.client, d.batches[1:])
		d.batches = slices.Clone(d.batches[:1])
	}
	return d, err
}

// encodeBatches encodes the next commits of source, through the first for which isLast is true.
func encodeBatches(source *simulator.Cluster, isLast func(*simulator.Commit) bool) (batches []client.Batch) {
	var body []byte
	for isComplete := false; !isComplete; {
		commit := source.Next(time.Now().UnixNano())
		body = client.EncodingBinary.AppendAction(body, &commit.Action)
		if isComplete = isLast(&commit); isComplete || len(body) >= disturbanceBodyBytes {
			batch := client.Batch{Body: body, Cluster: source.Name}.Compress()
			batch.Body = slices.Clone(batch.Body)
			batches = append(batches, batch)
			body = body[:0]
		}
	}
	return batches
}

func sendBatches(ctx context.Context, target *client.Client, batches []client.Batch) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(disturbanceRequestCount)
	for _, batch := range batches {
		requests.Go(func() error { return target.SendBatch(ctx, batch) })
	}
	return requests.Wait()
}

// runDisturbance returns once every timed node has checked the burst.
func (b *benchmark) runDisturbance(ctx context.Context, d *disturbance) error {
	log.Print("starting the disturbance")
	d.start = time.Now()
	sampleContext, stopSampling := context.WithCancel(ctx)
	var sampler errgroup.Group
	sampler.Go(func() error { return b.sampleStatuses(sampleContext, d) })
	var err error
	if b.disturbanceOptions.kind == disturbanceOverload {
		d.requestCount, err = sendOverload(ctx, b.target, d.batches)
	} else {
		err = sendBatches(ctx, b.target.client, d.batches)
	}
	if err == nil {
		err = b.waitUntilChecked(ctx, d.fleet)
	}
	d.end = time.Now()
	stopSampling()
	return errors.Join(err, sampler.Wait())
}

// sampleStatuses reads the state of each cluster of the load on each timed node, until ctx ends.
func (b *benchmark) sampleStatuses(ctx context.Context, d *disturbance) error {
	// A status of thousands of clusters is itself a load.
	interval := max(statusSampleInterval, time.Duration(len(d.fleet.Clusters))*time.Millisecond)
	for ; ; time.Sleep(interval) {
		for _, member := range b.timedNodes {
			status, err := member.client.ClusterStatus(ctx, "")
			if ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
			states := status.IndexNewestEpochs()
			for _, cluster := range b.fleet.Clusters {
				d.statusCount++
				if states[cluster.Name].State != api.StateCurrent {
					d.uncheckedCount++
				}
			}
		}
	}
}

// summarize takes the samples of the other clusters, whose load began at loadStart.
func (d *disturbance) summarize(kind string, samples []sample, loadStart time.Time) *disturbanceResult {
	var latencies []time.Duration
	for _, s := range samples {
		if dueTime := loadStart.Add(s.dueOffset); !dueTime.Before(d.start) && !dueTime.After(d.end) {
			latencies = append(latencies, s.latency)
		}
	}
	seconds := d.end.Sub(d.start).Seconds()
	return &disturbanceResult{
		kind, seconds, summarizeLatencies(latencies), d.statusCount, d.uncheckedCount,
		float64(d.actionCount) / seconds, float64(d.requestCount) / float64(len(d.batches)),
	}
}
