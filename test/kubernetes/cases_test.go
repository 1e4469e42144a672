//go:build kubernetes

package kubernetes

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// shortPageDelay is longer than the page_after of the rules whose conditions routine work causes for a moment.
const shortPageDelay = 7 * time.Second

// kubernetesCase is a file of testdata/cases, whose README.md describes the fields.
type kubernetesCase struct {
	Description     string           `json:"description"`
	Rule            api.Rule         `json:"rule"`
	Severity        api.Severity     `json:"severity"`
	Pages           bool             `json:"pages"`
	CoverageNotes   []string         `json:"coverage_notes"`
	CustomResources []customResource `json:"custom_resources"`
	Setup           []caseStep       `json:"setup"`
	Steps           []caseStep       `json:"steps"`
	// MaximumMinorVersion and MinimumMinorVersion are 0 if every version accepts the objects.
	MaximumMinorVersion int `json:"maximum_minor_version"`
	MinimumMinorVersion int `json:"minimum_minor_version"`
}

// appliedStep is a step with the revisions that it committed: those after previousRevision, up to revision.
type appliedStep struct {
	label, expectation         string
	previousRevision, revision int64
}

// TestCases runs each case on a control plane of its own, with one agent for each source. All share one cell.
func TestCases(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/cases/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	cell, _ := harness.StartCell(t, localcell.Options{})
	for index, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".json"), func(t *testing.T) {
			t.Parallel()
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			var scenario kubernetesCase
			require.NoError(t, yaml.UnmarshalStrict(content, &scenario))
			t.Log(scenario.Description)
			runCase(t, cell, fmt.Sprint("-", index), &scenario)
		})
	}
}

func runCase(t *testing.T, cell *localcell.Cell, clusterSuffix string, scenario *kubernetesCase) {
	e := &environment{t: t, ControlPlane: controlplane.Start(t, controlplane.Options{
		APIServerArguments: []string{"--allow-privileged=true", "--disable-admission-plugins=ResourceQuota"},
	})}
	e.connectToCell(cell.ClientOptions())
	runner := newStepRunner(e)
	if scenario.MaximumMinorVersion != 0 && runner.minorVersion > scenario.MaximumMinorVersion || runner.minorVersion < scenario.MinimumMinorVersion {
		t.Skipf("Kubernetes 1.%d refuses the objects of this case", runner.minorVersion)
	}
	runner.aggregateClusterRoles()
	for _, defined := range scenario.CustomResources {
		runner.defineResource(defined)
	}
	runner.applySteps(scenario.Setup)
	var clusters []string
	for _, source := range bothClusters {
		clusters = append(clusters, source+clusterSuffix)
		controlplane.StartProgram(t, append(e.buildAgentCommand(source), "--cluster="+source+clusterSuffix, "--server="+e.servers)...)
	}
	// The first marker can precede the snapshots, and so lie in the window before attachment.
	e.waitUntilCurrent(clusters...)
	attachedRevision := e.waitUntilCurrent(clusters...)
	steps := runner.applySteps(scenario.Steps)
	e.waitUntilCurrent(clusters...)
	for _, cluster := range clusters {
		require.Empty(t, e.listLostWindows(cluster, attachedRevision), cluster)
		requireExpectedAlerts(t, scenario, steps, e.listAlerts(cluster))
		e.requireNothingUncertain(cluster, attachedRevision, scenario.Pages)
		coverage := e.readStatus(cluster).Coverage
		for _, note := range scenario.CoverageNotes {
			require.Contains(t, fmt.Sprint(coverage), note, cluster)
		}
		for _, gap := range coverage {
			require.Subset(t, []string{string(api.RuleCrossTenantWrite)}, gap.Rules, "a gap switches a rule off: %s", gap.Reason)
		}
	}
	e.requireExpectedPages(scenario, clusters)
}

func requireExpectedAlerts(t *testing.T, scenario *kubernetesCase, steps []appliedStep, alerts []api.Alert) {
	isExplained := map[string]bool{}
	for _, step := range steps {
		var stepAlerts []api.Alert
		for _, alert := range alerts {
			if step.previousRevision < alert.Version && alert.Version <= step.revision {
				stepAlerts, isExplained[alert.ID] = append(stepAlerts, alert), true
			}
		}
		switch step.expectation {
		case "safe":
			require.Empty(t, stepAlerts, step.label)
		case "violation":
			require.Len(t, stepAlerts, 1, step.label)
			require.Equal(t, []api.Rule{scenario.Rule}, stepAlerts[0].Rules, "%s: %s", step.label, stepAlerts[0].Summary)
			require.Equal(t, scenario.Severity, stepAlerts[0].Severity, step.label)
		default:
			require.Equal(t, "unspecified", step.expectation, step.label)
		}
	}
	for _, alert := range alerts {
		require.True(t, isExplained[alert.ID], "no step caused %s: %s", alert.ID, alert.Summary)
	}
}

// requireNothingUncertain requires that no commit after attachedRevision is unchecked. Unless the case pages, no uncertain
// critical finding may remain either, because that pages later than requireExpectedPages waits.
func (e *environment) requireNothingUncertain(cluster string, attachedRevision int64, pages bool) {
	for version, verdict := range e.readVerdicts(cluster, attachedRevision, math.MaxInt64) {
		require.NotEqual(e.t, api.OutcomeUnchecked, verdict.Verdict, "%s, version %d", cluster, version)
	}
	findings, err := e.cellClient.Findings(e.t.Context(), cluster)
	require.NoError(e.t, err)
	for _, finding := range findings {
		require.False(e.t, !pages && finding.Uncertainty != nil && finding.Severity == api.SeverityCritical, finding.Summary)
	}
}

func (e *environment) requireExpectedPages(scenario *kubernetesCase, clusters []string) {
	if !scenario.Pages {
		time.Sleep(shortPageDelay)
		e.waitUntilCurrent(clusters...)
	}
	for _, cluster := range clusters {
		if !scenario.Pages {
			require.Empty(e.t, e.listIncidents(cluster), cluster)
			continue
		}
		controlplane.WaitForSuccess(e.t, func() error {
			incidents := e.listIncidents(cluster)
			if !slices.ContainsFunc(incidents, func(incident api.Incident) bool { return incident.Rule == scenario.Rule }) {
				return fmt.Errorf("cluster %s has no incident of %s: %+v", cluster, scenario.Rule, incidents)
			}
			return nil
		})
	}
}

// listIncidents returns everything that has paged, resolved or not.
func (e *environment) listIncidents(cluster string) []api.Incident {
	incidents, err := e.cellClient.Incidents(e.t.Context(), cluster, true)
	require.NoError(e.t, err)
	return incidents
}
