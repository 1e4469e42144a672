package main

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func init() { rootCommand.AddCommand(newExplainCommand()) }

func newExplainCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     "explain ID",
		Short:   "Show what led to an alert, an incident or an unchecked verdict, whether it still holds, and what to do",
		Example: "  plimsoll explain eu-1:1042\n  plimsoll explain eu-1:1042:counter-overcommit",
		Args:    cobra.ExactArgs(1),
		RunE:    flags.runWithClient(explainID),
	}
	flags.register(command)
	return command
}

func explainID(command *cobra.Command, cell *client.Client, arguments []string) error {
	// An incident's ID is that of an action with a rule appended.
	if strings.Count(arguments[0], ":") > 1 {
		return explainIncident(command, cell, arguments[0])
	}
	return explainAlert(command, cell, arguments[0])
}

func explainIncident(command *cobra.Command, cell *client.Client, id string) error {
	found, err := cell.Incident(command.Context(), id)
	if err != nil {
		return err
	}
	if found.Cluster != "" && found.Resolution == "" {
		if err := warnIfUnchecked(command, cell, found.Cluster); err != nil {
			return err
		}
	}
	return display.WriteIncident(command.OutOrStdout(), &found)
}

func explainAlert(command *cobra.Command, cell *client.Client, id string) (err error) {
	ctx := command.Context()
	var explanation display.Explanation
	explanation.Alert, err = cell.Alert(ctx, id)
	if client.GetStatusCode(err) == http.StatusNotFound {
		return explainVerdict(command, cell, id, err)
	}
	if err != nil {
		return err
	}
	status, err := cell.ClusterStatus(ctx, explanation.Alert.Cluster)
	if err != nil {
		return err
	}
	name, _ := action.SplitEpoch(explanation.Alert.Cluster)
	explanation.Cluster = status.IndexNewestEpochs()[name]
	// A deleted cluster keeps its alerts, and a node without quorum can show them, but neither has a present state.
	if status.Ready && len(status.Clusters) > 0 {
		scan := func(query api.FindingQuery, visit func(api.FindingLine) error) error {
			return cell.ScanFindings(ctx, query, visit)
		}
		if err := explanation.LoadFindings(scan); err != nil {
			return err
		}
		if explanation.Incidents, err = cell.Incidents(ctx, name, true); err != nil {
			return err
		}
	}
	return display.WriteExplanation(command.OutOrStdout(), &explanation)
}

// explainVerdict explains an action that has no alert. It returns notFoundError unless the verdict is unchecked.
func explainVerdict(command *cobra.Command, cell *client.Client, id string, notFoundError error) error {
	ctx := command.Context()
	cluster, version, err := action.ParseID(id)
	if err != nil {
		return err
	}
	verdicts, err := cell.Verdicts(ctx, cluster, version, version)
	if err != nil {
		return fmt.Errorf("%w; reading its verdict: %w", notFoundError, err)
	}
	if len(verdicts) == 0 || verdicts[0].Verdict != api.OutcomeUnchecked {
		return notFoundError
	}
	status, err := cell.ClusterStatus(ctx, cluster)
	if err != nil {
		return err
	}
	unchecked := display.UncheckedAction{Version: version, Cluster: api.ClusterStatus{Cluster: cluster}}
	for _, epoch := range status.Clusters {
		if epoch.Cluster == cluster {
			unchecked.Cluster = epoch
		}
	}
	query := api.FindingQuery{IncidentFilter: api.IncidentFilter{Cluster: cluster}}
	if err := cell.ScanFindings(ctx, query, unchecked.AddFinding); err != nil {
		return err
	}
	return display.WriteUncheckedAction(command.OutOrStdout(), &unchecked)
}
