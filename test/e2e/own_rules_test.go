package e2e_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// formatActions returns consecutive actions of cluster, from version firstVersion on.
func formatActions(cluster string, firstVersion int, bodies ...string) string {
	var lines strings.Builder
	for index, body := range bodies {
		fmt.Fprintf(&lines, `{"cluster":%q,"version":%d,%s}`+"\n", cluster, firstVersion+index, body)
	}
	return lines.String()
}

func formatRegionNode(name, region string) string {
	return fmt.Sprintf(`"put_node":{"name":%q,"labels":{"topology.kubernetes.io/region":%q}}`, name, region)
}

func formatAcmeBind(pod, node string) string {
	return fmt.Sprintf(`"bind":{"pod":%q,"name":%[1]q,"namespace":"acme","node":%q,"ingress":"closed"}`, pod, node)
}

const acmeNamespace = `"put_namespace":{"name":"acme","tenant":"acme"}`

func TestOwnRuleIsTestedAppliedAndSurvivesARestartAndAnEpoch(t *testing.T) {
	t.Parallel()
	cell, cellClient := harness.StartCell(t, localcell.Options{Arguments: []string{"--checkpoint-interval", "1s"}})
	example := harness.ListManualExamples(t, "guides/own-rules.md", "A tenant in one region")[0]
	path := harness.WriteFile(t, "config.yaml", example+"incidents: {resolve_after: 1s}")
	requireVerdicts := func(cluster string, from int64, expected ...api.Outcome) {
		t.Helper()
		harness.WaitUntil(t, func(collect *assert.CollectT) {
			verdicts, err := cellClient.Verdicts(t.Context(), cluster, from, from+int64(len(expected))-1)
			require.NoError(collect, err)
			var actual []api.Outcome
			for _, verdict := range verdicts {
				actual = append(actual, verdict.Verdict)
			}
			require.Equal(collect, expected, actual)
		})
	}
	postActions(t, cell.Nodes[0], formatActions("eu-1", 1, acmeNamespace, formatRegionNode("eu", "eu-west-1"), formatRegionNode("us", "us-east-1"),
		formatAcmeBind("home", "eu"), formatAcmeBind("abroad", "us")), http.StatusOK)
	requireVerdicts("eu-1", 5, api.OutcomeSafe)

	stdout, _ := runOnCell(t, cell, 1, "config", "test", path)
	require.Equal(t, "eu-1 own-acme-in-eu (critical, page): alerts +0 -0, findings +1 -0\n  finding: pod acme/abroad on us: acme may run only in eu-west-1\n", stdout)
	exportPath := filepath.Join(t.TempDir(), "before.export")
	runOnCell(t, cell, 0, "export", "--cluster", "eu-1", exportPath)
	stdout, _ = harness.RunCommand(t, 1, "config", "test", path, "--export", exportPath)
	require.Contains(t, stdout, "alerts +1 -0, findings +1 -0\n  alert eu-1:5: pod acme/abroad on us")
	stdout, _ = runOnCell(t, cell, 0, "findings")
	require.NotContains(t, stdout, "own-acme-in-eu", "a test applies nothing")

	stdout, _ = runOnCell(t, cell, 0, "config", "apply", path)
	require.Contains(t, stdout, "+  name: own-acme-in-eu\n")
	runOnCell(t, cell, 0, "config", "test", path)
	postActions(t, cell.Nodes[0], formatActions("eu-1", 6, formatAcmeBind("second", "us"), formatAcmeBind("third", "eu")), http.StatusOK)
	requireVerdicts("eu-1", 6, api.OutcomeViolation, api.OutcomeSafe)

	require.NoError(t, cell.Nodes[0].Stop(t.Context()))
	cell.Kill()
	require.NoError(t, cell.Start(t.Context()))
	postActions(t, cell.Nodes[0], formatActions("eu-1", 8, formatRegionNode("eu", "eu-west-2"), formatRegionNode("us", "us-east-2")), http.StatusOK)
	requireVerdicts("eu-1", 8, api.OutcomeViolation, api.OutcomeSafe)
	stdout, _ = runOnCell(t, cell, 0, "explain", "eu-1:8")
	require.Contains(t, stdout, "pod acme/home on eu: acme may run only in eu-west-1")
	stdout, _ = runOnCell(t, cell, 0, "alerts", "--rule", "own-acme-in-eu", "--output", "json")
	require.Equal(t, 2, strings.Count(stdout, "\n"))
	incidents, err := cellClient.Incidents(t.Context(), "eu-1", false)
	require.NoError(t, err)
	require.NotEmpty(t, incidents)

	// A new epoch finds the same breach, which is not new. It ends with the next action.
	snapshot := `"snapshot":{"objects":[{` + acmeNamespace + `},{` + formatRegionNode("us", "us-east-1") + `},{` + formatAcmeBind("abroad", "us") + `}]}`
	postActions(t, cell.Nodes[0], formatActions("eu-1@2", 1, snapshot, formatRegionNode("us", "eu-west-1")), http.StatusOK)
	requireVerdicts("eu-1@2", 1, api.OutcomeSafe, api.OutcomeSafe)
	harness.WaitUntil(t, func(collect *assert.CollectT) {
		postActions(t, cell.Nodes[0], formatActions("eu-1@2", 2, `"heartbeat":{}`), http.StatusOK)
		incidents, err := cellClient.Incidents(t.Context(), "eu-1", false)
		require.NoError(collect, err)
		require.Empty(collect, incidents)
	})
}

func TestFailingRuleReadsUncheckedInACellAndItsExport(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	path := harness.WriteFile(t, "config.yaml", `own_rules: [{name: own-rack, subject: pod, require: "pod.node.labels['rack'] != 'old'"}]`)
	runOnCell(t, cell, 0, "config", "apply", path)
	actions := formatActions("eu-1", 1, acmeNamespace, formatRegionNode("node", "eu"), formatAcmeBind("web", "node"), formatRegionNode("other", "eu"))
	postActions(t, cell.Nodes[0], actions, http.StatusOK)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Equal(t, `{"id":"eu-1:3","verdict":"unchecked"}`+"\n"+`{"id":"eu-1:4","verdict":"safe"}`+"\n", getBody(t, cell.Nodes[0].URL+"/v1/verdicts?cluster=eu-1&from=3"))
	})
	require.Contains(t, getBody(t, cell.Nodes[0].URL+"/v1/window?cluster=eu-1&from=1&to=4"), "unchecked")
	require.Contains(t, getBody(t, cell.Nodes[0].URL+"/v1/status"), "the rule own-rack cannot be evaluated")
	require.Contains(t, getBody(t, cell.Nodes[0].URL+"/v1/findings"), "own-rack cannot be evaluated for pod acme/web on node: no such key: rack")

	exportPath := filepath.Join(t.TempDir(), "eu-1.export")
	runOnCell(t, cell, 0, "export", "--cluster", "eu-1", exportPath)
	for _, arguments := range [][]string{{exportPath}, {"--config", path, harness.WriteFile(t, "actions.jsonl", actions)}} {
		stdout, _ := harness.RunCommand(t, 3, append([]string{"check"}, arguments...)...)
		require.Contains(t, stdout, "3 safe, 0 violations, 1 unchecked")
	}
	stdout, _ := harness.RunCommand(t, 0, "check", "--config", harness.WriteFile(t, "empty.yaml", "{}"), exportPath)
	require.Contains(t, stdout, "4 safe, 0 violations, 0 unchecked")
}

func TestOwnRulesHaveModesForEachClusterAndExceptions(t *testing.T) {
	t.Parallel()
	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 1})
	// A critical rule pages without a delay.
	example := strings.Replace(harness.ListManualExamples(t, "guides/own-rules.md", "More examples")[0], "    mode: record\n", "    mode: record\n    severity: critical\n", 1)
	runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", example))
	formatGPUBind := func(namespace string) string {
		return fmt.Sprintf(`"bind":{"pod":%q,"namespace":%[1]q,"node":"gpu","requests":{"nvidia.com/gpu":8},"ingress":"closed"}`, namespace)
	}
	for _, cluster := range []string{"lab", "staging", "prod-1"} {
		postActions(t, cell.Nodes[0], formatActions(cluster, 1, acmeNamespace, formatGPUBind("acme"), formatGPUBind("platform")), http.StatusOK)
	}
	harness.WaitUntil(t, func(collect *assert.CollectT) {
		alerts, err := cellClient.Alerts(t.Context(), api.AlertQuery{})
		require.NoError(collect, err)
		summaries := map[string]string{}
		for _, alert := range alerts {
			summaries[alert.ID] = alert.Summary
		}
		const missingLabel, tooManyGPUs = "namespace acme: it breaks own-cost-center", "pod platform/platform on gpu: requests 8 GPUs, and 4 are allowed"
		require.Equal(collect, map[string]string{
			"staging:1": missingLabel, "prod-1:1": missingLabel, "lab:3": tooManyGPUs, "staging:3": tooManyGPUs, "prod-1:3": tooManyGPUs,
		}, summaries)
	})
	incidents, err := cellClient.FindIncidents(t.Context(), api.IncidentFilter{Rule: "own-cost-center"}, false)
	require.NoError(t, err)
	require.Len(t, incidents, 1)
	require.Equal(t, "prod-1", incidents[0].Cluster)
}

func TestInvalidOwnRulesAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	const valid = "own_rules: [{name: own-a, subject: node, require: 'true'}]\n"
	for settings, expected := range map[string]string{
		"own_rules: [{name: region, subject: pod, require: 'true'}]":                                            "must start with own-",
		"own_rules: [{name: own-a, subject: secret, require: 'true'}]":                                          "must be one of [namespace node pool claim pod]",
		"own_rules: [{name: own-a, subject: pod}]":                                                              "own_rules[0].require",
		"own_rules: [{name: own-a, subject: pod, when: pod.labels.a == 'b', require: 'true'}]":                  "undefined field 'labels'",
		"own_rules: [{name: own-a, subject: pod, require: 'true'}, {name: own-a, subject: pod, require: true}]": "must be unique",
		valid + "rules: {own-b: {mode: off}}":                                                                   `"own-b"`,
		valid + "rules: {own-a: {clusters: [{cluster: lab}]}}":                                                  "must have cluster and mode",
		valid + "exceptions: [{rule: own-a, subject: {pod: p}, reason: r, expires: 2200-01-01T00:00:00Z}]":      "never matches",
	} {
		_, stderr := harness.RunCommand(t, 2, "config", "validate", harness.WriteFile(t, "config.yaml", settings))
		require.Contains(t, stderr, expected)
	}
}
