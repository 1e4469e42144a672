package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/offline/trial"
)

// configTest is one run of "config test".
type configTest struct {
	exportPaths, clusters []string
	format                outputFlag
	window                archiveWindowFlags

	candidate               *config.Config
	output                  *bufio.Writer
	warnings                io.Writer
	testedCount             int
	hasNewItem, isUnchecked bool
}

func newConfigTestCommand(flags *clientFlags) *cobra.Command {
	var t configTest
	command := &cobra.Command{
		Use:   "test FILE",
		Short: "Show what a configuration would raise, without applying it",
		Long: `Show the findings that a configuration would add or remove in the present state of a cell's clusters.
With --export it needs no server, and also shows the alerts of the exported actions.
With --since it shows the alerts of that time in the archive, and the findings at its end. It evaluates on this machine.

Exit codes: 0 nothing new; 1 a new alert or finding; 2 bad input; 3 nothing new, but something could not be tested.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			t.output, t.warnings = bufio.NewWriter(command.OutOrStdout()), command.ErrOrStderr()
			t.candidate, err = config.ReadFile(arguments[0])
			switch {
			case err != nil:
			case len(t.exportPaths) > 0:
				err = t.testExports()
			case t.window.isSet():
				err = t.testArchive(command, flags)
			default:
				err = flags.runWithClient(t.testCell)(command, arguments)
			}
			if err != nil {
				return err
			}
			return t.finish(command)
		},
	}
	t.format.register(command, formatText, formatJSON)
	command.Flags().StringSliceVar(&t.exportPaths, "export", nil, "test on these `files` of 'plimsoll export'")
	command.Flags().StringSliceVar(&t.clusters, "cluster", nil, "test on these clusters (default: all of the cell)")
	t.window.register(command)
	for _, name := range []string{"cluster", "since", "until", "archive", "timeline"} {
		command.MarkFlagsMutuallyExclusive("export", name)
	}
	return command
}

func (t *configTest) testExports() error {
	for _, path := range t.exportPaths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		err = t.testExport(file)
		file.Close()
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func (t *configTest) testCell(command *cobra.Command, cell *client.Client, _ []string) error {
	names := t.clusters
	if len(names) == 0 {
		status, err := cell.Status(command.Context())
		if err != nil {
			return err
		}
		for _, listed := range status.Clusters {
			if name, _ := action.SplitEpoch(listed.Cluster); !listed.Retired && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		if err := t.testCluster(command.Context(), cell, name); client.GetStatusCode(err) == http.StatusNotFound {
			command.PrintErrf("Cluster %s is not tested: %v\n", name, err)
			t.isUnchecked = true
		} else if err != nil {
			return fmt.Errorf("cluster %s: %w", name, err)
		}
	}
	return nil
}

func (t *configTest) testCluster(ctx context.Context, cell *client.Client, name string) error {
	state, err := cell.DownloadState(ctx, name)
	if err != nil {
		return err
	}
	defer state.Close()
	file, err := createUnnamedFile()
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := io.Copy(file, state)
	if err != nil {
		return err
	}
	return cmp.Or(t.testExport(io.NewSectionReader(file, 0, size)), t.checkLedgerIsComplete(ctx, cell, name))
}

// checkLedgerIsComplete reports the cluster name as untested if its present ledger lacks actions that its source has sent.
func (t *configTest) checkLedgerIsComplete(ctx context.Context, cell *client.Client, name string) error {
	status, err := cell.ClusterStatus(ctx, name)
	for _, epoch := range status.Clusters {
		if epoch.IsUnchecked() && slices.Contains([]api.Reason{api.ReasonGap, api.ReasonNeedsSnapshot, api.ReasonLedgerLimit, api.ReasonSuperseded}, epoch.Reason) {
			t.reportUntested(fmt.Sprintf("Cluster %s is tested only up to version %d: it is unchecked with the reason %s.", epoch.Cluster, epoch.CheckedVersion, epoch.Reason))
		}
	}
	return err
}

func (t *configTest) testExport(input io.ReadSeeker) error {
	result, err := trial.Compare(input, &t.candidate.Evaluation)
	if err != nil {
		return err
	}
	t.testedCount++
	return t.printResult(result)
}

// testArchive continues after each part of the window that the archive lacks.
func (t *configTest) testArchive(command *cobra.Command, flags *clientFlags) error {
	replay, err := t.window.open(command, flags, "")
	if err != nil {
		return err
	}
	defer replay.Store.Close()
	testedNames, actionCount := map[string]bool{}, 0
	for isComplete := false; !isComplete; {
		observers := map[string]*trial.Replay{}
		replay.NewObserver = func(name string) node.ClusterObserver {
			if len(t.clusters) > 0 && !slices.Contains(t.clusters, name) {
				return nil
			}
			observers[name] = trial.NewReplay(name, &t.candidate.Evaluation, replay.Since, replay.Until)
			return observers[name]
		}
		err := replay.Run(command.Context())
		missing, isMissing := errors.AsType[*node.MissingWindowError](err)
		if err != nil && !isMissing {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(observers)) {
			observer := observers[name]
			if observer.HasMoved {
				t.reportUntested(fmt.Sprintf("Cluster %s has moved, and is tested only in the time that it spent in this cell. Pass --timeline for another.", name))
			}
			if observer.Result != nil {
				testedNames[name], actionCount = true, actionCount+observer.ActionCount
				if err := t.printResult(*observer.Result); err != nil {
					return err
				}
			}
		}
		if isComplete = !isMissing || missing.To.IsZero() || !missing.To.Before(replay.Until); isMissing {
			t.isUnchecked, replay.Since = true, missing.To
			command.PrintErrf("Not tested: %v.\n", missing)
		}
	}
	for _, name := range t.clusters {
		if !testedNames[name] {
			t.isUnchecked = true
			command.PrintErrf("Cluster %s is not tested: the cell's archive does not have it in that time.\n", name)
		}
	}
	t.testedCount = len(testedNames)
	command.PrintErrf("Replayed %s.\n", english.Plural(actionCount, "action", ""))
	return nil
}

func (t *configTest) reportUntested(message string) {
	t.isUnchecked = true
	fmt.Fprintln(t.warnings, display.Escape(message))
}

func (t *configTest) printResult(result trial.Result) error {
	for _, message := range result.Untested {
		t.reportUntested(message)
	}
	t.isUnchecked = t.isUnchecked || result.NewUncheckedCount > 0
	// A bufio.Writer keeps its first error for Flush.
	for _, effect := range result.Effects {
		t.hasNewItem = t.hasNewItem || effect.NewAlertCount+effect.NewFindingCount > 0
		if t.format.format == formatJSON {
			_ = json.NewEncoder(t.output).Encode(effect)
			continue
		}
		fmt.Fprintf(t.output, "%s %s (%s, %s): alerts +%d -%d, findings +%d -%d\n", effect.Cluster, effect.Rule, effect.Severity, effect.Mode,
			effect.NewAlertCount, effect.RemovedAlertCount, effect.NewFindingCount, effect.RemovedFindingCount)
		for _, example := range effect.Examples {
			fmt.Fprintln(t.output, "  "+display.Escape(example))
		}
	}
	if result.NewUncheckedCount > 0 && t.format.format == formatText {
		fmt.Fprintf(t.output, "UNCHECKED: a rule fails on %s\n", english.Plural(result.NewUncheckedCount, "further action", ""))
	}
	return t.output.Flush()
}

func (t *configTest) finish(command *cobra.Command) error {
	tested := english.Plural(t.testedCount, "cluster", "")
	if t.hasNewItem {
		command.PrintErrf("Tested on %s. Nothing was applied.\n", tested)
		return exitViolation
	}
	command.PrintErrf("Tested on %s: the configuration raises nothing new.\n", tested)
	if t.isUnchecked || t.testedCount == 0 {
		return exitUnchecked
	}
	return nil
}
