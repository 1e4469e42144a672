package display

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/api"
)

// maxListedItems bounds the lost windows and source faults in one table row.
const maxListedItems = 3

var clusterHeader = []string{"CLUSTER", "STATE", "REASON", "CHECKED", "UNCHECKED UP TO", "NOTES"}

// WriteStatus writes the state of the answering node and a table of its clusters.
func WriteStatus(w io.Writer, status *api.Status) error {
	lines := describeHealth(&status.Health)
	if status.Archive != nil && !status.Archive.ArchivedUntil.IsZero() {
		lines = append(lines, "Archived until: "+status.Archive.ArchivedUntil.UTC().Format(time.RFC3339))
	}
	if err := writeParagraph(w, describeNode(status), lines); err != nil {
		return err
	}
	rows := [][]string{clusterHeader}
	for i := range status.Clusters {
		rows = append(rows, formatClusterRow(&status.Clusters[i]))
	}
	if err := writeClusterTable(w, rows, status.Clusters); err != nil || status.HasAllClusters() {
		return err
	}
	_, err := io.WriteString(w, "\nThe cell may have clusters that this node does not know of.\n")
	return err
}

// WriteFleetStatus writes a table of cells and a table of clusters.
func WriteFleetStatus(w io.Writer, status *api.FleetStatus) error {
	rows := [][]string{{"CELL", "STATE", "REASON", "NODE", "ERROR"}}
	for _, cell := range status.Cells {
		firstError, _, _ := strings.Cut(cell.Error, "\n")
		rows = append(rows, []string{cell.Cell, string(cell.State), string(cell.Reason), cell.Node, firstError})
	}
	if err := WriteTable(w, rows); err != nil {
		return err
	}
	rows = nil
	for _, cell := range status.Cells {
		for _, warning := range cell.Warnings {
			rows = append(rows, []string{"Warning in cell " + cell.Cell + ": " + warning})
		}
	}
	if err := WriteTable(w, rows); err != nil {
		return err
	}
	rows = [][]string{append([]string{"CELL"}, clusterHeader...)}
	var clusters []api.ClusterStatus
	for i, cluster := range status.Clusters {
		clusters = append(clusters, cluster.ClusterStatus)
		rows = append(rows, append([]string{cluster.Cell}, formatClusterRow(&status.Clusters[i].ClusterStatus)...))
	}
	return writeClusterTable(w, rows, clusters)
}

func writeClusterTable(w io.Writer, rows [][]string, clusters []api.ClusterStatus) error {
	if len(rows) == 1 {
		rows = [][]string{{"No cluster is known."}}
	}
	if sourceRows := listSourceRows(clusters); len(sourceRows) > 0 {
		rows = slices.Concat(rows, [][]string{{}}, sourceRows)
	}
	return WriteTable(w, append([][]string{{}}, rows...))
}

func describeNode(status *api.Status) string {
	subject := "Node " + status.Node
	if status.Cell != "" {
		subject += " of cell " + status.Cell
	}
	switch {
	case !status.Quorum:
		return subject + " has NO QUORUM."
	case !status.Ready:
		return subject + " has quorum and is CATCHING UP."
	default:
		return subject + " has quorum and is ready."
	}
}

func describeHealth(health *api.Health) []string {
	var lines, members []string
	for _, member := range health.Members {
		state := string(member.Phase)
		if !member.Reachable {
			state = "UNREACHABLE"
		}
		if member.Name == health.ControlLeader {
			state += ", leader"
		}
		members = append(members, fmt.Sprintf("%s (%s)", member.Name, state))
	}
	if len(members) > 0 {
		lines = append(lines, "Members: "+strings.Join(members, ", "))
	}
	if len(health.AwaitedPeers) > 0 {
		lines = append(lines, "Waiting for: "+strings.Join(health.AwaitedPeers, ", "))
	}
	for _, warning := range health.Warnings {
		lines = append(lines, "Warning: "+warning)
	}
	return lines
}

func formatClusterRow(cluster *api.ClusterStatus) []string {
	var uncheckedVersion string
	if cluster.UncheckedUpToVersion != nil {
		uncheckedVersion = strconv.FormatInt(*cluster.UncheckedUpToVersion, 10)
	}
	return []string{
		cluster.Cluster, string(cluster.State), string(cluster.Reason),
		strconv.FormatInt(cluster.CheckedVersion, 10), uncheckedVersion, strings.Join(listClusterNotes(cluster), "; "),
	}
}

func listClusterNotes(cluster *api.ClusterStatus) []string {
	var notes []string
	if cluster.Retired {
		notes = append(notes, "retired")
	}
	if cluster.NeedsSnapshot && cluster.Reason != api.ReasonNeedsSnapshot {
		notes = append(notes, "needs a snapshot")
	}
	if cluster.EvaluationFailed {
		notes = append(notes, "evaluation failed")
	}
	if cluster.LedgerOverLimit {
		notes = append(notes, "ledger over its size limit")
	}
	notes = append(notes, ListActiveCounts(cluster)...)
	lostWindows := cluster.ListWindowsLostSinceAttachment()
	if unlistedCount := int(cluster.LostWindowCount) - len(cluster.LostWindows); unlistedCount > 0 || len(lostWindows) > maxListedItems {
		notes = append(notes, fmt.Sprintf("%d lost windows in all", len(lostWindows)+max(unlistedCount, 0)))
	}
	for _, window := range lostWindows[max(len(lostWindows)-maxListedItems, 0):] {
		notes = append(notes, fmt.Sprintf("lost %d-%d", window.From, window.To))
	}
	notes = appendNewestItems(notes, cluster.DisputedWindows, "disputed windows", func(window api.VersionRange) string {
		return fmt.Sprintf("disputed %d-%d", window.From, window.To)
	})
	notes = appendNewestItems(notes, cluster.UncoveredWindows, "uncovered windows", func(window api.VersionRange) string {
		return fmt.Sprintf("uncovered %d-%d", window.From, window.To)
	})
	notes = appendNewestItems(notes, cluster.SourceFaults, "source faults", func(fault api.SourceFault) string {
		return fmt.Sprintf("%s at %d", fault.Kind, fault.Version)
	})
	if cluster.ArchivedVersion > 0 {
		notes = append(notes, fmt.Sprintf("archived to %d", cluster.ArchivedVersion))
	}
	if len(cluster.Coverage) > 0 {
		notes = append(notes, english.Plural(len(cluster.Coverage), "coverage gap", ""))
	}
	return notes
}

// ListActiveCounts returns phrases such as "2 critical findings" for the findings and incidents of a cluster.
func ListActiveCounts(cluster *api.ClusterStatus) (phrases []string) {
	if cluster.OpenIncidentCount > 0 {
		phrases = append(phrases, english.Plural(cluster.OpenIncidentCount, "open incident", ""))
	}
	for _, severity := range []api.Severity{api.SeverityCritical, api.SeverityWarning} {
		if count := cluster.CountFindings(severity); count > 0 {
			phrases = append(phrases, english.Plural(count, string(severity)+" finding", ""))
		}
	}
	return phrases
}

// listSourceRows states each reason for a coverage gap and each note of a source once, with its clusters.
func listSourceRows(clusters []api.ClusterStatus) (rows [][]string) {
	names := map[string][]string{}
	for _, cluster := range clusters {
		if cluster.Retired {
			continue
		}
		for _, gap := range cluster.Coverage {
			names["not covered: "+gap.Reason] = append(names["not covered: "+gap.Reason], cluster.Cluster)
		}
		if cluster.SourceNote != "" {
			names["source: "+cluster.SourceNote] = append(names["source: "+cluster.SourceNote], cluster.Cluster)
		}
	}
	for _, text := range slices.Sorted(maps.Keys(names)) {
		rows = append(rows, []string{JoinFirst(names[text], maxListedItems) + ": " + text})
	}
	return rows
}

func appendNewestItems[T any](notes []string, items []T, pluralName string, format func(T) string) []string {
	omittedCount := max(len(items)-maxListedItems, 0)
	if omittedCount > 0 {
		notes = append(notes, fmt.Sprintf("%d %s in all", len(items), pluralName))
	}
	for _, item := range items[omittedCount:] {
		notes = append(notes, format(item))
	}
	return notes
}
