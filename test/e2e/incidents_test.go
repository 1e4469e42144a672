package e2e_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestConfigurationAndIncidentsSurviveReplay(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	postActions(t, cell.Nodes[0], overcommitActions, http.StatusOK)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, getBody(c, cell.Nodes[0].URL+"/v1/incidents"), `"id":"eu-1:2:node-overcommit"`)
	})

	const missingSecret = "receivers: [{name: pager, webhook: {url: 'http://pager.invalid', signing_secret: key}}]"
	_, stderr := runOnCell(t, cell, 2, "config", "apply", harness.WriteFile(t, "config.yaml", missingSecret))
	require.Contains(t, stderr, "has no --secrets-dir")
	runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "rules: {node-overcommit: {mode: off}}"))
	postActions(t, cell.Nodes[1],
		`{"cluster":"eu-1","version":3,"bind":{"pod":"q","namespace":"system","node":"node\u001b[2J","requests":{"cpu":5}}}`, http.StatusOK)

	for _, restart := range []bool{false, true} {
		if restart {
			cell.Kill()
			require.NoError(t, cell.Start(t.Context()))
		}
		for _, node := range cell.Nodes {
			harness.WaitUntil(t, func(c *assert.CollectT) {
				require.Equal(c, `{"id":"eu-1:1","verdict":"safe"}
{"id":"eu-1:2","verdict":"violation","rules":["node-overcommit"]}
{"id":"eu-1:3","verdict":"safe"}
`, getBody(c, node.URL+"/v1/verdicts?cluster=eu-1"))
			})
		}
		stdout, _ := runOnCell(t, cell, 0, "incidents")
		require.Regexp(t, `eu-1:2:node-overcommit +open +critical`, stdout)
		require.NotContains(t, stdout, "\x1b")
	}

	printed, _ := runOnCell(t, cell, 0, "config", "get")
	require.Contains(t, printed, `mode: "off"`)
	harness.RunCommand(t, 0, "config", "validate", harness.WriteFile(t, "config.yaml", printed))
	runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "{}"))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		stdout, _ := runOnCell(t, cell, 0, "explain", "eu-1:2")
		require.Regexp(c, `(?s)Incident eu-1:2:node-overcommit has 1 alert and is open.*<- violation.*still standing: .* 20 of 10`, stdout)
		require.NotContains(c, stdout, "\x1b")
	})
}
