package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/display"
)

func init() { rootCommand.AddCommand(newFindingsCommand()) }

type findingsFlags struct {
	client  clientFlags
	output  outputFlag
	cluster string
}

func newFindingsCommand() *cobra.Command {
	var f findingsFlags
	command := &cobra.Command{
		Use:   "findings",
		Short: "List what is wrong now",
		Long: `List the conditions that hold now, by subject, and each counter on which the published inventory
and the ledger disagree (inventory-drift).`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.listFindings(command) },
	}
	f.client.register(command)
	f.output.register(command, formatText, formatTable, formatJSON)
	command.Flags().StringVar(&f.cluster, "cluster", "", "only this cluster (default: every cluster of the cell)")
	return command
}

func (f *findingsFlags) listFindings(command *cobra.Command) error {
	cell, err := f.client.newClient()
	if err != nil {
		return err
	}
	status, err := cell.ClusterStatus(command.Context(), f.cluster)
	if err != nil {
		return err
	}
	findings, err := cell.Findings(command.Context(), f.cluster)
	if err != nil {
		return err
	}
	// An empty list must not read as all-clear for a cluster that is not being checked.
	for _, cluster := range status.Clusters {
		if cluster.State != api.StateCurrent && !cluster.Retired {
			command.PrintErrln(display.Escape(fmt.Sprintf("Cluster %s is unchecked (%s): its findings are as of version %d.",
				cluster.Cluster, cluster.Reason, cluster.CheckedVersion)))
		}
	}
	if len(findings) == 0 && f.output.format != formatJSON {
		command.PrintErrln("No findings.")
		return nil
	}
	return f.printFindings(command, findings)
}

func (f *findingsFlags) printFindings(command *cobra.Command, findings []api.Finding) (err error) {
	output := command.OutOrStdout()
	if f.output.format == formatTable {
		rows := [][]string{{"CLUSTER", "SEVERITY", "RULE", "SUMMARY"}}
		for _, finding := range findings {
			rows = append(rows, []string{finding.Cluster, string(finding.Severity), string(finding.Rule), finding.Summary})
		}
		return display.WriteTable(output, rows)
	}
	for i := 0; i < len(findings) && err == nil; i++ {
		if f.output.format == formatJSON {
			err = json.NewEncoder(output).Encode(&findings[i])
		} else {
			err = display.WriteFinding(output, &findings[i])
		}
	}
	return err
}
