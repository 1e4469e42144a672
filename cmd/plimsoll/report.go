package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

func init() { rootCommand.AddCommand(newAuditReportCommand()) }

type auditReportFlags struct {
	client clientFlags
	output outputFlag
	query  api.ReportQuery
	window archiveWindowFlags
}

func newAuditReportCommand() *cobra.Command {
	var f auditReportFlags
	command := &cobra.Command{
		Use:   "report --since TIME [--until TIME] [--tenant TENANT]",
		Short: "Report what was checked and found during a time, for an auditor",
		Long: `Report for how long each rule was checked in each cluster, and list each gap, exception,
switched-off rule and violation. With --tenant the report names no other tenant.

The nodes answer within their history (serve --history-age and --history-size). An earlier time is read
from the archive, if the cell has one. What its index lacks is evaluated on this machine.`,
		Args: cobra.NoArgs,
		RunE: f.printReport,
	}
	f.client.register(command)
	f.output.register(command, formatText, formatJSON)
	flags := command.Flags()
	flags.Var(&f.window.since, "since", "the first `time`, such as \"2027-03-01 14:30\" or 7d (required)")
	flags.Var(&f.window.until, "until", "the `time` at which to stop (default: now)")
	flags.StringVar(&f.query.Tenant, "tenant", "", "only what concerns this `tenant`")
	flags.StringVar(&f.query.Cluster, "cluster", "", "only this cluster `name`, without an epoch suffix")
	f.window.registerSource(command, "for one cell")
	cobra.CheckErr(command.MarkFlagRequired("since"))
	return command
}

func (f *auditReportFlags) printReport(command *cobra.Command, _ []string) error {
	f.query.Since, f.query.Until = f.window.since.Time, f.window.until.Time
	var report api.Report
	archived, err := f.window.summarizeCellsOrArchives(command, &f.client, intervals.NewReportQuery(f.query), func(cell *client.Client) (_ time.Time, _ []api.HistoryGap, err error) {
		report, err = cell.BuildReport(command.Context(), f.query)
		return report.Until, report.Gaps, err
	})
	if err != nil {
		return err
	}
	for _, summary := range archived.summaries {
		if report.Until.IsZero() {
			report = summary.BuildReport()
		} else {
			report.Add(summary.BuildReport())
		}
	}
	report.Gaps = archived.replaceRemovedCellGaps(report.Gaps)
	if f.query.Cluster != "" && f.query.Tenant == "" && len(report.Clusters) == 0 && len(report.Gaps) == 0 {
		return newUnknownClusterError(f.query.Cluster, report.Since, report.Until)
	}
	warnOfOldestTime(command, report.OldestTime, report.Since)
	if f.output.format == formatJSON {
		return writeJSONLines(command.OutOrStdout(), []api.Report{report})
	}
	return display.WriteReport(command.OutOrStdout(), &report)
}
