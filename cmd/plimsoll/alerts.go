package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func init() { rootCommand.AddCommand(newAlertsCommand()) }

type alertsFlags struct {
	// cellName is that of the cell at --server, once it has answered. A follower needs it after that cell is lost.
	cellName atomic.Pointer[string]

	client clientFlags
	output outputFlag
	query  api.AlertQuery
	follow bool
	fleet  bool
	cursor string
}

func newAlertsCommand() *cobra.Command {
	var f alertsFlags
	command := &cobra.Command{
		Use:   "alerts",
		Short: "List or follow alerts",
		Example: `  plimsoll alerts --follow --newest 10 --output text
  plimsoll alerts --cluster eu-1 --rule counter-overcommit --since 2h
  plimsoll alerts --after 1200 --output json`,
		Args: cobra.NoArgs,
		RunE: f.client.runWithClient(f.printAlerts),
	}
	f.client.register(command)
	f.output.register(command, formatTable, formatText, formatJSON)
	flags := command.Flags()
	flags.BoolVarP(&f.follow, "follow", "f", false, "keep printing new alerts")
	flags.Uint64Var(&f.query.After, "after", 0, "start after the alert with this `seq`")
	flags.Func("generation", "with --after, the generation `number` of that alert, or 0 if it has none; fail if the cell has lost it", func(text string) error {
		generation, err := strconv.ParseUint(text, 10, 32)
		f.query.Generation = new(uint32(generation))
		return err
	})
	flags.BoolVar(&f.query.SkipExpired, "skip-expired", false, "pass over expired alerts instead of failing, and include those that only their cluster retains")
	flags.IntVar(&f.query.Limit, "limit", 0, "stop after `N` alerts")
	flags.IntVar(&f.query.Newest, "newest", 0, "start with the newest `N` alerts")
	flags.StringVar(&f.query.Cluster, "cluster", "", "only alerts of this cluster")
	flags.StringVar(&f.query.Tenant, "tenant", "", "only alerts that involve this tenant")
	flags.StringVar((*string)(&f.query.Rule), "rule", "", "only alerts of this rule")
	flags.StringVar(&f.query.Node, "node", "", "only alerts that involve this node of a cluster")
	flags.StringVar(&f.query.Actor, "actor", "", "only alerts of this controller's actions")
	flags.Func("since", "only alerts raised from this `time` on: RFC 3339, or an age such as 2h", newTimeParser(&f.query.Since))
	flags.Func("until", "only alerts raised before this `time`", newTimeParser(&f.query.Until))
	flags.BoolVar(&f.fleet, "fleet", false, "read every cell of the cell map; exit with 3 if one cannot be read, or a cluster is unchecked")
	flags.StringVar(&f.cursor, "cursor", "", "read every cell, starting after this cursor from the JSON output")
	command.MarkFlagsMutuallyExclusive("limit", "newest")
	command.MarkFlagsMutuallyExclusive("after", "fleet")
	command.MarkFlagsMutuallyExclusive("after", "cursor")
	return command
}

func newTimeParser(destination *time.Time) func(string) error {
	return func(text string) (err error) {
		if age, err := model.ParseDuration(text); err == nil {
			*destination = time.Now().Add(-time.Duration(age))
			return nil
		}
		if *destination, err = time.Parse(time.RFC3339, text); err != nil {
			return errors.New("expected a time such as 2027-01-07T12:00:00Z, or an age such as 90m or 7d")
		}
		return nil
	}
}

func (f *alertsFlags) printAlerts(command *cobra.Command, cell *client.Client, _ []string) error {
	if command.Flags().Changed("newest") && f.query.Newest == 0 {
		return errors.New("--newest is 0: expected 1 or more; for new alerts only, pass --since 0s")
	}
	// A list from the start has no cursor that could miss an alert.
	f.query.SkipExpired = f.query.SkipExpired || !f.follow && f.query.After == 0 && f.cursor == ""
	printLine := f.newLinePrinter(command)
	if f.follow {
		ctx, stop := context.WithCancel(command.Context())
		defer stop()
		go f.reportOutages(ctx, command, cell)
	}
	lineCount, isIncomplete, isFleetQuery := 0, false, f.fleet || f.cursor != ""
	if !isFleetQuery {
		var err error
		if f.fleet, err = f.hasAlertsInFormerCells(command.Context(), cell); err != nil {
			isIncomplete = true
			command.PrintErrln(display.Escape(fmt.Sprintf("The alerts from before a move of the cluster may be missing: %v", err)))
		}
	}
	var lastRaisedAt time.Time
	remaining := api.AlertQuery{AlertFilter: f.query.AlertFilter, After: f.query.After, Generation: f.query.Generation, Limit: 1, SkipExpired: f.query.SkipExpired}
	visit := func(line api.FleetAlert) error {
		lineCount++
		if line.Alert != nil {
			remaining.After, remaining.Generation, lastRaisedAt = line.Seq, new(line.Generation), line.RaisedAt
			return printLine(line)
		}
		isIncomplete = true
		command.PrintErrln(display.Escape(fmt.Sprintf("The alerts of cell %s are unavailable (%s). %s", line.Cell, line.Unavailable, line.Error)))
		return nil
	}
	err := f.readAlerts(command, cell, visit)
	// A cell that the cluster has left lists the alerts that it raised, and redirects a query for later ones.
	if err == nil && lineCount > 0 && f.query.Cluster != "" && !isFleetQuery && !f.fleet && lineCount != f.query.Limit {
		_, err = cell.Alerts(command.Context(), remaining)
	}
	if client.GetStatusCode(err) == http.StatusTemporaryRedirect && f.canContinueInFleet(remaining) {
		if err = f.continueInFleet(command.Context(), cell, remaining, lineCount, lastRaisedAt); err == nil {
			err = f.readAlerts(command, cell, visit)
		}
	}
	if err == nil && !isIncomplete && !f.follow && isFleetQuery {
		isIncomplete, err = f.reportUncheckedClusters(command, cell)
	}
	switch {
	case f.follow && command.Context().Err() != nil:
		return nil
	case client.GetStatusCode(err) == http.StatusTemporaryRedirect:
		return fmt.Errorf("%w; pass --fleet to read every cell", err)
	case err == nil && isIncomplete:
		return exitUnchecked
	case err == nil && lineCount == 0:
		return f.reportNoAlerts(command, cell)
	}
	return err
}

// hasAlertsInFormerCells reports whether the flags ask for the past alerts of a cluster that has moved to this cell.
func (f *alertsFlags) hasAlertsInFormerCells(ctx context.Context, cell *client.Client) (bool, error) {
	if f.query.Cluster == "" || f.follow || f.query.After != 0 || f.query.Generation != nil {
		return false, nil
	}
	status, err := cell.Status(ctx)
	if err != nil || status.Cell == "" {
		return false, nil //nolint:nilerr // The query for the alerts reports that.
	}
	move, err := cell.FindMove(ctx, f.query.Cluster)
	return move.Generation > 0 && move.To == status.Cell, err
}

// canContinueInFleet is false for a list of the newest alerts, which has printed some that may not be among those.
// It is also false for a position without its generation, which a cursor needs.
func (f *alertsFlags) canContinueInFleet(position api.AlertQuery) bool {
	return (f.follow || f.query.Newest == 0) && (position.After == 0 || position.Generation != nil)
}

// continueInFleet changes the flags to read the other cells, and this one after position, once the cluster has left it.
// printedCount alerts are printed already.
func (f *alertsFlags) continueInFleet(ctx context.Context, cell *client.Client, position api.AlertQuery, printedCount int, lastRaisedAt time.Time) error {
	// maxClockOffset is more than the clocks of two cells differ.
	const maxClockOffset = time.Minute
	if f.cellName.Load() == nil {
		status, err := cell.Status(ctx)
		if err != nil {
			return err
		}
		f.cellName.Store(&status.Cell)
	}
	f.cursor = fmt.Sprint(*f.cellName.Load(), ":", position.After)
	if position.Generation != nil {
		f.cursor += fmt.Sprint(".", *position.Generation)
	}
	if f.query.Newest > 0 && printedCount > 0 {
		f.query.Newest = 0
		if since := lastRaisedAt.Add(-maxClockOffset); since.After(f.query.Since) {
			f.query.Since = since
		}
	}
	f.query.After, f.query.Generation, f.query.Limit = 0, nil, max(f.query.Limit-printedCount, 0)
	return nil
}

// reportUncheckedClusters warns of each unchecked cluster of the fleet that f.query selects.
func (f *alertsFlags) reportUncheckedClusters(command *cobra.Command, cell *client.Client) (hasUnchecked bool, err error) {
	status, err := cell.FleetStatus(command.Context())
	for _, cluster := range status.Clusters {
		if cluster.IsUnchecked() && action.SelectsCluster(f.query.Cluster, cluster.Cluster) {
			printUncheckedCluster(command, &cluster.ClusterStatus)
			hasUnchecked = true
		}
	}
	return hasUnchecked, err
}

// reportOutages keeps the silence of a followed feed from reading as all-clear, until ctx ends.
func (f *alertsFlags) reportOutages(ctx context.Context, command *cobra.Command, cell *client.Client) {
	const outageCheckInterval = 3 * time.Second
	wasReady := true
	_ = wait.PollUntilContextCancel(ctx, outageCheckInterval, true, func(ctx context.Context) (bool, error) {
		status, err := cell.Status(ctx)
		if err == nil {
			f.cellName.Store(&status.Cell)
		}
		isReady := err == nil && status.Ready
		switch {
		case ctx.Err() != nil || isReady == wasReady:
		case isReady:
			command.PrintErrln("The feed is current again, and has missed nothing.")
		default:
			command.PrintErrln("No node that answers has quorum. Alerts are delayed until one has.")
		}
		wasReady = isReady
		return false, nil
	})
}

// reportNoAlerts keeps an empty list from reading as all-clear for a misspelled or unchecked cluster.
func (f *alertsFlags) reportNoAlerts(command *cobra.Command, cell *client.Client) error {
	if f.query.Cluster != "" || !f.fleet && f.cursor == "" {
		if err := warnIfUnchecked(command, cell, f.query.Cluster); err != nil {
			return err
		}
	}
	if f.output.format != formatJSON {
		command.PrintErrln("No alerts. 'plimsoll status' shows what has been checked.")
	}
	return nil
}

// readAlerts presents a single cell's alerts as fleet lines without a cell.
func (f *alertsFlags) readAlerts(command *cobra.Command, cell *client.Client, visit func(api.FleetAlert) error) error {
	readCell, readFleet := cell.ScanAlerts, cell.ScanFleetAlerts
	if f.follow {
		readCell, readFleet = cell.FollowAlerts, cell.FollowFleetAlerts
	}
	if f.fleet || f.cursor != "" {
		return readFleet(command.Context(), f.cursor, f.query, visit)
	}
	return readCell(command.Context(), f.query, func(alert api.Alert) error { return visit(api.FleetAlert{Alert: &alert}) })
}

func (f *alertsFlags) newLinePrinter(command *cobra.Command) func(api.FleetAlert) error {
	output := command.OutOrStdout()
	table, encoder := &display.AlertTable{Output: output}, json.NewEncoder(output)
	return func(line api.FleetAlert) error {
		switch {
		case f.output.format == formatTable:
			return table.WriteRow(line.Cell, line.Alert)
		case f.output.format == formatText:
			return display.WriteAlert(output, line.Alert)
		case line.Cell == "":
			return encoder.Encode(line.Alert)
		default:
			return encoder.Encode(line)
		}
	}
}
