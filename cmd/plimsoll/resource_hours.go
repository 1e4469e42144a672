package main

import (
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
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
from the archive, if the cell has one. What its index lacks is evaluated on this machine.

The exit code is 3 if the sum omits a time, because the archive lacks it or a removed cell could not be read.`,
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
	f.query.Since, f.query.Until = f.window.since.Time, f.window.until.Time
	var report api.UsageReport
	archived, err := f.window.summarizeCellsOrArchives(command, &f.client, intervals.NewUsageQuery(f.query), func(cell *client.Client) (_ time.Time, _ []api.HistoryGap, err error) {
		report, err = cell.MeasureUsage(command.Context(), f.query)
		return report.Until, report.Gaps, err
	})
	if err != nil {
		return err
	}
	for _, summary := range archived.summaries {
		if report.Until.IsZero() {
			report = summary.BuildUsage()
		} else {
			report.Add(summary.BuildUsage())
		}
	}
	report.Gaps = archived.replaceRemovedCellGaps(report.Gaps)
	markUncertainRows(&report)
	if f.query.Cluster != "" && len(report.Clusters) == 0 && len(report.Gaps) == 0 {
		return newUnknownClusterError(f.query.Cluster, report.Since, report.Until)
	}
	warnOfOldestTime(command, report.OldestTime, report.Since)
	for _, gap := range report.Gaps {
		command.PrintErrln(display.DescribeHistoryGap(gap))
	}
	switch f.output.format {
	case formatJSON:
		err = writeJSONLines(command.OutOrStdout(), report.Rows)
	case formatCSV:
		err = display.WriteUsageCSV(command.OutOrStdout(), &report)
	default:
		command.PrintErrln(display.SummarizeUsageReport(&report))
		err = display.WriteUsageTable(command.OutOrStdout(), report.Rows)
	}
	omitsTime := slices.ContainsFunc(report.Gaps, func(gap api.HistoryGap) bool { return isRemovedCellGap(gap) || gap.Reason == api.GapUnarchived })
	if err == nil && omitsTime {
		return exitUnchecked
	}
	return err
}

// markUncertainRows marks exactly the rows of an unknown unit, and those that a gap of any cell concerns.
func markUncertainRows(report *api.UsageReport) {
	for index := range report.Rows {
		row := &report.Rows[index]
		row.Uncertain = row.Unit == api.UnitUnknown || slices.ContainsFunc(report.Gaps, func(gap api.HistoryGap) bool {
			name, _ := action.SplitEpoch(gap.Cluster)
			return isRemovedCellGap(gap) || name == row.Cluster && gap.Reason.AffectsHolders(row.Kind != api.UsageRequest)
		})
	}
}
