package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/response"
	"github.com/to-harbor/plimsoll/internal/response/eviction"
)

func init() { rootCommand.AddCommand(newRemediateCommand()) }

const (
	clearancePollInterval    = 250 * time.Millisecond
	kubernetesRequestTimeout = 30 * time.Second
	// kubernetesRequestRate replaces the client's default of 5 a second, because every holder of a quota is read.
	kubernetesRequestRate = 200
	outdatedPlanNotice    = "The plan may be outdated, and --apply refuses it. Nothing was changed."
)

type remediateFlags struct {
	client     clientFlags
	kubernetes kubernetesFlags
	output     outputFlag
	apply      bool
	planID     string
	timeout    time.Duration
}

func newRemediateCommand() *cobra.Command {
	var f remediateFlags
	command := &cobra.Command{
		Use:   "remediate INCIDENT",
		Short: "Plan the cordons and evictions that clear an incident, and apply them on request",
		Long: `Print what to cordon, a smallest set of pods whose eviction clears an incident, the state afterwards and the
kubectl commands. The plan is evaluated on a copy of the cluster's ledger, which needs the admin role.

Nothing changes without --apply, which uses your kubeconfig and the eviction API.

The exit code is 0 if the plan clears the incident, 1 if it does not, and 3 if the cluster is unchecked or has lost coverage.`,
		Example: "  plimsoll remediate eu-1:1042:counter-overcommit\n  plimsoll remediate eu-1:1042:counter-overcommit --apply --plan 3f2a9c41d07e --context eu-1",
		Args:    cobra.ExactArgs(1),
		RunE:    f.client.runWithClient(f.remediateIncident),
	}
	f.client.register(command)
	f.kubernetes.registerConnection(command)
	f.output.register(command, formatText, formatJSON)
	command.Flags().BoolVar(&f.apply, "apply", false, "cordon and evict, and wait until the cell confirms the outcome")
	command.Flags().StringVar(&f.planID, "plan", "", "fail unless the plan still has this `ID`")
	command.Flags().DurationVar(&f.timeout, "timeout", 2*time.Minute, "with --apply, how long to wait for the conditions to clear")
	return command
}

func (f *remediateFlags) remediateIncident(command *cobra.Command, cell *client.Client, arguments []string) error {
	ctx := command.Context()
	if f.timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected a positive duration", f.timeout)
	}
	incident, err := getClusterIncident(ctx, cell, arguments[0])
	if err != nil {
		return err
	}
	name, _ := action.SplitEpoch(incident.Cluster)
	// A cluster that is current before the download has no older ledger in it.
	status, err := getNewestEpoch(ctx, cell, name)
	if err != nil {
		return err
	}
	plan, err := buildPlan(ctx, cell, name, &incident)
	if err != nil {
		return err
	}
	if err := f.printPlan(command.OutOrStdout(), plan); err != nil {
		return err
	}
	switch {
	case status.State != api.StateCurrent || status.Retired:
		printUncheckedCluster(command, &status)
		command.PrintErrln(outdatedPlanNotice)
		return exitUnchecked
	case response.LacksCoverage(&status, &incident):
		// The ledger keeps the objects of a kind that the source cannot read, so a holder may have ended.
		command.PrintErrln(display.Escape(fmt.Sprintf("Cluster %s has lost the coverage of a rule, and \"plimsoll status\" says why.", name)))
		command.PrintErrln(outdatedPlanNotice)
		return exitUnchecked
	case f.planID != "" && f.planID != plan.ID:
		return fmt.Errorf("the plan %s is stale: the ledger now gives the plan %s; nothing was changed", f.planID, plan.ID)
	case f.apply && f.planID == "" && plan.HasUnknownRole():
		return fmt.Errorf("the plan evicts a pod whose role is unknown; check it, and pass --plan %s to apply it; nothing was changed", plan.ID)
	case f.apply && len(plan.Cordons)+len(plan.Evictions) > 0:
		err = f.applyPlan(command, cell, name, &incident, plan)
	}
	if err == nil && !plan.ClearsIncident() {
		return exitViolation
	}
	return err
}

func getClusterIncident(ctx context.Context, cell *client.Client, id string) (api.Incident, error) {
	incident, err := cell.Incident(ctx, id)
	if err != nil {
		return incident, err
	}
	return incident, response.CheckCluster(&incident)
}

func getNewestEpoch(ctx context.Context, cell *client.Client, name string) (api.ClusterStatus, error) {
	status, err := cell.ClusterStatus(ctx, name)
	newest, isListed := status.IndexNewestEpochs()[name]
	if err == nil && !isListed {
		err = fmt.Errorf("node %s reports no status of cluster %s", status.Node, name)
	}
	return newest, err
}

func buildPlan(ctx context.Context, cell *client.Client, name string, incident *api.Incident) (*response.Plan, error) {
	body, err := cell.DownloadState(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("download the ledger of cluster %s: %w", name, err)
	}
	defer body.Close()
	state, err := io.ReadAll(body)
	if err != nil {
		return nil, fmt.Errorf("download the ledger of cluster %s: %w", name, err)
	}
	status, err := cell.ClusterStatus(ctx, name)
	if err != nil {
		return nil, err
	}
	return response.BuildPlan(incident, state, response.History{Epochs: status.Clusters, FindAlert: func(id string) (*api.Alert, error) {
		alert, err := cell.Alert(ctx, id)
		if code := client.GetStatusCode(err); code == http.StatusNotFound || code == http.StatusGone {
			return nil, nil
		}
		return &alert, err
	}})
}

func (f *remediateFlags) printPlan(output io.Writer, plan *response.Plan) error {
	commands := plan.ListCommands()
	if f.output.format == formatJSON {
		type document struct {
			*response.Plan
			Commands []string `json:"commands,omitempty"`
		}
		return writeJSONLines(output, []document{{plan, commands}})
	}
	if err := plan.WriteText(output); err != nil || f.apply || len(commands) == 0 {
		return err
	}
	text := "\nNothing was changed. Repeat this command with --apply --plan " + plan.ID + ", or run:\n"
	for _, command := range commands {
		text += "  " + command + "\n"
	}
	_, err := io.WriteString(output, text)
	return err
}

func (f *remediateFlags) applyPlan(command *cobra.Command, cell *client.Client, name string, incident *api.Incident, plan *response.Plan) error {
	ctx := command.Context()
	restConfig, err := f.kubernetes.loadRESTConfig()
	if err != nil {
		return err
	}
	restConfig.Timeout, restConfig.QPS, restConfig.Burst = kubernetesRequestTimeout, kubernetesRequestRate, kubernetesRequestRate
	kubernetes, err := coreclient.NewForConfig(restConfig)
	if err != nil {
		return err
	}
	described, err := cell.DescribeCluster(ctx, name)
	if err != nil {
		return err
	}
	executor := eviction.Executor{
		Client: kubernetes, Identity: described.Identity,
		ReportChange: func(change string) { command.PrintErrln(display.Escape(change + ".")) },
	}
	if err := executor.Check(ctx, plan); err != nil {
		return fmt.Errorf("%w; nothing was changed", err)
	}
	if err := executor.Apply(ctx, plan); err != nil {
		return fmt.Errorf("%w; the steps before it stand, and this command plans the rest when it is repeated", err)
	}
	if len(plan.Evictions) == 0 {
		return nil
	}
	return f.waitUntilCleared(command, cell, name, incident, plan)
}

// waitUntilCleared waits until the cluster is current and has none of the findings that plan clears.
func (f *remediateFlags) waitUntilCleared(command *cobra.Command, cell *client.Client, name string, incident *api.Incident, plan *response.Plan) error {
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	cause := errors.New("the cell has not answered")
	for ticks := time.Tick(clearancePollInterval); ; {
		err := checkCleared(ctx, cell, name, incident, plan)
		if err == nil {
			command.PrintErrln("The cell confirms that the conditions which the plan clears have ended.")
			return nil
		}
		if ctx.Err() == nil {
			cause = err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			command.PrintErrln(display.Escape(fmt.Sprintf("The plan is applied, but the wait has ended without a confirmation: %v.", cause)))
			return exitViolation
		}
	}
}

func checkCleared(ctx context.Context, cell *client.Client, name string, incident *api.Incident, plan *response.Plan) error {
	status, err := getNewestEpoch(ctx, cell, name)
	if err != nil {
		return err
	}
	if status.State != api.StateCurrent {
		return fmt.Errorf("cluster %s is unchecked (%s)", name, status.Reason)
	}
	// A coverage gap hides the findings of its rules.
	if response.LacksCoverage(&status, incident) {
		return fmt.Errorf("cluster %s has lost the coverage of a rule", name)
	}
	return cell.ScanFindings(ctx, api.FindingQuery{IncidentFilter: api.IncidentFilter{Cluster: name}}, func(line api.FindingLine) error {
		if plan.IsClearing(&line.Finding) {
			return errors.New(line.Summary)
		}
		return nil
	})
}
