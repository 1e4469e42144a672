package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/kube"
)

func init() { rootCommand.AddCommand(newScanCommand()) }

type scanFlags struct {
	kubernetes kubernetesFlags
	configFile string
	cluster    string
	output     outputFlag
}

func newScanCommand() *cobra.Command {
	var f scanFlags
	command := &cobra.Command{
		Use:   "scan",
		Short: "Check a Kubernetes cluster once and print what is wrong now",
		Long: `Reads the current kubeconfig's cluster at one revision and prints its findings. It needs no server.
Without history it cannot see a device whose cost was lowered after its allocation; "plimsoll agent" can.

Exit code 0: no finding; 1: at least one finding; 2: the cluster could not be read.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runScan(command) },
	}
	f.kubernetes.register(command)
	command.Flags().StringVar(&f.configFile, "config", "", "configuration `file` with rule settings, own rules and counters, ratios and exceptions")
	command.Flags().StringVar(&f.cluster, "cluster", "", "the cluster's `name` in the configuration; required if a setting names clusters")
	f.output.register(command, formatText, formatTable, formatJSON)
	return command
}

func (f *scanFlags) runScan(command *cobra.Command) error {
	options, err := f.kubernetes.buildMappingOptions()
	if err != nil {
		return err
	}
	settings := &config.Config{}
	if f.configFile != "" {
		if settings, err = config.ReadFile(f.configFile); err != nil {
			return err
		}
	}
	cluster, err := f.selectCluster(settings)
	if err != nil {
		return err
	}
	options.OwnCounters = settings.ListOwnCounters(cluster)
	source, err := f.kubernetes.newSource()
	if err != nil {
		return err
	}
	result, err := kube.Source{Store: source, Options: options}.ScanCluster(command.Context(), cluster, &settings.Evaluation)
	if err != nil {
		return err
	}
	if err := printFindings(command, f.output.format, result.Findings); err != nil {
		return err
	}
	writeScanSummary(command.ErrOrStderr(), result)
	if len(result.Findings) > 0 {
		return exitViolation
	}
	return nil
}

// selectCluster returns the name under which settings apply. It fails if the default name would skip one of them.
func (f *scanFlags) selectCluster(settings *config.Config) (string, error) {
	if f.cluster != "" {
		if err := action.ValidateClusterName(f.cluster); err != nil {
			return "", fmt.Errorf("--cluster: %w", err)
		}
		return f.cluster, nil
	}
	for _, pattern := range settings.ListClusterPatterns() {
		if !config.MatchGlob(pattern, defaultKubernetesCluster) {
			return "", fmt.Errorf("%s has a setting for the cluster %q; set --cluster to the name of the scanned cluster", f.configFile, pattern)
		}
	}
	return defaultKubernetesCluster, nil
}

func writeScanSummary(w io.Writer, result *kube.ScanResult) {
	counts := result.ObjectCounts
	fmt.Fprintf(w, "Findings at revision %d: %d (namespaces: %d, nodes: %d, pods: %d, device pools: %d, claims: %d, network policies: %d)\n",
		result.Revision, len(result.Findings), counts[action.KindPutNamespace], counts[action.KindPutNode], counts[action.KindBind],
		counts[action.KindPutPool], counts[action.KindAllocate], counts[action.KindPutPolicy])
	if result.ExceptedCount > 0 {
		fmt.Fprintln(w, "Findings that an exception covers:", result.ExceptedCount)
	}
	for _, gap := range result.Coverage {
		fmt.Fprintln(w, "Not checked:", display.Escape(gap.Reason))
	}
}
