package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

// defaultMaxClusters is the default of --max-clusters in release 0.2.0.
const defaultMaxClusters = 4096

// benchmark is one run of a load against a cell.
type benchmark struct {
	*options
	fleet  *simulator.Fleet
	target *cell
	// timedNodes are the nodes whose feeds and checked versions are timed.
	timedNodes []node
	// disturbance is nil without --disturbance.
	disturbance *disturbance
	// phases is nil without --phases.
	phases *phaseMonitor
}

// runBenchmark returns a result whenever the load completed, also together with a verification error.
func runBenchmark(ctx context.Context, o *options) (measured *result, err error) {
	fleet, seed, err := o.load.BuildFleet()
	if err != nil {
		return nil, err
	}
	log.Printf("preset %s, seed %d", o.load.Preset, seed)
	if len(fleet.Clusters) > defaultMaxClusters {
		// Of two equal flags the later one counts, so --serve-argument can replace this one.
		o.cell.local.Arguments = slices.Insert(o.cell.local.Arguments, 0, fmt.Sprint("--max-clusters=", 2*len(fleet.Clusters)))
	}
	err = o.cell.runWithCell(ctx, func(target *cell) (err error) {
		b := &benchmark{options: o, fleet: fleet, target: target, timedNodes: target.nodes}
		if o.failover {
			b.timedNodes = []node{{"any node", target.client}}
		}
		if o.disturbanceOptions.kind != "" {
			if b.disturbance, err = b.prepareDisturbance(ctx, seed); err != nil {
				return err
			}
		}
		if err := b.loadInitialState(ctx, fleet); err != nil {
			return err
		}
		if o.isFleet {
			measured, err = b.runFleetLoad(ctx)
			return err
		}
		feeds, err := followFeeds(ctx, b.timedNodes)
		if err != nil {
			return err
		}
		defer feeds.stop()
		if measured, err = b.measureLoad(ctx); err != nil {
			return err
		}
		log.Printf("checked %.0f actions/s", measured.CheckedRate)
		return b.verifyAnswers(ctx, feeds, measured)
	})
	if measured != nil {
		measured.Preset, measured.Seed = o.load.Preset, seed
	}
	return measured, err
}

func (b *benchmark) applyConfig(ctx context.Context) error {
	if b.configPath == "" {
		return nil
	}
	settings, err := config.ReadFile(b.configPath)
	if err != nil {
		return err
	}
	revision, err := b.target.client.GetConfigRevision(ctx)
	if err != nil {
		return err
	}
	return b.target.client.ApplyConfig(ctx, settings, client.ConfigChange{ExpectedRevision: revision})
}

func (b *benchmark) loadInitialState(ctx context.Context, fleet *simulator.Fleet) error {
	if err := load.CheckClustersAreNew(ctx, b.target.client, fleet); err != nil {
		return err
	}
	if err := b.applyConfig(ctx); err != nil {
		return err
	}
	log.Print("loading the initial state")
	if err := load.Populate(ctx, b.target.client, fleet, b.load.Options); err != nil {
		return err
	}
	return b.waitUntilChecked(ctx, fleet)
}

func (b *benchmark) waitUntilChecked(ctx context.Context, fleet *simulator.Fleet) error {
	var group errgroup.Group
	for _, member := range b.timedNodes {
		group.Go(func() error { return load.WaitUntilChecked(ctx, member.client, fleet) })
	}
	return group.Wait()
}

func (b *benchmark) measureLoad(ctx context.Context) (*result, error) {
	parentContext := ctx
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	sender, connect, err := b.buildSender(ctx)
	if err != nil {
		return nil, err
	}
	var monitor *resourceMonitor
	var usageAtStart generatorUsage
	var stolenSecondsAtStart float64
	monitoredNodes := b.target.nodes
	if b.isFleet {
		monitoredNodes = nil // They do not have this load alone, or all of it.
	}
	var background errgroup.Group
	collectionContext, stopCollection := context.WithCancel(ctx)
	defer stopCollection()
	startMeasuring := func() {
		startManualCollection(collectionContext, uint64(b.garbageGiB)<<30, b.estimateGarbageBytes())
		if err := connect(ctx); err != nil {
			abort(err)
		}
		if b.startAt != 0 && time.Now().Unix() >= b.startAt {
			log.Printf("warning: --start-at passed %v ago", time.Since(time.Unix(b.startAt, 0)))
		}
		time.Sleep(time.Until(time.Unix(b.startAt, 0)))
		if b.phases != nil {
			if err := b.phases.start(parentContext); err != nil {
				abort(err)
			}
		}
		if err := startBusyLoops(ctx, b.busyCPUs); err != nil {
			abort(err)
		}
		log.Print("sending the load")
		monitor, usageAtStart, stolenSecondsAtStart = startResourceMonitor(ctx, monitoredNodes), readGeneratorUsage(), readStolenSeconds()
		if b.disturbance != nil {
			background.Go(func() error {
				time.Sleep(b.disturbanceOptions.delay)
				return b.runDisturbance(ctx, b.disturbance)
			})
		}
		if b.killAfter > 0 {
			background.Go(func() error {
				time.Sleep(b.killAfter)
				return b.target.killControlLeader(ctx)
			})
		}
	}
	loadOptions := b.load.Options
	loadOptions.DiscardState = true
	if b.cell.isProfiled {
		b.phases = b.newPhaseMonitor()
		loadOptions.OnProgress = b.phases.recordProgress
	}
	if loadOptions.OnPregenerated = startMeasuring; loadOptions.Pregenerate == 0 {
		startMeasuring()
	} else {
		log.Print("pregenerating the load")
		// Pregenerated bodies can fill most of the memory.
		debug.SetGCPercent(40)
	}
	if b.endAt != 0 {
		if loadOptions.Duration = time.Until(time.Unix(b.endAt, 0)); loadOptions.Duration <= 0 {
			return nil, fmt.Errorf("--end-at passed %v before the load could start", -loadOptions.Duration)
		}
	}
	report, err := load.Run(ctx, sender, b.fleet, loadOptions)
	if err = cmp.Or(context.Cause(ctx), err); err == nil {
		err = b.waitUntilChecked(ctx, b.fleet)
	}
	measured := newResult(report, time.Since(report.Start))
	measured.Generator = readGeneratorUsage().subtract(usageAtStart)
	measured.StolenCPUSeconds = readStolenSeconds() - stolenSecondsAtStart
	measured.Nodes = monitor.stop(report.ActionCount)
	if err = errors.Join(err, background.Wait()); err != nil {
		return nil, err
	}
	return measured, nil
}

// estimateGarbageBytes returns about what the generator allocates during the load.
func (b *benchmark) estimateGarbageBytes() uint64 {
	o := &b.load.Options
	if b.backlogCount > 0 {
		return 0
	}
	liveActionCount := o.Rate * max(o.Duration-o.Pregenerate, 0).Seconds()
	byteCount := liveActionCount*garbageBytesPerAction + o.Rate*o.Duration.Seconds()*garbageBytesPerSentAction
	if start, end, hasRelease := b.getReleaseOffsets(); hasRelease {
		byteCount += o.Rate * (end - start).Seconds() * garbageBytesPerReleaseAction
	}
	return uint64(byteCount)
}

// verifyAnswers compares every node with the ground truth, and completes measured with the feeds' latencies.
func (b *benchmark) verifyAnswers(ctx context.Context, feeds *feedSet, measured *result) error {
	log.Print("verifying every verdict and alert")
	if err := feeds.waitForNewestAlert(ctx); err != nil {
		return err
	}
	samples := feeds.listSamples(b.fleet, measured.report)
	measured.setLatencies(samples)
	measured.Release = b.summarizeRelease(samples)
	if err := writeSamples(b.samplesPath, measured.report.Start, samples); err != nil {
		return err
	}
	if d := b.disturbance; d != nil {
		measured.Disturbance = d.summarize(b.disturbanceOptions.kind, samples, measured.report.Start)
		if d.end.After(measured.report.Start.Add(b.load.Options.Duration)) {
			log.Print("warning: the disturbance outlasted the load: raise --duration")
		}
	}
	comparison := b.fleet.CompareAlerts(feeds.feeds[0].alerts)
	measured.Alerts = comparison.String()
	if err := errors.Join(comparison.Err(), feeds.checkEqual()); err != nil {
		return err
	}
	if b.phases != nil {
		var err error
		if measured.Phases, err = b.phases.finish(feeds, measured.report); err != nil {
			return err
		}
	}
	if b.killAfter > 0 {
		if err := b.target.local.Start(ctx); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for _, member := range b.target.nodes {
		group.Go(func() error {
			err := verifyNode(ctx, member, b.fleet, feeds)
			if err == nil && b.disturbance != nil {
				err = verifyNode(ctx, member, b.disturbance.fleet, feeds)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", member.url, err)
			}
			return nil
		})
	}
	err := group.Wait()
	measured.Verified = err == nil
	return err
}

// waitUntilServing waits until member has its whole history. A node that has copied a peer's checkpoint is ready
// earlier, and answers 503 for the verdicts and alerts that it has yet to fetch.
func waitUntilServing(ctx context.Context, member node) error {
	for start := time.Now(); ; time.Sleep(statePollInterval) {
		status, err := member.client.Status(ctx)
		// Release 0.1.0 reports no phase.
		if err == nil && cmp.Or(status.Phase, api.PhaseServing) == api.PhaseServing {
			return nil
		}
		if ctx.Err() != nil || time.Since(start) > repairTimeout {
			return errors.Join(fmt.Errorf("the phase is %q after %v, expected %q", status.Phase, time.Since(start).Round(time.Second), api.PhaseServing), err)
		}
	}
}

func verifyNode(ctx context.Context, member node, fleet *simulator.Fleet, feeds *feedSet) error {
	if err := load.WaitUntilChecked(ctx, member.client, fleet); err != nil {
		return err
	}
	if err := waitUntilServing(ctx, member); err != nil {
		return err
	}
	stored, err := feeds.fetchStoredAlerts(ctx, member)
	if err != nil {
		return err
	}
	if err := fleet.CompareAlerts(stored).Err(); err != nil {
		return err
	}
	return load.VerifyVerdicts(ctx, member.client, fleet)
}
