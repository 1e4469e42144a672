// Package demo runs a buggy simulated fleet against a local cell and prints what the cell reports.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

const (
	statusPollInterval = time.Second
	// statusRepeatInterval is how often the status is printed while no cluster changes its state.
	statusRepeatInterval = 5 * time.Second
)

var errLoadComplete = errors.New("the load is complete")

// printer writes a cell's alerts and status to one output.
type printer struct {
	cell *client.Client

	mutex  sync.Mutex
	output io.Writer
	alerts []api.Alert
}

// Run runs the demo until ctx ends or options.Duration has passed. In the second case it fails unless the
// alerts match the simulator's ground truth. It stops its processes and removes its files before it returns.
func Run(ctx context.Context, output io.Writer, fleet *simulator.Fleet, options load.Options) error {
	fmt.Fprintln(output, "Starting a cell of three nodes...")
	cell, err := localcell.New(localcell.Options{})
	if err != nil {
		return err
	}
	if err = runOnCell(ctx, output, cell, fleet, options); ctx.Err() != nil {
		err = nil
	}
	if err := errors.Join(err, cell.Close()); err != nil {
		return err
	}
	fmt.Fprintln(output, "Stopped the nodes and removed their files.")
	return nil
}

func runOnCell(ctx context.Context, output io.Writer, cell *localcell.Cell, fleet *simulator.Fleet, options load.Options) error {
	if err := cell.Start(ctx); err != nil {
		return err
	}
	for _, node := range cell.Nodes {
		fmt.Fprintf(output, "  %s  %s  process %d\n", node.Name, node.URL, node.PID())
	}
	fmt.Fprintf(output, "Console: %s/\n", cell.Nodes[0].URL)
	fmt.Fprintf(output, "Simulating %d clusters with buggy controllers at %g actions/s.\n", len(fleet.Clusters), options.Rate)
	fmt.Fprint(output, "Kill any one node process and the alerts go on. Press Ctrl-C to stop.\n\n")

	cellClient, err := cell.NewClient()
	if err != nil {
		return err
	}
	defer cellClient.Close()
	p := &printer{cell: cellClient, output: output}
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return cellClient.FollowAlerts(groupCtx, api.AlertQuery{}, p.printAlert) })
	group.Go(func() error { return p.printStatusChanges(groupCtx) })
	group.Go(func() error {
		// load.Run outlives its context until every action is acknowledged, which takes a quorum.
		loadErrors := make(chan error, 1)
		go func() { loadErrors <- runLoad(groupCtx, cellClient, fleet, options) }()
		select {
		case err := <-loadErrors:
			return err
		case <-groupCtx.Done():
			return groupCtx.Err()
		}
	})
	if err := group.Wait(); !errors.Is(err, errLoadComplete) {
		return err
	}
	return p.printComparison(ctx, fleet)
}

// runLoad returns errLoadComplete once every generated action is checked.
func runLoad(ctx context.Context, cell *client.Client, fleet *simulator.Fleet, options load.Options) error {
	if err := load.Populate(ctx, cell, fleet, options); err != nil {
		return err
	}
	if _, err := load.Run(ctx, cell, fleet, options); err != nil {
		return err
	}
	if err := load.WaitUntilChecked(ctx, cell, fleet); err != nil {
		return err
	}
	return errLoadComplete
}

func (p *printer) printAlert(alert api.Alert) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := display.WriteAlert(p.output, &alert)
	alert.Evidence = nil
	p.alerts = append(p.alerts, alert)
	return err
}

func (p *printer) printStatusChanges(ctx context.Context) error {
	var printedStates string
	var printedAt time.Time
	for ticks := time.Tick(statusPollInterval); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
		status, err := p.cell.Status(ctx)
		if err != nil {
			return fmt.Errorf("no node answers: %w", err)
		}
		line, states := summarizeStatus(&status)
		if states == printedStates && time.Since(printedAt) < statusRepeatInterval {
			continue
		}
		printedStates, printedAt = states, time.Now()
		p.mutex.Lock()
		_, err = fmt.Fprintln(p.output, line)
		p.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// summarizeStatus returns the status as one line, and the clusters' states without their versions.
func summarizeStatus(status *api.Status) (line, states string) {
	var items []string
	for _, cluster := range status.Clusters {
		state := string(cluster.State)
		if cluster.Reason != "" {
			state = fmt.Sprintf("%s (%s)", state, cluster.Reason)
		}
		states += state + " "
		items = append(items, fmt.Sprintf("%s %s, checked to %d", cluster.Cluster, state, cluster.CheckedVersion))
	}
	return "STATUS " + strings.Join(items, "; "), states
}

// printComparison first prints the alerts that the feed had not delivered when it was closed.
func (p *printer) printComparison(ctx context.Context, fleet *simulator.Fleet) error {
	if err := p.cell.ScanAlerts(ctx, api.AlertQuery{After: uint64(len(p.alerts))}, p.printAlert); err != nil {
		return err
	}
	comparison := fleet.CompareAlerts(p.alerts)
	fmt.Fprintf(p.output, "\nCompared with the simulator's ground truth: %s.\n", comparison)
	return comparison.Err()
}
