package display

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

var gapDescriptions = map[api.GapReason]string{
	api.GapLostWindow:    "has a lost window",
	api.GapDelayed:       "had actions that were not evaluated yet",
	api.GapNeedsSnapshot: "needed a snapshot",
	api.GapRetired:       "was retired, so its holders never end",
	api.GapMoved:         "was moving between cells",
	api.GapUnobserved:    "was not observed yet",
	api.GapSilent:        "had a silent source",
	api.GapUnarchived:    "has changed during a time that the archive lacks",

	api.GapUncoveredClaims: "had a source that could not observe its claims or pools",
	api.GapUncoveredPods:   "had a source that could not observe its pods or nodes",
}

// DescribeHistoryGap returns a warning of one line.
func DescribeHistoryGap(gap api.HistoryGap) string {
	if gap.Reason == api.GapRemovedCell {
		return Escape("Warning: the removed cell " + gap.Cell + " did not answer. The result lacks the time that clusters spent there.")
	}
	text := fmt.Sprintf("Warning: cluster %s %s", gap.Cluster, cmp.Or(gapDescriptions[gap.Reason], string(gap.Reason)))
	if gap.From != 0 {
		text += fmt.Sprintf(", versions %d to %d", gap.From, gap.To)
	}
	if !gap.Since.IsZero() {
		text += ", from " + FormatTime(gap.Since)
	}
	if !gap.Until.IsZero() {
		text += ", until " + FormatTime(gap.Until)
	}
	return Escape(text + ". The result may lack what changed there.")
}

// SummarizeHolders says which state list describes.
func SummarizeHolders(list *api.HolderList) string {
	text := fmt.Sprintf("Holders in %s at version %d", list.Cluster, list.Version)
	if !list.Time.IsZero() {
		text += ", " + FormatTime(list.Time)
	}
	text += fmt.Sprintf(": %d.", len(list.Holders))
	if list.FollowedVersion > list.Version && slices.ContainsFunc(list.Holders, func(holding api.Holding) bool { return holding.EndVersion == 0 }) {
		text += fmt.Sprintf(" Those without an end lasted at least until version %d.", list.FollowedVersion)
	}
	return Escape(text)
}

// WriteHolderTable writes one row for each pod and each device of a claim, or nothing if there is none.
func WriteHolderTable(w io.Writer, holders []api.Holding) error {
	if len(holders) == 0 {
		return nil
	}
	return WriteTable(w, ListHolderRows(holders))
}

// ListHolderRows returns the heading and the rows of WriteHolderTable, without escaping them.
func ListHolderRows(holders []api.Holding) [][]string {
	rows := [][]string{{"KIND", "HOLDER", "TENANT", "RESOURCE", "CHARGE", "START", "END"}}
	for _, holding := range holders {
		name, tenant := holding.Namespace+"/"+cmp.Or(holding.Name, holding.Pod, holding.Claim), cmp.Or(holding.Tenant, "-")
		start, end := cmp.Or(formatBound("", holding.StartVersion, holding.StartTime), "an earlier epoch"), cmp.Or(formatBound(holding.EndCluster, holding.EndVersion, holding.EndTime), "-")
		if holding.Uncertain {
			end += " (uncertain)"
		}
		if holding.Pod != "" {
			charges := formatCharges(holding.Requests, holding.Units)
			if holding.UnitsUnknown {
				charges = append(charges, "(units unknown)")
			}
			rows = append(rows, []string{"pod", name, tenant, holding.Node, cmp.Or(strings.Join(charges, " "), "-"), start, end})
		}
		for _, held := range holding.Devices {
			charges := slices.Concat([]string{string(held.Hold)}, formatCharges(held.Amounts, held.Units))
			if held.Hold == api.HoldExclusive {
				charges = append(charges, formatCharges(held.Consumes, held.Units)...)
			}
			deviceStart := start
			if held.StartVersion != holding.StartVersion {
				deviceStart = formatBound("", held.StartVersion, time.Time{})
			}
			rows = append(rows, []string{"claim", name, tenant, held.Pool + "/" + held.Device, strings.Join(charges, " "), deviceStart, end})
		}
	}
	return rows
}

// formatBound returns "" for version 0 without a time.
func formatBound(epoch string, version int64, at time.Time) string {
	text := "version " + strconv.FormatInt(version, 10)
	if epoch != "" {
		text += " of " + epoch
	}
	switch {
	case version == 0:
		return formatOptionalTime(at, "")
	case at.IsZero():
		return text
	default:
		return FormatTime(at) + ", " + text
	}
}

func formatCharges(amounts map[string]int64, units map[string]string) (charges []string) {
	for _, name := range slices.Sorted(maps.Keys(amounts)) {
		charges = append(charges, name+"="+action.FormatAmount(big.NewInt(amounts[name]), units[name]))
	}
	return charges
}

// SummarizeUsageReport says which time report covers.
func SummarizeUsageReport(report *api.UsageReport) string {
	text := fmt.Sprintf("Usage of tenant %s from %s until %s", report.Tenant, FormatTime(report.Since), FormatTime(report.Until))
	if len(report.Rows) == 0 {
		return Escape(text + ": none.")
	}
	return Escape(text + ":")
}

// WriteUsageTable shows byte-hours as GiB-hours. It writes nothing without rows.
func WriteUsageTable(w io.Writer, usage []api.ResourceHours) error {
	rows := [][]string{{"CLUSTER", "KIND", "RESOURCE", "HOURS"}}
	for _, row := range usage {
		hours, suffix := row.Hours, ""
		if row.Unit == action.UnitBytes {
			hours, suffix = hours/(1<<30), " GiB"
		}
		if row.Unit == api.UnitUnknown {
			suffix = " in an unknown unit"
		}
		if row.Uncertain {
			suffix += " (uncertain)"
		}
		// Six significant digits, without an exponent.
		hours, _ = strconv.ParseFloat(strconv.FormatFloat(hours, 'g', 6, 64), 64)
		rows = append(rows, []string{row.Cluster, string(row.Kind), row.Resource, strconv.FormatFloat(hours, 'f', -1, 64) + suffix})
	}
	if len(usage) == 0 {
		return nil
	}
	return WriteTable(w, rows)
}

// WriteUsageCSV writes a header and one record for each row.
func WriteUsageCSV(w io.Writer, report *api.UsageReport) error {
	records := [][]string{{"tenant", "cluster", "kind", "resource", "unit", "hours", "uncertain", "since", "until"}}
	for _, row := range report.Rows {
		records = append(records, []string{
			escapeCSVText(report.Tenant), escapeCSVText(row.Cluster), escapeCSVText(string(row.Kind)), escapeCSVText(row.Resource), escapeCSVText(row.Unit),
			strconv.FormatFloat(row.Hours, 'f', -1, 64), strconv.FormatBool(row.Uncertain), report.Since.Format(time.RFC3339Nano), report.Until.Format(time.RFC3339Nano),
		})
	}
	return csv.NewWriter(w).WriteAll(records)
}

// escapeCSVText escapes control characters, and puts an apostrophe before a name that a spreadsheet would evaluate as a formula.
func escapeCSVText(name string) string {
	name = Escape(name)
	if strings.IndexAny(strings.TrimSpace(name), "=+-@'") == 0 {
		return "'" + name
	}
	return name
}
