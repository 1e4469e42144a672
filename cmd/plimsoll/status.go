package main

import (
	"encoding/json"
	"slices"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func init() { rootCommand.AddCommand(newStatusCommand()) }

type statusFlags struct {
	client      clientFlags
	output      outputFlag
	cluster     string
	fleet       bool
	setExitCode bool
}

func newStatusCommand() *cobra.Command {
	var f statusFlags
	command := &cobra.Command{
		Use:   "status",
		Short: "Show how far each cluster is checked",
		Args:  cobra.NoArgs,
		RunE: f.client.runWithClient(func(command *cobra.Command, cell *client.Client, _ []string) error {
			printStatus := f.printCellStatus
			if f.fleet {
				printStatus = f.printFleetStatus
			}
			code, err := printStatus(command, cell)
			if err == nil && f.setExitCode && code != exitSuccess {
				return code
			}
			return err
		}),
	}
	f.client.register(command)
	f.output.register(command, formatTable, formatText, formatJSON)
	command.Flags().BoolVar(&f.fleet, "fleet", false, "show every cell of the cell map")
	command.Flags().BoolVar(&f.setExitCode, "exit-code", false, "exit with 3 if a cluster is unchecked, else 1 if a critical finding stands, else 4 if versions were lost")
	command.Flags().StringVar(&f.cluster, "cluster", "", "only the epochs of this cluster, from whichever cell owns it")
	command.MarkFlagsMutuallyExclusive("cluster", "fleet")
	return command
}

func (f *statusFlags) printCellStatus(command *cobra.Command, cell *client.Client) (exitCode, error) {
	status, err := getKnownClusterStatus(command, cell, f.cluster)
	if err != nil {
		return exitFailure, err
	}
	warnOfRemoteClusters(command, &status)
	code := selectStatusExitCode(status.HasAllClusters() && status.RemoteClusterCount == 0, status.Clusters)
	if f.output.format == formatJSON {
		return code, json.NewEncoder(command.OutOrStdout()).Encode(status)
	}
	return code, display.WriteStatus(command.OutOrStdout(), &status)
}

func (f *statusFlags) printFleetStatus(command *cobra.Command, cell *client.Client) (exitCode, error) {
	status, err := cell.FleetStatus(command.Context())
	if err != nil {
		return exitFailure, err
	}
	var clusters []api.ClusterStatus
	for _, listed := range status.Clusters {
		clusters = append(clusters, listed.ClusterStatus)
	}
	code := selectStatusExitCode(status.State == api.StateCurrent, clusters)
	if f.output.format == formatJSON {
		return code, json.NewEncoder(command.OutOrStdout()).Encode(status)
	}
	return code, display.WriteFleetStatus(command.OutOrStdout(), &status)
}

func selectStatusExitCode(isReady bool, clusters []api.ClusterStatus) exitCode {
	if !isReady || slices.ContainsFunc(clusters, api.ClusterStatus.IsUnchecked) {
		return exitUnchecked
	}
	code := exitSuccess
	for _, newest := range (&api.Status{Clusters: clusters}).IndexNewestEpochs() {
		switch {
		case newest.Retired:
		case newest.CountFindings(api.SeverityCritical) > 0:
			return exitViolation
		case len(newest.ListWindowsLostSinceAttachment())+len(newest.DisputedWindows)+len(newest.UncoveredWindows) > 0 || newest.CoverageLost, newest.HasAuditOutage:
			code = exitLostWindow
		}
	}
	return code
}
