package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func init() { rootCommand.AddCommand(newFindingsCommand()) }

type findingsFlags struct {
	client clientFlags
	output outputFlag
	query  api.FindingQuery
}

func newFindingsCommand() *cobra.Command {
	var f findingsFlags
	command := &cobra.Command{
		Use:   "findings",
		Short: "List what is wrong now",
		Long: `List the conditions that hold now, by subject, and each counter on which the published inventory
and the ledger disagree (inventory-drift).`,
		Args: cobra.NoArgs,
		RunE: f.client.runWithClient(f.listFindings),
	}
	f.client.register(command)
	f.output.register(command, formatText, formatTable, formatJSON)
	registerIncidentFilter(command, &f.query.IncidentFilter, "only those")
	command.Flags().IntVar(&f.query.Limit, "limit", 0, "stop after `N` findings, and print the cursor of the rest")
	command.Flags().StringVar(&f.query.After, "after", "", "continue at this `cursor`")
	return command
}

// findingsPerWrite bounds the findings that the command holds. A table is aligned within each such group.
const findingsPerWrite = 10_000

func (f *findingsFlags) listFindings(command *cobra.Command, cell *client.Client, _ []string) error {
	status, err := getKnownClusterStatus(command, cell, f.query.Cluster)
	if err != nil {
		return err
	}
	printStatusWarnings(command, &status, f.query.Cluster)
	if err := f.printMatches(command, cell); err != nil || status.RemoteClusterCount == 0 {
		return err
	}
	return exitUnchecked
}

func (f *findingsFlags) printMatches(command *cobra.Command, cell *client.Client) error {
	var findings []api.Finding
	var next string
	err := cell.ScanFindings(command.Context(), f.query, func(line api.FindingLine) (err error) {
		if len(findings) == findingsPerWrite {
			err = printFindings(command, f.output.format, findings)
			findings = nil
		}
		findings = append(findings, line.Finding)
		next = line.Next
		return err
	})
	if err != nil {
		return err
	}
	if len(findings) == 0 && f.output.format != formatJSON {
		command.PrintErrln("No findings.")
		return nil
	}
	err = printFindings(command, f.output.format, findings)
	if next != "" {
		command.PrintErrln(display.Escape("More findings may follow: pass --after " + next))
	}
	return err
}

func printFindings(command *cobra.Command, format string, findings []api.Finding) error {
	switch output := command.OutOrStdout(); format {
	case formatTable:
		return display.WriteFindingTable(output, findings)
	case formatJSON:
		return writeJSONLines(output, findings)
	default:
		return display.WriteFindings(output, findings)
	}
}

// getKnownClusterStatus returns the status of selectedCluster, which must exist, or of the cell if it is empty.
func getKnownClusterStatus(command *cobra.Command, cell *client.Client, selectedCluster string) (api.Status, error) {
	status, err := cell.ClusterStatus(command.Context(), selectedCluster)
	if err == nil && status.HasAllClusters() && len(status.Clusters) == 0 && selectedCluster != "" {
		err = fmt.Errorf("the cell has no cluster named %q", selectedCluster)
	}
	return status, err
}

// warnIfUnchecked keeps a list from reading as complete for a cluster that is not being checked.
func warnIfUnchecked(command *cobra.Command, cell *client.Client, selectedCluster string) error {
	status, err := getKnownClusterStatus(command, cell, selectedCluster)
	if err == nil {
		printStatusWarnings(command, &status, selectedCluster)
	}
	return err
}

// warnOfRemoteClusters prints a warning if the token's scope includes clusters that the cell does not check.
func warnOfRemoteClusters(command *cobra.Command, status *api.Status) {
	if status.RemoteClusterCount > 0 {
		command.PrintErrln(display.Escape(fmt.Sprintf("This result covers only cell %s, which does not check %d of the clusters in the token's scope. "+
			"Pass --cluster, or run 'plimsoll status --fleet'.", status.Cell, status.RemoteClusterCount)))
	}
}

func printStatusWarnings(command *cobra.Command, status *api.Status, selectedCluster string) {
	warnOfRemoteClusters(command, status)
	for _, cluster := range status.Clusters {
		if cluster.IsUnchecked() {
			printUncheckedCluster(command, &cluster)
		}
		if cluster.CoverageLost && !cluster.Retired {
			lostVersion := cluster.CheckedVersion + 1
			if windows := cluster.UncoveredWindows; len(windows) > 0 && windows[len(windows)-1].To == cluster.CheckedVersion {
				lostVersion = windows[len(windows)-1].From
			}
			command.PrintErrln(display.Escape(fmt.Sprintf("Cluster %s has lost the coverage of a rule at version %d.", cluster.Cluster, lostVersion)))
		}
	}
	name, _ := action.SplitEpoch(selectedCluster)
	if newest := status.IndexNewestEpochs()[name]; newest.Retired {
		command.PrintErrln(display.Escape(fmt.Sprintf("Cluster %s is retired, and unchecked after version %d.", newest.Cluster, newest.CheckedVersion)))
	}
}

func printUncheckedCluster(command *cobra.Command, cluster *api.ClusterStatus) {
	command.PrintErrln(display.Escape(fmt.Sprintf("Cluster %s is unchecked (%s) after version %d.", cluster.Cluster, cluster.Reason, cluster.CheckedVersion)))
}
