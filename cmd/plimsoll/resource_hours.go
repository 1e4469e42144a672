package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

func init() { rootCommand.AddCommand(newUsageCommand()) }

const formatCSV = "csv"

type usageFlags struct {
	client clientFlags
	output outputFlag
	query  api.UsageQuery
	window archiveWindowFlags
}

func newUsageCommand() *cobra.Command {
	var f usageFlags
	command := &cobra.Command{
		Use:   "usage --tenant TENANT --since TIME [--until TIME]",
		Short: "Sum the resource-hours of a tenant, by cluster and resource",
		Long: `Sum what a tenant's pods and claims were charged during a time, such as GPU-hours.

A time is the cell's time at which it evaluated an action, that is, had received it and all earlier ones.
The nodes answer within their history (serve --history-age and --history-size). An earlier time is read
from the archive, if the cell has one, and evaluated on this machine.`,
		Args: cobra.NoArgs,
		RunE: f.printUsage,
	}
	f.client.register(command)
	f.output.register(command, formatTable, formatJSON, formatCSV)
	flags := command.Flags()
	flags.StringVar(&f.query.Tenant, "tenant", "", "the `tenant` (required)")
	flags.Var(&f.window.since, "since", "the first `time`, such as \"2027-03-01 14:30\" or 7d (required)")
	flags.Var(&f.window.until, "until", "the `time` at which to stop (default: now)")
	flags.StringVar(&f.query.Cluster, "cluster", "", "only this cluster `name`, without an epoch suffix")
	flags.StringVar(&f.query.PoolPrefix, "pool-prefix", "", "only the claims in pools whose name has this `prefix`, such as gpu.nvidia.com/")
	f.window.registerSource(command, "for one cell")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("tenant"), command.MarkFlagRequired("since")))
	return command
}

func (f *usageFlags) printUsage(command *cobra.Command, _ []string) error {
	if f.query.Tenant == "" {
		return errors.New("--tenant is empty, expected a name")
	}
	if err := action.ValidateClusterName(f.query.Cluster); f.query.Cluster != "" && err != nil {
		return fmt.Errorf("--cluster: %w", err)
	}
	f.query.Since, f.query.Until = f.window.since.Time, f.window.until.Time
	if !f.query.Until.IsZero() && !f.query.Since.Before(f.query.Until) {
		return fmt.Errorf("--since is %s, expected a time before --until %s", &f.window.since, &f.window.until)
	}
	var report api.UsageReport
	// windows has one element for each cell whose archive is to be read.
	windows := []archiveWindowFlags{f.window}
	err := f.window.queryCellOrArchive(&f.client, func(cell *client.Client) (err error) {
		if report, err = cell.MeasureUsage(command.Context(), f.query); err == nil {
			return nil
		}
		cellMap, mapErr := cell.CellMap(command.Context())
		if mapErr != nil {
			return mapErr
		}
		if len(cellMap.Cells) > 1 {
			windows = nil
			for _, listed := range cellMap.Cells {
				windows = append(windows, archiveWindowFlags{since: f.window.since, timeline: listed.Name})
			}
		}
		return err
	}, func() (err error) {
		report, err = f.measureArchives(command, windows)
		return err
	})
	if err != nil {
		return err
	}
	if f.query.Cluster != "" && len(report.Clusters) == 0 && len(report.Gaps) == 0 {
		return fmt.Errorf("--cluster: there was no ledger of cluster %s from %s until %s", f.query.Cluster, intervals.FormatTime(report.Since), intervals.FormatTime(report.Until))
	}
	if report.OldestTime.After(report.Since) {
		command.PrintErrln("Warning: the oldest retained time is " + intervals.FormatTime(report.OldestTime) + ". Nothing was recorded before it.")
	}
	for _, gap := range report.Gaps {
		command.PrintErrln(display.DescribeHistoryGap(gap))
	}
	switch f.output.format {
	case formatJSON:
		return writeJSONLines(command.OutOrStdout(), report.Rows)
	case formatCSV:
		return display.WriteUsageCSV(command.OutOrStdout(), &report)
	default:
		command.PrintErrln(display.SummarizeUsageReport(&report))
		return display.WriteUsageTable(command.OutOrStdout(), report.Rows)
	}
}

func (f *usageFlags) measureArchives(command *cobra.Command, windows []archiveWindowFlags) (api.UsageReport, error) {
	if now := time.Now(); f.query.Until.IsZero() || f.query.Until.After(now) {
		f.query.Until = now
	}
	total := intervals.BuildReport(f.query, nil)
	for _, window := range windows {
		window.until.Time = f.query.Until
		replay, err := window.open(command, &f.client, "")
		if err != nil {
			return total, err
		}
		meters := map[string]*intervals.UsageMeter{}
		replay.NewObserver = func(name string) node.ClusterObserver {
			if !action.SelectsCluster(f.query.Cluster, name) {
				return nil
			}
			// A replay can start again from an older checkpoint.
			meters[name] = intervals.NewUsageMeter(name, f.query)
			return meters[name]
		}
		// Only the snapshot after a lost window declares it.
		replay.Until = f.query.Until.Add(archiveFollowTime)
		err = replay.Run(command.Context())
		if missing, isMissing := errors.AsType[*node.MissingWindowError](err); isMissing && !missing.From.Before(f.query.Until) {
			err = nil
		}
		if err := errors.Join(err, replay.Store.Close()); err != nil {
			return total, err
		}
		total.Add(intervals.BuildReport(f.query, slices.Collect(maps.Values(meters))))
	}
	return total, nil
}
