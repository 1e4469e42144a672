package display

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// WriteReport writes a heading and one table for each part of report.
func WriteReport(w io.Writer, report *api.Report) error {
	heading := "Report"
	if report.Tenant != "" {
		heading += " for tenant " + report.Tenant
	}
	heading += " from " + FormatTime(report.Since) + " until " + FormatTime(report.Until) + "."
	switch {
	case len(report.Clusters) > 0:
	case report.Tenant != "":
		heading += " The tenant held nothing in any cluster, and no violation affected it."
	default:
		heading += " There was no cluster, so nothing was checked."
	}
	_, err := fmt.Fprintln(w, Escape(heading))
	writeSection := func(title string, rows [][]string) {
		if len(rows) == 1 {
			title += ": none."
		}
		if err == nil {
			_, err = fmt.Fprintf(w, "\n%s\n", title)
		}
		if err == nil && len(rows) > 1 {
			err = WriteTable(w, rows)
		}
	}
	writeSection("Time checked", listCheckedTimeRows(report))
	writeSection("Gaps", listGapRows(report.Gaps))
	writeSection("Exceptions, and rules that were off or not covered", listRulePeriodRows(report.RulePeriods))
	writeSection("Violations", listViolationRows(report.Violations))
	if err == nil && report.OmittedViolationCount > 0 {
		_, err = fmt.Fprintf(w, "%d later violations are counted but not listed. Ask for a shorter time to see them.\n", report.OmittedViolationCount)
	}
	return err
}

func listCheckedTimeRows(report *api.Report) [][]string {
	rows := [][]string{{"CLUSTER", "RULE", "CHECKED", "SHARE", "VIOLATIONS"}}
	for _, row := range report.Rules {
		checked := time.Duration(math.Round(row.CheckedSeconds*1e6)) * time.Microsecond
		// It is rounded down, so that only the whole time reads 100%.
		percentage := math.Floor(1e5*(float64(checked)/float64(report.Until.Sub(report.Since).Truncate(time.Microsecond)))) / 1e3
		rows = append(rows, []string{
			row.Cluster, string(row.Rule), checked.Truncate(time.Millisecond).String(), strconv.FormatFloat(percentage, 'f', -1, 64) + "%", strconv.FormatInt(row.ViolationCount, 10),
		})
	}
	return rows
}

func formatOptionalTime(at time.Time, absent string) string {
	if at.IsZero() {
		return absent
	}
	return FormatTime(at)
}

func listGapRows(gaps []api.HistoryGap) [][]string {
	rows := [][]string{{"CLUSTER", "REASON", "SINCE", "UNTIL", "VERSIONS"}}
	for _, gap := range gaps {
		scope, versions := cmp.Or(gap.Cluster, "(all)"), "-"
		if gap.Cell != "" {
			scope = "(cell " + gap.Cell + ")"
		}
		if gap.From != 0 {
			versions = fmt.Sprintf("%d to %d", gap.From, gap.To)
		}
		rows = append(rows, []string{scope, string(gap.Reason), formatOptionalTime(gap.Since, "earlier"), formatOptionalTime(gap.Until, "later"), versions})
	}
	return rows
}

func listRulePeriodRows(periods []api.RulePeriod) [][]string {
	rows := [][]string{{"CLUSTER", "RULE", "STATE", "SINCE", "UNTIL", "ACTOR", "SUBJECT", "REASON"}}
	for _, period := range periods {
		subject, _ := json.Marshal(period.Subject) // It has only strings.
		rows = append(rows, []string{
			period.Cluster, string(period.Rule), string(period.State), FormatTime(period.Since), FormatTime(period.Until),
			cmp.Or(period.Actor, "-"), cmp.Or(strings.Trim(string(subject), "{}"), "-"), cmp.Or(period.Reason, "-"),
		})
	}
	return rows
}

func listViolationRows(violations []api.Violation) [][]string {
	rows := [][]string{{"TIME", "ID", "SEVERITY", "RULE", "TENANTS", "SUMMARY"}}
	for _, violation := range violations {
		rows = append(rows, []string{
			FormatTime(violation.Time), violation.ID, string(violation.Severity), string(violation.Rule),
			cmp.Or(strings.Join(violation.Tenants, ", "), "-"), cmp.Or(violation.Summary, "-"),
		})
	}
	return rows
}
