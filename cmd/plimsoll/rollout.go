package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	appsclient "k8s.io/client-go/kubernetes/typed/apps/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"

	"github.com/to-harbor/plimsoll/internal/cell/rollout"
)

func init() { rootCommand.AddCommand(newRolloutCommand()) }

type rolloutFlags struct {
	kubernetes       kubernetesFlags
	namespace        string
	minReadyDuration time.Duration
	timeout          time.Duration
}

func newRolloutCommand() *cobra.Command {
	var f rolloutFlags
	command := &cobra.Command{
		Use:   "rollout STATEFULSET",
		Short: "Replace the outdated pods of a cell on Kubernetes, one at a time",
		Long: `Replace the outdated pods of a cell on Kubernetes, one at a time. The Helm chart runs this after each upgrade.

A ready pod is evicted only while all the others are ready, so a revision that does not start stops the rollout at one pod.`,
		Args: cobra.ExactArgs(1),
		RunE: f.runRollout,
	}
	f.kubernetes.registerConnection(command)
	command.Flags().StringVar(&f.namespace, "namespace", "plimsoll", "`namespace` of the StatefulSet")
	command.Flags().DurationVar(&f.minReadyDuration, "min-ready", 10*time.Second, "time for which all pods must have been ready before the next is evicted")
	command.Flags().DurationVar(&f.timeout, "timeout", 15*time.Minute, "time after which the rollout fails")
	return command
}

func (f *rolloutFlags) runRollout(command *cobra.Command, arguments []string) error {
	if f.minReadyDuration < 0 || f.timeout <= f.minReadyDuration {
		return fmt.Errorf("--min-ready is %s, expected at least 0 and less than --timeout %s", f.minReadyDuration, f.timeout)
	}
	restConfig, err := f.kubernetes.loadRESTConfig()
	if err != nil {
		return err
	}
	restConfig.Timeout = 30 * time.Second
	apps, err := appsclient.NewForConfig(restConfig)
	if err != nil {
		return err
	}
	core, err := coreclient.NewForConfig(restConfig)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(command.Context(), f.timeout, fmt.Errorf("--timeout %s has passed", f.timeout))
	defer cancel()
	update := rollout.Rollout{
		StatefulSets: apps.StatefulSets(f.namespace), Pods: core.Pods(f.namespace), Name: arguments[0],
		MinReadyDuration: f.minReadyDuration, ReportProgress: func(progress string) { command.PrintErrln(progress) },
	}
	if err := update.Run(ctx); err != nil {
		return err
	}
	command.PrintErrln("All pods are up to date and ready.")
	return nil
}
