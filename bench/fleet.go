package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

const (
	cellMapInterval     = 250 * time.Millisecond
	fleetStatusInterval = 250 * time.Millisecond
	// fleetReadTimeout bounds a read of the cell map or of a status, which a failed node may never answer.
	fleetReadTimeout = time.Second
)

// fleetObserver follows the feed of each cell that a fleet has or gets, and records the statuses of random nodes.
type fleetObserver struct {
	*benchmark
	observers sync.WaitGroup

	mutex sync.Mutex
	cells []*observedCell
	// recorded has the requests and the statuses of the benchmark's own clusters.
	recorded history.History
}

type observedCell struct {
	name string
	// nodes is in a random order, so that the processes of one run read from different nodes.
	nodes []node
	feeds *feedSet
}

// runFleetLoad is the run of --fleet, after the initial state. Its clusters can be in any cell, and can move.
func (b *benchmark) runFleetLoad(ctx context.Context) (*result, error) {
	o := &fleetObserver{benchmark: b, recorded: history.History{
		Start: time.Now(), IsFleet: true, Clusters: map[string]*history.Cluster{}, Nodes: map[string]*history.Node{},
	}}
	for _, cluster := range b.fleet.Clusters {
		o.recorded.Clusters[cluster.Name] = &history.Cluster{}
		o.recordProgress(cluster.Name, cluster.LastVersion(), false)
		o.recordProgress(cluster.Name, cluster.LastVersion(), true)
	}
	b.load.Options.OnProgress = o.recordProgress
	feedContext, stopFeeds := context.WithCancel(ctx)
	defer stopFeeds()
	if err := o.followNewCells(feedContext, true); err != nil {
		return nil, err
	}
	observerContext, stopObservers := context.WithCancel(ctx)
	o.observers.Go(func() {
		// A read that fails is repeated, and a cell that is never followed shows as missed alerts.
		wait.Until(func() { _ = o.followNewCells(feedContext, false) }, cellMapInterval, observerContext.Done())
	})
	o.observers.Go(func() { wait.UntilWithContext(observerContext, o.recordStatus, fleetStatusInterval) })
	measured, err := b.measureLoad(ctx)
	stopObservers()
	o.observers.Wait()
	if err != nil {
		return nil, err
	}
	log.Printf("checked %.0f actions/s; verifying every verdict and alert", measured.CheckedRate)
	err = errors.Join(o.verifyStatuses(ctx, measured), o.verifyAlerts(ctx, measured), load.VerifyVerdicts(ctx, b.target.client, b.fleet))
	measured.Verified = err == nil
	return measured, err
}

func (o *fleetObserver) recordProgress(cluster string, version int64, isAcknowledged bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	watermark := &o.recorded.Clusters[cluster].Sent
	if isAcknowledged {
		watermark = &o.recorded.Clusters[cluster].Acknowledged
	}
	watermark.Raise(time.Since(o.recorded.Start), version)
}

// followNewCells follows each cell that it does not know yet: from its newest alert before the load, and else from its first.
func (o *fleetObserver) followNewCells(ctx context.Context, isBeforeLoad bool) error {
	var cellMap api.CellMap
	if err := o.target.client.Call(ctx, http.MethodGet, "/v1/cells?cluster="+o.fleet.Clusters[0].Name, nil, &cellMap); err != nil {
		return err
	}
	if len(cellMap.Cells) == 0 {
		return errors.New("--fleet needs servers that run with --cell-map")
	}
	for _, listed := range cellMap.Cells {
		if listed.State == api.CellRemoved || slices.ContainsFunc(o.listCells(), func(known *observedCell) bool { return known.name == listed.Name }) {
			continue
		}
		options := o.target.clientOptions
		options.Servers = listed.Servers
		rand.Shuffle(len(options.Servers), func(i, j int) { options.Servers[i], options.Servers[j] = options.Servers[j], options.Servers[i] })
		if err := runWithClients(options, nil, func(added *cell) (err error) {
			source, startSeq := node{"cell " + listed.Name, added.client}, uint64(0)
			if isBeforeLoad {
				if startSeq, err = fetchNewestSeq(ctx, source); err != nil {
					return err
				}
			}
			o.mutex.Lock()
			defer o.mutex.Unlock()
			o.cells = append(o.cells, &observedCell{listed.Name, added.nodes, followFeedsAfter(ctx, []node{source}, startSeq)})
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (o *fleetObserver) listCells() []*observedCell {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.cells)
}

func (o *fleetObserver) recordStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, fleetReadTimeout)
	defer cancel()
	cells := o.listCells()
	nodes := cells[rand.IntN(len(cells))].nodes
	member, start := nodes[rand.IntN(len(nodes))], time.Since(o.recorded.Start)
	reply, err := member.client.Status(ctx)
	if err != nil {
		return
	}
	interval := history.Interval{Start: start, End: time.Since(o.recorded.Start)}
	reply.Clusters = slices.DeleteFunc(reply.Clusters, func(cluster api.ClusterStatus) bool { return o.recorded.Clusters[cluster.Cluster] == nil })
	if o.recorded.Nodes[member.url] == nil {
		o.recorded.Nodes[member.url] = &history.Node{}
	}
	o.recorded.Nodes[member.url].Statuses = append(o.recorded.Nodes[member.url].Statuses, history.NewStatus(interval, reply))
}

// verifyAlerts requires the followed feeds to have each violation once, and each cell to have stored what was followed.
func (o *fleetObserver) verifyAlerts(ctx context.Context, measured *result) error {
	var group errgroup.Group
	for _, observed := range o.cells {
		group.Go(func() error {
			if err := observed.feeds.waitForNewestAlert(ctx); err != nil {
				return err
			}
			_, err := observed.feeds.fetchStoredAlerts(ctx, observed.feeds.feeds[0].source)
			return errors.Join(err, observed.feeds.checkEqual())
		})
	}
	err := group.Wait()
	var alerts []api.Alert
	var samples []sample
	for _, observed := range o.cells {
		observed.feeds.stop()
		alerts = append(alerts, observed.feeds.feeds[0].alerts...)
		samples = append(samples, observed.feeds.listSamples(o.fleet, measured.report)...)
	}
	measured.setLatencies(samples)
	comparison := o.fleet.CompareAlerts(alerts)
	measured.Alerts = comparison.String()
	return errors.Join(err, comparison.Err(), writeSamples(o.samplesPath, measured.report.Start, samples))
}

// verifyStatuses checks the recorded statuses, and requires the fleet's status to list each cluster once.
func (o *fleetObserver) verifyStatuses(ctx context.Context, measured *result) error {
	for _, member := range o.recorded.Nodes {
		for _, status := range member.Statuses {
			measured.StatusCount += len(status.Clusters)
		}
	}
	var status api.FleetStatus
	err := wait.PollUntilContextTimeout(ctx, fleetStatusInterval, feedTimeout, true, func(ctx context.Context) (hasAllCells bool, err error) {
		status, err = o.target.client.FleetStatus(ctx)
		return !slices.ContainsFunc(status.Cells, func(cell api.CellStatus) bool { return cell.State != api.StateCurrent }), err
	})
	ownerCounts := map[string]int{}
	for _, cluster := range status.Clusters {
		ownerCounts[cluster.Cluster]++
	}
	for _, cluster := range o.fleet.Clusters {
		if ownerCounts[cluster.Name] != 1 && err == nil {
			err = fmt.Errorf("the fleet's status lists cluster %s in %d cells, expected 1", cluster.Name, ownerCounts[cluster.Name])
		}
	}
	return errors.Join(err, history.Check(&o.recorded, history.Expectations{}))
}
