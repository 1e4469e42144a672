package e2e_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/response"
	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestPlanAndReportOfAnIncidentThroughEveryNode(t *testing.T) {
	t.Parallel()
	const id = "eu-1:6:node-overcommit"
	cell, _ := harness.StartCell(t, localcell.Options{})
	start := time.Now().UTC().Add(-time.Minute).Truncate(time.Second)
	getTime := func(version int) time.Time { return start.Add(time.Duration(version) * time.Second) }
	// Each action commits one second after its predecessor.
	sendActions := func(firstVersion int, expectedActiveCount int, bodies ...string) {
		for index := range bodies {
			bodies[index] = fmt.Sprintf(`"time":%q,%s`, getTime(firstVersion+index).Format(time.RFC3339), bodies[index])
		}
		postActions(t, cell.Nodes[0], formatActions("eu-1", firstVersion, bodies...), http.StatusOK)
		for _, node := range cell.Nodes {
			harness.WaitUntil(t, func(c *assert.CollectT) {
				var incident api.Incident
				require.NoError(c, json.Unmarshal([]byte(getBody(c, node.URL+"/v1/incidents/"+id)), &incident))
				require.Equal(c, []int{2, expectedActiveCount}, []int{incident.AlertCount, incident.ActiveCount})
			})
		}
	}
	sendActions(1, 1,
		`"put_namespace":{"name":"acme-prod","tenant":"acme"}`,
		`"put_namespace":{"name":"globex-prod","tenant":"globex"}`,
		`"put_node":{"name":"acme-node","capacity":{"gpu":8}}`,
		`"bind":{"pod":"1","name":"serve","namespace":"globex-prod","node":"acme-node","requests":{"gpu":7},"ingress":"closed"}`,
		`"bind":{"pod":"2","name":"batch","namespace":"globex-prod","node":"acme-node","requests":{"gpu":1},"ingress":"closed"}`,
		`"actor":"acme-scheduler","bind":{"pod":"3","name":"acme-1","namespace":"acme-prod","node":"acme-node","requests":{"gpu":2},"ingress":"closed"}`,
		`"bind":{"pod":"4","name":"acme-2","namespace":"acme-prod","node":"acme-node","requests":{"gpu":2},"ingress":"closed"}`)
	runOnCell(t, cell, 0, "incidents", "acknowledge", id, "--comment=calling acme")

	// Without heartbeats, the cluster becomes unchecked and stays so.
	for _, node := range cell.Nodes {
		harness.WaitUntil(t, func(c *assert.CollectT) {
			require.Contains(c, getBody(c, node.URL+"/v1/status"), api.ReasonSourceSilent)
		})
		stdout, stderr := harness.RunCommand(t, 3, "remediate", id, "--server="+node.URL)
		require.Regexp(t, `(?s)Cordon acme-node.*Evict 2 pods.*acme-prod/acme-1 +acme +acme-node +offender.*acme-prod/acme-2.*`+
			`cleared: .*12 of 8.*then at 8 of 8.*kubectl cordon acme-node.*pods/acme-1/eviction.*pods/acme-2/eviction`, stdout)
		require.NotContains(t, stdout, "globex")
		require.Contains(t, stderr, "Cluster eu-1 is unchecked")
	}
	_, stderr := runOnCell(t, cell, 3, "remediate", id, "--apply", "--kubeconfig="+harness.WriteFile(t, "kubeconfig", "not read"))
	require.Contains(t, stderr, "--apply refuses it")
	stdout, _ := runOnCell(t, cell, 0, "incidents", "report", id)
	require.Regexp(t, `(?s)no known end.*A condition still stood at eu-1:7`, stdout)

	sendActions(8, 0, `"unbind":{"pod":"2"}`, `"unbind":{"pod":"4"}`, `"actor":"acme-operator","unbind":{"pod":"3"}`, `"unbind":{"pod":"1"}`)
	for _, node := range cell.Nodes {
		stdout, _ := harness.RunCommand(t, 0, "incidents", "report", id, "--server="+node.URL, "--output=json")
		var report response.Report
		require.NoError(t, json.Unmarshal([]byte(stdout), &report))
		var events, exposures []string
		for _, event := range report.Timeline {
			events = append(events, fmt.Sprintf("%s/%s/%s", event.Type, event.Action, event.Actor))
		}
		for _, exposure := range report.Exposures {
			exposures = append(exposures, fmt.Sprint(exposure.Object, " ", exposure.IsOffender, exposure.From.Sub(start), exposure.Until.Sub(start)))
		}
		require.Equal(t, []string{"began/eu-1:6/acme-scheduler", "alerted/eu-1:7/", "ended/eu-1:10/acme-operator", "opened//", "acknowledged//"}, events)
		require.Equal(t, []string{
			"pod acme-prod/acme-1 true 6s 10s", "pod acme-prod/acme-2 true 7s 9s", "pod globex-prod/batch false 6s 8s", "pod globex-prod/serve false 6s 10s",
		}, exposures)
		require.Empty(t, report.Limitations)
	}
	stdout, _ = runOnCell(t, cell, 0, "incidents", "report", id)
	t.Log(stdout)
	for _, format := range []string{"text", "json"} {
		stdout, _ = runOnCell(t, cell, 0, "incidents", "report", id, "--tenant=globex", "--output="+format)
		require.Regexp(t, `(?s)began.*eu-1:6.*ended.*eu-1:10.*globex-prod/batch.*globex-prod/serve`, stdout)
		require.NotContains(t, stdout, "acme")
	}

	for expected, arguments := range map[string][]string{
		`no exposure of tenant "initech"`: {"incidents", "report", id, "--tenant=initech"},
		"--tenant is empty":               {"incidents", "report", id, "--tenant="},
		"eu-1:1:node-overcommit":          {"remediate", "eu-1:1:node-overcommit"},
	} {
		stdout, stderr := runOnCell(t, cell, 2, arguments...)
		require.Empty(t, stdout)
		require.Contains(t, stderr, expected)
	}
}

func TestReportBlamesNoActionForConfigurationAndNeedsNoAdmin(t *testing.T) {
	t.Parallel()
	const id = "eu-1:2:node-overcommit"
	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 1, Secure: true})
	readToken, err := security.CreateToken(cell.Credentials.TokensFile, security.Token{Name: "reader", Role: security.RoleRead})
	require.NoError(t, err)
	sendActions := func(lines string, lastVersion int64) {
		runOnCell(t, cell, 0, "send", harness.WriteFile(t, "actions.jsonl", lines))
		harness.WaitUntil(t, func(c *assert.CollectT) {
			verdicts, err := cellClient.Verdicts(t.Context(), "eu-1", lastVersion, lastVersion)
			require.NoError(c, err)
			require.Len(c, verdicts, 1)
			_, err = cellClient.Incident(t.Context(), id)
			require.NoError(c, err)
		})
	}
	sendActions(formatActions("eu-1", 1,
		`"put_node":{"name":"n","capacity":{"cpu":10}}`, `"bind":{"pod":"p","namespace":"system","node":"n","requests":{"cpu":15}}`), 2)
	runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "oversubscription: [{resource: cpu, ratio: 2}]\n"))
	sendActions(formatActions("eu-1", 3, `"put_node":{"name":"unrelated"}`), 3)
	stdout, _ := runOnCell(t, cell, 0, "incidents", "report", id)
	require.Regexp(t, `(?s)began +eu-1:2 +bind.*ended +no action`, stdout)
	require.NotContains(t, stdout, "eu-1:3")

	asReader := append(cell.ClientArguments(), "--token-file="+harness.WriteFile(t, "token", readToken))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.NoError(c, exec.CommandContext(t.Context(), harness.Binary, append([]string{"incidents"}, asReader...)...).Run())
	})
	stdout, stderr := harness.RunCommand(t, 0, append([]string{"incidents", "report", id}, asReader...)...)
	require.Regexp(t, `(?s)began +eu-1:2 +bind.*pod system/p +15 +offender .*no known end.*The actions could not be replayed`, stdout)
	require.Contains(t, stderr, "admin")
	_, stderr = harness.RunCommand(t, 2, append([]string{"remediate", id}, asReader...)...)
	require.Regexp(t, "download the ledger of cluster eu-1: .*admin", stderr)
}

func TestRemediateRefusesClusterThatHasLostCoverage(t *testing.T) {
	t.Parallel()
	const id = "eu-1:2:node-overcommit"
	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 1})
	postActions(t, cell.Nodes[0], formatActions("eu-1", 1,
		`"put_node":{"name":"n","capacity":{"cpu":10}}`, `"bind":{"pod":"p","namespace":"system","node":"n","requests":{"cpu":15}}`,
		`"put_coverage":{"gaps":[{"reason":"no permission","rules":["device-conflict"]}]}`), http.StatusOK)
	arguments := []string{"remediate", id, "--apply", "--server=" + cell.Nodes[0].URL, "--kubeconfig=" + harness.WriteFile(t, "kubeconfig", "not read")}
	// The command is repeated if the heartbeat has expired before it.
	harness.WaitUntil(t, func(c *assert.CollectT) {
		postActions(t, cell.Nodes[0], `{"cluster":"eu-1","version":3,"heartbeat":{}}`, http.StatusOK)
		_, err := cellClient.Incident(t.Context(), id)
		require.NoError(c, err)
		command := exec.CommandContext(t.Context(), harness.Binary, arguments...)
		output, _ := command.CombinedOutput()
		require.Regexp(c, `(?s)Cluster eu-1 has lost the coverage of a rule.*--apply refuses it`, string(output))
		require.Equal(c, 3, command.ProcessState.ExitCode())
	})
}
