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
	"github.com/to-harbor/plimsoll/internal/simulator"
	"github.com/to-harbor/plimsoll/internal/simulator/load"
)

// benchmark is one run of a load against a cell.
type benchmark struct {
	*options
	fleet  *simulator.Fleet
	target *cell
	// timedNodes are the nodes whose feeds and checked versions are timed.
	timedNodes []node
}

// runBenchmark returns a result whenever the load completed, also together with a verification error.
func runBenchmark(ctx context.Context, o *options) (measured *result, err error) {
	fleet, seed, err := o.load.BuildFleet()
	if err != nil {
		return nil, err
	}
	log.Printf("preset %s, seed %d", o.load.Preset, seed)
	err = o.cell.runWithCell(ctx, func(target *cell) (err error) {
		b := &benchmark{o, fleet, target, target.nodes}
		if o.failover {
			b.timedNodes = []node{{"any node", target.client}}
		}
		if err := b.loadInitialState(ctx); err != nil {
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
		measured.Preset, measured.Seed = o.load.Preset, seed
		return b.verifyAnswers(ctx, feeds, measured)
	})
	return measured, err
}

func (b *benchmark) loadInitialState(ctx context.Context) error {
	if err := load.CheckClustersAreNew(ctx, b.target.client, b.fleet); err != nil {
		return err
	}
	log.Print("loading the initial state")
	if err := load.Populate(ctx, b.target.client, b.fleet, b.load.Options); err != nil {
		return err
	}
	return b.waitUntilChecked(ctx)
}

func (b *benchmark) waitUntilChecked(ctx context.Context) error {
	var group errgroup.Group
	for _, member := range b.timedNodes {
		group.Go(func() error { return load.WaitUntilChecked(ctx, member.client, b.fleet) })
	}
	return group.Wait()
}

func (b *benchmark) measureLoad(ctx context.Context) (*result, error) {
	var monitor *resourceMonitor
	var background errgroup.Group
	collectionContext, stopCollection := context.WithCancel(ctx)
	defer stopCollection()
	startMeasuring := func() {
		startManualCollection(collectionContext, uint64(b.garbageGiB)<<30)
		if b.startAt != 0 && time.Now().Unix() >= b.startAt {
			log.Printf("warning: --start-at passed %v ago", time.Since(time.Unix(b.startAt, 0)))
		}
		time.Sleep(time.Until(time.Unix(b.startAt, 0)))
		log.Print("sending the load")
		monitor = startResourceMonitor(ctx, b.target.nodes)
		if b.killAfter > 0 {
			background.Go(func() error {
				time.Sleep(b.killAfter)
				return b.target.killControlLeader(ctx)
			})
		}
	}
	loadOptions := b.load.Options
	if loadOptions.OnPregenerated = startMeasuring; loadOptions.Pregenerate == 0 {
		startMeasuring()
	} else {
		log.Print("pregenerating the load")
		// Pregenerated bodies can fill most of the memory.
		debug.SetGCPercent(40)
	}
	report, err := load.Run(ctx, b.target.client, b.fleet, loadOptions)
	if err = cmp.Or(err, ctx.Err()); err == nil {
		err = b.waitUntilChecked(ctx)
	}
	measured := newResult(report, time.Since(report.Start))
	measured.Nodes = monitor.stop(report.ActionCount)
	if err = errors.Join(err, background.Wait()); err != nil {
		return nil, err
	}
	return measured, nil
}

// verifyAnswers compares every node with the ground truth, and completes measured with the feeds' latencies.
func (b *benchmark) verifyAnswers(ctx context.Context, feeds *feedSet, measured *result) error {
	log.Print("verifying every verdict and alert")
	if err := feeds.waitForNewestAlert(ctx); err != nil {
		return err
	}
	measured.setLatencies(feeds.listSamples(b.fleet, measured.report))
	comparison := b.fleet.CompareAlerts(feeds.feeds[0].alerts)
	measured.Alerts = comparison.String()
	if err := errors.Join(comparison.Err(), feeds.checkEqual()); err != nil {
		return err
	}
	if b.killAfter > 0 {
		if err := b.target.local.Start(ctx); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for _, member := range b.target.nodes {
		group.Go(func() error {
			if err := b.verifyNode(ctx, member, feeds); err != nil {
				return fmt.Errorf("%s: %w", member.url, err)
			}
			return nil
		})
	}
	err := group.Wait()
	measured.Verified = err == nil
	return err
}

func (b *benchmark) verifyNode(ctx context.Context, member node, feeds *feedSet) error {
	if err := load.WaitUntilChecked(ctx, member.client, b.fleet); err != nil {
		return err
	}
	var stored feed
	if err := member.client.ScanAlerts(ctx, api.AlertQuery{After: feeds.startSeq}, stored.recordAlert); err != nil {
		return err
	}
	if err := b.fleet.CompareAlerts(stored.alerts).Err(); err != nil {
		return err
	}
	if followed := feeds.feeds[0].alerts; !slices.EqualFunc(followed, stored.alerts[:min(len(followed), len(stored.alerts))], isSameAlert) {
		return errors.New("the stored alerts differ from the followed feed")
	}
	return load.VerifyVerdicts(ctx, member.client, b.fleet)
}
