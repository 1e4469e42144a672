package display

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// maxListedItems bounds the lost windows and source faults in one table row.
const maxListedItems = 3

var clusterHeader = []string{"CLUSTER", "STATE", "REASON", "CHECKED", "UNCHECKED UP TO", "NOTES"}

// WriteStatus writes the state of the answering node and a table of its clusters.
func WriteStatus(w io.Writer, status *api.Status) error {
	if err := writeParagraph(w, describeNode(status), describeHealth(&status.Health)); err != nil {
		return err
	}
	rows := [][]string{clusterHeader}
	for i := range status.Clusters {
		rows = append(rows, formatClusterRow(&status.Clusters[i]))
	}
	return writeClusterTable(w, rows)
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
	rows = [][]string{append([]string{"CELL"}, clusterHeader...)}
	for i, cluster := range status.Clusters {
		rows = append(rows, append([]string{cluster.Cell}, formatClusterRow(&status.Clusters[i].ClusterStatus)...))
	}
	return writeClusterTable(w, rows)
}

func writeClusterTable(w io.Writer, rows [][]string) error {
	if len(rows) == 1 {
		rows = [][]string{{"No cluster is known."}}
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
	notes = appendNewestItems(notes, cluster.LostWindows, "lost windows", func(window api.VersionRange) string {
		return fmt.Sprintf("lost %d-%d", window.From, window.To)
	})
	notes = appendNewestItems(notes, cluster.SourceFaults, "source faults", func(fault api.SourceFault) string {
		return fmt.Sprintf("%s at %d", fault.Kind, fault.Version)
	})
	for _, gap := range cluster.Coverage {
		notes = append(notes, "not covered: "+gap.Reason)
	}
	return notes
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
