// Package load sends a simulated fleet's actions to a cell in real time, or writes them to a file, and verifies
// the cell's answers against the fleet's ground truth.
//
// The load is open-loop. Each cluster commits as a Poisson process, and an action's Time is when it was due,
// however late it is sent. Each cluster has its own requests, as if it had its own agent, unless Options.Relay is set.
package load

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/base/actionstream"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// Sender delivers one request and returns once it is acknowledged. *client.Client implements it.
type Sender interface {
	SendBatch(ctx context.Context, batch client.Batch) error
}

// pacedSender is a Sender whose cell can ask for a longer batch interval.
type pacedSender interface {
	GetBatchInterval(cluster string) time.Duration
}

// Options describes a load.
type Options struct {
	// Rate is the number of actions per second, over all clusters.
	Rate float64
	// Duration is the length of the load. 0 means until the context ends.
	Duration time.Duration
	Encoding client.Encoding
	// Compress compresses each body as it is generated, so that pregeneration includes that work.
	Compress bool
	Delivery simulator.DeliveryOptions
	// BatchInterval is the least time between two requests of one cluster. The default is DefaultBatchInterval.
	BatchInterval time.Duration
	// Relay mixes the actions and heartbeats of many clusters in one request for each BatchInterval. The clusters that
	// have the faulty release share one relay, and the others another.
	Relay bool
	// SpreadHeartbeats gives the heartbeats of each cluster a phase of their own, as independent agents and a relay have.
	// It is off by default, because heartbeats that all arrive together are a burst that a cell must take too. Set it to
	// measure thousands of agents without that burst (journal/many-clusters.md).
	SpreadHeartbeats bool
	// IsolateClusters gives each cluster the window of a client.Sender, instead of its share of one window for the fleet, and
	// a queue in which its generator goes on while that is full. It is off by default, because a slow cell then costs memory
	// and delays the end of an interrupted load. Set it to time a load (journal/load-generator.md).
	IsolateClusters bool
	// DiscardState frees each cluster's simulated state once its load is generated, which leaves the garbage collector
	// little to mark. The fleet can then be verified, but generates no further action.
	DiscardState bool
	// Pregenerate is how much of the load is generated and encoded before the clock starts.
	Pregenerate time.Duration
	// OnPregenerated, if set, is called between pregeneration and the start of the clock.
	OnPregenerated func()
	// OnProgress, if set, gets each cluster's highest version in a request before it is sent, and again once it is acknowledged.
	// It is called concurrently.
	OnProgress func(cluster string, version int64, isAcknowledged bool)
}

// DefaultBatchInterval is the default of Options.BatchInterval, and that of a client.Sender.
const DefaultBatchInterval = actionstream.DefaultBatchInterval

const (
	minRate, maxRate = 1e-3, 1e12
	// flushTimeout is how long the actions that are already generated can take once the context has ended.
	flushTimeout = 3 * time.Second
)

// Validate returns an error that names the first invalid option.
func (o *Options) Validate() error {
	isRateValid := o.Rate >= minRate && o.Rate <= maxRate
	isDuplicateRateValid := o.Delivery.DuplicateRate >= 0 && o.Delivery.DuplicateRate <= 1
	switch shortest := min(o.Duration, o.BatchInterval, o.Pregenerate, o.Delivery.Delay, o.Delivery.Jitter); {
	case !isRateValid:
		return fmt.Errorf("rate is %v, expected %v to %v actions per second", o.Rate, minRate, maxRate)
	case !isDuplicateRateValid:
		return fmt.Errorf("duplicate rate is %v, expected 0 to 1", o.Delivery.DuplicateRate)
	case shortest < 0:
		return fmt.Errorf("duration %v is negative", shortest)
	case o.Encoding != "" && o.Encoding != client.EncodingBinary && o.Encoding != client.EncodingJSON:
		return fmt.Errorf("unknown encoding %q, expected %s or %s", o.Encoding, client.EncodingBinary, client.EncodingJSON)
	}
	return nil
}

// Report describes a load of which every action was acknowledged.
type Report struct {
	// ActionCount and ByteCount include duplicates, and exclude retries. Only ByteCount has heartbeats, and only a relay's.
	ActionCount, ByteCount int64
	Start                  time.Time
	// Elapsed is the time from Start to the last acknowledgement.
	Elapsed time.Duration
	// TimeShift is the time that pregeneration took. An action was due at its Time plus TimeShift.
	TimeShift time.Duration
	// MaxGeneratorDelay is the longest time by which a request was late because it was not yet generated, or because this
	// process was not running. P99GeneratorDelay is the 99th percentile. Both are in whole milliseconds.
	MaxGeneratorDelay, P99GeneratorDelay time.Duration
}

// Populate sends the initial state of fleet as fast as sender accepts it. It uses only options.Encoding and
// options.Compress.
func Populate(ctx context.Context, sender Sender, fleet *simulator.Fleet, options Options) error {
	_, err := runStreams(ctx, sender, fleet, Options{Rate: maxRate, Encoding: options.Encoding, Compress: options.Compress}, (*stream).generateInitialState)
	return cmp.Or(ctx.Err(), err)
}

// Run sends actions until options.Duration has passed or ctx ends. It returns a nil error, in both cases, if every
// action that the fleet has generated was acknowledged.
func Run(ctx context.Context, sender Sender, fleet *simulator.Fleet, options Options) (Report, error) {
	return runStreams(ctx, sender, fleet, options, (*stream).generateLoad)
}

func runStreams(ctx context.Context, sender Sender, fleet *simulator.Fleet, options Options, generate func(*stream, context.Context)) (Report, error) {
	if err := options.Validate(); err != nil {
		return Report{}, err
	}
	options.BatchInterval = cmp.Or(options.BatchInterval, DefaultBatchInterval)
	ctx, stopGenerating := context.WithCancel(ctx)
	defer stopGenerating()
	sendContext, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSending()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(flushTimeout, stopSending) })()
	group, sendContext := errgroup.WithContext(sendContext)
	context.AfterFunc(sendContext, stopGenerating)

	report := Report{Start: time.Now()}
	var pregeneration sync.WaitGroup
	var streams []*stream
	started := make(chan struct{})
	getStart := func() time.Time {
		<-started
		return report.Start
	}
	// The largest clusters come first and keep a core each. With equal shares, the first would end long after the others.
	slots := make(chan struct{}, len(fleet.Clusters))
	if options.Pregenerate > 0 {
		slots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))
	}
	for _, cluster := range fleet.Clusters {
		streams = append(streams, newStream(newSource(cluster, &options, report.Start), sync.OnceFunc(func() {
			<-slots
			pregeneration.Done()
		}), getStart))
	}
	delays := new(delayHistogram)
	dispatchers := buildDispatchers(streams, &options, sender, group, delays)
	for _, s := range streams {
		slots <- struct{}{}
		pregeneration.Add(1)
		group.Go(func() error {
			defer s.close()
			generate(s, ctx)
			return nil
		})
	}
	if options.Pregenerate > 0 {
		pregeneration.Wait()
		if options.OnPregenerated != nil {
			options.OnPregenerated()
		}
		report.TimeShift = time.Since(report.Start)
		report.Start = report.Start.Add(report.TimeShift)
	}
	close(started)
	for _, d := range dispatchers {
		group.Go(func() error { return d.dispatchRequests(sendContext, ctx.Done(), report.Start) })
	}
	err := group.Wait()
	report.Elapsed = time.Since(report.Start)
	for _, s := range streams {
		report.ActionCount += s.actionCount
		report.ByteCount += s.byteCount
	}
	report.MaxGeneratorDelay, report.P99GeneratorDelay = delays.getPercentile(100), delays.getPercentile(99)
	return report, err
}

// requestDispatcher is a dispatcher or a relay.
type requestDispatcher interface {
	dispatchRequests(ctx context.Context, flush <-chan struct{}, start time.Time) error
}

func buildDispatchers(streams []*stream, options *Options, sender Sender, requests *errgroup.Group, delays *delayHistogram) (dispatchers []requestDispatcher) {
	relayByRelease := map[bool]*relay{}
	for _, s := range streams {
		if !options.Relay {
			dispatchers = append(dispatchers, newDispatcher(s, sender, requests, delays))
			continue
		}
		shared := relayByRelease[s.cluster.HasRelease]
		if shared == nil {
			shared = newRelay(options, sender, requests, delays)
			relayByRelease[s.cluster.HasRelease], dispatchers = shared, append(dispatchers, shared)
		}
		shared.streams = append(shared.streams, s)
	}
	return dispatchers
}
